"""What a controller makes of its own voltage: how near the limits it and its unmetered neighbors are."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.selection import ALL, Selection
from fairvolt.control.settings import MOST_WARD_MARGIN_PU
from fairvolt.units import TICK_S, Array

LOW, HIGH = 0, 1
DIRECTION = (1, -1)  # of the ratio that relieves each side
DIRECTIONS = np.array(DIRECTION, np.float32)[:, None]  # for both sides at once, with lanes last
BAND_PU = 0.05

SMOOTHING_S = 0.5
_LEAST_SUN = 0.2
_GUESSED_SUN = 0.8
_TELLING_PU, _TELLING_STEPS = 0.008, 4
_SLOWEST_POLL_S = 10.0
_COARSEST_STEP_PU = 0.0045  # a volt in 230


def clip(x: Array, low: Array | float, high: Array | float) -> Array:
    """NumPy's clip is four times quicker than its minimum and maximum for scalar bounds, and the reverse for arrays."""
    if isinstance(low, np.ndarray) or isinstance(high, np.ndarray):
        return np.minimum(np.maximum(x, low), high)
    return x.clip(low, high)


class Swing(RowState):
    """How far a lane's voltage moves when its whole zone applies a ratio: a line with four segments."""

    def __init__(self, lanes: Lanes) -> None:
        self._curtail_in_full_sun, self._absorb, self.inject, self._discharge = lanes.settings["swing_pu"].T.copy()
        self._curtail = self._curtail_in_full_sun.copy()

    def follow_sun(self, sun: Array) -> None:
        sun = np.fmax(sun, np.isnan(sun) * np.float32(_GUESSED_SUN))  # `np.where` is slow on so mixed a mask
        self._curtail = self._curtail_in_full_sun * np.maximum(sun, _LEAST_SUN)

    def voltage_pu(self, u: Array, at: Selection = ALL) -> Array:
        head = clip(u, -1, 1)
        up = u > 0
        headroom = np.where(up, self.inject[at], self._absorb[at])
        return head * headroom + (u - head) * np.where(up, self._discharge[at], self._curtail[at])

    def ratio(self, moved_pu: Array, at: Array) -> Array:
        up = moved_pu > 0
        headroom = np.where(up, self.inject[at], self._absorb[at])
        head = clip(moved_pu / headroom, -1, 1)
        return head + (moved_pu - head * headroom) / np.where(up, self._discharge[at], self._curtail[at])


class Meter(RowState):
    """How often and how finely a lane's meter reports: as commissioned, or worse if that is all that it has shown."""

    def __init__(self, settings: Array) -> None:
        count = len(settings)
        self._told_poll_s, self._told_step_pu = np.maximum(settings["poll_s"], TICK_S), settings["step_pu"].copy()
        # A coarse meter repeats itself however often it is polled.
        self._least_gap_s = np.where(self._told_step_pu > 0, self._told_poll_s, np.float32(_SLOWEST_POLL_S))
        self._least_step_pu = np.full(count, _COARSEST_STEP_PU, np.float32)
        self._unchanged_s, self._age_s = np.zeros((2, count), np.float32)
        self._has_changed = np.zeros(count, bool)
        self.poll_s, self.step_pu = self._told_poll_s.copy(), self._told_step_pu.copy()
        self.fresh = np.ones(count, bool)  # this tick's reading is a new one

    def step(self, change_pu: Array) -> None:
        changed, size_pu = change_pu != 0, abs(change_pu)
        self._unchanged_s += TICK_S
        timed = changed & self._has_changed
        np.copyto(self._least_gap_s, self._unchanged_s, where=timed & (self._unchanged_s < self._least_gap_s))
        np.copyto(self._least_step_pu, size_pu, where=changed & (size_pu < self._least_step_pu))
        self._has_changed |= changed
        self.poll_s = np.minimum(self._least_gap_s, np.maximum(self.poll_s, self._unchanged_s))
        self.poll_s = np.maximum(self.poll_s, self._told_poll_s)
        self.step_pu = np.maximum(self._told_step_pu, self._least_step_pu * self._has_changed)
        self._unchanged_s *= ~changed
        self._age_s += TICK_S
        self.fresh = changed | (self._age_s > self.poll_s - TICK_S / 2)
        self._age_s *= ~self.fresh


