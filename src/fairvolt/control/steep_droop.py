"""The droop of `ratio` and `average` on top of the group's ratio. Alone, they do as `corridor` does."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU, SILENCE_S
from fairvolt.control.reading import BAND_PU, HIGH, LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.act.droop import Droop as Fallback
from fairvolt.control.rules.corridor.regulators.terms import terms_for
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.signals import Why
from fairvolt.units import KVAR_SHARE, RATIO_LIMIT, TICK_S, Array

_RELIEVED_PU = 0.0482
_GONE_PU = 0.042
_FULL_PU = 0.0493
_DEEPEST_PU = 0.003
_DROOP_S = 1.0
_DROOP_PU_S = 0.02


class Droop(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.reading = Reading(lanes)
        self.applied = np.zeros(count, np.float32)  # the ratio that the ramp limit has let it reach
        self.push = np.zeros(count, np.float32)  # its own ratio less the group's
        self.deeper_pu = np.zeros(count, np.float32)  # how much further inside the limit than usual it aims
        self._common = np.zeros(count, np.float32)
        self._alone = np.zeros(count, np.float32)
        self._fallback = Fallback(lanes, terms_for(lanes.settings))
        self._was_silent = np.zeros(count, bool)
        self._slew = TICK_S * clip(settings["ramp_kw_s"] / np.maximum(KVAR_SHARE * settings["kva"], 1e-3), 0.02, 2)
        self._ratio_per_pu = 1 / settings["swing_pu"].max(axis=1)

    def step(self, view: View, common: Array) -> tuple[Array, Array]:
        """Each lane's ratio, and why."""
        self.reading.step(view, self.applied)
        return self.act(view, common)

    def act(self, view: View, common: Array) -> tuple[Array, Array]:
        """`step` for a rule that has stepped the reading itself."""
        common = clip(common.astype(np.float32), -RATIO_LIMIT, RATIO_LIMIT)
        low, high = self.reading.strain_pu[:, LOW], self.reading.strain_pu[:, HIGH]
        strain = np.maximum(low, high)
        ratio, why = common.copy(), (common != 0).astype(np.uint8) * np.uint8(Why.FOLLOWING)
        silent = view.silent_s > SILENCE_S
        strain *= silent | ~self.reading.stuck  # with a stuck sensor, the group is the better guide

        # One that hears again hands over gradually, if its bus needs what it was doing alone.
        at = np.flatnonzero(self._was_silent & ~silent & (strain > _RELIEVED_PU))
        beyond = self._alone[at] - common[at]
        self.push[at], self._common[at] = beyond * (beyond * self._alone[at] > 0), common[at]
        at = np.flatnonzero((strain > PRESSED_PU) | (self.push != 0))
        if len(at):
            ratio[at] = self._pressed(at, common[at], strain[at], np.sign(low[at] - high[at]))
            why[at[self.push[at] != 0]] = Why.DROOP
        self._alone = self._fallback.stand_by(Voltage.of(self.reading, self.reading.strain_pu), view, ratio)
        ratio[silent], why[silent], self.push[silent] = self._alone[silent], Why.FALLBACK, 0
        self._was_silent, self._common = silent, common
        self.applied += clip(ratio * view.member - self.applied, -self._slew, self._slew)
        return ratio, why

    def _pressed(self, at: Array, common: Array, strain: Array, direction: Array) -> Array:
        # A bus that keeps crossing the limit is taken further inside it, so that its spell ends.
        deeper_pu = self.deeper_pu[at] + np.where(strain > BAND_PU, 1e-4, -1e-5)
        self.deeper_pu[at] = clip(deeper_pu, 0, _DEEPEST_PU) * (self.push[at] != 0)
        strain = strain + self.deeper_pu[at]
        share = clip((strain - _RELIEVED_PU) / (_FULL_PU - _RELIEVED_PU), 0, 1)
        wanted = share * (1.1 * RATIO_LIMIT * direction - common)
        # What the group takes over, the droop need not do as well.
        push = self.push[at]
        push = clip(push - (common - self._common[at]), np.minimum(push, 0), np.maximum(push, 0))
        # Many droop at once, so in a strong zone each must move slowly unless the voltage is far off.
        slew = np.minimum(self._slew[at], (_DROOP_PU_S + 3 * abs(strain - _FULL_PU)) * self._ratio_per_pu[at] * TICK_S)
        push += clip((wanted - push) * np.where(strain < _GONE_PU, 1, TICK_S / _DROOP_S), -slew, slew)
        push = clip(push, -RATIO_LIMIT - common, RATIO_LIMIT - common)
        self.push[at] = push * ((abs(push) > 0.01) | (share > 0))
        return common + self.push[at]
