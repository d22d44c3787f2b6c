"""What a lane does differently on a feeder whose regulators are members, and so work for it."""

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTIONS, HIGH, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.brace import Brace
from fairvolt.control.rules.corridor.drag import NEAR_PU, TAPS_AIM_PU, TAPS_PU_S, Drag
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT, SPARE_RATIO, Plan
from fairvolt.control.rules.corridor.timetable import Timetable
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
_ROUNDING = 2 * SPARE_RATIO  # by which a claim may pass the taps' pace
_BEARS_ALL_PU = 5.0  # an aim so far out that no ratio reaches it


class BesideMembers(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings = lanes.settings
        beside = settings["regulated"] & settings["has_members"]
        self._behind, self._above = beside & settings["behind_regulator"], beside & ~settings["behind_regulator"]
        self.counts_on_taps = self._behind.copy()
        self._brace, self._drag = Brace(lanes), Drag(lanes)
        self._waited_s = np.zeros((len(settings), 2), np.float32)
        self._swing_pu = settings["swing_pu"][:, [2, 1]].clip(1e-6)
        self._ratio_per_s = np.where(beside, TAPS_PU_S / settings["zone_swing_pu"].clip(1e-6), np.float32(np.inf))
        self._tried_s = np.where(settings["hops"] * settings["hop_s"] < _NARROW_S, _TRIED_S, np.inf)[:, None]
        self._beside, self._deferred = beside, np.zeros(len(settings), np.float32)

    def step(self, at: Array, view: View, reading: Reading, reached: Array) -> tuple[Array, Array]:
        """Returns the least strain that each lane aims for on each side, and the most ratio that it absorbs."""
        brace, strain_pu, helped = self._brace, reading.strain_pu[at], DIRECTIONS.T * reached[:, None]
        section_pu = 0 * strain_pu if view.section_strain_pu is None else view.section_strain_pu[at]
        brace.step(at, reading, helped)
        opposed, arriving, relief_pu = helped < -SPARE_RATIO / 5, brace.is_arriving(at), brace.relief_pu(at)

        worst_pu, waited_s = strain_pu + _BRACE_SHARE * relief_pu, self._waited_s[at]
        easy = worst_pu < np.where(waited_s < _WAIT_S, TAPS_AIM_PU, _EASY_PU)
        waited_s += TICK_S * ((worst_pu > NEAR_PU) - _FORGETS * easy)
        waited_s[(relief_pu > 0) & ~arriving & (strain_pu + section_pu[:, ::-1] > _CRAMPED_PU)] = 2 * _WAIT_S
        excess_s = (strain_pu - BAND_PU) / TAPS_PU_S  # that the taps would need
        too_deep = (waited_s > self._tried_s[at]) & (excess_s > np.maximum(_WAIT_S - waited_s, 0))
        waited_s[too_deep] = np.maximum(waited_s[too_deep], _WAIT_S)
        patient = self._drag.step(at, strain_pu, section_pu, np.broadcast_to(view.resuming, view.member.shape)[at])
        self._waited_s[at] = np.where(
            opposed, _WAIT_S * (~patient & (strain_pu > BAND_PU)), waited_s.clip(0, 2 * _WAIT_S)
        )
        counting = self._waited_s[at] < _WAIT_S
        self.counts_on_taps[at] = counting.all(axis=1)

        # Its taps will step away from a push for another section, unless a great shock has made that push stale.
        shaken = brace.was_shaken(at)
        unhelped = opposed | ((helped < SPARE_RATIO / 5) & ((strain_pu < TAPS_AIM_PU) | shaken[:, ::-1] & ~shaken))
        bearing = patient & unhelped & ~(shaken & (relief_pu > BAND_PU))
        # No reserve is spent before the brace has shown what the vars can do.
        most_absorbed = np.where(arriving[:, HIGH] & (reached >= -1), 1, RATIO_LIMIT)
        return np.where(bearing, _BEARS_ALL_PU, TAPS_AIM_PU * counting), most_absorbed

    def pace(self, plan: Plan, timetable: Timetable, common: Array) -> None:
        """A need that the other side has held back would land within one slot once that lets go. All defer it alike."""
        if len(at := which(self._beside)):
            rise = np.sign(common[at]) * (plan.ratio[at, 1] - plan.ratio[at, 0]) - _ROUNDING
            excess_per_s = rise / timetable.period_s[at] - self._ratio_per_s[at]
            self._deferred[at] = clip(self._deferred[at] + excess_per_s * TICK_S, 0, abs(common[at]))

    def paced(self, common: Array) -> Array:
        return common - clip(common, -self._deferred, self._deferred)

    def base(self, common: Array) -> Array:
        """The group's ratio as far as each lane can bear it, and its brace, which never reaches into the reserve."""
        if not len(at := which(self._behind)):
            return common
        base, borne, (low, high) = common.copy(), self._drag.borne(at, common[at]), self._brace.push[at].T
        base[at] = clip(borne + low - high, np.minimum(borne, -1), np.maximum(borne, 1))
        return base

    def gain(self, at: Array, gain: Array | float) -> Array:
        """Member taps take half of a shortfall."""
        return np.where(self.counts_on_taps[at], 0.5, gain).astype(np.float32)

    def limit(self, most: Array, at: Array, side: int, reached: Array) -> None:
        """A full claim for a shock that the brace and the taps are answering would land on top of them."""
        waiting = self._is_waiting(at, side)
        most[waiting] = (np.maximum(reached[waiting], 0) + _HEDGE_PU / self._swing_pu[at[waiting], side])[:, None]

    def limit_planned(self, pushes: Array, at: Array, before: Array, period_s: Array) -> None:
        """From the knot `before`, a plan moves the zone's far end no faster than the taps can follow."""
        np.minimum(pushes, (np.maximum(before, 0) + self._ratio_per_s[at] * period_s)[:, None], out=pushes)

    def limit_sudden(self, pushes: Array, at: Array, side: int, reached: Array) -> None:
        """No taps can follow a claim on the present. So a bus above them leaves most of its guard to the plan."""
        above, waiting = self._above[at], self._is_waiting(at, side)
        most = pushes[above, LIMIT] + _SUDDEN_GUARD_PU / self._swing_pu[at[above], side]
        pushes[above, GUARD] = np.minimum(pushes[above, GUARD], most)
        # A jump that calls for no brace may be taps in series, and then fairness is still due.
        waiting |= self._behind[at] & (self._brace.left_s[at, side] == 0) & (pushes[:, LIMIT] < reached)
        pushes[waiting] = np.minimum(pushes[waiting], np.maximum(reached[waiting, None], 0))

    def _is_waiting(self, at: Array, side: int) -> Array:
        return self.counts_on_taps[at] & (self._brace.left_s[at, side] > 0)