class Reading(RowState):
    """`strain_pu[:, side]` is how far below (LOW) or above (HIGH) 1.0 pu the worst bus in a lane's care is.

    In a band of another width it is shifted, so that the limit is always at `BAND_PU`.
    """

    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.swing = Swing(lanes)
        self.meter = Meter(settings)
        self.v_pu = np.ones(count, np.float32)
        self.step_pu = np.zeros(count, np.float32)  # since the last tick
        self.smooth_pu = np.ones(count, np.float32)
        self.strain_pu = np.zeros((count, 2), np.float32, order="F")
        self.limit_strain_pu = self.strain_pu.copy(order="F")  # with the margin that it would need at its limit
        self.own_strain_pu = self.strain_pu.copy(order="F")  # of its own bus alone
        self.stuck = np.zeros(count, bool)
        self.seeing = np.zeros(count, bool)
        self._last_pu = np.ones(count, np.float32)
        self._before_pu = np.ones(count, np.float32)
        self._last_applied, self._shown = np.zeros((2, count), np.float32)
        self._helped_pu = np.zeros(count, np.float32)  # by its zone, when its reading last changed
        self._unmoved_s = np.zeros(count, np.float32)  # since the reading should have
        self._delay_s = settings["lag_s"] + settings["dead_s"]
        self._showing_rate = TICK_S / (self._delay_s + np.float32(TICK_S))
        self._noisy = settings["noise_pu"] > 0
        self._margins = _Margins(settings)
        self._ward_terms_pu = settings["ward_margin_pu"].copy()
        self.shift_pu = np.asfortranarray(np.round(BAND_PU - abs(settings["band_pu"] - 1), 6))

    @property
    def guardians(self) -> Array:
        """The lanes with unmetered buses in their care."""
        return self._margins.at

    def step(self, view: View, applied: Array, lone_pu: Array | float = 0) -> None:
        """`applied` is the ratio that this lane's inverter has reached.

        `lone_pu` is the part of each guardian's reading that no neighbor shares, and so tells nothing of the load.
        """
        read = np.where(view.member & np.isfinite(view.v_pu), clip(view.v_pu, 0, 2), np.float32(1))
        opening = view.member & ~self.seeing
        self.seeing = view.member.copy()
        if np.count_nonzero(opening):
            self._last_pu[opening] = self._before_pu[opening] = self.smooth_pu[opening] = read[opening]
        self.meter.step(read - self._last_pu)
        self._find_stuck((read == self._last_pu) & ~opening, applied)
        # The median of three readings ignores a spike, and costs one tick.
        v_pu = clip(read, np.minimum(self._last_pu, self._before_pu), np.maximum(self._last_pu, self._before_pu))
        self.v_pu, self.step_pu = v_pu, (v_pu - self.v_pu) * (view.member & ~opening)
        self._before_pu, self._last_pu, self._last_applied = self._last_pu, read, applied.copy()
        # Noise is smoothed; a change too large to be noise passes at once.
        change = self.v_pu - self.smooth_pu
        self.smooth_pu += change - clip(change, -0.002, 0.002) * np.float32(1 - TICK_S / SMOOTHING_S)
        self.swing.follow_sun(view.sun)
        low = (1 - self.smooth_pu) * self.seeing
        self.strain_pu[:, LOW], self.strain_pu[:, HIGH] = low, -low
        self.limit_strain_pu[:] = self.strain_pu
        np.add(self.strain_pu, self.shift_pu, out=self.own_strain_pu)
        self._margins.add(self, view.sun, applied, lone_pu)
        self.strain_pu += self.shift_pu
        self.limit_strain_pu += self.shift_pu

    def _find_stuck(self, repeated: Array, applied: Array) -> None:
        """A quick, fine meter has no honest reason to repeat itself. Any other has none once its zone has moved far."""
        # A reading shows what slow inverters have done by now, which may be far less than they have been asked.
        self._shown += (applied - self._shown) * self._showing_rate
        self._shown *= abs(self._shown) > 1e-6  # subnormal numbers are slow
        meter, helped_pu = self.meter, self.swing.voltage_pu(self._shown)
        fine = (meter.poll_s < 1.5 * TICK_S) & (meter.step_pu < 1e-4)
        self.stuck = repeated & fine & (self.stuck | self._noisy | (abs(applied - self._last_applied) > 0.01))
        np.copyto(self._helped_pu, helped_pu, where=~repeated)
        moved = abs(helped_pu - self._helped_pu) > _TELLING_PU + _TELLING_STEPS * meter.step_pu
        self._unmoved_s = (self._unmoved_s + TICK_S) * (repeated & self.seeing & (moved | (self._unmoved_s > 0)))
        self.stuck |= self._unmoved_s > 2 * (self._delay_s + meter.poll_s)

    def ward_strain_pu(self, at: Array, side: int, sun: Array, raised_pu: Array) -> Array:
        """The strain of the worst bus in the care of each lane's ward, if the ward is dead.

        `raised_pu` is what a raise of the ward's rating adds to its high one in full sun.
        """
        own_pu, push = DIRECTION[side] * (1 - self.smooth_pu[at]), DIRECTION[side] * self._shown[at]
        margin_pu, _ = _margins_pu(self._ward_terms_pu[at, side].T, own_pu, sun[at], push)
        if side == HIGH:
            margin_pu += raised_pu[at] * np.fmax(sun[at], 0)
        return self.own_strain_pu[at, side] + np.minimum(margin_pu, MOST_WARD_MARGIN_PU[side])


