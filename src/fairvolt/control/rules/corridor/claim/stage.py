"""The claims of one tick. Each sees what those before it have put into the plan, so their order matters."""

from fairvolt.compiled import inlined, kernel
from fairvolt.control.droop import SILENCE_S
from fairvolt.control.rows import LaneState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.claim.capping import Capping
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.claim.conflict import Conflict
from fairvolt.control.rules.corridor.claim.drift import Drift
from fairvolt.control.rules.corridor.claim.planned import Planning
from fairvolt.control.rules.corridor.claim.roll_call import RollCall, Unheard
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
from fairvolt.control.rules.corridor.plan import GIVEN_UP, NEVER, SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import GIVEN_UP_S
from fairvolt.control.sending import Links
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S

_PLANNING_TICKS = 4


class Claim(LaneState):
    voided_by = ("zone",)

    claimed: Claimed
    _pressing: Pressing
    _foresight: Foresight
    _roll_call: RollCall
    _spill: Spill
    _drift: Drift
    _planning: Planning
    _capping: Capping
    _conflict: Conflict

    def __init__(self, lanes: Lanes, terms: Terms, options: Options) -> None:
        super().__init__(len(settings := lanes.settings))
        self.claimed.led_tick = NEVER
        self._pressing.start(options.raise_gain)
        self._foresight.start(settings)
        self._roll_call.start(lanes, terms)
        self._planning.start(settings, options)
        for part in (self._spill, self._drift, self._capping, self._conflict):
            part.start(settings, terms)

    def step(self, view: LaneView, news: News, needs: Needs, draft: Draft) -> Claimed:
        if self._open(view, news, needs, draft, self._roll_call.links, self._roll_call.unheard):
            self._conflict.weigh()
        self._close(view, needs, draft)
        return self.claimed

    @kernel
    def _open(self, view: LaneView, news: News, needs: Needs, draft: Draft, links: Links, unheard: Unheard) -> bool:
        """Says whether any lane is in a conflict."""
        in_conflict = False
        for row in range(len(self)):
            lane = self[row]
            claims = lane._claims(needs.at(row), draft[row])
            lane._begin(claims)
            lane._claim_present(claims, view[row], news, links, unheard)
            lane._drift.step(claims)
            if lane._conflict.is_open(claims):
                lane._conflict.survey(claims, lane._capping)
                in_conflict = True
        return in_conflict

    @kernel
    def _close(self, view: LaneView, needs: Needs, draft: Draft) -> None:
        for row in range(len(self)):
            lane = self[row]
            claims = lane._claims(needs.at(row), draft[row])
            lane._take_sides(claims)
            if claims.needs.own.able:
                _object(claims, draft[row])
            if claims.needs.sensed.age_ticks % _PLANNING_TICKS == 0:
                lane._plan_ahead(claims, view[row], draft[row])

    @inlined
    def _claims(self, needs: Needs, draft: Draft) -> Claims:
        return Claims(needs, draft.plan, draft.timetable, draft.caps, self.claimed)

    @inlined
    def _begin(self, claims: Claims) -> None:
        if claims.needs.prior.leaping:
            self.claimed.led_tick[0] = self.claimed.led_tick[1] = NEVER
        if claims.needs.limits.giving_up:
            claims.timetable.raise_to(claims.plan, GIVEN_UP, TICK_S, GIVEN_UP_S)
            claims.plan.settle()
        self.claimed.in_conflict = claims.plan.crossed

    @inlined
    def _claim_present(self, claims: Claims, view: LaneView, news: News, links: Links, unheard: Unheard) -> None:
        if view.resuming:
            resume(claims, news, view.held_ratio)
        self._pressing.step(claims)
        self._foresight.step(claims)
        take_over(claims)
        self._roll_call.step(claims, news, links, unheard)
        self._spill.step(claims)
        void_stale(claims, view.silent_s)
        claim_anew(claims)

    @inlined
    def _take_sides(self, claims: Claims) -> None:
        if self._conflict.is_open(claims):
            self._conflict.lean(claims)
            self.claimed.traded = self._conflict.trade.vars
        self._capping.step(claims, self._conflict.torn)
        claims.plan.settle()

    @inlined
    def _plan_ahead(self, claims: Claims, view: LaneView, draft: Draft) -> None:
        claims.timetable.follow_radio(claims.plan)
        if claims.needs.own.able:
            self._planning.step(claims, draft.ratio_now(), view.charge_drift)
        claims.plan.settle()


@inlined
def _object(claims: Claims, draft: Draft) -> None:
    """What a bus can bear shows better and better as an unplanned change arrives."""
    prior, common = claims.needs.prior, draft.ratio_now()
    if abs(common - prior.ratio) > SPARE_RATIO or prior.calm_s < SILENCE_S:
        object_to(claims, common)
        claims.plan.settle()
