"""What a controller does by its own voltage: on top of the group's ratio, or of a fixed curve when it is alone."""

from typing import NamedTuple

import numpy as np

from fairvolt.compiled import F32, U8, Flag, Lane, clip, compiled, inlined, maximum, minimum, where, width
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU, SILENCE_S
from fairvolt.control.inverter.model import response_s
from fairvolt.control.rules.corridor.act.curve import Curve
from fairvolt.control.rules.corridor.act.freed_vars import freeing_push, share_of_slope, vars_at_stake_pu
from fairvolt.control.rules.corridor.act.local_control import LocalControl, Stance
from fairvolt.control.rules.corridor.act.solo import CREEP_PER_S, MOST_CREEP, Solo
from fairvolt.control.rules.corridor.act.stillness import Stillness
from fairvolt.control.rules.corridor.fallback_time import lets_go_from_s
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, FREE_SPILL, LAPSE_S
from fairvolt.control.sensing.reading import BAND_PU, DIRECTION, HIGH, LOW, SMOOTHING_S
from fairvolt.control.view import LaneView
from fairvolt.units import KVAR_SHARE, RATIO_LIMIT, TICK_S, Array

_CURVE_TRY_S = 2.0  # alone, the curve gets the first try
_KEPT_TO_PLAN = 0.04
_WITHDRAWN = 0.001  # in one tick. Local control can follow a plan that lets go more slowly
_SETTLED_PU = 0.0499  # it may have settled just short of being pressed, where noise would start a push
_HOLD_PU = 0.004  # alone, it holds over this much slack, so that noise moves nothing
# Its push hardly lifts another bus. If it settled with that at the edge, any ripple would send it on to its limit.
_SETTLING_GUARD_PU = 0.003
_REBOUND_S, _RINGING_S = 3.0, 10.0  # a bus that is pressed again so soon after it let go would never end its spell
_RINGING_HOLD_PU, _RINGING_CREEP = 0.003, 0.2
_RINGING_ENDS_S, _RINGING_FADE_S = 18.0, 4.0  # a zone that spills beside members never leaves that much

RESTING = 0  # no push
PUSHING = 1  # from a pressed bus, until that is back at the edge
HOLDING = 2
EASING = 3  # its bus has slack


class Conduct(Lane):
    """How the earlier stages want it to droop in this tick."""

    common: F32
    pressed_pu: F32  # here it stops waiting for its zone
    given_up: Flag  # it leaves its bus to `LocalControl`, whether or not it hears its zone
    spills_first: Flag
    in_conflict: Flag
    most_absorbed: F32
    reflex: F32  # the least ratio that it gives, if not 0

    def start(self) -> None:
        """Plain, as for a rule that has no such stages."""
        self.pressed_pu, self.most_absorbed = PRESSED_PU, RATIO_LIMIT


class _Task(NamedTuple):
    """What a lane's push is for in this tick, and how far it is on its own."""

    side: int
    sheds_sun: bool
    alone: bool
    lets_go: bool  # of what its group had asked for
    long_alone: bool
    settled: bool


