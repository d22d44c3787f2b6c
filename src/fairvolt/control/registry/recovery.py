"""How an agent's start comes to hold an epoch and the record in force, and notices that it no longer does.

    CLAIMING -> FETCHING -> ADOPTING -> CURRENT <-> CONFIRMING -> FENCED

A disk cannot tell that it is old, so every start goes through all of it. It acts only while CURRENT.
"""

import struct
from enum import Enum, auto
from typing import NamedTuple

from fairvolt.control.registry.records import VERSIONS_PER_EPOCH, Engagement, Record
from fairvolt.control.registry.replication import OwnerContext, Replication, Search
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.registry.witnesses import WitnessStore, claim, epoch_of, majority

_PATIENCE_TICKS = 10  # for the rest of the witnesses, once a majority has answered: some may have lost their disks too
_EAGER_TICKS = 20
_EAGER_GAP_TICKS, _LATER_GAP_TICKS = 2, 5
_SEARCH_TICKS = 100  # then the only holder has gone, and another majority will do


class Stage(Enum):
    CLAIMING = auto()  # a majority grants it an epoch, and says which version is the newest
    FETCHING = auto()  # that version, from its own disk or a witness
    ADOPTING = auto()  # stores it again under the new epoch, so that every later start finds it
    CURRENT = auto()
    CONFIRMING = auto()  # it may have been replaced meanwhile
    FENCED = auto()  # it has been


class Inheritance(NamedTuple):
    """What an agent kept on its own disk alone, before records had an engagement."""

    epoch: int = 0
    engagement: Engagement = Engagement()


class _Poll:
    """One question, repeated until the witnesses have answered it."""

    def __init__(self, context: OwnerContext, witnesses: frozenset[int], question: Message) -> None:
        self.granted: dict[int, int] = {}  # by witness: the version in its answer
        self.refused: dict[int, int] = {}
        self._context, self._witnesses, self._question = context, witnesses, question._replace(host=context.host)
        self._age_ticks = self._majority_ticks = 0

    @property
    def won(self) -> bool:
        complete = len(self.granted) + len(self.refused) == len(self._witnesses)
        return self._has_majority and (complete or self._majority_ticks >= _PATIENCE_TICKS)

    @property
    def lost(self) -> bool:
        return len(self._witnesses) - len(self.refused) < majority(len(self._witnesses))

    @property
    def _has_majority(self) -> bool:
        return len(self.granted) >= majority(len(self._witnesses))

    def hear(self, answer: Message) -> None:
        if answer.body != self._question.body or answer.host not in self._witnesses:
            return
        if answer.kind == MessageType.OUTRANKED:
            self.granted.pop(answer.host, None)
            self.refused[answer.host] = answer.version
        elif answer.kind == MessageType.GRANTED and answer.host not in self.refused:
            self.granted[answer.host] = max(self.granted.get(answer.host, 0), answer.version)

    def step(self, tick: int) -> None:
        eager = self._age_ticks < _EAGER_TICKS or self._has_majority
        if self._age_ticks % (_EAGER_GAP_TICKS if eager else _LATER_GAP_TICKS) == 0:
            self._context.transport.send(self._context.device, self._question._replace(round=tick % 256))
        self._age_ticks += 1
        self._majority_ticks += self._has_majority


