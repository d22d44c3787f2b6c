"""An inverter's controls by name: what is in force, and the writes that give a command or put everything back."""

import contextlib
import time
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from fairvolt.agent.inverter import Inverter
from fairvolt.agent.percentages import percentage, wholes
from fairvolt.agent.points import (
    BATTERY_CONTROL,
    BATTERY_RATES,
    CONTROLS,
    LIMIT_CONTROL,
    VAR_CONTROL,
    VARS_FIRST,
    Control,
    Point,
)
from fairvolt.agent.registers import Fenced, InverterError, Refused, Registers, Values
from fairvolt.logs import log
from fairvolt.units import BATTERY, SOLAR

_NEEDED = {SOLAR: (VAR_CONTROL, LIMIT_CONTROL), BATTERY: (VAR_CONTROL, BATTERY_CONTROL)}
_WRITE_ATTEMPTS = 3
_LANDING_S = 0.5  # for a write whose answer was not awaited

SILENCE_S = 35  # the probe's long timer: other pollers commonly come every 5, 10 or 30 s

# Habits that the probe learns.
READS_RENEW = "any message restarts its timers"
VALUES_RENEW = "a value alone restarts its timer"  # so the enable, which may be kept in flash, is written only once


def needs_edge(control: str) -> str:
    return f"its {control} changes only when enabled anew"


def _no_whole(control: str) -> str:
    return f"its {control} is set in percent of a rating that it does not show"


class NotKept(InverterError):
    pass


class _Found(NamedTuple):
    control: Control
    setup: dict[Point, int]  # those that are implemented, and the timer
    priority: list[Point]  # if it is implemented

    @property
    def values(self) -> list[Point]:
        return [(self.control.model, name) for name in self.control.values]

    @property
    def enable(self) -> Point:
        return self.control.model, self.control.enable

    @property
    def timer(self) -> Point:
        return self.control.model, self.control.timer

    @property
    def points(self) -> list[Point]:
        return [*self.values, self.enable, *self.setup, *self.priority]


class Memory(NamedTuple):
    """What outlasts one discovery of the inverter."""

    as_found: Callable[[], Values]  # by the probe; empty unless it must be handed back
    commanded: dict[str, Values]  # this start's values that may be in force; empty after a write that failed


