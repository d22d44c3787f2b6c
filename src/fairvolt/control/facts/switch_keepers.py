"""Which switch states a machine's controllers take, and where it keeps the words behind them."""

import struct
from collections.abc import Collection, Iterable, Mapping
from functools import cache
from typing import NamedTuple

from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.fact import NO_ZONE, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.keeping import HostStore, SwitchFilter
from fairvolt.control.facts.statements import statement_in
from fairvolt.control.facts.switch_words import (
    SIGNED,
    Grade,
    Signatory,
    Words,
    bare,
    is_signed_state,
    word_in,
    words_in,
)

_OLD_NOTE = struct.Struct("<II")  # of 0.4.0: a teller and its serial number, before the last state at first hand
_DATE_BYTES = 8  # in front of the state, in such a note and in a recount of 0.4.0
_SIGNS = 0  # the subject of the statement by which a host says that it signs


class _Keeper:
    def __init__(self, facts: Facts, signatory: Signatory) -> None:
        self._facts, self._signatory, self._words = facts, signatory, Words(signatory)
        facts.vouched = self._vouched

    def _vouched(self, fact: Fact, held: Fact | None, is_first_hand: bool) -> Fact | None:
        """No controller holds an unsigned state, so none passes one on."""
        if fact.kind == FactKind.IN_SERVICE:
            return fact if self._stands(fact) else None
        if not is_signed_state(fact):
            if is_first_hand:
                fact = self._signatory.signed(bare(fact))
            elif (held and held >= fact) or not self._takes_unsigned(fact):
                return None
            else:
                fact = self._signatory.signed(_meant_by(fact, held), self._signatory.rumor())
        if not self._counts(fact):
            return None
        if self._words.add(fact):
            self._save(fact.subject)
        return fact

    def _take_back(self) -> set[int]:
        """Returns the devices that have lost a state."""
        for subject in sorted(self._words.drop_void()):
            self._save(subject)
        return self._facts.drop_of_the_wires(cache(self._stands))

    def _stands(self, fact: Fact) -> bool:
        """A voucher needs no signature, since it can only speak of a closing that has one."""
        if fact.kind == FactKind.IN_SERVICE:
            return any(fact.version <= each.version for each in self._words.on(fact.subject))
        return fact.kind != FactKind.SWITCH or self._counts(fact)

    def _counts(self, fact: Fact) -> bool:
        return (word := word_in(fact)) is not None and self._words.author(word) is not None

    def _takes_unsigned(self, fact: Fact) -> bool:
        return True

    def _save(self, subject: int) -> None:
        raise NotImplementedError


class BoxKeeper(_Keeper):
    def __init__(self, facts: Facts, signatory: Signatory, device: int) -> None:
        """Once the box has read its disk."""
        super().__init__(facts, signatory)
        self._device, held = device, facts.held_by(device)
        for note in held.values():
            for fact in words_in(note.value, note.subject) if note.kind == FactKind.SWITCH_WORDS else ():
                self._words.add(fact)
        for fact in [fact for fact in held.values() if fact.kind == FactKind.SWITCH]:
            for each in self._inherited(fact, held.get((FactKind.HEARSAY, fact.subject))):
                self._words.add(each)
        for subject in self._words:
            self._save(subject)
        self.take_back()

    def take_back(self) -> None:
        """After each change of the revocations."""
        self._take_back()
        for subject in self._words:
            for fact in reversed(self._words.on(subject)):
                self._facts.conclude(self._device, fact)

    def _inherited(self, held: Fact, note: Fact | None) -> Iterable[Fact]:
        """What an earlier release stored is this box's own word, unless that noted from whom it had it."""
        teller = _OLD_NOTE.unpack_from(note.value) if note else (self._device,)
        if is_signed_state(held):
            yield held
        else:
            yield self._signatory.signed(bare(held), () if teller[0] == self._device else teller)
        if note and (date := _date_in(note.value[_OLD_NOTE.size :])):
            yield self._signatory.signed(held._replace(version=date, value=note.value[-1:]))

    def _save(self, subject: int) -> None:
        note = Fact(FactKind.SWITCH_WORDS.value, subject, 0, (NO_ZONE,), self._words.encode(subject))
        if self._facts.held_by(self._device).get(note.key) != note:
            self._facts.keep_private(self._device, note)


class Speakers(NamedTuple):
    """The hosts whose word on a switch counts: those with a device on its map."""

    present: Collection[int]
    former: Collection[int] = ()  # until the last handover


_NOBODY = Speakers(())


