"""A battery's own job, such as to charge from its roof or carry its home. It shows only while no command binds it."""

import math
import random
from collections import deque

from fairvolt.agent.inverter import Reading
from fairvolt.agent.settings import AgentSettings

LOOK_S = 300.0  # after so long under a command, the battery is let go for a moment to show its job

_STAGGER = 0.2  # of that, so that a zone's batteries do not let go together
_RETRY_S = 30.0
_STANDBY_SHARE = 0.02  # of its kw: a smaller output is no job
_SETTLED_SHARE = 0.015  # of its kw, that may be left of a command
_SETTLING_LAGS = 4
_TELLING_SHARE = 0.08  # of its kw: so much of a look shows where the rest will take the voltage


class Job:
    def __init__(self, settings: AgentSettings) -> None:
        own = settings.controller[0]
        self.kw = 0.0  # as last seen
        self.soc = 0.0  # then
        self.has_shown = False  # since this start
        self._rated_kw, self._lag_s, self._dead_s = (float(own[name]) for name in ("kw", "lag_s", "dead_s"))
        self._poll_s, self._band_pu = settings.poll_s, own["band_pu"].tolist()
        self._look_s = LOOK_S * (1 + _STAGGER * random.Random(settings.id).random())
        self._due_s = -math.inf
        self._is_known = self._is_settled = False
        self._before_look: Reading | None = None
        self._freed_s = math.inf
        self._free: deque[Reading] = deque(maxlen=2)  # a poll apart, since the last command's dead time

    def follow(self, reading: Reading, is_free: bool) -> None:
        if not is_free:
            self._freed_s, self._is_settled = math.inf, False
            self._free.clear()
            return
        self._freed_s = min(self._freed_s, reading.at_s)
        next_s = self._free[-1].at_s + self._poll_s / 2 if self._free else self._freed_s + self._dead_s
        if reading.at_s > next_s:
            self._free.append(reading)
        if len(self._free) < 2:
            return
        self._is_settled = self._is_settled or self._has_settled(*self._free)
        if self._is_settled:
            self._take(reading, self._look_s)
            self.has_shown |= bool(self.kw)
        elif self.is_stale(reading) and self._is_out_of_band(reading.v_pu):  # its customer cannot wait for that
            if self._is_known:
                self._due_s = reading.at_s + self._look_s
            else:
                self._take(reading, _RETRY_S)

    def needs_look(self, reading: Reading) -> bool:
        """No look begins while its customer is out of band, and none goes on that would put that customer out."""
        before = self._before_look
        if before and self._is_known and self.is_stale(reading) and self._would_end_out_of_band(before, reading):
            self._due_s = reading.at_s + self._look_s
        may_look = before or not (self._is_known and self._is_out_of_band(reading.v_pu))
        self._before_look = (before or reading) if may_look and self.is_stale(reading) else None
        return self._before_look is not None

    def may_give_up_kw(self, reading: Reading) -> float:
        """Of its help, for a look. That begins with just enough to tell where the rest would take the voltage."""
        before, telling_kw = self._before_look, _TELLING_SHARE * self._rated_kw
        if not (before and self._is_known) or abs(reading.p_kw - before.p_kw) >= telling_kw:
            return math.inf
        is_overdue = reading.at_s > before.at_s + self._poll_s + self._dead_s + self._lag_s
        return math.inf if is_overdue else 2 * telling_kw

    def is_stale(self, reading: Reading) -> bool:
        return reading.at_s >= self._due_s

    def doubt(self) -> None:
        """The output has shown that it has changed."""
        self._due_s, self._is_known = -math.inf, False

    def _take(self, reading: Reading, for_s: float) -> None:
        self.kw = reading.p_kw if abs(reading.p_kw) > _STANDBY_SHARE * self._rated_kw else 0.0
        self.soc, self._due_s, self._is_known = reading.soc or 0, reading.at_s + for_s, True

    def _has_settled(self, earlier: Reading, later: Reading) -> bool:
        """A job that follows its home's load never rests."""
        left_kw = abs(later.p_kw - earlier.p_kw) * max(self._lag_s / (later.at_s - earlier.at_s), 1)
        is_overdue = later.at_s - self._freed_s > self._dead_s + _SETTLING_LAGS * self._lag_s
        return is_overdue or left_kw < _SETTLED_SHARE * self._rated_kw

    def _would_end_out_of_band(self, before: Reading, now: Reading) -> bool:
        moved_kw, left_kw = now.p_kw - before.p_kw, self.kw - now.p_kw
        if abs(moved_kw) < _TELLING_SHARE * self._rated_kw or moved_kw * left_kw <= 0 or self._free:
            return False
        return self._is_out_of_band(now.v_pu + max((now.v_pu - before.v_pu) / moved_kw, 0) * left_kw)

    def _is_out_of_band(self, v_pu: float) -> bool:
        return not self._band_pu[0] <= v_pu <= self._band_pu[1]
