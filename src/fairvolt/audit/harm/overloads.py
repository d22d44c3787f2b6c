"""Control keeps no line or transformer over 101% of its rating for 150 s, or 2 points above no control if higher."""

import numpy as np

from fairvolt.audit.results.tally import Breach, Tally
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array

OVERLOADED_TICKS = 150 * TICKS_PER_S

_ENDED_TICKS = 2 * TICKS_PER_S  # as for a spell out of band


class Overloads:
    lasting = ("_over_ticks",)

    def __init__(self, names: Array, tally: Tally) -> None:
        self._names, self._tally = names, tally
        self._over_ticks = np.zeros(len(names), np.int64)  # of the present spell
        self._under_ticks = np.zeros(len(names), np.int64)

    def feed(self, stretch: Stretch, loading: Array, unaided_loading: Array) -> None:
        is_over = by_control(loading, unaided_loading)
        self._under_ticks = (self._under_ticks + len(stretch)) * ~is_over
        goes_on = (self._under_ticks <= _ENDED_TICKS) & (not stretch.follows_break)
        self._over_ticks = self._over_ticks * goes_on + len(stretch) * is_over
        overdue = np.flatnonzero(is_over & (self._over_ticks >= OVERLOADED_TICKS))
        t_s = int(stretch.ticks[-1]) / TICKS_PER_S
        for row in overdue[np.argsort(-loading[overdue], kind="stable")].tolist():
            name = str(self._names[row])
            detail = (
                f"it has been over its rating for {self._over_ticks[row] / TICKS_PER_S:g} s: "
                f"now at {loading[row]:.0%}, against {unaided_loading[row]:.0%} with no control"
            )
            self._tally.add(Breach("overloaded", t_s, detail, devices=(name,)), len(stretch))


def by_control(loading: Array, unaided_loading: Array) -> Array:
    """For each element, whether control overloads it. A loading of 1 is the normal rating."""
    return loading > np.maximum(1.01, unaided_loading + 0.02)