class Recovery:
    def __init__(
        self,
        context: OwnerContext,
        store: WitnessStore,
        witnesses: frozenset[int],
        table: Record,
        inherited: Inheritance,
        nonce: int,
    ) -> None:
        self.epoch = inherited.epoch
        self.record = table  # as adopted
        self._context, self._store, self._witnesses = context, store, witnesses
        self._table, self._inherited, self._nonce = table, inherited, nonce
        self._questions = 0
        self.stage: Stage
        self._poll: _Poll
        self._search: Search
        self._adoption: Replication
        self.claim()

    @property
    def delay(self) -> str:
        """Why it is not CURRENT."""
        if self.stage == Stage.FENCED:
            return "a later start of this agent has taken over"
        if self.stage == Stage.FETCHING:
            return "it is catching up: no neighbor has given its record back yet"
        adopting, needed = self.stage == Stage.ADOPTING, majority(len(self._witnesses))
        if (answered := len(self._adoption.hosts if adopting else self._poll.granted)) >= needed:
            return "it is catching up: enough neighbors have answered, and it waits for the rest or for its own disk"
        return f"it is catching up: {answered} of its neighbors have answered, and it needs {needed}"

    def claim(self, above: int = 0) -> None:
        device = self._context.device
        self.epoch = max(self.epoch, above, epoch_of(self._store.highest(device, device))) + 1
        self._claim = claim(device, self.epoch, self._nonce)
        self._ask(Stage.CLAIMING, MessageType.CLAIM, self._claim.encode())

    def doubt(self) -> None:
        """It was frozen, or has lost its inverter for a while. Answers from before now prove nothing."""
        if self.stage in (Stage.CLAIMING, Stage.FENCED):
            return
        self._questions += 1
        self._ask(Stage.CONFIRMING, MessageType.CONFIRM, struct.pack("<II", self._nonce, self._questions))

    def hear(self, answer: Message) -> None:
        if self.stage in (Stage.CLAIMING, Stage.CONFIRMING):
            self._poll.hear(answer)
        elif answer.kind == MessageType.OUTRANKED:
            if epoch_of(answer.version) > self.epoch:
                self.doubt()
        elif self.stage == Stage.FETCHING and answer.kind == MessageType.FOUND:
            self._search.hear(answer)
        elif self.stage == Stage.ADOPTING:
            self._adoption.hear(answer)

    def step(self, tick: int) -> None:
        if self.stage == Stage.CLAIMING:
            self._step_claiming(tick)
        elif self.stage == Stage.CONFIRMING:
            self._step_confirming(tick)
        if self.stage == Stage.FETCHING:
            self._step_fetching(tick)
        if self.stage == Stage.ADOPTING:
            self._adoption.step(tick)
            if self._adoption.done:
                self.record, self.stage = self._adoption.record, Stage.CURRENT

    def _ask(self, stage: Stage, kind: MessageType, body: bytes) -> None:
        question = Message(kind, self._context.device, self.epoch * VERSIONS_PER_EPOCH, body=body)
        self.stage, self._poll = stage, _Poll(self._context, self._witnesses, question)

    def _step_claiming(self, tick: int) -> None:
        poll, device = self._poll, self._context.device
        if poll.refused:
            self.claim(above=epoch_of(max(poll.refused.values())))
        elif self._context.save(self._claim, committed=0) and poll.won:
            newest = max((self._store.newest(device, device), *poll.granted.values()))
            self.stage, self._search = Stage.FETCHING, Search(self._context, newest, urgent=True)
            self._search.record = self._context.stored(newest) if newest else self._table
        else:
            poll.step(tick)

    def _step_fetching(self, tick: int) -> None:
        if found := self._search.record:
            adopted = found.with_engagement(found.engagement or self._inherited.engagement)
            adopted = adopted._replace(version=self.epoch * VERSIONS_PER_EPOCH + 1)
            self._adoption = Replication(self._context, adopted, found.version, True, not found.engagement)
            self.stage = Stage.ADOPTING
        elif self._search.age_ticks > _SEARCH_TICKS:
            self.claim()
        else:
            self._search.step(tick)

    def _step_confirming(self, tick: int) -> None:
        poll = self._poll
        if poll.lost:
            self.stage = Stage.FENCED
        elif not poll.won:
            poll.step(tick)
        elif poll.refused or epoch_of(self.record.version) < self.epoch:
            # A few remember the claim of a start that came to nothing, or this one had not got as far as CURRENT.
            self.claim(above=epoch_of(max(poll.refused.values(), default=0)))
        else:
            self.stage = Stage.CURRENT
