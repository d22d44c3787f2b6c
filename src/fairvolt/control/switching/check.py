"""Controllers beside a line switch hold what they were told of it against the voltages on its two sides.

A zone that works for buses which it no longer feeds drives those voltages apart, so that is when it finds out.
"""

import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from fairvolt.control.facts.gossip import Facts
from fairvolt.control.frames import Mail
from fairvolt.control.settings import NOBODY, WireMap
from fairvolt.control.switching.following import Following
from fairvolt.control.switching.unfed import is_live
from fairvolt.control.switching.voltage import QUORUM, read_as_one_feeder, switch_range_pu
from fairvolt.units import TICKS_PER_S, Array

WITNESSES = 4  # on each side
SLOWEST_POLL_S = 2.0
# The first witness is the one that checks, and the second row is the other side.
CHECK = np.dtype([("switch", "<u4"), ("witnesses", "<u4", (2, WITNESSES))])

_CALL, _READING = b"\xe0", b"\xe1"
_CALL_BODY = struct.Struct(f"<c2f{2 * WITNESSES}I")  # those named answer if they read outside that range
_READING_BODY = struct.Struct("<c2f2I")
_OVERLAP_TICKS = 10  # beyond a poll, so that the ranges of all witnesses share an instant
_HISTORY_TICKS = round(SLOWEST_POLL_S * TICKS_PER_S) + _OVERLAP_TICKS
_ANSWER_TICKS, _REPEAT_TICKS, _IN_RESERVE_TICKS = 15, 40, 100
_UNFED_CALL_TICKS = 10
_REMINDER_TICKS = (5, 9)
_CALLS = 2  # for each cause, since one may be lost
_GAP_PU, _USUAL_SAG_PU = 0.004, 0.04  # the gap that shows an open switch grows with a deeper sag
_MOVE_PU = 0.008
_TIE_PATIENCE_TICKS, _PATIENCE_TICKS = 30, 350  # to believe a tie that is late before doubting the switch that opened


def is_about_a_switch(body: bytes) -> bool:
    return body[:1] in (_CALL, _READING)


def _call_neighbors(device: int, neighbors: list[int]) -> Mail:
    named = [NOBODY, *neighbors, *[NOBODY] * 2 * WITNESSES][: 2 * WITNESSES - 1]  # the first would pass it on
    return Mail(device, int(NOBODY), _CALL_BODY.pack(_CALL, 0, 0, device, *named))


@dataclass
class _Check:
    wires: WireMap
    switch: str
    sides: list[list[int]]
    believed: frozenset[str] = frozenset()
    unfed_tick: float = np.inf  # since when the facts have left one side without a source
    live_tick: float = np.inf  # since when that side has been seen to be live all the same
    called_tick: float = -np.inf
    ratio: float = 0.0  # its own, at that call
    usual_pu: tuple[float, float] = (0, 0)  # the homes across have read so far above it, with the switch seeming closed
    has_called_all: bool = False
    readings: dict[int, Sequence[float]] = field(default_factory=dict)

    @property
    def device(self) -> int:
        return self.sides[0][0]

    @property
    def missing(self) -> set[int]:
        return {*self.sides[0], *self.sides[1]} - {*self.readings, int(NOBODY)}

    def call(self, agreed_pu: tuple[float, float]) -> Mail:
        """To those that have yet to answer, and to the first across the switch if it may have to pass that on."""
        (_, *near), far = self.sides
        wanted = self.missing if self.has_called_all else set(far)
        wanted |= set() if wanted.isdisjoint(far) else {far[0]}
        named = [each if each in wanted else int(NOBODY) for each in far + near]
        return Mail(self.device, int(NOBODY), _CALL_BODY.pack(_CALL, *agreed_pu, self.device, *named))

    @cached_property
    def _rises_pu(self) -> dict[int, Array]:
        witnesses = [each for side in self.sides for each in side if each != NOBODY]
        return dict(zip(witnesses, self.wires.rises_pu(self.believed, self.switch, witnesses).T, strict=True))

    def evidence(self, witnesses: list[int]) -> tuple[Array, Array]:
        """How far above the switch they may read, and what they do read."""
        rises_pu = np.array([self._rises_pu[each] for each in witnesses]).T
        return rises_pu, np.array([self.readings[each] for each in witnesses])

    def gap_pu(self, *sides: list[int]) -> float:
        """Between the voltages at the switch that its two sides allow. It is -inf if one fits no state."""
        (least_pu, most_pu), (far_least_pu, far_most_pu) = (switch_range_pu(*self.evidence(side)) for side in sides)
        return max(least_pu - far_most_pu, far_least_pu - most_pu)

    def note_as_usual(self, far: list[int]) -> None:
        above_pu = np.mean([self.readings[each] for each in far], axis=1) - np.mean(self.readings[self.device])
        self.usual_pu = min(above_pu.min(), 0), max(above_pu.max(), 0)

    def has_dissent(self, near: list[int], far: list[int]) -> bool:
        """One home that reads like the other side is enough, since its neighbors' sensors may be bad."""
        return any(
            read_as_one_feeder(*self.evidence([*side, other]), self.ratio)
            for side, others in ((near, far), (far, near))
            for other in others
        )


