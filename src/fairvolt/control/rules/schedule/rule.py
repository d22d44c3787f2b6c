"""Schedule consensus: a zone agrees, by max and min, on the ratio for a few shared instants ahead."""

from typing import ClassVar

import numpy as np

from fairvolt.control.droop import PRESSED_PU, SILENCE_S
from fairvolt.control.reading import ALL, HIGH, LOW, clip
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.control.rules.schedule.bounds import KNOT, KNOTS, NEVER, SHAPE, Bounds, roll
from fairvolt.control.rules.schedule.corroboration import Corroboration
from fairvolt.control.rules.schedule.horizon import Horizon
from fairvolt.control.rules.schedule.needs import Aims, Needs
from fairvolt.control.rules.schedule.planner import Planner
from fairvolt.control.rules.schedule.trend import Trend
from fairvolt.control.rules.schedule.tuning import Tuning
from fairvolt.control.rules.schedule.urgent_claims import UrgentClaims
from fairvolt.control.sending import Sending
from fairvolt.control.steep_droop import Droop
from fairvolt.control.zone_clock import Clock
from fairvolt.signals import Why
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_V_STEP_PU = 1e-4
_JUMP_STEP_PU = 1e-3
_NO_RESET = 0xFFFF
_CUT_OFF_S = 4.0
_LAPSE_S = 10.0
_ROOMY_PU = 0.04
_MOST_PIVOT_PU = 0.04
_SIDE_WIDTH_PU = 0.03
_STALE_SLOTS = 2 * KNOTS
_PLANNING_TICKS = 4  # a power of two
_AGE_MASK = 2**30 - 1


