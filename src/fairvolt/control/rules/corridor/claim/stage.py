"""The claims of one tick. Each sees what those before it have put into the plan, so their order matters."""

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.claim.capping import Capping
from fairvolt.control.rules.corridor.claim.claims import Claims, Lead
from fairvolt.control.rules.corridor.claim.conflict import Conflict
from fairvolt.control.rules.corridor.claim.drift import Drift
from fairvolt.control.rules.corridor.claim.planned import plan_ahead
from fairvolt.control.rules.corridor.claim.recharge import Recharge
from fairvolt.control.rules.corridor.claim.roll_call import RollCall
from fairvolt.control.rules.corridor.claim.spill import Spill
from fairvolt.control.rules.corridor.claim.urgent import (
    Foresight,
    Pressing,
    claim_anew,
    object_to,
    resume,
    take_over,
    void_stale,
)
from fairvolt.control.rules.corridor.claim.values import Claimed
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.plan import GIVEN_UP, SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import GIVEN_UP_S
from fairvolt.control.selection import at_tick, select, which

_PLANNING_TICKS = 4


class Claim(RowState):
    voided_by = ("zone",)

    def __init__(self, lanes: Lanes, terms: Terms, options: Options) -> None:
        count = len(lanes.settings)
        self._options, self._lead = options, Lead(count)
        self._pressing, self._foresight = Pressing(count), Foresight(lanes.settings)
        self._roll_call, self._spill, self._drift = RollCall(lanes, terms), Spill(lanes, terms), Drift(lanes, terms)
        self._conflict, self._capping = Conflict(lanes, terms), Capping(lanes, terms)
        self._recharge = Recharge(lanes.settings, options)

    def step(self, view: View, news: News, prior: Prior, needs: Needs, draft: Draft) -> Claimed:
        claims = Claims(needs, draft, self._lead)
        self._lead.forget(prior.leaping)
        if len(at := needs.limits.giving_up):
            draft.timetable.raise_to(draft.plan, at, GIVEN_UP, 1, np.full(len(at), GIVEN_UP_S))
            draft.plan.settle()
        in_conflict = draft.plan.crossed.copy()

        self._claim_present(claims, view, news)
        self._drift.step(claims)
        self._conflict.step(claims, self._capping.holds(claims))
        self._capping.step(claims, self._conflict.torn)
        draft.plan.settle()

        self._object(claims, prior, draft)
        self._plan_ahead(claims, view, draft)
        return Claimed(self._lead.tick, in_conflict, self._conflict.trade.vars)

    def _claim_present(self, claims: Claims, view: View, news: News) -> None:
        resume(claims, view, news)
        self._pressing.step(claims, self._options.raise_gain)
        self._foresight.step(claims)
        take_over(claims)
        self._roll_call.step(claims, news)
        self._spill.step(claims)
        void_stale(claims, view.silent_s)
        claim_anew(claims)

    def _object(self, claims: Claims, prior: Prior, draft: Draft) -> None:
        """What a bus can bear shows better and better as an unplanned change arrives."""
        common = draft.ratio_now()
        arriving = (abs(common - prior.ratio) > SPARE_RATIO) | (prior.calm_s < SILENCE_S)
        if len(at := which(arriving & claims.needs.able)):
            object_to(claims, at, common)
            draft.plan.settle()

    def _plan_ahead(self, claims: Claims, view: View, draft: Draft) -> None:
        if np.count_nonzero(due := at_tick(claims.needs.sensed.age_ticks, _PLANNING_TICKS)):
            draft.timetable.follow_radio(draft.plan, at := select(due))
            plan_ahead(claims, self._options, self._recharge, at, draft.ratio_now(), view.charge_drift)
            draft.plan.settle()
