"""What a battery is told: its own job with the zone's kW added, and nothing while neither zone nor derate needs it."""

import math
from collections import deque

from fairvolt.agent.held_job import HeldJob
from fairvolt.agent.inverter import Reading
from fairvolt.agent.job import Job
from fairvolt.agent.last_check import LastCheck, toward
from fairvolt.agent.points import BATTERY_CONTROL, UNUSED, Span
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.trim import answer_s

IDLE_SHARE = 0.001  # of its kw: less is not worth a control

_PASSING_SHARE = 0.08  # of its kva, which is more than a meter's error
_RECENT_LAGS = 3
_HELD_BY_DERATE = "only a fixed power keeps its battery inside the derating, so its own program cannot run"


class BatteryPower:
    def __init__(self, settings: AgentSettings) -> None:
        own = settings.controller[0]
        self.job, self.problem = Job(settings), ""
        self._idle_kw, self._passing_kw = IDLE_SHARE * float(own["kw"]), _PASSING_SHARE * float(own["kva"])
        self._added_kw = self._base_kw = 0.0  # the zone's part of its last command, and the job's
        self.binds = False  # its last command hides the job
        self._recent_kw: deque[float] = deque(maxlen=math.ceil(_RECENT_LAGS * answer_s(settings) / settings.poll_s))
        self._passed_kw: float | None = None  # an output that went beyond its commands, since the zone last rested
        # The job that its command stands for, and its power when that began, less what the ramp could have taken since.
        self._stood_for_kw = self._first_kw = 0.0
        self._replayed_kw = math.inf  # the most of the job that a fixed power under a derate may stand for
        self._trusts_job = False  # a command may give what the job gave, also where an agent's own may not
        self._derate: Span | None = None  # that its last command left to the job
        self._held, self._is_looking = HeldJob(settings), False

    def follow(self, reading: Reading, is_enabled: bool, is_own: bool) -> float:
        """Returns how much of the output is not this agent's doing."""
        self.job.follow(reading, is_free=not is_enabled or (is_own and not self.binds))
        return self._base_kw if is_enabled and is_own and self.binds else reading.p_kw

    def asked_kw(
        self, added_kw: float, reading: Reading, derate: Span | None, takes_span: bool, may_force: bool
    ) -> float:
        """The job and the zone's part, before any bound of an agent's own."""
        job, is_fixed = self.job, bool(derate) and not takes_span
        if may_force and abs(added_kw) < self._idle_kw:
            added_kw = self._held.way_with_no_call(reading) * self._idle_kw
        if takes_span and self._has_passed(reading) and not self._overshoots:
            self._passed_kw = job.kw = reading.p_kw
            job.doubt()
        elif abs(added_kw) < self._idle_kw:
            self._passed_kw = None
        if is_fixed and (job.is_stale(reading) or not may_force):  # a look could pass the derate
            job.kw = 0.0
        is_looking = self._is_looking = abs(added_kw) < self._idle_kw or (job.needs_look(reading) and not is_fixed)
        given_up_kw = math.inf if abs(added_kw) < self._idle_kw else job.may_give_up_kw(reading)
        self._added_kw = toward(0, added_kw, given_up_kw) if is_looking else added_kw
        # A fixed power would go on if the job ended. So beyond an agent's bounds it only passes, to or from the job.
        is_harmless = takes_span or added_kw * job.kw > 0
        self._trusts_job = not is_fixed and (is_looking or (is_harmless and not job.is_stale(reading)))
        if is_fixed or abs(added_kw) < self._idle_kw:
            self._held.forget()
        # A job that is hidden may have ended, so a derate that is eased gives it none of its power back.
        self._replayed_kw = min(self._replayed_kw, abs(derate.nearest(job.kw))) if derate and is_fixed else math.inf
        self.problem = _HELD_BY_DERATE * (is_fixed and job.has_shown)
        return toward(job.kw, 0, self._replayed_kw) + self._added_kw

    def job_kws(self, check: LastCheck) -> tuple[float, float]:
        """Once a write, for its last check: the power from which the command ramps, and the job that it stands for."""
        if not self.binds or self.job.kw != self._stood_for_kw:
            self._first_kw, self._stood_for_kw = check.origin(BATTERY_CONTROL), self.job.kw
        self._first_kw = toward(0, self._first_kw, check.step)
        return self._first_kw, check.ratings.job_range(check.reading.soc, self.job.soc).nearest(self.job.kw)

    def aim_kw(self, asked_kw: float, bounded_kw: float, check: LastCheck) -> float:
        """The bounds of an agent's own commands bind only the zone's part. To give less than the job forces nothing."""
        aim_kw = Span(bounded_kw, bounded_kw).including(check.job_kws[1] if self._trusts_job else 0).nearest(asked_kw)
        if self._way and not self._is_looking:
            self._held.follow(self._way * (self._way * (aim_kw - asked_kw) > self._idle_kw), check.reading.at_s)
        return aim_kw

    def command(
        self, asked_kw: float, aim_kw: float, kvar: float, derate: Span | None, check: LastCheck, takes_span: bool
    ) -> tuple[float, Span | None]:
        """Its power or `UNUSED`, and the span that the job is left, if the control takes one."""
        reading, from_kw = check.reading, check.origin(BATTERY_CONTROL)
        ramped_kw, bounded_kw = toward(asked_kw, from_kw, check.step), check.battery_kw(aim_kw, kvar)
        if takes_span:
            derate = self._derate = self._eased(derate, check)
        job_kw, whole = self.job.kw, derate or check.ratings.battery_rates
        if takes_span:  # to hold a job back forces no power, so the charge range has no say in that
            job_kw = whole.nearest(job_kw)
            bounded_kw = Span(job_kw, job_kw).including(bounded_kw).nearest(ramped_kw)
        # A job that is past an agent's bounds already gives more than the zone could ask.
        way = math.copysign(1, ramped_kw - self.job.kw)
        gain_kw = way * (bounded_kw - job_kw)
        # A slowed command's first steps are too small to count, but it takes no others without them.
        sets_out = way == self._way and bounded_kw == ramped_kw and gain_kw > 0
        # On its way back to the job it may meet a bound, and would then hold that job back for good.
        is_returning = self.binds and (bounded_kw == ramped_kw or abs(bounded_kw - from_kw) >= self._idle_kw)
        self.binds = sets_out or (gain_kw >= self._idle_kw and (way == self._way or is_returning))
        self.binds |= bool(derate) and not takes_span
        if not self.binds:
            self._recent_kw.clear()
            self._held.forget()
            return (derate.nearest(reading.p_kw), derate) if derate else (UNUSED, None)
        self._base_kw = bounded_kw - self._added_kw
        self._recent_kw.extend([bounded_kw] if self._recent_kw else [reading.p_kw, bounded_kw])
        if not takes_span or self._overshoots:
            return bounded_kw, None
        return bounded_kw, whole._replace(least_kw=bounded_kw) if way > 0 else whole._replace(most_kw=bounded_kw)

    def forget(self) -> None:
        """No command of its own is in force."""
        self.binds, self._derate, self._replayed_kw = False, None, math.inf
        self._recent_kw.clear()
        self._held.forget()

    def _eased(self, derate: Span | None, check: LastCheck) -> Span | None:
        """A derate that is eased or ended opens along the ramp, or the job that it held back would leap."""
        if not self._derate:
            return derate
        most_kw = check.ratings.nameplate.kw
        whole = derate or Span(*map(check.ratings.battery_rates.nearest, (-most_kw, most_kw)))
        opened = Span(self._derate.least_kw - check.step, self._derate.most_kw + check.step)
        eased = Span(*map(opened.nearest, whole))
        return derate if eased == whole else eased

    @property
    def _way(self) -> int:
        return (self._added_kw > 0) - (self._added_kw < 0)

    @property
    def _overshoots(self) -> bool:
        """A look has shown that it was not the job that went beyond. Only a fixed power shows whether it obeys."""
        return self._passed_kw is not None and self._way * (self._passed_kw - self.job.kw) > self._passing_kw

    def _has_passed(self, reading: Reading) -> bool:
        return min((self._way * (reading.p_kw - kw) for kw in self._recent_kw), default=0) > self._passing_kw
