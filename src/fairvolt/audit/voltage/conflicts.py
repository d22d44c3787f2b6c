"""The verdict "conflict": which of its buses an unequal dispatch could have eased or brought back."""

import numpy as np

from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.harm.promise import PUSHED_PU
from fairvolt.audit.physics.dispatch import Dispatch
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.whatif import WhatIf
from fairvolt.audit.voltage.overdue import CONFLICT, UNDECIDED, Overdue, Verdict
from fairvolt.units import TICKS_PER_S, Array

CLOSE_PU = 0.005  # to the best dispatch; also what one bus's return may cost another

_EASED_PU, _JUST_IN_PU = 0.0005, 0.002
_SEARCH_EVERY_TICKS = 5 * TICKS_PER_S
_EASIEST, _IN_TURN = 2, 2  # the buses that one search tries to bring back
_OUTWARD = np.array([[-1], [1]])
_UNDECIDED = Verdict(UNDECIDED, True, "the linear program for its conflict has no solution")


class Conflicts:
    """The worst bus must be within CLOSE_PU of the best dispatch, and a bus that can return for less than that must."""

    def __init__(self, plant: Plant) -> None:
        self._plant, self._band_pu = plant, np.array([[plant.low_pu], [plant.high_pu]])
        self._gentle, self._best, self._rescue, self._easing = (Dispatch(plant) for _ in range(4))
        self._tried_at = np.full(len(plant.scenario.buses), -NEVER)
        self._searched: dict[tuple[int, int], tuple[int, Verdict]] = {}  # by the group's first device, and the side

    def verdict(self, case: Overdue, what_if: WhatIf) -> Verdict:
        if case.must_come_back:
            return Verdict(CONFLICT, None)
        v_pu = case.v_pu[what_if.buses]
        excess_pu = _OUTWARD * (v_pu - self._band_pu)  # (low and high, buses), as are the allowances below
        worst_pu, margin_pu = excess_pu.max(), what_if.margin_pu
        stays_in_pu = np.where(excess_pu > 0, np.inf, np.maximum(excess_pu / 2, -margin_pu))
        unharmed_pu = np.where(_OUTWARD * (what_if.bare_pu[what_if.buses] - self._band_pu) > 0, np.inf, PUSHED_PU)
        better_pu = max(-margin_pu, worst_pu - CLOSE_PU)
        gentle_pu, best_pu = (self._limits(np.minimum(each, better_pu)) for each in (stays_in_pu, unharmed_pu))
        for dispatch, limits_pu in ((self._gentle, gentle_pu), (self._best, best_pu)):
            if (better := dispatch.reaches(what_if, limits_pu)) is not False:
                return Verdict(CONFLICT, None) if better else _UNDECIDED
        if (case.owed_since[case.buses] >= 0).any():
            return Verdict(CONFLICT, True)
        key = int(case.stretch.groups.first[case.group]), case.side
        if case.tick - self._searched.get(key, (-NEVER,))[0] >= _SEARCH_EVERY_TICKS:
            ceiling_pu = np.inf
            if self._pays_for_another(what_if, excess_pu, unharmed_pu):
                # Return upon return would lead away from the best dispatch, and then no state would be right.
                ceiling_pu = better_pu + max(self._best.floor_pu(what_if, best_pu), 0) + CLOSE_PU
            allowed_pu = np.minimum(stays_in_pu, np.minimum(np.maximum(excess_pu, 0) + CLOSE_PU, ceiling_pu))
            self._searched[key] = case.tick, self._one_that_could_return(case, what_if, allowed_pu)
        tick, verdict = self._searched[key]
        return verdict if tick == case.tick else Verdict(CONFLICT, True)

    def _pays_for_another(self, what_if: WhatIf, excess_pu: Array, unharmed_pu: Array) -> bool:
        """Whether the worst bus could be eased, but only at the cost of one that is just in band."""

        def eased(allowed_pu: Array) -> bool | None:
            return self._easing.reaches(what_if, self._limits(np.minimum(allowed_pu, excess_pu.max() - _EASED_PU)))

        as_safe_pu = np.where(excess_pu > 0, np.inf, np.maximum(excess_pu + _EASED_PU / 5, -_JUST_IN_PU))
        return bool(eased(unharmed_pu)) and not eased(as_safe_pu)

    def _one_that_could_return(self, case: Overdue, what_if: WhatIf, allowed_pu: Array) -> Verdict:
        """A hopeless bus excuses no other. All are tried together, then the easiest alone, and the rest in turn."""
        edge, places = int(case.side < 0), what_if.buses.searchsorted(case.buses)
        need_pu = abs(case.v_pu[case.buses] - self._band_pu[edge]) + what_if.margin_pu
        gain_pu = (case.side * (what_if.corners_pu[:, places] - case.v_pu[case.buses])).max(axis=0)
        hopeful = np.flatnonzero(gain_pu >= need_pu)
        hopeful = hopeful[np.argsort(need_pu[hopeful] / gain_pu[hopeful])]
        rest = hopeful[_EASIEST:]
        in_turn = rest[np.argsort(self._tried_at[case.buses[rest]], kind="stable")[:_IN_TURN]]
        alone = np.r_[hopeful[:_EASIEST], in_turn]
        self._tried_at[case.buses[alone]] = case.tick
        for tried in [hopeful] * (len(hopeful) > 1) + [*alone[:, None]]:
            asked_pu = allowed_pu.copy()
            asked_pu[edge, places[tried]] = -what_if.margin_pu
            if returns := self._rescue.reaches(what_if, self._limits(asked_pu)):
                return Verdict(CONFLICT, None, owed=case.buses[np.sort(tried)])
            if returns is None and len(tried) == 1:
                return _UNDECIDED
        return Verdict(CONFLICT, True)

    def _limits(self, allowed_pu: Array) -> Array:
        """From how far past each edge of the band each bus may be."""
        return self._band_pu + _OUTWARD * allowed_pu
