"""Where radios stand. A place is a complex number of metres, and the radios of one bus share theirs."""

import numpy as np

from fairvolt.array_types import GivenComplexes
from fairvolt.compiled import Indices, kernel
from fairvolt.grid.addressing import UNKNOWN, rows_of
from fairvolt.units import Array


class Places:
    def __init__(self, ids: Array, place_m: Array) -> None:
        self.at_m, place, count = np.unique(place_m, return_inverse=True, return_counts=True)  # west to east
        self._by_place, self._first = place.argsort(kind="stable"), np.append(0, count.cumsum())
        self._ids, self._of_id = ids.astype(np.intp)[ids.argsort()], np.append(place[ids.argsort()], UNKNOWN)

    def of(self, ids: Array) -> Array:
        """Each radio's index in `at_m`, or UNKNOWN."""
        return self._of_id[rows_of(self._ids, ids)]

    def radios(self) -> tuple[Array, Array]:
        """Their ids, place after place, and where each place's begin, with one more for the end."""
        ids, place = self._ids, self._of_id[:-1]
        order = place.argsort(kind="stable")
        return ids[order], place[order].searchsorted(np.arange(len(self.at_m) + 1))

    def listed(self) -> tuple[Array, Array]:
        """As `radios`, but only those that it began with, and as indexes."""
        return self._by_place, self._first

    def add(self, radio: int, beside: int) -> None:
        """A radio whose place is not known takes that of another, if that one's is."""
        own, other = self.of(np.array([radio, beside]))
        if own == UNKNOWN and other != UNKNOWN:
            at = self._ids.searchsorted(radio)
            self._ids, self._of_id = np.insert(self._ids, at, radio), np.insert(self._of_id, at, other)

    def pairs_within(self, radius_m: float, places: Array | slice = slice(None)) -> tuple[Array, Array]:
        """For each of these places in turn, those around it and itself; but first where each one's begin, and end."""
        centers_m, x_m = self.at_m[places], self.at_m.real
        strips = x_m.searchsorted(centers_m.real - radius_m), x_m.searchsorted(centers_m.real + radius_m, "right")
        first = np.zeros(len(centers_m) + 1, np.intp)
        _look_around(self.at_m, centers_m, *strips, radius_m, first, np.empty(0, np.intp))
        _look_around(self.at_m, centers_m, *strips, radius_m, first, around := np.empty(first[-1], np.intp))
        return first, around


@kernel
def _look_around(
    at_m: GivenComplexes,
    centers_m: GivenComplexes,
    west: Indices,
    east: Indices,
    radius_m: float,
    first: Indices,
    around: Indices,
) -> None:
    """With no room in `around`, it only counts."""
    found = 0
    for center in range(len(centers_m)):
        for place in range(west[center], east[center]):
            away_m = at_m[place] - centers_m[center]
            squared = away_m.real**2 + away_m.imag**2  # `abs` is slow, so it decides only at the very edge
            if squared <= 1.001 * radius_m**2 and (squared < 0.999 * radius_m**2 or abs(away_m) <= radius_m):
                if len(around):
                    around[found] = place
                found += 1
        first[center + 1] = found
