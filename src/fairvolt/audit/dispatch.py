"""The best that any unequal dispatch of a group could do for its buses: a linear program."""

import numpy as np

from fairvolt.audit.whatif import WhatIf
from fairvolt.units import Array

CLOSE_TO_BEST_PU = 0.005

_BUSES_ADDED = 6
_MAX_ROUNDS = 30
_SOLVED_PU = 2e-4


class BestDispatch:
    """Brackets the least excess, which is how far the worst bus lies outside the band; negative if all are inside.

    The program takes in buses as its solution pushes them out, and only for as long as a question is still open.
    """

    def __init__(self, what_if: WhatIf) -> None:
        self._what_if, self._plant = what_if, what_if.plant
        kw, kvar = what_if.commands
        self._bounds = np.column_stack([np.r_[kw[0], kvar[0], -1], np.r_[kw[-1], kvar[-1], 1]]).astype(float)
        self._commands, self._v_pu = np.zeros(2 * len(what_if.rows)), what_if.corners_pu[2]
        self._gradients: dict[int, Array] = {}
        self._rounds = 0
        self._floor_pu = -np.inf
        self.reached_pu = min(self._plant.excess_pu(v_pu) for v_pu in what_if.corners_pu)

    def reaches(self, excess_pu: float) -> bool | None:
        """Whether some dispatch leaves no more than this. None if the program cannot tell."""
        while self.reached_pu > excess_pu:
            if self._floor_pu > excess_pu or self.reached_pu - self._floor_pu < _SOLVED_PU:
                return False
            if self._rounds == _MAX_ROUNDS:
                # Real wires bend, so the last digits may never settle.
                return False if self.reached_pu - self._floor_pu < CLOSE_TO_BEST_PU else None
            if not self._improve():
                return None
        return True

    def _improve(self) -> bool:
        from scipy.optimize import linprog

        what_if, gradients, (low_pu, high_pu) = self._what_if, self._gradients, self._plant.scenario.band_pu
        by_voltage = np.argsort(self._v_pu)
        for place in sorted({*by_voltage[:_BUSES_ADDED], *by_voltage[-_BUSES_ADDED:]} - gradients.keys()):
            per_kw, per_kvar = self._plant.network.sensitivity(what_if.buses[place])
            gradients[place] = np.r_[per_kw[what_if.rows], per_kvar[what_if.rows]]
        # In thousandths of a per unit, which suits the solver's tolerances.
        slopes = 1000 * np.array(list(gradients.values()))
        at_neutral = 1000 * self._v_pu[list(gradients)] - slopes @ self._commands
        best = linprog(
            np.r_[np.zeros(len(self._commands)), 1],
            np.column_stack([np.vstack([-slopes, slopes]), np.full(2 * len(slopes), -1000)]),
            np.r_[at_neutral - 1000 * low_pu, 1000 * high_pu - at_neutral],
            bounds=self._bounds,
        )
        if not best.success:
            return False
        self._rounds += 1
        self._commands, self._floor_pu = best.x[:-1], best.x[-1]
        self._v_pu = what_if.voltages(*self._commands.reshape(2, -1))
        self.reached_pu = min(self.reached_pu, self._plant.excess_pu(self._v_pu))
        return True
