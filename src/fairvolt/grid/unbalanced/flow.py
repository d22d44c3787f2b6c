"""Newton's method on the feeder's equations, with the Jacobian's factors kept while they serve.

A tick usually costs one or two sparse substitutions, and a case that was just solved costs none.
"""

from copy import copy
from dataclasses import dataclass, replace
from itertools import pairwise
from math import isfinite
from typing import NamedTuple

import numpy as np

from fairvolt.array_types import GivenComplexes
from fairvolt.compiled import kernel
from fairvolt.errors import InputError
from fairvolt.grid.solution import NoPowerFlow
from fairvolt.grid.unbalanced.block_lu import Factors
from fairvolt.grid.unbalanced.equations import Equations
from fairvolt.grid.unbalanced.rows import Rows
from fairvolt.units import Array

TOLERANCE_PU = 5e-5  # of the last step; the error that is left is a fraction of it
NEAR = 0.15  # a relative change of demand over which the sensitivities hardly change
SLOW = 0.1  # a step that is more than this share of the one before it calls for new factors
MOST_TRACKS = 24
LONGEST_STEP_PU = 0.15
MOST_STEPS = 16
MOST_CREEPING_STEPS = 1000
CIRCLING_STEPS = 100
WIDEST_CIRCLE_PU = 0.03  # what the jump in a load's curve can do to its voltage


class Case(NamedTuple):
    y: Rows
    kva: Array  # drawn by each branch
    current: Array  # into each node

    def has_wires_and_sources_of(self, other: "Case") -> bool:
        return self.y is other.y and (self.current is other.current or np.array_equal(self.current, other.current))


@dataclass(frozen=True)
class Slopes:
    case: Case  # where they were taken
    factors: Factors


@dataclass
class Track:
    """A series of nearby solutions. The audit interleaves several: what happened, no control, each group's limits."""

    case: Case
    v: Array
    went: tuple[Array, Array] | None = None  # the latest change of demand, and of voltage
    slopes: Slopes | None = None

    def guess(self, change_kva: Array) -> Array:
        """The voltages go on as they went, as far as the demand does."""
        if self.went is None:
            return self.v
        kva, v = self.went
        share = float(np.vdot(kva, change_kva).real) / (float(np.vdot(kva, kva).real) + 1e-12)
        return self.v + min(max(share, -1), 1.5) * v


class Flow:
    def __init__(self, equations: Equations, guess: Array) -> None:
        self.v = guess.astype(complex)
        self._equations = equations
        self._tracks: list[Track] = []  # the latest last

    def fork(self) -> "Flow":
        """A solver that starts where this one is, and leaves it alone."""
        fork = copy(self)
        fork._tracks = [replace(track) for track in self._tracks[-1:]]
        return fork

    def solve(self, case: Case) -> Array:
        """The node voltages. Neither they nor the case's arrays may be changed afterward."""
        track = self._track_for(case) if self._tracks else Track(case, self.v)
        change_kva = case.kva - track.case.kva
        if np.count_nonzero(change_kva) or not (self._tracks and track.case.has_wires_and_sources_of(case)):
            v = self._follow(track, track.guess(change_kva), case)
            v = self._creep(track.v, case) if v is None else v
            track.went = (change_kva, v - track.v) if track.case.y is case.y else None
            track.case, track.v = case, v
        if not self._tracks or self._tracks[-1] is not track:
            self._tracks = [*(other for other in self._tracks if other is not track), track][-MOST_TRACKS:]
        self.v = track.v
        return self.v

    def _track_for(self, case: Case) -> Track:
        """The one that ended nearest to this case, or a branch off it if that is far."""
        nearest, least = self._tracks[-1], np.inf
        for track in reversed(self._tracks):
            apart = _distance(track.case.kva, case.kva) + NEAR / 2 * (track.case.y is not case.y)
            if apart < least:
                nearest, least = track, apart
            if apart < NEAR / 10:
                break
        return nearest if least < NEAR else replace(nearest, went=None)

    def _follow(self, track: Track, v: Array, case: Case) -> Array | None:
        """None if the steps do not close in."""
        kept, last_pu = track.slopes, np.inf
        serves = kept is not None and kept.case.y is case.y and _distance(kept.case.kva, case.kva) < NEAR
        for _ in range(MOST_STEPS):
            if track.slopes is None or not serves:
                track.slopes = Slopes(case, self._equations.factors(case.y, v, case.kva))
            step, size_pu = self._step(track.slopes.factors, v, case)
            v = v - (step if size_pu < LONGEST_STEP_PU else step * (LONGEST_STEP_PU / size_pu))
            if size_pu < TOLERANCE_PU and size_pu < last_pu / 3:
                return v
            serves, last_pu = size_pu < SLOW * last_pu, size_pu
        track.slopes = None
        return None

    def _creep(self, v: Array, case: Case) -> Array:
        """Slow but sure, at a jump in a load's curve or past the point of collapse: each load acts as an impedance."""
        share, last = 0.5, np.zeros(len(case.kva))
        path: list[Array] = []
        for count in range(MOST_CREEPING_STEPS):
            path.append(v)
            if len(path) == CIRCLING_STEPS:
                if self._circles(path):
                    return self._out_of_circle(np.mean(path, axis=0), case)
                path.clear()
            if count % 5 == 0:
                factors = self._equations.factors(case.y, v, case.kva, steepest=0.0)
            step, size_pu = self._step(factors, v, case)
            if size_pu < TOLERANCE_PU / 10:
                return v
            across = self._equations.across(step)
            share = share / 2 if np.vdot(across, last).real < 0 else min(1.2 * share, 1)
            v, last = v - min(share, LONGEST_STEP_PU / size_pu) * step, across
        raise NoPowerFlow("the feeder's power flow has no solution at this load and output: its voltage collapses")

    def _circles(self, path: list[Array]) -> bool:
        """The phases of a load can push each other over the jump in its curve in turn, for ever."""

        def size_pu(change: Array) -> float:
            return abs(self._equations.across(change).view(float)).max(initial=0)

        reach_pu = max(size_pu(v - path[-1]) for v in path)
        return reach_pu < min(WIDEST_CIRCLE_PU, sum(size_pu(b - a) for a, b in pairwise(path)) / 4)

    def _out_of_circle(self, middle: Array, case: Case) -> Array:
        """A solution with those phases on one side of the jump, or else the middle, where each is partway over it."""
        for start in (middle * (1 + side * WIDEST_CIRCLE_PU / 10) for side in (0, 1, -1)):
            if (v := self._follow(Track(case, start), start, case)) is not None:
                return v
        return middle

    def _step(self, factors: Factors, v: Array, case: Case) -> tuple[Array, float]:
        """What to take from the nodes' voltages, and its size."""
        step, size_pu = self._equations.step(factors, case.y, v, case.kva, case.current)
        if not isfinite(size_pu):
            raise InputError("the feeder's power flow cannot be solved: a load or an output is not a finite number")
        return step, size_pu


@kernel
def _distance(a: GivenComplexes, b: GivenComplexes) -> float:
    apart = whole = np.float64(0)
    for branch in range(len(a)):
        apart += (a[branch] - b[branch]).real ** 2 + (a[branch] - b[branch]).imag ** 2
        whole += b[branch].real ** 2 + b[branch].imag ** 2
    return np.sqrt(apart / (whole + 1e-12))
