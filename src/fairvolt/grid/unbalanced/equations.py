"""The balance of currents at each node, and its slopes.

`y @ v + branches.T @ (conj(kva) * curve(|u|) * u) = current`, where `u = branches @ v`. A branch is a load or an
inverter, across one node and the ground or across two nodes.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse

from fairvolt.compiled import allocating
from fairvolt.grid.unbalanced.block_lu import Factors, Pattern
from fairvolt.grid.unbalanced.circuit import CURVE_PU, CURVE_STEP_PU, GROUND
from fairvolt.units import Array


class Rows(NamedTuple):
    """A complex sparse matrix, row by row."""

    start: Array
    column: Array
    value: Array

    @classmethod
    def of(cls, matrix: sparse.sparray) -> "Rows":
        matrix = sparse.csr_array(matrix, dtype=complex)
        return cls(matrix.indptr.astype(np.uint32), matrix.indices.astype(np.uint32), matrix.data)

    def times(self, v: Array) -> Array:
        return _times(*self, v)

    def magnitudes(self, v: Array, out: Array) -> None:
        _magnitudes(*self, v, out)


class Equations:
    """Holds nothing that a solution changes."""

    def __init__(
        self, y: sparse.csr_array, switch_nodes: Array, branches: sparse.csr_array, curves: Array, curve: Array
    ) -> None:
        """`y` leaves out the switched elements. `curve` is each branch's row of `curves`."""
        nodes, fixed = y.shape[0], y.tocoo()
        row, column = np.broadcast_arrays(switch_nodes[:, :, None], switch_nodes[:, None, :])
        self._switched = (row != GROUND) & (column != GROUND)
        keys = np.r_[fixed.row, row[self._switched]].astype(np.int64) * nodes
        keys, entry = np.unique(keys + np.r_[fixed.col, column[self._switched]], return_inverse=True)
        row, column = np.divmod(keys, nodes)
        start = np.searchsorted(row, np.arange(nodes + 1))
        self._fixed = Rows(start.astype(np.uint32), column.astype(np.uint32), np.zeros(len(keys), complex))
        np.add.at(self._fixed.value, entry[: fixed.nnz], fixed.data)
        self._switched_entry = entry[fixed.nnz :]

        # A branch to the ground has its one node at both ends, and no weight at the second.
        count = np.diff(branches.indptr)
        ends = np.column_stack([branches.indptr[:-1], branches.indptr[1:] - 1])
        self._ends = np.append(branches.indices, 0)[ends].astype(np.uint32)
        self._weights = np.append(branches.data, 0)[ends] * (count[:, None] > [0, 1])
        self._pattern = Pattern.joining(np.r_[row, self._ends[:, 0]], np.r_[column, self._ends[:, 1]], nodes)
        self._y_slot = self._pattern.slots(row, column)
        self._branch_slot = self._pattern.slots(self._ends[:, :, None], self._ends[:, None, :])

        slope = np.diff(curves, append=curves[:, -1:]) / CURVE_STEP_PU
        lines = np.column_stack([(curves - slope * CURVE_PU).ravel(), slope.ravel()])
        self._curves = lines, (curve * len(CURVE_PU)).astype(np.int64)

    def admittance(self, switched_blocks: Array) -> Rows:
        value = self._fixed.value.copy()
        np.add.at(value, self._switched_entry, switched_blocks[self._switched])
        return self._fixed._replace(value=value)

    def mismatch(self, y: Rows, v: Array, kva: Array, current: Array) -> Array:
        return _mismatch(*y, self._ends, self._weights, *self._curves, v, kva, current)

    def across(self, v: Array) -> Array:
        return (self._weights * v[self._ends]).sum(axis=1)

    def largest_across(self, change: Array) -> float:
        """Only the branches are nonlinear, and they do not see the rounding noise of a floating neutral."""
        return _largest_across(self._ends, self._weights, change)

    def current_per_kva(self, v: Array) -> Array:
        return _current_per_kva(self.across(v), *self._curves)

    def factors(self, y: Rows, v: Array, kva: Array, as_impedances: bool = False) -> Factors:
        """Of the Jacobian at `v`."""
        blocks = np.zeros((self._pattern.size, 4))
        _add_admittances(blocks, self._y_slot, y.value)
        _add_branches(blocks, self._branch_slot, self._ends, self._weights, *self._curves, v, kva, as_impedances)
        return Factors(self._pattern, blocks)


