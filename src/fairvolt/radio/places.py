"""Where radios stand. A place is a complex number of metres, and the radios of one bus share theirs."""

from collections.abc import Iterator

import numpy as np

from fairvolt.radio.spans import spans
from fairvolt.units import Array

UNKNOWN = -1


class Places:
    def __init__(self, ids: Array, place_m: Array) -> None:
        self.at_m, place, self._count = np.unique(place_m, return_inverse=True, return_counts=True)  # west to east
        self._by_place, self._first = place.argsort(kind="stable"), self._count.cumsum() - self._count
        self._of_id: dict[int, int] = dict(zip(ids.tolist(), place.tolist(), strict=True))

    def of(self, ids: Array) -> Array:
        """Each radio's index in `at_m`, or UNKNOWN."""
        return np.array([self._of_id.get(radio, UNKNOWN) for radio in ids.tolist()], np.intp)

    def radios(self) -> list[list[int]]:
        """The ids at each place."""
        at_place: list[list[int]] = [[] for _ in self.at_m]
        for radio, place in self._of_id.items():
            at_place[place].append(radio)
        return at_place

    def listed_at(self, places: Array) -> Array:
        """Those of the radios that it began with which stand at these places, as indexes."""
        return self._by_place[spans(self._first[places], self._count[places])[1]]

    def add(self, radio: int, beside: int) -> None:
        """A radio whose place is not known takes that of another, if that one's is."""
        if beside in self._of_id:
            self._of_id.setdefault(radio, self._of_id[beside])

    def within(self, radius_m: float, places: Array | slice = slice(None)) -> Iterator[Array]:
        """For each of these places, those around it and itself."""
        centers_m, x_m = self.at_m[places], self.at_m.real
        firsts, stops = (
            x_m.searchsorted(centers_m.real - radius_m),
            x_m.searchsorted(centers_m.real + radius_m, "right"),
        )
        for center_m, first, stop in zip(centers_m, firsts, stops, strict=True):
            yield first + np.flatnonzero(abs(self.at_m[first:stop] - center_m) <= radius_m)
