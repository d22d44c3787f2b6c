"""The agreement opens a tick with the neighbors' claims, and closes it after the lane's own."""

import numpy as np

from fairvolt.control.airtime import is_crowded
from fairvolt.control.droop import SILENCE_S
from fairvolt.control.reading import BAND_PU, HIGH, LOW
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.agree.draft import Draft
from fairvolt.control.rules.corridor.agree.progress import Progress
from fairvolt.control.rules.corridor.agree.values import Agreed, Prior
from fairvolt.control.rules.corridor.claim.values import Claimed
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.plan import (
    CHARGE,
    GIVEN_UP,
    GUARD,
    KNOTS,
    LIMIT,
    MARKS,
    NEVER,
    RESET,
    TRADE,
    VALUE,
    parts,
)
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import SPILL_NOTICE_TICKS, TRADE_FADE_PER_S
from fairvolt.control.selection import ALL, select, which
from fairvolt.units import TICKS_PER_S, Array

_MARK_LIFE_TICKS = 120 * TICKS_PER_S
_AGREEING_RATIO = 0.2


class Agree(RowState):
    voided_by = ("zone",)

    def __init__(self, lanes: Lanes, terms: Terms, options: Options) -> None:
        self.draft = Draft(lanes, terms, options.period_s)
        self._progress = Progress(lanes.settings)
        self._last_ratio = np.zeros(len(lanes.settings), np.float32)
        self._any_crowded = bool(is_crowded(lanes.settings).any())
        self._unclaimed: tuple[Array, ...] = ()  # the levels, marks and caps before this tick's claims

    def listen(self, view: View, news: News) -> Prior:
        """Moves the plan on to the present, and merges the news into it."""
        plan, timetable, progress = self.draft.plan, self.draft.timetable, self._progress
        slot = plan.slot.copy()
        leaping = timetable.step(plan, view.now_s, news.lane, news.stamp_s, view.silent_s)
        ratio, next_ratio, at_odds = self.draft.keep_pace(), plan.ratio[:, 1].copy(), plan.at_odds.copy()
        given_up_s = timetable.left(plan, ALL, GIVEN_UP, 1)
        traded = timetable.left(plan, ALL, TRADE, TRADE_FADE_PER_S)
        correcting, frame_age_ticks, lacking = self._merge(news) if len(news.lane) else (news.lane, news.lane, None)
        if self._any_crowded:
            self._unclaimed = plan.levels.copy(), plan.marks.copy(), self.draft.caps.key.copy()
        return Prior(
            ratio=ratio,
            next_ratio=next_ratio,
            at_odds=at_odds,
            given_up_s=given_up_s,
            traded=traded,
            reached=progress.reached,
            lasting=progress.lasting,
            fallen=progress.fallen,
            calm_s=progress.calm_s,
            leaping=leaping,
            correcting=correcting,
            frame_age_ticks=frame_age_ticks,
            rolled=which(plan.slot != slot),
            lacking=lacking,
        )

    def step(self, view: View, prior: Prior, needs: Needs, claimed: Claimed) -> Agreed:
        plan, timetable, caps = self.draft.plan, self.draft.timetable, self.draft.caps
        common = self.draft.ratio_now()
        self._progress.follow(common, common - prior.ratio, timetable.crossing_s, needs.voltage.fresh)
        self._trust_output(view, needs, common)
        ratio = self._last_ratio = self._with_notice(common)
        led_tick = np.where(ratio > 0, claimed.led_tick[:, LOW], claimed.led_tick[:, HIGH])
        telling, urgent = plan.take_news()
        return Agreed(
            ratio=ratio,
            lean=plan.lean,
            crossed=plan.crossed,
            leading=(ratio != 0) & (timetable.tick - led_tick < 2 * TICKS_PER_S * timetable.period_s),
            recharging=self._is_recharging(ratio),
            active=plan.active,
            acting=self._is_acting(),
            telling=telling,
            urgent=urgent,
            raised=self._beyond(telling, *(each[telling] for each in self._unclaimed)) if self._unclaimed else None,
            time_s=timetable.clock.time_s,
            levels=plan.levels,
            marks=plan.marks if np.count_nonzero(plan.marked) else None,
            caps=caps.key if np.count_nonzero(caps.capped) else None,
        )

    def _beyond(self, at: Array, levels: Array, marks: Array | None, caps: Array | None) -> Array:
        """The `parts` in which these lanes' plans hold more."""
        plan, held_caps = self.draft.plan, self.draft.caps
        return parts(
            plan.levels.take(at, axis=0) > levels,
            marks is not None and plan.marks[at] > marks,
            bool(held_caps.capped.any()) and held_caps.key[at] > (NEVER if caps is None else caps),
        )

    def _merge(self, news: News) -> tuple[Array, Array, Array | None]:
        """Returns `Prior`'s `correcting`, `frame_age_ticks` and `lacking`."""
        plan, timetable = self.draft.plan, self.draft.timetable
        age_s = timetable.clock.time_s[news.lane] - news.stamp_s
        current = (age_s >= -1) & (age_s < KNOTS * timetable.period_s[news.lane])
        rows = select(current)
        lane, age_s, outdated = news.lane[rows], age_s[rows], news.lane[~current]
        timetable.time_flights(lane, age_s)

        levels = news.levels(rows)
        late_slots = plan.slot[lane] - np.floor(timetable.place(news.stamp_s[rows], lane)).astype(np.int64)
        plan.roll(levels, late_slots)
        levels[late_slots < 0] = 0
        marks, caps = self._living_marks(lane, news.marks(rows)), news.caps(rows)
        by_levels = plan.merge(lane, levels, marks)
        behind = np.concatenate([by_levels, self.draft.caps.merge(plan, timetable, lane, caps)])
        plan.settle()
        lacking = None
        if self._any_crowded:
            lacking = ~np.zeros(len(news.lane), np.uint64)
            lacking[rows] = self._beyond(lane, levels, marks, caps)
        age_ticks = np.concatenate([0 * outdated, age_s[behind] * TICKS_PER_S])
        return np.concatenate([outdated, lane[behind]]), age_ticks, lacking

    def _living_marks(self, lane: Array, marks: Array | None) -> Array | None:
        """Old marks go, from the plan and from what was heard. None if neither had any."""
        plan, tick = self.draft.plan, self.draft.timetable.tick
        if len(marked := lane[plan.marked[lane]]):
            plan.forget_marks(marked, tick[marked] - _MARK_LIFE_TICKS)
        if marks is None:
            return np.full((len(lane), MARKS), NEVER) if len(marked) else None
        return np.where(marks < tick[lane, None] - _MARK_LIFE_TICKS, NEVER, marks)

    def _trust_output(self, view: View, needs: Needs, common: Array) -> None:
        """After a restart, its output shows what the others are doing, and a first plan that agrees is no change.

        After a shock the zone may have reversed meanwhile, and to count from that output would spill sun.
        """
        if view.held_ratio is None:
            return
        calm = needs.sensed.knows_no_shock() & (needs.voltage.strain_pu.max(axis=1) < BAND_PU)
        agrees = calm & (abs(common - view.held_ratio) < _AGREEING_RATIO)
        at = which(view.resuming & ((needs.sensed.seen_ticks == 1) | agrees))
        self._progress.resume(at, view.held_ratio[at])

    def _with_notice(self, common: Array) -> Array:
        """A withdrawn spill ends a moment later, at once for all that have heard by then."""
        ratio = common.copy()
        if len(at := which(common <= -1)):
            at = at[self.draft.timetable.tick[at] < self.draft.plan.marks[at, RESET + HIGH] + SPILL_NOTICE_TICKS]
            ratio[at] = np.minimum(common[at], self._last_ratio[at])
        return ratio

    def _is_recharging(self, ratio: Array) -> Array:
        plan, recharging = self.draft.plan, np.zeros(len(ratio), bool)
        if len(at := which((ratio != 0) & plan.marked)):
            side = (ratio[at] < 0).astype(np.intp)
            drifted = plan.marks[at, CHARGE + side] > plan.marks[at, CHARGE + 1 - side]
            recharging[at] = drifted & (VALUE.take(plan.levels[at, side, LIMIT, 1]) < 0)
        return recharging

    def _is_acting(self) -> Array:
        plan, timetable = self.draft.plan, self.draft.timetable
        walled_in = (plan.levels[:, LOW, GUARD, 1] > 0) & (plan.levels[:, HIGH, GUARD, 1] > 0)
        soon = (plan.ratio[:, 2] != 0) & ((1 - timetable.phase) * timetable.period_s < SILENCE_S)
        return (plan.ratio[:, 0] != 0) | (plan.ratio[:, 1] != 0) | plan.at_odds | walled_in | soon
