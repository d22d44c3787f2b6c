"""The line switches and the live wires, as the pages need them."""

from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from fairvolt.grid.live_network import LiveNetwork
from fairvolt.grid.tree import Tree
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.switchgear import Switchgear, switchgear_events
from fairvolt.units import BATTERY, TICKS_PER_S, Array
from fairvolt.web.packing import whole

WIRING_PER_UNIT = {"to_parent": 1, "distance_m": 10, "zone": 1, "closed": 1}


def line_switches_for_page(regions: Sequence[Scenario]) -> list[dict[str, Any]]:
    listed, start = [], 0
    for region in regions:
        own = region.line_switches
        for name, (a, b), closed in zip(own.name, (own.ends + start).tolist(), own.normally_closed, strict=True):
            listed.append({"name": name, "a": a, "b": b, "closed": bool(closed)})
        start += len(region.buses)
    return listed


def wiring_counts(region: Scenario, live: LiveNetwork) -> dict[str, Array]:
    """For a frame, if any region is switched. A dead bus is drawn on its usual branch."""
    if not switchgear_events(region):
        return {}
    buses, rewired = region.buses, live.wires.scenario
    values = {
        "to_parent": _rows_to_parent(np.where(live.wires.dead, buses.parent, rewired.buses.parent)),
        "distance_m": along_the_wires(rewired.buses.parent, buses.x_m, buses.y_m),
        "zone": rewired.devices.zone,
        "closed": live.switchgear.closed,
    }
    return {name: whole(values[name], per_unit) for name, per_unit in WIRING_PER_UNIT.items()}


def battery_moves(region: Scenario, from_tick: Array) -> list[tuple[int, int, int]]:
    """A tick, a zone, and how many batteries it gains then. Each device counts from its own tick."""
    live, moves, before = LiveNetwork(region), [], np.zeros(len(region.zones), int)
    from_tick = np.where(region.devices.kind == BATTERY, from_tick, np.inf)
    arrivals = np.unique(from_tick[np.isfinite(from_tick)]).astype(int).tolist()
    for tick in sorted({*arrivals, *(event.tick for event in live.switchgear.coming)}):
        live.follow(tick)
        now = np.bincount(live.wires.scenario.devices.zone[from_tick <= tick], minlength=len(before))
        moves += [(tick, zone, now[zone] - before[zone]) for zone in np.flatnonzero(now != before).tolist()]
        before = now
    return moves


class Outage(NamedTuple):
    from_s: float
    to_s: float  # of the next switching; infinite if there is none
    feeder: int
    buses: int


def outages(region: Scenario, bus_feeder: Array) -> list[Outage]:
    """`bus_feeder` numbers each bus's feeder."""
    switchgear, counts, found = Switchgear(region), [], []
    while events := switchgear.operate():
        counts.append((events[0].tick / TICKS_PER_S, Counter(bus_feeder[switchgear.dead()].tolist())))
    for (from_s, dead), (to_s, _) in pairwise([*counts, (np.inf, Counter())]):
        found += [Outage(from_s, to_s, feeder, buses) for feeder, buses in dead.items()]
    return found


def along_the_wires(parent: Array, x_m: Array, y_m: Array) -> Array:
    """Each bus's distance from its source, in metres."""
    length_m, tree = np.hypot(x_m - x_m[parent], y_m - y_m[parent]) * (parent >= 0), Tree(parent)
    return tree.above(length_m[tree.bus])[tree.place]


def _rows_to_parent(parent: Array) -> Array:
    """0 at a source. Unlike a row, it stays right when regions are put end to end."""
    return np.where(parent < 0, 0, parent - np.arange(len(parent)))
