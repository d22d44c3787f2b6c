"""Whether a transmission is understood at a place: it must be well above the noise and all that overlap it.

That gives capture and hidden terminals, and half duplex too, since nothing is louder than a radio's own sending.
"""

import numpy as np

from fairvolt.radio.places import Places
from fairvolt.radio.spans import spans
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array

# Powers are multiples of what arrives from a radio at the edge of its range.
_PATH_LOSS_EXPONENT = 3.5
_CAPTURE_RATIO = 10.0
_NOISE = 0.5 / _CAPTURE_RATIO  # so a link of full length has 3 dB in hand
_NEAREST_IN_RANGES = 0.01
_AROUND = np.array([x + 1j * y for x in (0, -1, 1) for y in (0, -1, 1)])


class Reception:
    def __init__(self, channel: Channel, places: Places) -> None:
        self._x, self._y = places.at_m.real / channel.range_m, places.at_m.imag / channel.range_m
        reach = channel.reach_m / channel.range_m
        self._reach_squared = reach**2
        # A transmission can matter only in the square of its place, which comes first, and the eight around it.
        corners = (self._x // reach + 1j * (self._y // reach))[:, None] + _AROUND
        self._squares = np.unique(corners.ravel(), return_inverse=True)[1].reshape(corners.shape)

    def understood(self, aired: Array, wanted: Array, place: Array) -> Array:
        """Whether `aired[wanted[i]]` is understood at `place[i]`. `aired` has all that overlap, by their start."""
        x, y, hearer_x, hearer_y = self._x[aired["place"]], self._y[aired["place"]], self._x[place], self._y[place]
        case, other = self._rivals(aired, wanted, place)
        squared = (x[other] - hearer_x[case]) ** 2 + (y[other] - hearer_y[case]) ** 2
        near = np.flatnonzero(squared <= self._reach_squared)
        din = np.bincount(case[near], _power(squared[near]), len(wanted))
        # A listed link works however long it is.
        signal = np.maximum(_power((x[wanted] - hearer_x) ** 2 + (y[wanted] - hearer_y) ** 2), 1)
        return signal >= _CAPTURE_RATIO * (din + _NOISE)

    def _rivals(self, aired: Array, wanted: Array, place: Array) -> tuple[Array, Array]:
        """Each case with each other transmission that overlaps it in a square nearby."""
        count, start_s, end_s = len(aired), aired["start_s"].copy(), aired["end_s"].copy()
        by_square = np.sort(self._squares[aired["place"]] * count + np.arange(count)[:, None], axis=None)
        # Hearers of one transmission in one square have the same rivals.
        searches, search_of_case = np.unique(self._squares[place, 0] * count + wanted, return_inverse=True)
        own = searches % count
        first_overlap = np.maximum.accumulate(end_s).searchsorted(start_s, "right")
        first = by_square.searchsorted(searches - own + first_overlap[own])
        stop = by_square.searchsorted(searches - own + start_s.searchsorted(end_s)[own])
        search, entry = spans(first, stop - first)
        other, own = by_square[entry] % count, own[search]
        overlaps = (other != own) & (end_s[other] > start_s[own])
        found = np.bincount(search[overlaps], minlength=len(searches))
        case, entry = spans((found.cumsum() - found)[search_of_case], found[search_of_case])
        return case, other[overlaps][entry]


def _power(squared_ranges: Array) -> Array:
    return np.maximum(squared_ranges, _NEAREST_IN_RANGES**2) ** (-_PATH_LOSS_EXPONENT / 2)
