"""Where a lane stands in its zone's time, and how far ahead a claim must be made to reach everyone."""

import numpy as np

from fairvolt.compiled import F32, F64, I64, Flag, compiled, inlined, integer, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.clocks.zone_clock import Clock
from fairvolt.control.inverter.model import response_s, slowest
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.agree.pace import lacking_lag_s
from fairvolt.control.rules.corridor.plan import KNOTS, SLOW, Plan
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.settings import NOBODY
from fairvolt.errors import InputError
from fairvolt.units import TICK_S, TICKS_PER_S

_RESEND_S = 1.2  # even the narrowest zone may lose a frame, or some of its radios
_SHORTEST_PERIOD_S = 2.0
_SLOTS_PER_CROSSING = 7.0  # at most, which leaves the later knots for a radio that slows down
_WIDE_S = 16.0  # of crossing. A narrower zone keeps all of that time in hand, for when many radios are dead
_QUICKER_SHARE = 0.4  # of the part of a hop's time that is chance: a flood takes the quickest of many links
_FEW_LINKS, _MANY_LINKS = 5, 8
_SLOWER_BY = 1.25  # flights this much longer than allowed for lengthen the horizon
_FLIGHT_MEMORY = 0.08  # the weight of each flight: about a dozen count
_QUICK_S = 0.25  # the response of an inverter that is not polled
_GOLDEN = 0.6180339887
_HOP_FADE = 0.002  # seconds of a hop's extra time that are forgotten each second


class Timetable(LaneState):
    clock: Clock
    _hops: F32
    _usual_hop_s: F32
    _timed_hop_s: F32
    crossing_s: F32
    period_s: F64
    _saved_s: F32
    head_start: F32  # in slots
    _most_head_start: F32  # of any lane of its zone
    rests: Flag  # see `plan.ramp`
    _stagger: F64  # so that zones do not flood at the same instants
    _hearing_s: F32  # since its last long silence
    _counted_period_s: F64  # the period by which the plan's slot was counted. New settings may bring another
    tick: I64
    _slot: I64
    phase: F32  # the share of the slot that has passed

    def start(self, lanes: Lanes, terms: Terms, period_s: float) -> None:
        settings, hop_s = lanes.settings, lanes.settings["hop_s"]
        self.clock.start(settings["least_hop_s"])
        self._hops, self._usual_hop_s, self._timed_hop_s = settings["hops"], hop_s, hop_s
        self.crossing_s = crossing_s = settings["hops"] * hop_s + _RESEND_S
        self.period_s = np.maximum(crossing_s.clip(_SHORTEST_PERIOD_S, period_s), crossing_s / _SLOTS_PER_CROSSING)
        by_chance = 1 - settings["least_hop_s"] / np.maximum(hop_s, TICK_S)
        dense = (((lanes.neighbors != NOBODY).sum(axis=1) - _FEW_LINKS) / (_MANY_LINKS - _FEW_LINKS)).clip(0, 1)
        dense *= terms.floods_at_once[:]
        self._saved_s = _QUICKER_SHARE * by_chance * dense * (crossing_s - _WIDE_S).clip(0)
        early_s = response_s(settings) + lacking_lag_s(settings, terms) - _QUICK_S
        self.head_start = (early_s / self.period_s[:]).clip(0, 1)
        self._most_head_start = ((response_s(slowest(settings)) - _QUICK_S) / self.period_s[:]).clip(0, 1)
        self.rests = self.period_s[:] > _SHORTEST_PERIOD_S * 2  # a shorter slot has no time for it
        self._stagger, self._hearing_s = settings["zone"] * _GOLDEN % 1, np.inf
        if not ((crossing_s - self._saved_s[:]) / self.period_s[:] + self.head_start[:] > 0).all():  # or no knot fits
            raise InputError("a controller's hop_s, least_hop_s, lag_s, poll_s and dead_s must be numbers of seconds")

    @inlined
    def place(self, time_s: float) -> float:
        """Zone time in slots."""
        return time_s / self.period_s + self._stagger

    @inlined
    def read(self, now_s: float, silent_s: float) -> None:
        """As each tick opens."""
        self.clock.read(now_s)
        self._hearing_s = where(silent_s > LAPSE_S, 0.0, self._hearing_s + TICK_S)
        self._locate()

    @inlined
    def _locate(self) -> None:
        place = self.place(self.clock.time_s)
        self.tick, self._slot = integer(self.clock.time_s * TICKS_PER_S), integer(np.floor(place))
        self.phase = place - np.floor(place)

    @inlined
    def is_ahead_of(self, plan: Plan) -> bool:
        return (self._slot > plan.slot) | (self._counted_period_s != self.period_s)

    @inlined
    def move_on(self, plan: Plan) -> None:
        """By its own clock, and then by the stamps that this has heard."""
        if self._counted_period_s != self.period_s:
            self._counted_period_s = self.period_s
            plan.rename(self._slot)
        plan.advance(self._slot)
        if self.clock.catch_up():
            self._locate()
            if self.clock.leaping:  # taking another clock renames the instants, and keeps the plan
                plan.rename(self._slot)
                plan.drop_marks()
            plan.advance(self._slot)

    @inlined
    def left(self, plan: Plan, column: int, fade_per_tick: float) -> float:
        """What a fading mark stands for now."""
        return maximum(plan.marks[column] - self.tick, 0) * fade_per_tick

    @inlined
    def raise_to(self, plan: Plan, column: int, fade_per_tick: float, value: float) -> None:
        plan.mark(column, self.tick + integer(value / fade_per_tick))

    @inlined
    def time_flight(self, youngest_s: float) -> None:
        """One flight a tick and no long ones, so that the backlog after a stall cannot pass for a slow radio."""
        self._timed_hop_s += (minimum(youngest_s, 3 * self._timed_hop_s) - self._timed_hop_s) * _FLIGHT_MEMORY

    @inlined
    def follow_radio(self, plan: Plan) -> bool:
        """All look further ahead on a slow radio. Says whether its own frames take much longer still."""
        hop_s = self._usual_hop_s + self.left(plan, SLOW, _HOP_FADE * TICK_S)
        self.crossing_s = _RESEND_S + self._hops * hop_s
        return self._timed_hop_s > _SLOWER_BY * hop_s + TICK_S / 2

    @inlined
    def tell_of_slow_radio(self, plan: Plan) -> None:
        self.raise_to(plan, SLOW, _HOP_FADE * TICK_S, self._timed_hop_s - self._usual_hop_s)

    @compiled
    def skipped_knots(self) -> int:
        """How many before the horizon may have had no claim: a slow radio has pushed it out, or a silence has."""
        if 0 < self._hearing_s < LAPSE_S:
            return self.horizon() - 2
        extra_s = self.crossing_s - _RESEND_S - self._hops * self._usual_hop_s
        return min(integer(np.ceil(extra_s / self.period_s - 1e-3)), self.horizon() - 2)

    @inlined
    def notice_s(self) -> float:
        """How long news may take to reach everyone. The crossing reckons each hop at its mean, which is slower."""
        return self.crossing_s - self._saved_s

    @inlined
    def reachable(self) -> float:
        """In knots from the slot's start: the first instant that news can move with nobody starting late."""
        return minimum(self.phase + self._most_head_start + self.notice_s() / self.period_s + 1, KNOTS - 2.01)

    @inlined
    def horizon(self) -> int:
        """The first knot from then on."""
        return integer(np.ceil(self.reachable()))
