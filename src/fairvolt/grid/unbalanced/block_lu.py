"""LU factors of a sparse matrix of 2 by 2 real blocks, whose pattern never changes.

The order of elimination and the fill are worked out once, so new factors cost only their arithmetic. Pivots stay on
the diagonal, which suits an admittance matrix; the power flow's next step corrects any rounding.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from fairvolt.array_types import Complexes, DoubleTable, Uint32s
from fairvolt.compiled import compiled, inlined, kernel
from fairvolt.units import Array

Block = tuple[float, float, float, float]  # row by row


class Pattern(NamedTuple):
    """Blocks are stored as rows of four: first the diagonal, then those below it, then their mirror images."""

    order: Uint32s  # the node that is eliminated at each turn
    start: Uint32s  # for each turn, where its entries begin
    later: Uint32s  # for each entry, the later turn that it joins; ascending within a turn

    @classmethod
    def joining(cls, first: Array, second: Array, nodes: int) -> "Pattern":
        joined = sparse.csc_array((np.ones(len(first)), (first, second)), shape=(nodes, nodes))
        joined = joined + joined.T
        dominant = sparse.csc_array(sparse.diags_array(2 * joined.sum(axis=0) + 1) - joined)
        order = np.argsort(splu(dominant, "MMD_AT_PLUS_A", 0, options={"SymmetricMode": True}).perm_c)
        below = sparse.tril(joined[order][:, order], -1, format="csc")
        neighbors = [set(turns.tolist()) for turns in np.split(below.indices, below.indptr[1:-1])]
        later = []
        for turns in neighbors:
            later.append(sorted(turns))
            if turns:
                neighbors[later[-1][0]].update(later[-1][1:])
        flat = np.array([turn for turns in later for turn in turns], np.uint32)
        return cls(order.astype(np.uint32), np.cumsum([0, *map(len, later)]).astype(np.uint32), flat)

    @property
    def size(self) -> int:
        return len(self.order) + 2 * len(self.later)

    def slots(self, row: Array, column: Array) -> Array:
        """Where the block of each pair of nodes is stored."""
        nodes, turn = len(self.order), np.argsort(self.order)
        row, column = turn[row], turn[column]
        entries = np.repeat(np.arange(nodes), np.diff(self.start)) * nodes + self.later
        entry = np.searchsorted(entries, np.minimum(row, column) * nodes + np.maximum(row, column))
        return np.where(row == column, row, nodes + entry + len(entries) * (row < column)).astype(np.uint32)


class Factors(NamedTuple):
    """Vectors are complex, with a node's two real numbers as one value."""

    pattern: Pattern
    blocks: DoubleTable

    @classmethod
    def of(cls, pattern: Pattern, blocks: Array) -> "Factors":
        """Takes `blocks` over, and factors them in place."""
        _factor(pattern.start, pattern.later, blocks)
        return cls(pattern, blocks)

    def solve(self, right: Array, transposed: bool = False) -> Array:
        solution = np.array(right, complex)
        _solve(self, solution, np.empty_like(solution), transposed)
        return solution


@inlined
def _block(blocks: Array, slot: int) -> Block:
    return blocks[slot, 0], blocks[slot, 1], blocks[slot, 2], blocks[slot, 3]


@inlined
def _product(a: Block, b: Block) -> Block:
    return a[0] * b[0] + a[1] * b[2], a[0] * b[1] + a[1] * b[3], a[2] * b[0] + a[3] * b[2], a[2] * b[1] + a[3] * b[3]


@inlined
def _store(blocks: Array, slot: int, a: Block) -> None:
    blocks[slot, 0], blocks[slot, 1], blocks[slot, 2], blocks[slot, 3] = a


@inlined
def _subtract(blocks: Array, slot: int, a: Block) -> None:
    b = _block(blocks, slot)
    _store(blocks, slot, (b[0] - a[0], b[1] - a[1], b[2] - a[2], b[3] - a[3]))


@inlined
def _times(a: Block, z: complex) -> complex:
    return complex(a[0] * z.real + a[1] * z.imag, a[2] * z.real + a[3] * z.imag)


@inlined
def _transposed_times(a: Block, z: complex) -> complex:
    return complex(a[0] * z.real + a[2] * z.imag, a[1] * z.real + a[3] * z.imag)


@kernel
def _factor(start: Uint32s, later: Uint32s, blocks: DoubleTable) -> None:
    """Leaves L below the diagonal, U above it, and the inverse of each pivot on it."""
    nodes = len(start) - 1
    lower, upper = blocks[nodes : nodes + len(later)], blocks[nodes + len(later) :]
    for turn in range(nodes):
        a, b, c, d = _block(blocks, turn)
        share = 1 / (a * d - b * c)
        inverse = d * share, -b * share, -c * share, a * share
        _store(blocks, turn, inverse)
        for entry in range(start[turn], start[turn + 1]):
            _store(lower, entry, _product(_block(lower, entry), inverse))
        for entry in range(start[turn], start[turn + 1]):
            left, above, fill = _block(lower, entry), _block(upper, entry), int(start[later[entry]])
            _subtract(blocks, later[entry], _product(left, above))
            for other in range(entry + 1, start[turn + 1]):
                while later[fill] != later[other]:
                    fill += 1
                _subtract(lower, fill, _product(_block(lower, other), above))
                _subtract(upper, fill, _product(left, _block(upper, other)))


@kernel
def _solve(factors: Factors, vector: Complexes, room: Complexes, transposed: bool) -> None:
    if transposed:
        _substitute_transposed(factors, vector, room)
    else:
        substitute(factors, vector, room)


@compiled
def substitute(factors: Factors, vector: Array, x: Array) -> None:
    """The right side in `vector` becomes the solution. `x` is room for it, turn by turn."""
    (order, start, later), blocks = factors
    nodes = len(order)
    lower, upper = blocks[nodes : nodes + len(later)], blocks[nodes + len(later) :]
    for turn in range(nodes):
        x[turn] = 0j
    for turn in range(nodes):
        x[turn] = known = x[turn] + vector[order[turn]]
        for entry in range(start[turn], start[turn + 1]):
            x[later[entry]] -= _times(_block(lower, entry), known)
    for turn in range(nodes - 1, -1, -1):
        rest = x[turn]
        for entry in range(start[turn], start[turn + 1]):
            rest -= _times(_block(upper, entry), x[later[entry]])
        vector[order[turn]] = x[turn] = _times(_block(blocks, turn), rest)


@compiled
def _substitute_transposed(factors: Factors, vector: Array, x: Array) -> None:
    (order, start, later), blocks = factors
    nodes = len(order)
    lower, upper = blocks[nodes : nodes + len(later)], blocks[nodes + len(later) :]
    for turn in range(nodes):
        x[turn] = 0j
    for turn in range(nodes):
        x[turn] = known = _transposed_times(_block(blocks, turn), x[turn] + vector[order[turn]])
        for entry in range(start[turn], start[turn + 1]):
            x[later[entry]] -= _transposed_times(_block(upper, entry), known)
    for turn in range(nodes - 1, -1, -1):
        rest = x[turn]
        for entry in range(start[turn], start[turn + 1]):
            rest -= _transposed_times(_block(lower, entry), x[later[entry]])
        vector[order[turn]] = x[turn] = rest
