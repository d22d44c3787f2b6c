"""An inverter's controls by name: what is in force, and the writes that give a command or put everything back."""

import time
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from fairvolt.agent.points import BATTERY_CONTROL, BATTERY_RATES, CONTROLS, LIMIT_CONTROL, VAR_CONTROL, Control, Point
from fairvolt.agent.registers import Fenced, InverterError, Refused, Registers, Values
from fairvolt.units import BATTERY, SOLAR

_NEEDED = {SOLAR: (VAR_CONTROL, LIMIT_CONTROL), BATTERY: (VAR_CONTROL, BATTERY_CONTROL)}
_WRITE_ATTEMPTS = 3

# Habits that the probe learns.
READS_RENEW = "any message restarts its timers"
VALUES_RENEW = "a value alone restarts its timer"  # so the enable, which may be kept in flash, is written only once


def needs_edge(control: str) -> str:
    return f"its {control} changes only when enabled anew"


class NotKept(InverterError):
    pass


class _Found(NamedTuple):
    control: Control
    per_kw: float  # of its value points, for each kW or kvar
    setup: dict[Point, int]  # those that are implemented, and the timer

    @property
    def values(self) -> list[Point]:
        return [(self.control.model, name) for name in self.control.values]

    @property
    def enable(self) -> Point:
        return self.control.model, self.control.enable

    @property
    def timer(self) -> Point:
        return self.control.model, self.control.timer


class Controls:
    """Only those with a revert timer count. Each method that writes takes what `read` has just returned."""

    def __init__(self, registers: Registers, revert_s: int, kind: int, is_hybrid: bool) -> None:
        self._registers, self._revert_s, self._read_s = registers, revert_s, 0.0
        self._found: dict[str, _Found] = {}
        self.lacking: list[str] = []  # a reason for each control that it needs and has not
        for name in _NEEDED.get(kind, ()):
            self._find(name, (BATTERY_RATES,) if is_hybrid and name == BATTERY_CONTROL else CONTROLS[name])

    @property
    def points(self) -> dict[str, Point]:
        return {name: found.values[0] for name, found in self._found.items()}

    def read(self) -> Values:
        """Also renews the scale factors for the next write."""
        began_s = time.monotonic()
        seen = self._registers.fetch(
            point for found in self._found.values() for point in (*found.values, found.enable, *found.setup)
        )
        if missing := [name for (_, name), value in seen.items() if value is None]:
            raise InverterError(f'it shows {missing[0]} as "not implemented"')
        self._read_s = began_s
        return seen

    def enabled(self, seen: Values) -> list[str]:
        """Not a limit that stands at 100% for good, as some do from the factory."""
        return [
            name
            for name, found in self._found.items()
            if seen[found.enable]
            and not (found.control.limits and not seen[found.timer] and all(seen[at] >= 100 for at in found.values))
        ]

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

    def set_timer(self, seen: Values, name: str, seconds: int) -> None:
        wanted = {self._found[name].timer: seconds}
        self._make(seen, wanted, lambda seen: self._changing(seen, wanted))

    def offer(self, seen: Values, name: str, kw_or_kvar: float) -> None:
        """A value without its enable: it shows whether the inverter takes such values, and moves nothing."""
        values = self._values(name, kw_or_kvar)
        self._make(seen, values, lambda _: [values])

    def command(self, seen: Values, kw_or_kvar: Mapping[str, float], habits: Collection[str]) -> Values:
        """Returns what was written and read back."""
        wanted: Values = {}
        for name, amount in kw_or_kvar.items():
            wanted |= self._values(name, amount) | {self._found[name].enable: self._found[name].control.enabled}

        def writes(seen: Values) -> list[Values]:
            steps = []
            for name, amount in kw_or_kvar.items():
                found, values = self._found[name], self._values(name, amount)
                is_on = seen[found.enable] == found.control.enabled
                if pulse := is_on and needs_edge(name) in habits and self.differing(values, seen):
                    steps.append({found.enable: 0})
                steps.append(values)
                if pulse or not is_on or VALUES_RENEW not in habits:
                    steps.append({found.enable: found.control.enabled})
            return steps

        return self._make(seen, wanted, writes)

    def disable(self, seen: Values, names: Collection[str] | None = None) -> Values:
        """Those that are enabled, by default all of them. Returns what `read` would now."""
        off = {self._found[name].enable: 0 for name in self.enabled(seen) if names is None or name in names}
        self._make(seen, off, lambda seen: self._changing(seen, off))
        return seen | off

    def restore(self, seen: Values, as_found: Values) -> None:
        """The enables come last, when nothing of ours is left for them to bring into force."""
        wanted = {point: value for point, value in as_found.items() if point in seen}
        groups = [found.values for found in self._found.values()]
        groups += [[point] for found in self._found.values() for point in (*found.setup, found.enable)]
        steps = [{point: wanted[point] for point in group if point in wanted} for group in groups]
        self._make(seen, wanted, lambda seen: [step for step in steps if self.differing(step, seen)])

    def differing(self, wanted: Values, seen: Values) -> list[str]:
        """A scale factor may have become coarser since the write."""
        return [
            f"{point[1]} reads {seen[point]:g} after {value:g} was written"
            for point, value in wanted.items()
            if abs(seen[point] - value) >= 0.999 * (self._registers.step(point) or 1)
        ]

    def _values(self, name: str, kw_or_kvar: float) -> Values:
        control, per_kw, _ = self._found[name]
        value = min(max(kw_or_kvar * per_kw, -100), 100) if control.percent_of else kw_or_kvar * per_kw
        signs = {(control.model, point): sign for point, sign in control.values.items()}
        return {point: self._registers.rounded(point, sign * value) for point, sign in signs.items()}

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
                    self._registers.store(step)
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

    def _find(self, name: str, candidates: Collection[Control]) -> None:
        reason = f"it has no control of its {name}"
        for control in candidates:
            setup = control.setup | {control.timer: self._revert_s}
            have = self._registers.implemented((control.model, at) for at in (*control.values, control.enable, *setup))
            if not all((control.model, point) in have for point in (*control.values, control.enable)):
                continue
            whole = next(filter(None, self._registers.implemented(control.percent_of).values()), None)
            if (control.model, control.timer) not in have:
                reason = (
                    f"it has no control of its {name} with a revert timer, so a command could outlive its controller"
                )
            elif control.percent_of and not whole:
                reason = f"its {name} is set in percent of a rating that it does not show"
            else:
                own = {
                    (control.model, point): value for point, value in setup.items() if (control.model, point) in have
                }
                self._found[name] = _Found(control, 100_000 / abs(whole) if whole else 1000, own)
                return
        self.lacking.append(reason)