class Droop(LaneState):
    ratio: F32
    applied: F32  # the ratio that the ramp limit has let it reach
    push: F32  # what it adds to its base
    freeing_push: F32  # in a silence: the spill that makes room for vars which its bus needs, or 0
    state: U8
    curve: Curve
    _stillness: Stillness
    _solo: Solo
    local: LocalControl
    _base: F32  # in the last tick,
    _new_base: F32  # and in this one
    _spill_swing_pu: F32
    _swing_pu: F32
    _delay_s: F32
    _slew: F32
    _lets_go_from_s: F32
    _held_alone: Flag
    _left_to_push: Flag
    _overpowers: Flag
    _meets_sags_alone: Flag
    _was_alone: Flag  # for more than a lapse
    _is_handing_over: Flag  # such a silence took its reserve for a bus in its care, and its zone has yet to
    _unheard: Flag  # since it started, and it has yet to fall back
    _was_out: Flag  # since it began to push
    _eased_s: F32  # counts down,
    _rang_s: F32  # as does this
    _held_s: F32  # since its push on top of such a spill last grew
    _moved_s: F32

    def start(self, settings: Array, terms: Terms) -> None:
        self._spill_swing_pu, self._swing_pu = settings["swing_pu"][:, 0], settings["swing_pu"][:, 1:3].max(axis=1)
        self._held_alone, self._left_to_push, self._unheard = settings["held_alone"], terms.left_to_push, True
        self._delay_s, self._slew = response_s(settings) + settings["poll_s"] / 2 + SMOOTHING_S, slew(settings)
        self._overpowers, self._meets_sags_alone = terms.overpowers, terms.meets_sags_alone
        self._lets_go_from_s = lets_go_from_s(settings)
        self.curve.start(settings, terms)
        self._stillness.start(terms)
        self.local.start(settings, self._delay_s[:])
        self._solo.start(settings, self._delay_s[:], self.curve.slow[:])

    @compiled
    def step_tile(self, tile: int, voltage: Voltage, view: LaneView, conduct: Conduct) -> None:
        """Of a batch. Most tiles have no lane that leaves the common ratio."""
        lanes, any_falls_back, any_moves = range(width(self, tile)), False, False
        for i in lanes:
            any_falls_back |= self[tile, i]._begin(view[tile, i], conduct[tile, i])
        if any_falls_back:
            for i in lanes:
                self[tile, i]._fall_back(voltage[tile, i], view[tile, i], conduct[tile, i])
        for i in lanes:
            self[tile, i]._keep_time(voltage[tile, i], view[tile, i], conduct[tile, i])
            any_moves |= self[tile, i]._may_move(voltage[tile, i], view[tile, i]) | conduct[tile, i].given_up
        if any_moves:
            for i in lanes:
                if conduct[tile, i].given_up:
                    self[tile, i]._hold_own_bus(voltage[tile, i], view[tile, i], conduct[tile, i])
                elif self[tile, i]._may_move(voltage[tile, i], view[tile, i]):
                    self[tile, i]._move(voltage[tile, i], view[tile, i], conduct[tile, i])
        for i in lanes:
            self[tile, i]._end(view[tile, i], conduct[tile, i])

    @inlined
    def stand_by(self, view: LaneView) -> None:
        """Before a step that is for the fallback alone, under a rule that droops in its own way while it hears."""
        self.push *= view.silent_s > SILENCE_S

    @inlined
    def _begin(self, view: LaneView, conduct: Conduct) -> bool:
        """Returns whether it may start from anything but the common ratio."""
        self._stillness.hear(view.silent_s == 0)
        self._unheard &= view.silent_s > 0
        self._new_base = conduct.common
        return (view.silent_s > SILENCE_S) | self._was_alone

    @inlined
    def _fall_back(self, voltage: Voltage, view: LaneView, conduct: Conduct) -> None:
        alone = view.silent_s > SILENCE_S
        self.freeing_push = freeing_push(voltage, -self.applied) * (view.silent_s > LAPSE_S)
        if self._unheard and alone and view.resuming:
            self._resume(view)
        if alone and conduct.given_up:
            self.push, self._base, self._new_base = self._base + self.push, 0.0, 0.0
            self._stillness.step(voltage, view, view.silent_s < LAPSE_S)
        elif alone:
            self._new_base = self._follow_curve(voltage, view, conduct)
        elif self._was_alone:
            self._hand_over(voltage)

    @inlined
    def _keep_time(self, voltage: Voltage, view: LaneView, conduct: Conduct) -> None:
        self._solo.watch(voltage)
        self._is_handing_over &= self.push != 0
        self._was_alone = view.silent_s > LAPSE_S
        self._eased_s = maximum(self._eased_s - TICK_S, 0)
        rang_s = maximum(self._rang_s - where(self.push == 0, TICK_S, 0.0), 0)
        self._rang_s = where(self._left_to_push | conduct.in_conflict, rang_s, 0.0)
        self._held_s = (self._held_s + TICK_S) * ((self.state >= HOLDING) & self._left_to_push & (self._new_base < -1))

    @inlined
    def _may_move(self, voltage: Voltage, view: LaneView) -> bool:
        return (voltage.worst_pu() > PRESSED_PU) | (self.state != RESTING) | (view.silent_s > SILENCE_S)

    @inlined
    def _end(self, view: LaneView, conduct: Conduct) -> None:
        ratio = self._new_base + self.push
        reflex = conduct.reflex * (~(view.silent_s > SILENCE_S) | (conduct.reflex * (1 - view.v_pu) > 0))
        self.ratio = where(reflex * (reflex - ratio) > 0, reflex, ratio)
        self.local.shift(self.ratio, self._new_base, conduct.spills_first, conduct.given_up)
        self.applied += clip(self.ratio * _may_act(view) - self.applied, -self._slew, self._slew)
        # What pushes its bus away falls at the ramp limit, and goes on from there once that is over.
        falling = self._was_alone & (self.ratio == 0) & (self.applied != 0)
        self._base = where(falling, clip(self.applied, -1, 1), self._new_base)

    @inlined
    def _lets_go(self, silent_s: float) -> bool:
        """One that pushes for its bus, or has never heard its group, goes by its own voltage already."""
        follows_group = (self.state != PUSHING) & ~self._unheard
        is_loath = self.curve.slow & (abs(self.applied) > 1)  # its reserve would be long in coming back
        return (silent_s >= LAPSE_S) | (silent_s > self._lets_go_from_s) & follows_group & ~is_loath

    @inlined
    def _most_absorbed(self, view: LaneView, conduct: Conduct) -> float:
        held = self._held_alone & (view.silent_s > LAPSE_S)
        return where(held, clip(conduct.most_absorbed, 0, 1), conduct.most_absorbed)

    @inlined
    def _resume(self, view: LaneView) -> None:
        """It has restarted in a silence, and goes on from the command that it found in force."""
        self._base, self.applied, self._unheard = clip(view.held_ratio, -1, 1), view.held_ratio, False
        self.push = view.held_ratio - self._base
        self.state = HOLDING if self.push != 0 else RESTING
        self._stillness.resume(view)

    @inlined
    def _hand_over(self, voltage: Voltage) -> None:
        """Its zone's plan may be as old as the silence. What the curve did beyond it becomes a push, and eases."""
        before, base = self._base + self.push, self._new_base
        side = HIGH if before < 0 else LOW
        self._is_handing_over = (abs(before) > 1) & (voltage.strain_pu[side] > EDGE_PU - _HOLD_PU)
        if before * (before - base) > 0 and (self._is_handing_over or voltage.own_strain_pu[side] > self.curve.foot_pu):
            self.push, self._base, self.state = before - base, base, HOLDING

    @inlined
    def _follow_curve(self, voltage: Voltage, view: LaneView, conduct: Conduct) -> float:
        """It moves there from what it was doing."""
        silent_s, base, common = view.silent_s, self._base, conduct.common
        free = voltage.swing.free_push  # a curve cannot tell whether any bus needs the sun that more would take
        lets_go = self._lets_go(silent_s)
        if lets_go and not -free <= base <= 1:  # the rest goes only as the bus has slack
            base = clip(base, -free, 1)
            self.push, self.state = self.push + (self._base - base), HOLDING
        lapsing = silent_s < LAPSE_S
        asked = self.curve.ratio(voltage, silent_s, self._most_absorbed(view, conduct))
        moved = maximum(self.curve.approach(base, asked), -free)
        still = self._stillness.step(voltage, view, lapsing)
        if abs(moved) < abs(base):
            # Its push goes before its curve, or both would let go of the same slack. A settled curve only rises.
            still |= ((self.push * base > 0) & (self.state != RESTING) & lets_go) | self._stillness.settled
            # A slow inverter is long in coming back, so it keeps help that its bus can use through a longer lapse.
            useful = (voltage.worst_pu() > self.curve.foot_pu) & (abs(base - common) < _KEPT_TO_PLAN)
            still |= useful & self.curve.slow & (silent_s < 2 * LAPSE_S)
        # A zone that asks for nothing is quiet for so long, and droop sees to a bus that is pressed.
        if lets_go and not (still or (lapsing and base == 0)):
            base = base + (moved - base) * _onset(silent_s) if lapsing else moved
        return base * ((abs(base) > 0.002) & view.member & (base * (1 - view.v_pu) > 0))

    @compiled
    def _hold_own_bus(self, voltage: Voltage, view: LaneView, conduct: Conduct) -> None:
        """While it pushes, its ratio does not move with the common one.

        Nor does it fall when that lapses or is reset: the taps have answered those vars, so they go only with room.
        """
        self._new_base *= self._new_base > 0 or conduct.most_absorbed > 0
        push = self._base + self.push - self._new_base
        push *= (push * self.push > 0) | ((self._base < 0) & (push < -_WITHDRAWN))
        alone, settled = view.silent_s > SILENCE_S, self._was_alone & self._stillness.settled
        stance = Stance(self._most_absorbed(view, conduct), conduct.spills_first, alone, settled)
        push = self.local.next_push(voltage, self._new_base, push, stance)
        # If all of an overpowering zone dropped their pushes at 1.0 pu, they would throw their buses to 1.2 and ring.
        self.push = push * (_may_act(view) & (~alone | self._overpowers | (push * (1 - view.v_pu) > 0)))
        self.state = HOLDING if self.push != 0 else RESTING

    @compiled
    def _move(self, voltage: Voltage, view: LaneView, conduct: Conduct) -> None:
        """It cannot tell whether it pushes alone or with thousands. So it starts at the pace that is safe for all."""
        base, alone, long_alone = self._new_base, view.silent_s > SILENCE_S, view.silent_s > LAPSE_S
        # What its base takes over, it need not do as well.
        push = clip(self.push - (base - self._base), minimum(self.push, 0), maximum(self.push, 0))
        lets_go = self._lets_go(view.silent_s)
        side, strain_pu = _side_served(voltage, push, long_alone | self._is_handing_over)
        is_holding_up = long_alone & (side == LOW)
        guard_pu = clip(strain_pu - voltage.own_strain_pu[LOW], 0, _SETTLING_GUARD_PU)
        strain_pu += guard_pu * (is_holding_up & ~self._stillness.settled)
        room_pu = EDGE_PU - voltage.strain_pu[1 - side]  # it stops short of its other limit
        error_pu = minimum(strain_pu - EDGE_PU, room_pu - _HOLD_PU)
        sheds_sun = (side == HIGH) & (base + push < -0.99) & ~np.isnan(view.sun)
        task = _Task(side, sheds_sun, alone, lets_go, long_alone, lets_go & self._stillness.settled)

        slack_pu = self._slack_pu(task, voltage, conduct, base + push, error_pu)
        state = self._next_state(task, conduct, error_pu, slack_pu)
        pushing = state == PUSHING
        onset = where(alone & ~pushing, _onset(view.silent_s), 1.0)  # it gathers speed no sooner either
        self._moved_s = (self._moved_s + TICK_S * onset) * (state == self.state)
        pace = self._pace(task, voltage, state, where(pushing, error_pu, slack_pu))
        if alone:
            pace *= onset * share_of_slope(voltage, -(base + push))
        # A raised rating keeps its ramp, and a push that outran that would wind up.
        wanted = abs(push) + clip(pace * TICK_S, -self._slew, self._slew / maximum(view.scale, 1))
        if is_holding_up and pushing and self._stillness.sag_pu > 0 and self._meets_sags_alone:
            leap = self._solo.leap(voltage, self.applied, minimum(error_pu, self._stillness.sag_pu))
            wanted = maximum(wanted, leap - base)

        direction = DIRECTION[side]
        most = where(side == HIGH, self._most_absorbed(view, conduct), RATIO_LIMIT) - direction * base
        # Alone, it spills next to nothing for a bus that has not left the band.
        self._was_out = pushing & (self._was_out | (strain_pu + voltage.resolution_pu / 2 > BAND_PU))
        sparing = long_alone & sheds_sun & ~self._was_out
        if sparing:
            most = minimum(most, maximum(abs(self.push), 1 + FREE_SPILL + base))
        most *= _may_act(view) & (~alone | (direction * (1 - view.v_pu) > 0))
        # It gathers no speed while it may not move, or it would lurch when its bus at last goes out.
        if sparing and pushing and wanted > most:
            self._moved_s = minimum(self._moved_s, _CURVE_TRY_S)
        self.push = direction * clip(wanted, 0, maximum(most, 0))
        self.state = state if pushing or self.push != 0 else RESTING

    @inlined
    def _slack_pu(self, task: _Task, voltage: Voltage, conduct: Conduct, ratio: float, error_pu: float) -> float:
        """Beyond what it holds over."""
        calm_s, out_s = self._stillness.calm_s * task.long_alone, self._moved_s * self._was_out
        self._solo.note(calm_s, task.settled, out_s, self.state == EASING, -error_pu)
        # What its vars displace anyway is worth no slack, but once settled it must not move for so little.
        hold_pu = self._solo.spill_hold_pu(ratio + voltage.swing.displaced * (not task.settled), self._spill_swing_pu)
        if not (task.lets_go and task.sheds_sun):
            hold_pu = np.float64(where(task.side == LOW, _HOLD_PU, _HOLD_PU / 2)) * task.alone
        if self._rang_s > 0 and not task.alone:
            lasting = clip((_RINGING_ENDS_S - self._held_s) / _RINGING_FADE_S, 0, 1)
            hold_pu = maximum(hold_pu, _RINGING_HOLD_PU * lasting)
        if task.lets_go and not task.long_alone:  # it pushes for no bus in its care yet, but takes nothing from one
            hold_pu += maximum(voltage.strain_pu[task.side] - voltage.own_strain_pu[task.side], 0)
        if task.alone:
            hold_pu += vars_at_stake_pu(voltage, -ratio)
        return -error_pu - hold_pu - voltage.resolution_pu

    @inlined
    def _next_state(self, task: _Task, conduct: Conduct, error_pu: float, slack_pu: float) -> int:
        pressed_pu = where(task.settled, _SETTLED_PU, where(task.alone, PRESSED_PU, conduct.pressed_pu))
        if self.state == EASING and (self._left_to_push or conduct.in_conflict) and not task.alone:
            self._eased_s = _REBOUND_S
        if error_pu > where(self.state == PUSHING, 0.0, pressed_pu - EDGE_PU):
            self._rang_s = where(self._eased_s > 0, _RINGING_S, self._rang_s)
            return PUSHING
        # Once it has settled, slack may be its neighbors' doing or a tap's. It then lets go of nothing but sun.
        easing = slack_pu > 0 and task.alone == task.lets_go and (task.sheds_sun or not task.settled)
        return EASING if easing else HOLDING

    @inlined
    def _pace(self, task: _Task, voltage: Voltage, state: int, left_pu: float) -> float:
        """The push that it adds in a second, with `left_pu` to go."""
        pushing, way = state == PUSHING, where(state == PUSHING, 1, where(state == EASING, -1, 0))
        delay_s = np.float64(self._delay_s) * where(task.long_alone, 2.0, 1.0)
        moved_s, direction = np.float64(self._moved_s), DIRECTION[task.side]
        is_curve_full = direction * self._new_base >= 0.99 * where(task.side == HIGH, voltage.swing.free_push, 1.0)
        if task.long_alone and pushing and moved_s < _CURVE_TRY_S and not is_curve_full:
            return 0.0
        swing_pu = self._swing_pu
        if task.alone and task.sheds_sun and self.curve.slow:  # a spill can move the voltage far more than vars do
            swing_pu = maximum(swing_pu, self._spill_swing_pu)
        swing_pu *= voltage.swing_multiple
        if task.long_alone or (task.lets_go and not pushing):
            return way * self._solo.pace(voltage, pushing, way * direction, left_pu, swing_pu, moved_s)
        creep = CREEP_PER_S * clip(moved_s / delay_s - 1, 0, MOST_CREEP)
        if self._rang_s > 0 and not (task.alone or pushing):
            creep *= _RINGING_CREEP
        if pushing and voltage.rerated > 1 and not task.alone:  # raised ratings keep their ramps: slow, but not weak
            creep *= self._solo.unmet_share(voltage, way * direction, left_pu, 1.0)
        return way * (left_pu / (swing_pu * delay_s) + creep)


