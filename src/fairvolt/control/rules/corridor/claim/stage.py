"""The claims of one tick. Each sees what those before it have put into the plan, so their order matters."""

from fairvolt.compiled import Flag, compiled, inlined, kernel, tiles, width
from fairvolt.control.batch.few import NONE, lane_if, next_of
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.mesh.sending import Links
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.claim.capping import Capping
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.claim.conflict import Conflict
from fairvolt.control.rules.corridor.claim.drift import Drift
from fairvolt.control.rules.corridor.claim.planned import Planning
from fairvolt.control.rules.corridor.claim.roll_call import RollCall, Unheard
from fairvolt.control.rules.corridor.claim.spill import Spill
from fairvolt.control.rules.corridor.claim.trial import Trial
from fairvolt.control.rules.corridor.claim.urgent import (
    Foresight,
    Pressing,
    claim_anew,
    is_pressed,
    is_pushed_toward_limit,
    keep_freed_vars,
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
from fairvolt.control.rules.corridor.thresholds import GIVEN_UP_S, LAPSE_S
from fairvolt.control.sensing.reading import HIGH, LOW
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S

_PLANNING_TICKS = 4


class Claim(LaneState):
    voided_by = ("zone",)

    claimed: Claimed
    _pressing: Pressing
    _foresight: Foresight
    _roll_call: RollCall
    _trial: Trial
    _spill: Spill
    _drift: Drift
    _planning: Planning
    _capping: Capping
    _conflict: Conflict
    # In this tick.
    _stirred: Flag  # it may have cause to claim the present
    _is_busy: Flag  # or any other claim that `_open` makes
    _surveyed: Flag  # a conflict
    _plans: Flag
    _bids: Flag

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
        given = view, news, needs, draft, self._roll_call.links, self._roll_call.unheard
        if self._step(*given, False):
            self._conflict.weigh()
            self._step(*given, True)
        return self.claimed

    @kernel
    def _step(
        self, view: LaneView, news: News, needs: Needs, draft: Draft, links: Links, unheard: Unheard, weighed: bool
    ) -> bool:
        """A tile with a conflict waits until that is `weighed`. Says whether there is one."""
        any_waits = False
        for tile in range(tiles(self)):
            if not weighed:
                self._open(tile, view, news, needs, draft, links, unheard)
            waits = False
            for i in range(width(self, tile)):
                waits |= self[tile, i]._surveyed
            if waits == weighed:
                self._close(tile, view, needs, draft)
            any_waits |= waits
        return any_waits

    @compiled
    def _open(
        self, tile: int, view: LaneView, news: News, needs: Needs, draft: Draft, links: Links, unheard: Unheard
    ) -> None:
        lanes, few, any_samples = range(width(self, tile)), NONE, False
        for i in lanes:
            few |= lane_if(needs.prior[tile, i].leaping | needs.limits[tile, i].giving_up, i)
            any_samples |= self[tile, i]._drift.watch(needs.at((tile, i)))
        while few:
            i, few = next_of(few)
            self[tile, i]._begin(needs.at((tile, i)), draft[tile, i])
        if any_samples:
            for i in lanes:
                self[tile, i]._drift.sample(self._claims_at((tile, i), needs, draft))
        for i in lanes:
            self[tile, i]._watch(self._claims_at((tile, i), needs, draft), view[tile, i])
        for i in lanes:
            few |= lane_if(self[tile, i]._is_busy, i)
        while few:
            i, few = next_of(few)
            lane, claims = self[tile, i], self._claims_at((tile, i), needs, draft)
            if lane._stirred or lane._spill.is_leased(claims):
                lane._claim_present(claims, view[tile, i], news, links, unheard)
            claim_anew(claims)
            if lane._drift.is_seen():
                lane._drift.step(claims)
            lane._survey(claims)

    @compiled
    def _close(self, tile: int, view: LaneView, needs: Needs, draft: Draft) -> None:
        lanes, few, any_plans = range(width(self, tile)), NONE, False
        for i in lanes:
            claims = self._claims_at((tile, i), needs, draft)
            few |= lane_if(self[tile, i]._may_take_sides(claims) | _has_cause_to_object(claims, draft[tile, i]), i)
            any_plans |= _is_due_to_plan(claims.needs)
        while few:
            i, few = next_of(few)
            claims = self._claims_at((tile, i), needs, draft)
            self[tile, i]._take_sides(claims)
            draft[tile, i].settle()
            if _has_cause_to_object(claims, draft[tile, i]):
                object_to(claims, draft[tile, i].ratio_now())
                draft[tile, i].settle()
        if any_plans:
            self._plan(tile, view, needs, draft)

    @inlined
    def _plan(self, tile: int, view: LaneView, needs: Needs, draft: Draft) -> None:
        lanes, few = range(width(self, tile)), NONE
        for i in lanes:
            few |= lane_if(self[tile, i]._begin_planning(self._claims_at((tile, i), needs, draft)), i)
        while few:
            i, few = next_of(few)
            draft[tile, i].timetable.tell_of_slow_radio(draft[tile, i].plan)
        for i in lanes:
            self[tile, i]._planning.look_ahead(draft[tile, i].plan)
        for side in range(2):
            self._plan_ahead(tile, side, view, needs, draft)
        for i in lanes:
            few |= lane_if(draft[tile, i].plan.is_unsettled(), i)
        while few:
            i, few = next_of(few)
            draft[tile, i].settle()

    @inlined
    def _plan_ahead(self, tile: int, side: int, view: LaneView, needs: Needs, draft: Draft) -> None:
        lanes, few, any_bids = range(width(self, tile)), NONE, False
        for i in lanes:
            few |= lane_if(self[tile, i]._planning.begin(side, view[tile, i].charge_drift) & self[tile, i]._plans, i)
        while few:
            i, few = next_of(few)
            self[tile, i]._planning.recharge(self._claims_at((tile, i), needs, draft), side, view[tile, i].charge_drift)
        for i in lanes:
            any_bids |= self[tile, i]._consider(self._claims_at((tile, i), needs, draft), side, draft[tile, i])
        if not any_bids:
            return
        for i in lanes:
            self[tile, i]._planning.weigh(self._claims_at((tile, i), needs, draft), side)
        for i in lanes:
            few |= lane_if(self[tile, i]._bids & self[tile, i]._planning.has_need(), i)
        while few:
            i, few = next_of(few)
            self[tile, i]._planning.claim(self._claims_at((tile, i), needs, draft), side)

    @inlined
    def _claims_at(self, place: tuple[int, int], needs: Needs, draft: Draft) -> Claims:
        return Claims(
            needs.at(place), draft.plan[place], draft.timetable[place], draft.caps[place], self.claimed[place]
        )

    @inlined
    def _begin(self, needs: Needs, draft: Draft) -> None:
        if needs.prior.leaping:
            self.claimed.led_tick[0] = self.claimed.led_tick[1] = NEVER
        if needs.limits.giving_up:
            draft.timetable.raise_to(draft.plan, GIVEN_UP, TICK_S, GIVEN_UP_S)
            draft.settle()

    @inlined
    def _watch(self, claims: Claims, view: LaneView) -> None:
        self.claimed.in_conflict = claims.plan.crossed
        self._foresight.watch(claims)
        strained = self._spill.watch(claims) | is_pressed(claims, LOW) | is_pressed(claims, HIGH)
        strained |= self._trial.watch(claims)
        shaken = (claims.needs.sensed.since_shock_s < LAPSE_S) | (claims.needs.effort.vain_reflex > 0)
        shaken |= claims.needs.effort.freeing_push > 0
        self._stirred = strained | shaken | view.resuming | (view.silent_s > LAPSE_S)
        is_busy = self._stirred | self._spill.may_be_leased(claims) | claims.needs.own.able & claims.plan.is_voided()
        self._is_busy, self._surveyed = is_busy | self._drift.is_seen() | self._conflict.is_open(claims), False

    @compiled
    def _claim_present(self, claims: Claims, view: LaneView, news: News, links: Links, unheard: Unheard) -> None:
        if view.resuming:
            resume(claims, news, view.held_ratio)
        self._pressing.step(claims)
        self._foresight.step(claims)
        take_over(claims)
        keep_freed_vars(claims)
        self._roll_call.step(claims, news, links, unheard)
        self._trial.step(claims)
        self._spill.step(claims)
        void_stale(claims, view.silent_s)

    @inlined
    def _survey(self, claims: Claims) -> None:
        self._surveyed = self._conflict.is_open(claims)
        if self._surveyed:
            self._conflict.survey(claims, self._capping)

    @inlined
    def _may_take_sides(self, claims: Claims) -> bool:
        return self._conflict.is_open(claims) | self._capping.is_busy(claims) | claims.plan.is_unsettled()

    @inlined
    def _take_sides(self, claims: Claims) -> None:
        if self._conflict.is_open(claims):
            self._conflict.lean(claims)
            self.claimed.traded = self._conflict.trade.vars
        self._capping.step(claims, self._conflict.torn)

    @inlined
    def _begin_planning(self, claims: Claims) -> bool:
        """Says whether it has a slow radio to tell of."""
        due = _is_due_to_plan(claims.needs)
        is_slow = due and claims.timetable.follow_radio(claims.plan)
        self._plans = due & claims.needs.own.able
        self._planning.find_horizon(claims.timetable)
        return is_slow

    @inlined
    def _consider(self, claims: Claims, side: int, draft: Draft) -> bool:
        self._bids = self._plans & self._planning.consider(claims, side, draft.ratio_now())
        return self._bids


@inlined
def _is_due_to_plan(needs: Needs) -> bool:
    return needs.sensed.age_ticks % _PLANNING_TICKS == 0


@inlined
def _has_cause_to_object(claims: Claims, draft: Draft) -> bool:
    """What a bus can bear shows better and better as an unplanned change arrives."""
    needs, common = claims.needs, draft.ratio_now()
    is_unplanned = (abs(common - needs.prior.ratio) > SPARE_RATIO) | (needs.prior.calm_s < SILENCE_S)
    return needs.own.able & is_unplanned & is_pushed_toward_limit(needs, common)
