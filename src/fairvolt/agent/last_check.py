"""The check that every command passes last, whatever has asked for it: the ramp, the orders and the bounds."""

import math
from typing import NamedTuple

from fairvolt.agent.inverter import Reading
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL, Span
from fairvolt.agent.ratings import Commands, Ratings

_ROUNDING_KW = 1e-9


class Write(NamedTuple):
    commands: Commands
    span: Span | None = None  # that is left to a battery's own job, in place of one fixed power

    def uses(self, control: str) -> bool:
        return self.commands.get(control, UNUSED) != UNUSED


class LastCheck(NamedTuple):
    """For one write. No command forces the output, or lets it go, further than one `step` from where it is.

    So a new derate or order is reached along the ramp. Only what binds already outranks it: the owner's settings, the
    charge range, and a derate that was in force when the agent took over.
    """

    ratings: Ratings
    reading: Reading
    last: Write  # in force
    step: float  # kW or kvar
    held_scale: float  # the rating that binds already
    is_idle: bool = False  # by an order
    job_kws: tuple[float, ...] = ()  # that a battery gives for its owner, which the charge range does not bind
    limit_ramps: bool = True  # not where each new limit frees the output for a moment
    ordered_kw: float = UNUSED  # the most that an export limit leaves a roof
    open_kw: float = math.inf  # from which on its limit holds nothing back, or may not be written
    risen_kw: float = 0.0  # by its last limit, which the reading is too early to show

    def of(self, wanted: Write) -> Write:
        commands, span = wanted.commands.copy(), wanted.span
        if VAR_CONTROL not in commands:
            return wanted
        kvar = commands[VAR_CONTROL] = self.kvar(commands[VAR_CONTROL])
        if LIMIT_CONTROL in commands:
            commands[LIMIT_CONTROL] = self._limit_kw(min(commands[LIMIT_CONTROL], self.ordered_kw), kvar)
        elif span:
            commands[BATTERY_CONTROL], span = self._span(commands[BATTERY_CONTROL], span, kvar)
        elif wanted.uses(BATTERY_CONTROL):
            commands[BATTERY_CONTROL] = self.battery_kw(commands[BATTERY_CONTROL], kvar)
        return Write(commands, span)

    def is_inside(self, write: Write, scale: float) -> bool:
        """Whether that rating may bind from now on."""
        kvar = write.commands.get(VAR_CONTROL, 0)
        bounded = self.ratings.within({VAR_CONTROL: kvar, LIMIT_CONTROL: UNUSED}, scale, None)
        if bounded[VAR_CONTROL] != kvar:
            return False
        if write.uses(LIMIT_CONTROL):
            return write.commands[LIMIT_CONTROL] <= bounded[LIMIT_CONTROL] + _ROUNDING_KW
        if not (write.uses(BATTERY_CONTROL) and self.ratings.binds_job(scale)):
            return True
        derate = self.ratings.battery_derate(scale, kvar)
        return all(
            abs(derate.nearest(kw) - kw) <= _ROUNDING_KW for kw in write.span or [write.commands[BATTERY_CONTROL]]
        )

    def origin(self, control: str) -> float:
        """The command in force, which the output may still trail, or else that output."""
        if self.last.uses(control):
            return self.last.commands[control]
        return self.reading.q_kvar if control == VAR_CONTROL else self.reading.p_kw

    def kvar(self, wanted_kvar: float) -> float:
        from_kvar = self.origin(VAR_CONTROL)
        if self.is_idle:  # they may wind down as slowly as its controller likes
            wanted_kvar = Span(0, 0).including(from_kvar).nearest(wanted_kvar)
        ramped = {VAR_CONTROL: toward(wanted_kvar, from_kvar, self.step)}
        return self.ratings.within(ramped, self.held_scale, None)[VAR_CONTROL]

    def battery_kw(self, wanted_kw: float, kvar: float) -> float:
        return self._forceable(kvar).nearest(toward(wanted_kw, self.origin(BATTERY_CONTROL), self.step))

    def _forceable(self, kvar: float) -> Span:
        own = self.ratings.battery_range(self.held_scale, kvar, self.reading.soc, is_ramped=True)
        return own.including(*map(self.ratings.battery_limits(self.held_scale, kvar).nearest, self.job_kws))

    def _span(self, kw: float, span: Span, kvar: float) -> tuple[float, Span]:
        """A span moves the output only where it leaves that outside."""
        output_kw, last = self.reading.p_kw, self.last
        if last.uses(BATTERY_CONTROL):
            output_kw = last.span.nearest(output_kw) if last.span else last.commands[BATTERY_CONTROL]
        ramped = span.including(toward(span.nearest(output_kw), output_kw, self.step))
        forceable = self._forceable(kvar)
        checked = Span(min(ramped.least_kw, forceable.most_kw), max(ramped.most_kw, forceable.least_kw))
        if self.ratings.binds_job(self.held_scale):
            checked = Span(*map(self.ratings.battery_derate(self.held_scale, kvar).nearest, checked))
        return checked.nearest(kw if ramped == span else output_kw), checked

    def _limit_kw(self, wanted_kw: float, kvar: float) -> float:
        """Where it is `UNUSED`, the roof's caps hold its rating."""
        if not self.limit_ramps:
            return wanted_kw
        last_kw = self.last.commands.get(LIMIT_CONTROL, UNUSED)
        if last_kw + self.step < self.open_kw:
            wanted_kw = min(wanted_kw, last_kw + self.step)
        if wanted_kw == UNUSED:
            return wanted_kw
        output_kw = min(last_kw, self.reading.p_kw + self.risen_kw)
        held_kw = self.ratings.within({VAR_CONTROL: kvar, LIMIT_CONTROL: UNUSED}, self.held_scale, None)[LIMIT_CONTROL]
        return min(max(wanted_kw, output_kw - self.step), held_kw)


def toward(wanted: float, last: float, step: float) -> float:
    return min(max(wanted, last - step), last + step)
