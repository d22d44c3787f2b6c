"""How an agent's start comes to hold an epoch and the record in force, and notices that it no longer does.

    CLAIMING -> FETCHING -> ADOPTING -> COLLECTING -> CURRENT <-> CONFIRMING -> FENCED

Claiming is phase 1 of Paxos. Adopting is its phase 2, for the newest record that the claim has found.
A disk cannot tell that it is old, so every start goes through all of it. It acts once it is COLLECTING,
and answers only while CURRENT.

Where witnesses grow, the record names them. A start that has more than it names, or finds them growing, needs all to
answer and to store it, and then stores that they have. So any shorter list of an old disk leads to the longer one.
benchmarks/models/growing_witnesses.m
"""

from collections.abc import Callable
from enum import Enum, auto
from typing import NamedTuple

from fairvolt.control.registry.briefing import Briefing
from fairvolt.control.registry.page_collection import PageCollection
from fairvolt.control.registry.polls import Poll, Witnesses
from fairvolt.control.registry.records import VERSIONS_PER_EPOCH, DeviceRecord, Engagement, Request, WitnessList
from fairvolt.control.registry.replication import OwnerContext, Replication
from fairvolt.control.registry.roll_call import RollCall
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.registry.vetting import Vetting
from fairvolt.control.registry.witness_messages import Claim, Memory
from fairvolt.control.registry.witnesses import WitnessStore, epoch_of

LONG_FREEZE_TICKS = 100  # after a shorter one, a neighbor's plain restart must not call for an operator
MOST_GENERATION = 200  # a version has 32 bits

_EPOCHS_PER_GENERATION = 10_000
# Skipped when a lone box takes its first witnesses. An image from before then may start so often while it hears nobody,
# and its versions still rank below theirs. journal/bugs/a-lone-image-outranked-its-witnesses.md
_LONE_EPOCHS = 500
_BRIEFING_BEGINS_TICKS = 50  # or that neighbor is down, or lacks witnesses; it then cannot start without them either
_BRIEFING_ENDS_TICKS = 300
_SEARCH_TICKS = 100  # then the only holder has gone, and another majority will do
_GROWING_TICKS = 100  # then one is down, and it goes back to the witnesses that it had


class Stage(Enum):
    CLAIMING = auto()  # a majority grants it an epoch, and says which version is the newest
    FETCHING = auto()  # that version, from its own disk or a witness
    ADOPTING = auto()  # stores it again under the new epoch, so that every later start finds it
    COLLECTING = auto()  # catches up as a witness too, so that the next disk may be lost
    CURRENT = auto()
    CONFIRMING = auto()  # it may have been replaced meanwhile
    FENCED = auto()  # it has been


class Inheritance(NamedTuple):
    """What an agent kept on its own disk alone, before records had an engagement."""

    epoch: int = 0
    engagement: Engagement = Engagement()
    engage_id: str = ""  # of its last `engage`, which a client may yet repeat

    def in_generation(self, generation: int) -> "Inheritance":
        """Its versions then outrank those of a box that it replaced, even among neighbors that forgot it meanwhile."""
        return self._replace(epoch=max(self.epoch, generation * _EPOCHS_PER_GENERATION))


