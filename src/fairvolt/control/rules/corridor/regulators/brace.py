"""Beside member regulators each lane undoes part of a shock by itself, at once, and lets go as the taps take over.

It answers the jump and not the voltage, and then only lets go. A curve that is as quick rings on slow meters.
"""

from fairvolt.compiled import F32, clip, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.inverter.model import response_s
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.terms import STEPPERS_JUMP_PU
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, BySide
from fairvolt.units import TICK_S, Array

_JUMP_PU = 0.012  # a little more than a shock; whatever room it leaves adds to that
_DRIFT_PU_S = 0.004  # about what the taps can follow
_SOUND_S = 0.25  # a reading is the median of three
_AIM_PU = 0.03
_GAIN, _MOST_GAIN = 4.0, 2.0  # for its excess over the aim, and for the jump: lanes that have room do nothing
_UNFAIR_S = 30.0  # after a shock, the group need not be fair for this long
_LASTS_S, _FADES_S = 24.0, 16.0
_REBOUND_PU, _BRIEF_S = 0.07, 6.0  # taps and pushes that overshoot leave less strain, and get a brief brace
_EASE_PU, _EASE_S = 0.02, 2.0  # with more room than this it lets go sooner


class Brace(LaneState):
    push: BySide
    left_s: BySide
    _swing_pu: BySide
    _arrival_s: F32
    _sound_s: F32  # since its reading was last missing or stuck
    _before_pu: BySide
    _helped_pu: BySide
    _helped: BySide
    _shaken_s: BySide

    def start(self, settings: Array) -> None:
        self._swing_pu, self._arrival_s = settings["swing_pu"][:, [2, 1]], 1 + response_s(settings)

    @inlined
    def step(self, voltage: Voltage, reached: float) -> None:
        self._sound_s = (self._sound_s + TICK_S) * (voltage.seeing & ~voltage.stuck)
        low_left_s, was_shaken_down = self.left_s[LOW], self.was_shaken(LOW)
        is_low = self._answer(LOW, voltage, reached, self.left_s[HIGH], self.was_shaken(HIGH))
        is_high = self._answer(HIGH, voltage, -reached, low_left_s, was_shaken_down)
        self.push[LOW] *= ~is_high
        self.push[HIGH] *= ~is_low

    @inlined
    def _answer(self, side: int, voltage: Voltage, helped: float, other_left_s: float, other_shaken: bool) -> bool:
        """Returns whether it is shocked toward this side. `helped` is the push that its zone has reached for it."""
        strain_pu, push, left_s = voltage.strain_pu[side], self.push[side], self.left_s[side]
        jump_pu = self._jump_pu(side, voltage, helped, other_left_s)
        beyond_pu = jump_pu - maximum(_JUMP_PU, _DRIFT_PU_S * voltage.poll_s)  # a polled drift is no jump
        # What control itself does is no shock, so a long brace for it would be unfair.
        rebound = (other_shaken | (helped < -SPARE_RATIO)) & (strain_pu < _REBOUND_PU)
        self._shaken_s[side] = where((beyond_pu > 0) & ~rebound, _UNFAIR_S, self._shaken_s[side] - TICK_S)
        shocked = beyond_pu > maximum(BAND_PU - strain_pu, 0)
        shocked &= (strain_pu > BAND_PU) | (~rebound & (jump_pu > STEPPERS_JUMP_PU))
        self._before_pu[side] = where(shocked, voltage.own_strain_pu[side], self._before_pu[side])

        push -= maximum(helped - self._helped[side], 0)  # what its zone takes over, it need not do as well
        push -= push * TICK_S / maximum(left_s, TICK_S) * (left_s < _FADES_S)
        undone_pu = shocked * clip(_GAIN * (strain_pu - _AIM_PU), 0, minimum(_MOST_GAIN * jump_pu, strain_pu))
        push += (undone_pu - maximum(_EASE_PU - strain_pu, 0) * (TICK_S / _EASE_S)) / self._swing_pu[side]
        self.push[side], self._helped[side] = clip(push, 0, 1), helped
        self.left_s[side] = maximum(left_s - TICK_S, where(shocked, where(rebound, _BRIEF_S, _LASTS_S), 0.0))
        return shocked

    @inlined
    def _jump_pu(self, side: int, voltage: Voltage, helped: float, other_left_s: float) -> float:
        """How far its own bus has lately outrun a drift. Those in its care jump whenever a neighbor falls silent."""
        own_pu, helped_pu = voltage.own_strain_pu[side], (helped + self.push[side]) * self._swing_pu[side]
        # A jump soon after its own push the other way may be that push's doing.
        blind = (other_left_s >= _FADES_S) | (self._sound_s < _SOUND_S)
        self._before_pu[side] = where(blind, own_pu, minimum(self._before_pu[side] + _DRIFT_PU_S * TICK_S, own_pu))
        self._helped_pu[side] = maximum(self._helped_pu[side] - _DRIFT_PU_S * TICK_S, helped_pu)
        ended_pu = self._helped_pu[side] - helped_pu  # help that ends is no jump
        return own_pu - self._before_pu[side] - _MOST_GAIN * ended_pu

    @inlined
    def was_shaken(self, side: int) -> bool:
        """A shock has lately thrown it toward that side."""
        return self._shaken_s[side] > 0

    @inlined
    def is_arriving(self, side: int) -> bool:
        return self.left_s[side] > _LASTS_S - self._arrival_s

    @inlined
    def relief_pu(self, side: int) -> float:
        """What it would do if the whole zone did the same."""
        return self.push[side] * self._swing_pu[side]
