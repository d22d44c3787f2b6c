"""Power flow as a linear sensitivity model, refined by fixed-point steps until the currents balance.

The factors of the Jacobian are kept while they serve, so a tick usually costs one or two sparse substitutions.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import SuperLU, splu

from fairvolt.errors import InputError
from fairvolt.grid.unbalanced_circuit import CURVE_PU, CURVE_STEP_PU
from fairvolt.units import Array

TOLERANCE_PU = 5e-5  # of the last step; the error that is left is a fraction of it
STALE = 0.3  # steps that shrink more slowly than this call for new factors
LONGEST_STEP_PU = 0.15
MOST_STEPS = 200


def as_real(matrix: sparse.sparray) -> sparse.csr_array:
    """A complex matrix as one that acts on interleaved real and imaginary parts."""
    matrix = sparse.csr_array(matrix, dtype=complex)
    shape = (2 * matrix.shape[0], 2 * matrix.shape[1])
    return sparse.bsr_array((_real_blocks(matrix.data, 0j), matrix.indices, matrix.indptr), shape=shape).tocsr()


def _real_blocks(a: Array, b: Array | complex) -> Array:
    """The 2 by 2 matrices of z -> a * z + b * conj(z)."""
    return np.stack([(a + b).real, (b - a).imag, (a + b).imag, (a - b).real], axis=-1).reshape(-1, 2, 2)


class Flow:
    """Solves `y @ v + branches.T @ (conj(kva) * curve(|u|) * u) = current`, where `u = branches @ v`."""

    def __init__(self, branches: sparse.csr_array, curves: Array, curve: Array, guess: Array) -> None:
        self.v = guess.astype(complex)
        self.branches = branches.astype(complex)
        self._collect = self.branches.T.tocsr()
        self._real_branches = as_real(branches)
        slope = np.diff(curves, append=curves[:, -1:]) / CURVE_STEP_PU
        self._slope = slope.ravel()
        self._offset = (curves - slope * CURVE_PU).ravel()
        self._first_cell = curve * len(CURVE_PU)
        self._factors: SuperLU | None = None

    def rewire(self, y: sparse.csr_array) -> None:
        self._y = y
        self._factors = None

    def solve(self, kva: Array, current: Array) -> Array:
        """The node voltages with `kva` drawn by each branch, starting from the last solution."""
        v, demand, last, fresh = self.v, kva.conj(), np.inf, False
        for count in range(MOST_STEPS):
            if self._factors is None:
                self._factors, fresh = self.linearize(v, kva), True
            u = self.branches @ v
            mismatch = self._y @ v + self._collect @ (demand * self.curve(np.abs(u))[0] * u) - current
            step = self._factors.solve(mismatch.view(float), "T")
            size = max(step.max(), -step.min())
            if not np.isfinite(size):
                break
            if size > STALE * last and size > TOLERANCE_PU:
                self._factors = None
                if not fresh and size > last:
                    last = np.inf
                    continue
            # Full steps can leap back and forth over a corner of the loads' curves; ever shorter ones cannot.
            share = min(1.0 if count < 15 else 7 / count, LONGEST_STEP_PU / max(size, TOLERANCE_PU))
            v = v - share * step.view(complex)
            if size < TOLERANCE_PU:
                self.v = v
                return v
            last, fresh = size, False
        self._factors = None
        raise InputError("the feeder's power flow has no solution at this load and output: its voltage collapses")

    def curve(self, magnitude: Array) -> tuple[Array, Array]:
        """Each branch's admittance for a kVA, and its slope."""
        cell = np.minimum(magnitude * (1 / CURVE_STEP_PU), len(CURVE_PU) - 1).astype(np.intp) + self._first_cell
        slope = self._slope[cell]
        return self._offset[cell] + slope * magnitude, slope

    def linearize(self, v: Array, kva: Array) -> SuperLU:
        """The factors of the transposed Jacobian: SuperLU's transposed substitution is twice as fast as its plain one."""
        u = self.branches @ v
        magnitude = np.maximum(np.abs(u), 1e-9)
        value, slope = self.curve(magnitude)
        bend = kva.conj() * slope / 2
        blocks = _real_blocks(kva.conj() * value + bend * magnitude, bend * u * u / magnitude)
        index = np.arange(len(u) + 1)
        own = sparse.bsr_array((blocks, index[:-1], index), shape=(2 * len(u),) * 2).tocsr()
        jacobian = as_real(self._y) + self._real_branches.T.tocsr() @ own @ self._real_branches
        return splu(jacobian.T, "MMD_AT_PLUS_A", 0.01, relax=1, panel_size=1, options={"SymmetricMode": True})