def slew(settings: Array) -> Array:
    """The most that the ramp limit lets a ratio move in a tick."""
    return TICK_S * clip(settings["ramp_kw_s"] / np.maximum(KVAR_SHARE * settings["kva"], 1e-3), 0.02, 2)


@inlined
def _onset(silent_s: float) -> float:
    """The share of its pace at which it lets go. Most silences end within moments, and it is then still fair."""
    return clip((silent_s - SILENCE_S) / (LAPSE_S - SILENCE_S), 0, 1)


@inlined
def _may_act(view: LaneView) -> bool:
    """Otherwise a push would wind up, and all of it come at once later."""
    return view.member & ~view.idle


@inlined
def _side_served(voltage: Voltage, push: float, long_alone: bool) -> tuple[int, float]:
    """And its strain. A push does little for the buses in its care, so it leaves those to its zone while it has one."""
    low_pu = minimum(voltage.own_strain_pu[LOW], voltage.strain_pu[LOW])
    high_pu = minimum(voltage.own_strain_pu[HIGH], voltage.strain_pu[HIGH])
    low_pu = where(long_alone, voltage.strain_pu[LOW], low_pu)
    high_pu = where(long_alone, voltage.strain_pu[HIGH], high_pu)
    is_high = where(push == 0, high_pu > low_pu, push < 0)
    return where(is_high, HIGH, LOW), where(is_high, high_pu, low_pu)
