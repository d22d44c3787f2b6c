"""In a wide zone, a drift can cross the guard before a planned claim lands. A lane that sees one claims ahead of it."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import DIRECTION, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.plan import GUARD, KNOT, KNOTS, SHAPE, VALUE, level
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.selection import at_tick, which
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_SAMPLE_TICKS, _SAMPLES = 12, 4
_SLOWEST_PU_PER_S, _QUICKEST_PU_PER_S = 0.0002, 0.0013  # the guard covers a slower one, and a quicker one is a shock
_ROOMY_PU, _SPARE_PU, _LEAST_SPARE_PU = 0.008, 0.004, 0.0005
_SOON_S = 12.0  # until the limit
_LET_GO_PU, _RESPONSES = 0.0002, 4.0
_SPREAD_SHARE = 0.7  # of a crossing, which is reckoned for a slower flood
_NEAR_PU = 0.02
_FIRST_KNOT = 2  # its ramp has yet to begin


class Drift(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        count = len(lanes.settings)
        self._strain_pu, self._helped_pu = np.zeros((2, count, 2, _SAMPLES), np.float32)
        self._pu_per_s = np.zeros((count, 2), np.float32)
        self._slowest_pu_per_s = np.maximum(lanes.settings["noise_pu"], _SLOWEST_PU_PER_S)  # or it may be noise
        self._since_let_go_s = np.zeros((count, 2), np.float32)
        self._allowed = terms.claims_for_drift.copy()

    def step(self, claims: Claims) -> None:
        needs = claims.needs
        if not len(at := which(at_tick(needs.sensed.age_ticks, _SAMPLE_TICKS) & self._allowed)):
            return
        # A claim on the present looks like a drift while it spreads.
        calm_s = np.minimum(needs.prior.calm_s[at], needs.sensed.since_shock_s[at])
        able = needs.able[at] & (calm_s > _SPREAD_SHARE * claims.timetable.crossing_s[at])
        for side in range(len(DIRECTION)):
            self._measure(needs, at, side)
            pu_per_s = self._pu_per_s[at, side]
            # While the zone pushes the other way, or far from the limit, it may be a claim that is yet to be heard of.
            near = (needs.voltage.strain_pu[at, side] > _NEAR_PU) & (needs.helped(at, side) >= 0)
            drifting = (pu_per_s > self._slowest_pu_per_s[at]) & (pu_per_s < _QUICKEST_PU_PER_S)
            if len(lanes := at[able & near & drifting]):
                self._claim(claims, lanes, side)

    def _measure(self, needs: Needs, at: Array, side: int) -> None:
        """The zone's own push can hide a drift, but never counts as one: by a wrong swing, it would feed itself."""
        strain_pu = np.c_[self._strain_pu[at, side, 1:], needs.voltage.strain_pu[at, side]]
        helped_pu = DIRECTION[side] * needs.voltage.swing.voltage_pu(needs.prior.reached[at], at)
        helped_pu = np.c_[self._helped_pu[at, side, 1:], helped_pu]
        self._strain_pu[at, side], self._helped_pu[at, side] = strain_pu, helped_pu
        seen = np.maximum(_steady_rise_per_s(strain_pu), self._pu_per_s[at, side])
        # Nor does its letting go, which shows more and later than a lane may think.
        holding = helped_pu[:, 0] - helped_pu[:, -1] < _LET_GO_PU
        since_s = self._since_let_go_s[at, side] = (self._since_let_go_s[at, side] + _SAMPLE_TICKS * TICK_S) * holding
        seen *= since_s > _RESPONSES * needs.response_s[at]
        self._pu_per_s[at, side] = np.minimum(seen, _steady_rise_per_s(strain_pu + helped_pu))

    def _claim(self, claims: Claims, at: Array, side: int) -> None:
        """Just enough at each knot to stay in band. A ramp so gentle stays fair, although some may hear of it late."""
        needs, timetable, direction = claims.needs, claims.timetable, DIRECTION[side]
        last = np.ceil(timetable.reachable(at))
        ahead_s = (np.minimum(KNOT, last[:, None]) - timetable.phase[at, None]) * timetable.period_s[at, None]
        strain_pu = needs.unsuspected_pu(at, side)
        over_pu = (strain_pu - PRESSED_PU)[:, None] + self._pu_per_s[at, side, None] * ahead_s
        moved_pu = needs.voltage.swing.voltage_pu(needs.prior.reached[at], at)[:, None] + direction * over_pu
        notice = (ahead_s - timetable.period_s[at, None]) / timetable.notice_s(at)[:, None]
        bare, spared, roomy = (
            np.minimum(
                direction * needs.voltage.swing.ratio(moved_pu + direction * spare_pu, at[:, None]),
                RATIO_LIMIT if side == LOW else 1,  # no sun is spilled on a forecast
            )
            for spare_pu in (_LEAST_SPARE_PU, _SPARE_PU * clip(notice, 0.3, 1), _ROOMY_PU)
        )
        held = np.maximum(VALUE.take(claims.plan.levels[at, side, GUARD]), 0)
        # Where all hear in time, room costs only vars. A nearer knot risks fairness, for a drift that may yet stop.
        soon = PRESSED_PU - strain_pu < _SOON_S * self._pu_per_s[at, side]
        bare = np.where(notice < 1, bare * soon[:, None], np.maximum(bare, np.minimum(spared, 1)))
        spared = np.where(notice < 1, spared * (bare > held), np.maximum(spared, np.minimum(roomy, 1)))
        short = ((bare > held) & (KNOT >= _FIRST_KNOT) & (last[:, None] >= KNOT)).any(axis=1)
        levels = np.zeros((len(at), SHAPE[1], KNOTS), np.uint8)
        levels[:, GUARD] = level(spared) * (spared > 0)
        claims.make(at[short], side, levels[short], _FIRST_KNOT, last[short] + 1)


def _steady_rise_per_s(samples: Array) -> Array:
    """0 for a step, which shows in one interval alone."""
    rises = np.diff(samples) / (_SAMPLE_TICKS * TICK_S)
    return rises.mean(axis=1) * (rises.min(axis=1) > rises.mean(axis=1) / 2)
