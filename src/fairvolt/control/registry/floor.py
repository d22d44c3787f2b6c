"""Floor control for the registry's calls on a shared channel: all radios in range draw on one budget, in turns.

Each call that a radio makes or overhears puts off the time when it finds the floor free. A turn is long enough for
a poll, whose answers count only while they are fresh. journal/decisions/mail-on-the-channel.md
"""

import math
import zlib
from dataclasses import dataclass, field
from enum import IntEnum

import numpy as np

from fairvolt.units import TICKS_PER_S, Array

PARTS_PER_TICK = 2  # all at once, a long record would overflow its radio's queue, and hold up the rule's frames
UNANSWERED_PART = 0.3  # of a call: only the last part is answered, but any that collides spoils the round

_TURN_CALLS, _TURN_TICKS = 12, 50
_REPEAT_TICKS = 5  # sooner than this, the answers to the same call are still on their way
_SAVED_CALLS, _OWED_CALLS = 14, 60  # at most
_CALLS_LEFT_TO_EACH_RANK = 5
_DOUBLING_TICKS = 2  # the time to overhear whoever began first
_UNANSWERED_CALLS = 3  # in a row, which end a turn
_GIVEN_UP_TICKS = 15
_CHECKS_SHARE = 0.15  # of the budget, for the checks that go on for ever


class Rank(IntEnum):
    URGENT = 0  # control or an operator waits for it
    BRIEFING = 1
    ROUTINE = 2


@dataclass
class _Caller:
    """One radio's calls of one rank."""

    waits_since_tick: float = 0
    asked_tick: float = -math.inf
    turn_ends_tick: float = 0
    calls_left: int = 0
    unanswered: float = 0
    called_ticks: dict[int, int] = field(default_factory=dict)  # by topic, in this turn


def round_of_turns_s(own: np.void) -> float:
    """For a whole turn by each radio in range of one with these settings. 0 if they share no channel."""
    return _TURN_CALLS * float(own["radios_in_range"] * own["call_gap_s"])


class Floor:
    def __init__(self, settings: Array, before: "Floor | None" = None) -> None:
        """It goes on from `before`, which had fewer rows."""
        self._ids: Array = settings["id"].copy()
        self._crowd = settings["radios_in_range"].clip(1)
        self._gap_ticks = settings["call_gap_s"].astype(float) * TICKS_PER_S
        self._free_tick: Array = np.full(len(settings), -np.inf)
        self._callers: dict[tuple[int, Rank], _Caller] = {}
        self._tick: int = 0
        if before:
            self._callers, self._tick = before._callers, before._tick
            self._free_tick[self._ids.searchsorted(before._ids)] = before._free_tick

    def step(self, calls_heard: Array | None) -> None:
        """Once a tick, with a count for each row if any heard one."""
        self._tick += 1
        if calls_heard is not None:
            self._charge(rows := np.flatnonzero(calls_heard), calls_heard[rows])

    def call(self, sender: int, rank: Rank, topic: int, parts: int) -> bool:
        """Whether it may go now. One that keeps asking waits for a turn."""
        tick, row, caller = self._tick, self._row(sender), self._callers.setdefault((sender, rank), _Caller())
        if tick - caller.asked_tick > _GIVEN_UP_TICKS:
            caller.waits_since_tick = max(caller.waits_since_tick, tick)
        caller.asked_tick = tick
        if tick < caller.called_ticks.get(topic, -math.inf) + _REPEAT_TICKS + parts // PARTS_PER_TICK:
            return False
        if caller.calls_left <= 0 or tick >= caller.turn_ends_tick:
            if tick < self._next_turn_tick(row, rank, caller):
                return False
            caller.turn_ends_tick, caller.calls_left, caller.called_ticks = tick + _TURN_TICKS, _TURN_CALLS, {}
        caller.called_ticks[topic] = caller.waits_since_tick = tick
        caller.calls_left -= 1
        caller.turn_ends_tick += parts // PARTS_PER_TICK
        caller.unanswered += 1 if parts == 1 else 0.5
        # A hearer must gather the parts of a long call from several rounds, before it forgets the first.
        if caller.unanswered >= _UNANSWERED_CALLS or (rank != Rank.URGENT and parts == 1):
            caller.calls_left = 0
        self._charge(row, 1 + (parts - 1) * UNANSWERED_PART)
        return True

    def relay(self, sender: int) -> bool:
        """Whether it may pass on a part of another's call."""
        row = self._row(sender)
        if is_free := bool(self._free_tick[row] <= self._tick):
            self._charge(row, 1)
        return is_free

    def note_answer(self, receiver: int) -> None:
        for caller in filter(None, (self._callers.get((receiver, rank)) for rank in Rank)):
            caller.unanswered = 0

    def forget(self, sender: int) -> None:
        for rank in Rank:
            self._callers.pop((sender, rank), None)

    def check_gap_ticks(self, sender: int) -> int:
        return round(self._round_ticks(self._row(sender)) / _CHECKS_SHARE)

    def _next_turn_tick(self, row: int, rank: Rank, caller: _Caller) -> float:
        """An exponential timer: the odds of having begun double, so one waits little, and of a crowd few begin."""
        since_tick = caller.waits_since_tick
        if (unheeded := caller.unanswered - _UNANSWERED_CALLS) >= 0:
            # It may be deaf to the others' calls, so it backs off until it takes no more than an even share.
            since_tick += self._round_ticks(row) / 2 ** max(3 - unheeded, 0)
        since_tick = max(since_tick, self._free_tick[row] + rank * _CALLS_LEFT_TO_EACH_RANK * self._gap_ticks[row])
        luck = zlib.crc32(f"{self._ids[row]} {since_tick:.0f}".encode()) * 0x9E3779B1 % 2**32 / 2**32
        return since_tick + _DOUBLING_TICKS * math.log2(1 + luck * int(self._crowd[row]))

    def _charge(self, rows: Array | int, calls: Array | float) -> None:
        gap_ticks = self._gap_ticks[rows]
        owed_ticks = np.maximum(self._free_tick[rows] - self._tick, -_SAVED_CALLS * gap_ticks) + calls * gap_ticks
        self._free_tick[rows] = self._tick + np.minimum(owed_ticks, _OWED_CALLS * gap_ticks)

    def _round_ticks(self, row: int) -> float:
        """For a call by each radio in range."""
        return float(self._crowd[row] * self._gap_ticks[row])

    def _row(self, sender: int) -> int:
        return int(self._ids.searchsorted(np.uint32(sender)))
