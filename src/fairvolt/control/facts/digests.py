"""The digests that ordinary frames carry, and who asks when they differ."""

from collections.abc import Iterator
from typing import Annotated

import numpy as np

from fairvolt import chance
from fairvolt.compiled import Flags, Indices, array_of, inlined, kernel
from fairvolt.control.batch.rows import RowState
from fairvolt.control.frames import FIRST_BROADCAST, Delivery, Radios, Zones
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.units import STEPPER, Array

_ASKERS = 1.0  # of all who hear a frame whose digest differs from theirs
_SHORTEST_REST_TICKS, _LONGEST_REST_TICKS = 25, 800
_DOUBT_FACTOR, _MOST_DOUBT = 3.0, 16
_LONE_DOUBT, _PROMPT_QUESTIONS, _PROMPT_REST_TICKS = 8, 30, 10
_PATIENCE_TICKS = 8  # before it asks, since a push may be on its way
_UNSURE = np.uint32(0x5555)  # flips the digest of a radio whose disk may be old

_ByZone = Annotated[Array, array_of(np.uint32, 2, "F")]


class Digests:
    """For each row, the zones whose facts it holds, and a digest of each one's."""

    def __init__(self, fleet: Fleet, home_zone: Array) -> None:
        self.zones = np.array(
            np.column_stack([fleet.settings["zone"], home_zone, fleet.relays, _regulated(fleet)]), np.uint32, order="F"
        )
        self.values = np.zeros_like(self.zones)
        self._has_several = ((self.zones != self.zones[:, :1]) & (self.zones != NOBODY)).any(axis=1)

    def go_on_from(self, before: "Digests", rows: Array) -> Array:
        """`rows` has where its rows are now. Returns whether each row has other zones, and needs new digests."""
        width, rezoned = min(self.zones.shape[1], before.zones.shape[1]), np.ones(len(self.zones), bool)
        counts = [(zones != NOBODY).sum(axis=1) for zones in (self.zones[rows], before.zones)]
        rezoned[rows] = (self.zones[rows, :width] != before.zones[:, :width]).any(axis=1) | np.not_equal(*counts)
        self.values[rows, :width] = before.values[:, :width]
        return rezoned

    def zones_of(self, row: int) -> set[int]:
        return set(self.zones[row].tolist())

    def stamp(self, frames: Array, sender_rows: Array, is_unsure: Array) -> None:
        _stamp(self.zones, self.values, self._has_several, sender_rows, is_unsure, frames["zone"], frames["to"])

    def compare(self, heard: Delivery) -> tuple[Array, Array, Array]:
        """For each delivery: whether it bears out its hearer's facts, belies them, and is from one that is unsure."""
        (agrees, differs, is_unsure), sent = np.empty((3, len(heard.rows)), bool), heard.sent
        _compare(
            self.zones,
            self.values,
            self._has_several,
            heard.rows,
            heard.index,
            sent["zone"],
            sent["to"],
            agrees,
            differs,
            is_unsure,
        )
        return agrees, differs, is_unsure


def _regulated(fleet: Fleet) -> Array:
    """Member regulators and capacitors have the last zone, and follow the orders of all the others on their circuit."""
    count = np.where(fleet.settings["kind"] == STEPPER, fleet.settings["zone"], 0)
    zones = np.arange(count.max(initial=0))
    return np.where(zones < count[:, None], zones, NOBODY)


@inlined
def _own(zones: Array, values: Array, has_several: Array, row: int, zone: int) -> tuple[int, bool]:
    """That row's digest for a zone, and whether it follows that one."""
    if has_several[row]:
        for column in range(zones.shape[1]):
            if zones[row, column] == zone:
                return values[row, column], True
    return values[row, 0], zones[row, 0] == zone


@kernel
def _stamp(
    zones: _ByZone,
    values: _ByZone,
    has_several: Flags,
    rows: Indices,
    is_unsure: Flags,
    zone: Zones,
    to: Annotated[Array, array_of(np.uint32, order="A")],
) -> None:
    for frame, row in enumerate(rows):
        if to[frame] == NOBODY:
            to[frame] -= _own(zones, values, has_several, row, zone[frame])[0] ^ _UNSURE * is_unsure[frame]


