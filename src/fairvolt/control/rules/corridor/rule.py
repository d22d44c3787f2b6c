"""Corridor consensus: a zone agrees, by max, on how low and how high its ratio may be at a few instants ahead."""

from typing import ClassVar

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.reading import HIGH, LOW, Reading
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.control.rules.corridor.claims import Claims, Parts
from fairvolt.control.rules.corridor.droop import Droop
from fairvolt.control.rules.corridor.forecast import Forecast
from fairvolt.control.rules.corridor.neighbors import Neighbors
from fairvolt.control.rules.corridor.plan import KNOTS, MARKS, NEVER, RECRUIT, SHAPE, Plan
from fairvolt.control.rules.corridor.timetable import Timetable
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.control.sending import Sending, SendingTuning
from fairvolt.signals import Why
from fairvolt.units import TICKS_PER_S, Array

_V_STEP_PU = 1e-4
_NO_MARK = np.iinfo(np.int32).min
_PLANNING_TICKS = 4
_SENDING = SendingTuning()


class Corridor(Rule):
    payload: ClassVar[list[tuple]] = [
        ("stamp_s", "<f8"),  # zone time
        ("levels", "u1", SHAPE),
        ("marks", "<i4", MARKS),  # in ticks from the stamp
        ("v", "<u2"),  # in steps of 0.0001 pu; 0 if it has no reading
        ("shock", "u1"),  # a bit for each side
        ("answer_odds", "u1"),  # out of 255; 0 unless it asks
    ]
    hurries = True
    remembers_links = False
    options: ClassVar[Tuning] = Tuning()

    def __init__(self, lanes: Lanes) -> None:
        super().__init__(lanes)
        count, tuning = len(lanes.settings), self.options
        self._age_ticks = np.zeros(count, np.int64)
        self._seen_ticks = np.zeros(count, np.int64)
        self._common, self._silent_s = np.zeros((2, count), np.float32)
        self._shock = np.zeros((count, 2), bool, order="F")
        self._recruit_pu = np.zeros((count, 2), np.float32, order="F")
        self._reading, self._neighbors = Reading(lanes), Neighbors(lanes, tuning)
        self._forecast, self._timetable = Forecast(lanes, tuning), Timetable(lanes, tuning)
        self._plan, self._droop = Plan(count, tuning), Droop(lanes, tuning)
        parts = Parts(self._reading, self._neighbors, self._forecast, self._timetable, self._plan, self._droop)
        self._claims, self._sending = Claims(lanes, tuning, parts), Sending(lanes, _SENDING)

    def step(self, view: View, heard: Heard) -> Decision:
        tuning, plan, timetable, forecast = self.options, self._plan, self._timetable, self._forecast
        self._age_ticks += 1
        self._seen_ticks = (self._seen_ticks + 1) * view.member
        stamp_s = heard.frames["stamp_s"].copy()
        timetable.step(plan, view.now_s, heard.lane, stamp_s)
        planned = self._ratio_now()
        self._reading.step(view, self._droop.applied)
        self._listen(heard, stamp_s)
        self._pass_on_news()
        # After a spell alone, its own voltage is all that it knows of what the others were doing.
        back = np.flatnonzero((self._silent_s > tuning.lapse_s) & (view.silent_s < tuning.lapse_s))
        forecast.resume(back, tuning.droop_share * self._droop.applied[back])
        self._silent_s = view.silent_s.copy()

        able = (self._seen_ticks > 2) & ((view.silent_s <= SILENCE_S) | (self._droop.applied == 0))
        due = self._age_ticks % _PLANNING_TICKS == 0
        pressed = np.maximum(*self._reading.strain_pu.T) > tuning.pressed_pu
        if len(at := np.flatnonzero((due | pressed) & (self._seen_ticks > TICKS_PER_S))):
            self._shock[at] = forecast.shock(self._reading, at)
            forecast.since_shock_s[at[self._shock[at].any(axis=1)]] = 0
        self._claims.watch(able, self._shock)
        if len(at := np.flatnonzero(due)):
            self._pass_on_news()
            timetable.follow_radio(plan, at)
            for side in (LOW, HIGH):
                self._recruit_pu[at, side] = timetable.left(plan, at, RECRUIT + side, tuning.recruit_fade_pu_s)
            self._claims.plan_ahead(at[able[at]], view.charge_drift)
        self._pass_on_news()

        common = self._ratio_now()
        forecast.step(self._reading, self._seen_ticks, common, common - planned, timetable.crossing_s)
        ratio = self._droop.step(view, self._reading, common, self._recruit_pu, self._claims.patient)
        return Decision(ratio, self._why(view, common), *self._speak(view))

    def _ratio_now(self) -> Array:
        ratio = self._plan.ratio
        return ratio[:, 0] + (ratio[:, 1] - ratio[:, 0]) * self._timetable.phase

    def _listen(self, heard: Heard, stamp_s: Array) -> None:
        plan, timetable, sending, lane, frames = self._plan, self._timetable, self._sending, heard.lane, heard.frames
        sending.count_echoes(lane)
        self._neighbors.step(self._age_ticks, lane, frames["v"] * np.float32(_V_STEP_PU), frames["shock"])
        if not len(lane):
            return
        asking = np.flatnonzero(frames["answer_odds"])
        sending.answer(lane[asking], frames["answer_odds"][asking], self._age_ticks)
        age_s = timetable.clock.time_s[lane] - stamp_s
        current = (age_s >= -1) & (age_s < KNOTS * timetable.period_s[lane])
        if not current.all():
            sending.correct(lane[~current], 0 * lane[~current], self._age_ticks)
            lane, frames, stamp_s, age_s = lane[current], frames[current], stamp_s[current], age_s[current]
        timetable.time_flights(lane, age_s)

        levels, marks = frames["levels"].copy(), None
        late_slots = plan.slot[lane] - np.floor(timetable.place(stamp_s, lane)).astype(np.int64)
        plan.roll(levels, late_slots)
        levels[late_slots < 0] = 0
        self._forget_marks(lane)
        if (frames["marks"] != _NO_MARK).any() or (plan.marks[lane] != NEVER).any():
            marks = (stamp_s * TICKS_PER_S).astype(np.int64)[:, None] + frames["marks"]
            marks[(frames["marks"] == _NO_MARK) | (marks < self._oldest_marks(lane))] = NEVER
        behind = plan.merge(lane, levels, marks)
        sending.correct(lane[behind], age_s[behind] * TICKS_PER_S, self._age_ticks)

    def _oldest_marks(self, at: Array) -> Array:
        """A reset is forgotten once it has had time to cross, so that a later heal is a plain merge."""
        life_s = 2 * (self._timetable.crossing_s[at] + self.options.lapse_s)
        return (self._timetable.tick[at] - (life_s * TICKS_PER_S).astype(np.int64))[:, None]

    def _forget_marks(self, at: Array) -> None:
        marks = self._plan.marks[at]
        self._plan.marks[at] = np.where(marks < self._oldest_marks(at), NEVER, marks)

    def _pass_on_news(self) -> None:
        plan = self._plan
        if len(at := np.flatnonzero(plan.changed)):
            before = plan.ratio[at, :3]
            plan.choose(at)
            plan.changed[at] = False
            self._sending.tell(at, (plan.ratio[at, :3] != before).any(axis=1))

    def _speak(self, view: View) -> tuple[Array, Array]:
        plan, timetable, reading = self._plan, self._timetable, self._reading
        acting = (plan.ratio[:, 0] != 0) | (plan.ratio[:, 1] != 0) | (self._droop.push != 0)
        acting |= (plan.ratio[:, 2] != 0) & ((1 - timetable.phase) * timetable.period_s < SILENCE_S)
        near = np.maximum(*reading.strain_pu.T) > self.options.pressed_pu - 2 * self.options.droop_band_pu
        lonesome = (view.silent_s > _SENDING.ask_after_s) & (acting | near)
        senders, odds = self._sending.step(
            self._age_ticks, plan.active, acting, lonesome | self._claims.doubted | view.resuming
        )
        frames, marks = self.blank_frames(senders), plan.marks[senders]
        frames["stamp_s"], frames["levels"] = timetable.clock.time_s[senders], plan.levels.take(senders, axis=0)
        frames["marks"] = np.maximum(marks - timetable.tick[senders, None], _NO_MARK)
        frames["v"] = np.rint(reading.smooth_pu[senders] / _V_STEP_PU) * reading.seeing[senders]
        frames["shock"], frames["answer_odds"] = self._shock[senders, LOW] + 2 * self._shock[senders, HIGH], odds
        return senders, frames

    def _why(self, view: View, common: Array) -> Array:
        claims, pushing = self._claims, self._droop.push != 0
        why = (common != 0) * np.uint8(Why.FOLLOWING)
        why[(claims.leading[:, LOW] & (common > 0)) | (claims.leading[:, HIGH] & (common < 0))] = Why.LEADING
        why[pushing] = Why.DROOP
        why[pushing & ((self._recruit_pu[:, LOW] > 0) | (self._recruit_pu[:, HIGH] > 0))] = Why.CONFLICT
        why[claims.doubted] = Why.DOUBTED
        why[(view.silent_s > SILENCE_S) & pushing] = Why.FALLBACK
        return why


RULE = Corridor
