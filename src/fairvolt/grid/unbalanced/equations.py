"""The balance of currents at each node, and its slopes.

`y @ v + branches.T @ (conj(kva) * curve(|u|) * u) = current`, where `u = branches @ v`. A branch is a load or an
inverter, across one node and the ground or across two nodes.
"""

from typing import Annotated, NamedTuple

import numpy as np
from scipy import sparse

from fairvolt.array_types import Complexes, DoubleTable, GivenComplexes, Uint32s
from fairvolt.compiled import Indices, array_of, compiled, inlined, kernel
from fairvolt.grid.unbalanced.block_lu import Factors, Pattern, substitute
from fairvolt.grid.unbalanced.circuit import CURVE_PU, CURVE_STEP_PU, GROUND
from fairvolt.grid.unbalanced.rows import Rows, magnitude_of
from fairvolt.units import Array

_LAST_LINE = len(CURVE_PU) - 1

_Slots = Annotated[Array, array_of(np.uint32, 3)]


class _Branches(NamedTuple):
    ends: Annotated[Array, array_of(np.uint32, 2)]
    weights: DoubleTable
    lines: DoubleTable  # the curves' straight pieces: the value at 0, and the slope
    first_line: Indices

    @inlined
    def across(self, v: Array, branch: int) -> complex:
        a, b = v[self.ends[branch, 0]], v[self.ends[branch, 1]]
        of_a, of_b = self.weights[branch, 0], self.weights[branch, 1]
        return complex(of_a * a.real + of_b * b.real, of_a * a.imag + of_b * b.imag)

    @inlined
    def curve(self, branch: int, magnitude: float) -> tuple[float, float]:
        """Its admittance for a kVA, and the slope. A magnitude that is no number takes the last line."""
        step = magnitude * (1 / CURVE_STEP_PU)
        line = self.first_line[branch] + (int(step) if step < _LAST_LINE else _LAST_LINE)
        return self.lines[line, 0] + self.lines[line, 1] * magnitude, self.lines[line, 1]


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
        weights = np.append(branches.data, 0)[ends] * (count[:, None] > [0, 1])
        ends = np.append(branches.indices, 0)[ends].astype(np.uint32)
        self._pattern = Pattern.joining(np.r_[row, ends[:, 0]], np.r_[column, ends[:, 1]], nodes)
        self._y_slot = self._pattern.slots(row, column)
        self._branch_slot = self._pattern.slots(ends[:, :, None], ends[:, None, :])

        slope = np.diff(curves, append=curves[:, -1:]) / CURVE_STEP_PU
        lines = np.column_stack([(curves - slope * CURVE_PU).ravel(), slope.ravel()])
        self._branches = _Branches(ends, weights, lines, (curve * len(CURVE_PU)).astype(np.intp))

    def admittance(self, switched_blocks: Array) -> Rows:
        value = self._fixed.value.copy()
        np.add.at(value, self._switched_entry, switched_blocks[self._switched])
        return self._fixed._replace(value=value)

    def step(self, factors: Factors, y: Rows, v: Array, kva: Array, current: Array) -> tuple[Array, float]:
        """What to take from the nodes' voltages, and the most that this is across a branch."""
        step = np.empty_like(v)
        return step, _step(self._branches, factors, y, v, kva, current, step, np.empty_like(v))

    def across(self, v: Array) -> Array:
        return (self._branches.weights * v[self._branches.ends]).sum(axis=1)

    def current_per_kva(self, v: Array) -> Array:
        _scale_by_curves(self._branches, current := self.across(v))
        return current

    def factors(self, y: Rows, v: Array, kva: Array, steepest: float = np.inf) -> Factors:
        """Of the Jacobian at `v`. A branch whose curve is steeper than that counts as an impedance."""
        blocks = np.zeros((self._pattern.size, 4))
        _add_admittances(blocks, self._y_slot, y.value)
        _add_branches(blocks, self._branch_slot, self._branches, v, kva, steepest)
        return Factors.of(self._pattern, blocks)


@kernel
def _step(
    branches: _Branches,
    factors: Factors,
    y: Rows,
    v: GivenComplexes,
    kva: GivenComplexes,
    current: GivenComplexes,
    step: Complexes,
    room: Complexes,
) -> float:
    for node in range(len(v)):
        step[node] = y.row_times(node, v) - current[node]
    for branch in range(len(kva)):
        u = branches.across(v, branch)
        drawn = kva[branch].conjugate() * u * branches.curve(branch, magnitude_of(u))[0]
        step[branches.ends[branch, 0]] += branches.weights[branch, 0] * drawn
        step[branches.ends[branch, 1]] += branches.weights[branch, 1] * drawn
    substitute(factors, step, room)
    return _largest_across(branches, step)


@compiled
def _largest_across(branches: _Branches, change: Array) -> float:
    """Only the branches are nonlinear, and they do not see the rounding noise of a floating neutral."""
    largest = total = 0.0
    for branch in range(len(branches.ends)):
        u = branches.across(change, branch)
        largest, total = max(largest, abs(u.real), abs(u.imag)), total + u.real + u.imag
    return largest + 0 * total  # `max` alone would lose a NaN


@kernel
def _scale_by_curves(branches: _Branches, u: Complexes) -> None:
    for branch in range(len(u)):
        u[branch] = branches.curve(branch, magnitude_of(u[branch]))[0] * u[branch]


@inlined
def _add_map(blocks: Array, slot: int, a: complex, b: complex) -> None:
    """Adds the block of z -> a * z + b * conj(z)."""
    blocks[slot, 0] += a.real + b.real
    blocks[slot, 1] += b.imag - a.imag
    blocks[slot, 2] += a.imag + b.imag
    blocks[slot, 3] += a.real - b.real


@kernel
def _add_admittances(blocks: DoubleTable, slots: Uint32s, values: Complexes) -> None:
    for entry in range(len(slots)):
        _add_map(blocks, slots[entry], values[entry], 0j)


@kernel
def _add_branches(
    blocks: DoubleTable, slots: _Slots, branches: _Branches, v: GivenComplexes, kva: GivenComplexes, steepest: float
) -> None:
    for branch in range(len(kva)):
        u = branches.across(v, branch)
        magnitude = max(magnitude_of(u), 1e-9)
        value, slope = branches.curve(branch, magnitude)
        bend = kva[branch].conjugate() * (0.0 if abs(slope) > steepest else slope / 2)
        a, b = kva[branch].conjugate() * value + bend * magnitude, bend * u * u * (1 / magnitude)
        for row in range(2):
            for column in range(2):
                weight = branches.weights[branch, row] * branches.weights[branch, column]
                _add_map(blocks, slots[branch, row, column], weight * a, weight * b)
