"""Where a lane stands in its zone's time, and how far ahead a claim must be made to reach everyone."""

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.plan import KNOTS, SLOW, Plan
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import (
    LAPSE_S,
)
from fairvolt.control.selection import ALL, Selection, among, which
from fairvolt.control.settings import NOBODY
from fairvolt.control.zone_clock import Clock
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_RESEND_S = 1.2  # even the narrowest zone may lose a frame, or some of its radios
_SHORTEST_PERIOD_S = 2.0
_SLOTS_PER_CROSSING = 7.0  # at most, which leaves the later knots for a radio that slows down
_WIDE_S = 16.0  # of crossing; a narrower zone keeps all of it in hand, for when many radios are dead
_QUICKER_SHARE = 0.4  # of the part of a hop's time that is chance: a flood takes the quickest of many links
_FEW_LINKS, _MANY_LINKS = 5, 8
_SLOWER_BY = 1.25  # flights this much longer than allowed for lengthen the horizon
_FLIGHT_MEMORY = 0.08  # the weight of each flight: about a dozen count
_QUICK_S = 0.25  # the response of an inverter that is not polled
_GOLDEN = 0.6180339887
_HOP_FADE = 0.002  # seconds of a hop's extra time that are forgotten each second


class Timetable(RowState):
    def __init__(self, lanes: Lanes, terms: Terms, period_s: float) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.clock = Clock(count, settings["least_hop_s"])
        self._hops, self._usual_hop_s = settings["hops"].astype(np.float32), settings["hop_s"].copy()
        self._timed_hop_s = self._usual_hop_s.copy()
        self.crossing_s = self._hops * self._usual_hop_s + _RESEND_S
        self.period_s = np.maximum(
            clip(self.crossing_s, _SHORTEST_PERIOD_S, period_s), self.crossing_s / _SLOTS_PER_CROSSING
        ).astype(np.float64)
        by_chance = 1 - settings["least_hop_s"] / np.maximum(self._usual_hop_s, TICK_S)
        dense = clip(((lanes.neighbors != NOBODY).sum(axis=1) - _FEW_LINKS) / (_MANY_LINKS - _FEW_LINKS), 0, 1)
        dense *= terms.floods_at_once
        self._saved_s = (_QUICKER_SHARE * by_chance * dense * (self.crossing_s - _WIDE_S).clip(0)).astype(np.float32)
        late_s = response_s(settings) - _QUICK_S
        self.head_start = (late_s / self.period_s).clip(0, 1).astype(np.float32)  # in slots
        self.rests = self.period_s > _SHORTEST_PERIOD_S * 2  # a shorter slot has no time for it: see `plan.ramp`
        self._stagger = settings["zone"] * _GOLDEN % 1  # so that zones do not flood at the same instants
        self._hearing_s = np.full(count, np.inf, np.float32)  # since its last long silence
        self._counted_period_s = np.zeros(count)  # by which the plan's slot was counted: new settings may bring another
        self.tick = np.zeros(count, np.int64)
        self.phase = np.zeros(count, np.float32)  # the share of the slot that has passed

    def place(self, time_s: Array, at: Selection) -> Array:
        """Zone time in slots."""
        return time_s / self.period_s[at] + self._stagger[at]

    def step(self, plan: Plan, now_s: Array, lane: Array, stamp_s: Array, silent_s: Array) -> Array:
        """Returns the lanes that have taken another clock."""
        self.clock.tick(now_s)
        self._hearing_s = np.where(silent_s > LAPSE_S, 0, self._hearing_s + TICK_S)
        slot = np.floor(place := self.place(self.clock.time_s, ALL)).astype(np.int64)
        if len(at := which(self._counted_period_s != self.period_s)):
            self._counted_period_s[at] = self.period_s[at]
            plan.rename(at, slot[at])
        plan.advance(slot)
        moved, leaping = self.clock.follow(lane, stamp_s)
        if len(moved):
            slot = np.floor(place := self.place(self.clock.time_s, ALL)).astype(np.int64)
            # Another clock renames the instants and keeps the plan.
            plan.rename(leaping, slot[leaping])
            plan.drop_marks(leaping)
            plan.advance(slot)
        self.tick, self.phase = (self.clock.time_s * TICKS_PER_S).astype(np.int64), (place - slot).astype(np.float32)
        return leaping

    def left(self, plan: Plan, at: Selection, column: int, fade_per_s: float) -> Array:
        """What a fading mark stands for now."""
        return np.maximum(plan.marks[:, column][at] - self.tick[at], 0) * (fade_per_s * TICK_S)

    def raise_to(self, plan: Plan, at: Array, column: int, fade_per_s: float, value: Array) -> None:
        plan.mark(at, column, self.tick[at] + (value / (fade_per_s * TICK_S)).astype(np.int64))

    def time_flights(self, lane: Array, age_s: Array) -> None:
        """One flight a tick and no long ones, so that the backlog after a stall cannot pass for a slow radio."""
        youngest_s = np.full(len(self.tick), np.inf)
        np.minimum.at(youngest_s, lane, age_s)
        timed_s = self._timed_hop_s[lane]
        self._timed_hop_s[lane] += (np.minimum(youngest_s[lane], 3 * timed_s) - timed_s) * _FLIGHT_MEMORY

    def follow_radio(self, plan: Plan, at: Selection) -> None:
        """A lane whose frames take much longer than its zone allows for says so, and all look further ahead."""
        hop_s = self._usual_hop_s[at] + self.left(plan, at, SLOW, _HOP_FADE)
        self.crossing_s[at] = _RESEND_S + self._hops[at] * hop_s
        if len(slow := among(at, self._timed_hop_s[at] > _SLOWER_BY * hop_s + TICK_S / 2)):
            self.raise_to(plan, slow, SLOW, _HOP_FADE, self._timed_hop_s[slow] - self._usual_hop_s[slow])

    def skipped_knots(self, at: Array) -> Array:
        """How many before the horizon may have had no claim: a slow radio has pushed it out, or a silence has."""
        extra_s = self.crossing_s[at] - _RESEND_S - self._hops[at] * self._usual_hop_s[at]
        extra_s[(self._hearing_s[at] > 0) & (self._hearing_s[at] < LAPSE_S)] = np.inf
        return np.minimum(np.ceil(extra_s / self.period_s[at] - 1e-3), np.ceil(self.reachable(at)) - 2).astype(np.intp)

    def notice_s(self, at: Selection) -> Array:
        """How long news may take to reach everyone. The crossing reckons each hop at its mean, which is slower."""
        return self.crossing_s[at] - self._saved_s[at]

    def reachable(self, at: Selection) -> Array:
        """In knots from the slot's start: the first instant that news can move with nobody starting late."""
        return np.minimum(
            self.phase[at] + self.head_start[at] + self.notice_s(at) / self.period_s[at] + 1, KNOTS - 2.01
        )
