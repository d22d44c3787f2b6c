"""The one limit of a roof that takes another only when enabled anew, which frees it from its rating for seconds."""

import math
from collections import deque

from fairvolt.agent.inverter import Reading
from fairvolt.agent.points import LIMIT_CONTROL
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import FLAT, MOST_TRIM, answer_s, power_share
from fairvolt.control.registry.rating import METER_SHARE

LEAP_S = 15.0  # beyond its own lag: by then an output that was freed is back at its limit


class KeptLimit:
    """It leaves room for a meter's error, so a reading that stays past its rating is worth a new limit."""

    def __init__(self, settings: AgentSettings) -> None:
        self._kva, self._kw = (float(settings.controller[name][0]) for name in ("kva", "kw"))
        self._answer_s = answer_s(settings)
        self._past: deque[float] = deque(maxlen=math.ceil((LEAP_S + self._answer_s) / settings.poll_s))
        self._scale, self._trim = 1.0, 0.0
        self._last_kw = self._changed_s = -math.inf
        self.has_shown = False  # the reading would show a leap from its last change
        self.problem = ""

    def forget(self) -> None:
        """No such limit is in force."""
        self._last_kw, self.problem = -math.inf, ""

    def of(self, reading: Reading, ratings: Ratings, scale: float, most_kw: float) -> float:
        """Once a poll. `most_kw` is less than the kept limit while a curtailment ends."""
        if scale != self._scale:
            self._scale, self._trim = scale, 0.0
            self._past.clear()
        self._follow(power_share(reading, self._kw, self._kva) - scale)
        steady_kw = ratings.steady_limit_kw(scale)
        roomy_kw = ratings.within({LIMIT_CONTROL: steady_kw - METER_SHARE * self._kva}, scale, None)[LIMIT_CONTROL]
        kw = min(max(min(roomy_kw, steady_kw) - self._trim * self._kva, 0), most_kw)
        if kw != self._last_kw:
            self._last_kw, self._changed_s = kw, reading.at_s
            self._past.clear()
        self.has_shown = reading.at_s - self._changed_s >= self._answer_s
        return kw

    def _follow(self, share_past: float) -> None:
        past, self.problem = self._past, ""
        past.append(share_past)
        if len(past) != past.maxlen or min(past) <= 0:
            return
        if min(past) <= MOST_TRIM - self._trim and max(past) - min(past) < 2 * FLAT:
            self._trim += max(past) + FLAT
        else:
            self.problem = "it reads past its rating, and a lower limit would first free it from that rating"
