"""What a controller adds by its own voltage: to the group's ratio at the edge of the band, or to 0 when it is alone."""

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, SMOOTHING_S, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.needs import edge_pu
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.units import KVAR_SHARE, RATIO_LIMIT, TICK_S, Array


class Droop(RowState):
    """It pushes on while its bus is past one strain, lets go while it is inside another, and holds between them.

    Whether all push at once or it pushes alone changes the effect a hundredfold, and it cannot tell which. So it starts
    at a pace that is safe for all at once, and quickens for as long as that has not been enough.
    """

    def __init__(self, lanes: Lanes, tuning: Tuning) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._tuning = tuning
        self.applied = np.zeros(count, np.float32)  # the ratio that the ramp limit has let it reach
        self.push = np.zeros(count, np.float32)  # its own ratio less the base
        self._base = np.zeros(count, np.float32)
        self._futile_s = np.zeros(count, np.float32)  # how long it has pushed on or let go, to little effect
        self._response_s = response_s(settings)
        self._swing_pu = settings["swing_pu"][:, 1:3].max(axis=1)
        self._slew = TICK_S * clip(settings["ramp_kw_s"] / np.maximum(KVAR_SHARE * settings["kva"], 1e-3), 0.02, 2)
        self._most = np.c_[np.full(count, RATIO_LIMIT, np.float32), settings["most_absorbed"]]
        self._edge_pu = edge_pu(settings, tuning)
        self._worst_error_pu = np.zeros(count, np.float32)
        self._silent_s = np.zeros(count, np.float32)

    def step(self, view: View, reading: Reading, common: Array, recruit_pu: Array, patient: Array) -> Array:
        """`recruit_pu` is how far inside each limit a conflict asks everyone to stay."""
        tuning, alone = self._tuning, view.silent_s > SILENCE_S
        base = common * ~alone
        past_pu = reading.strain_pu + recruit_pu * ~alone[:, None] - tuning.pressed_pu
        pressed = np.maximum(past_pu[:, LOW], past_pu[:, HIGH]) > 0
        at = np.flatnonzero((pressed & ~patient) | (self.push != 0) | alone)
        if len(at):
            self._move(at, view, reading, base[at], past_pu[at], patient[at])
        self._base, self._silent_s = base, view.silent_s.copy()
        ratio = base + self.push
        self.applied += clip(ratio * view.member - self.applied, -self._slew, self._slew)
        return ratio

    def _move(self, at: Array, view: View, reading: Reading, base: Array, past_pu: Array, patient: Array) -> None:
        tuning, silent_s, was_silent_s = self._tuning, view.silent_s[at], self._silent_s[at]
        alone, push = silent_s > SILENCE_S, self.push[at]
        # What the group takes over, the droop need not do as well. Alone, it starts from what the group was doing.
        taken = push - (base - self._base[at])
        push = np.where(alone, taken, clip(taken, np.minimum(push, 0), np.maximum(push, 0)))
        side = np.where(push == 0, past_pu[:, HIGH] > past_pu[:, LOW], push < 0).astype(np.intp)
        direction, past_pu = np.take(DIRECTION, side), past_pu[np.arange(len(at)), side]
        # A lapse of the radio that its bus has not needed leaves nothing behind.
        push = abs(push) * (alone | (was_silent_s <= SILENCE_S) | (was_silent_s > tuning.lapse_s) | (past_pu > 0))

        # Alone, it first moves well inside what it will later tolerate, so that noise cannot set it off again.
        inset_pu = alone * (silent_s < tuning.alone_settles_s) * tuning.droop_band_pu
        step_pu = reading.meter.step_pu[at]
        error_pu = past_pu + np.where(alone, inset_pu, tuning.pressed_pu - self._edge_pu[at])
        hold_pu = step_pu + alone * np.where(
            base - push * (side == HIGH) < -1, tuning.droop_band_pu, tuning.alone_band_pu - 4 * inset_pu
        )
        error_pu = np.maximum(error_pu, 0) * ~patient + np.minimum(error_pu + hold_pu, 0) * (
            ~alone | (silent_s > tuning.lapse_s)
        )
        # It quickens only while the bus is out of band or has ample room, and starts afresh once the error has halved.
        way, size_pu = np.sign(error_pu), abs(error_pu)
        hasty = np.where(
            way > 0,
            past_pu > np.where(alone, -inset_pu, BAND_PU - tuning.pressed_pu),
            size_pu > tuning.droop_band_pu * ~alone,
        )
        worst_pu = way * self._worst_error_pu[at]
        futile = hasty & (worst_pu > 0) & (size_pu > worst_pu / 2)
        self._worst_error_pu[at] = way * np.maximum(worst_pu * futile, size_pu)
        futile_s = self._futile_s[at] = (self._futile_s[at] + TICK_S) * futile
        delay_s = tuning.droop_delays * (self._response_s[at] + reading.meter.poll_s[at] / 2)
        # A small error shows late, through the reading's filter.
        error_pu -= clip(error_pu, -tuning.filtered_pu, tuning.filtered_pu) * (SMOOTHING_S / (SMOOTHING_S + delay_s))
        delay_s_small = delay_s + SMOOTHING_S
        haste = (futile_s / (tuning.quicken_delays * delay_s_small)) ** 2
        pace_pu_s = (error_pu + haste * (error_pu + way * tuning.droop_floor_pu)) / delay_s
        push += clip(pace_pu_s * TICK_S / self._swing_pu[at], -self._slew[at], self._slew[at])

        most = (self._most[at, side] - direction * base) * (~alone | (direction * (1 - view.v_pu[at]) > 0))
        self.push[at] = direction * clip(push, 0, np.maximum(most, 0)) * view.member[at]
        self._futile_s[at] *= self.push[at] != 0
