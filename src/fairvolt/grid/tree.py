"""Sums over a forest of buses, each as one prefix sum in depth-first order."""

import numpy as np
from numpy.typing import DTypeLike
from scipy.sparse import csr_array
from scipy.sparse.csgraph import depth_first_order

from fairvolt.units import Array


class Tree:
    """A bus's place is its position in depth-first order; those at and below place `i` are `i` to `end[i] - 1`."""

    def __init__(self, parent: Array) -> None:
        count = len(parent)
        self.bus = _depth_first(parent)  # for each place
        self.place = np.empty(count, np.intp)  # for each bus
        self.place[self.bus] = np.arange(count)
        above = parent[self.bus]
        self.parent = np.where(above < 0, -1, self.place[above])  # for each place, as a place
        parents, end = self.parent.tolist(), [*range(1, count + 1), 0]
        for place in range(count - 1, -1, -1):
            end[parents[place]] = max(end[parents[place]], end[place])
        self.end = np.array(end[:-1], np.intp)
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


def _depth_first(parent: Array) -> Array:
    # SciPy rescans a node's children at each return, which is quadratic in a star. First child and next sibling
    # give the same order with two edges a node; they are listed in that order, which the search keeps.
    count = len(parent)
    children = np.argsort(parent, kind="stable")
    family = parent[children]
    eldest = np.r_[True, family[1:] != family[:-1]]
    following = np.full((count + 1, 2), count, np.int32)
    following[family[eldest], 0] = children[eldest]
    following[children[:-1][~eldest[1:]], 1] = children[1:][~eldest[1:]]
    starts = np.arange(0, following.size + 1, 2, dtype=np.int32)
    graph = csr_array((np.ones(following.size), following.ravel(), starts), shape=(count + 1, count + 1))
    return depth_first_order(graph, count, return_predecessors=False)[1:].astype(np.intp)