class SwitchChecks:
    def __init__(self, ids: Array, following: Following, facts: Facts) -> None:
        fleet, here = following.commissioned, set(ids.tolist())
        self._ids, self._following, self._facts = ids, following, facts
        self._checks = [
            _Check(wires, wires.switches[switch], sides.tolist())
            for wires in fleet.maps
            for switch, sides in wires.checks.tolist()
            if sides[0, 0] in here
        ]
        self._rows = ids.searchsorted(np.array([check.device for check in self._checks], np.uint32))
        self._window_ticks = np.minimum(
            np.rint(fleet.settings["poll_s"] * TICKS_PER_S).astype(int) + _OVERLAP_TICKS, _HISTORY_TICKS
        )
        self._history_pu = np.full((_HISTORY_TICKS, len(ids)), np.nan, np.float32)
        self._noted_pu = np.zeros(len(self._checks), np.float32)
        self._due_tick, self._calls_left = np.zeros((2, len(self._checks)), int)
        self._waiting: list[_Check] = []  # for the answers of all their witnesses
        self._tick = 0
        self.note_beliefs()

    def step(self, measured: Array, fresh: Array, ratio: Array, mail: Sequence[tuple[int, Mail]]) -> list[Mail]:
        tick = self._tick = self._tick + 1
        live = fresh & is_live(measured)
        v_pu = self._history_pu[tick % _HISTORY_TICKS] = np.where(live, measured["v_pu"], np.nan)
        sent = [reply for row, letter in dict.fromkeys(mail) for reply in self._read(row, letter)]
        sent += self._follow_up()
        if tick % _UNFED_CALL_TICKS == 0:
            sent += [_call_neighbors(*each) for each in self._following.unfed.calls()]
        if np.count_nonzero(has_moved := abs(v_pu[self._rows] - self._noted_pu) > _MOVE_PU):
            self._noted_pu[has_moved] = v_pu[self._rows[has_moved]]
            self._call_soon(np.flatnonzero(has_moved))
        in_reserve = (abs(ratio[self._rows]) >= 1) & (self._due_tick + _IN_RESERVE_TICKS - _REPEAT_TICKS <= tick)
        for at in np.flatnonzero(((self._due_tick <= tick) & (self._calls_left > 0) | in_reserve) & live[self._rows]):
            check = self._checks[at]
            check.ratio = float(ratio[self._rows[at]])
            if check.unfed_tick < np.inf or check.wires.is_closed(check.believed, check.switch):
                sent += self._call(check, to_all=check.unfed_tick < np.inf)
            self._due_tick[at], self._calls_left[at] = tick + _REPEAT_TICKS, max(self._calls_left[at] - 1, 0)
            if check.unfed_tick < check.live_tick == np.inf:  # most likely a true outage, so ever more seldom
                self._due_tick[at] += min(tick - int(check.unfed_tick), _PATIENCE_TICKS)
            self._calls_left[at] |= check.unfed_tick < np.inf
        return sent

    def note_beliefs(self) -> None:
        """Some controllers have taken other switch states."""
        for at, check in enumerate(self._checks):
            if (moved := self._following.moved(check.device)) != check.believed:
                is_unfed = check.switch in check.wires.could_feed(moved, check.switch)
                unfed_tick = min(check.unfed_tick, self._tick) if is_unfed else np.inf
                self._checks[at] = _Check(check.wires, check.switch, check.sides, moved, unfed_tick)
                self._calls_left[at] = 0
                self._call_soon(np.array([at]))

    def _call_soon(self, at: Array) -> None:
        """Once the ranges hold nothing from before."""
        idle = at[self._calls_left[at] == 0]
        self._due_tick[idle] = np.maximum(self._due_tick[idle], self._tick + self._window_ticks[self._rows[idle]])
        self._calls_left[at] = _CALLS

    def _range_pu(self, row: int) -> list[float]:
        """Empty unless it has read a live bus throughout."""
        lately_pu = self._history_pu[(self._tick - np.arange(self._window_ticks[row])) % _HISTORY_TICKS, row]
        return [] if np.isnan(lately_pu).any() else [float(lately_pu.min()), float(lately_pu.max())]

    def _call(self, check: _Check, to_all: bool) -> list[Mail]:
        """At first only those across the switch answer, and only if they disagree."""
        if not (own := self._range_pu(int(self._ids.searchsorted(np.uint32(check.device))))):
            return []
        check.called_tick, check.has_called_all, check.readings = self._tick, to_all, {check.device: own}
        self._waiting += [check] * to_all
        agreed_pu = own[0] + check.usual_pu[0] - _GAP_PU, own[1] + check.usual_pu[1] + _GAP_PU
        return [check.call((0, 0) if to_all else agreed_pu)]

    def _follow_up(self) -> Iterator[Mail]:
        self._waiting = [check for check in self._waiting if check.called_tick > -np.inf]
        for check in self._waiting:
            if (waited_ticks := self._tick - check.called_tick) >= _ANSWER_TICKS or not check.missing:
                check.called_tick = -np.inf
                self._judge(check)
            elif waited_ticks in _REMINDER_TICKS:
                yield check.call((0, 0))

    def _read(self, row: int, letter: Mail) -> Iterator[Mail]:
        device, form = int(self._ids[row]), (letter.body[:1], len(letter.body))
        if form == (_CALL, _CALL_BODY.size):
            _, least_pu, most_pu, caller, *named = _CALL_BODY.unpack(letter.body)
            is_echo = letter.sender != caller and caller in self._following.commissioned.neighbors[row]
            is_asked = device in named and not is_echo
            if is_asked and (own := self._range_pu(row)) and (own[1] < least_pu or own[0] > most_pu):
                yield Mail(device, letter.sender, _READING_BODY.pack(_READING, *own, caller, device))
            # It may be the only one across the switch that hears the caller.
            if device == named[0] and not most_pu and min(named[1:WITNESSES]) != NOBODY:
                yield letter._replace(sender=device)
        elif form == (_READING, _READING_BODY.size):
            _, *range_pu, caller, witness = _READING_BODY.unpack(letter.body)
            if caller != device:
                yield Mail(device, caller, letter.body)
            own_pu = self._history_pu[self._tick % _HISTORY_TICKS, row]
            self._following.unfed.hear(device, own_pu, witness, range_pu)
            for check in (self._checks[at] for at in np.flatnonzero(self._rows == row) if caller == device):
                if self._tick - check.called_tick > _ANSWER_TICKS:
                    continue
                if check.has_called_all:
                    check.readings[witness] = range_pu
                elif witness in check.sides[1]:
                    yield from self._call(check, to_all=True)

    def _judge(self, check: _Check) -> None:
        wires, sides = check.wires, [[each for each in side if each in check.readings] for side in check.sides]
        if min(map(len, sides)) < QUORUM or wires.moved(self._facts.holding(check.device).unsigned) != check.believed:
            return
        gap_pu, overload = check.gap_pu(*sides), max((1 - check.readings[check.device][0]) / _USUAL_SAG_PU, 1)
        if -np.inf < gap_pu <= 0:
            check.note_as_usual(sides[1])
        if gap_pu > _GAP_PU * overload and not check.has_dissent(*sides):
            check.live_tick = np.inf
            self._conclude(check, check.switch, closed=False)
            others = wires.could_feed(wires.moved(self._facts.holding(check.device).unsigned), check.switch) - {
                check.switch
            }
            if len(others) == 1:
                self._conclude(check, min(others), closed=True)
        elif check.unfed_tick < np.inf:
            check.live_tick = min(check.live_tick, self._tick)
            if not self._opened_last(check):
                is_closed = self._tick - check.unfed_tick > _TIE_PATIENCE_TICKS
            else:
                is_closed = self._tick - check.live_tick > _PATIENCE_TICKS and gap_pu > -np.inf
            if is_closed:
                self._conclude(check, check.switch, closed=True)

    def _opened_last(self, check: _Check) -> bool:
        """Of those that could feed its dead side. To find that one closed is to overrule the latest report."""
        held, wires = self._facts.holding(check.device).unsigned, check.wires
        reports = {name: wires.report(name, False, 0) for name in wires.could_feed(check.believed, check.switch)}
        versions = {name: held[fact.key].version for name, fact in reports.items() if fact and fact.key in held}
        return versions.get(check.switch) == max(versions.values(), default=0)

    def _conclude(self, check: _Check, switch: str, closed: bool) -> None:
        """With the least version that wins, so that any later report outranks it."""
        held, fact = self._facts.holding(check.device).unsigned, check.wires.report(switch, closed, 0)
        if fact and check.wires.is_closed(check.wires.moved(held), switch) != closed:
            self._facts.give([check.device], self._facts.outranking(check.device, fact))
