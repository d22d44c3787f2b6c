"""Times each bus's spells, and gathers all that its need depends on."""

import numpy as np

from fairvolt.compiled import F32, Floats, clip, inlined, kernel, maximum, minimum, tiles, where, width
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU, SILENCE_S
from fairvolt.control.inverter.model import response_s
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.act.values import Effort
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.guard import battery_guard_pu
from fairvolt.control.rules.corridor.need.idle_spill import IdleSpill
from fairvolt.control.rules.corridor.need.lurch import Lurch
from fairvolt.control.rules.corridor.need.reading_age import ReadingAge
from fairvolt.control.rules.corridor.need.sunny_guard import SunnyGuard
from fairvolt.control.rules.corridor.need.values import DROOPED_S, Needs, OwnNeeds
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.regulators.values import Limits
from fairvolt.control.rules.corridor.sense.values import Sensed, Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, LAPSE_S, SOLAR_SHARE
from fairvolt.control.sensing.reading import HIGH, direction_of
from fairvolt.control.view import LaneView
from fairvolt.units import SOLAR, TICK_S, Array

_FIRST_TICKS = 2  # before the median of three readings means anything
_PATIENT_PU, _PATIENCE_S = 0.052, 7.5
_JUST_OUT_PU = 0.0502
_SUN_MEAN_S, _SUN_STEP_PU, _SLOWEST_SUN_PU_PER_S = 3.0, 0.002, 1e-5
_MEAN_S = 2.0
_CYCLE_S = 30.0
_DROOPED = 0.05  # a mean push by droop that counts
_NONE_IS_SLOW = np.empty(0, np.float32)


