"""Whether a transmission is understood at a place: it must be well above the noise and all that overlap it.

That gives capture and hidden terminals, and half duplex too, since nothing is louder than a radio's own sending.
"""

from typing import NamedTuple

import numpy as np

from fairvolt.array_types import GivenIndices
from fairvolt.compiled import Doubles, Flags, Indices, inlined, kernel, maximum, where
from fairvolt.radio.places import Places
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array

# Powers are multiples of what arrives from a radio at the edge of its range.
_CAPTURE_RATIO = 10.0
_NOISE = 0.5 / _CAPTURE_RATIO  # so a link of full length has 3 dB in hand
_NEAREST_IN_RANGES = 0.01
_HEARERS_AT_ONCE = 256


class _Senders(NamedTuple):
    """Of each transmission."""

    x: Doubles
    y: Doubles
    start_s: Doubles
    end_s: Doubles
    first_overlap: Indices  # no transmission outside this span overlaps it
    stop_overlap: Indices

    @inlined
    def squared_ranges(self, sender: int, x: float, y: float) -> float:
        return (self.x[sender] - x) ** 2 + (self.y[sender] - y) ** 2


class Reception:
    def __init__(self, channel: Channel, places: Places) -> None:
        self._x, self._y = places.at_m.real / channel.range_m, places.at_m.imag / channel.range_m
        self._reach = channel.reach_m / channel.range_m

    def understood(self, aired: Array, wanted: Array, place: Array) -> Array:
        """Whether `aired[wanted[i]]` is understood at `place[i]`. `aired` has all that overlap, by their start."""
        start_s, end_s = aired["start_s"].copy(), aired["end_s"].copy()
        overlapping = np.maximum.accumulate(end_s).searchsorted(start_s, "right"), start_s.searchsorted(end_s)
        senders = _Senders(self._x[aired["place"]], self._y[aired["place"]], start_s, end_s, *overlapping)
        wanted, place, clear = np.ascontiguousarray(wanted), np.ascontiguousarray(place), np.empty(len(wanted), bool)
        x, y, din = np.empty((3, _HEARERS_AT_ONCE))
        _listen(senders, self._x, self._y, self._reach, wanted, place, x, y, din, clear)
        return clear


@kernel
def _listen(
    senders: _Senders,
    x_of_place: Doubles,
    y_of_place: Doubles,
    reach: float,
    wanted: GivenIndices,
    place: GivenIndices,
    x: Doubles,
    y: Doubles,
    din: Doubles,
    clear: Flags,
) -> None:
    """The hearers of one transmission come together, and share its rivals. `x`, `y` and `din` are room for them."""
    first = 0
    while first < len(wanted):
        own, count, furthest = wanted[first], 0, 0.0
        while count < min(len(din), len(wanted) - first) and wanted[first + count] == own:
            x[count], y[count], din[count] = x_of_place[place[first + count]], y_of_place[place[first + count]], 0.0
            furthest = max(furthest, senders.squared_ranges(own, x[count], y[count]))
            count += 1
        may_disturb = (1.001 * (np.sqrt(furthest) + reach)) ** 2
        for other in range(senders.first_overlap[own], senders.stop_overlap[own]):
            if senders.squared_ranges(other, senders.x[own], senders.y[own]) > may_disturb:
                continue
            if other != own and senders.end_s[other] > senders.start_s[own]:
                for hearer in range(count):
                    squared = senders.squared_ranges(other, x[hearer], y[hearer])
                    din[hearer] += where(squared <= reach**2, _power(squared), 0.0)
        own_clear = clear[first:]
        for hearer in range(count):
            # A listed link works however long it is.
            signal = maximum(_power(senders.squared_ranges(own, x[hearer], y[hearer])), 1.0)
            own_clear[hearer] = signal >= _CAPTURE_RATIO * (din[hearer] + _NOISE)
        first += count


@inlined
def _power(squared_ranges: float) -> float:
    """It falls with the distance to the power of 3.5. Roots are vectorized, and a general power is not."""
    squared = maximum(squared_ranges, _NEAREST_IN_RANGES**2)
    return np.sqrt(np.sqrt(squared)) / (squared * squared)
