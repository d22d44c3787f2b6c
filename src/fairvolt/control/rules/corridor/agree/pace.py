"""A zone follows its plan as its slowest inverter can, so that all outputs stay together. Unplanned moves pass at once.

No command can hurry an output into its rating, so the ratio slows down as it nears a corner of the table. A lag rounds
each bend of the plan, so a quicker inverter is given the part of that lag which it lacks.
"""

import numpy as np

from fairvolt.compiled import F32, Flag, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.inverter.model import hurried_lag_s, slowest
from fairvolt.control.rules.corridor.agree.corners import Corners
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import QUICK_S
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_PAST_CORNER = 0.015  # it aims this far past a corner. With more, a flat battery leaves the slowest outputs behind
_MOST_PER_S = 0.2  # or ramp limits would hold back some hurried commands
_URGENT = 0.05  # a smaller unplanned move may be late news of the plan


def lacking_lag_s(settings: Array, terms: Terms) -> Array:
    return (hurried_lag_s(slowest(settings)) - hurried_lag_s(settings)) * terms.anticipates[:]


class Pace(LaneState):
    _corners: Corners
    _slows: Flag
    _closing: F32  # the share of its way to a corner that it may go in a tick
    _lagging: F32  # the share of its trail that it keeps in a tick
    _planned: F32
    _held: F32  # how far it is held back from a corner
    _trail: F32

    def start(self, settings: Array, terms: Terms) -> None:
        lag_s, lacking_s = slowest(settings)["lag_s"], lacking_lag_s(settings, terms)
        self._corners.start(settings, terms)
        self._slows = terms.anticipates[:] & (lag_s > QUICK_S)
        self._closing, self._lagging = TICK_S / np.maximum(lag_s, TICK_S), lacking_s / (lacking_s + TICK_S)

    @inlined
    def behind(self) -> float:
        """The plan."""
        return self._corners.behind + self._held + self._trail

    @inlined
    def follow(self, planned: float) -> None:
        """As each tick opens."""
        before, self._planned = self._planned - self._corners.behind - self._held, planned
        self._corners.step(planned)
        wanted = planned - self._corners.behind
        way = where(wanted < 0, -1.0, 1.0)
        reached = maximum(way * before, 0)
        room = where(reached < 1, 1.0, RATIO_LIMIT) + _PAST_CORNER - reached
        most = reached + minimum(room * self._closing, _MOST_PER_S * TICK_S)
        self._held = way * maximum(abs(wanted) - most, 0) * self._slows
        trail = (self._trail + (wanted - self._held - before)) * self._lagging
        self._trail = trail * (abs(trail) > 1e-4)

    @inlined
    def revise(self, planned: float) -> None:
        """Within a tick."""
        moved, self._planned = abs(planned - self._planned), planned
        if moved > SPARE_RATIO:
            self._corners.hurry()
        if moved > _URGENT:
            self._held = self._trail = 0.0
