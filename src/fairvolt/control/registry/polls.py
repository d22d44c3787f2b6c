"""Which answers of an agent's witnesses count, and when there are enough of them.

A witness that has started may have forgotten what it granted and stored. Its copies count only once it is admitted:
the others, asked after it started, know of no later epoch. Its word counts in full only then, or once it has caught up.
"""

import struct
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, Self

from fairvolt.control.registry.records import VERSIONS_PER_EPOCH
from fairvolt.control.registry.replication import OwnerContext
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.registry.views import NO_WITNESS, View
from fairvolt.control.registry.witness_messages import Memory, Testimony, asking_since, echo_in, start_asked_of
from fairvolt.control.registry.witnesses import epoch_of
from fairvolt.store.quorums import majority

_OLD_DISKS = 1  # among the witnesses that have not caught up, as well as any that are empty and the agent's own
_PATIENCE_TICKS = 10  # for the rest of the witnesses, once a majority has answered
_SPLIT_TICKS = 50  # for the rest, where only they could tell whether a later claim came to anything
_FRESH_TICKS = 50  # after that the witness may have lost the disk with its grant
_EAGER_TICKS = 20
_EAGER_GAP_TICKS, _LATER_GAP_TICKS = 2, 5


@dataclass
class Start:
    """One start of a witness."""

    met_tick: int
    heard_tick: int
    admitted: bool = False
    caught_up: bool = False
    told_of_no_twin: bool = False  # since it was met, a majority has known of no later start of this agent
    replaced: bool = False  # a twin of it has answered since, and may have stored what this one has not
    announced: bool = False  # enough of the others know that it is this start that counts
    version: int = 0  # the newest that it has named
    view: View = View()  # noqa: RUF009

    @property
    def trusted(self) -> bool:
        return self.admitted or self.caught_up


class Witnesses:
    def __init__(self, ids: frozenset[int], nonce: int) -> None:
        self.ids = ids
        self.starts: dict[tuple[int, int], Start] = {}  # by witness and nonce: a witness may have a twin
        self.heard_ticks: dict[int, int] = {}  # by witness: of any message
        self.vouched_tick = 0  # of the last question to which one that counts knew of no later start of this agent
        self.view = View()  # the latest that this agent has given out
        self.needs_roll = len(ids) > 1 and len(ids) % 2 == 1  # two majorities may share only one witness
        self.can_leave_one_out = len(ids) == 3  # and not with more, where the rest are enough anyway
        self._nonce, self._questions = nonce, 0
        self._relied_on_before: int | None = None  # at the moment when it met the latest start

    @property
    def relied_on(self) -> int | None:
        """Of a single witness: its latest start if that is trusted, or else the one before, if that was."""
        latest = self._latest_if_trusted()
        return self._relied_on_before if latest is None else latest

    def meet(self, tick: int, witness: int, nonce: int, caught_up: bool) -> bool:
        """Whether that start is new."""
        if is_new := (witness, nonce) not in self.starts:
            self._relied_on_before = self._latest_if_trusted()
            earlier = [key for key in self.starts if key[0] == witness]
            self.starts = {key: start for key, start in self.starts.items() if key not in earlier}
            if earlier:
                self.starts[earlier[-1]] = Start(tick, 0, replaced=True)
        start = self.starts.setdefault((witness, nonce), Start(tick, tick))
        start.heard_tick = tick
        start.caught_up |= caught_up and (start.admitted or not start.replaced)
        return is_new

    def note_holdings(self, answer: Message) -> None:
        start = self.start_behind(answer)
        if answer.kind in (MessageType.GRANTED, MessageType.STORED):
            start.version = max(start.version, answer.version)
            start.view = max(start.view, Testimony.of(answer).view or View())
        if answer.kind == MessageType.GRANTED and answer.body.startswith(self.view.encode()):
            start.view = self.view  # an echo: a box that is yet to be upgraded keeps no view, and never catches up
        answers_call = answer.kind == MessageType.GRANTED and not echo_in(answer)
        if answers_call and start.trusted and epoch_of(answer.version) <= self.view.epoch:
            asked_tick = start.heard_tick - (start.heard_tick - answer.round) % 256
            self.vouched_tick = max(self.vouched_tick, asked_tick)

    def revoke_admissions(self) -> None:
        self._relied_on_before = None
        for start in self.starts.values():
            start.admitted = False

    def start_behind(self, answer: Message) -> Start:
        return self.starts[answer.host, Testimony.of(answer).start]

    def counts(self, answer: Message) -> bool:
        """Anybody may give a record back, or ask for one."""
        return answer.kind != MessageType.STORED or self.has_say(answer.host, self.start_behind(answer))

    def has_say(self, witness: int, start: Start) -> bool:
        return start.trusted and (start.announced or not self.needs_roll) and witness != self.view.left_out

    def new_question(self) -> bytes:
        self._questions += 1
        return asking_since(struct.pack("<II", self._nonce, self._questions), self.relied_on)

    def _latest_if_trusted(self) -> int | None:
        if len(self.ids) != 1 or not self.starts:
            return None
        (_, nonce), start = next(reversed(self.starts.items()))
        return nonce if start.trusted else None


