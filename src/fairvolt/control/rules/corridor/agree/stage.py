"""The agreement opens a tick with the neighbors' claims, and closes it after the lane's own."""

from fairvolt.compiled import F32, TILE, Flag, Indices, clip, inlined, kernel, maximum, minimum, tiles, where, width
from fairvolt.control.batch.few import NONE, lane_if, next_of
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.mesh.airtime import is_crowded
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.agree.merge import Merger
from fairvolt.control.rules.corridor.agree.progress import Progress
from fairvolt.control.rules.corridor.agree.values import Agreed, Prior
from fairvolt.control.rules.corridor.claim.values import Claimed
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.plan import (
    ALL_PARTS,
    CHARGE,
    GIVEN_UP,
    LIMIT,
    NEVER,
    NO_PARTS,
    RESET,
    TRADE,
    level,
)
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.speak.values import Spoken
from fairvolt.control.rules.corridor.thresholds import SPILL_NOTICE_TICKS, TRADE_FADE_PER_S
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S, TICKS_PER_S

_AGREEING_RATIO = 0.2
_UNBOUND_S, _NEW_ZONE_HOLD_S = 20.0, 1.5
_HARMLESS_PU = 0.03
_NO_PUSH = level(0.0)


class Agree(LaneState):
    draft: Draft
    prior: Prior
    agreed: Agreed
    _progress: Progress
    _last_ratio: F32
    _crowded: Flag
    _holding_s: F32  # in a new zone, whose plan it has yet to hear

    def __init__(self, lanes: Lanes, terms: Terms, options: Options) -> None:
        super().__init__(len(lanes.settings))
        self.draft.start(lanes, terms, options.period_s)
        self._progress.start(lanes.settings)
        self._crowded, self._merger = is_crowded(lanes.settings), Merger()

    @kernel
    def take_back_claims(self, lanes: Indices) -> None:
        """A switching is felt before it is known. Those claims went by the old swings, or into the wrong zone."""
        for row in lanes:
            self[row]._take_back_claims()

    @inlined
    def _take_back_claims(self) -> None:
        plan, timetable = self.draft.plan, self.draft.timetable
        if plan.slot == NEVER:  # it has changed zone
            self._holding_s = _NEW_ZONE_HOLD_S
        if self._holding_s > 0 or self._progress.is_disturbed(timetable.crossing_s):
            plan.cut_back(self._progress.undisturbed)
        # Needs of buses that have left end once the others can have been renewed, if fairness is not yet due then.
        if (timetable.horizon() - timetable.phase) * timetable.period_s < _UNBOUND_S:
            plan.end_at(timetable.horizon())
        self.draft.settle()
        self._progress.note_unplanned(self.draft.ratio_now() - self._last_ratio)

    def listen(self, view: LaneView, news: News, spoken: Spoken) -> Prior:
        """Moves the plan on to the present, and merges the news into it."""
        self._listen(view, news, spoken, self._merger)
        return self.prior

    @kernel
    def _listen(self, view: LaneView, news: News, spoken: Spoken, merger: Merger) -> None:
        for tile in range(tiles(self)):
            self._keep_time(tile, view, news)
            for i in range(width(self, tile)):
                self[tile, i]._note_prior()
            merger.merge(self.draft, news, tile)
            few = NONE
            for i in range(width(self, tile)):
                few |= lane_if(self[tile, i]._note_merged(merger[0, i], news, spoken[tile, i]), i)
            while few:
                i, few = next_of(few)
                self[tile, i]._take_in(merger[0], news, spoken[tile, i])

    @inlined
    def _keep_time(self, tile: int, view: LaneView, news: News) -> None:
        for i in range(width(self, tile)):
            self.draft.timetable[tile, i].read(view[tile, i].now_s, view[tile, i].silent_s)
        for delivery in news.in_tile(tile):
            self.draft.timetable.clock[tile, news.lane[delivery] % TILE].hear(news.told(delivery).stamp_s)
        few = NONE
        for i in range(width(self, tile)):
            few |= lane_if(self[tile, i]._is_due_to_move(), i)
        while few:
            i, few = next_of(few)
            self[tile, i]._move_on()

    @inlined
    def _is_due_to_move(self) -> bool:
        self.prior.rolled = False
        return self.draft.timetable.is_ahead_of(self.draft.plan) | self.draft.timetable.clock.is_behind()

    @inlined
    def _move_on(self) -> None:
        plan, slot = self.draft.plan, self.draft.plan.slot
        self.draft.timetable.move_on(plan)
        self.prior.rolled = plan.slot != slot

    @inlined
    def _note_prior(self) -> None:
        plan, timetable, progress = self.draft.plan, self.draft.timetable, self._progress
        self.prior.ratio, self.prior.next_ratio = self.draft.keep_pace(), plan.ratio[1]
        self.prior.at_odds, self.prior.leaping = plan.at_odds, timetable.clock.leaping
        self.prior.given_up_s = timetable.left(plan, GIVEN_UP, TICK_S) * ~self.draft.has_trials
        self.prior.trial = self.draft.trial
        self.prior.traded = timetable.left(plan, TRADE, TRADE_FADE_PER_S * TICK_S)
        self.prior.reached, self.prior.lasting = progress.reached, progress.lasting
        self.prior.fallen, self.prior.calm_s = progress.fallen, progress.calm_s

    @inlined
    def _note_merged(self, merger: Merger, news: News, spoken: Spoken) -> bool:
        """Says whether it has more to `_take_in`."""
        self.prior.laggard_age_ticks, self.prior.lacking = merger.laggard_s * TICKS_PER_S, ALL_PARTS
        for side in range(2):
            self.prior.since_reset_s[side] = (self.draft.timetable.tick - self.draft.plan.marks[RESET + side]) * TICK_S
        self.draft.plan.open_to_claims()
        self.draft.caps.open_to_claims()
        return news.has_reached(self.row) & (self.draft.plan.is_unsettled() | spoken.unsaid)

    @inlined
    def _take_in(self, merger: Merger, news: News, spoken: Spoken) -> None:
        self.draft.settle()
        if self._crowded & spoken.unsaid:
            self.prior.lacking = merger.uncarried(self.draft, news)

    def step(self, view: LaneView, needs: Needs, claimed: Claimed) -> Agreed:
        self._step(view, needs, claimed)
        return self.agreed

    @kernel
    def _step(self, view: LaneView, needs: Needs, claimed: Claimed) -> None:
        for tile in range(tiles(self)):
            few = NONE
            for i in range(width(self, tile)):
                self[tile, i]._read_plan(needs.at((tile, i)), claimed[tile, i])
                few |= lane_if(self[tile, i]._must_look_closer(view[tile, i]), i)
            while few:
                i, few = next_of(few)
                self[tile, i]._look_closer(view[tile, i], needs.at((tile, i)))

    @inlined
    def _read_plan(self, needs: Needs, claimed: Claimed) -> None:
        plan, timetable = self.draft.plan, self.draft.timetable
        common = self.draft.ratio_now()
        unplanned = common - self.prior.ratio
        self._progress.follow(common, unplanned, needs.effort.reflex, timetable.crossing_s, needs.voltage)
        # A withdrawn spill ends a moment later, at once for all that have heard by then.
        on_notice = (common <= -1) & (timetable.tick < plan.marks[RESET + HIGH] + SPILL_NOTICE_TICKS)
        ratio = where(on_notice, minimum(common, self._last_ratio), self._held(common, needs))
        self.agreed.ratio = self._last_ratio = ratio
        led_tick = where(ratio > 0, claimed.led_tick[LOW], claimed.led_tick[HIGH])
        self.agreed.leading = (ratio != 0) & (timetable.tick - led_tick < 2 * TICKS_PER_S * timetable.period_s)
        low_mark, high_mark = plan.marks[CHARGE + LOW], plan.marks[CHARGE + HIGH]
        self.agreed.recharging = (ratio > 0) & (low_mark > high_mark) | (ratio < 0) & (high_mark > low_mark)
        soon = (plan.ratio[2] != 0) & ((1 - timetable.phase) * timetable.period_s < SILENCE_S)
        walled_in = (plan.next_guard[LOW] > 0) & (plan.next_guard[HIGH] > 0)
        self.agreed.acting = (plan.ratio[0] != 0) | (plan.ratio[1] != 0) | plan.at_odds | soon | walled_in
        self.agreed.lean, self.agreed.crossed, self.agreed.active = plan.lean, plan.crossed, plan.active
        self.agreed.telling, self.agreed.urgent, self.agreed.raised = plan.untold, plan.urgent, NO_PARTS
        plan.note_told()

    @inlined
    def _held(self, common: float, needs: Needs) -> float:
        """It keeps up what it did before the switching, unless its zone or its bus goes the other way."""
        self._holding_s, before = maximum(self._holding_s - TICK_S, 0), self._progress.undisturbed
        kept = clip(self._last_ratio, minimum(before, 0), maximum(before, 0))
        helps = kept * (1 - needs.voltage.smooth_pu) > -_HARMLESS_PU
        return where((self._holding_s > 0) & helps & (common * kept >= 0) & (abs(common) < abs(kept)), kept, common)

    @inlined
    def _must_look_closer(self, view: LaneView) -> bool:
        has_claimed = self.draft.plan.is_claimed | self.draft.caps.is_claimed
        return self.agreed.recharging | self._crowded & has_claimed | view.resuming

    @inlined
    def _look_closer(self, view: LaneView, needs: Needs) -> None:
        """All that depends on the levels, which lie apart from those of other lanes, or that is rare."""
        plan, agreed = self.draft.plan, self.agreed
        if agreed.recharging:
            self.agreed.recharging = plan.levels[agreed.ratio < 0, LIMIT, 1] < _NO_PUSH
        if self._crowded:
            self.agreed.raised = plan.claimed_parts() | self.draft.caps.claimed_parts()
        if view.resuming:
            self._trust_output(view.held_ratio, needs)

    @inlined
    def _trust_output(self, held_ratio: float, needs: Needs) -> None:
        """After a restart, its output shows what the others are doing, and a first plan that agrees is no change.

        After a shock the zone may have reversed meanwhile, and to count from that output would spill sun.
        """
        calm = needs.sensed.knows_no_shock() and needs.voltage.worst_pu() < BAND_PU
        if needs.sensed.seen_ticks == 1 or (calm and abs(self.draft.ratio_now() - held_ratio) < _AGREEING_RATIO):
            self._progress.resume(held_ratio)
