"""Ends a spill that is no longer needed. In a wide zone the plan would take longer than the promises allow."""

import numpy as np

from fairvolt.control.reading import BAND_PU, HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.claims import Claims
from fairvolt.control.rules.corridor.droop import EDGE_PU, LAPSE_S
from fairvolt.control.rules.corridor.needs import FREE_SPILL
from fairvolt.control.rules.corridor.plan import LIMIT, RESET
from fairvolt.control.selection import which
from fairvolt.units import Array

_SPILLING = 1.04
_WIDE_S = 3.0  # of crossing
_RELIEF_PU = 0.005  # a drop by this much more than a drift could make
_DRIFT_PU = 1e-4  # a tick
_UNSETTLED_S = 12.0  # after a claim on the present
_REST_S = 20.0  # between two tries, so that an underrated swing cannot make the zone ring
_NOTICE_TICKS = 20


class Spill(RowState):
    def __init__(self, count: int) -> None:
        self._peak_pu, self._last_common = np.zeros((2, count), np.float32)

    def withdraw(self, claims: Claims, able: Array) -> None:
        needs, strain_pu = claims.needs, claims.needs.reading.strain_pu[:, HIGH]
        peak_pu = self._peak_pu = np.maximum(self._peak_pu - _DRIFT_PU, np.minimum(strain_pu, BAND_PU))
        if len(at := which((claims.plan.ratio[:, 1] < -_SPILLING) & (claims.timetable.crossing_s > _WIDE_S) & able)):
            # Either shows that the group need not be fair just now.
            relieved = (peak_pu[at] - strain_pu[at] > _RELIEF_PU) | (needs.calm_s[at] < _UNSETTLED_S)
            relieved &= peak_pu[at] > EDGE_PU - 3 * _RELIEF_PU
            at = at[relieved & claims.is_leading(at, HIGH) & (needs.calm_s[at] > LAPSE_S)]
            at = claims.reset(at[needs.pushes(at, HIGH, -needs.reached[at], 1, 1)[:, LIMIT] < _SPILLING], HIGH, _REST_S)
            claims.make_now(at, HIGH, np.tile([1 + FREE_SPILL, 0], (len(at), 1)))  # what does no harm stays

    def with_notice(self, claims: Claims, common: Array) -> Array:
        """The ratio to apply: a withdrawn spill ends a moment later, at once for all that have heard by then."""
        if len(at := which(common <= -1)):
            at = at[claims.timetable.tick[at] < claims.plan.marks[at, RESET + HIGH] + _NOTICE_TICKS]
            common[at] = np.minimum(common[at], self._last_common[at])
        self._last_common = common.copy()
        return common
