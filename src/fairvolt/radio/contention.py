"""Unslotted CSMA as in IEEE 802.15.4, in continuous time: the tries of the queues' heads, taken in their order."""

from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt import chance
from fairvolt.array_types import Uint32s
from fairvolt.compiled import Doubles, Indices, array_of, compiled, inlined, kernel
from fairvolt.grid.addressing import count_below
from fairvolt.radio.places import Places
from fairvolt.radio.queues import Queues
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array

TRANSMISSION = np.dtype([("start_s", "f8"), ("end_s", "f8"), ("radio", "i8"), ("place", "i8"), ("ticket", "i8")])
TRY = np.dtype([("at_s", "f8"), ("row", "i8")])
Transmissions = Annotated[Array, array_of(TRANSMISSION)]

_DONE = -1  # in place of a frame's tries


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


@kernel
def contend(
    air: Air,
    frames: Queues,
    earlier: Transmissions,
    from_s: float,
    until_s: float,
    heap: Annotated[Array, array_of(TRY)],
    carriers: Transmissions,
    gave_up: Indices,
) -> tuple[int, int, int, int]:
    """`carriers` gets the `earlier` ones that go on, and then the new ones. Frames that still wait move to the front.

    Returns how many carriers go on, how many there are, how many frames wait, and how many failed at their last try.
    """
    going_on = decided = _go_on(earlier, from_s, frames, carriers)
    count = sensed = failures = 0
    for row in range(len(frames)):
        if row == 0 or frames[row]["radio"] != frames[row - 1]["radio"]:
            if not frames[row]["tries"]:
                _promote(air, frames[row], -np.inf)
            heap[count]["at_s"], heap[count]["row"], count = frames[row]["try_s"], row, count + 1
    for at in range(count // 2 - 1, -1, -1):
        _sink(heap, count, at, heap[at]["at_s"], heap[at]["row"])

    while count and heap[0]["at_s"] < until_s:
        now_s, row = heap[0]["at_s"], heap[0]["row"]
        frame, sensed = frames[row], _sense(air, carriers[:decided], sensed, now_s)
        busy_until_s = air.busy_until_s[frame["place"]]
        if busy_until_s <= now_s:
            done_s, decided = _send(frame, now_s + air.turnaround_s, carriers, sensed, decided), decided + 1
        else:
            while frame["try_s"] < min(busy_until_s, until_s) and frame["tries"] < len(air.backoff_slots):
                _back_off(air, frame)
            if frame["try_s"] >= min(busy_until_s, until_s):
                _sink(heap, count, 0, frame["try_s"], row)
                continue
            gave_up[failures], failures, done_s = frame["ticket"], failures + 1, frame["try_s"]
        frame["tries"] = _DONE
        if row + 1 < len(frames) and frames[row + 1]["radio"] == frame["radio"]:
            _promote(air, frames[row + 1], done_s)
            _sink(heap, count, 0, frames[row + 1]["try_s"], row + 1)
        else:
            count -= 1
            _sink(heap, count, 0, heap[count]["at_s"], heap[count]["row"])
    _sense(air, carriers[:decided], sensed, until_s)
    waiting = 0
    for row in range(len(frames)):
        if frames[row]["tries"] != _DONE:
            frames[waiting] = frames[row]
            waiting += 1
    return going_on, decided, waiting, failures


@compiled
def _go_on(earlier: Array, now_s: float, frames: Array, carriers: Array) -> int:
    """A radio that is still sending begins no wait for its next frame."""
    count = 0
    for carrier in earlier:
        if carrier["end_s"] > now_s:
            carriers[count], count = carrier, count + 1
            row = count_below(frames["radio"], carrier["radio"])
            if row < len(frames) and frames[row]["radio"] == carrier["radio"] and not frames[row]["tries"]:
                frames[row]["at_s"] = max(frames[row]["at_s"], carrier["end_s"])
    return count


@compiled
def _sink(heap: Array, count: int, at: int, at_s: float, row: int) -> None:
    """Puts a try in the place of the one at `at`, among the first `count`. The earliest is at 0."""
    while 2 * at + 1 < count:
        child = 2 * at + 1
        child += _is_before(heap[min(child + 1, count - 1)], heap[child]["at_s"], heap[child]["row"])
        if not _is_before(heap[child], at_s, row):
            break
        heap[at], at = heap[child], child
    heap[at]["at_s"], heap[at]["row"] = at_s, row


@inlined
def _is_before(own: Any, at_s: float, row: int) -> bool:
    return (own["at_s"] < at_s) | (own["at_s"] == at_s) & (own["row"] < row)


@inlined
def _send(frame: Any, start_s: float, carriers: Array, sensed: int, at: int) -> float:
    """Returns when it ends. Of those that start together, the lower radio comes first."""
    while at > sensed and carriers[at - 1]["start_s"] == start_s and carriers[at - 1]["radio"] > frame["radio"]:
        carriers[at], at = carriers[at - 1], at - 1
    carrier = carriers[at]
    carrier["start_s"], carrier["end_s"] = start_s, start_s + frame["airtime_s"]
    carrier["radio"], carrier["place"], carrier["ticket"] = frame["radio"], frame["place"], frame["ticket"]
    return carrier["end_s"]


@inlined
def _sense(air: Air, carriers: Array, sensed: int, now_s: float) -> int:
    """Those that have begun by now. Returns how many have then been sensed."""
    while sensed < len(carriers) and carriers[sensed]["start_s"] <= now_s:
        place, end_s = carriers[sensed]["place"], carriers[sensed]["end_s"]
        for near in air.in_range[air.first_in_range[place] : air.first_in_range[place + 1]]:
            air.busy_until_s[near] = max(air.busy_until_s[near], end_s)
        sensed += 1
    return sensed


@inlined
def _promote(air: Air, frame: Any, free_s: float) -> None:
    """This frame now heads its queue, and its radio is free from then."""
    frame["at_s"], frame["waited_s"] = max(frame["at_s"], free_s), 0.0
    frame["usable_s"] = air.open_s - air.turnaround_s - frame["airtime_s"]
    _back_off(air, frame)


@inlined
def _back_off(air: Air, frame: Any) -> None:
    slots = np.floor(chance.uniform_of(frame["dice"], 1 + frame["tries"]) * air.backoff_slots[frame["tries"]])
    frame["tries"] += 1
    frame["waited_s"] += slots * air.slot_s + air.sensing_s
    frame["try_s"] = frame["waited_s"] + frame["at_s"]
    if air.open_s != air.cycle_s:
        # Its waits run only while it would fit an opening. If it has missed one, they begin anywhere in the next.
        usable_s, (cycle, into_s) = frame["usable_s"], divmod(frame["at_s"], air.cycle_s)
        into_s = into_s if into_s < usable_s else usable_s * (1 + chance.uniform_of(frame["dice"], 0))
        later, into_s = divmod(into_s + frame["waited_s"], usable_s)
        frame["try_s"] = (cycle + later) * air.cycle_s + into_s