@kernel
def _compare(
    zones: _ByZone,
    values: _ByZone,
    has_several: Flags,
    rows: Indices,
    index: Indices,
    zone: Zones,
    to: Radios,
    agrees: Flags,
    differs: Flags,
    is_unsure: Flags,
) -> None:
    for at, row in enumerate(rows):
        own, is_followed = _own(zones, values, has_several, row, zone[index[at]])
        telling, flipped = is_followed & (to[index[at]] >= FIRST_BROADCAST), own ^ (NOBODY - to[index[at]])
        is_unsure[at], same = flipped == _UNSURE, (flipped == 0) | (flipped == _UNSURE)
        agrees[at], differs[at] = telling & same, telling & ~same


class Asking(RowState):
    """Only a frame that arrives can make a radio ask, and all who hear it draw lots for that."""

    def __init__(self, ids: Array) -> None:
        self._dice = chance.keys(0, "asking for facts", ids)
        self._doubt = np.zeros(len(ids), np.int64)  # ticks running in which all that it heard differed
        self._rested_tick = np.zeros(len(ids), np.int64)
        self._rest_ticks = np.full(len(ids), _SHORTEST_REST_TICKS)
        self._lone_questions = np.zeros(len(ids), np.int64)  # since its last news
        self._due_tick, self._whom, self._zone = np.zeros((3, len(ids)), np.int64)  # its next question

    def note_news(self, row: int | Array, tick: int) -> None:
        """Digests differ while news spreads."""
        self._due_tick[row], self._lone_questions[row], self._rest_ticks[row] = 0, 0, _SHORTEST_REST_TICKS
        self._rested_tick[row] = tick + _PATIENCE_TICKS

    def note_same(self, heard: Delivery, agrees: Array) -> None:
        rows, index, sender, zone = heard.rows, heard.index, heard.sent["sender"], heard.sent["zone"]
        _drop_doubts(self._doubt, self._due_tick, self._whom, self._zone, rows, index, sender, zone, agrees)

    def note_different(self, tick: int, rows: Array, frames: Array, hearers: Array) -> None:
        order = np.lexsort((frames["zone"], frames["sender"], rows))
        rows, first = np.unique(rows[order], return_index=True)
        # One that differs from all it hears is the odd one out, and need not leave the asking to others.
        drawn = chance.uniform(self._dice[rows], tick) * hearers[rows] < _ASKERS * _DOUBT_FACTOR ** self._doubt[rows]
        asks = drawn & (self._rested_tick[rows] <= tick)
        self._doubt[rows] = np.minimum(self._doubt[rows] + 1, _MOST_DOUBT)
        rows, frames = rows[asks], frames[order[first[asks]]]
        self._due_tick[rows], self._whom[rows], self._zone[rows] = (
            tick + _PATIENCE_TICKS,
            frames["sender"],
            frames["zone"],
        )
        self._rest_ticks[rows[tick - self._rested_tick[rows] > _LONGEST_REST_TICKS]] = _SHORTEST_REST_TICKS
        # On a crowded channel most questions or their answers are lost, and nobody else asks for what only it lacks.
        self._lone_questions[rows] += (is_alone := self._doubt[rows] >= _LONE_DOUBT)
        insists = is_alone & (self._lone_questions[rows] <= _PROMPT_QUESTIONS)
        self._rested_tick[rows] = tick + np.where(insists, _PROMPT_REST_TICKS, self._rest_ticks[rows])
        rows = rows[~insists]
        self._rest_ticks[rows] = np.minimum(2 * self._rest_ticks[rows], _LONGEST_REST_TICKS)

    def questions(self, tick: int, running: Array) -> Iterator[tuple[int, int, int]]:
        """Each row that asks now, whom, and about which zone."""
        rows = np.flatnonzero((self._due_tick == tick) & running)
        return zip(rows.tolist(), self._whom[rows].tolist(), self._zone[rows].tolist(), strict=True)


@kernel
def _drop_doubts(
    doubt: Indices,
    due_tick: Indices,
    whom: Indices,
    about: Indices,
    rows: Indices,
    index: Indices,
    sender: Radios,
    zone: Zones,
    agrees: Flags,
) -> None:
    for at, row in enumerate(rows):
        if agrees[at]:
            doubt[row] = 0
            if whom[row] == sender[index[at]] and about[row] == zone[index[at]]:
                due_tick[row] = 0
