"""Power flow as a linear sensitivity model, refined by fixed-point steps until the currents balance.

The factors of the Jacobian are kept while they serve, so a tick usually costs one or two sparse substitutions.
"""

from collections import deque

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import SuperLU, splu

from fairvolt.errors import InputError
from fairvolt.grid.unbalanced_circuit import CURVE_PU, CURVE_STEP_PU
from fairvolt.units import Array

TOLERANCE_PU = 5e-5  # of the last step; the error that is left is a fraction of it
STALE = 0.3  # steps that shrink more slowly than this call for new factors
LONGEST_STEP_PU = 0.15
MOST_STEPS = 25
MOST_CREEPING_STEPS = 1000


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
        self._real_collect = self._real_branches.T.tocsr()
        slope = np.diff(curves, append=curves[:, -1:]) / CURVE_STEP_PU
        self._slope = slope.ravel()
        self._offset = (curves - slope * CURVE_PU).ravel()
        self._first_cell = curve * len(CURVE_PU)
        self._factors: SuperLU | None = None
        self._trail: deque[tuple[Array, Array]] = deque(maxlen=2)

    def rewire(self, y: sparse.csr_array) -> None:
        self._y, self._real_y = y, as_real(y)
        self._factors = None
        self._trail.clear()

    def solve(self, kva: Array, current: Array) -> Array:
        """The node voltages with `kva` drawn by each branch, starting from the last solutions."""
        v = self._follow(self._guess(kva), kva, current)
        self.v = self._creep(self.v, kva, current) if v is None else v
        self._trail.append((kva, self.v))
        return self.v

    def _follow(self, v: Array, kva: Array, current: Array) -> Array | None:
        """Steps along the kept sensitivities; None if they do not close in."""
        u, last, fresh = self.branches @ v, np.inf, False
        for _ in range(MOST_STEPS):
            if self._factors is None:
                self._factors, fresh = self.linearize(v, kva), True
            step, across, size = self._step(self._factors, v, u, kva, current)
            if size < TOLERANCE_PU:
                return v - step
            if not size < STALE * last:
                self._factors = None
                if not fresh and size > last:
                    last = np.inf
                    continue
            share = min(1.0, LONGEST_STEP_PU / size)
            v, u, last, fresh = v - share * step, u - share * across, size, False
        self._factors = None
        return None

    def _creep(self, v: Array, kva: Array, current: Array) -> Array:
        """Slow but sure, at a jump in a load's curve or past the point of collapse: each load acts as an impedance."""
        share, last = 0.5, np.zeros(len(kva))
        for count in range(MOST_CREEPING_STEPS):
            if count % 5 == 0:
                factors = self.linearize(v, kva, slopes=False)
            step, across, size = self._step(factors, v, self.branches @ v, kva, current)
            if size < TOLERANCE_PU / 10:
                return v
            share = share / 2 if np.vdot(across, last).real < 0 else min(1.2 * share, 1)
            v, last = v - min(share, LONGEST_STEP_PU / size) * step, across
        raise InputError("the feeder's power flow has no solution at this load and output: its voltage collapses")

    def _step(self, factors: SuperLU, v: Array, u: Array, kva: Array, current: Array) -> tuple[Array, Array, float]:
        """What to take from the nodes' voltages and from the branches', and its size."""
        mismatch = self._y @ v + self._collect @ (kva.conj() * self.curve(np.abs(u))[0] * u) - current
        step = factors.solve(mismatch.view(float), "T").view(complex)
        # Only the branches are nonlinear, and they do not see the rounding noise of a floating neutral.
        across = self.branches @ step
        size = np.abs(across.view(float)).max(initial=0)
        if not np.isfinite(size):
            raise InputError("the feeder's power flow cannot be solved: a load or an output is not a finite number")
        return step, across, size

    def _guess(self, kva: Array) -> Array:
        """The voltages go on as they went, as far as the demand does."""
        if len(self._trail) < 2:
            return self.v
        (kva_before, v_before), (kva_last, _) = self._trail
        went = kva_last - kva_before
        share = np.vdot(went, kva - kva_last).real / max(np.vdot(went, went).real, 1e-12)
        return self.v + min(max(share, -1), 1.5) * (self.v - v_before)

    def curve(self, magnitude: Array) -> tuple[Array, Array]:
        """Each branch's admittance for a kVA, and its slope."""
        cell = np.fmin(magnitude * (1 / CURVE_STEP_PU), len(CURVE_PU) - 1).astype(np.intp) + self._first_cell
        slope = self._slope[cell]
        return self._offset[cell] + slope * magnitude, slope

    def linearize(self, v: Array, kva: Array, slopes: bool = True) -> SuperLU:
        """The factors of the transposed Jacobian, since SuperLU's transposed substitution is twice as fast."""
        u = self.branches @ v
        magnitude = np.maximum(np.abs(u), 1e-9)
        value, slope = self.curve(magnitude)
        bend = kva.conj() * slope * (slopes / 2)
        blocks = _real_blocks(kva.conj() * value + bend * magnitude, bend * u * u / magnitude)
        index = np.arange(len(u) + 1)
        own = sparse.bsr_array((blocks, index[:-1], index), shape=(2 * len(u),) * 2).tocsr()
        jacobian = self._real_y + self._real_collect @ own @ self._real_branches
        return splu(jacobian.T, "MMD_AT_PLUS_A", 0.01, relax=1, panel_size=1, options={"SymmetricMode": True})
