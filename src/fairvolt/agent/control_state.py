"""Which controls an inverter has, which of them are in force, and whose command each holds. Nothing here writes."""

import time
from collections.abc import Callable, Collection
from typing import NamedTuple

from fairvolt.agent.inverter import Inverter
from fairvolt.agent.percentages import wholes
from fairvolt.agent.points import (
    BATTERY_CONTROL,
    BATTERY_RATES,
    CONTROLS,
    FIXED_POWER_FACTOR,
    LIMIT_CONTROL,
    VAR_CONTROL,
    VARS_FIRST,
    Control,
    Point,
)
from fairvolt.agent.registers import InverterError, Registers, Values
from fairvolt.units import BATTERY, SOLAR

SILENCE_S = 35  # the probe's long timer: other pollers commonly come every 5, 10 or 30 s

_NEEDED = {SOLAR: (VAR_CONTROL, LIMIT_CONTROL), BATTERY: (VAR_CONTROL, BATTERY_CONTROL)}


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
    probed_s: Callable[[], int] = int  # the timers that the probe set, if the record tells
    lasting: Callable[[], Values] = dict  # as in `State`
    left: Values | None = None  # what agents' writes have left in its controls, as far as this start knows

    def forget(self) -> None:
        """Another unit shows."""
        self.commanded.clear()
        if self.left:
            self.left.clear()


