"""Striped against contiguous placement: who talks to whom, where copies can live, and what a host's death does.

python benchmarks/placement.py [SCENARIO]
"""

import sys
import tempfile
from dataclasses import replace
from unittest.mock import patch

import numpy as np

from fairvolt.commissioning.placement import place
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation import simulate as simulation

STRIPES = {"striped": 3, "contiguous": 1}


def layout(scenario, hosts, stripe):
    host = place(scenario, hosts, stripe)
    everyone, (a, b) = np.arange(len(host)), scenario.links.T
    centre, member = np.r_[everyone, a, b], np.r_[everyone, b, a]
    disks = np.bincount(np.unique(np.column_stack([centre, host[member]]), axis=0)[:, 0])
    peers = np.bincount(np.unique(np.column_stack([host[centre], host[member]]), axis=0)[:, 0]) - 1
    return (
        f"peers {peers.mean():.1f} (most {peers.max()}), links between hosts {np.mean(host[a] != host[b]):.0%}, "
        f"devices with three disks in range {np.mean(disks >= 3):.1%}"
    )


def outage(scenario, hosts, stripe):
    """A third of the hosts die for 40 s at the cloud's peak, after an operator has asked for 100 changes."""
    names = scenario.devices.name[:: len(scenario.devices) // 100][:100].tolist()
    tables = [
        {"at_s": 60, "kind": "capacity", "devices": names, "scale": 0.9},
        {"at_s": 140, "kind": "kill", "hosts": list(range(0, hosts, 3)), "down_s": 40},
    ]
    added = [parse_event(table, scenario, len(scenario.events) + at) for at, table in enumerate(tables)]
    scenario = replace(scenario, events=tuple(sorted([*scenario.events, *added], key=lambda event: event.at_s)))
    with tempfile.TemporaryDirectory() as out, patch.object(simulation, "place", lambda *of: place(*of, stripe)):
        summary = simulation.simulate(scenario, out, "schedule", hosts=hosts, jobs=4, record="light")
    return (
        f"out of band {summary['out_of_band_bus_s']:,.0f} bus-s, longest {summary['recovery_s']} s, "
        f"{summary['requests']['acknowledged']} of {len(names)} changes acknowledged"
    )


if __name__ == "__main__":
    chosen = load_scenario(sys.argv[1] if len(sys.argv) > 1 else "cloud")
    for count in (3, 99, 999):
        for name, width in STRIPES.items():
            print(f"{count} hosts, {name}: {layout(chosen, count, width)}; {outage(chosen, count, width)}", flush=True)
