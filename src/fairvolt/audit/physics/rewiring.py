"""Switchings as the promises see them: shocks to the zones that they touch, which learn of them by a report."""

from copy import copy

import numpy as np

from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import Plant
from fairvolt.grid.live_network import NEVER_DEAD, LiveNetwork
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.tree import sums_along
from fairvolt.units import TICKS_PER_S, Array


class Rewiring:
    """Keeps `plant` on the live wires. Arrays have a value for each zone, and a last one for buses of no zone."""

    def __init__(self, region: Scenario) -> None:
        self._live = LiveNetwork(region)
        self.plant = Plant(region, self._live.network)
        self.snapshot = copy(self.plant)  # stays on the present wires, for rules that look back
        self.switched_at, self.reported_at = np.full((2, len(region.zones) + 1), -NEVER)
        self._tables = self.snapshot
        self._reports = _reports(list(self._live.switchgear.coming))

    @property
    def next_tick(self) -> int:
        coming = self._live.switchgear.coming
        return coming[0].tick if coming else NEVER

    def follow(self, tick: int) -> bool:
        """Returns whether any switch has moved. Ticks must rise."""
        before = self.snapshot
        while self.next_tick <= tick:
            self._operate(self.next_tick)
        return self.snapshot is not before

    def note_customers(self) -> None:
        self.plant.scenario.buses.watched[:] = self._tables.scenario.buses.watched & ~self.plant.dead

    def _operate(self, tick: int) -> None:
        live, switches = self._live, self._tables.scenario.line_switches
        was_closed, old = live.switchgear.closed.copy(), self.snapshot
        live.follow(tick)
        moved = np.flatnonzero(live.switchgear.closed != was_closed)
        if not len(moved):
            return
        self.plant.rewire(live.wires, live.network, live.restored_tick != NEVER_DEAD)
        self.snapshot = new = copy(self.plant)
        for row in moved:
            ends = switches.ends[row]
            buses = np.r_[ends, _fed_across(old, ends), _fed_across(new, ends)]
            # Inside a dead section there are no zones, but its own will have to know.
            zones = np.unique(np.r_[old.zone_of_bus[buses], new.zone_of_bus[buses], self._tables.zone_of_bus[ends]])
            self.switched_at[zones] = tick
            self.reported_at[zones] = np.maximum(self.reported_at[zones], self._reports[switches.name[row], tick])


def _fed_across(plant: Plant, ends: Array) -> Array:
    """The buses whose power passes from one of these two to the other."""
    parent = plant.scenario.buses.parent
    far_end = np.isin(np.arange(len(parent)), ends[parent[ends] == ends[::-1]])
    return np.flatnonzero(sums_along(parent, far_end))


def _reports(events: list[Event]) -> dict[tuple[str, int], int]:
    """By switch and tick, when that move is told. A later move's report tells the switch's state as well."""
    reports, soonest = {}, dict[str, int]()
    for event in reversed(events):
        name, own = event.fields["switch"], event.tick + round(event.fields["reported_after_s"] * TICKS_PER_S)
        reports[name, event.tick] = soonest[name] = min(soonest.get(name, NEVER), own)
    return reports
