"""A switch's state carries the word of whoever reported it, and ends with that machine's revocation.

journal/decisions/signed-switch-states.md
The word lies in the fact's value, which still ends in the state. So an earlier release obeys it and passes it on.
"""

import struct
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from enum import IntEnum
from typing import NamedTuple, Protocol

from fairvolt.control.facts.fact import Fact, FactKind, decoded
from fairvolt.control.orders.signatures import SIGNATURE_BYTES

ANY_MACHINE = 2**32 - 1  # as a teller
SIGNED = b"\xff"  # begins the value, which so outranks any unsigned one of its version

_HEAD, _TELLER = struct.Struct("<ccBH"), struct.Struct("<II")
_ROOM_BYTES, _SHARE_BYTES = 1700, 500  # for the words on one switch, and for one author's once that is full


class Grade(IntEnum):
    """Of two words for the same report, the higher spreads."""

    HEARSAY = 0  # a machine has it from an earlier release, which signs nothing
    OWN = 1  # a machine was told it, or has found it
    PERSON = 2


class Word(NamedTuple):
    state: Fact  # unsigned, with the zones that it had then
    grade: int
    teller: tuple[int, ...] = ()  # of hearsay: a machine, and a serial number. Its revocation after that ends it too
    proof: bytes = b""

    @property
    def text(self) -> bytes:
        """What is signed. No other signed text begins so."""
        return b"fairvolt switch's state " + self._replace(proof=b"").fact().encode()

    def fact(self) -> Fact:
        head = _HEAD.pack(SIGNED, self.state.value, self.grade, len(self.state.zones))
        teller = _TELLER.pack(*self.teller) if self.grade == Grade.HEARSAY else b""
        return self.state._replace(value=head + teller + self.proof + self.state.value)


def is_signed_state(fact: Fact) -> bool:
    return fact.value.startswith(SIGNED)


def bare(fact: Fact) -> Fact:
    return fact._replace(value=fact.value[-1:])


def word_in(fact: Fact) -> Word | None:
    """None if it has none. New tables may have added zones since."""
    try:
        _, state, grade, zones = _HEAD.unpack_from(fact.value)
        teller = _TELLER.unpack_from(fact.value, _HEAD.size) if grade == Grade.HEARSAY else ()
    except struct.error:
        return None
    proof = fact.value[_HEAD.size + _TELLER.size * bool(teller) : -1]
    word = Word(fact._replace(zones=fact.zones[:zones], value=state), grade, teller, proof)
    return word if fact.kind == FactKind.SWITCH and zones and word.fact().value == fact.value else None


class Signatory(Protocol):
    number: int  # this machine's

    def signed(self, state: Fact, teller: tuple[int, ...] = ()) -> Fact:
        """As this machine's own word, or as hearsay if it has a `teller`."""

    def rumor(self) -> tuple[int, ...]:
        """The teller of what any machine could have made up."""

    def author(self, fact: Fact) -> int | None:
        """None unless it is rightly signed, and no revocation has ended the words of its badge or its teller."""


class _Slot(NamedTuple):
    author: int
    is_hearsay: bool
    first_zone: int


class Words:
    """Each author's latest word on each switch. When a lie ends, the state that it had displaced is still here."""

    def __init__(self, signatory: Signatory) -> None:
        self._author, self._machine = signatory.author, signatory.number
        self._words: dict[int, dict[_Slot, Fact]] = {}  # by subject

    def __iter__(self) -> Iterator[int]:
        return iter([*self._words])

    def __contains__(self, fact: Fact) -> bool:
        return fact in self._words.get(fact.subject, {}).values()

    def on(self, subject: int) -> list[Fact]:
        return sorted(self._words.get(subject, {}).values())

    def encode(self, subject: int) -> bytes:
        """Those that a note has room for. The latest state is also saved as a fact of its own."""
        self._make_room(words := {**self._words.get(subject, {})}, _whole_bytes)
        return b"".join(map(Fact.encode, sorted(words.values())))

    def author(self, word: Word) -> int | None:
        """The signature of a word that it holds is not checked again."""
        fact = word.fact()
        held = (slot.author for slot, own in self._words.get(fact.subject, {}).items() if own == fact)
        return author if (author := next(held, None)) is not None else self._author(fact)

    def add(self, fact: Fact) -> bool:
        """Whether that is news."""
        if not (word := word_in(fact)) or (author := self.author(word)) is None:
            return False
        fact, own = word.fact(), self._words.setdefault(fact.subject, {})
        if (held := own.get(slot := _Slot(author, word.grade == Grade.HEARSAY, fact.zones[0]))) and held >= fact:
            return False
        own[slot] = fact
        self._make_room(own, _bytes_without_zones)
        return slot in own

    def drop_void(self) -> set[int]:
        """Returns the subjects that have lost any. It checks one word from each source."""
        is_void, subjects = dict[bytes, bool](), set()
        for subject, own in self._words.items():
            for slot, fact in [*own.items()]:
                if (source := _source_of(fact, slot.is_hearsay)) not in is_void:
                    is_void[source] = self._author(fact) is None
                if is_void[source]:
                    del own[slot]
                    subjects.add(subject)
        return subjects

    def _make_room(self, words: dict[_Slot, Fact], size: Callable[[Fact], int]) -> None:
        """A thief crowds out only its own. This machine's go last, since all the other authors may be revoked."""
        while sum(map(size, words.values())) > _ROOM_BYTES:
            taken = Counter[int]()
            for slot, fact in words.items():
                taken[slot.author] += size(fact)
            worth = {
                slot: (taken[slot.author] <= _SHARE_BYTES, slot.author == self._machine, not slot.is_hearsay, fact)
                for slot, fact in words.items()
            }
            del words[min(worth, key=worth.__getitem__)]


def words_in(content: bytes, subject: int) -> Iterable[Fact]:
    return (fact for fact in decoded(content) if fact.key == (FactKind.SWITCH, subject))


def _source_of(word: Fact, is_hearsay: bool) -> bytes:
    """Its teller, if it has one, and its author's badge. Revocations go by these alone."""
    proof_at = _HEAD.size + _TELLER.size * is_hearsay
    return word.value[_HEAD.size : proof_at] + word.value[proof_at + SIGNATURE_BYTES : -1]


def _whole_bytes(word: Fact) -> int:
    return len(word.encode())


def _bytes_without_zones(word: Fact) -> int:
    """Or a switch of many zones would leave no room for the latest word."""
    return _whole_bytes(word._replace(zones=()))