class Need(LaneState):
    _own: OwnNeeds
    _idle_spill: IdleSpill
    _lurch: Lurch
    _sunny_guard: SunnyGuard
    _recent_sun_pu: F32
    _reading_age: ReadingAge

    def __init__(self, lanes: Lanes, terms: Terms, guard_pu: Array, options: Options) -> None:
        super().__init__(len(settings := lanes.settings))
        self._idle_spill.start(settings, terms)
        self._lurch.start(settings, terms)
        self._sunny_guard.start(settings, options.sunny_guard_pu)
        self._terms, self._any_slow = terms, bool(self._lurch.allowed[:].any())
        self._own.response_s, self._own.largest_swing_pu = response_s(settings), settings["swing_pu"].max(axis=1)
        self._own.guard_pu, self._own.battery_guard_pu = guard_pu, battery_guard_pu(settings, terms)
        spill_credit = np.where(settings["kind"] == SOLAR, SOLAR_SHARE, SOLAR_SHARE / 2)  # a battery sees no sun
        self._own.spill_credit = spill_credit * (1 - settings["others_spill_share"])
        self._own.surely_reached, self._own.raise_gain = self._lurch.surely_reached, options.raise_gain
        self._own.since_thrown_s = self._own.since_droop_s = np.inf

    def step(self, view: LaneView, prior: Prior, effort: Effort, sensed: Sensed, limits: Limits) -> Needs:
        self._step(view, prior, effort, sensed, limits, self._lurch.unshown() if self._any_slow else _NONE_IS_SLOW)
        return Needs(limits.heeded, sensed, limits, self._terms, prior, effort, self._own)

    @kernel
    def _step(
        self, view: LaneView, prior: Prior, effort: Effort, sensed: Sensed, limits: Limits, unshown: Floats
    ) -> None:
        for tile in range(tiles(self)):
            lanes, any_spill = range(width(self, tile)), False
            for i in lanes:
                any_spill |= self[tile, i]._idle_spill.is_busy(prior[tile, i].reached)
            if any_spill:
                for i in lanes:
                    self[tile, i]._idle_spill.step(limits[tile, i].heeded, prior[tile, i].reached)
            for i in lanes:
                at = tile, i
                self[at]._time_spells(view[at], prior[at], effort[at], sensed[at], limits[at].heeded)
                self[at]._date_reading(limits[at].heeded, prior[at])
                self[at]._time_droop(prior[at], effort[at])
                self[at]._follow_sun(limits[at].heeded)
                self[at]._thin_guard(view[at], prior[at], sensed[at])
                self[at]._choose_pressed(prior[at], sensed[at], limits[at])
            if len(unshown):
                for i in lanes:
                    self[tile, i]._lurch.watch(limits[tile, i].heeded, prior[tile, i].reached)
                for i in lanes:
                    at, lane = (tile, i), self[tile, i]
                    lane._lurch.sample(limits[at].heeded, prior[at].reached, effort[at].applied, unshown[lane.row])
                for i in lanes:
                    self[tile, i]._hand_on_lurch()

    @inlined
    def _time_spells(self, view: LaneView, prior: Prior, effort: Effort, sensed: Sensed, voltage: Voltage) -> None:
        # A lane on the curve would take its own moves, and its neighbors', for weather. So it may not claim.
        self._own.able = (sensed.seen_ticks > _FIRST_TICKS) & ((view.silent_s <= SILENCE_S) | (effort.applied == 0))
        self._own.age_s += TICK_S
        self._own.coming_pu = view.coming_pu
        self._own.mean_high_pu += (voltage.strain_pu[HIGH] - self._own.mean_high_pu) * (TICK_S / _MEAN_S)
        for side in range(2):
            out_pu = where((side == HIGH) & self._rests_at_edge(prior, sensed), _JUST_OUT_PU, PRESSED_PU)
            out_s = self._own.out_s[side] + where(voltage.strain_pu[side] > out_pu, TICK_S, 0.0)
            self._own.out_s[side] = where((voltage.strain_pu[side] > EDGE_PU) & self._own.able, out_s, 0.0)
        self._own.idle_spill_s, self._own.distrust_s = self._idle_spill.for_s, self._idle_spill.distrust_s

    @inlined
    def _date_reading(self, voltage: Voltage, prior: Prior) -> None:
        self._own.outdated = self._reading_age.is_outdated(voltage, prior)
        self._own.able &= ~self._own.outdated

    @inlined
    def _time_droop(self, prior: Prior, effort: Effort) -> None:
        drooped = self._own.drooped - clip(prior.fallen, 0, self._own.drooped)  # the zone has taken that much over
        drooped += (maximum(-effort.push, 0) - drooped) * (TICK_S / DROOPED_S)
        self._own.drooped = drooped * (drooped > 1e-6)
        for side in range(2):
            is_drooping, since_s = direction_of(side) * effort.push > 0, self._own.since_droop_s[side]
            begins = is_drooping & (since_s > self._own.response_s)
            self._own.droops_again[side] = where(begins, since_s < _CYCLE_S, self._own.droops_again[side])
            self._own.since_droop_s[side] = where(is_drooping, 0.0, since_s + TICK_S)
        self._own.drooping_s = (self._own.drooping_s + TICK_S) * (drooped > _DROOPED)

    @inlined
    def _follow_sun(self, voltage: Voltage) -> None:
        """A spill's swing is what the sun adds to its bus."""
        risen_pu = voltage.swing.curtail - self._recent_sun_pu
        risen_pu *= abs(risen_pu) < _SUN_STEP_PU
        self._recent_sun_pu = voltage.swing.curtail - risen_pu * (1 - TICK_S / _SUN_MEAN_S)
        self._own.sunrise_pu_per_s = maximum(risen_pu / _SUN_MEAN_S - _SLOWEST_SUN_PU_PER_S, 0)

    @inlined
    def _thin_guard(self, view: LaneView, prior: Prior, sensed: Sensed) -> None:
        self._own.sunny_aim_pu = self._sunny_guard.aim_pu(view.sun, minimum(prior.calm_s, sensed.since_shock_s))

    @inlined
    def _choose_pressed(self, prior: Prior, sensed: Sensed, limits: Limits) -> None:
        """In the reserve there is hardly a guard, so a bus that has only just drifted out gives the plan some time."""
        patient = (abs(prior.reached) > 0.98) & (minimum(prior.calm_s, sensed.since_shock_s) > 2 * LAPSE_S)
        patient &= limits.may_wait & ~sensed.covering
        patient &= self._own.longest_out_s() < _PATIENCE_S - 2 * self._own.response_s
        pressed_pu = where(patient, _PATIENT_PU, where(self._rests_at_edge(prior, sensed), _JUST_OUT_PU, 0.0))
        self._own.pressed_pu = maximum(pressed_pu, limits.least_pressed_pu)

    @inlined
    def _rests_at_edge(self, prior: Prior, sensed: Sensed) -> bool:
        """A trial spill can leave a dead roof within a meter's step of being pressed."""
        return sensed.covering_bare & self._own.anticipates() & (prior.reached < -1)

    @inlined
    def _hand_on_lurch(self) -> None:
        lurch = self._lurch
        self._own.surely_reached = lurch.surely_reached
        for side in range(2):
            self._own.thrown_pu[side], self._own.jump_pu[side] = lurch.thrown_pu[side], lurch.jump_pu[side]
            self._own.ahead_pu[side] = lurch.ahead_pu[side]
            self._own.is_sliding[side] = lurch.pu_per_s[side] > 0
            since_s = self._own.since_thrown_s[side] + TICK_S
            self._own.since_thrown_s[side] = where(lurch.ahead_pu[side] > 0, 0.0, since_s)
