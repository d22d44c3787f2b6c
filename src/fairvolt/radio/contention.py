"""Unslotted CSMA as in IEEE 802.15.4, in continuous time: the tries of the queues' heads, taken in their order."""

from typing import Annotated, NamedTuple

import numpy as np

from fairvolt import chance
from fairvolt.array_types import DoubleTable, Uint32s
from fairvolt.compiled import Doubles, Flags, Indices, array_of, compiled, kernel
from fairvolt.radio.places import Places
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array

NO_TOPIC = -1

# What a controller hands its radio. The ticket is the caller's name for it, and `dice` its stream of chance.
# A frame takes the place of a waiting one of its radio that has the same topic.
OFFER = np.dtype(
    [
        ("at_s", "f8"),
        ("radio", "i8"),
        ("ticket", "i8"),
        ("place", "i8"),
        ("airtime_s", "f8"),
        ("topic", "i8"),
        ("dice", "u8"),
    ]
)
TRANSMISSION = np.dtype([("start_s", "f8"), ("end_s", "f8"), ("place", "i8"), ("ticket", "i8")])


class Queues(NamedTuple):
    """All the frames that wait, radio after radio."""

    frames: Annotated[Array, array_of(OFFER)]
    heads: Flags  # it has come to head its queue, which fixes its tries
    tries_s: DoubleTable

    def take(self, rows: Array) -> "Queues":
        return Queues(*(column.take(rows, axis=0) for column in self))


class Air(NamedTuple):
    """A channel's timing, and the carriers on it."""

    slot_s: float
    sensing_s: float
    turnaround_s: float
    open_s: float
    cycle_s: float
    backoff_slots: Indices
    first_in_range: Indices  # for each place, and one more for the end
    in_range: Uint32s
    busy_until_s: Doubles  # as each place senses it

    @classmethod
    def of(cls, channel: Channel, places: Places) -> "Air":
        timing = (
            float(getattr(channel, name)) for name in ("slot_s", "sensing_s", "turnaround_s", "open_s", "cycle_s")
        )
        first, in_range = places.pairs_within(channel.range_m)
        busy_until_s = np.full(len(places.at_m), -np.inf)
        return cls._make([*timing, np.array(channel.backoff_slots), first, in_range.astype(np.uint32), busy_until_s])


class _Heap(NamedTuple):
    """The next try of each queue's head, with the earliest at 0."""

    at_s: Doubles
    row: Indices

    @compiled
    def sink(self, count: int, at: int, at_s: float, row: int) -> None:
        """Puts a try in the place of the one at `at`, among the first `count`."""
        while 2 * at + 1 < count:
            child = 2 * at + 1
            child += child + 1 < count and self.is_before(child + 1, self.at_s[child], self.row[child])
            if not self.is_before(child, at_s, row):
                break
            self.at_s[at], self.row[at], at = self.at_s[child], self.row[child], child
        self.at_s[at], self.row[at] = at_s, row

    @compiled
    def is_before(self, at: int, at_s: float, row: int) -> bool:
        return self.at_s[at] < at_s or (self.at_s[at] == at_s and self.row[at] < row)


def contend(air: Air, queues: Queues, free_s: Array, unsensed: Array, until_s: float) -> tuple[Array, Array, Array]:
    """`free_s` says for each frame when its radio's last one ends. `unsensed` are TRANSMISSIONs that have yet to begin.

    Returns each frame's start or infinity, whether it found the channel busy at its last try, and the new `unsensed`.
    """
    count = len(queues.frames)
    start_s, gave_up, heap = (
        np.full(count, np.inf),
        np.zeros(count, bool),
        _Heap(np.empty(count), np.empty(count, np.intp)),
    )
    carriers = np.empty(len(unsensed) + count, TRANSMISSION)
    carriers[: len(unsensed)] = unsensed
    sensed, decided = _contend(air, queues, free_s, until_s, heap, carriers, len(unsensed), start_s, gave_up)
    return start_s, gave_up, carriers[sensed:decided]