class ControlState:
    """Only controls with a revert timer count."""

    def __init__(self, registers: Registers, revert_s: int, kind: int, inverter: Inverter, memory: Memory) -> None:
        self._registers, self._revert_s, self._read_s = registers, revert_s, 0.0
        self._inverter, (self._as_found, self._commanded, self._probed_s, _, left) = inverter, memory
        self._left = {} if left is None else left
        self._found: dict[str, _Found] = {}
        self.in_force: list[str] = []  # the controls that asked for something when they were last read
        self.fixed_power_factor = ""  # the point that enabled one then, if any
        self.lacking: list[str] = []  # a reason for each control that it needs and has not
        for name in _NEEDED.get(kind, ()):
            candidates = (BATTERY_RATES,) if inverter.is_hybrid and name == BATTERY_CONTROL else CONTROLS[name]
            self._find(name, sorted(candidates, key=self._was_probed, reverse=True))

    @property
    def points(self) -> dict[str, Point]:
        return {name: found.values[0] for name, found in self._found.items()}

    @property
    def setup(self) -> Values:
        """What must be written once, before any command."""
        return {point: value for found in self._found.values() for point, value in found.setup.items()}

    @property
    def takes_span(self) -> bool:
        """Its battery is given a least and a most power, between which its own job goes on."""
        return any(found.control is BATTERY_RATES for found in self._found.values())

    @property
    def has_no_rate(self) -> bool:
        """Its battery is forced either way in percent of `WChaMax`, and that is 0 just now."""
        return self.takes_span and not wholes(BATTERY_RATES, self._inverter)

    @property
    def var_wholes(self) -> tuple[float, ...]:
        return wholes(self._found[VAR_CONTROL].control, self._inverter) or (1,)

    @property
    def least_var_share(self) -> float:
        """Of a command, that it may give until the probe has learned what its percentages count from."""
        return min(self.var_wholes) / max(self.var_wholes)

    @property
    def timers(self) -> list[Point]:
        return [found.timer for found in self._found.values()]

    def read(self) -> Values:
        """Also renews the scale factors for the next write."""
        began_s, seen = time.monotonic(), self._fetch()
        self._read_s, self.in_force = began_s, self.asking(seen)
        for name in self._commanded.keys() & self._found.keys() - set(self.enabled(seen)):
            del self._commanded[name]
        for name in self.perhaps_agents(seen):
            if not self._is_own(name, seen):  # another start may go on to other values
                self._forget_left(self._found[name].values)
        for point in self._left.keys() & seen.keys():
            if not self.differing({point: self._left[point]}, seen):  # its rounding outlasts a coarse scale factor
                self._left[point] = seen[point]
        return seen

    def note_left(self, seen: Values) -> None:
        """What an earlier start has left, so that a later change shows as another client's."""
        for name, found in self._found.items():
            if self._is_timed(name, seen) and not seen[found.enable]:
                self._left |= {point: seen[point] for point in found.values if point not in self._left}

    def set_by_others(self, seen: Values) -> set[Point]:
        """The points that are not an agent's to put back. A setting of 0 may only have been lost in a restart."""
        as_found, theirs = self._as_found(), set[Point]()
        for name, found in self._found.items():
            own_timer = {found.timer} if self._is_timed(name, seen) else set()
            made = found.setup | dict.fromkeys(found.priority, VARS_FIRST)
            changed = {at for at in made if seen[at] not in (made[at], self._left.get(at), as_found.get(at), 0)}
            changed -= own_timer
            left = {point: self._left[point] for point in found.values if point in self._left}
            has_other_values = self.differing(left, seen) if left else found.timer in changed
            if has_other_values and self.differing({at: as_found.get(at, seen[at]) for at in found.values}, seen):
                changed |= {*found.values, found.enable}
            theirs |= set(found.points) - own_timer if name in self.asking(seen) else changed
        return theirs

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

    def own(self, seen: Values) -> list[str]:
        """Those that are enabled with this start's values."""
        return [name for name in self.enabled(seen) if self._is_own(name, seen)]

    def has_twin(self, seen: Values, timers_fire: bool = False) -> bool:
        """Another start's command has vars, unlike an installer's limit.

        If `timers_fire`, vars alone do not count: they may yet end by themselves.
        """
        others = set(self.perhaps_agents(seen)) - set(self.own(seen))
        return VAR_CONTROL in others and (others == self._found.keys() or not timers_fire)

    def has_lost_its_timer(self, seen: Values) -> bool:
        """This start's own command, which would then never end."""
        return any(not self._is_timed(name, seen) for name in self.perhaps_agents(seen))

    def asking(self, seen: Values) -> list[str]:
        """Those that are enabled, but no limit of 100%."""
        return [name for name in self.enabled(seen) if not self._limits_nothing(name, seen)]

    def has_agents_command(self, seen: Values, control: str | None = None) -> bool:
        names = (name for name in self.enabled(seen) if control in (name, None))
        return any(seen[self._found[name].timer] in self._timers_s(seen) for name in names)

    def has_earlier_timers(self, seen: Values) -> bool:
        """No command is in force, and all is set up, but for timers that an earlier start's `revert_s` has left."""
        changes, timers = self.setup_changes(seen), self.timers
        are_earlier = all(point in timers and seen[point] in self._timers_s(seen) for point in changes)
        return bool(changes) and are_earlier and not self.asking(seen)

    def is_set_up(self, seen: Values) -> bool:
        """It has all of an agent's timers and modes, and was not found so."""
        as_found = self._as_found()
        return not self.setup_changes(seen) and any(seen[point] != as_found.get(point) for point in self.setup)

    def longest_timer_s(self, seen: Values) -> int:
        """That any start may have commanded under."""
        return max(self._timers_s(seen))

    def setup_changes(self, seen: Values) -> Values:
        return {point: value for point, value in self.setup.items() if seen[point] != value}

    def differing(self, wanted: Values, seen: Values) -> list[str]:
        """A scale factor may have become coarser since the write."""
        return [
            f"{point[1]} reads {seen[point]:g} after {value:g} was written"
            for point, value in wanted.items()
            if abs(seen[point] - value) >= 0.999 * (self._registers.step(point) or 1)
        ]

    def _fetch(self) -> Values:
        own = [point for found in self._found.values() for point in found.points]
        seen = self._registers.fetch([*own, *FIXED_POWER_FACTOR])
        fixed = [name for model, name in FIXED_POWER_FACTOR if seen.pop((model, name), None)]
        self.fixed_power_factor = next(iter(fixed), "")
        if missing := [name for (_, name), value in seen.items() if value is None]:
            raise InverterError(f'it shows {missing[0]} as "not implemented"')
        return seen

    def _forget_left(self, points: Collection[Point]) -> None:
        for point in points:
            self._left.pop(point, None)

    def _limits_nothing(self, name: str, seen: Values) -> bool:
        return self._found[name].control.limits and all(seen[point] >= 100 for point in self._found[name].values)

    def _is_timed(self, name: str, seen: Values) -> bool:
        found = self._found[name]
        is_probes = name == VAR_CONTROL and seen[found.timer] == SILENCE_S and not seen[found.values[0]]
        return is_probes or seen[found.timer] in (*self._timers_s(seen), self._stopping_s(seen))

    def _timers_s(self, seen: Values) -> set[int]:
        """An earlier start may have had another `revert_s`. Unless the record tells, one that the probe gave to all."""
        if not (as_found := self._as_found()):
            return {self._revert_s}
        if probed_s := self._probed_s():
            return {self._revert_s, probed_s}
        timers = self.timers
        shown_s = {seen[timer] for timer in timers}
        is_probes = len(shown_s) == 1 and any(seen[timer] != as_found.get(timer) for timer in timers)
        return {self._revert_s, *(shown_s - {0} if is_probes else ())}

    def _stopping_s(self, seen: Values) -> int:
        """No agent writes under a timer that is not its own."""
        return self.longest_timer_s(seen) + 1

    def _is_own(self, name: str, seen: Values) -> bool:
        if not (values := self._commanded.get(name)):
            return values is not None and self._is_timed(name, seen)
        return values.keys() <= seen.keys() and not self.differing(values, seen)

    def _was_probed(self, control: Control) -> bool:
        """New firmware may add a control, and it is the old one that must be handed back."""
        return all((control.model, name) in self._as_found() for name in control.values)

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
                reason = f"its {name} is set in percent of a rating that it does not show"
            else:
                own = {
                    (control.model, point): value for point, value in setup.items() if (control.model, point) in have
                }
                self._found[name] = _Found(control, own, [point for point in have if point[1] == control.priority])
                return
        self.lacking.append(reason)