@allocating
def _row_times(start: Array, column: Array, value: Array, v: Array, row: int) -> complex:
    total = 0j
    for entry in range(start[row], start[row + 1]):
        total += value[entry] * v[column[entry]]
    return total


@allocating
def _times(start: Array, column: Array, value: Array, v: Array) -> Array:
    product = np.empty(len(start) - 1, np.complex128)
    for row in range(len(product)):
        product[row] = _row_times(start, column, value, v, row)
    return product


@allocating
def _magnitude(z: complex) -> float:
    return np.sqrt(z.real**2 + z.imag**2)  # `abs` guards against overflow, at five times the cost


@allocating
def _magnitudes(start: Array, column: Array, value: Array, v: Array, out: Array) -> None:
    for row in range(len(out)):
        out[row] = _magnitude(_row_times(start, column, value, v, row))


@allocating
def _across(ends: Array, weights: Array, v: Array, branch: int) -> complex:
    a, b, of_a, of_b = v[ends[branch, 0]], v[ends[branch, 1]], weights[branch, 0], weights[branch, 1]
    return complex(of_a * a.real + of_b * b.real, of_a * a.imag + of_b * b.imag)


@allocating
def _curve(lines: Array, first_line: int, magnitude: float) -> tuple[float, float]:
    """A branch's admittance for a kVA, and its slope. A magnitude that is no number takes the last line."""
    step = magnitude * (1 / CURVE_STEP_PU)  # compiled in: touch this file after changing the curves' steps
    line = first_line + (int(step) if step < len(CURVE_PU) - 1 else len(CURVE_PU) - 1)
    return lines[line, 0] + lines[line, 1] * magnitude, lines[line, 1]


@allocating
def _current_per_kva(u: Array, lines: Array, first_line: Array) -> Array:
    current = np.empty_like(u)
    for branch in range(len(u)):
        current[branch] = _curve(lines, first_line[branch], _magnitude(u[branch]))[0] * u[branch]
    return current


@allocating
def _mismatch(
    start: Array,
    column: Array,
    value: Array,
    ends: Array,
    weights: Array,
    lines: Array,
    first_line: Array,
    v: Array,
    kva: Array,
    current: Array,
) -> Array:
    mismatch = np.empty_like(v)
    for node in range(len(v)):
        mismatch[node] = _row_times(start, column, value, v, node) - current[node]
    for branch in range(len(kva)):
        u = _across(ends, weights, v, branch)
        drawn = kva[branch].conjugate() * u * _curve(lines, first_line[branch], _magnitude(u))[0]
        mismatch[ends[branch, 0]] += weights[branch, 0] * drawn
        mismatch[ends[branch, 1]] += weights[branch, 1] * drawn
    return mismatch


@allocating
def _largest_across(ends: Array, weights: Array, change: Array) -> float:
    largest = total = 0.0
    for branch in range(len(ends)):
        u = _across(ends, weights, change, branch)
        largest, total = max(largest, abs(u.real), abs(u.imag)), total + u.real + u.imag
    return largest + 0 * total  # `max` alone would lose a NaN


@allocating
def _add_map(blocks: Array, slot: int, a: complex, b: complex) -> None:
    """Adds the block of z -> a * z + b * conj(z)."""
    blocks[slot, 0] += a.real + b.real
    blocks[slot, 1] += b.imag - a.imag
    blocks[slot, 2] += a.imag + b.imag
    blocks[slot, 3] += a.real - b.real


@allocating
def _add_admittances(blocks: Array, slots: Array, values: Array) -> None:
    for entry in range(len(slots)):
        _add_map(blocks, slots[entry], values[entry], 0j)


@allocating
def _add_branches(
    blocks: Array,
    slots: Array,
    ends: Array,
    weights: Array,
    lines: Array,
    first_line: Array,
    v: Array,
    kva: Array,
    as_impedances: bool,
) -> None:
    for branch in range(len(kva)):
        u = _across(ends, weights, v, branch)
        magnitude = max(_magnitude(u), 1e-9)
        value, slope = _curve(lines, first_line[branch], magnitude)
        bend = kva[branch].conjugate() * (0.0 if as_impedances else slope / 2)
        a, b = kva[branch].conjugate() * value + bend * magnitude, bend * u * u * (1 / magnitude)
        for row in range(2):
            for column in range(2):
                weight = weights[branch, row] * weights[branch, column]
                _add_map(blocks, slots[branch, row, column], weight * a, weight * b)