@kernel
def _contend(
    air: Air,
    queues: Queues,
    free_s: Doubles,
    until_s: float,
    heap: _Heap,
    carriers: Annotated[Array, array_of(TRANSMISSION)],
    decided: int,
    start_s: Doubles,
    gave_up: Flags,
) -> tuple[int, int]:
    """Returns how many of the `carriers` have been sensed, and how many there are."""
    frames, tries_s, count, sensed = queues.frames, queues.tries_s, 0, 0
    for row in range(len(frames)):
        if row == 0 or frames[row]["radio"] != frames[row - 1]["radio"]:
            if not queues.heads[row]:
                _promote(air, queues, row, free_s[row])
            heap.at_s[count], heap.row[count], count = tries_s[row, 0], row, count + 1
    for at in range(count // 2 - 1, -1, -1):
        heap.sink(count, at, heap.at_s[at], heap.row[at])

    while count and heap.at_s[0] < until_s:
        now_s, row = heap.at_s[0], heap.row[0]
        sensed = _sense(air, carriers[:decided], sensed, now_s)
        busy_until_s = air.busy_until_s[frames[row]["place"]]
        if busy_until_s <= now_s:
            start_s[row], carrier = now_s + air.turnaround_s, carriers[decided]
            done_s, decided = start_s[row] + frames[row]["airtime_s"], decided + 1
            carrier["start_s"], carrier["end_s"], carrier["place"] = start_s[row], done_s, frames[row]["place"]
        else:
            failed = 0
            while failed < len(air.backoff_slots) and tries_s[row, failed] < min(busy_until_s, until_s):
                failed += 1
            if failed < len(air.backoff_slots):
                heap.sink(count, 0, tries_s[row, failed], row)
                continue
            gave_up[row], done_s = True, tries_s[row, failed - 1]
        if row + 1 < len(frames) and frames[row + 1]["radio"] == frames[row]["radio"]:
            _promote(air, queues, row + 1, done_s)
            heap.sink(count, 0, tries_s[row + 1, 0], row + 1)
        else:
            count -= 1
            heap.sink(count, 0, heap.at_s[count], heap.row[count])
    return _sense(air, carriers[:decided], sensed, until_s), decided


@compiled
def _sense(air: Air, carriers: Array, sensed: int, now_s: float) -> int:
    """Those that have begun by now. Returns how many have then been sensed."""
    while sensed < len(carriers) and carriers[sensed]["start_s"] <= now_s:
        place, end_s = carriers[sensed]["place"], carriers[sensed]["end_s"]
        for near in air.in_range[air.first_in_range[place] : air.first_in_range[place + 1]]:
            air.busy_until_s[near] = max(air.busy_until_s[near], end_s)
        sensed += 1
    return sensed


@compiled
def _promote(air: Air, queues: Queues, row: int, free_s: float) -> None:
    """This frame now heads its queue, and its radio is free from then."""
    frame, queues.heads[row] = queues.frames[row], True
    ready_s, waited_s = max(frame["at_s"], free_s), np.float64(0)
    for number in range(len(air.backoff_slots)):
        slots = np.floor(chance.uniform_of(frame["dice"], 1 + number) * air.backoff_slots[number])
        waited_s += slots * air.slot_s + air.sensing_s
        queues.tries_s[row, number] = waited_s + ready_s
        if air.open_s != air.cycle_s:
            # Its waits run only while it would fit an opening. If it has missed one, they begin anywhere in the next.
            usable_s = air.open_s - air.turnaround_s - frame["airtime_s"]
            cycle, into_s = divmod(ready_s, air.cycle_s)
            into_s = into_s if into_s < usable_s else usable_s * (1 + chance.uniform_of(frame["dice"], 0))
            later, into_s = divmod(into_s + waited_s, usable_s)
            queues.tries_s[row, number] = (cycle + later) * air.cycle_s + into_s
