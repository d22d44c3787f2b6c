"""What a lane does differently on a feeder whose regulators are members, and so work for it."""

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTIONS, HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.brace import Brace
from fairvolt.control.rules.corridor.regulators.drag import NEAR_PU, TAPS_AIM_PU, Drag
from fairvolt.control.rules.corridor.regulators.terms import TAPS_PU_S
from fairvolt.control.rules.corridor.regulators.values import Leeway
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.selection import which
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


class BesideMembers(RowState):
    """`Limits` says what the public arrays mean."""

    def __init__(self, lanes: Lanes) -> None:
        settings = lanes.settings
        beside = settings["regulated"] & settings["has_members"]
        self._behind, above = beside & settings["behind_regulator"], beside & ~settings["behind_regulator"]
        self.counts_on_taps = self._behind.copy()
        self._brace, self._drag = Brace(lanes), Drag(lanes)
        self._waited_s = np.zeros((len(settings), 2), np.float32)
        self._swing_pu = settings["swing_pu"][:, [2, 1]].clip(1e-6)
        self._tried_s = np.where(settings["hops"] * settings["hop_s"] < _NARROW_S, _TRIED_S, np.inf)[:, None]
        self.sudden_guard = np.where(above[:, None], _SUDDEN_GUARD_PU / self._swing_pu, np.inf)
        self.braced, self.unbraced = np.zeros((2, len(settings), 2), bool)

    def step(self, at: Array, view: View, voltage: Voltage, reached: Array) -> tuple[Array, Array]:
        """Returns the least strain that each lane aims for on each side, and the most ratio that it absorbs."""
        brace, strain_pu, helped = self._brace, voltage.strain_pu[at], DIRECTIONS.T * reached[:, None]
        section_pu = _section_pu(view, at)
        brace.step(at, voltage, helped)
        opposed, arriving, relief_pu = helped < -SPARE_RATIO / 5, brace.is_arriving(at), brace.relief_pu(at)

        worst_pu, waited_s = strain_pu + _BRACE_SHARE * relief_pu, self._waited_s[at]
        easy = worst_pu < np.where(waited_s < _WAIT_S, TAPS_AIM_PU, _EASY_PU)
        waited_s += TICK_S * ((worst_pu > NEAR_PU) - _FORGETS * easy)
        waited_s[(relief_pu > 0) & ~arriving & (strain_pu + section_pu[:, ::-1] > _CRAMPED_PU)] = 2 * _WAIT_S
        excess_s = (strain_pu - BAND_PU) / TAPS_PU_S  # that the taps would need
        too_deep = (waited_s > self._tried_s[at]) & (excess_s > np.maximum(_WAIT_S - waited_s, 0))
        waited_s[too_deep] = np.maximum(waited_s[too_deep], _WAIT_S)
        patient = self._drag.step(at, strain_pu)
        self._waited_s[at] = np.where(
            opposed, _WAIT_S * (~patient & (strain_pu > BAND_PU)), waited_s.clip(0, 2 * _WAIT_S)
        )
        counting = self._waited_s[at] < _WAIT_S
        self.counts_on_taps[at] = counting.all(axis=1)
        self.braced = self.counts_on_taps[:, None] & (brace.left_s > 0)
        self.unbraced = self._behind[:, None] & (brace.left_s == 0)

        # Its taps will step away from a push for another section, unless a great shock has made that push stale.
        shaken = brace.was_shaken(at)
        unhelped = opposed | ((helped < SPARE_RATIO / 5) & ((strain_pu < TAPS_AIM_PU) | shaken[:, ::-1] & ~shaken))
        bearing = patient & unhelped & ~(shaken & (relief_pu > BAND_PU))
        # No reserve is spent before the brace has shown what the vars can do.
        most_absorbed = np.where(arriving[:, HIGH] & (reached >= -1), 1, RATIO_LIMIT)
        return np.where(bearing, _BEARS_ALL_PU, TAPS_AIM_PU * counting), most_absorbed

    def leeway(self, view: View, voltage: Voltage) -> Leeway:
        at = which(self._behind)
        resuming = np.broadcast_to(view.resuming, view.member.shape)[at]
        return self._drag.leeway(at, voltage.strain_pu[at], _section_pu(view, at), resuming, self._brace.push[at])

    def limit(self, most: Array, side: int, helped: Array) -> None:
        """In place. A full claim for a shock that the brace and the taps are answering would land on top."""
        if len(at := which(self.braced[:, side])):
            most[at] = (np.maximum(helped[at], 0) + _HEDGE_PU / self._swing_pu[at, side])[:, None]


def _section_pu(view: View, at: Array) -> Array:
    return np.zeros((len(at), 2), np.float32) if view.section_strain_pu is None else view.section_strain_pu[at]
