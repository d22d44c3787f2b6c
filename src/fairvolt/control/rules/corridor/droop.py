"""What a controller adds by its own voltage: to the group's ratio at the edge of the band, or to 0 when it is alone."""

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.guards import QUICK_LAG_S
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, SMOOTHING_S, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.needs import Needs
from fairvolt.control.selection import which
from fairvolt.units import KVAR_SHARE, TICK_S, Array


class Droop(RowState):
    """It pushes on while its bus is past one strain, lets go while it is inside another, and holds between them.

    Whether all push at once or it pushes alone changes the effect a hundredfold, and it cannot tell which. So it starts
    at a pace that is safe for all at once, and quickens for as long as that has not been enough.
    """

    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.applied = np.zeros(count, np.float32)  # the ratio that the ramp limit has let it reach
        self.push = np.zeros(count, np.float32)  # its own ratio less the base
        self.inset_pu = np.zeros((count, 2), np.float32, order="F")  # how much further inside each limit it aims
        self._base, self._silent_s, self._full_s = np.zeros((3, count), np.float32)
        self._futile_s, self._worst_error_pu = np.zeros((2, count), np.float32)  # of a move that has had little effect
        self._lag_s = np.maximum(settings["lag_s"] - np.float32(QUICK_LAG_S), 0)
        self._on_taps = settings["regulated"].copy()
        self._swing_pu = settings["swing_pu"][:, 1:3].max(axis=1)
        self._slew = TICK_S * clip(settings["ramp_kw_s"] / np.maximum(KVAR_SHARE * settings["kva"], 1e-3), 0.02, 2)

    def step(self, needs: Needs, view: View, common: Array, patient: Array) -> Array:
        alone = view.silent_s > SILENCE_S
        base = common * ~alone
        past_pu = needs.reading.strain_pu + self.inset_pu - needs.tuning.pressed_pu
        # Its own push lifts its own reading more than the buses in its care, so alone it allows for them at its limit.
        if len(at := which((view.silent_s > needs.tuning.lapse_s) & (self.push != 0))):
            past_pu[at] += np.maximum(needs.reading.limit_strain_pu[at] - needs.reading.strain_pu[at], 0)
        pressed = np.maximum(past_pu[:, LOW], past_pu[:, HIGH]) > 0
        if len(at := which((pressed & ~patient) | (self.push != 0) | alone)):
            self._move(needs, view, at, base[at], past_pu[at], patient[at])
        self._base, self._silent_s = base, view.silent_s.copy()
        ratio = base + self.push
        self.applied += clip(ratio * view.member - self.applied, -self._slew, self._slew)
        return ratio

    def _move(self, needs: Needs, view: View, at: Array, base: Array, past_pu: Array, patient: Array) -> None:
        tuning, silent_s, was_silent_s = needs.tuning, view.silent_s[at], self._silent_s[at]
        alone, push, slew, applied = silent_s > SILENCE_S, self.push[at], self._slew[at], self.applied[at]
        # What the group takes over, the droop need not do as well. Alone, it starts from what the group was doing.
        taken = push - (base - self._base[at])
        push = np.where(alone, taken, clip(taken, np.minimum(push, 0), np.maximum(push, 0)))
        side = np.where(push == 0, past_pu[:, HIGH] > past_pu[:, LOW], push < 0).astype(np.intp)
        # However deep it is asked to go, it stops at its own other limit.
        room_pu = needs.aims.edge_pu[at] - needs.reading.strain_pu[at, 1 - side] - tuning.keep_pu
        direction, past_pu = np.take(DIRECTION, side), np.minimum(past_pu[np.arange(len(at)), side], room_pu)
        # If its zone has gone on without it, and its bus has room, a silence leaves nothing behind.
        back = ~alone & (was_silent_s > SILENCE_S) & ((was_silent_s < tuning.lapse_s) | (base != 0))
        push = abs(push) * ~(back & (past_pu < 0))

        # Alone, it first moves well inside what it will later tolerate, so that noise cannot set it off again.
        spilling = (side == HIGH) & (push - base > 1)
        settling = np.minimum(silent_s, needs.forecast.since_shock_s[at]) < tuning.alone_settles_s
        edge_pu = tuning.pressed_pu - needs.aims.edge_pu[at]
        guard_pu = np.where(spilling, edge_pu, tuning.alone_guard_pu)
        margin_pu = guard_pu * np.where(settling, 1, tuning.alone_lasting_share) * (push > 0)
        error_pu = past_pu + np.where(alone, margin_pu, edge_pu)
        hold_pu = (
            alone * np.where(spilling, tuning.droop_band_pu, tuning.alone_band_pu / 2) * np.where(settling, 1 / 2, 2)
        )
        slack_pu = np.minimum(error_pu + hold_pu + needs.reading.meter.step_pu[at], 0)
        error_pu = np.maximum(error_pu, 0) * ~patient + slack_pu * (~alone | (silent_s > tuning.lapse_s))
        inset_pu = self.inset_pu[at, side]
        out = past_pu - inset_pu > np.where(alone, -margin_pu, BAND_PU - tuning.pressed_pu)
        hasty = np.where(error_pu > 0, out, error_pu < -tuning.droop_band_pu * (~alone | spilling) - inset_pu)
        push += clip(self._pace(needs, at, error_pu, hasty) * TICK_S, -slew, slew)

        # Where buses may be held upstream, it spills solar only once its full vars have had time to show.
        full_s = (self._full_s[at] + TICK_S) * (applied < tuning.spare_ratio - 1)
        waiting = (
            (side == HIGH)
            & self._on_taps[at]
            & (full_s < 2 * needs.aims.response_s[at] + needs.reading.meter.poll_s[at])
        )
        most = np.minimum(needs.aims.most_own(at, side), np.where(waiting, np.maximum(-applied, 1), np.inf))
        most = (most - direction * base) * (~alone | (direction * (1 - view.v_pu[at]) > 0))
        self.push[at] = direction * clip(push, 0, np.maximum(most, 0)) * view.member[at]
        pushing = self.push[at] != 0
        self._futile_s[at] *= pushing
        self._full_s[at] = full_s * (pushing | (base < tuning.spare_ratio - 1))

    def _pace(self, needs: Needs, at: Array, error_pu: Array, hasty: Array) -> Array:
        """Ratio a second. It quickens only where `hasty`, and starts afresh once the error has halved."""
        tuning, way, size_pu = needs.tuning, np.sign(error_pu), abs(error_pu)
        worst_pu = way * self._worst_error_pu[at]
        futile = hasty & (worst_pu > 0) & (size_pu > worst_pu / 2)
        self._worst_error_pu[at] = way * np.maximum(worst_pu * futile, size_pu)
        futile_s = self._futile_s[at] = (self._futile_s[at] + TICK_S) * futile
        delay_s = tuning.droop_delays * (needs.aims.response_s[at] + needs.reading.meter.poll_s[at] / 2)
        delay_s += tuning.unhurried_share * self._lag_s[at]
        # A small error shows late, through the reading's filter.
        size_pu -= np.minimum(size_pu, tuning.filtered_pu) * (SMOOTHING_S / (SMOOTHING_S + delay_s))
        haste = (futile_s / (tuning.quicken_delays * (delay_s + SMOOTHING_S))) ** 2
        return way * (size_pu + haste * (size_pu + tuning.droop_floor_pu)) / (delay_s * self._swing_pu[at])
