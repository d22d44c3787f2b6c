"""A lane's own ratio: the common one as far as it can bear it, or its curve, and its droop on top."""

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.act.droop import Conduct, Droop
from fairvolt.control.rules.corridor.act.reflex import Reflex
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
_OUTBIDS_PU, _OUTBIDS_S = 0.051, 2.0


class Act(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        swing_pu = lanes.settings["swing_pu"]
        self._withholding, self._droop = Withholding(lanes.settings), Droop(lanes, terms)
        self._reflex = Reflex(lanes.settings)
        self._spill_per_vars = _SPILL_PER_VARS * np.minimum(swing_pu[:, 1] / swing_pu[:, 0], 1)
        self._is_battery = lanes.settings["kind"] == BATTERY

    def effort(self) -> Effort:
        return Effort(self._droop.applied.copy(), self._droop.push.copy(), self._reflex.in_vain())

    def step(self, view: View, needs: Needs, claimed: Claimed, agreed: Agreed) -> Action:
        voltage, limits = needs.voltage, needs.limits
        base = agreed.ratio if limits.leeway is None else self._withholding.step(agreed.ratio, limits.leeway)
        reflex, most_absorbed = self._reflex.step(view, needs), limits.most_absorbed
        if reflex is not None and len(at := self._reflex.spares_sun(needs)):
            most_absorbed = most_absorbed.copy()
            most_absorbed[at] = np.minimum(most_absorbed[at], 1)
        conduct = Conduct(
            pressed_pu=_pressed_pu(needs, claimed),
            on_curve=limits.given_up,
            spills_first=limits.spills_first,
            in_conflict=claimed.in_conflict,
            most_absorbed=most_absorbed,
            reflex=reflex,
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


def _pressed_pu(needs: Needs, claimed: Claimed) -> Array:
    """Where caps have closed a split, a bus at the limit outbids them at once. To droop too would only be unfair."""
    if not np.count_nonzero(closed := needs.prior.at_odds & ~claimed.in_conflict):
        return needs.pressed_pu
    return np.maximum(needs.pressed_pu, np.float32(_OUTBIDS_PU) * (closed & (needs.out_s.max(axis=1) < _OUTBIDS_S)))


def _why(view: View, doubted: Array, agreed: Agreed, ratio: Array) -> Array:
    why = (agreed.ratio != 0) * np.uint8(Why.FOLLOWING)
    why[agreed.leading] = Why.LEADING
    why[agreed.recharging] = Why.RECHARGING
    why[ratio != agreed.ratio] = Why.DROOP
    why[agreed.crossed & (agreed.lean != 0)] = Why.CONFLICT
    why[doubted] = Why.DOUBTED
    why[(view.silent_s > SILENCE_S) & (ratio != 0)] = Why.FALLBACK
    return why
