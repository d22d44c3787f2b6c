"""What a lane does differently on a feeder whose regulators are members, and so work for it."""

from math import inf

import numpy as np

from fairvolt.compiled import F32, Flag, clip, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.brace import Brace
from fairvolt.control.rules.corridor.regulators.drag import NEAR_PU, TAPS_AIM_PU, Drag
from fairvolt.control.rules.corridor.regulators.terms import TAPS_PU_S
from fairvolt.control.rules.corridor.regulators.values import Leeway
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, BySide
from fairvolt.control.view import LaneView
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

GUARD_PU = 0.014  # two taps, for a bus that the taps cannot help
_WAIT_S = 8.0  # taps that leave a bus near its limit for this long cannot help it,
_CRAMPED_PU = 0.073  # nor can they take over from a brace in a section this wide
_TRIED_S, _NARROW_S = 4.0, 5.0  # by then the braces have arrived. A wider zone's claim would land on top of the taps
_EASY_PU, _FORGETS = 0.032, 0.1  # with less strain it slowly comes to count on them again
_BRACE_SHARE = 0.25  # of its own brace, how much the zone is taken to be doing
_HEDGE_PU = 0.02  # the most that it plans for a shock, in case the taps cannot take it all
_SUDDEN_GUARD_PU = 0.004
_BEARS_ALL_PU = 5.0  # an aim so far out that no ratio reaches it


class BesideMembers(LaneState):
    """`Limits` says what the public fields mean. Only lanes behind a member are stepped."""

    counts_on_taps: Flag
    _brace: Brace
    _drag: Drag
    _waited_s: BySide
    _swing_pu: BySide
    _tried_s: F32

    def start(self, settings: Array) -> None:
        self._brace.start(settings)
        self._drag.start(settings)
        self._swing_pu = settings["swing_pu"][:, [2, 1]].clip(1e-6)
        self._tried_s = np.where(settings["hops"] * settings["hop_s"] < _NARROW_S, _TRIED_S, inf)

    @inlined
    def step(self, view: LaneView, voltage: Voltage, reached: float, leeway: Leeway) -> tuple[float, float, float]:
        """Returns the least strain that it aims for on each side, and the most ratio that it absorbs."""
        self._brace.step(voltage, reached)
        low_pu = self._least_aim_pu(LOW, view, voltage, reached)
        high_pu = self._least_aim_pu(HIGH, view, voltage, -reached)
        self.counts_on_taps = (self._waited_s[LOW] < _WAIT_S) & (self._waited_s[HIGH] < _WAIT_S)
        for side in range(2):
            self._drag.allow(leeway, side, voltage, _section_pu(view, side), view.resuming, self._brace.push[side])
        # No reserve is spent before the brace has shown what the vars can do.
        return low_pu, high_pu, where(self._brace.is_arriving(HIGH) & (reached >= -1), 1.0, RATIO_LIMIT)

    @inlined
    def _least_aim_pu(self, side: int, view: LaneView, voltage: Voltage, helped: float) -> float:
        brace, strain_pu, opposed = self._brace, voltage.strain_pu[side], helped < -SPARE_RATIO / 5
        patient = self._drag.step(side, strain_pu)
        waited_s = self._wait(side, strain_pu, _section_pu(view, 1 - side))
        self._waited_s[side] = where(opposed, where(~patient & (strain_pu > BAND_PU), _WAIT_S, 0.0), waited_s)
        # Its taps will step away from a push for another section, unless a great shock has made that push stale.
        shaken, shaken_back = brace.was_shaken(side), brace.was_shaken(1 - side)
        unhelped = opposed | ((helped < SPARE_RATIO / 5) & ((strain_pu < TAPS_AIM_PU) | shaken_back & ~shaken))
        bearing = patient & unhelped & ~(shaken & (brace.relief_pu(side) > BAND_PU))
        return where(bearing, _BEARS_ALL_PU, where(self._waited_s[side] < _WAIT_S, TAPS_AIM_PU, 0.0))

    @inlined
    def _wait(self, side: int, strain_pu: float, opposite_pu: float) -> float:
        """For how long it has now waited for the taps. `opposite_pu` is its section's strain on the other side."""
        relief_pu, waited_s = self._brace.relief_pu(side), self._waited_s[side]
        worst_pu = strain_pu + _BRACE_SHARE * relief_pu
        easy = np.float64(worst_pu) < where(waited_s < _WAIT_S, TAPS_AIM_PU, _EASY_PU)
        waited_s = np.float32(waited_s + TICK_S * (np.float64(worst_pu > NEAR_PU) - where(easy, _FORGETS, 0.0)))
        cramped = (relief_pu > 0) & ~self._brace.is_arriving(side) & (strain_pu + opposite_pu > _CRAMPED_PU)
        waited_s = where(cramped, 2 * _WAIT_S, waited_s)
        excess_s = (strain_pu - BAND_PU) / TAPS_PU_S  # that the taps would need
        too_deep = (waited_s > self._tried_s) & (excess_s > maximum(_WAIT_S - waited_s, 0))
        return clip(waited_s, where(too_deep, _WAIT_S, 0.0), 2 * _WAIT_S)

    @inlined
    def is_bracing(self, side: int) -> bool:
        return self._brace.left_s[side] > 0

    @inlined
    def hedge(self, side: int, helped: float) -> float:
        """The most that it asks for while it is braced. A full claim would land on top of the brace and the taps."""
        return maximum(helped, 0) + _HEDGE_PU / self._swing_pu[side]


def sudden_guard(settings: Array) -> Array:
    above = settings["regulated"] & settings["has_members"] & ~settings["behind_regulator"]
    return np.where(above[:, None], _SUDDEN_GUARD_PU / settings["swing_pu"][:, [2, 1]].clip(1e-6), inf)


@inlined
def _section_pu(view: LaneView, side: int) -> float:
    return where(view.has_sections, view.section_strain_pu[side], 0.0)
