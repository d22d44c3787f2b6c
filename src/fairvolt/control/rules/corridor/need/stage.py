"""Times each bus's spells, and gathers all that its need depends on."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU, SILENCE_S
from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.act.values import Effort
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.guard import battery_guard_pu
from fairvolt.control.rules.corridor.need.idle_spill import IdleSpill
from fairvolt.control.rules.corridor.need.lurch import Lurch
from fairvolt.control.rules.corridor.need.values import DROOPED_S, Needs
from fairvolt.control.rules.corridor.options import Options
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.regulators.values import Limits
from fairvolt.control.rules.corridor.sense.values import Sensed
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, LAPSE_S, QUICK_S, SOLAR_SHARE
from fairvolt.units import SOLAR, TICK_S, Array

_FIRST_TICKS = 2  # before the median of three readings means anything
_PATIENT_PU, _PATIENCE_S = 0.052, 7.5
_DROOPED = 0.05  # a mean push by droop that counts


class Need(RowState):
    def __init__(self, lanes: Lanes, terms: Terms, guard_pu: Array, options: Options) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._terms, self._options = terms, options
        self._idle_spill, self._lurch = IdleSpill(settings, terms), Lurch(settings, terms)
        self._response_s, self._largest_swing_pu = response_s(settings), settings["swing_pu"].max(axis=1)
        self._guard_pu, self._battery_guard_pu = guard_pu.copy(order="F"), battery_guard_pu(settings, terms)
        self._spill_credit = np.where(settings["kind"] == SOLAR, SOLAR_SHARE, SOLAR_SHARE / 2)  # it sees no sun
        self._spill_credit *= 1 - settings["others_spill_share"]
        self._ward_is_idle = settings["ward_lacks_curve"] & terms.anticipates & (self._response_s > QUICK_S)
        self._out_s = np.zeros((count, 2), np.float32, order="F")
        self._age_s, self._drooped, self._drooping_s = np.zeros((3, count), np.float32)

    def step(self, view: View, prior: Prior, effort: Effort, sensed: Sensed, limits: Limits) -> Needs:
        voltage = limits.heeded
        # A lane on the curve would take its own doing, and its neighbors', for weather.
        able = (sensed.seen_ticks > _FIRST_TICKS) & ((view.silent_s <= SILENCE_S) | (effort.applied == 0))
        self._age_s += TICK_S
        self._out_s += np.float32(TICK_S) * (voltage.strain_pu > PRESSED_PU)
        self._out_s *= (voltage.strain_pu > EDGE_PU) & able[:, None]
        self._time_droop(prior, effort)
        self._idle_spill.step(voltage, prior.reached)
        self._lurch.step(voltage, prior.reached, effort.applied)
        return Needs(
            voltage=voltage,
            sensed=sensed,
            limits=limits,
            terms=self._terms,
            prior=prior,
            effort=effort,
            able=able,
            guard_pu=self._guard_pu,
            pressed_pu=self._pressed_pu(prior, sensed, limits),
            out_s=self._out_s,
            response_s=self._response_s,
            thrown_pu=self._lurch.thrown_pu,
            jump_pu=self._lurch.jump_pu,
            ahead_pu=self._lurch.ahead_pu,
            idle_spill_s=self._idle_spill.for_s,
            _surely_reached=self._lurch.surely_reached,
            _ward_is_idle=self._ward_is_idle,
            _distrust_s=self._idle_spill.distrust_s,
            _age_s=self._age_s,
            _drooped=self._drooped,
            _drooping_s=self._drooping_s,
            _battery_guard_pu=self._battery_guard_pu,
            _largest_swing_pu=self._largest_swing_pu,
            _spill_credit=self._spill_credit,
            _raise_gain=self._options.raise_gain,
        )

    def _time_droop(self, prior: Prior, effort: Effort) -> None:
        self._drooped -= clip(prior.fallen, 0, self._drooped)  # the zone has taken that much over
        self._drooped += (np.maximum(-effort.push, 0) - self._drooped) * (TICK_S / DROOPED_S)
        self._drooped *= self._drooped > 1e-6
        self._drooping_s = (self._drooping_s + TICK_S) * (self._drooped > _DROOPED)

    def _pressed_pu(self, prior: Prior, sensed: Sensed, limits: Limits) -> Array:
        """In the reserve there is hardly a guard, so a bus that has only just drifted out gives the plan some time."""
        patient = (abs(prior.reached) > 0.98) & (np.minimum(prior.calm_s, sensed.since_shock_s) > 2 * LAPSE_S)
        patient &= limits.may_wait & ~sensed.covering
        patient &= np.maximum(*self._out_s.T) < _PATIENCE_S - 2 * self._response_s
        return np.maximum(np.float32(_PATIENT_PU) * patient, limits.least_pressed_pu)
