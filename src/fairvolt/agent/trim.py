"""How far inside a cut the commands must stay, so that the inverter's own meter reads inside it."""

import math

from fairvolt.agent.inverter import Reading
from fairvolt.agent.settings import AgentSettings
from fairvolt.control.registry.rating import METER_SHARE
from fairvolt.units import KVAR_SHARE

_MOST = METER_SHARE / KVAR_SHARE  # of its rating; more is disobedience
_STILL = 0.6  # of what was past the cut a lag ago; an output that is on its way has 0.37 left
_BEYOND = 0.003  # of its rating, so that the reading crosses the cut and does not only near it


class Trim:
    """Nothing tells a meter that is off from an inverter that gives too much, so the reading is believed."""

    def __init__(self, settings: AgentSettings) -> None:
        own = settings.controller[0]
        self._kva, self._kw = float(own["kva"]), float(own["kw"])
        self._answer_s = float(own["dead_s"] + own["lag_s"]) + settings.poll_s
        self._scale, self._trim = 1.0, 0.0
        self._earlier: tuple[float, float] | None = None  # a reading's time, and how far it was past the cut

    def forget(self) -> None:
        """No command inside the cut is in force."""
        self._earlier = None

    def trimmed(self, scale: float, reading: Reading) -> float:
        """Once a poll. The scale to keep the commands inside."""
        if scale != self._scale:
            self._scale, self._trim, self._earlier = scale, 0.0, None
        if not self._earlier or reading.at_s - self._earlier[0] >= self._answer_s:
            past = self._scale_of(reading) - scale
            if self._earlier and 0 < self._earlier[1] <= _MOST and past > _STILL * self._earlier[1]:
                self._trim = min(self._trim + past + _BEYOND, _MOST + _BEYOND, scale)
            self._earlier = reading.at_s, past
        return scale - self._trim

    def _scale_of(self, reading: Reading) -> float:
        """The least that it is inside."""
        kw, kvar = abs(reading.p_kw), abs(reading.q_kvar)
        pairs = (kw, self._kw), (kvar, KVAR_SHARE * self._kva), (math.hypot(kw, kvar), self._kva)
        return max((size / rating for size, rating in pairs if rating), default=0)
