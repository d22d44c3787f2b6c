"""Groups: the running, enrolled devices of one zone that reach each other by radio, both ways."""

from collections import deque
from collections.abc import Callable
from functools import cached_property, partial

import numpy as np

from fairvolt.audit.groups.mesh import Flood, Mesh
from fairvolt.audit.physics.territory import Territory
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array

DEADLINE_TICKS = 10 * TICKS_PER_S


class Partition:
    """Columns sorted into numbered sets, for reducing over each. A column labelled -1 is in none."""

    def __init__(self, label: Array) -> None:
        self.label = label
        self.order = np.argsort(label, kind="stable")[np.count_nonzero(label < 0) :]
        self.size = np.bincount(label[self.order])
        self.starts = np.cumsum(self.size) - self.size
        self._in_order = np.array_equal(self.order, np.arange(len(label)))

    def __len__(self) -> int:
        return len(self.size)

    def rows(self, number: int) -> Array:
        return self.order[self.starts[number] : self.starts[number] + self.size[number]]

    def reduce(self, operation: np.ufunc, values: Array) -> Array:
        """One result for each set, along the last axis. No set may be empty."""
        ordered = values if self._in_order else values.take(self.order, axis=-1)
        return operation.reduceat(ordered, self.starts, axis=-1) if len(self) else ordered

    def spread(self, values: Array, outside: float) -> Array:
        """Each set's value for each of its columns."""
        padding = np.full((*values.shape[:-1], 1), outside, values.dtype)
        return np.concatenate([values, padding], axis=-1).take(self.label, axis=-1)


class Groups(Partition):
    """The groups from `tick` until the next change, numbered in the order of their first devices."""

    def __init__(self, scenario: Scenario, tick: int, label: Array, flood: Flood, nearest: Callable[[], Array]) -> None:
        super().__init__(label)
        self.tick, self.flood, self._nearest, self._scenario = tick, flood, nearest, scenario
        self.member = label >= 0
        self._buses: dict[int, Array] = {}
        self.first = self.order[self.starts]
        self.zone = scenario.devices.zone[self.first]

    @cached_property
    def nearest(self) -> Array:
        """Each bus's electrically nearest device that is in a group, or -1."""
        return self._nearest()

    @cached_property
    def of_bus(self) -> Array:
        return np.r_[self.label, -1][self.nearest]

    def note_customers(self) -> None:
        self._buses.clear()

    def buses(self, group: int) -> Array:
        """Those of its buses at which the band applies."""
        if group not in self._buses:
            self._buses[group] = np.flatnonzero((self.of_bus == group) & self._scenario.buses.watched)
        return self._buses[group]

    @cached_property
    def crossing_s(self) -> Array:
        """For each group, a flood's time from one of its far ends to the other."""
        if not len(self):
            return np.zeros(0)
        arrival_s = self.flood.arrival_s(self.first)[self.order]
        by_arrival = np.lexsort((arrival_s, self.label[self.order]))
        far_ends = self.order[by_arrival[self.starts + self.size - 1]]
        return self.reduce(np.maximum, self.flood.arrival_s(far_ends)).round(1)

    def title(self, group: int) -> tuple[str, str]:
        """The names of its zone and of its first device."""
        return self._scenario.zones[self.zone[group]], self._scenario.devices.name[self.first[group]]

    def kept_from(self, old: "Groups") -> Array:
        """For each group, its number among the old ones if its devices are the same; else -1."""
        was = old.label[self.first]
        same = self.reduce(np.minimum, old.label) == self.reduce(np.maximum, old.label)
        return np.where(same & (np.r_[old.size, 0][was] == self.size), was, -1)

    def likest(self, old: "Groups") -> tuple[Array, Array]:
        """For each group, the old one that most of it comes from, or -1; and how many devices have come or gone."""
        stayed = self.member & old.member
        pairs, count = np.unique(self.label[stayed] * len(old) + old.label[stayed], return_counts=True)
        most_last = np.argsort(count, kind="stable")
        new_number, old_number = np.divmod(pairs[most_last], max(len(old), 1))
        was, shared = np.full(len(self), -1), np.zeros(len(self), int)
        was[new_number], shared[new_number] = old_number, count[most_last]
        return was, self.size + np.r_[old.size, 0][was] - 2 * shared


class Grouping:
    def __init__(self, scenario: Scenario, mesh: Mesh | None = None) -> None:
        self._scenario, self.mesh = scenario, mesh or Mesh(scenario)
        self._territory = Territory(scenario)
        self.current = self._groups(-1, np.full(len(scenario.devices), -1))
        self._recent, self._component, self._member = deque([self.current]), self.current.label, self.current.member
        self._retuned = {event.tick for event in scenario.events if event.kind == "radio"}

    def add(self, event: Event) -> None:
        self.mesh.add(event)
        if event.kind == "radio":
            self._retuned.add(event.tick)

    def rewire(self, scenario: Scenario, mesh: Mesh, tick: int) -> None:
        """From this tick on, with other wires and zones."""
        self._scenario, self.mesh, self._territory = scenario, mesh, Territory(scenario)
        self._retuned.add(tick)

    def at(self, tick: int, member: Array, radios: Array | None = None) -> Groups:
        """The same object for as long as no group, wire or radio setting changes. Ticks must rise.

        `radios` are all that relay: the members, and any that take no share of the work.
        """
        new = self.mesh.components(tick, member if radios is None else radios)
        if new is not None or member is not self._member or tick in self._retuned:
            self._component = component = self._component if new is None else new
            self._member = member
            _, first, number = np.unique(component[member], return_index=True, return_inverse=True)
            label = np.full(len(member), -1)
            label[member] = np.argsort(np.argsort(first))[number]
            if tick in self._retuned or not np.array_equal(label, self.current.label):
                self.current = self._groups(tick, label)
                self._recent.append(self.current)
                while self._recent[1].tick < tick - 2 * DEADLINE_TICKS:
                    self._recent.popleft()
        return self.current

    def long_with(self, bus: int, tick: int, excuse_ticks: Array) -> Array:
        """For each device, whether it has been in this bus's group for long enough to be bound by its verdict.

        One that was down, or comes back alone, has its excuse. Where groups have merged the news must cross first.
        """
        stayed, until = np.ones(len(self.current.label), bool), tick
        for groups in reversed(self._recent):
            if groups.tick <= tick:
                group = groups.of_bus[bus]
                if (apart := stayed & ~(groups.member & (groups.label == group))).any() and until < tick:
                    alone = (groups.spread(groups.size, 0) == 1) & (group >= 0 and groups.size[group] > 1)
                    crossing_ticks = self.current.spread(self.current.crossing_s, 0) * TICKS_PER_S
                    apart &= tick - until < excuse_ticks + crossing_ticks * (groups.member & ~alone)
                stayed &= ~apart
                until = groups.tick
            # Those that start with the run count as having been there from its first tick.
            if groups.tick <= max(tick - DEADLINE_TICKS, TICKS_PER_S):
                break
        return stayed

    def _groups(self, tick: int, label: Array) -> Groups:
        return Groups(self._scenario, tick, label, self.mesh.flood(), partial(self._territory.nearest, label >= 0))
