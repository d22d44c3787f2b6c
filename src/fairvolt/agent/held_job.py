"""A job that a fixed power holds back further than its zone has asked, as it may not rest beyond the agent's bounds.

So much help can end the zone's call, which the job's return then brings back.
journal/decisions/a-fixed-power-rests-inside-the-bounds.md
"""

import math

from fairvolt.agent.inverter import Reading
from fairvolt.agent.job import LOOK_S
from fairvolt.agent.settings import AgentSettings


class HeldJob:
    def __init__(self, settings: AgentSettings) -> None:
        self._low_pu, self._high_pu = settings.controller["band_pu"][0].tolist()
        self._way = 0  # in which the output is held from the job, and 0 while it is not
        self._uncalled_s = -math.inf
        self._was_called_back = False

    def follow(self, way: int, at_s: float) -> None:
        if way and not self._way:
            self._was_called_back = at_s < self._uncalled_s + LOOK_S
        self._way = way

    def forget(self) -> None:
        self._way = 0

    def way_with_no_call(self, reading: Reading) -> int:
        """A job that has just brought a call back waits for the next look, unless its own customer needs it."""
        if self._way:
            self._uncalled_s = reading.at_s
        is_needed = reading.v_pu < self._low_pu if self._way < 0 else reading.v_pu > self._high_pu
        return self._way * (self._was_called_back and not is_needed)
