"""Whether a transmission is understood at a place: it must be well above the noise and all that overlap it.

That gives capture and hidden terminals, and half duplex too, since nothing is louder than a radio's own sending.
"""

from typing import NamedTuple

import numpy as np

from fairvolt.array_types import Complexes, GivenIndices
from fairvolt.compiled import Doubles, Flags, Indices, compiled, inlined, kernel, maximum, where
from fairvolt.grid.addressing import count_below
from fairvolt.radio.contention import Transmissions
from fairvolt.radio.places import Places
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array

# Powers are multiples of what arrives from a radio at the edge of its range.
_CAPTURE_RATIO = 10.0
_NOISE = 0.5 / _CAPTURE_RATIO  # so a link of full length has 3 dB in hand
_NEAREST_IN_RANGES = 0.01
_HEARERS_AT_ONCE = 256
_SQUARES = 32  # along each side of a map that wraps around, on which rivals are looked up


class Senders(NamedTuple):
    """Transmissions, by their start. Distances are in ranges."""

    aired: Transmissions
    at: Complexes  # of each place
    reach: float
    side: float  # of a square
    first_of_square: Indices  # and one more for the end
    by_square: Indices
    latest_end_s: Doubles  # of each of those, and of the earlier ones of its square
    rivals: Indices  # from here on, room for `listen`
    x: Doubles
    y: Doubles
    din: Doubles

    @compiled
    def listen(self, own: int, places: Array, clear: Array) -> None:
        """Whether that transmission is understood at each of these places."""
        x, y, din, sender = self.x, self.y, self.din, self.at[self.aired[own]["place"]]
        for first in range(0, len(places), _HEARERS_AT_ONCE):
            hearers, own_clear, furthest = places[first : first + _HEARERS_AT_ONCE], clear[first:], 0.0
            for hearer in range(len(hearers)):
                x[hearer], y[hearer] = self.at[hearers[hearer]].real, self.at[hearers[hearer]].imag
                din[hearer], own_clear[hearer] = 0.0, True
                furthest = max(furthest, _squared_ranges(sender, x[hearer], y[hearer]))
            rivals = self.rivals[: self._find_rivals(own, 1.001 * (np.sqrt(furthest) + self.reach))]
            for other in rivals:
                rival = self.at[self.aired[other]["place"]]
                for hearer in range(len(hearers)):
                    squared = _squared_ranges(rival, x[hearer], y[hearer])
                    din[hearer] += where(squared <= self.reach**2, _power(squared), 0.0)
            for hearer in range(len(hearers) if len(rivals) else 0):
                # A listed link works however long it is.
                signal = maximum(_power(_squared_ranges(sender, x[hearer], y[hearer])), 1.0)
                own_clear[hearer] = signal >= _CAPTURE_RATIO * (din[hearer] + _NOISE)

    @inlined
    def _find_rivals(self, own: int, radius: float) -> int:
        """Those that overlap it so near its sender. They are kept in order, so that their din always rounds alike."""
        aired, rivals, count = self.aired, self.rivals, 0
        start_s, end_s, sender = aired[own]["start_s"], aired[own]["end_s"], self.at[aired[own]["place"]]
        west, south = self._strip(sender.real - radius), self._strip(sender.imag - radius)
        for column in range(west, min(self._strip(sender.real + radius) + 1, west + _SQUARES)):
            for row in range(south, min(self._strip(sender.imag + radius) + 1, south + _SQUARES)):
                first, stop = self.first_of_square[_square(column, row)], self.first_of_square[_square(column, row) + 1]
                for other in self.by_square[first + count_below(self.latest_end_s[first:stop], start_s) : stop]:
                    if aired[other]["start_s"] >= end_s:
                        break
                    is_near = _squared_ranges(self.at[aired[other]["place"]], sender.real, sender.imag) <= radius**2
                    if is_near & (other != own) & (aired[other]["end_s"] > start_s):
                        turn, count = count, count + 1
                        while turn and rivals[turn - 1] > other:
                            rivals[turn], turn = rivals[turn - 1], turn - 1
                        rivals[turn] = other
        return count

    @kernel
    def sort_into_squares(self) -> None:
        """By counting. `first_of_square` comes as zeros."""
        first, squares = self.first_of_square, self.rivals
        for at in range(len(self.aired)):
            sender = self.at[self.aired[at]["place"]]
            squares[at] = _square(self._strip(sender.real), self._strip(sender.imag))
            first[squares[at]] += 1
        for square in range(1, len(first)):
            first[square] += first[square - 1]
        for at in range(len(self.aired) - 1, -1, -1):
            first[squares[at]] -= 1
            self.by_square[first[squares[at]]] = at
        for turn, at in enumerate(self.by_square):
            earlier_s = self.latest_end_s[turn - 1] if turn > first[squares[at]] else -np.inf
            self.latest_end_s[turn] = max(earlier_s, self.aired[at]["end_s"])

    @kernel
    def listen_to_each(self, wanted: GivenIndices, place: GivenIndices, clear: Flags) -> None:
        for at in range(len(wanted)):
            self.listen(wanted[at], place[at : at + 1], clear[at:])

    def understood(self, wanted: Array, place: Array) -> Array:
        """Whether `aired[wanted[i]]` is understood at `place[i]`."""
        clear = np.empty(len(wanted), bool)
        self.listen_to_each(np.ascontiguousarray(wanted, np.intp), np.ascontiguousarray(place, np.intp), clear)
        return clear

    @inlined
    def _strip(self, ranges: float) -> int:
        return int(np.floor(ranges / self.side))


class Reception:
    def __init__(self, channel: Channel, places: Places) -> None:
        at, reach = (places.at_m.view(float) / channel.range_m).view(complex), channel.reach_m / channel.range_m
        self._map, self._room = (at, reach, 2 * (1 + reach)), tuple(np.empty((3, _HEARERS_AT_ONCE)))

    def of(self, aired: Array) -> Senders:
        """`aired` has all that overlap those which are to be heard."""
        count, first_of_square = len(aired), np.zeros(_SQUARES**2 + 1, np.intp)
        of_each = np.empty(count, np.intp), np.empty(count), np.empty(count, np.intp)
        senders = Senders._make([aired, *self._map, first_of_square, *of_each, *self._room])
        senders.sort_into_squares()
        return senders


@inlined
def _square(column: int, row: int) -> int:
    return (column & _SQUARES - 1) * _SQUARES + (row & _SQUARES - 1)


@inlined
def _squared_ranges(sender: complex, x: float, y: float) -> float:
    return (sender.real - x) ** 2 + (sender.imag - y) ** 2


@inlined
def _power(squared_ranges: float) -> float:
    """It falls with the distance to the power of 3.5. Roots are vectorized, and a general power is not."""
    squared = maximum(squared_ranges, _NEAREST_IN_RANGES**2)
    return np.sqrt(np.sqrt(squared)) / (squared * squared)
