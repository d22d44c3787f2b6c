"""A lane's own ratio: the common one as far as it can bear it, or its curve, and its droop on top."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import Floats, array_of, inlined, kernel, maximum, minimum, tiles, where, width
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.act.droop import Conduct, Droop
from fairvolt.control.rules.corridor.act.own_reach import OwnReach
from fairvolt.control.rules.corridor.act.reflex import Reflex
from fairvolt.control.rules.corridor.act.values import Action, Effort
from fairvolt.control.rules.corridor.act.withholding import Withholding
from fairvolt.control.rules.corridor.agree.values import Agreed
from fairvolt.control.rules.corridor.claim.values import Claimed
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.regulators.values import Limits
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, SLIDE_POLL_S
from fairvolt.control.view import LaneView
from fairvolt.signals import Why
from fairvolt.units import BATTERY, Array

_SPILL_PER_VARS = 0.7  # in a trade. By the zone's swing it is 1, but only one branch spills
_OUTBIDS_PU, _OUTBIDS_S = 0.051, 2.0

_Whys = Annotated[Array, array_of(np.uint8)]


class Act(LaneState):
    _effort: Effort
    _action: Action
    _conduct: Conduct
    _withholding: Withholding
    _droop: Droop
    _reflex: Reflex
    _own_reach: OwnReach

    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        super().__init__(len(settings := lanes.settings))
        self._withholding.start(settings)
        self._droop.start(settings, terms)
        self._reflex.start(settings)
        self._own_reach.start(settings)
        swing_pu = settings["swing_pu"]
        self._action.table.spill_per_vars = _SPILL_PER_VARS * np.minimum(swing_pu[:, 1] / swing_pu[:, 0], 1)
        self._action.table.is_battery = settings["kind"] == BATTERY

    def effort(self) -> Effort:
        self._take_effort()
        return self._effort

    @kernel
    def _take_effort(self) -> None:
        for tile in range(tiles(self)):
            for i in range(width(self, tile)):
                self[tile, i]._hand_on_effort()

    @inlined
    def _hand_on_effort(self) -> None:
        self._effort.applied, self._effort.push = self._droop.applied, self._droop.push
        self._effort.reflex, self._effort.vain_reflex = self._conduct.reflex, self._reflex.in_vain()
        self._effort.freeing_push = self._droop.freeing_push

    def step(self, view: LaneView, needs: Needs, claimed: Claimed, agreed: Agreed) -> tuple[Array, Array, Action]:
        """The `Decision`'s ratio and why, and the rest."""
        ratio, why = np.empty(len(self), np.float32), np.empty(len(self), np.uint8)
        self._step(view, needs, claimed, agreed, ratio, why)
        return ratio, why, self._action

    @kernel
    def _step(self, view: LaneView, needs: Needs, claimed: Claimed, agreed: Agreed, ratio: Floats, why: _Whys) -> None:
        for tile in range(tiles(self)):
            lanes, any_leeway, any_reflex = range(width(self, tile)), False, False
            for i in lanes:
                self[tile, i]._choose_conduct(needs.at((tile, i)), claimed[tile, i], agreed[tile, i])
                any_leeway |= needs.limits[tile, i].has_leeway
                any_reflex |= self[tile, i]._reflex.is_stirred(needs.at((tile, i)))
            if any_leeway:
                for i in lanes:
                    self[tile, i]._withhold(needs.limits[tile, i])
            if any_reflex:
                for i in lanes:
                    self[tile, i]._add_reflex(view[tile, i], needs.at((tile, i)))
            for i in lanes:
                if view[tile, i].scale > 1:
                    self[tile, i]._keep_to_own_room(view[tile, i], needs.limits[tile, i])
            self._droop.step_tile(tile, needs.voltage, view, self._conduct)
            for i in lanes:
                lane = self[tile, i]
                lane._hand_on(view[tile, i], needs.limits[tile, i], claimed[tile, i], agreed[tile, i])
                is_moot = _is_moot(view[tile, i], needs.at((tile, i)))
                ratio[lane.row] = own = where(is_moot, lane._conduct.common, lane._droop.ratio)
                why[lane.row] = _why(view[tile, i], needs.sensed[tile, i].doubted, agreed[tile, i], own)

    @inlined
    def _choose_conduct(self, needs: Needs, claimed: Claimed, agreed: Agreed) -> None:
        self._conduct.common, self._conduct.reflex = agreed.ratio, 0.0
        self._conduct.given_up, self._conduct.spills_first = needs.limits.given_up, needs.limits.spills_first
        self._conduct.in_conflict, self._conduct.most_absorbed = claimed.in_conflict, needs.limits.most_absorbed
        # Where caps have closed a split, a bus at the limit outbids them at once. To droop too would only be unfair.
        outbids = needs.prior.at_odds & ~claimed.in_conflict & (needs.own.longest_out_s() < _OUTBIDS_S)
        self._conduct.pressed_pu = maximum(needs.own.pressed_pu, where(outbids, _OUTBIDS_PU, 0.0))

    @inlined
    def _withhold(self, limits: Limits) -> None:
        if limits.has_leeway:
            self._conduct.common = self._withholding.step(self._conduct.common, limits.leeway)

    @inlined
    def _add_reflex(self, view: LaneView, needs: Needs) -> None:
        self._conduct.reflex = self._reflex.step(view, needs)
        if self._reflex.spares_sun(needs):
            self._conduct.most_absorbed = minimum(self._conduct.most_absorbed, 1)

    @inlined
    def _keep_to_own_room(self, view: LaneView, limits: Limits) -> None:
        self._conduct.common = self._own_reach.borne(self._conduct.common, view, limits.heeded)
        self._conduct.reflex = self._own_reach.borne(self._conduct.reflex, view, limits.heeded)

    @inlined
    def _hand_on(self, view: LaneView, limits: Limits, claimed: Claimed, agreed: Agreed) -> None:
        self._action.table.has_own_spill, self._action.table.spill = limits.given_up, self._droop.local.spill
        self._action.table.traded, self._action.table.lean = claimed.traded, agreed.lean
        self._action.acting = (self._droop.ratio != 0) | limits.given_up | view.relieves
        self._action.at_edge = limits.heeded.worst_pu() > EDGE_PU
        self._action.curve_would_act = self._droop.curve.would_act(limits.heeded)


@inlined
def _is_moot(view: LaneView, needs: Needs) -> bool:
    """Its droop and its reflex answer weather that has passed, and its inverter would keep them for a whole poll."""
    return needs.own.outdated & (needs.voltage.poll_s > SLIDE_POLL_S) & (view.silent_s <= SILENCE_S)


@inlined
def _why(view: LaneView, doubted: bool, agreed: Agreed, ratio: float) -> int:
    why = where(agreed.ratio != 0, Why.FOLLOWING.value, Why.IDLE.value)
    why = where(agreed.leading, Why.LEADING.value, why)
    why = where(agreed.recharging, Why.RECHARGING.value, why)
    why = where(ratio != agreed.ratio, Why.DROOP.value, why)
    why = where(agreed.crossed & (agreed.lean != 0), Why.CONFLICT.value, why)
    why = where(doubted, Why.DOUBTED.value, why)
    return where((view.silent_s > SILENCE_S) & (ratio != 0), Why.FALLBACK.value, why)
