"""Two short feeders, each on a source of its own, with a tie between their ends."""

from dataclasses import replace

import numpy as np
from rigs.grids.tiny_grids import fitted, tiny

from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import Feeder, lay_out
from fairvolt.scenario.line_switches import with_spare_zones
from fairvolt.scenario.model import LineSwitches
from fairvolt.scenario.tie_links import with_tie_links

HEAD, TAIL, OTHER = slice(0, 2), slice(2, 4), slice(4, 6)  # each a battery and a roof


def two_feeders(*events, duration_s=60, load=1.0, **inverters):
    """b0 -breaker- b1 - b2 -S1- b3 - b4 -tie- b7 - b6 - b5, with sources at b0 and b5. The radio follows the line.

    Each branch and the tie fall 0.0003 pu for a kW, and each bus but the sources draws 5 kW.
    """
    sites = zip((1, 2, 3, 4, 6, 7), ("battery", "solar") * 3, strict=True)
    scenario = tiny(
        [-1, 0, 1, 2, 3, -1, 5, 6],
        [{"bus": bus, "kind": kind, "kw": 8, "zone": int(bus > 5)} for bus, kind in sites],
        links=[(0, 1), (1, 2), (2, 3), (3, 5), (4, 5)],
        lag_s=0.2,
        duration_s=duration_s,
        r_ohm=0.3,
        x_ohm=0.5,
        load_kw=[0, 5, 5, 5, 5, 0, 5, 5],
        x_m=[0, 100, 200, 300, 400, 700, 600, 500],
    )
    scenario = replace(
        fitted(scenario, **inverters),
        load=load,
        buses=replace(scenario.buses, feeder=np.array([*"AAAAABBB"], object)),
    )
    return with_events(with_switches(scenario, breaker=(0, 1, True), S1=(2, 3, True), tie=(7, 4, False)), events)


def chain(feeders, roofs=30):
    """Each feeder has a breaker and a switch, and its tail is tied to the middle of the next."""
    world = lay_out([Feeder(roofs, 8, 4.0)] * feeders, np.random.default_rng(2))
    row, switches = world.buses.name.tolist().index, {}
    for n in range(1, feeders + 1):
        for name, pole in (("breaker", 0), ("S", 8)):
            switches[f"{name}{n}"] = world.buses.parent[bus := row(f"F{n:02}p{pole}")], bus, True
        if n < feeders:
            switches[f"tie{n}"] = row(f"F{n:02}p13"), row(f"F{n + 1:02}p6"), False
    return with_tie_links(with_switches(world, **switches))


def with_switches(scenario, **switches):
    """Each is its two buses, and whether it is normally closed."""
    a, b, closed = map(np.array, zip(*switches.values(), strict=True))
    table = LineSwitches(np.array([*switches], object), a, b, closed, 0.3 * ~closed, 0.5 * ~closed)
    return with_spare_zones(replace(scenario, line_switches=table))


def opens(at_s, switch, **more):
    return {"at_s": at_s, "kind": "open", "switch": switch, **more}


def closes(at_s, switch, **more):
    return {"at_s": at_s, "kind": "close", "switch": switch, **more}


def transfer(at_s, **more):
    """Moves the tail onto the other feeder, with no break."""
    return closes(at_s, "tie", **more), opens(at_s, "S1", **more)


def outage(from_s, to_s, switch="S1"):
    return opens(from_s, switch), closes(to_s, switch)
