"""The writes that give an inverter a command, or put everything back."""

import contextlib
import math
import time
from collections.abc import Callable, Collection, Mapping

from fairvolt.agent.control_state import ControlState
from fairvolt.agent.percentages import percentage, wholes
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL, VARS_FIRST, Span
from fairvolt.agent.registers import Fenced, InverterError, Refused, Values
from fairvolt.logs import log

_WRITE_ATTEMPTS = 3
_LANDING_S = 0.5  # for a write whose answer was not awaited

# Habits that the probe learns.
READS_RENEW = "any message restarts its timers"
VALUES_RENEW = "a value alone restarts its timer"  # so the enable, which may be kept in flash, is written only once


def needs_edge(control: str) -> str:
    return f"its {control} changes only when enabled anew"


class NotKept(InverterError):
    pass


class Controls(ControlState):
    """Each method takes what `read` has just returned."""

    @property
    def _was_read_lately(self) -> bool:
        """Otherwise, as after a freeze, somebody else may have the inverter."""
        return time.monotonic() - self._read_s <= self._revert_s

    def set_up(self, seen: Values) -> None:
        """One at a time, since it may answer late while it saves each."""
        for place, (point, value) in enumerate(self.setup_changes(seen).items()):
            self._set(self.read() if place else seen, {point: value})

    def retime(self, seen: Values) -> bool:
        """Whether it takes this start's timers."""
        return not any(self._put_back(seen, {point: value}) for point, value in self.setup_changes(seen).items())

    def put_vars_first(self, seen: Values) -> None:
        """Some inverters have that fixed. The probe shows whether their vars follow all the same."""
        wanted = dict.fromkeys(self._found[VAR_CONTROL].priority, VARS_FIRST)
        try:
            self._set(seen, wanted)
        except (NotKept, Refused) as problem:
            if isinstance(problem, Refused) and not problem.for_good:
                raise
            log("priority_not_set", level="warning", problem=str(problem))

    def set_timer(self, seen: Values, name: str, seconds: int) -> Values:
        return self._set(seen, {self._found[name].timer: seconds})

    def stop_twins(self, seen: Values, names: Collection[str]) -> None:
        """Unlike a disable, which the next write may hide, this shows at a twin's every look."""
        self._set(seen, {self._found[name].timer: self._stopping_s(seen) for name in names})

    def offer(self, seen: Values, name: str, kw_or_kvar: float) -> None:
        """A value without its enable: it shows whether the inverter takes such values, and moves nothing."""
        seen = self.disable(seen, [name])  # it may have been found enabled at 100%
        values = self._values(name, kw_or_kvar, ())
        self._make(seen, values, lambda _: [values])

    def command(
        self, seen: Values, kw_or_kvar: Mapping[str, float], habits: Collection[str], span: Span | None = None
    ) -> Values:
        """Returns what was written and read back. A `span` stands in place of the battery's one power."""
        unused = [name for name in self._found if kw_or_kvar.get(name) == UNUSED]
        # Vars first, by which other starts know it.
        names = [name for name in self._found if name in kw_or_kvar and name not in unused]
        off: Values = {self._found[name].enable: 0 for name in unused}
        wanted = off.copy()
        commanded = {name: self._values(name, kw_or_kvar[name], habits, span) for name in names}
        for name, values in commanded.items():
            wanted |= values | {self._found[name].enable: self._found[name].control.enabled}

        def writes(seen: Values) -> list[Values]:
            steps = []
            for name in names:
                found, values = self._found[name], commanded[name]
                is_on = seen[found.enable] == found.control.enabled
                if pulse := is_on and needs_edge(name) in habits and self.differing(values, seen):
                    steps.append({found.enable: 0})
                steps.append(values)
                if pulse or not is_on or VALUES_RENEW not in habits:
                    steps.append({found.enable: found.control.enabled})
            return steps + self._changing(seen, off)

        try:
            self._make(seen, wanted, writes)
        except InverterError:
            self._commanded.update({name: {} for name in names})
            raise
        self._commanded.update(commanded)
        for values in commanded.values():
            self._left |= values
        return wanted

    def disable(self, seen: Values, names: Collection[str]) -> Values:
        """Those of them that are enabled, and vars last. Returns what `read` would now."""
        off = {self._found[name].enable: 0 for name in reversed(self.enabled(seen)) if name in names}
        self._set(seen, off)
        return seen | off

    def end_unseen(self) -> bool:
        """This start's command, with no look first, for where each request prolongs it. True if all was taken."""
        has_prolonged = False
        for name in [name for name in reversed(self._found) if name in self._commanded]:
            with contextlib.suppress(InverterError):  # it may yet land, and so prolong the other control
                if self._was_read_lately or (has_prolonged and self._is_still_own(name)):
                    self.end_without_leave([name])
                    has_prolonged = True
        return not self._commanded

    def _is_still_own(self, name: str) -> bool:
        """It looks, unless a replacement has had the time to command the same values."""
        return time.monotonic() - self._read_s <= 2 * self._revert_s and name in self.own(self.read())

    def end_without_leave(self, names: Collection[str]) -> None:
        """Even a box that may not write may do what a revert timer should have done."""
        for name in (name for name in reversed(self._found) if name in names and self._was_read_lately):
            self._registers.undo({self._found[name].enable: 0})
            self._commanded.pop(name, None)

    def are_handed_back(self) -> bool:
        seen = self._fetch()
        return not any(self._is_timed(name, seen) for name in self._found)

    def forces_battery_past(self, seen: Values, kw: float, way: float) -> bool:
        """A span that only holds its own job back, as for a derate, forces nothing."""
        control, at_kw = self._found[BATTERY_CONTROL].control, self._values(BATTERY_CONTROL, kw, ())
        return all(way * control.values[point[1]] * (seen[point] - value) > 0 for point, value in at_kw.items())

    def limits_to(self, kw: float) -> bool:
        """This start's limit was in force at the last look, and is no higher."""
        limit = self._commanded.get(LIMIT_CONTROL, {})
        return all(limit.get(point, math.inf) <= most for point, most in self._values(LIMIT_CONTROL, kw, ()).items())

    def commanded_kw(self) -> float:
        """This start's limit, if that was in force at the last look."""
        if not (limit := self._commanded.get(LIMIT_CONTROL)):
            return math.inf
        whole_w = max(wholes(self._found[LIMIT_CONTROL].control, self._inverter), default=math.inf)
        return max(limit.values()) / 100 * whole_w / 1000

    def shows_own_limit(self) -> bool:
        """It looks, if this start may have one in force."""
        return LIMIT_CONTROL in self._commanded and LIMIT_CONTROL in self.own(self.read())

    def recount_limit(self, kw: float) -> Values:
        """This start's limit as a percentage of a new whole, in one request. Returns what was written."""
        values, last = self._values(LIMIT_CONTROL, kw, ()), self._commanded.get(LIMIT_CONTROL)
        if not (last and values != last and self._was_read_lately):
            return {}
        self._commanded[LIMIT_CONTROL] = {}
        self._store(values)
        self._commanded[LIMIT_CONTROL] = values
        self._left |= values
        return values

    def restore(self, seen: Values) -> list[str]:
        """Returns what it would not take back. What another client has set since stays.

        No value changes under an enable, and none of an agent's is ever enabled again.
        """
        problems: list[str] = []
        own = seen.keys() - self.set_by_others(seen)
        wanted = {point: value for point, value in self._as_found().items() if point in own}
        for found in self._found.values():
            groups = [found.values, *([point] for point in (*found.priority, *found.setup))]
            groups.insert(len(groups) if wanted.get(found.enable) else 0, [found.enable])
            for group in groups * 2:  # a late write may have landed before the timer was back
                if self.differing(step := {point: wanted[point] for point in group if point in wanted}, seen):
                    if problem := self._put_back(seen, step):
                        given_up = [*group, found.enable] if group == found.values else group
                        wanted = {point: value for point, value in wanted.items() if point not in given_up}
                    problems, seen = problems + problem, self.read()
        if problems:  # it is tried again, and what went back may be another client's by then
            self._left |= wanted
        return problems

    def _put_back(self, seen: Values, step: Values) -> list[str]:
        """Trying for ever what it does not take would wear out its flash, and never end the release."""
        try:
            self._make(seen, step, lambda seen: [step] if self.differing(step, seen) else [])
        except (NotKept, Refused) as problem:
            if isinstance(problem, Refused) and not problem.of_value:
                raise
            return [str(problem)]
        return []

    def _values(self, name: str, kw_or_kvar: float, habits: Collection[str], span: Span | None = None) -> Values:
        control, values = self._found[name].control, {}
        for point, sign in control.values.items():
            value = 1000 * kw_or_kvar
            if span and name != VAR_CONTROL:
                value = 1000 * (span.most_kw if sign > 0 else span.least_kw)
            if control.percent_of:
                value = percentage(control, point, value, self._inverter, habits)
            values[control.model, point] = self._registers.rounded((control.model, point), sign * value)
        return values

    def _set(self, seen: Values, wanted: Values) -> Values:
        return self._make(seen, wanted, lambda seen: self._changing(seen, wanted))

    def _changing(self, seen: Values, wanted: Values) -> list[Values]:
        return [{point: value} for point, value in wanted.items() if seen[point] != value]

    def _make(self, seen: Values, wanted: Values, writes: Callable[[Values], list[Values]]) -> Values:
        """A connection may drop, or a scale factor change between the read and the write: it then writes again."""
        before, until_s = seen, time.monotonic() + self._revert_s / 2  # by then the last command may lapse
        for _ in range(_WRITE_ATTEMPTS):
            if not (steps := writes(seen)):
                return wanted
            failure = None
            try:
                for step in steps:
                    if not self._was_read_lately:
                        raise Fenced(f"a command takes over {self._revert_s} s to write: raise `poll_s` and `revert_s`")
                    self._store(step)
            except InverterError as error:
                if isinstance(error, Fenced) or (isinstance(error, Refused) and error.for_good):
                    raise
                failure = error
            wrong = self.differing(wanted, seen := self.read())
            if not (failure or wrong):
                return wanted
            if time.monotonic() > until_s:
                break
        with contextlib.suppress(InverterError):
            self._correct_scale(steps, seen)
        # It may have made another value of a setting, which is no other client's.
        settings = {point for found in self._found.values() for point in (*found.setup, *found.priority)}
        self._left |= {point: seen[point] for point in settings & wanted.keys() if seen[point] != before[point]}
        raise failure or NotKept(f"it does not keep what is written: {wrong[0]}")

    def _correct_scale(self, steps: list[Values], seen: Values) -> None:
        """Even once it is too late for a command: a value that a new scale factor has magnified must not stay."""
        for step in steps:
            if _is_magnified(step, seen) and _is_magnified(step, self.read()) and self._was_read_lately:
                self._store(step)

    def _store(self, step: Values) -> None:
        writes = self._registers.writes
        self._forget_left(step)
        try:
            self._registers.store(step)
        finally:
            if self._registers.writes > writes and not self._registers.may_write():
                with contextlib.suppress(InverterError):
                    self._take_back(step)

    def _take_back(self, late: Values) -> None:
        """A frozen box's write may land after its replacement has put the timers back, and would then never end.

        Only this box can tell it from an installer's. It undoes it if that write alone keeps a control enabled.
        """
        seen = self._fetch()
        if all(self._is_timed(name, seen) for name in self._found):
            return  # it will lapse, and on some inverters a later look would put that off
        time.sleep(_LANDING_S)
        seen, as_found = self._fetch(), self._as_found()
        # Even a limit of 100%: some inverters would see no edge when an installer enables the next one.
        for name in (name for name, found in self._found.items() if seen[found.enable]):
            points = as_found.keys() & self._found[name].points
            changed = {point for point in points if self.differing({point: as_found[point]}, seen)}
            if changed and changed <= late.keys() and not (self._is_timed(name, seen) or self.differing(late, seen)):
                self._registers.undo({point: as_found[point] for point in late})
                log("took_back_late_write", level="warning", control=name)


def _is_magnified(written: Values, seen: Values) -> bool:
    """By a power of ten, so it is this write, and not another client's."""
    ratios = [seen[point] / value for point, value in written.items() if value]
    return any(ratio > 2 and math.isclose(ratio, 10 ** round(math.log10(ratio)), rel_tol=0.01) for ratio in ratios)
