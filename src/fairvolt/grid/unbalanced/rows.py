"""Sparse matrices, row by row. SciPy's products cost a small feeder more to call than to compute."""

from math import prod
from typing import NamedTuple

import numpy as np
from scipy import sparse

from fairvolt.array_types import Complexes, DoubleTable, GivenComplexes, GivenDoubles, GivenDoubleTable, Uint32s
from fairvolt.compiled import Doubles, inlined, kernel
from fairvolt.units import Array


class Rows(NamedTuple):
    start: Uint32s
    column: Uint32s
    value: Complexes

    @classmethod
    def of(cls, matrix: sparse.sparray) -> "Rows":
        matrix = sparse.csr_array(matrix, dtype=complex)
        return cls(matrix.indptr.astype(np.uint32), matrix.indices.astype(np.uint32), matrix.data)

    def times(self, v: Array) -> Array:
        _times(self, v, product := np.empty(len(self.start) - 1, complex))
        return product

    @inlined
    def row_times(self, row: int, v: Array) -> complex:
        total = 0j
        for entry in range(self.start[row], self.start[row + 1]):
            total += self.value[entry] * v[self.column[entry]]
        return total

    @kernel
    def magnitudes(self, v: GivenComplexes, out: Doubles) -> None:
        for row in range(len(out)):
            out[row] = magnitude_of(self.row_times(row, v))


class RealRows(NamedTuple):
    start: Uint32s
    column: Uint32s
    value: Doubles

    @classmethod
    def of(cls, matrix: sparse.csr_array) -> "RealRows":
        return cls(matrix.indptr.astype(np.uint32), matrix.indices.astype(np.uint32), matrix.data.astype(float))

    @inlined
    def row_times(self, row: int, x: Array) -> float:
        total = 0.0
        for entry in range(self.start[row], self.start[row + 1]):
            total += self.value[entry] * x[self.column[entry]]
        return total

    def row(self, row: int, columns: int) -> Array:
        entries = slice(self.start[row], self.start[row + 1])
        return np.bincount(self.column[entries], self.value[entries], columns).astype(float)

    def times(self, x: Array) -> Array:
        """Leading axes are batches."""
        if x.ndim == 1:
            _real_times(self, np.ascontiguousarray(x, float), product := np.empty(len(self.start) - 1))
            return product
        cases = np.ascontiguousarray(x, float).reshape(prod(x.shape[:-1]), x.shape[-1])
        _real_times_each(self, cases, product := np.empty((len(self.start) - 1, len(cases))))
        return product.T.reshape(*x.shape[:-1], len(product))


@inlined
def magnitude_of(z: complex) -> float:
    return np.sqrt(z.real**2 + z.imag**2)  # `abs` guards against overflow, at five times the cost


@kernel
def _times(rows: Rows, v: GivenComplexes, product: Complexes) -> None:
    for row in range(len(product)):
        product[row] = rows.row_times(row, v)


@kernel
def _real_times(rows: RealRows, x: GivenDoubles, product: Doubles) -> None:
    for row in range(len(product)):
        product[row] = rows.row_times(row, x)


@kernel
def _real_times_each(rows: RealRows, cases: GivenDoubleTable, product: DoubleTable) -> None:
    for case in range(len(cases)):
        for row in range(len(product)):
            product[row, case] = rows.row_times(row, cases[case])
