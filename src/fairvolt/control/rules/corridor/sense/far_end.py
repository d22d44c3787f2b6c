"""The lowest bus of a lane's zone, which it takes into its care while nobody there may be running.

A lane that hears nobody cannot tell who is alive, and on a section that has just been restored the boxes are booting.
To overrate a low bus costs no sun.
"""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, Flag, cells, clip, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.fallback_time import lets_go_from_s
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import LAPSE_S, SHOCK_PU
from fairvolt.control.sensing.reading import LOW, Reading, most_ward_margin_pu
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S, Array

_HANDS_OVER_S = 12.0  # after a long silence, or all would let go before their zone had a plan
_SURELY_OUT_PU_S = 0.002
_BOOTS_S = 40.0
_COLD_LOAD = 1.5  # times the margin: a restored section draws far more than the rest, whose voltage the lane reads
_TRIPPED_SHARE = 0.6  # of its zone's sun and help, which a margin counts on although that section has yet to re-enter
_MOST_COLD_PU, _SUNNY = 0.12, 0.25
_PER_STRAIN = 1  # among a margin's terms
_NEEDED_RATIO = 0.5  # more than a recharge


class FarEnd(LaneState):
    _terms_pu: Annotated[Any, cells(np.float32, 5)]
    _may_act_alone: Flag
    _lets_go_from_s: F32
    _out_pu_s: F32
    _alone_s: F32  # with the far end in its care. Once it hears, this counts down
    _booting_s: F32  # as does this

    def start(self, settings: Array, terms: Terms) -> None:
        self._terms_pu, self._may_act_alone = settings["far_end_margin_pu"], terms.meets_sags_alone
        self._lets_go_from_s = lets_go_from_s(settings)

    @inlined
    def note_restored(self) -> None:
        self._booting_s = _BOOTS_S

    @inlined
    def cover(self, low_pu: float, reading: Reading, view: LaneView, reached: float) -> float:
        """Once in each tick: that low strain, with the far end's if that is in its care. `reached` is by its zone."""
        usual_pu = reading.low_margin_pu(self._terms_pu, view.sun)
        own_pu, is_alone = reading.own_strain_pu[LOW], view.silent_s > LAPSE_S
        # Alone it may not push its bus past 1.0 pu, so near there a full push would end at the first ripple.
        alone_pu = minimum(minimum(usual_pu, most_ward_margin_pu(LOW)), 1 - reading.smooth_pu)
        is_needed = self._seems_out(own_pu + alone_pu, reading.step_pu, is_alone)
        was_held_up = self._was_held_up(reading, view) & (reached > 0)  # and not just by its own droop
        is_needed |= (view.silent_s > self._lets_go_from_s) & ((self._alone_s > 0) | was_held_up)
        self._alone_s = clip(self._alone_s + where(is_needed, TICK_S, -TICK_S), 0, _HANDS_OVER_S)
        self._booting_s = maximum(self._booting_s - TICK_S, 0)
        cold_pu = self._cold_margin_pu(usual_pu, reading, view.sun)
        margin_pu = where((self._booting_s > 0) & ~is_alone, cold_pu, where(self._alone_s > 0, alone_pu, 0.0))
        return where((margin_pu > 0) & reading.seeing, maximum(low_pu, own_pu + margin_pu), low_pu)

    @inlined
    def _cold_margin_pu(self, usual_pu: float, reading: Reading, sun: float) -> float:
        lifted_pu = reading.swing.curtail * (sun > _SUNNY) + reading.helped_pu()
        tripped_pu = _TRIPPED_SHARE * self._terms_pu[_PER_STRAIN] * lifted_pu
        return minimum(_COLD_LOAD * usual_pu + tripped_pu, _MOST_COLD_PU)

    @inlined
    def _was_held_up(self, reading: Reading, view: LaneView) -> bool:
        """By its zone, as the silence began. All would let go of the far end, and push again when it is too late."""
        has_just_begun = view.silent_s < self._lets_go_from_s + 2.5 * TICK_S
        return self._may_act_alone & has_just_begun & (reading.helped_pu() > _NEEDED_RATIO * reading.swing.inject)

    @inlined
    def _seems_out(self, strain_pu: float, step_pu: float, is_alone: bool) -> bool:
        """A zone that needs nothing is silent too, and one that it cannot hear may let the far end graze the limit."""
        self._out_pu_s = maximum(self._out_pu_s + (strain_pu - PRESSED_PU) * TICK_S, 0) * is_alone
        is_thrown_out = is_alone & (step_pu < -SHOCK_PU) & (strain_pu > PRESSED_PU)
        return self._may_act_alone & (is_thrown_out | (self._out_pu_s > _SURELY_OUT_PU_S))
