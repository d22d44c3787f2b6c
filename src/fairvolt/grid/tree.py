"""Sums over a forest of buses, each as one prefix sum in depth-first order."""

import numpy as np
from numpy.typing import DTypeLike

from fairvolt.scenario.tree import sums_along, sums_below
from fairvolt.units import Array


class Tree:
    """A bus's place is its position in depth-first order; those at and below place `i` are `i` to `end[i] - 1`."""

    def __init__(self, parent: Array) -> None:
        count, size = len(parent), sums_below(parent, np.ones(len(parent))).astype(np.intp)
        self.place = sums_along(parent, _elders(parent, size) + (parent >= 0)).astype(np.intp)  # for each bus
        self.bus = np.empty(count, np.intp)  # for each place
        self.bus[self.place] = np.arange(count)
        above = parent[self.bus]
        self.parent = np.where(above < 0, -1, self.place[above])  # for each place, as a place
        self.end = np.arange(count) + size[self.bus]
        self.root = np.maximum.accumulate(np.where(above < 0, np.arange(count), 0))
        self._by_end = np.argsort(self.end, kind="stable")
        self._ended = np.searchsorted(self.end[self._by_end], np.arange(count), side="right")

    def below(self, values: Array) -> Array:
        """For each place, the sum of `values` at and below it."""
        totals = prefix_sums(values, np.result_type(values, np.int64))
        return totals.take(self.end, axis=-1) - totals[..., :-1]

    def above(self, values: Array) -> Array:
        """For each place, the sum of `values` from its source down to it: all before it, less the finished subtrees."""
        begun = np.add.accumulate(values, axis=-1, dtype=np.result_type(values, np.int64))
        begun -= prefix_sums(values.take(self._by_end, axis=-1), begun.dtype).take(self._ended, axis=-1)
        return begun


def prefix_sums(values: Array, kind: DTypeLike) -> Array:
    """Sums of the first 0, 1, ... n values along the last axis. Integers may wrap: their differences stay right."""
    totals = np.empty((*values.shape[:-1], values.shape[-1] + 1), kind)
    totals[..., 0], totals[..., 1:] = 0, values
    return np.add.accumulate(totals, axis=-1, out=totals)


def _elders(parent: Array, size: Array) -> Array:
    """For each bus, how many lie at or below its earlier siblings."""
    children = np.argsort(parent, kind="stable")
    family, before = parent[children], prefix_sums(size[children], np.intp)
    elders = np.empty_like(size)
    elders[children] = before[:-1] - before[family.searchsorted(family)]
    return elders
