"""How far inside a cut the commands must stay, so that the inverter's own meter reads inside it."""

import math

from fairvolt.agent.inverter import Reading
from fairvolt.agent.settings import AgentSettings
from fairvolt.control.registry.rating import METER_SHARE
from fairvolt.units import KVAR_SHARE

_MOST = METER_SHARE / KVAR_SHARE  # of its rating; more is disobedience
_STILL = 0.6  # of what was past the cut a lag ago; an output that is on its way has 0.37 left
_BEYOND = 0.003  # of its rating, so that the reading crosses the cut and does not only near it
_TRIES = 5  # lags in a row in which the reading comes no nearer


class Trim:
    """Nothing tells a meter that is off from an inverter that gives too much, so the reading is believed."""

    def __init__(self, settings: AgentSettings) -> None:
        own = settings.controller[0]
        self._kva, self._kw = float(own["kva"]), float(own["kw"])
        self._answer_s = float(own["dead_s"] + own["lag_s"]) + settings.poll_s
        self.is_at_work = False  # the reading is past the cut, and may yet be brought inside
        self._scale, self._trim, self._tries = 1.0, 0.0, 0
        self._earlier: tuple[float, float] | None = None  # a reading's time, and how far it was past the cut

    def forget(self) -> None:
        """No command inside the cut is in force."""
        self._earlier, self._tries = None, 0

    def trimmed(self, scale: float, reading: Reading) -> float:
        """Once a poll. The scale to keep the commands inside."""
        if scale != self._scale:
            self._scale, self._trim = scale, 0.0
            self.forget()
        past, most = self._scale_of(reading) - scale, min(_MOST + _BEYOND, scale)
        earlier_s, earlier_past = self._earlier = self._earlier or (reading.at_s, past)
        if reading.at_s - earlier_s >= self._answer_s:
            if 0 < earlier_past <= _MOST and past > _STILL * earlier_past:
                self._trim = min(self._trim + past + _BEYOND, most)
            self._tries = self._tries + 1 if past > max(earlier_past - _BEYOND, 0) else 0
            self._earlier = reading.at_s, past
        self.is_at_work = past > 0 and self._trim < most and self._tries < _TRIES
        return scale - self._trim

    def _scale_of(self, reading: Reading) -> float:
        """The least that it is inside."""
        kw, kvar = abs(reading.p_kw), abs(reading.q_kvar)
        pairs = (kw, self._kw), (kvar, KVAR_SHARE * self._kva), (math.hypot(kw, kvar), self._kva)
        return max((size / rating for size, rating in pairs if rating), default=0)