class Controls:
    """Only those with a revert timer count. Each method that writes takes what `read` has just returned."""

    def __init__(self, registers: Registers, revert_s: int, kind: int, inverter: Inverter, memory: Memory) -> None:
        self._registers, self._revert_s, self._read_s = registers, revert_s, 0.0
        self._inverter, (self._as_found, self._commanded) = inverter, memory
        self._found: dict[str, _Found] = {}
        self.lacking: list[str] = []  # a reason for each control that it needs and has not
        for name in _NEEDED.get(kind, ()):
            candidates = (BATTERY_RATES,) if inverter.is_hybrid and name == BATTERY_CONTROL else CONTROLS[name]
            self._find(name, sorted(candidates, key=self._was_probed, reverse=True))

    @property
    def points(self) -> dict[str, Point]:
        return {name: found.values[0] for name, found in self._found.items()}

    @property
    def least_var_share(self) -> float:
        """Of a command, that it may give until the probe has learned what its percentages count from."""
        known = wholes(self._found[VAR_CONTROL].control, self._inverter) or (1,)
        return min(known) / max(known)

    def read(self) -> Values:
        """Also renews the scale factors for the next write."""
        began_s, seen = time.monotonic(), self._fetch()
        self._read_s = began_s
        for name in self._commanded.keys() & self._found.keys() - set(self.enabled(seen)):
            del self._commanded[name]
        return seen

    def enabled(self, seen: Values) -> list[str]:
        """Not a limit that stands at 100% for good, as some do from the factory."""
        return [
            name
            for name, found in self._found.items()
            if seen[found.enable] and (seen[found.timer] or not self._limits_nothing(name, seen))
        ]

    def perhaps_agents(self, seen: Values) -> list[str]:
        """Those that are enabled with this start's values or an agent's timer, which another client may have kept."""
        return [name for name in self.enabled(seen) if self._is_own(name, seen) or self._is_timed(name, seen)]

    def surely_agents(self, seen: Values) -> list[str]:
        """This start's, or another start's. Those have vars, unlike an installer's limit."""
        names = self.perhaps_agents(seen)
        has_twin = VAR_CONTROL in names and not self._is_own(VAR_CONTROL, seen)
        return [name for name in names if has_twin or self._is_own(name, seen)]

    def has_lost_its_timer(self, seen: Values) -> bool:
        """This start's own command, which would then never end."""
        return any(not self._is_timed(name, seen) for name in self.perhaps_agents(seen))

    def asking(self, seen: Values) -> list[str]:
        """Those that are enabled, but no limit of 100%."""
        return [name for name in self.enabled(seen) if not self._limits_nothing(name, seen)]

    def has_agents_command(self, seen: Values, control: str | None = None) -> bool:
        names = (name for name in self.enabled(seen) if control in (name, None))
        return any(seen[self._found[name].timer] == self._revert_s for name in names)

    def setup_changes(self, seen: Values) -> Values:
        """What must be written once, before any command."""
        wanted = {point: value for found in self._found.values() for point, value in found.setup.items()}
        return {point: value for point, value in wanted.items() if seen[point] != value}

    def set_up(self, seen: Values) -> None:
        changes = self.setup_changes(seen)
        self._make(seen, changes, lambda seen: self._changing(seen, changes))

    def put_vars_first(self, seen: Values) -> None:
        """Some inverters have that fixed. The probe shows whether their vars follow all the same."""
        wanted = dict.fromkeys(self._found[VAR_CONTROL].priority, VARS_FIRST)
        try:
            self._make(seen, wanted, lambda seen: self._changing(seen, wanted))
        except (NotKept, Refused) as problem:
            if isinstance(problem, Refused) and not problem.for_good:
                raise
            log("priority_not_set", level="warning", problem=str(problem))

    def set_timer(self, seen: Values, name: str, seconds: int) -> None:
        wanted = {self._found[name].timer: seconds}
        self._make(seen, wanted, lambda seen: self._changing(seen, wanted))

    def offer(self, seen: Values, name: str, kw_or_kvar: float) -> None:
        """A value without its enable: it shows whether the inverter takes such values, and moves nothing."""
        values = self._values(name, kw_or_kvar, ())
        self._make(seen, values, lambda _: [values])

    def command(self, seen: Values, kw_or_kvar: Mapping[str, float], habits: Collection[str]) -> Values:
        """Returns what was written and read back."""
        names = [name for name in self._found if name in kw_or_kvar]  # vars first, by which other starts know it
        wanted: Values = {}
        commanded = {name: self._values(name, kw_or_kvar[name], habits) for name in names}
        for name, values in commanded.items():
            wanted |= values | {self._found[name].enable: self._found[name].control.enabled}

        def writes(seen: Values) -> list[Values]:
            steps = []
            for name in names:
                found, values = self._found[name], self._values(name, kw_or_kvar[name], habits)
                is_on = seen[found.enable] == found.control.enabled
                if pulse := is_on and needs_edge(name) in habits and self.differing(values, seen):
                    steps.append({found.enable: 0})
                steps.append(values)
                if pulse or not is_on or VALUES_RENEW not in habits:
                    steps.append({found.enable: found.control.enabled})
            return steps

        try:
            self._make(seen, wanted, writes)
        except InverterError:
            self._commanded.update({name: {} for name in names})
            raise
        self._commanded.update(commanded)
        return wanted

    def disable(self, seen: Values, names: Collection[str]) -> Values:
        """Those of them that are enabled, and vars last. Returns what `read` would now."""
        off = {self._found[name].enable: 0 for name in reversed(self.enabled(seen)) if name in names}
        self._make(seen, off, lambda seen: self._changing(seen, off))
        return seen | off

    def restore(self, seen: Values) -> None:
        """A control that still asks for something is another client's, and only loses an agent's timer.

        The enables come last, when nothing of ours is left for them to bring into force.
        """
        wanted = {point: value for point, value in self._as_found().items() if point in seen}
        for name in self.asking(seen):
            found = self._found[name]
            spared = set(found.points) - ({found.timer} if self._is_timed(name, seen) else set())
            wanted = {point: value for point, value in wanted.items() if point not in spared}
        groups = [found.values for found in self._found.values()]
        groups += [[at] for found in self._found.values() for at in (*found.priority, *found.setup, found.enable)]
        steps = [{point: wanted[point] for point in group if point in wanted} for group in groups]
        self._make(seen, wanted, lambda seen: [step for step in steps if self.differing(step, seen)])

    def differing(self, wanted: Values, seen: Values) -> list[str]:
        """A scale factor may have become coarser since the write."""
        return [
            f"{point[1]} reads {seen[point]:g} after {value:g} was written"
            for point, value in wanted.items()
            if abs(seen[point] - value) >= 0.999 * (self._registers.step(point) or 1)
        ]

    def _fetch(self) -> Values:
        seen = self._registers.fetch(point for found in self._found.values() for point in found.points)
        if missing := [name for (_, name), value in seen.items() if value is None]:
            raise InverterError(f'it shows {missing[0]} as "not implemented"')
        return seen

    def _limits_nothing(self, name: str, seen: Values) -> bool:
        return self._found[name].control.limits and all(seen[point] >= 100 for point in self._found[name].values)

    def _is_timed(self, name: str, seen: Values) -> bool:
        found = self._found[name]
        is_probes = name == VAR_CONTROL and seen[found.timer] == SILENCE_S and not seen[found.values[0]]
        return is_probes or seen[found.timer] == self._revert_s

    def _is_own(self, name: str, seen: Values) -> bool:
        if not (values := self._commanded.get(name)):
            return values is not None and self._is_timed(name, seen)
        return values.keys() <= seen.keys() and not self.differing(values, seen)

    def _was_probed(self, control: Control) -> bool:
        """New firmware may add a control, and it is the old one that must be handed back."""
        return all((control.model, name) in self._as_found() for name in control.values)

    def _values(self, name: str, kw_or_kvar: float, habits: Collection[str]) -> Values:
        control, values = self._found[name].control, {}
        if control.percent_of and not wholes(control, self._inverter):
            raise InverterError(_no_whole(name))
        for point, sign in control.values.items():
            value = 1000 * kw_or_kvar
            if control.percent_of:
                value = percentage(control, point, value, self._inverter, habits)
            values[control.model, point] = self._registers.rounded((control.model, point), sign * value)
        return values

    def _changing(self, seen: Values, wanted: Values) -> list[Values]:
        return [{point: value} for point, value in wanted.items() if seen[point] != value]

    def _make(self, seen: Values, wanted: Values, writes: Callable[[Values], list[Values]]) -> Values:
        """A connection may drop, or a scale factor change between the read and the write: it then writes again."""
        until_s = time.monotonic() + self._revert_s / 2  # by then the last command may lapse
        for _ in range(_WRITE_ATTEMPTS):
            if not (steps := writes(seen)):
                return wanted
            failure = None
            try:
                for step in steps:
                    # After so long, as after a freeze, somebody else may have the inverter.
                    if time.monotonic() - self._read_s > self._revert_s:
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
        raise failure or NotKept(f"it does not keep what is written: {wrong[0]}")

    def _store(self, step: Values) -> None:
        writes = self._registers.writes
        try:
            self._registers.store(step)
        finally:
            if self._registers.writes > writes and not self._registers.may_write():
                with contextlib.suppress(InverterError):
                    self._take_back(step)

    def _take_back(self, late: Values) -> None:
        """A frozen box's write may land after its replacement has put the timers back, and would then never end.

        Only this box can tell it from an installer's. It undoes it if that write alone keeps a control in force.
        """
        time.sleep(_LANDING_S)
        seen, as_found = self._fetch(), self._as_found()
        for name in self.asking(seen):
            points = as_found.keys() & self._found[name].points
            changed = {point for point in points if self.differing({point: as_found[point]}, seen)}
            if changed and changed <= late.keys() and not (self._is_timed(name, seen) or self.differing(late, seen)):
                self._registers.undo({point: as_found[point] for point in late})
                log("took_back_late_write", level="warning", control=name)

    def _find(self, name: str, candidates: Collection[Control]) -> None:
        reason = f"it has no control of its {name}"
        for control in candidates:
            setup = control.setup | {control.timer: self._revert_s}
            names = filter(None, (*control.values, control.enable, *setup, control.priority))
            have = self._registers.implemented((control.model, point) for point in names)
            if not all((control.model, point) in have for point in (*control.values, control.enable)):
                continue
            if (control.model, control.timer) not in have:
                reason = (
                    f"it has no control of its {name} with a revert timer, so a command could outlive its controller"
                )
            elif control.percent_of and not (wholes(control, self._inverter) or self._was_probed(control)):
                reason = _no_whole(name)
            else:
                own = {
                    (control.model, point): value for point, value in setup.items() if (control.model, point) in have
                }
                self._found[name] = _Found(control, own, [point for point in have if point[1] == control.priority])
                return
        self.lacking.append(reason)
