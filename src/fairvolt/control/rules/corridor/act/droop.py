"""What a controller does by its own voltage: on top of the group's ratio, or of a fixed curve when it is alone."""

from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from fairvolt.control.droop import PRESSED_PU, SILENCE_S
from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, SMOOTHING_S, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.act.curve import Curve
from fairvolt.control.rules.corridor.act.solo import CREEP_PER_S, MOST_CREEP, Solo
from fairvolt.control.rules.corridor.act.stillness import Stillness
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import (
    EDGE_PU,
    FREE_SPILL,
    LAPSE_S,
)
from fairvolt.control.selection import which
from fairvolt.units import KVAR_SHARE, RATIO_LIMIT, TICK_S, Array

_CURVE_TRY_S = 2.0  # alone, the curve gets the first try
_KEPT_TO_PLAN = 0.04
_SETTLED_PU = 0.0499  # it may have settled just short of being pressed, where noise would start a push
_HOLD_PU = 0.004  # alone, it holds over this much slack, so that noise moves nothing
_SPILL_HOLD_PU, _SPILL_EASING = 0.005, 0.15  # with no curve to damp them, phases that spill would ring
_REBOUND_S, _RINGING_S = 3.0, 10.0  # a bus that is pressed again so soon after it let go would never end its spell
_RINGING_HOLD_PU, _RINGING_CREEP = 0.003, 0.2
_RINGING_ENDS_S, _RINGING_FADE_S = 18.0, 4.0  # a zone that spills beside members never leaves that much
_PROGRESS_PU, _QUICK_S = 0.003, 2.0  # in a zone that has given up, where hundreds may push at once


class State(IntEnum):
    RESTING = 0  # no push
    PUSHING = 1  # from a pressed bus, until that is back at the edge
    HOLDING = 2
    EASING = 3  # its bus has slack


@dataclass(frozen=True)
class Conduct:
    """How the earlier stages want it to droop in this tick."""

    pressed_pu: Array  # here it stops waiting for its zone
    on_curve: Array  # although it hears its zone
    spills_first: Array  # it then pushes down only for a bus at the limit, by no curve
    in_conflict: Array
    most_absorbed: Array
    reflex: Array | None = None  # the least ratio that it gives, if not 0

    @classmethod
    def plain(cls, count: int) -> "Conduct":
        no = np.zeros(count, bool)
        return cls(np.full(count, PRESSED_PU, np.float32), no, no, no, np.full(count, RATIO_LIMIT, np.float32))


