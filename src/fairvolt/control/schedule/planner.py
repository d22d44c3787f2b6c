"""Turns a lane's voltage into claims on the zone's bounds."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.droop import PRESSED_PU, SILENCE_S, Droop
from fairvolt.control.eye import BAND_PU, DIRECTION, HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.schedule import bounds as b
from fairvolt.control.schedule.course import Course
from fairvolt.control.schedule.tuning import Tuning
from fairvolt.control.schedule.voice import Voice
from fairvolt.control.schedule.witness import Witness
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_KNOT = np.arange(b.KNOTS)
_TIGHT_PU = 0.0492  # the strain aimed for when there is no room for a guard
_LOOKOUT_RATIO = 0.25  # a bound this near a plan that pushes the other way is worth telling
_LONELY_PU = 0.006
_LONELY_PATIENCE_TICKS = 25
_RECLAIM_TICKS = 3
_PLANNING_TICKS = 4  # a power of two


@dataclass(frozen=True)
class Situation:
    """What the planner reads each tick."""

    view: View
    droop: Droop
    course: Course
    witness: Witness
    voice: Voice
    bounds: b.Bounds
    common: Array  # the group's ratio at the last tick
    phase: Array  # how much of the slot has passed, 0 to 1
    tick: Array  # zone time
    age_ticks: Array


class Planner(RowState):
    def __init__(self, lanes: Lanes, tuning: Tuning, crossing_s: Array, period_s: Array) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._tuning = tuning
        self._period_s, self._lag_s = period_s.astype(np.float32), settings["lag_s"].copy()
        self.crossing_s = crossing_s.astype(np.float32)
        guard_pu = tuning.guard_pu + tuning.guard_pu_per_s * np.minimum(self.crossing_s, 30)
        # Where the zone hardly moves the voltage, a full guard would cost all its headroom.
        self._soft_pu = BAND_PU - np.minimum(guard_pu, np.maximum(0.3 * settings["swing_pu"][:, 2], 0.004))
        self._hard_pu = np.minimum(BAND_PU - tuning.reserve_guard_pu, BAND_PU - 5 * settings["noise_pu"])
        self._turn = np.full(count, np.inf, np.float32)  # the phase at which it makes this slot's claim
        self._bid = np.zeros((count, 2), np.uint8, order="F")  # the level that it last needed or claimed
        self._pressed_ticks = np.zeros((count, 2), np.int32, order="F")
        self._reclaim_ticks = np.zeros((count, 2), np.int32, order="F")
        self.leading = np.zeros((count, 2), bool, order="F")
        self.doubted = np.zeros(count, bool)

    def _far_knot(self, at: Array) -> Array:
        """The nearest knot that a claim made now reaches everyone before."""
        return clip(np.ceil(self.crossing_s[at] / self._period_s[at] + 0.85), 2, b.KNOTS - 2).astype(np.intp)

    def open_slot(self, at: Array, bounds: b.Bounds) -> None:
        """Whoever came nearest the last bound speaks first, so that the rest find their need met and stay quiet."""
        levels = bounds.levels[at, : b.REST, self._far_knot(at)]
        won = np.maximum(levels[:, : b.HARD], levels[:, b.HARD :])
        self.leading[at] = (self._bid[at] >= won) & (won > 0)
        behind = (b.VALUE[np.where(won > 0, won, b.ZERO)] - b.VALUE[self._bid[at]]).min(axis=1)
        self._turn[at] = clip(behind * self._tuning.rank_s_per_ratio / self._period_s[at], 0, 0.85)

    def reclaim(self, at: Array, side: int) -> None:
        """These lanes' bounds may be gone, so they say at once what they need."""
        self._reclaim_ticks[at, side] = _RECLAIM_TICKS

    def step(self, now: Situation) -> None:
        eye = now.droop.eye
        able = now.view.member & ~eye.stuck & ((now.view.silent_s <= SILENCE_S) | (now.droop.applied == 0))
        for side in (LOW, HIGH):
            pressed = (eye.strain_pu[:, side] > PRESSED_PU) | (DIRECTION[side] * now.droop.push > 0.03)
            self._pressed_ticks[:, side] = np.minimum(self._pressed_ticks[:, side] + 1, 1000) * pressed
            if len(at := np.flatnonzero(able & (pressed | (self._reclaim_ticks[:, side] > 0)))):
                self._claim_now(now, at, side)
            if self._tuning.resets and len(at := np.flatnonzero(self.leading[:, side] & able)):
                self._let_go(now, at, side)
        np.maximum(self._reclaim_ticks - 1, 0, out=self._reclaim_ticks)
        planning = now.age_ticks & (_PLANNING_TICKS - 1) == 0
        if planning.any():
            self._plan(now, planning, able)

    def _plan(self, now: Situation, planning: Array, able: Array) -> None:
        strain_pu = now.droop.eye.strain_pu
        self.doubted &= ~planning | (able & (strain_pu.max(axis=1) > PRESSED_PU))
        able = able & planning
        due = np.flatnonzero((now.phase >= self._turn) & able)
        self._turn[due] = np.inf
        for side in (LOW, HIGH):
            if len(due):
                self._claim_ahead(now, due, side)
            reaching = strain_pu[:, side] + now.course.trend_pu_s[:, side] * (3 * self._period_s) > _TIGHT_PU
            if self._tuning.rescue and len(at := np.flatnonzero(reaching & able & (self._pressed_ticks[:, side] == 0))):
                self._rescue(now, at, side)
        if self._tuning.recharge and len(due):
            self._claim_charge(now, due)

    def _credible(self, now: Situation, at: Array, side: int) -> Array:
        """Which of these lanes may claim. The others ask their neighbors for fresh voltages."""
        if not self._tuning.corroborate:
            return np.ones(len(at), bool)
        unchallenged = now.witness.is_absent(at) & now.voice.has_given_up(at)
        credible = now.witness.bears_out(now.droop.eye, at, side) | unchallenged
        self.doubted[at] = ~credible | unchallenged
        return credible

    def _need(self, now: Situation, at: Array, side: int, target_pu: Array | float, ahead_s: Array | float) -> Array:
        """The push, in this side's direction, that would put the strain at `target_pu` in `ahead_s`."""
        eye, direction = now.droop.eye, DIRECTION[side]
        base = now.course.settled[at]
        beyond = direction * np.maximum(direction * (now.droop.applied[at] - base), 0)
        base = base + self._tuning.droop_share * beyond * (direction * now.droop.push[at] > 0)
        drift_pu = self._tuning.trend_share * now.course.trend_pu_s[at, side] * ahead_s
        excess_pu = eye.strain_pu[at, side] + drift_pu - target_pu
        return direction * eye.swing.ratio(eye.swing.voltage_pu(base, at) + direction * excess_pu, at)

    def _opposed(self, now: Situation, at: Array, side: int) -> Array:
        """How far the zone means to push the other way, as a push in this direction; 0 if it does not."""
        return np.minimum(np.minimum(-now.bounds.most[at, 1 - side], DIRECTION[side] * now.bounds.rest[at]), 0)

    def _claim_ahead(self, now: Situation, at: Array, side: int) -> None:
        """The regular claim, for an instant so far ahead that the whole group will move together."""
        ahead_s = (self._far_knot(at) - now.phase[at]) * self._period_s[at] + self._lag_s[at]
        opposed = self._opposed(now, at, side)
        soft = self._need(now, at, side, self._soft_pu[at], ahead_s)
        self._bid[at, side] = b.level(np.minimum(soft, 1))
        floor = np.where(opposed < 0, opposed - _LOOKOUT_RATIO, 0)
        concerned = np.flatnonzero(soft > floor)
        if not len(concerned):
            return
        credible = self._credible(now, at[concerned], side)
        unproven, concerned = at[concerned[~credible]], concerned[credible]
        self._turn[unproven] = now.phase[unproven]
        at, ahead_s, contested, floor = at[concerned], ahead_s[concerned], opposed[concerned] < 0, floor[concerned]
        self._bid_ahead(now, at, side, b.SOFT, self._soft_pu[at], ahead_s)
        hard_pu = np.where(contested, _TIGHT_PU, self._hard_pu[at])
        binds = self._need(now, at, side, hard_pu, ahead_s) > np.where(contested, floor, 1)
        if binds.any():
            self._bid_ahead(now, at[binds], side, b.HARD, hard_pu[binds], ahead_s[binds])

    def _bid_ahead(self, now: Situation, at: Array, side: int, row: int, target_pu: Array, ahead_s: Array) -> None:
        tuning, swing, direction, far = self._tuning, now.droop.eye.swing, DIRECTION[side], self._far_knot(at)
        most = 1 if row == b.SOFT else 2
        # While a raise is still spreading, the slack that it has already made is no reason to let go.
        spreading_pu = direction * (swing.voltage_pu(now.common[at], at) - swing.voltage_pu(now.course.settled[at], at))
        need = np.minimum(self._need(now, at, side, target_pu, ahead_s), most)
        ample = self._need(now, at, side, target_pu - tuning.hold_pu - np.maximum(spreading_pu, 0), ahead_s)
        held, held_next = (now.bounds.levels[at, row + side, far + later] for later in (0, 1))
        last = b.VALUE[held]
        # A raise has a little to spare, so that near ties cause no second flood. Letting go takes only part of the
        # slack, so that a wrong swing cannot make the zone ring.
        short = need > last + tuning.spare_ratio * (row == b.SOFT) * (need < 1)
        eased = np.minimum(last, last + tuning.release_share * (ample - last) + 0.005)
        bid = b.level(np.where(short, np.minimum(need + tuning.spare_ratio, most), eased))
        self._bid[at, side] = np.maximum(
            self._bid[at, side], np.where(short | self.leading[at, side], bid, b.level(need))
        )
        # It holds for a knot more than it must, so that a late renewal is harmless, and for two in steady weather.
        renews = self.leading[at, side] & (bid > held_next)
        span = (far[:, None] <= _KNOT) & ((far + 1 + (bid == held))[:, None] >= _KNOT)
        now.bounds.claim(at, row + side, (bid * (short | renews))[:, None] * span)

    def _rescue(self, now: Situation, at: Array, side: int) -> None:
        """The plan would let the voltage drift out: raise the knots concerned, as early as possible."""
        at = at[self._credible(now, at, side)]
        far = self._far_knot(at)
        wanted = np.zeros((len(at), b.KNOTS), np.uint8)
        for knot in range(2, int(far.max(initial=0)) + 1):
            ahead_s = (knot - now.phase[at]) * self._period_s[at]
            short = self._need(now, at, side, _TIGHT_PU, ahead_s) > DIRECTION[side] * now.bounds.plan[at, knot] + 0.01
            wanted[:, knot] = b.level(self._need(now, at, side, self._hard_pu[at], ahead_s)) * (short & (knot <= far))
        now.bounds.claim(at, b.HARD + side, wanted)

    def _claim_now(self, now: Situation, at: Array, side: int) -> None:
        """Voltage comes before fairness: raise the present knots too."""
        eye, bounds = now.droop.eye, now.bounds
        at = at[self._credible(now, at, side)]
        pressed_ticks = self._pressed_ticks[at, side]
        if self._tuning.corroborate:
            # A strain that no neighbor shares gets time for the controller's own droop to cure it.
            cured = (pressed_ticks < _LONELY_PATIENCE_TICKS) | (eye.strain_pu[at, side] < PRESSED_PU)
            lonely = (now.witness.lead_pu(eye, at, side) > _LONELY_PU) & cured & (pressed_ticks > 0)
            self.doubted[at[lonely & (pressed_ticks < _LONELY_PATIENCE_TICKS)]] = True
            at, pressed_ticks = at[~lonely], pressed_ticks[~lonely]
        if not len(at):
            return
        if self._tuning.resets:
            # After a shock, a plan that pushes the other way was made for weather that has passed.
            stale = (pressed_ticks > 0) & now.course.is_shocked(side, at) & (self._opposed(now, at, side) < 0)
            stale = at[stale & self._may_reset(now, at)]
            bounds.reset(stale, 1 - side, now.tick[stale])
        contested = self._opposed(now, at, side) < 0
        span = np.asarray(_KNOT <= self._far_knot(at)[:, None] + 1)
        soft = np.minimum(self._need(now, at, side, self._soft_pu[at], 0), 1)
        hard = self._need(now, at, side, np.where(contested, _TIGHT_PU, self._hard_pu[at]), 0)
        planned = DIRECTION[side] * bounds.plan[at, :2].min(axis=1) if side == LOW else -bounds.plan[at, :2].max(axis=1)
        for row, need, told in ((b.SOFT, soft, soft > 0), (b.HARD, hard, (hard > 1) | contested & (hard > planned))):
            # Each raise is a flood, so it is made only when it matters, and then with something to spare.
            matters = told & (b.level(need) > bounds.levels[at, row + side, :2].min(axis=1))
            generous = np.minimum(need + self._tuning.urgent_extra * (abs(need) + 0.2) * ~contested, 1 + row)
            raised = bounds.claim(at, row + side, (b.level(generous) * matters)[:, None] * span)
            self._bid[at[raised], side] = bounds.levels[at[raised], row + side, 1]

    def _may_reset(self, now: Situation, at: Array) -> Array:
        return now.tick[at] - now.bounds.reset_tick[at].max(axis=1) > (self.crossing_s[at] + 4) * TICKS_PER_S

    def _let_go(self, now: Situation, at: Array, side: int) -> None:
        """A shock has relieved the bus that set the bound, so the zone need not wind down slowly."""
        relieved = now.course.is_shocked(1 - side, at) & (now.course.calm_ticks[at] * TICK_S > 2)
        at = at[relieved]
        if len(at):
            held = DIRECTION[side] * now.bounds.plan[at, 0]
            slack = self._need(now, at, side, self._soft_pu[at], 0) < held - 0.3
            at = at[slack & (held > 0.3) & self._may_reset(now, at) & self._credible(now, at, 1 - side)]
            now.bounds.reset(at, side, now.tick[at])
            self.leading[at, side] = False
            self.reclaim(at, side)

    def _claim_charge(self, now: Situation, at: Array) -> None:
        drift = now.view.charge_drift[at]
        told = abs(drift) > b.REST_DEADBAND
        at, drift = at[told], drift[told]
        if not len(at):
            return
        # Early in the long period only, so that the claim has crossed the zone well before it is used.
        early = now.bounds.slot[at] % b.REST_SLOTS < 2
        wanted = np.zeros((len(at), b.KNOTS), np.uint8)
        for column, amount in ((b.REST_KNOTS - 1, drift), (b.KNOTS - 1, -drift)):
            wanted[:, column] = clip(amount / b.DRIFT_PER_LEVEL, 0, 255) * early
        now.bounds.claim(at, b.REST, wanted)