class Schedule(Rule):
    payload: ClassVar[list[tuple]] = [
        ("stamp_s", "<f8"),  # zone time
        ("levels", "u1", SHAPE),
        ("reset_age_ticks", "<u2", 2),
        ("v", "<u2"),  # in steps of 0.0001 pu; 0 if it has no reading that it trusts
        ("v_step", "i1"),  # how its reading has just jumped, in steps of 0.001 pu
        ("answer_odds", "u1"),  # out of 255; 0 unless it asks
    ]
    hurries = True
    remembers_links = False
    tuning: ClassVar[Tuning] = Tuning()

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(lanes)
        count = len(lanes.settings)
        self._age_ticks = np.zeros(count, np.int32)
        self._seen_ticks = np.zeros(count, np.int32)
        self._silent_s = np.zeros(count, np.float32)
        self._leaning = np.zeros(count, np.float32)
        self._common = np.zeros(count, np.float32)
        self._clock = Clock(count, lanes.settings["least_hop_s"])
        self._horizon = Horizon(lanes, self.tuning)
        self._reset_life_ticks = ((2 * self._horizon.crossing_s + 10) * TICKS_PER_S).astype(np.int64)
        self._bounds = Bounds(count)
        self._droop = Droop(lanes)
        self._corroboration = Corroboration(lanes)
        self._trend = Trend(lanes, self._horizon.crossing_s)
        self._sending = Sending(lanes, self.tuning.sending)
        self._aims = Aims(lanes, self.tuning, self._horizon)
        self._planner = Planner(lanes)
        self._urgent = UrgentClaims(lanes, self.tuning, self._horizon.crossing_s)

    def step(self, view: View, heard: Heard) -> Decision:
        droop = self._droop
        self._age_ticks = (self._age_ticks + 1) & _AGE_MASK
        self._seen_ticks = np.minimum(self._seen_ticks + 1, 1000) * view.member
        stamp_s = heard.frames["stamp_s"].copy()
        phase, rolled = self._keep_time(view, heard, stamp_s)
        tick = (self._clock.time_s * TICKS_PER_S).astype(np.int64)
        droop.reading.step(view, droop.applied, self._corroboration.lone_jump_pu(droop.reading.guardians))
        able = view.member & ~droop.reading.stuck & ((view.silent_s <= SILENCE_S) | (droop.applied == 0))
        parts = self._aims, droop, self._trend, self._corroboration, self._sending, self._bounds, self._horizon
        needs = Needs(self.tuning, *parts, able, self._common, phase, tick)
        if len(rolled):
            self._horizon.follow(self._bounds, rolled)
            self._planner.open_slot(needs, rolled)
        reported_pu = heard.frames["v"] * np.float32(_V_STEP_PU)
        reported_step_pu = heard.frames["v_step"] * np.float32(_JUMP_STEP_PU)
        self._corroboration.step(
            droop.reading, self._age_ticks, view.silent_s, heard.lane, reported_pu, reported_step_pu
        )
        self._listen(heard, stamp_s, tick)
        self._spread_news(tick)
        self._rejoin(view)
        self._urgent.step(needs)
        planning = self._age_ticks & (_PLANNING_TICKS - 1) == 0
        if planning.any():
            self._aims.doubted &= ~planning | (able & (droop.reading.strain_pu.max(axis=1) > PRESSED_PU))
            # Just after a reset, the last tick's ratio is no guide to what the zone is doing.
            self._planner.step(needs, planning & able & ~self._urgent.is_reclaiming(), view.charge_drift)
        self._spread_news(tick)

        self._common, planned_step, split = self._common_ratio(phase)
        ratio, why = droop.act(view, self._common, self._urgent.patient)
        self._trend.step(droop.reading, self._age_ticks, self._seen_ticks, self._common, planned_step, droop.push)
        senders, frames = self._speak(view, tick, phase)
        return Decision(ratio, self._explained(why, split), senders, frames)

    def _spread_news(self, tick: Array) -> None:
        bounds = self._bounds
        if len(news := np.flatnonzero(bounds.changed)):
            before = bounds.plan.T.take(news, axis=1)
            bounds.settle(news)
            bounds.changed[news] = False
            urgent = (
                (bounds.plan.T.take(news, axis=1) != before) & (self._horizon.far_knot(news) > KNOT[:, None])
            ).any(axis=0)
            self._sending.tell(news, urgent)
            self._planner.raised_tick[news[urgent]] = tick[news[urgent]]

    def _keep_time(self, view: View, heard: Heard, stamp_s: Array) -> tuple[Array, Array]:
        """Each lane's phase in its slot, and the lanes that have entered a new slot."""
        clock, bounds = self._clock, self._bounds
        clock.tick(view.now_s)
        place = self._horizon.place(clock.time_s, ALL)
        slept = (place - bounds.slot >= _STALE_SLOTS).nonzero()[0]
        moved, leaping = clock.follow(heard.lane, stamp_s)
        place[moved] = self._horizon.place(clock.time_s[moved], moved)
        slot = np.floor(place).astype(np.int64)
        # Another clock renames the instants and keeps the plan. A start or a long sleep leaves no plan.
        renamed = np.concatenate([slept, leaping])
        if len(renamed):
            bounds.changed[renamed] = bounds.levels[renamed].any(axis=(1, 2))
            bounds.levels[slept], bounds.slot[renamed] = 0, slot[renamed]
        return (place - slot).astype(np.float32), np.concatenate([bounds.advance(slot), renamed])

    def _listen(self, heard: Heard, stamp_s: Array, tick: Array) -> None:
        bounds, lane, frames = self._bounds, heard.lane, heard.frames
        self._sending.count_echoes(lane)
        if not len(lane):
            return
        asking = np.flatnonzero(frames["answer_odds"])
        self._sending.answer(lane[asking], frames["answer_odds"][asking], self._age_ticks)
        age_s = self._clock.time_s[lane] - stamp_s
        current = (age_s >= -1) & (age_s < KNOTS * self._horizon.period_s[lane])
        if not current.all():
            self._sending.correct(lane[~current], 0 * lane[~current], self._age_ticks)
            lane, frames, stamp_s, age_s = lane[current], frames[current], stamp_s[current], age_s[current]
        self._horizon.time_flights(bounds, lane, age_s)

        levels = frames["levels"].copy()
        sent_slot = np.floor(self._horizon.place(stamp_s, lane)).astype(np.int64)
        slot = bounds.slot[lane]
        roll(levels, sent_slot, slot)
        levels[sent_slot > slot] = 0
        if np.count_nonzero(bounds.reset_tick) or any(
            (ages != _NO_RESET).any() for ages in frames["reset_age_ticks"].T
        ):
            self._heed_resets(lane, frames, levels, tick)
        behind = bounds.merge(lane, levels)
        self._sending.correct(lane[behind], age_s[behind] * TICKS_PER_S, self._age_ticks)

    def _heed_resets(self, lane: Array, frames: Array, levels: Array, tick: Array) -> None:
        """A reset is forgotten once it has had time to cross, so that a later heal is a plain merge."""
        oldest = tick - self._reset_life_ticks
        self._bounds.reset_tick[lane] *= self._bounds.reset_tick[lane] > oldest[lane, None]
        reset_tick = (frames["stamp_s"] * TICKS_PER_S).astype(np.int64)[:, None] - frames["reset_age_ticks"]
        reset_tick[(frames["reset_age_ticks"] == _NO_RESET) | (reset_tick <= oldest[lane, None])] = NEVER
        outranked = self._bounds.merge_resets(lane, levels, reset_tick)
        for side in (LOW, HIGH):
            self._urgent.reclaim(lane[outranked[:, side]], side)

    def _rejoin(self, view: View) -> None:
        """After a spell alone, hand what the fallback was doing back to the group without a gap."""
        cut_off, was_cut_off = view.silent_s > _CUT_OFF_S, self._silent_s > _CUT_OFF_S
        back = np.flatnonzero(was_cut_off & ~cut_off & (self._droop.applied != 0))
        # A short silence that the zone's plan has outlived, or that left its bus well inside the band, was its own.
        needless = self._bounds.active[back] | (self._droop.reading.strain_pu[back].max(axis=1) < _ROOMY_PU)
        back = back[~needless | (self._silent_s[back] > _LAPSE_S)]
        # Its plan may go stale while it is alone, and any neighbor can give it the current one.
        leaving = np.flatnonzero(cut_off & ~was_cut_off & (self._common != 0))
        self._bounds.levels[leaving], self._bounds.changed[leaving] = 0, True
        self._silent_s = view.silent_s.copy()
        if len(back):
            # One that is in its reserve may be so because the others do little.
            applied = clip(self._droop.applied[back], -1, 1)
            self._trend.restart_from(back, self.tuning.droop_share * applied)
            self._urgent.reclaim(back[applied > 0], LOW)
            self._urgent.reclaim(back[applied < 0], HIGH)

    def _common_ratio(self, phase: Array) -> tuple[Array, Array, Array]:
        """The ratio now, how far the plan moves it in a tick, and how far a conflict pulls the group apart."""
        plan, split = self._bounds.plan, self._bounds.split
        change = plan[:, 1] - plan[:, 0]
        common, step = plan[:, 0] + change * phase, abs(change) * (TICK_S / self._horizon.period_s).astype(np.float32)
        apart = split[:, 0] + (split[:, 1] - split[:, 0]) * phase
        # In a conflict each controller leans to the limit that it is nearer to. The side that needs more draws more.
        strain = self._droop.reading.strain_pu
        self._leaning += (
            clip(
                (
                    strain[:, LOW]
                    - strain[:, HIGH]
                    + 2 * clip(self.tuning.pivot_pu * common, -_MOST_PIVOT_PU, _MOST_PIVOT_PU)
                )
                / _SIDE_WIDTH_PU,
                -1,
                1,
            )
            - self._leaning
        ) * 0.05
        return common + apart * self._leaning, step, apart

    def _speak(self, view: View, tick: Array, phase: Array) -> tuple[Array, Array]:
        bounds, reading = self._bounds, self._droop.reading
        acting = (bounds.plan[:, 0] != 0) | (bounds.plan[:, 1] != 0) | (bounds.split[:, 1] > 0)
        acting |= (bounds.plan[:, 2] != 0) & ((1 - phase) * self._horizon.period_s < SILENCE_S)
        lonesome = (view.silent_s > self.tuning.sending.ask_after_s) & (acting | self._droop.would_act_alone())
        senders, odds = self._sending.step(
            self._age_ticks, bounds.active, acting, lonesome | self._aims.doubted | view.resuming
        )
        frames = self.blank_frames(senders)
        if not len(senders):
            return senders, frames
        frames["stamp_s"], frames["levels"] = self._clock.time_s[senders], bounds.levels.take(senders, axis=0)
        for side in (LOW, HIGH):
            reset_tick = bounds.reset_tick[:, side][senders]
            frames["reset_age_ticks"][:, side] = np.where(
                reset_tick == NEVER, _NO_RESET, clip(tick[senders] - reset_tick, 0, _NO_RESET)
            )
        frames["v"] = np.rint(reading.smooth_pu[senders] / _V_STEP_PU) * (
            reading.seeing[senders] & ~reading.stuck[senders]
        )
        frames["v_step"] = clip(self._corroboration.recent_step_pu(senders, self._age_ticks) / _JUMP_STEP_PU, -127, 127)
        frames["answer_odds"] = odds
        return senders, frames

    def _explained(self, why: Array, split: Array) -> Array:
        aims, following = self._aims, why == Why.FOLLOWING
        why[following & (self._bounds.rest != 0)] = Why.RECHARGING
        why[following & (aims.leading[:, LOW] | aims.leading[:, HIGH])] = Why.LEADING
        connected = why != Why.FALLBACK
        why[connected & (split > 0)] = Why.CONFLICT
        why[connected & aims.doubted] = Why.DOUBTED
        return why


RULE = Schedule
