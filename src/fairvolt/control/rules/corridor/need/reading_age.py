"""A reset asks who still needs a side. A polled reading from before the reset would bring a stale need back."""

from fairvolt.compiled import F32, Flag, inlined, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import HIGH, LOW
from fairvolt.units import TICK_S


class ReadingAge(LaneState):
    _age_s: F32
    _was_fresh: Flag  # a reading shows a tick after it came

    @inlined
    def is_outdated(self, voltage: Voltage, prior: Prior) -> bool:
        """Once in each tick. Whether the side on which it is worse off has been reset since its reading."""
        self._age_s, self._was_fresh = where(self._was_fresh, 0.0, self._age_s + TICK_S), voltage.fresh
        is_high = voltage.strain_pu[HIGH] > voltage.strain_pu[LOW]
        return self._age_s > abs(where(is_high, prior.since_reset_s[HIGH], prior.since_reset_s[LOW]))
