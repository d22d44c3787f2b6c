"""A lane's own ratio: the common one as far as it can bear it, or its curve, and its droop on top."""

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.act.droop import Conduct, Droop
from fairvolt.control.rules.corridor.act.table import Table
from fairvolt.control.rules.corridor.act.values import Action, Effort
from fairvolt.control.rules.corridor.act.withholding import Withholding
from fairvolt.control.rules.corridor.agree.values import Agreed
from fairvolt.control.rules.corridor.claim.values import Claimed
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import EDGE_PU
from fairvolt.signals import Why
from fairvolt.units import BATTERY, Array

_SPILL_PER_VARS = 0.7  # in a trade. By the zone's swing it is 1, but only one branch spills


class Act(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        swing_pu = lanes.settings["swing_pu"]
        self._withholding, self._droop = Withholding(lanes.settings), Droop(lanes, terms)
        self._spill_per_vars = _SPILL_PER_VARS * np.minimum(swing_pu[:, 1] / swing_pu[:, 0], 1)
        self._is_battery = lanes.settings["kind"] == BATTERY

    def effort(self) -> Effort:
        return Effort(self._droop.applied.copy(), self._droop.push.copy())

    def step(self, view: View, needs: Needs, claimed: Claimed, agreed: Agreed) -> Action:
        voltage, limits = needs.voltage, needs.limits
        base = agreed.ratio if limits.leeway is None else self._withholding.step(agreed.ratio, limits.leeway)
        conduct = Conduct(
            pressed_pu=needs.pressed_pu,
            on_curve=limits.given_up,
            spills_first=limits.spills_first,
            in_conflict=claimed.in_conflict,
            most_absorbed=limits.most_absorbed,
        )
        ratio = self._droop.step(voltage, view, base, conduct)
        table = Table(
            spills_first=limits.spills_first,
            light=limits.light,
            traded=claimed.traded,
            lean=agreed.lean,
            spill_per_vars=self._spill_per_vars,
            is_battery=self._is_battery,
        )
        return Action(
            ratio=ratio,
            why=_why(view, needs.sensed.doubted, agreed, ratio),
            table=table,
            acting=(ratio != 0) | limits.given_up,
            at_edge=np.maximum(*voltage.strain_pu.T) > EDGE_PU,
            curve_would_act=self._droop.curve.would_act(voltage),
        )


def _why(view: View, doubted: Array, agreed: Agreed, ratio: Array) -> Array:
    why = (agreed.ratio != 0) * np.uint8(Why.FOLLOWING)
    why[agreed.leading] = Why.LEADING
    why[agreed.recharging] = Why.RECHARGING
    why[ratio != agreed.ratio] = Why.DROOP
    why[agreed.crossed & (agreed.lean != 0)] = Why.CONFLICT
    why[doubted] = Why.DOUBTED
    why[(view.silent_s > SILENCE_S) & (ratio != 0)] = Why.FALLBACK
    return why
