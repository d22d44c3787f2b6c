"""Corridor consensus: a zone agrees, by max, on how low and how high its ratio may be at a few instants ahead."""

from typing import ClassVar

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, Reading
from fairvolt.control.rows import every
from fairvolt.control.rule import Decision, Heard, Lanes, Rule, View
from fairvolt.control.rules.corridor.aims import Aims
from fairvolt.control.rules.corridor.droop import Droop
from fairvolt.control.rules.corridor.forecast import Forecast
from fairvolt.control.rules.corridor.needs import Needs
from fairvolt.control.rules.corridor.neighbors import Neighbors
from fairvolt.control.rules.corridor.plan import (
    CHARGE,
    GIVEN_UP,
    GUARD,
    KNOTS,
    LIMIT,
    MARKS,
    NEVER,
    RECRUIT,
    SHAPE,
    VALUE,
    Plan,
)
from fairvolt.control.rules.corridor.planning import plan_ahead
from fairvolt.control.rules.corridor.timetable import Timetable
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.control.rules.corridor.urgent import Urgent
from fairvolt.control.selection import ALL, Selection, among, at_tick, columns, select, which
from fairvolt.control.sending import Sending, SendingTuning
from fairvolt.signals import Why
from fairvolt.units import TICKS_PER_S, Array

_V_STEP_PU = 1e-4
_NO_MARK = np.iinfo(np.int16).min
_PLANNING_TICKS = 4
_FIRST_TICKS = 2  # before the median of three readings means anything
_STUCK_TICKS = 3  # among thousands, some sound meter repeats itself once in every second
_RESUMING = 4
_SENDING = SendingTuning()


