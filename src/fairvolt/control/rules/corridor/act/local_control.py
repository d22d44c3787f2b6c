"""How a lane holds its own bus once its zone has given up the common ratio: integral control, quick to push and slow
to let go.

A spill on one phase lifts the next as far as it lowers its own, so phases that steer by their spills chase each other.
Vars do not. So only the vars follow the voltage both ways, and the spill trails what they leave (mid-ranging control).
"""

from typing import NamedTuple

from fairvolt.compiled import F32, clip, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import DIRECTION, HIGH, LOW
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

# Strains. Between the first two it gives more and more of its vars, so that those near the limit help one at it.
_FOOT_PU, _FULL_PU = 0.032, 0.044
_SPILLS_FIRST_PU, _RESERVE_PU = 0.046, 0.0485
_NEAR_NOMINAL_PU = 0.01  # where even a settled lane lets go

# Gains: how many times an error it would undo within its delay, if its whole zone did the same. A small error is
# mostly that of a few homes, which move the voltage far less than their zone would.
_PUSH_GAIN, _SMALL_GAIN, _SMALL_PU = 1.0, 12.0, 0.003
_RESERVE_GAIN, _SMALL_RESERVE_PU = 14.0, 0.002
_EASE_GAIN, _AMPLE_GAIN, _AMPLE_PU = 0.2, 0.7, 0.02
_JUMP_SHARE = 0.6  # of each rise beyond the limit, undone at once
_LEAST_SWING_PU = 0.005
_SHIFT_S = 15.0  # between vars and spill
_ROUNDING = 0.001


class Stance(NamedTuple):
    most_absorbed: float
    spills_first: bool
    alone: bool  # so the reserve is for all buses in its care
    settled: bool  # alone, it then moves only for a bus at the limit, or to end a spill


class LocalControl(LaneState):
    spill: F32  # the part of a negative ratio that comes from its reserve
    _share: F32  # of its delay, that a tick is
    _spill_swing_pu: F32
    _beyond_pu: F32

    def start(self, settings: Array, delay_s: Array) -> None:
        self._share, self._spill_swing_pu = TICK_S / delay_s, settings["swing_pu"][:, 0] + _LEAST_SWING_PU
        self._beyond_pu = 1  # what it finds at first is no rise

    @inlined
    def next_push(self, voltage: Voltage, common: float, push: float, stance: Stance) -> float:
        """What it adds to the common ratio, a tick later."""
        is_high = where(push == 0, voltage.strain_pu[HIGH] > voltage.strain_pu[LOW], push < 0)
        side = where(is_high, HIGH, LOW)
        direction, strain_pu = DIRECTION[side], voltage.strain_pu[side]
        given, beyond_pu = direction * (common + push), maximum(strain_pu - _RESERVE_PU, 0)
        risen_pu, self._beyond_pu = maximum(beyond_pu - self._beyond_pu, 0), beyond_pu

        all_vars = where(is_high, 1 + self.spill, maximum(given, 1.0))
        if given > all_vars - _ROUNDING and strain_pu > _FULL_PU:
            wanted = maximum(given + self._more_reserve(voltage, side, stance.alone), 1.0)
        else:
            move_pu = self._vars_move_pu(strain_pu, risen_pu, given, is_high, stance)
            wanted = minimum(given + move_pu / (voltage.swing.absorb + _LEAST_SWING_PU), all_vars)
        wanted = minimum(wanted, where(is_high, stance.most_absorbed, RATIO_LIMIT))
        return direction * maximum(wanted - direction * common, 0)

    @inlined
    def _vars_move_pu(self, strain_pu: float, risen_pu: float, given: float, is_high: bool, stance: Stance) -> float:
        spill = self.spill * is_high
        aim_pu = _FOOT_PU + (_FULL_PU - _FOOT_PU) * clip(given - spill, 0, 1)
        error_pu = strain_pu - where(is_high and stance.spills_first, _SPILLS_FIRST_PU, aim_pu)
        if error_pu > 0:
            pace_pu = _PUSH_GAIN * error_pu + _SMALL_GAIN * minimum(error_pu, _SMALL_PU)
            return (pace_pu * self._share + _JUMP_SHARE * risen_pu) * (strain_pu > PRESSED_PU or not stance.settled)
        must_ease = strain_pu < _NEAR_NOMINAL_PU or (spill > 0.01 and error_pu < -_SMALL_PU)
        pace_pu = _EASE_GAIN * error_pu + _AMPLE_GAIN * minimum(error_pu + _AMPLE_PU, 0)
        return pace_pu * self._share * (must_ease or not stance.settled)

    @inlined
    def _more_reserve(self, voltage: Voltage, side: int, alone: bool) -> float:
        strain_pu = voltage.strain_pu[side]
        error_pu = where(alone, strain_pu, minimum(strain_pu, voltage.own_strain_pu[side])) - _RESERVE_PU
        pace_pu = where(error_pu > 0, _RESERVE_GAIN * minimum(error_pu, _SMALL_RESERVE_PU), error_pu * (not alone))
        return pace_pu * self._share / (self._spill_swing_pu * voltage.swing_multiple)

    @inlined
    def shift(self, ratio: float, common: float, spills_first: bool, slowly: bool) -> None:
        """Toward the spill that this ratio stands for in the long run. The vars of the common ratio always stay."""
        lasting = -ratio - where(spills_first, 0.0, 1.0)
        spill = where(slowly, self.spill + (lasting - self.spill) * (TICK_S / _SHIFT_S), lasting)
        self.spill = clip(clip(spill, -ratio - 1, clip(common, -1, 0) - ratio), 0, 1)
