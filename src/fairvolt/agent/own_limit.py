"""A limit that a roof keeps by itself, as for its export. No register has it, and a client's limit may outrank it."""

import math
from collections import deque

from fairvolt.agent.inverter import Reading
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import answer_s

_FLAT_SHARE = 0.005  # of its kw
_TRIPPED_SHARE = 0.03  # of its kw: one that gives less may only be waiting to re-enter


class OwnLimit:
    """It shows as an output that rests well below the sun while no client limits it. journal/bug-agent-export-limit.md"""

    def __init__(self, settings: AgentSettings) -> None:
        self.kw = math.inf
        self._rated_kw = float(settings.controller["kw"][0])
        self._held_kw: deque[float] = deque(maxlen=math.ceil(answer_s(settings) / settings.poll_s) + 2)

    def follow(self, reading: Reading, is_limited: bool) -> None:
        """Once a poll."""
        held_kw = self._held_kw
        if is_limited:
            held_kw.clear()
        elif reading.is_held_back and reading.p_kw > _TRIPPED_SHARE * self._rated_kw:
            held_kw.append(reading.p_kw)
            if len(held_kw) == held_kw.maxlen:
                self.kw = math.inf if _is_rising(held_kw) else min(held_kw)
        else:
            held_kw.clear()
            if reading.p_kw > self.kw + _FLAT_SHARE * self._rated_kw:
                self.kw = math.inf


def _is_rising(outputs_kw: deque[float]) -> bool:
    """As on the slow ramp after a trip."""
    return outputs_kw[-1] > outputs_kw[0] and sorted(outputs_kw) == [*outputs_kw]
