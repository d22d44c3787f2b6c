"""Finds the rows that have a device for a neighbor, without a search through every link."""

from bisect import bisect_left, bisect_right
from functools import cached_property

from fairvolt.units import Array


class LinksByNeighbor:
    def __init__(self, neighbors: Array) -> None:
        self._neighbors = neighbors

    def rows_next_to(self, device: int) -> list[int]:
        """Ascending."""
        ids, rows = self._sorted
        return rows[bisect_left(ids.data, device) : bisect_right(ids.data, device)].tolist()

    @cached_property
    def _sorted(self) -> tuple[Array, Array]:
        places = self._neighbors.argsort(axis=None, kind="stable")
        return self._neighbors.take(places), places // self._neighbors.shape[1]
