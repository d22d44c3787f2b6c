"""What a battery is told: its own job with the zone's kW added, and nothing while neither zone nor cut needs it."""

import math
from collections import deque

from fairvolt.agent.inverter import Reading
from fairvolt.agent.job import Job
from fairvolt.agent.points import UNUSED, Span
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import answer_s

IDLE_SHARE = 0.001  # of its kw: less is not worth a control

_PASSING_SHARE = 0.08  # of its kva, which is more than a meter's error
_RECENT_LAGS = 3
_HELD_BY_CUT = "only a fixed power keeps its battery inside the cut, so its own program cannot run"


class BatteryPower:
    def __init__(self, settings: AgentSettings) -> None:
        own = settings.controller[0]
        self.job, self.problem = Job(settings), ""
        self._idle_kw, self._passing_kw = IDLE_SHARE * float(own["kw"]), _PASSING_SHARE * float(own["kva"])
        self._added_kw = self._base_kw = 0.0  # the zone's part of its last command, and the job's
        self._binds = False  # its last command hides the job
        self._recent_kw: deque[float] = deque(maxlen=math.ceil(_RECENT_LAGS * answer_s(settings) / settings.poll_s))
        self._passed_kw: float | None = None  # an output that went beyond its commands, since the zone last rested

    def follow(self, reading: Reading, is_enabled: bool, is_own: bool) -> float:
        """Returns how much of the output is not this agent's doing."""
        self.job.follow(reading, is_free=not is_enabled or (is_own and not self._binds))
        return self._base_kw if is_enabled and is_own and self._binds else reading.p_kw

    def aim_kw(self, added_kw: float, reading: Reading, is_cut: bool, takes_span: bool, may_force: bool) -> float:
        job, is_fixed = self.job, is_cut and not takes_span
        if takes_span and self._has_passed(reading) and not self._overshoots:
            self._passed_kw = job.kw = reading.p_kw
            job.doubt()
        elif abs(added_kw) < self._idle_kw:
            self._passed_kw = None
        if is_fixed and (job.is_stale(reading) or not may_force):  # a look could pass the cut
            job.kw = 0.0
        if abs(added_kw) < self._idle_kw or (job.needs_look(reading) and not is_fixed):
            added_kw = 0
        self._added_kw = added_kw
        self.problem = _HELD_BY_CUT * (is_fixed and job.has_shown)
        return job.kw + added_kw

    def command(
        self,
        ramped_kw: float,
        bounded_kw: float,
        reading: Reading,
        cut: Span | None,
        ratings: Ratings,
        takes_span: bool,
    ) -> tuple[float, Span | None]:
        """Its power or `UNUSED`, and the span that the job is left, if the control takes one."""
        job_kw, whole = self.job.kw, cut or ratings.battery_rates
        if takes_span:  # to hold a job back forces no power, so the charge range has no say in that
            job_kw = whole.nearest(job_kw)
            bounded_kw = Span(min(bounded_kw, job_kw), max(bounded_kw, job_kw)).nearest(ramped_kw)
        # A job that is past an agent's bounds already gives more than the zone could ask.
        way = math.copysign(1, ramped_kw - self.job.kw)
        gain_kw = way * (bounded_kw - job_kw)
        # A slowed command's first steps are too small to count, but it takes no others without them.
        sets_out = way == self._way and bounded_kw == ramped_kw and gain_kw > 0
        self._binds = sets_out or (gain_kw >= self._idle_kw and bool(self._way or self._binds))
        self._binds |= bool(cut) and not takes_span
        if not self._binds:
            self._recent_kw.clear()
            return (cut.nearest(reading.p_kw), cut) if cut else (UNUSED, None)
        self._base_kw = bounded_kw - self._added_kw
        self._recent_kw.extend([bounded_kw] if self._recent_kw else [reading.p_kw, bounded_kw])
        if not takes_span or self._overshoots:
            return bounded_kw, None
        return bounded_kw, whole._replace(least_kw=bounded_kw) if way > 0 else whole._replace(most_kw=bounded_kw)

    def forget(self) -> None:
        """No command of its own is in force."""
        self._binds = False
        self._recent_kw.clear()

    @property
    def _way(self) -> int:
        return (self._added_kw > 0) - (self._added_kw < 0)

    @property
    def _overshoots(self) -> bool:
        """A look has shown that it was not the job that went beyond. Only a fixed power shows whether it obeys."""
        return self._passed_kw is not None and self._way * (self._passed_kw - self.job.kw) > self._passing_kw

    def _has_passed(self, reading: Reading) -> bool:
        return min((self._way * (reading.p_kw - kw) for kw in self._recent_kw), default=0) > self._passing_kw
