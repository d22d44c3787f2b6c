"""The tree that is left when line switches have moved. Controllers work it out too, so it needs only NumPy."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from fairvolt.scenario.model import NO_LINE_SWITCHES, Scenario
from fairvolt.scenario.tree import sums_along, tops
from fairvolt.units import Array

ZoneOfBus = Callable[[int], Array | int]  # of what it feeds over a tie: one for all devices, or one for each


@dataclass(frozen=True)
class LiveWires:
    scenario: Scenario  # as if it had been written for these wires; every bus and device keeps its row
    dead: Array  # for each bus. A dead one has no parent, and the band does not apply to it

    @property
    def off_grid(self) -> Array:
        """For each device, whether its bus is dead."""
        return self.dead[self.scenario.devices.bus]


def rewired(scenario: Scenario, closed: Array, zone_of_bus: ZoneOfBus) -> LiveWires:
    """`zone_of_bus` is asked about the ends of ties. A tie that would make a loop counts as open."""
    buses, switches = scenario.buses, scenario.line_switches
    conducts = buses.parent >= 0
    conducts[switches.branches(buses.parent)[switches.normally_closed & ~closed]] = False
    branches, ties = np.flatnonzero(conducts), closed & ~switches.normally_closed
    ends = np.concatenate([np.column_stack([branches, buses.parent[branches]]), switches.ends[ties]])
    parent, dead = _fed_over_ties(np.where(conducts, buses.parent, -1), buses.parent < 0, switches.ends[ties])

    # A branch belongs to the bus at its far end, and is referred to that bus's kv.
    first, second = ends.T
    far = np.where(parent[first] == second, first, second)
    is_live = parent[far] == first + second - far
    r_ohm, x_ohm = ohms = np.zeros((2, len(buses)))
    given_ohm = np.c_[[buses.r_ohm[branches], buses.x_ohm[branches]], [switches.r_ohm[ties], switches.x_ohm[ties]]]
    ohms[:, far[is_live]] = (given_ohm * (buses.kv[far] / buses.kv[first]) ** 2)[:, is_live]

    behind_tie = np.zeros(len(buses), bool)
    behind_tie[far[len(branches) :][is_live[len(branches) :]]] = True
    live = replace(
        scenario,
        buses=replace(buses, parent=parent, r_ohm=r_ohm, x_ohm=x_ohm, watched=buses.watched & ~dead),
        devices=replace(scenario.devices, zone=_zones(scenario, parent, behind_tie, zone_of_bus)),
        line_switches=NO_LINE_SWITCHES,
    )
    return LiveWires(live, dead)


def _fed_over_ties(parent: Array, is_source: Array, ties: Array) -> tuple[Array, Array]:
    """Each bus's parent, and whether it is dead. `parent` has been cut at the open switches."""
    top, fed, leaving = tops(parent), is_source.copy(), defaultdict(list)
    for near, far in np.r_[ties, ties[:, ::-1]].tolist():
        leaving[top[near]].append((near, far))
    waiting = [tie for piece, own in leaving.items() if fed[piece] for tie in own]
    while waiting:
        above, bus = waiting.pop()
        if not fed[top[bus]]:
            fed[top[bus]] = True
            waiting += leaving[top[bus]]
            while bus >= 0:  # power now flows the other way, up to the open switch
                parent[bus], above, bus = above, bus, parent[bus]
    return np.where(fed[top], parent, -1), ~fed[top]


def _zones(scenario: Scenario, parent: Array, behind_tie: Array, zone_of_bus: ZoneOfBus) -> Array:
    """A device that is fed over ties has the zone of the bus in front of the first. A dead one keeps its own."""
    heads = behind_tie & (sums_along(parent, behind_tie) == 1)
    head_of_device = tops(np.where(heads, -1, parent))[scenario.devices.bus]
    zone = scenario.devices.zone.copy()
    for head in np.flatnonzero(heads):
        np.copyto(zone, zone_of_bus(parent[head]), "unsafe", where=head_of_device == head)
    return zone
