"""Controllers beside a line switch hold what they were told of it against the voltages on its two sides.

A zone that works for buses which it no longer feeds drives those voltages apart, so that is when it finds out.
"""

import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from fairvolt.control.facts.gossip import Facts
from fairvolt.control.following import Following
from fairvolt.control.frames import Mail
from fairvolt.control.settings import NOBODY, WireMap
from fairvolt.signals import OFF_GRID
from fairvolt.units import TICKS_PER_S, Array

WITNESSES = 3
SLOWEST_POLL_S = 2.0
# The first witness is the one that checks, and the second row is the other side.
CHECK = np.dtype([("switch", "<u4"), ("witnesses", "<u4", (2, WITNESSES))])

_CALL, _READING = b"\xe0", b"\xe1"
_CALL_BODY = struct.Struct(f"<c2f{2 * WITNESSES}I")  # those named answer if they read outside that range
_READING_BODY = struct.Struct("<c2f2I")
_OVERLAP_TICKS = 10  # beyond a poll, so that the ranges of all witnesses share an instant
_HISTORY_TICKS = round(SLOWEST_POLL_S * TICKS_PER_S) + _OVERLAP_TICKS
_ANSWER_TICKS, _REPEAT_TICKS, _IN_RESERVE_TICKS = 15, 40, 100
_CALLS = 2  # for each cause, since one may be lost
_USUAL_SAG_PU = 0.04
_MOVE_PU, _LIVE_PU = 0.008, 0.5
_TIE_PATIENCE_TICKS, _PATIENCE_TICKS = 30, 350  # to believe a tie that is late before doubting the switch that opened


def is_about_a_switch(body: bytes) -> bool:
    return body[:1] in (_CALL, _READING)


def gap_pu(one: Array, other: Array) -> float:
    """By how much two homes of one side read above two of the other. Each has a row with its least and its most."""
    return float(max(np.sort(high[:, 0])[-2] - np.sort(low[:, 1])[1] for high, low in ((one, other), (other, one))))


@dataclass
class _Check:
    wires: WireMap
    switch: str
    sides: list[list[int]]
    believed: frozenset[str] = frozenset()
    unfed_tick: float = np.inf  # since when the facts have left one side without a source
    called_tick: float = -np.inf
    has_called_all: bool = False
    most_gap_pu: float = np.inf  # for the answers to that call
    readings: dict[int, Sequence[float]] = field(default_factory=dict)

    @property
    def device(self) -> int:
        return self.sides[0][0]

    @cached_property
    def usual_gap_pu(self) -> float:
        return self.wires.most_gap_pu(self.believed, self.switch, self.sides)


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
        self._repeats: list[Mail] = []
        self._tick = 0
        self.note_beliefs()

    def step(self, measured: Array, fresh: Array, ratio: Array, mail: Sequence[tuple[int, Mail]]) -> list[Mail]:
        tick = self._tick = self._tick + 1
        is_live = fresh & (measured["position"] != OFF_GRID) & (measured["v_pu"] > _LIVE_PU)
        v_pu = self._history_pu[tick % _HISTORY_TICKS] = np.where(is_live, measured["v_pu"], np.nan)
        sent, self._repeats = self._repeats, []
        sent += [reply for row, letter in dict.fromkeys(mail) for reply in self._read(row, letter)]
        if np.count_nonzero(has_moved := abs(v_pu[self._rows] - self._noted_pu) > _MOVE_PU):
            self._noted_pu[has_moved] = v_pu[self._rows[has_moved]]
            self._call_soon(np.flatnonzero(has_moved))
        in_reserve = (abs(ratio[self._rows]) >= 1) & (self._due_tick + _IN_RESERVE_TICKS - _REPEAT_TICKS <= tick)
        for at in np.flatnonzero(
            ((self._due_tick <= tick) & (self._calls_left > 0) | in_reserve) & is_live[self._rows]
        ):
            check = self._checks[at]
            if check.unfed_tick < np.inf or check.wires.is_closed(check.believed, check.switch):
                sent += self._call(check, to_all=check.unfed_tick < np.inf)
            self._due_tick[at], self._calls_left[at] = tick + _REPEAT_TICKS, max(self._calls_left[at] - 1, 0)
            if check.unfed_tick < np.inf:  # most likely a true outage, so ever more seldom
                self._due_tick[at] += min(tick - int(check.unfed_tick), _PATIENCE_TICKS)
                self._calls_left[at] = 1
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
        overload = max((1 - own[0]) / _USUAL_SAG_PU, 1)
        check.most_gap_pu = check.usual_gap_pu * overload
        (_, *near), far = check.sides
        agreed_pu = (0, 0) if to_all else (own[0] - check.most_gap_pu, own[1] + check.most_gap_pu)
        named = far + (near if to_all else [int(NOBODY)] * len(near))
        call = Mail(check.device, int(NOBODY), _CALL_BODY.pack(_CALL, *agreed_pu, check.device, *named))
        self._repeats += [call] * to_all  # a verdict takes several answers
        return [call]

    def _read(self, row: int, letter: Mail) -> Iterator[Mail]:
        device, form = int(self._ids[row]), (letter.body[:1], len(letter.body))
        if form == (_CALL, _CALL_BODY.size):
            _, least_pu, most_pu, caller, *named = _CALL_BODY.unpack(letter.body)
            if device in named and (own := self._range_pu(row)) and (own[1] < least_pu or own[0] > most_pu):
                yield Mail(device, letter.sender, _READING_BODY.pack(_READING, *own, caller, device))
            if device == named[0] and not most_pu:  # it may be the only one across the switch that hears the caller
                yield letter._replace(sender=device)
        elif form == (_READING, _READING_BODY.size):
            _, *range_pu, caller, witness = _READING_BODY.unpack(letter.body)
            if caller != device:
                yield Mail(device, caller, letter.body)
            for check in (self._checks[at] for at in np.flatnonzero(self._rows == row) if caller == device):
                if self._tick - check.called_tick > _ANSWER_TICKS:
                    continue
                if check.has_called_all:
                    check.readings[witness] = range_pu
                    self._judge(check)
                elif witness in check.sides[1]:
                    yield from self._call(check, to_all=True)

    def _judge(self, check: _Check) -> None:
        sides = [np.array([check.readings[each] for each in side if each in check.readings]) for side in check.sides]
        wires = check.wires
        if min(map(len, sides)) < 2 or wires.moved(self._facts.held_by(check.device)) != check.believed:
            return
        patience_ticks = _PATIENCE_TICKS if check.switch in check.believed else _TIE_PATIENCE_TICKS
        if gap_pu(*sides) > check.most_gap_pu:
            self._conclude(check, check.switch, closed=False)
            others = wires.could_feed(wires.moved(self._facts.held_by(check.device)), check.switch) - {check.switch}
            if len(others) == 1:
                self._conclude(check, min(others), closed=True)
        elif (
            self._tick - check.unfed_tick > patience_ticks
            and gap_pu(*(side[:, ::-1] for side in sides)) < check.most_gap_pu
        ):
            self._conclude(check, check.switch, closed=True)

    def _conclude(self, check: _Check, switch: str, closed: bool) -> None:
        """With the least version that wins, so that any later report outranks it."""
        held, fact = self._facts.held_by(check.device), check.wires.report(switch, closed, 0)
        if fact and check.wires.is_closed(check.wires.moved(held), switch) != closed:
            self._facts.give([check.device], self._facts.outranking(check.device, fact))
