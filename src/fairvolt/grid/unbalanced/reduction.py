"""Kron reduction: nodes where nothing is connected drop out of the power flow, with no loss of accuracy."""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu

from fairvolt.units import Array


def reduce(y: sparse.csr_array, needed: Array, bus: Array) -> tuple[Array, sparse.csr_array, sparse.csr_array]:
    """The nodes that stay, their admittance matrix, and the matrix that gives every node's voltage from theirs.

    `needed` marks the nodes at which current enters, and `bus` numbers each node's bus.
    """
    stays = _with_junctions(y, needed, bus)
    kept, gone = np.flatnonzero(stays), np.flatnonzero(~stays)
    expand = sparse.eye_array(len(stays), dtype=complex, format="csr")[:, kept]
    if len(gone):
        inner = _interpolation(y[gone][:, gone], y[gone][:, kept]).tocoo()
        expand += sparse.csr_array((inner.data, (gone[inner.row], inner.col)), shape=expand.shape)
    return kept, y[kept] @ expand, expand


def _with_junctions(y: sparse.csr_array, needed: Array, bus: Array) -> Array:
    """Buses where three ways meet stay too; then each stretch that goes has two ends, and the result stays sparse."""
    entries, count = y.tocoo(), bus.max() + 1
    apart = bus[entries.row] != bus[entries.col]
    ways = sparse.csr_array((np.ones(apart.sum()), (bus[entries.row[apart]], bus[entries.col[apart]])), (count, count))
    ways.data[:] = 1
    wanted, alive = np.bincount(bus, needed, count) > 0, np.ones(count, bool)
    while (dead_end := alive & ~wanted & (ways @ alive <= 1)).any():
        alive &= ~dead_end
    return (wanted | (alive & (ways @ alive > 2)))[bus]


def _interpolation(among: sparse.csr_array, toward: sparse.csr_array) -> sparse.csr_array:
    """`-inverse(among) @ toward`. The stretches are independent, so a few right-hand sides serve them all."""
    count, stretch = connected_components(abs(among), directed=False)
    entries = toward.tocoo()
    ends, which = np.unique(np.column_stack([stretch[entries.row], entries.col]), axis=0, return_inverse=True)
    slot = np.arange(len(ends)) - np.searchsorted(ends[:, 0], ends[:, 0])
    sides = np.zeros((among.shape[0], slot.max(initial=0) + 1), complex)
    sides[entries.row, slot[which.ravel()]] = -entries.data
    column = np.full((count, sides.shape[1]), -1)
    column[ends[:, 0], slot] = ends[:, 1]
    row, place = np.nonzero(column[stretch] >= 0)
    values = splu(among.tocsc()).solve(sides)[row, place]
    return sparse.csr_array((values, (row, column[stretch[row], place])), shape=toward.shape)