class HostKeeper(_Keeper, SwitchFilter):
    """The store keeps whatever any host puts there. Controllers get only what this has vetted."""

    def __init__(self, facts: Facts, signatory: Signatory, store: HostStore, speakers: Mapping[int, Speakers]) -> None:
        """`speakers` is by subject, for the switches on this host's maps."""
        super().__init__(facts, signatory)
        self._store, self._speakers, store.switch_filter = store, speakers, self
        have_left = {host for each in speakers.values() for host in each.former if host not in each.present}
        if speakers and not all(map(self._signs, {store.host, *have_left})):
            self._inherit()
            store.state(FactKind.SWITCH_WORDS, _SIGNS, 0, b"")
        self._read_store()

    def take_back(self) -> None:
        self._read_store()
        if self._take_back():
            self._store.announce(fact for subject in self._words for fact in self._words.on(subject))

    def standing(self, stored: list[Fact]) -> list[Fact]:
        self._read_store()
        states = dict.fromkeys(fact.subject for fact in stored if fact.kind == FactKind.SWITCH)
        others = [fact for fact in stored if fact.kind != FactKind.SWITCH and self._stands(fact)]
        return others + [fact for subject in states for fact in self._words.on(subject)]

    def is_displaced(self, fact: Fact) -> bool:
        if not (stored := self._store.stored_under(fact)) or stored <= fact or self._counts(stored):
            return False
        # A host with no map of that switch cannot tell whether an unsigned state counts.
        return fact.subject in self._speakers or bool((word := word_in(fact)) and word.grade == Grade.PERSON)

    def _vouched(self, fact: Fact, held: Fact | None, is_first_hand: bool) -> Fact | None:
        """Nobody would take a mere relay's word for an unsigned state, so that passes it on as it is."""
        if fact.subject not in self._speakers and not is_signed_state(fact):
            return fact
        return super()._vouched(fact, held, is_first_hand)

    def _inherit(self) -> None:
        """Whoever signed what an earlier release stored may be gone one day, so each host that has it signs too."""
        for fact in self._store.of_the_wires(is_vetted=False):
            is_rumor = (word := word_in(fact)) and word.grade == Grade.HEARSAY
            is_old = not is_signed_state(fact) or is_rumor or (self._counts(fact) and self._was_here(fact))
            if fact.kind == FactKind.SWITCH and fact.subject in self._speakers and is_old:
                self._sign_too(fact)

    def _was_here(self, fact: Fact) -> bool:
        """False on a host that a handover has added, which takes others' words as they are."""
        former = self._speakers.get(fact.subject, _NOBODY).former
        return not self._signs(self._store.host) and (not former or self._store.host in former)

    def _read_store(self) -> None:
        """It saves last, or each start would state every switch's words anew, one by one."""
        unsaved = set()
        for fact in self._store.take_switch_changes():
            if statement := statement_in(fact):
                is_own = statement.host == self._store.host
                are_news = [self._take_stored(each, is_own) for each in words_in(statement.content, fact.subject)]
                if any(are_news) or (is_own and fact.subject != _SIGNS):
                    unsaved.add(fact.subject)
            elif is_signed_state(fact):
                if self._take_stored(fact, is_own=False):
                    unsaved.add(fact.subject)
            elif fact.subject in self._speakers:
                # Left unsigned, it could pass for an earlier release's after its author's revocation.
                signed = self._vouched(fact, None, False) or fact._replace(value=SIGNED + fact.value)
                self._store.file(Kept(signed, is_for_radio=True))
        for subject in sorted(unsaved):
            self._save(subject)

    def _take_stored(self, fact: Fact, is_own: bool) -> bool:
        """Whether it is news."""
        if fact in self._words or not ((is_own or self._counts(fact)) and self._words.add(fact)):
            return False
        speakers, author = self._speakers.get(fact.subject, _NOBODY), self._signatory.author(fact)
        if author in speakers.former and author not in speakers.present:  # a drained host is revoked as a rule
            self._sign_too(fact)
        if self.is_displaced(fact):
            self._store.announce([fact])
        return True

    def _sign_too(self, fact: Fact) -> None:
        self._words.add(signed := self._signatory.signed(bare(fact)))
        self._store.file(Kept(signed, is_for_radio=True))
        self._save(fact.subject)

    def _counts(self, fact: Fact) -> bool:
        if not (word := word_in(fact)) or (author := self._words.author(word)) is None:
            return False
        speakers = self._speakers.get(fact.subject)  # with no map of that switch, its controllers only relay the state
        is_speaker = not speakers or author in speakers.present or author in speakers.former
        return is_speaker or word.grade == Grade.PERSON or word.fact() in self._words

    def _takes_unsigned(self, fact: Fact) -> bool:
        """Only while a host that may speak of that switch has never signed."""
        speakers = self._speakers[fact.subject].present
        return not all(map(self._signs, speakers))

    def _signs(self, host: int) -> bool:
        return self._store.has_stated(host, FactKind.SWITCH_WORDS, _SIGNS)

    def _save(self, subject: int) -> None:
        stated, content = self._store.stated(FactKind.SWITCH_WORDS, subject), self._words.encode(subject)
        if content != (stated.content if stated else b""):
            self._store.state(FactKind.SWITCH_WORDS, subject, stated.version + 1 if stated else 0, content)


def _date_in(count: bytes) -> int:
    return int.from_bytes(count[:_DATE_BYTES])


def _meant_by(unsigned: Fact, held: Fact | None) -> Fact:
    """A box of 0.4.0 recounts under a higher version, and expects an answer from whoever has a later state."""
    is_behind = held and len(unsigned.value) > _DATE_BYTES and _date_in(unsigned.value) < held.version
    return unsigned._replace(value=(held if held and is_behind else unsigned).value[-1:])