class Droop(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.applied = np.zeros(count, np.float32)  # the ratio that the ramp limit has let it reach
        self.push = np.zeros(count, np.float32)  # what it adds to its base
        self.state = np.zeros(count, np.uint8)
        self._spill_swing_pu = settings["swing_pu"][:, 0].copy()
        self._held_alone = settings["held_alone"].copy()
        self._was_alone = np.zeros(count, bool)  # for more than a lapse
        self._unheard = np.ones(count, bool)  # since it started, and it has yet to fall back
        self._left_to_push = terms.left_to_push.copy()
        self._eased_s, self._rang_s = np.zeros((2, count), np.float32)  # both count down
        self._held_s = np.zeros(count, np.float32)  # since its push on top of such a spill last grew
        self._was_out = np.zeros(count, bool)  # since it began to push
        self._base, self._moved_s, self._left_pu = np.zeros((3, count), np.float32)
        self._delay_s = response_s(settings) + settings["poll_s"] / 2 + SMOOTHING_S
        self._swing_pu = settings["swing_pu"][:, 1:3].max(axis=1)
        self.curve, self._stillness = Curve(settings, terms), Stillness(lanes, terms)
        self._solo = Solo(self._delay_s, self.curve.slow)
        self._slew = TICK_S * clip(settings["ramp_kw_s"] / np.maximum(KVAR_SHARE * settings["kva"], 1e-3), 0.02, 2)

    def step(self, voltage: Voltage, view: View, common: Array, conduct: Conduct) -> Array:
        alone, base = view.silent_s > SILENCE_S, common.copy()
        held = self._held_alone & (view.silent_s > LAPSE_S)
        most_absorbed = np.where(held, conduct.most_absorbed.clip(0, 1), conduct.most_absorbed)
        self._stillness.hear(view.silent_s == 0)
        self._unheard &= view.silent_s > 0
        if view.held_ratio is not None and len(at := which(self._unheard & alone & view.resuming)):
            self._resume(view, at, view.held_ratio[at])
        if len(at := which(alone | conduct.on_curve)):
            base[at] = self._follow_curve(voltage, view, at, common[at], conduct, most_absorbed[at])
        if len(at := which(self._was_alone & ~alone)):
            self._hand_over(voltage, at, base[at])
        self._solo.watch(voltage)
        self._was_alone = view.silent_s > LAPSE_S
        self._eased_s = np.maximum(self._eased_s - TICK_S, 0)
        self._rang_s = np.maximum(self._rang_s - np.float32(TICK_S) * (self.push == 0), 0)
        self._rang_s *= self._left_to_push | conduct.in_conflict
        self._held_s = (self._held_s + TICK_S) * ((self.state >= State.HOLDING) & self._left_to_push & (base < -1))
        if len(at := which((np.maximum(*voltage.strain_pu.T) > PRESSED_PU) | (self.state != State.RESTING) | alone)):
            self._move(voltage, view, at, base[at], conduct, most_absorbed[at])
        self._base, ratio = base, base + self.push
        if conduct.reflex is not None:
            reflex = conduct.reflex * (~alone | (conduct.reflex * (1 - view.v_pu) > 0))
            ratio = np.where(reflex * (reflex - ratio) > 0, reflex, ratio)
        self.applied += clip(ratio * view.member - self.applied, -self._slew, self._slew)
        # What pushes its bus away falls at the ramp limit, and goes on from there once that is over.
        if len(at := which(self._was_alone & (ratio == 0) & (self.applied != 0))):
            self._base[at] = clip(self.applied[at], -1, 1)
        return ratio

    def stand_by(self, voltage: Voltage, view: View, ratio: Array) -> Array:
        """The fallback alone, for a rule that chooses `ratio` in its own way while it hears."""
        self.push *= view.silent_s > SILENCE_S
        return self.step(voltage, view, ratio, Conduct.plain(len(ratio)))

    def _resume(self, view: View, at: Array, held: Array) -> None:
        """It has restarted in a silence, and goes on from the command that it found in force."""
        self._base[at], self.applied[at], self._unheard[at] = clip(held, -1, 1), held, False
        self.push[at] = held - self._base[at]
        self.state[at] = np.where(self.push[at] != 0, State.HOLDING, State.RESTING)
        self._stillness.resume(view, at)

    def _hand_over(self, voltage: Voltage, at: Array, base: Array) -> None:
        """Its zone's plan may be as old as the silence. What the curve did beyond it becomes a push, and eases."""
        before = self._base[at] + self.push[at]
        strain_pu = voltage.own_strain_pu[at, (before < 0).astype(np.intp)]
        kept = (before * (before - base) > 0) & (strain_pu > self.curve.foot_pu[at])
        at = at[kept]
        self.push[at], self._base[at], self.state[at] = (before - base)[kept], base[kept], State.HOLDING

    def _follow_curve(
        self, voltage: Voltage, view: View, at: Array, common: Array, conduct: Conduct, most_absorbed: Array
    ) -> Array:
        """It moves there from what it was doing, and through a lapse only if that does its bus harm."""
        silent_s, base = view.silent_s[at], self._base[at]
        if len(deep := which((silent_s >= LAPSE_S) & (abs(base) > 1))):  # the reserve goes only as the bus has slack
            self.push[at[deep]] += base[deep] - np.sign(base[deep])
            base[deep], self.state[at[deep]] = np.sign(base[deep]), State.HOLDING
        alone, lapsing = silent_s > SILENCE_S, (silent_s > SILENCE_S) & (silent_s < LAPSE_S)
        asked = self.curve.ratio(at, voltage.strain_pu[at], silent_s, ~conduct.spills_first[at], most_absorbed)
        moved = self.curve.approach(at, base, asked, common, alone)
        still = self._stillness.step(voltage, view, at, silent_s < LAPSE_S)
        # Its push goes before its curve, or both would let go of the same slack. Once settled, the curve only rises.
        pushing = (self.push[at] * base > 0) & (self.state[at] != State.RESTING) & (silent_s > LAPSE_S)
        still |= (pushing | self._stillness.settled[at]) & (abs(moved) < abs(base))
        # A slow inverter is long in coming back, so it keeps help that its bus can use through a longer lapse.
        useful = (voltage.strain_pu[at].max(axis=1) > self.curve.foot_pu[at]) & (abs(base - common) < _KEPT_TO_PLAN)
        still |= useful & self.curve.slow[at] & alone & (silent_s < 2 * LAPSE_S) & (abs(moved) < abs(base))
        base = np.where(lapsing | still, base, np.where(~alone & (abs(common) > 1), common, moved))
        return base * (abs(base) > 0.002) * view.member[at] * (~alone | (base * (1 - view.v_pu[at]) > 0))

    def _move(
        self, voltage: Voltage, view: View, at: Array, base: Array, conduct: Conduct, most_absorbed: Array
    ) -> None:
        """It cannot tell whether it pushes alone or with thousands. So it starts at the pace that is safe for all."""
        silent_s, on_curve, rows = view.silent_s[at], conduct.on_curve[at], np.arange(len(at))
        alone, long_alone = silent_s > SILENCE_S, silent_s > LAPSE_S
        # Its push does little for the buses in its care, so it leaves those to its zone for as long as it has one.
        own_pu = np.minimum(voltage.own_strain_pu[at], voltage.strain_pu[at])
        cared_pu = np.c_[voltage.limit_strain_pu[at, LOW], voltage.strain_pu[at, HIGH]]
        strains_pu = np.where(long_alone[:, None], cared_pu, own_pu)
        strains_pu[:, HIGH] = np.where(conduct.spills_first[at], cared_pu[:, HIGH], strains_pu[:, HIGH])
        # What its base takes over, it need not do as well.
        push = self.push[at]
        push = clip(push - (base - self._base[at]), np.minimum(push, 0), np.maximum(push, 0))
        side = np.where(push == 0, strains_pu[:, HIGH] > strains_pu[:, LOW], push < 0).astype(np.intp)
        direction, strain_pu = np.take(DIRECTION, side), strains_pu[rows, side]
        room_pu = EDGE_PU - voltage.strain_pu[at, 1 - side]  # it stops short of its other limit
        error_pu = np.minimum(strain_pu - EDGE_PU, room_pu - _HOLD_PU)
        spilling, settled = conduct.spills_first[at] & (side == HIGH), long_alone & self._stillness.settled[at]
        sheds_sun = (side == HIGH) & (spilling | (base + push < -0.99)) & ~np.isnan(view.sun[at])
        hold_pu = np.take([_HOLD_PU, _HOLD_PU / 2], side) * (alone | on_curve)
        calm_s, out_s = self._stillness.calm_s[at] * long_alone, self._moved_s[at] * self._was_out[at]
        self._solo.note(at, calm_s, settled, out_s, self.state[at] == State.EASING, -error_pu)
        spill_hold_pu = self._solo.spill_hold_pu(at, base + push, self._spill_swing_pu[at], spilling)
        hold_pu = np.where(long_alone & sheds_sun, spill_hold_pu, hold_pu)
        ringing_pu = _RINGING_HOLD_PU * clip((_RINGING_ENDS_S - self._held_s[at]) / _RINGING_FADE_S, 0, 1)
        hold_pu = np.where(rings := (self._rang_s[at] > 0) & ~alone, np.maximum(hold_pu, ringing_pu), hold_pu)
        slack_pu = -error_pu - hold_pu - voltage.resolution_pu[at] - _SPILL_HOLD_PU * (spilling & ~alone)
        pressed_pu = np.select([settled, alone], [_SETTLED_PU, PRESSED_PU], conduct.pressed_pu[at])
        pushing = error_pu > np.where(self.state[at] == State.PUSHING, 0, pressed_pu - EDGE_PU)
        # Once it has settled, slack may be its neighbors' doing or a tap's. It then lets go of nothing but sun.
        easing = (slack_pu > 0) & (alone == long_alone) & (sheds_sun | ~settled)
        state = np.select([pushing, easing], [State.PUSHING, State.EASING], State.HOLDING)

        left_to_push = (self._left_to_push[at] | conduct.in_conflict[at]) & ~alone
        self._eased_s[at[(self.state[at] == State.EASING) & left_to_push]] = _REBOUND_S
        self._rang_s[at[pushing & (self._eased_s[at] > 0)]] = _RINGING_S

        moved_s = self._moved_s[at] = (self._moved_s[at] + TICK_S) * (state == self.state[at])
        delay_s, way = self._delay_s[at] * (1 + (long_alone | on_curve)), 1.0 * pushing - (state == State.EASING)
        # While its voltage follows, it is not pushing alone, and to quicken would overshoot.
        left_pu = np.where(pushing, error_pu, slack_pu)
        most_left_pu = np.where(moved_s == 0, left_pu, np.maximum(self._left_pu[at], left_pu))
        working = on_curve & (left_pu < most_left_pu - _PROGRESS_PU)
        self._left_pu[at] = np.where(working, left_pu, most_left_pu)
        moved_s = self._moved_s[at] = np.where(working, np.minimum(moved_s, delay_s / 2), moved_s)
        creep = CREEP_PER_S * clip(moved_s / delay_s - 1, 0, MOST_CREEP)
        creep *= np.where(on_curve, np.minimum(_QUICK_S / delay_s, 1), 1)
        creep *= np.where(rings & ~pushing, _RINGING_CREEP, 1)
        swing_pu = np.where(spilling, self._spill_swing_pu[at], self._swing_pu[at])
        # A spill can move the voltage far more than vars do.
        swing_pu = np.maximum(swing_pu, self._spill_swing_pu[at] * (alone & sheds_sun & self.curve.slow[at]))
        pace = (left_pu / (swing_pu * delay_s) + creep) * np.where(spilling & ~pushing, _SPILL_EASING, 1)
        solo_pace = self._solo.pace(voltage, at, pushing, way * direction, left_pu, swing_pu, moved_s)
        pace = way * np.where(long_alone & ~spilling, solo_pace, pace)
        pace *= ~(long_alone & pushing & (moved_s < _CURVE_TRY_S) & (direction * base < 0.99))
        push = abs(push) + clip(pace * TICK_S, -self._slew[at], self._slew[at])
        most = np.where((side == HIGH) & ~spilling, most_absorbed, RATIO_LIMIT) - direction * base
        # Alone, it spills next to nothing for a bus that has not left the band.
        self._was_out[at] = pushing & (self._was_out[at] | (strain_pu + voltage.resolution_pu[at] / 2 > BAND_PU))
        sparing = long_alone & sheds_sun & ~spilling & ~self._was_out[at]
        most = np.where(sparing, np.minimum(most, np.maximum(abs(self.push[at]), 1 + FREE_SPILL + base)), most)
        most *= view.member[at] & (~alone | (direction * (1 - view.v_pu[at]) > 0))
        # It gathers no speed while it may not move, or it would lurch when its bus at last goes out.
        self._moved_s[at] = np.where(sparing & pushing & (push > most), np.minimum(moved_s, _CURVE_TRY_S), moved_s)
        self.push[at] = direction * clip(push, 0, np.maximum(most, 0))
        self.state[at] = state * (pushing | (self.push[at] != 0))
