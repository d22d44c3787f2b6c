"""Returns the batteries toward their target charge, by the common ratio, while no bus needs anything else."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.plan import CHARGE, GUARD, SPARE_RATIO, VALUE
from fairvolt.control.selection import Selection, among, which
from fairvolt.units import Array

LOOKOUT_RATIO = 0.25  # a bus tells what it can bear once the plan comes this near
_MOST_MOVE_PU = 0.008  # any shock comes on top of it, and 0.01 pu further out than without control is harm
_RECHARGE_DEADBAND = 0.02  # of capacity
_RECHARGE_GAIN = 25.0  # a gentler one saves nothing, since the vars for each kWh are the same at any ratio
_CHARGE_FADE_PER_S = 0.0002  # slow enough for rare renewals, and quick enough to fit a frame


class Recharge(RowState):
    def __init__(self, settings: Array, options: Options) -> None:
        self._most = options.most_recharge
        harmless = _MOST_MOVE_PU / settings["zone_swing_pu"].clip(1e-6)
        # A whole level, since a claim is rounded up to one.
        self._harmless = VALUE[VALUE.searchsorted(harmless, "right") - 1].clip(VALUE[VALUE > 0].min())

    def push(self, claims: Claims, at: Selection, side: int, drift: Array, far: Array) -> Array:
        """The battery furthest from its target asks for a gentle push, while the opposite ones are nearer theirs."""
        plan, timetable, wanted = claims.plan, claims.timetable, np.full(len(far), -np.inf, np.float32)
        if not len(rows := which(drifted := drift > _RECHARGE_DEADBAND)):
            return wanted
        lanes, drift, fade = among(at, drifted), drift[rows], _CHARGE_FADE_PER_S
        news = drift > timetable.left(plan, lanes, CHARGE + side, fade)
        timetable.raise_to(plan, lanes[news], CHARGE + side, fade, drift[news] + _RECHARGE_DEADBAND / 2)
        lead = drift - timetable.left(plan, lanes, CHARGE + 1 - side, fade) - _RECHARGE_DEADBAND
        reached = claims.needs.helped(lanes, side)
        most = np.minimum(self._most, claims.needs.limits.most[lanes, side, GUARD] / 2)
        push = np.minimum(np.minimum(_RECHARGE_GAIN * lead, most), reached + LOOKOUT_RATIO / 2)
        free = (push > 2 * SPARE_RATIO) & (VALUE.take(plan.levels[lanes, 1 - side, GUARD, far[rows]]) <= 0)
        wanted[rows[free]] = np.minimum(push, self._harmless[lanes])[free]
        return wanted