class Corridor(Rule):
    payload: ClassVar[list[tuple]] = [
        ("stamp_s", "<f8"),  # zone time
        ("levels", "u1", SHAPE),
        ("marks", "<i2", MARKS),  # in ticks from the stamp
        ("v", "<u2"),  # in steps of 0.0001 pu; 0 if it has no reading
        ("flags", "u1"),  # a bit for a shock toward each side, and one for resuming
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
        self._stuck_ticks = np.zeros(count, np.int64)
        self._silent_s = np.zeros(count, np.float32)
        self._doubted, self._recruited = np.zeros((2, count), bool)
        self._aims, self._reading, self._neighbors = Aims(lanes, tuning), Reading(lanes), Neighbors(lanes, tuning)
        self._forecast, self._timetable = Forecast(lanes, tuning), Timetable(lanes, tuning)
        self._plan, self._urgent, self._droop = Plan(count, tuning), Urgent(count), Droop(lanes)
        self._needs = Needs(
            tuning, self._aims, self._reading, self._neighbors, self._forecast, self._timetable, self._plan
        )
        self._sending = Sending(lanes, _SENDING)

    def step(self, view: View, heard: Heard) -> Decision:
        needs, timetable, reading, droop = self._needs, self._timetable, self._reading, self._droop
        self._age_ticks += 1
        self._seen_ticks = (self._seen_ticks + 1) * view.member
        stamp_s = heard.frames["stamp_s"].copy()
        timetable.step(self._plan, view.now_s, heard.lane, stamp_s)
        planned = self._ratio_now()
        reading.step(
            view,
            droop.applied,
            self._neighbors.lone_pu(reading, reading.guardians)
            * (view.silent_s[reading.guardians] < self.options.lapse_s),
        )
        if len(held := which(self._aims.held_by_source)):  # nothing that the zone can do would help
            reading.strain_pu[held, HIGH] = reading.limit_strain_pu[held, HIGH] = -BAND_PU
        hearing = view.silent_s <= SILENCE_S
        self._stuck_ticks = (self._stuck_ticks + 1) * reading.stuck
        reading.strain_pu[which((self._stuck_ticks >= _STUCK_TICKS) & hearing)] = 0  # the group is the better guide
        self._aims.step(view, reading, self._forecast)
        self._listen(heard, stamp_s)
        self._pass_on_news()
        self._rejoin(view, heard)

        # A lane that is falling back would take its own doing, and its neighbors', for weather.
        able = (self._seen_ticks > _FIRST_TICKS) & (hearing | (droop.applied == 0))
        due = at_tick(self._age_ticks, _PLANNING_TICKS)
        pressed = np.maximum(*reading.strain_pu.T) > self.options.pressed_pu
        if np.count_nonzero(looking := (due | pressed) & (self._seen_ticks > 1)):
            self._forecast.look_for_shock(reading, select(looking), droop.push * hearing)
        self._urgent.step(needs, able, droop.push * (self._silent_s <= SILENCE_S))
        self._silent_s = view.silent_s.copy()
        if np.count_nonzero(due):
            at = select(due)
            self._pass_on_news()
            self._take_stock(view, at)
            common = self._ratio_now()
            plan_ahead(needs, at, able, common, common + droop.push, view.charge_drift)
        self._pass_on_news()

        common = self._ratio_now()
        self._forecast.step(reading, self._seen_ticks, common, common - planned, timetable.crossing_s)
        ratio = droop.step(needs, view, common, self._urgent.patient)
        return Decision(ratio, self._why(view, common), *self._speak(view))

    def _take_stock(self, view: View, at: Selection) -> None:
        tuning, reading, droop = self.options, self._reading, self._droop
        self._timetable.follow_radio(self._plan, at)
        self._neighbors.follow_leads(reading, at, _PLANNING_TICKS / TICKS_PER_S)
        left_s, losing = self._timetable.left(self._plan, at, GIVEN_UP, 1), self._aims.is_losing[at]
        if len(renewing := among(at, losing & (left_s < tuning.given_up_s / 2))):
            self._timetable.raise_to(self._plan, renewing, GIVEN_UP, 1, np.full(len(renewing), tuning.given_up_s))
        self._aims.zone_gave_up[at] = losing | (left_s > 0)
        self._doubted[at] = self._recruited[at] = False
        hearing = view.silent_s[at] <= SILENCE_S
        for side in (LOW, HIGH):
            recruit_pu = self._timetable.left(self._plan, at, RECRUIT + side, tuning.recruit_fade_pu_s) * hearing
            droop.inset_pu[at, side] = np.maximum(
                recruit_pu * (1 - tuning.recruit_slope * abs(droop.push[at])),
                self._aims.inset_pu(at, side, droop.applied[at], self._urgent.impatient_s(at, side)),
            )
            self._recruited[at] |= recruit_pu > 0
            if len(near := among(at, reading.strain_pu[at, side] > BAND_PU - 2 * tuning.guard_pu)):
                self._doubted[near] |= self._neighbors.doubt_pu(reading, near, side)[0] > 0

    def _rejoin(self, view: View, heard: Heard) -> None:
        """After a spell alone or a restart, its own output is all that it knows of what the others are doing."""
        tuning = self.options
        if len(back := which((self._silent_s > tuning.lapse_s) & (view.silent_s < tuning.lapse_s))):
            back = back[self._droop.applied[back] != 0]
            self._forecast.resume(back, tuning.droop_share * self._droop.applied[back])
        if view.held_ratio is not None:
            at = which(view.resuming & (self._seen_ticks == 1))
            self._forecast.resume(at, view.held_ratio[at])
            # If its neighbors have restarted too and nobody has a plan, what they all still do becomes the plan.
            at = np.unique(heard.lane[heard.frames["flags"] & _RESUMING > 0])
            at = at[np.asarray(view.resuming)[at] & ~self._plan.active[at] & (self._seen_ticks[at] > TICKS_PER_S)]
            self._forecast.resume(at, view.held_ratio[at])
            for side, direction in enumerate(DIRECTION):
                push = direction * view.held_ratio[at] / (1 + tuning.urgent_extra)
                self._needs.claim_now(at[push > 0], side, np.c_[push, push][push > 0])

    def _ratio_now(self) -> Array:
        ratio = self._plan.ratio
        return ratio[:, 0] + (ratio[:, 1] - ratio[:, 0]) * self._timetable.phase

    def _listen(self, heard: Heard, stamp_s: Array) -> None:
        plan, timetable, sending, lane, frames = self._plan, self._timetable, self._sending, heard.lane, heard.frames
        sending.count_echoes(lane)
        self._neighbors.step(
            self._reading, self._age_ticks, lane, frames["v"] * np.float32(_V_STEP_PU), frames["flags"]
        )
        if not len(lane):
            return
        asking = which(frames["answer_odds"])
        if len(asking):
            sending.answer(lane[asking], frames["answer_odds"][asking], self._age_ticks)
        age_s = timetable.clock.time_s[lane] - stamp_s
        current = (age_s >= -1) & (age_s < KNOTS * timetable.period_s[lane])
        if not every(current):
            sending.correct(lane[~current], 0 * lane[~current], self._age_ticks)
            lane, frames, stamp_s, age_s = lane[current], frames[current], stamp_s[current], age_s[current]
        timetable.time_flights(lane, age_s)

        levels, marks = frames["levels"].copy(), None
        late_slots = plan.slot[lane] - np.floor(timetable.place(stamp_s, lane)).astype(np.int64)
        plan.roll(levels, late_slots)
        levels[late_slots < 0] = 0
        if self._forget_marks(lane) or np.count_nonzero(frames["marks"].copy() != _NO_MARK):
            marks = (stamp_s * TICKS_PER_S).astype(np.int64)[:, None] + frames["marks"]
            marks[(frames["marks"] == _NO_MARK) | (marks < self._oldest_marks(lane)[:, None])] = NEVER
        if len(behind := plan.merge(lane, levels, marks)):
            sending.correct(lane[behind], age_s[behind] * TICKS_PER_S, self._age_ticks)

    def _oldest_marks(self, at: Array) -> Array:
        """A reset is forgotten once it has had time to cross, so that a later heal is a plain merge."""
        life_s = 2 * (self._timetable.crossing_s[at] + self.options.lapse_s)
        return self._timetable.tick[at] - (life_s * TICKS_PER_S).astype(np.int64)

    def _forget_marks(self, at: Array) -> bool:
        """Returns whether these lanes have any left."""
        if not len(at := at[self._plan.marked[at]]):
            return False
        self._plan.forget_marks(at, self._oldest_marks(at))
        return bool(self._plan.marked[at].any())

    def _pass_on_news(self) -> None:
        plan = self._plan
        if len(at := which(plan.changed)):
            before = columns(plan.ratio, slice(3), at)
            plan.choose(at)
            plan.changed[at] = False
            self._sending.tell(at, (columns(plan.ratio, slice(3), at) != before).any(axis=0))

    def _speak(self, view: View) -> tuple[Array, Array]:
        plan, timetable, reading = self._plan, self._timetable, self._reading
        acting = (plan.ratio[:, 0] != 0) | (plan.ratio[:, 1] != 0) | (self._droop.push != 0) | self._recruited
        acting |= self._aims.zone_gave_up
        acting |= (plan.levels[:, LOW, GUARD, 1] > 0) & (plan.levels[:, HIGH, GUARD, 1] > 0)
        acting |= (plan.ratio[:, 2] != 0) & ((1 - timetable.phase) * timetable.period_s < SILENCE_S)
        near = np.maximum(*reading.strain_pu.T) > self.options.pressed_pu - 2 * self.options.droop_band_pu
        lonesome = (view.silent_s > _SENDING.ask_after_s) & (acting | near)
        senders, odds = self._sending.step(
            self._age_ticks, plan.active, acting, lonesome | self._doubted | self._urgent.wants_witness | view.resuming
        )
        frames = self.blank_frames(senders)
        if not len(senders):
            return senders, frames
        frames["stamp_s"], frames["levels"] = timetable.clock.time_s[senders], plan.levels.take(senders, axis=0)
        frames["marks"] = _NO_MARK
        if len(rows := which(plan.marked[senders])):
            ahead_ticks = columns(plan.marks, ALL, senders[rows]) - timetable.tick[senders[rows]]
            frames["marks"][rows] = ahead_ticks.clip(_NO_MARK, -1 - _NO_MARK).T
        frames["v"] = np.rint(reading.smooth_pu[senders] / _V_STEP_PU) * (
            reading.seeing[senders] & ~reading.stuck[senders]
        )
        resuming = np.broadcast_to(view.resuming, acting.shape)[senders]
        shocked = columns(self._forecast.shocked, ALL, senders)
        frames["flags"] = shocked[LOW] << LOW | shocked[HIGH] << HIGH | _RESUMING * resuming
        frames["answer_odds"] = odds
        return senders, frames

    def _why(self, view: View, common: Array) -> Array:
        pushing, following, timetable = self._droop.push != 0, common != 0, self._timetable
        why = following * np.uint8(Why.FOLLOWING)
        led_tick = np.where(common > 0, self._plan.led_tick[:, LOW], self._plan.led_tick[:, HIGH])
        why[following & (timetable.tick - led_tick < 2 * TICKS_PER_S * timetable.period_s)] = Why.LEADING
        if len(at := which(following & self._plan.marked)):
            side = (common[at] < 0).astype(np.intp)
            drifted = self._plan.marks[at, CHARGE + side] > self._plan.marks[at, CHARGE + 1 - side]
            why[at[drifted & (VALUE.take(self._plan.levels[at, side, LIMIT, 1]) < 0)]] = Why.RECHARGING
        why[pushing] = Why.DROOP
        why[pushing & self._recruited] = Why.CONFLICT
        why[self._doubted] = Why.DOUBTED
        why[(view.silent_s > SILENCE_S) & pushing] = Why.FALLBACK
        return why


RULE = Corridor
