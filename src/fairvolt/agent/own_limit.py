"""A limit that a roof keeps by itself, as for its export. No register has it, and a client's limit may outrank it."""

import math
from collections import deque

from fairvolt.agent.inverter import Reading
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import answer_s

_FLAT_SHARE = 0.005  # of its kw
_TRIPPED_SHARE = 0.03  # of its kw: one that gives less may only be waiting to re-enter


class OwnLimit:
    """It shows as an output that rests well below the sun by itself. journal/bug-agent-export-limit.md"""

    def __init__(self, settings: AgentSettings) -> None:
        self.kw = math.inf
        self._rated_kw = float(settings.controller["kw"][0])
        self._held_kw: deque[float] = deque(maxlen=math.ceil(answer_s(settings) / settings.poll_s) + 2)

    def follow(self, reading: Reading, is_limited: bool) -> None:
        """Once a poll."""
        held_kw = self._held_kw
        if not is_limited and reading.p_kw > self.kw + _FLAT_SHARE * self._rated_kw:
            self.kw = math.inf
        if is_limited or not reading.is_held_back or reading.p_kw < _TRIPPED_SHARE * self._rated_kw:
            held_kw.clear()
            return
        held_kw.append(reading.p_kw)
        if len(held_kw) == held_kw.maxlen and held_kw[-1] <= held_kw[0]:  # unlike the slow ramp after a trip
            self.kw = min(held_kw)