class _Grant(NamedTuple):
    version: int  # the newest that the witness holds
    start: Start
    blank: bool
    doubtful: bool
    asked_tick: int
    view: View
    follows_on: bool


def _is_up_to_date(grant: _Grant, newest: View) -> bool:
    return grant.start.caught_up and grant.view.roll == newest.roll  # otherwise it may have been replaced


def _knowing(grants: list[_Grant], is_sure: Callable[[_Grant], bool]) -> int:
    """How many, at least, have forgotten nothing."""
    unproven = sum(not (is_sure(grant) or grant.blank) for grant in grants)
    return sum(map(is_sure, grants)) + max(unproven - _OLD_DISKS, 0)


class Poll:
    """One question, repeated until the witnesses have answered it."""

    def __init__(self, context: OwnerContext, witnesses: Witnesses, question: Message) -> None:
        self.refused: dict[int, int] = {}  # by witness: the highest version that it knows
        self._context, self._witnesses, self._question = context, witnesses, question._replace(host=context.host)
        self._grants: dict[int, _Grant] = {}
        self._asked_ticks: dict[int, int] = {}  # by round
        self._majority = majority(len(witnesses.ids))
        self._age_ticks = self._majority_ticks = self._tick = 0

    @classmethod
    def confirming(cls, context: OwnerContext, witnesses: Witnesses, epoch: int, detail: int = 0) -> Self:
        version, body = epoch * VERSIONS_PER_EPOCH, witnesses.new_question()
        return cls(context, witnesses, Message(MessageType.CONFIRM, context.device, version, detail, body=body))

    @property
    def granted(self) -> dict[int, int]:
        """By witness: the newest version that it holds."""
        return {witness: grant.version for witness, grant in self._valid().items()}

    @property
    def view(self) -> View:
        """The newest. It leaves nobody out if `[neighbors]` has since been edited so that nobody can be."""
        view, witnesses = max((grant.view for grant in self._valid().values()), default=View()), self._witnesses
        can_stand = witnesses.can_leave_one_out and view.left_out in witnesses.ids
        return view if can_stand else view._replace(left_out=NO_WITNESS, sealed=False)

    @property
    def proves_seal(self) -> bool:
        """A witness that has forgotten nothing holds one. A seal on an old disk may have been lifted long ago."""
        view, valid = self.view, self._valid()
        sealed = [grant for witness, grant in valid.items() if witness != view.left_out and grant.view.sealed]
        may_be_twin = self._may_hide_a_twin()
        knowing = _knowing(sealed, lambda grant: _is_up_to_date(grant, view) and not may_be_twin)
        return self._witnesses.can_leave_one_out and knowing > 0

    def won(self, tick: int) -> bool:
        """A majority agrees, and it would know of any change or epoch that another majority has stored."""
        self._tick = tick
        view, valid = self.view, self._valid()
        grants = [grant for witness, grant in valid.items() if witness != view.left_out]
        if self.is_complete and len(valid) >= self._majority:
            return len(grants) >= self._majority

        def is_sure(grant: _Grant) -> bool:
            if self._witnesses.needs_roll:
                return grant.start.admitted or _is_up_to_date(grant, view)
            return grant.start.admitted or (grant.start.caught_up and not self._may_hide_a_twin())

        knows = self._meets_every_majority(_knowing(list(valid.values()), is_sure)) or self.proves_seal
        return len(grants) >= self._majority and knows

    def remembers(self, version: int, after_long_freeze: bool) -> bool:
        """Not so many have plainly lost their disks that they could have forgotten a later start."""
        kept = [grant for grant in self._valid().values() if grant.start.trusted or not grant.blank]
        takes_copies = not (after_long_freeze and len(self._witnesses.ids) == 1)  # its one disk may be an old one
        holds = any(grant.start.trusted or (takes_copies and grant.version >= version) for grant in kept)
        if start_asked_of(self._question.body) == self._witnesses.relied_on:  # as if that start had only been frozen
            holds |= any(grant.follows_on for grant in kept)
        return not self._witnesses.ids or (holds and self._meets_every_majority(len(kept)))

    @property
    def is_complete(self) -> bool:
        return not self.silent()

    @property
    def is_doubtful(self) -> bool:
        holders = [grant for grant in self._valid().values() if not grant.blank]
        return bool(holders) and all(grant.doubtful for grant in holders)

    @property
    def has_waited(self) -> bool:
        return self.is_complete or self._majority_ticks >= _PATIENCE_TICKS

    @property
    def lost(self) -> bool:
        return len(self._witnesses.ids) - len(self.refused) < self._majority

    @property
    def shows_successor(self) -> bool:
        """A witness holds a record of a later start, and the rest have had their time. That start may need its ear."""
        return self._age_ticks >= _SPLIT_TICKS and any(
            version % VERSIONS_PER_EPOCH for version in self.refused.values()
        )

    @property
    def is_split(self) -> bool:
        """A majority has answered, some one way and some the other, and the rest stay silent."""
        return bool(self.refused) and self._majority_ticks >= _SPLIT_TICKS

    @property
    def missing(self) -> str:
        if (answered := len(self._grants)) < self._majority:
            return f"{answered} of its neighbors have answered, and it needs {self._majority}"
        if self.won(self._tick):
            return "enough neighbors have answered, and it waits for the rest or for its own disk"
        if (left_out := self.view.left_out) in self._grants and self.silent():
            return f"it has lately done without {left_out}, so it also needs one of {self.silent()}"
        return (
            f"too many of its neighbors have yet to catch up themselves, so it also needs one of {self.silent()}; "
            "take a box that is gone for good out of `[neighbors]`"
        )

    def silent(self) -> list[int]:
        return sorted(self._witnesses.ids - self._valid().keys() - self.refused.keys())

    def admit(self) -> None:
        """Once it is won."""
        for grant in self._valid().values():
            grant.start.admitted = True
            self._witnesses.vouched_tick = max(self._witnesses.vouched_tick, grant.asked_tick)

    def note_no_twin(self) -> None:
        """Less than an admission: it needs no witnesses that know, so one dead box does not prevent it."""
        if len(grants := self._valid()) >= self._majority and not self.refused:
            for grant in grants.values():
                grant.start.told_of_no_twin = True

    def hear(self, answer: Message) -> None:
        if echo_in(answer) != self._question.body or answer.round not in self._asked_ticks:
            return
        if answer.kind == MessageType.OUTRANKED:
            self._grants.pop(answer.host, None)
            self.refused[answer.host] = answer.version
        elif answer.kind == MessageType.GRANTED and answer.host not in self.refused:
            start = self._witnesses.start_behind(answer)
            _, memory, is_unconfirmed, view, follows_on = Testimony.of(answer)
            blank = memory == Memory.BLANK or not answer.version
            # Nobody else could show that its only witness is a twin which has not noticed yet.
            doubtful = memory == Memory.DOUBTFUL or (is_unconfirmed and len(self._witnesses.ids) == 1)
            asked_tick = self._asked_ticks[answer.round]
            grant = _Grant(answer.version, start, blank, doubtful, asked_tick, view or View(), follows_on)
            if grant.asked_tick >= self._grants.get(answer.host, grant).asked_tick:
                self._grants[answer.host] = grant

    def step(self, tick: int) -> None:
        self._tick = tick
        self._grants = {id_: grant for id_, grant in self._grants.items() if tick - grant.asked_tick <= _FRESH_TICKS}
        eager = self._age_ticks < _EAGER_TICKS or 0 < self._majority_ticks < _EAGER_TICKS
        if self._age_ticks % (_EAGER_GAP_TICKS if eager else _LATER_GAP_TICKS) == 0:
            self._asked_ticks[tick % 256] = tick
            self._context.transport.send(self._context.device, self._question._replace(round=tick % 256))
        self._age_ticks += 1
        self._majority_ticks += len(self._grants) + len(self.refused) >= self._majority

    def _valid(self) -> dict[int, _Grant]:
        """A grant says nothing of what another witness, which has started since, may have forgotten."""
        fresh = {id_: grant for id_, grant in self._grants.items() if self._tick - grant.asked_tick <= _FRESH_TICKS}
        strangers = {id_: grant.start.met_tick for id_, grant in fresh.items() if not grant.start.trusted}
        return {
            id_: grant
            for id_, grant in fresh.items()
            if all(grant.asked_tick > met_tick for other, met_tick in strangers.items() if other != id_)
        }

    def _may_hide_a_twin(self) -> bool:
        """A start has not seen witnesses come and go, and an empty disk may have been the one that knew more."""
        return self._question.kind == MessageType.CLAIM and any(grant.blank for grant in self._valid().values())

    def _meets_every_majority(self, count: int) -> bool:
        return count + self._majority > len(self._witnesses.ids)