class Recovery:
    def __init__(
        self,
        context: OwnerContext,
        store: WitnessStore,
        witnesses: Witnesses,
        table: DeviceRecord,
        inherited: Inheritance,
        nonce: int,
        forget_copy_on: Callable[[int], None],
        planned: frozenset[int] | None = None,
        has_old_list: bool = False,
    ) -> None:
        """`planned` are all the neighbors that its file lists, if its witnesses were chosen among them.

        It `has_old_list` if 0.4.0 chose them, whose records name no witnesses.
        """
        self._has_old_list = has_old_list
        self.other_witnesses: frozenset[int] | None = None  # with which it must start again
        self._planned, self._has_heard_all = planned, False
        self._needs_all_since: int | None = None
        self._named: frozenset[int] | None = None  # by the last record that it found
        self._unlisted: frozenset[int] = frozenset()  # witnesses that its file lacks, and that alone may have a change
        self.epoch = inherited.epoch
        self.record, self.granted_tick = table, 0  # as adopted, and when it got its epoch
        self._context, self._store, self._witnesses = context, store, witnesses
        self._table, self._inherited, self._nonce = table, inherited, nonce
        self._briefing = Briefing(context, witnesses)
        self.pages, self._has_collected = PageCollection(context, store), False
        self.roll_call = RollCall(context, witnesses, forget_copy_on)
        self._last_version = 0  # in force, as far as it knows
        self._collecting_ticks = 0
        self._is_unsaved = False  # only its witnesses have the adopted record
        self._frozen_ticks = 0  # since it last knew that it had not been replaced
        self.stage: Stage
        self._poll: Poll
        self._search: Vetting
        self._liars: set[int] = set()  # witnesses that have given it a false record, and so count as silent
        self._adoption: Replication
        self.claim()

    @property
    def delay(self) -> str:
        """Why it is not CURRENT."""
        if self.stage == Stage.FENCED:
            return "a later start of this agent has taken over"
        if self.other_witnesses is not None:
            return f"it is catching up: it must start again, with the witnesses {sorted(self.other_witnesses)}"
        if self.stage == Stage.CLAIMING and self._needs_all_since is not None:
            return f"it is taking new witnesses, so it needs all of them; silent are {self._poll.silent()}"
        if self._unlisted:
            return (
                f"its settings file lacks its witnesses {sorted(self._unlisted)}; restart it on the latest one, "
                "or on empty data if they have been removed"
            )
        if self.stage == Stage.FETCHING:
            return "it is catching up: no neighbor has given its record back yet"
        if self.stage == Stage.COLLECTING and self._is_unsaved:
            return "its disk is full or read-only, so it controls but acknowledges nothing"
        if self.stage == Stage.COLLECTING:
            awaited = sorted({*self._awaited(), *self.pages.awaited})
            return f"it is catching up: it collects its copies of the records of {awaited}"
        if self.stage == Stage.ADOPTING:
            return f"it is catching up: {'it has stored its record' if self._adoption.done else self._adoption.missing}"
        if self._liars:
            return f"{sorted(self._liars)} gave it a false record, and may have been stolen; {self._poll.missing}"
        if self._is_misled():
            return "it is catching up: its neighbors must first learn that no other boxes have replaced them"
        if self._is_forgotten():
            return (
                "its neighbors may have lost their disks, so it cannot tell whether another box has replaced it; "
                "if none has, restart it"
            )
        return f"it is catching up: {self._poll.missing}"

    @property
    def has_copies(self) -> bool:
        """A witness has answered its claim with a version."""
        return self.stage != Stage.CLAIMING or any(self._poll.granted.values())

    def claim(self, above: int = 0) -> None:
        device = self._context.device
        if epoch_of(self.record.version) < self.epoch:  # it may not have what those whom it admitted have forgotten
            self._witnesses.revoke_admissions()
        self.epoch = max(self.epoch, above, epoch_of(self._store.highest(device, device))) + 1
        self._claim = Claim(device, self.epoch, self._nonce)
        question = self._claim.message()
        self.stage, self._poll = Stage.CLAIMING, Poll(self._context, self._witnesses, question)

    def doubt(self, frozen_ticks: int = 0) -> None:
        """It was frozen, or has lost its inverter for a while. Answers from before now prove nothing."""
        self._frozen_ticks = self._frozen_ticks * self._store.may_be_replaced + frozen_ticks
        self._store.may_be_replaced |= self.stage != Stage.CLAIMING and self._last_version > 0
        self.confirm()

    def confirm(self) -> None:
        if self.stage not in (Stage.CLAIMING, Stage.FENCED):
            self.stage, self._poll = Stage.CONFIRMING, Poll.confirming(self._context, self._witnesses, self.epoch)

    def forget_copy_on(self, witness: int) -> None:
        if self.stage == Stage.ADOPTING:
            self._adoption.hosts.discard(witness)

    def hear(self, answer: Message) -> None:
        if answer.host in self._liars:
            return
        self._briefing.hear(answer)
        if self.stage in (Stage.CLAIMING, Stage.CONFIRMING):
            self._poll.hear(answer)
        elif answer.kind == MessageType.OUTRANKED:
            # A roll call must not make it outbid a replacement that is still claiming.
            is_idle_claim = (
                answer.body.startswith(self._witnesses.view.encode()) and not answer.version % VERSIONS_PER_EPOCH
            )
            if epoch_of(answer.version) > self.epoch and not (is_idle_claim and self.roll_call.is_at_rest):
                self.doubt()
        elif self.stage == Stage.FETCHING and answer.kind == MessageType.FOUND:
            self._search.hear(answer)
        elif self.stage == Stage.ADOPTING and self._witnesses.counts(answer):
            self._adoption.hear(answer)

    def step(self, tick: int, copied: DeviceRecord | None, page_is_lost: bool) -> None:
        """`copied` is the last change that a majority has stored, if it has made one."""
        latest = copied if copied and copied.version > self.record.version else self.record
        self._last_version = latest.version
        if self.other_witnesses is not None:
            return
        if self.stage == Stage.CLAIMING:
            self._step_claiming(tick)
        elif self.stage == Stage.CONFIRMING:
            self._step_confirming(tick)
        if self.stage == Stage.FETCHING:
            self._step_fetching(tick)
        if self.stage == Stage.ADOPTING:
            self._adoption.step(tick)
            self._is_unsaved = self._adoption.lacks_only_its_own and self._does_without_its_disk()
            if (self._adoption.done or self._is_unsaved) and _is_growing(stored := self._adoption.record):
                self._adopt(stored, stored.version + 1, WitnessList(self._witnesses.ids, is_growing=False))
            elif self._adoption.done or self._is_unsaved:
                self.record, self.stage = self._adoption.record, Stage.COLLECTING
                latest = self.record
        if self.stage == Stage.COLLECTING:
            self._step_collecting(tick, page_is_lost)
        if self.stage in (Stage.ADOPTING, Stage.COLLECTING, Stage.CURRENT):
            self.roll_call.step(tick, (self._adoption.record if self.stage == Stage.ADOPTING else latest).version)
            self._briefing.step(tick, self.epoch, None if self.stage == Stage.ADOPTING else latest)
        else:
            self._briefing.stop()

    def _does_without_its_disk(self) -> bool:
        """To any later start that is an old disk, which two or more witnesses make up for."""
        return self._store.is_failing and len(self._witnesses.ids) > 1

    def _step_claiming(self, tick: int) -> None:
        poll, device = self._poll, self._context.device
        if poll.refused:
            self.claim(above=epoch_of(max(poll.refused.values())))
        elif (
            (self._context.save(self._claim, committed=0) or self._does_without_its_disk())
            and poll.won(tick)
            and (poll.has_waited if self._needs_all_since is None else poll.is_complete)
            and not self._is_misled()
        ):
            self._has_heard_all, self._needs_all_since = poll.is_complete, None
            poll.admit()
            self.granted_tick = tick
            self.roll_call.begin(tick, self.epoch, poll)
            own_version = self._store.newest(device, device)
            self.stage, self._search = Stage.FETCHING, Vetting(self._context, own_version, poll.granted, self._table)
        else:
            poll.step(tick)
            is_overdue = self._needs_all_since is not None and tick > self._needs_all_since + _GROWING_TICKS
            if is_overdue and self._named != self._witnesses.ids:
                self.other_witnesses = self._named

    def _step_fetching(self, tick: int) -> None:
        if found := self._search.record:
            self._go_on_from(tick, found)
        elif self._search.liars or self._search.age_ticks > _SEARCH_TICKS:
            self._liars |= self._search.liars
            self.claim()
        else:
            self._search.step(tick)

    def _go_on_from(self, tick: int, found: DeviceRecord) -> None:
        ids, listed = self._witnesses.ids, found.engagement.witnesses if found.engagement else None
        if not listed and self._has_old_list and found.version:
            listed = WitnessList(ids, is_growing=False)
        self._named = listed.ids & (ids if self._planned is None else self._planned) if listed else None
        has_a_list = bool(listed) or self._planned is not None
        grows = has_a_list and (self._named != ids or _is_growing(found))
        unlisted = self._unlisted_by_an_old_file(listed.ids) if listed else frozenset()
        self._unlisted = unlisted if listed and 2 * len(unlisted) > len(listed.ids) else frozenset()
        if self._unlisted:
            return
        if self._named and not self._named <= ids:
            self.other_witnesses = self._named | ids
        elif (grows or unlisted) and not self._has_heard_all:
            self._needs_all_since = tick
            self.claim()
        elif ids and listed and not listed.ids and self.epoch <= (lone := epoch_of(found.version) + _LONE_EPOCHS):
            self._needs_all_since = tick
            self.claim(above=lone)
        else:
            self._adopt(found, self.epoch * VERSIONS_PER_EPOCH + 1, WitnessList(ids, grows) if has_a_list else None)

    def _unlisted_by_an_old_file(self, named: frozenset[int]) -> frozenset[int]:
        """Neighbors that were taken out are known to its disk. If some are not, the file may be as old as the disk."""
        device = self._context.device
        if not (own := self._context.stored(self._store.newest(device, device))):
            return frozenset()
        known = own.engagement.witnesses.ids if own.engagement and own.engagement.witnesses else frozenset()
        unlisted = named - (self._witnesses.ids if self._planned is None else self._planned)
        return frozenset() if unlisted <= known else unlisted

    def _adopt(self, found: DeviceRecord, version: int, witnesses: WitnessList | None) -> None:
        adopted, context = found if found.engagement else self._with_inheritance(found), self._context
        assert adopted.engagement
        adopted = adopted.with_engagement(adopted.engagement._replace(witnesses=witnesses))._replace(version=version)
        if _is_growing(adopted):
            context = context._replace(other_copies=len(self._witnesses.ids))
        is_new = adopted.engagement != found.engagement
        self._adoption = Replication(context, context.seal.put_on(adopted), found.version, True, is_new)
        self.stage, self._liars = Stage.ADOPTING, set()

    def _with_inheritance(self, record: DeviceRecord) -> DeviceRecord:
        if engage_id := self._inherited.engage_id:
            record = record.after(Request(engage_id, record.device, "engage"), 0, record.version)
        return record.with_engagement(self._inherited.engagement)

    def _step_collecting(self, tick: int, page_is_lost: bool) -> None:
        if not self._has_collected:
            self._collecting_ticks += 1
            self.pages.step(tick, page_is_lost)
            self._has_collected = not (self._awaited() or self.pages.awaited)
        self._is_unsaved = self._is_unsaved and not self._context.save(self.record, committed=0)
        if self._has_collected and not self._is_unsaved:
            self.stage = Stage.CURRENT

    def _awaited(self) -> list[int]:
        store, ticks, met = self._store, self._collecting_ticks, {witness for witness, _ in self._witnesses.starts}
        expected = met | {id_ for id_ in self._witnesses.ids if store.memory(id_) == Memory.BLANK}
        briefers = expected | store.briefers if ticks < _BRIEFING_BEGINS_TICKS else store.briefers
        return sorted(id_ for id_ in briefers if store.memory(id_) != Memory.CAUGHT_UP and ticks < _BRIEFING_ENDS_TICKS)

    def _is_misled(self) -> bool:
        """It would have to take the word of boxes that may have been replaced."""
        return self.stage == Stage.CLAIMING and self._poll.is_doubtful

    def _is_forgotten(self) -> bool:
        confirming = self.stage == Stage.CONFIRMING and self._store.may_be_replaced and not self._poll.refused
        remembers = self._poll.remembers(self._last_version, self._frozen_ticks > LONG_FREEZE_TICKS)
        return confirming and self._poll.is_complete and not remembers

    def _step_confirming(self, tick: int) -> None:
        poll = self._poll
        won = poll.won(tick) and poll.has_waited and not self._is_forgotten()
        later = max(poll.refused.values(), default=0)
        if poll.lost or poll.shows_successor:
            self.stage = Stage.FENCED
        elif not (won or poll.is_split):
            poll.step(tick)
        elif later or epoch_of(self.record.version) < self.epoch:
            # A few remember the claim of a start that came to nothing, or this one had not got as far as CURRENT.
            self._store.may_be_replaced = False
            self.claim(above=epoch_of(later))
        else:
            poll.admit()
            self.stage, self._store.may_be_replaced = Stage.COLLECTING, False


def _is_growing(record: DeviceRecord) -> bool:
    return bool(record.engagement and record.engagement.witnesses and record.engagement.witnesses.is_growing)
