"""Walks along the buses' parents, in a number of array steps that grows with the logarithm of the depth."""

from collections.abc import Iterator

import numpy as np

from fairvolt.units import Array


def tops(parent: Array) -> Array:
    """Where each bus's chain of parents ends: at its source, or at a bus of the loop that it runs into."""
    top = np.where(parent < 0, np.arange(len(parent)), parent)
    for _ in range(len(parent).bit_length()):
        top, before = top[top], top
        if np.array_equal(top, before):
            break
    return top


def feeder_heads(parent: Array) -> Array:
    """The first bus after the source on each bus's path. Buses with different ones cannot move each other."""
    return tops(np.where(parent[parent] < 0, -1, parent))


def sums_below(parent: Array, values: Array) -> Array:
    """Each bus's value with those of all that hang on it."""
    sums = np.array(values, float)
    for rows, above in _doubling_steps(parent):
        sums += np.bincount(above, sums[rows], len(sums))
    return sums


def most_below(parent: Array, values: Array) -> Array:
    """The greatest value of each bus and all that hang on it."""
    most = np.array(values, float)
    for rows, above in _doubling_steps(parent):
        np.maximum.at(most, above, most[rows])
    return most


def sums_along(parent: Array, values: Array) -> Array:
    """Each bus's value with those of all on its way to the source."""
    sums = np.array(values, float)
    for rows, above in _doubling_steps(parent):
        sums[rows] += sums[above]
    return sums


def with_paths(parent: Array, shown: Array) -> Array:
    """Adds the buses between those and their sources."""
    climbing = parent[shown]
    while len(climbing := climbing[(climbing >= 0) & ~shown[climbing]]):
        shown[climbing] = True
        climbing = parent[climbing]
    return shown


def _doubling_steps(parent: Array) -> Iterator[tuple[Array, Array]]:
    """The buses that have an ancestor 1, 2, 4, ... steps up, and that ancestor."""
    above, rows = parent.copy(), np.flatnonzero(parent >= 0)
    while len(rows):
        yield rows, above[rows]
        above[rows] = above[above[rows]]
        rows = rows[above[rows] >= 0]
