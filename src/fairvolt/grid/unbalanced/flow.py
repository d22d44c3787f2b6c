"""Power flow as a linear sensitivity model, refined by fixed-point steps until the currents balance.

The factors of the Jacobian are kept while they serve, so a tick usually costs one or two sparse substitutions.
"""

from copy import copy
from dataclasses import dataclass, replace

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import SuperLU, splu

from fairvolt.errors import InputError
from fairvolt.grid.unbalanced.circuit import CURVE_PU, CURVE_STEP_PU
from fairvolt.units import Array

TOLERANCE_PU = 5e-5  # of the last step; the error that is left is a fraction of it
NEAR = 0.15  # a relative change of demand over which the sensitivities hardly change
FACTORING_STEPS = 14  # new factors cost about as much as this many steps
MOST_TRACKS = 24
LONGEST_STEP_PU = 0.15
MOST_STEPS = 42
MOST_CREEPING_STEPS = 1000


def as_real(matrix: sparse.sparray) -> sparse.csr_array:
    """A complex matrix as one that acts on interleaved real and imaginary parts."""
    matrix = sparse.csr_array(matrix, dtype=complex)
    shape = (2 * matrix.shape[0], 2 * matrix.shape[1])
    return sparse.bsr_array((_real_blocks(matrix.data, 0j), matrix.indices, matrix.indptr), shape=shape).tocsr()


def _real_blocks(a: Array, b: Array | complex) -> Array:
    """The 2 by 2 matrices of z -> a * z + b * conj(z)."""
    return np.stack([(a + b).real, (b - a).imag, (a + b).imag, (a - b).real], axis=-1).reshape(-1, 2, 2)


def _distance(a: Array, b: Array) -> float:
    apart = a - b
    return float(np.sqrt(np.vdot(apart, apart).real / (np.vdot(b, b).real + 1e-12)))


def _blend(reached: list[Array], misses: list[Array]) -> Array:
    """The mix of the last few points whose misses cancel best."""
    if len(reached) == 1:
        return reached[0]
    changes = np.array(misses[-7:-1]) - misses[-1]
    weights = np.linalg.lstsq(changes @ changes.T, -changes @ misses[-1], rcond=1e-12)[0]
    return (np.append(weights, 1 - weights.sum()) @ np.array(reached[-7:]).view(float)).view(complex)


@dataclass(frozen=True)
class Slopes:
    kva: Array  # where they were taken
    factors: SuperLU


@dataclass
class Track:
    """A series of nearby solutions. The audit interleaves several: what happened, no control, each group's limits."""

    kva: Array
    v: Array
    before: tuple[Array, Array] | None = None
    slopes: Slopes | None = None
    is_current: bool = False  # `v` solves `kva` with the switches as they are now
    spare_steps: int = 0  # taken beyond each solution's first, since the slopes were new

    def guess(self, kva: Array) -> Array:
        """The voltages go on as they went, as far as the demand does."""
        if self.before is None:
            return self.v
        went = self.kva - self.before[0]
        share = np.vdot(went, kva - self.kva).real / max(np.vdot(went, went).real, 1e-12)
        return self.v + min(max(share, -1), 1.5) * (self.v - self.before[1])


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
        self._tracks = [Track(np.zeros(len(curve), complex), self.v)]  # the latest last
        self._latest: Slopes | None = None

    def fork(self) -> "Flow":
        """A solver that starts where this one is, and leaves it alone."""
        fork = copy(self)
        fork._tracks = [replace(self._tracks[-1])]
        return fork

    def rewire(self, y: sparse.csr_array) -> None:
        self._y, self._real_y = y, as_real(y)
        self._latest = None
        for track in self._tracks:
            track.slopes, track.before, track.spare_steps, track.is_current = None, None, 0, False

    def solve(self, kva: Array, current: Array) -> Array:
        """The node voltages with `kva` drawn by each branch."""
        track = self._track_for(kva)
        v = self._follow(track, kva, current)
        self.v = self._creep(track.v, kva, current) if v is None else v
        track.before = (track.kva, track.v) if track.is_current else None
        track.kva, track.v, track.is_current = kva, self.v, True
        if track.spare_steps > FACTORING_STEPS:
            self._refresh(track, self.v, kva)
        return self.v

    def _track_for(self, kva: Array) -> Track:
        """The one that ended nearest to this demand, or a branch off it if that is far."""
        tracks = self._tracks
        apart = [_distance(tracks[-1].kva, kva)]
        if apart[0] > NEAR / 10:
            apart += [_distance(track.kva, kva) for track in tracks[-2::-1]]
        nearest = len(tracks) - 1 - int(np.argmin(apart))
        track = tracks.pop(nearest) if min(apart) < NEAR else replace(tracks[nearest], before=None, spare_steps=0)
        self._tracks = [*tracks[1 - MOST_TRACKS :], track]
        return track

    def _refresh(self, track: Track, v: Array, kva: Array) -> Slopes:
        self._latest = track.slopes = Slopes(kva, self.linearize(v, kva))
        track.spare_steps = 0
        return self._latest

    def _follow(self, track: Track, kva: Array, current: Array) -> Array | None:
        """Steps along kept sensitivities, each improved by those before it (Anderson); None if they do not close in."""
        v = track.guess(kva)
        slopes = track.slopes or self._latest or self._refresh(track, v, kva)
        tolerance_pu = TOLERANCE_PU if _distance(slopes.kva, kva) < NEAR else TOLERANCE_PU / 5
        reached: list[Array] = []
        misses: list[Array] = []
        for count in range(1, MOST_STEPS):
            step, across, size = self._step(slopes.factors, v, kva, current)
            if size > LONGEST_STEP_PU:
                v, reached, misses = v - step * (LONGEST_STEP_PU / size), [], []
            else:
                reached.append(v - step)
                misses.append(across.view(float))
                v = _blend(reached, misses)
            if size < tolerance_pu:
                return v
            track.spare_steps += 1
            if count % FACTORING_STEPS == 0:
                slopes, reached, misses = self._refresh(track, v, kva), [], []
        self._latest = track.slopes = None
        return None

    def _creep(self, v: Array, kva: Array, current: Array) -> Array:
        """Slow but sure, at a jump in a load's curve or past the point of collapse: each load acts as an impedance."""
        share, last = 0.5, np.zeros(len(kva))
        for count in range(MOST_CREEPING_STEPS):
            if count % 5 == 0:
                factors = self.linearize(v, kva, slopes=False)
            step, across, size = self._step(factors, v, kva, current)
            if size < TOLERANCE_PU / 10:
                return v
            share = share / 2 if np.vdot(across, last).real < 0 else min(1.2 * share, 1)
            v, last = v - min(share, LONGEST_STEP_PU / size) * step, across
        raise InputError("the feeder's power flow has no solution at this load and output: its voltage collapses")

    def _step(self, factors: SuperLU, v: Array, kva: Array, current: Array) -> tuple[Array, Array, float]:
        """What to take from the nodes' voltages and from the branches', and its size."""
        u = self.branches @ v
        mismatch = self._y @ v + self._collect @ (kva.conj() * self.curve(np.abs(u))[0] * u) - current
        step = factors.solve(mismatch.view(float), "T").view(complex)
        # Only the branches are nonlinear, and they do not see the rounding noise of a floating neutral.
        across = self.branches @ step
        size = np.abs(across.view(float)).max(initial=0)
        if not np.isfinite(size):
            raise InputError("the feeder's power flow cannot be solved: a load or an output is not a finite number")
        return step, across, size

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
