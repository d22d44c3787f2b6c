"""Whether a device's set-point and its output are inside what a record allows."""

import math
from typing import NamedTuple

import numpy as np

from fairvolt.control.registry.records import DeviceRecord
from fairvolt.units import BATTERY, KVAR_SHARE, KW_SHARE, SENSOR, SOLAR

METER_SHARE = 0.05  # of its kva: how far off a real inverter's own reading of power is taken to be, at most

_ROUNDING = 1e-5
_STILL_SHARE = 0.001  # of its kva


class Rating(NamedTuple):
    """A device's row in the table."""

    kind: int
    kva: float
    kw: float
    reading_delay_ticks: int = 0  # the longest from a set-point to a reading that shows the output following it
    settling_ticks: int = 0  # an output that comes no nearer in this long has arrived
    lag_ticks: float = 0.0
    meter_share: float = 0.0  # a simulated meter is exact
    has_own_curve: bool = False  # which it follows, within its rating, once it is retired

    def holds_command(self, record: DeviceRecord, kw: float, kvar: float) -> bool:
        """The limits are a box, so a ramp from inside it to a point inside it stays inside."""
        scale = record.scale * record.enrolled
        most_kw = min(self.kw, self.kva * KW_SHARE) if self.kind == BATTERY else self.kw
        return abs(kw) <= most_kw * scale and abs(kvar) <= KVAR_SHARE * self.kva * scale

    def excess(self, record: DeviceRecord, measurement: np.void) -> float:
        """How far the output is past the rating, in kW or kvar, less rounding."""
        if self.kind == SENSOR:  # what a meter reads is no output of its own
            return 0.0
        kw, kvar = float(measurement["p_kw"]), float(measurement["q_kvar"])
        scale = record.scale * (record.enrolled or self.has_own_curve)
        # No command brings about what a roof gives by itself: in a sun over 1, or while it takes no part.
        most_kw = max(self.kw * scale, float(measurement["sun_kw"]) if self.kind == SOLAR else 0)
        sizes = abs(kw), abs(kvar), math.hypot(kw, kvar)
        limits = np.array([most_kw, KVAR_SHARE * self.kva * scale, self.kva * record.scale])
        return float((sizes - limits * (1 + _ROUNDING / 10)).max()) - _ROUNDING * min(self.kva, 1)


class OutputWatch:
    """A real meter may never read inside a rating that the output has long been inside."""

    def __init__(self, rating: Rating) -> None:
        self._rating = rating
        self._version, self._least, self._since_tick = 0, math.inf, 0
        self._lagging, self._followed_tick = 0j, -math.inf  # kW, and kvar as its imaginary part

    def follow(self, tick: int, measurement: np.void) -> None:
        """The cap after a trip hides an output on its way down, and may end at any time."""
        set_point = complex(float(measurement["cmd_kw"]) * (self._rating.kind == BATTERY), measurement["cmd_kvar"])
        left = math.exp((self._followed_tick - tick) / self._rating.lag_ticks) if self._rating.lag_ticks else 0
        self._lagging, self._followed_tick = set_point + (self._lagging - set_point) * left, tick

    def is_inside(self, tick: int, record: DeviceRecord, measurement: np.void) -> bool:
        """The set-point is inside `record` already."""
        rating, excess = self._rating, self._rating.excess(record, measurement)
        if record.version != self._version or excess < self._least - _STILL_SHARE * rating.kva:
            self._version, self._least, self._since_tick = record.version, excess, tick
        arrived = tick - self._since_tick >= rating.settling_ticks
        slack = max(rating.meter_share, _ROUNDING) * rating.kva
        unseen = (max(abs(part) - slack, 0) for part in (self._lagging.real, self._lagging.imag))
        is_under_way = record.enrolled and not rating.holds_command(record, *unseen)
        return excess <= rating.meter_share * rating.kva * arrived and not is_under_way
