"""Returns the batteries toward their target charge, by the common ratio, while no bus needs anything else."""

import numpy as np

from fairvolt.compiled import F32, compiled, inlined, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.plan import CHARGE, GUARD, SPARE_RATIO, VALUE
from fairvolt.units import TICK_S, Array

LOOKOUT_RATIO = 0.25  # a bus tells what it can bear once the plan comes this near
_MOST_MOVE_PU = 0.008  # any shock comes on top of it, and 0.01 pu further out than without control is harm
_RECHARGE_DEADBAND = 0.02  # of capacity
_RECHARGE_GAIN = 25.0  # a gentler one saves nothing, since the vars for each kWh are the same at any ratio
_CHARGE_FADE_PER_S = 0.0002  # slow enough for rare renewals, and quick enough to fit a frame


@inlined
def is_off_target(drift: float) -> bool:
    return drift > _RECHARGE_DEADBAND


class Recharge(LaneState):
    _most: F32
    _harmless: F32

    def start(self, settings: Array, options: Options) -> None:
        self._most = options.most_recharge
        harmless = _MOST_MOVE_PU / settings["zone_swing_pu"].clip(1e-6)
        # A whole level, since a claim is rounded up to one.
        self._harmless = VALUE[VALUE.searchsorted(harmless, "right") - 1].clip(VALUE[VALUE > 0].min())

    @compiled
    def push(self, claims: Claims, side: int, drift: float, far: int) -> float:
        """The battery furthest from its target asks for a gentle push, while the opposite ones are nearer theirs."""
        needs, plan, timetable, fade = claims.needs, claims.plan, claims.timetable, _CHARGE_FADE_PER_S * TICK_S
        if drift > timetable.left(plan, CHARGE + side, fade):
            timetable.raise_to(plan, CHARGE + side, fade, drift + _RECHARGE_DEADBAND / 2)
        lead = drift - timetable.left(plan, CHARGE + 1 - side, fade) - _RECHARGE_DEADBAND
        most = minimum(self._most, needs.limits.most[side, GUARD] / 2)
        push = minimum(minimum(_RECHARGE_GAIN * lead, most), needs.helped(side) + LOOKOUT_RATIO / 2)
        free = push > 2 * SPARE_RATIO and plan.need(1 - side, GUARD, far) <= 0
        return minimum(push, self._harmless) if free else -np.inf