def _margins_pu(terms_pu: Array, strain_pu: Array, sun: Array, push: Array) -> tuple[Array, Array]:
    """What a commissioned margin comes to at this push, and at the limit."""
    base, per_strain, per_sun, per_head, per_reserve = terms_pu
    idle_pu = base + per_strain * strain_pu + per_sun * np.fmax(sun, 0)
    pushed_pu = per_head * clip(push, -1, 1) + per_reserve * np.maximum(push - 1, 0)
    return idle_pu + pushed_pu, idle_pu + per_head + per_reserve


class _Margins:
    """For the few lanes with unmetered buses in their care: how much worse off those are. Holds no state."""

    def __init__(self, settings: Array) -> None:
        self.at = np.flatnonzero(settings["margin_pu"].any(axis=(1, 2)))
        self._cells = self.at + len(settings) * np.c_[[LOW, HIGH]]  # in a table of strains, flattened side by side
        self._terms_pu = settings["margin_pu"][self.at].T.copy()

    def add(self, reading: Reading, sun: Array, applied: Array, lone_pu: Array | float) -> None:
        at, cells = self.at, self._cells
        if not len(at):
            return
        strains_pu, limit_strains_pu = reading.strain_pu.ravel("F"), reading.limit_strain_pu.ravel("F")  # views
        strain_pu, push, seeing = strains_pu[cells], DIRECTIONS * applied[at], reading.seeing[at]
        shared_pu = strain_pu - np.maximum(np.array([-lone_pu, lone_pu]).reshape(2, -1), 0)
        margin_pu, limit_margin_pu = _margins_pu(self._terms_pu, shared_pu, sun[at], push)
        limit_strains_pu[cells] = strain_pu + np.maximum(limit_margin_pu, 0) * seeing
        strains_pu[cells] = strain_pu + np.maximum(margin_pu, 0) * seeing
