"""What a controller does by its own voltage: droop on top of the group's ratio, and the fallback when it is alone."""

import numpy as np

from fairvolt.control.reading import BAND_PU, HIGH, LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.signals import Why
from fairvolt.units import KVAR_SHARE, RATIO_LIMIT, TICK_S, Array

SILENCE_S = 1.95
PRESSED_PU = 0.0497  # the strain at which a connected controller leaves the group's ratio

_RELIEVED_PU = 0.0482
_GONE_PU = 0.042
_FULL_PU = 0.0493
_DEEPEST_PU = 0.003
_DROOP_S = 1.0
_DROOP_PU_S = 0.02
_LETTING_GO_S = 3.0
_LASTING_S = 7.0
_FALLBACK_S = 2.2


class Droop(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.reading = Reading(lanes)
        self.applied = np.zeros(count, np.float32)  # the ratio that the ramp limit has let it reach
        self.push = np.zeros(count, np.float32)  # its own ratio less the group's
        self.deeper_pu = np.zeros(count, np.float32)  # how much further inside the limit than usual it aims
        self._common = np.zeros(count, np.float32)
        self._alone = np.zeros(count, np.float32)
        self._steadied = np.zeros(count, np.float32)
        self._was_silent = np.zeros(count, bool)
        self._long_silent = np.zeros(count, bool)
        self._slew = TICK_S * clip(settings["ramp_kw_s"] / np.maximum(KVAR_SHARE * settings["kva"], 1e-3), 0.02, 2)
        # A stronger zone gets a flatter curve, which bounds the loop gain when all fall back at once.
        self._width_pu = clip(0.2 * settings["swing_pu"].max(axis=1), 0.01, 0.04)
        self._ratio_per_pu = 1 / settings["swing_pu"].max(axis=1)
        self._braking = self._slew * TICK_S / np.maximum(settings["lag_s"], TICK_S)
        self._play = np.minimum(1.2 * settings["noise_pu"] / self._width_pu, 0.2)

    def would_act_alone(self) -> Array:
        lasting_pu = self.reading.limit_strain_pu * self._long_silent[:, None]
        return np.maximum(self.reading.strain_pu, lasting_pu).max(axis=1) > _FULL_PU - 1.2 * self._width_pu

    def step(self, view: View, common: Array) -> tuple[Array, Array]:
        """Each lane's ratio, and why."""
        self.reading.step(view, self.applied)
        return self.act(view, common)

    def act(self, view: View, common: Array, patient: Array | bool = False) -> tuple[Array, Array]:
        """`step` for a rule that has stepped the reading itself. A patient lane does not start to droop."""
        common = clip(common.astype(np.float32), -RATIO_LIMIT, RATIO_LIMIT)
        low, high = self.reading.strain_pu[:, LOW], self.reading.strain_pu[:, HIGH]
        strain = np.maximum(low, high)
        ratio, why = common.copy(), (common != 0).astype(np.uint8) * np.uint8(Why.FOLLOWING)
        silent, self._long_silent = view.silent_s > SILENCE_S, view.silent_s > _LASTING_S - 1.5
        strain *= silent | ~self.reading.stuck  # with a stuck sensor, the group is the better guide

        # One that hears again hands over gradually, if its bus needs what it was doing alone.
        at = np.flatnonzero(self._was_silent & ~silent & (strain > _RELIEVED_PU))
        beyond = self._alone[at] - common[at]
        self.push[at], self._common[at] = beyond * (beyond * self._alone[at] > 0), common[at]
        at = np.flatnonzero(((strain > PRESSED_PU) > patient) | (self.push != 0))
        if len(at):
            ratio[at] = self._pressed(at, common[at], strain[at], np.sign(low[at] - high[at]))
            why[at[self.push[at] != 0]] = Why.DROOP
        at = np.flatnonzero(silent)
        if len(at):
            ratio[at] = self._fall_back(at, view)
            why[at] = Why.FALLBACK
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

    def _fall_back(self, at: Array, view: View) -> Array:
        # A margin that grows with its own push would feed that push for a minute, so a lasting silence fixes it.
        lasting = clip((view.silent_s[at, None] - _LASTING_S) / _LETTING_GO_S, 0, 1)
        low, high = (self.reading.strain_pu[at] * (1 - lasting) + self.reading.limit_strain_pu[at] * lasting).T
        v_pu = view.v_pu[at]
        strain, direction = np.maximum(low, high), np.sign(low - high)
        was = np.where(self._was_silent[at], self._alone[at], self.applied[at])
        # The curve is filtered anyway, and a second filter would make the loop ring.
        strain = strain + direction * (self.reading.smooth_pu[at] - self.reading.v_pu[at])
        curve = direction * clip(RATIO_LIMIT * (1.03 + (strain - _FULL_PU) / self._width_pu[at]), 0, 1.5 * RATIO_LIMIT)
        # Most silences are bad luck and soon over, so it eases into doing less.
        eased = np.where(abs(curve) < abs(was), np.minimum((view.silent_s[at] - SILENCE_S) / _LETTING_GO_S, 1) ** 2, 1)
        # If all fall back at once, each has this far to go, and a slow inverter must be able to stop there.
        left = abs(curve - was) * self._width_pu[at] / RATIO_LIMIT + np.maximum(strain - _FULL_PU, 0)
        braking = self._braking[at] * np.where(was < -1, np.float32(0.35), 1)  # curtailing takes longer than vars
        slew = np.minimum(self._slew[at], np.sqrt(braking * left * self._ratio_per_pu[at]))
        alone = was + clip((curve - was) * eased * (TICK_S / _FALLBACK_S), -slew, slew)
        reach = RATIO_LIMIT + self._play[at]
        alone = clip(alone, -reach * (v_pu > 1), reach * (v_pu < 1)) * ((abs(alone) > 0.002) | (curve != 0))
        # A little play keeps sensor noise out of the output.
        play = np.minimum(self._play[at], abs(alone) / 2)
        steadied = clip(np.where(self._was_silent[at], self._steadied[at], alone), alone - play, alone + play)
        self._alone[at], self._steadied[at], self.push[at] = alone, steadied, 0
        return clip(steadied, -RATIO_LIMIT, RATIO_LIMIT)
