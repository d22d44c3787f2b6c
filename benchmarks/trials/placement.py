"""Today's placement against the first release's: peers, and what is left of the mesh and the sensors when hosts die.

python -m benchmarks.trials.placement [SCENARIO [RANGE_M]]
"""

import time
from dataclasses import replace

import numpy as np
from arguments import arguments

from fairvolt.commissioning import placement
from fairvolt.commissioning.radio import beacons
from fairvolt.grid.network import build_network
from fairvolt.record import first_placement
from fairvolt.scenario.links import graph, hops_across, installed_links, pieces
from fairvolt.scenario.load import load_scenario


def deaths(hosts):
    if hosts < 10:
        return {"each one": [[host] for host in range(hosts)]}
    rng, tenth = np.random.default_rng(1), round(hosts / 10)
    return {
        "a random tenth": [rng.choice(hosts, tenth, replace=False) for _ in range(30)],
        "a tenth in a row": [(start + np.arange(tenth)) % hosts for start in rng.integers(hosts, size=30)],
        "a random third": [rng.choice(hosts, hosts // 3, replace=False) for _ in range(30)],
        "every third": [range(start, hosts, 3) for start in range(3)],
    }


def highest(zone, values):
    most = np.zeros(zone.max() + 1)
    np.maximum.at(most, zone, values)
    return most


def damage(scenario, alive, rise, beacon):
    """Islands, radios on them, the most hops, the worst rise that no sensor sees, and radios with no beacon left."""
    zone, links = scenario.devices.zone, scenario.links[alive[scenario.links].all(axis=1)]
    piece = pieces(links, len(zone))
    largest = highest(zone, np.bincount(piece)[piece] * alive)
    kept = (alive.cumsum() - 1)[links], zone[alive]
    return (
        len(np.unique(piece[alive])) - len(np.unique(zone[alive])),
        100 * (1 - largest.sum() / alive.sum()),
        hops_across(*kept).mean(),
        1000 * (highest(zone, rise) - highest(zone, rise * alive)).max(),
        100 * (graph(links, len(zone)) @ beacon == 0)[alive].mean(),
    )


def report(scenario):
    network, sun_kw, beacon = build_network(scenario), scenario.devices.sun_kw(1.0), beacons(scenario)
    rise = network.at_devices(network.response(sun_kw, 0 * sun_kw))
    print("hosts placement  s  peers (most)  dead  islands  stranded %  hops  unseen mpu (worst)  no beacon %")
    for hosts in (3, 4, 100, 1000):
        for name, place in (("first", first_placement.place), ("today", placement.place)):
            started = time.process_time()
            host = place(scenario, hosts)
            took_s = time.process_time() - started
            between = host[scenario.links]
            peers = np.diff(graph(between[between[:, 0] != between[:, 1]], hosts).indptr)
            for kind, draws in deaths(hosts).items():
                found = np.array([damage(scenario, ~np.isin(host, dead), rise, beacon) for dead in draws])
                islands, stranded, hops, unseen, lonely = found.mean(axis=0)
                print(
                    f"{hosts:>4} {name} {took_s:5.2f} {peers.mean():5.1f} ({peers.max():>3}) {kind:<17}{islands:6.1f}"
                    f"{stranded:6.1f}{hops:6.1f}{unseen:6.1f} ({found[:, 3].max():4.1f}){lonely:6.1f}"
                )


if __name__ == "__main__":
    asked = arguments(__doc__, scenario="noon", range_m=0.0)
    chosen = load_scenario(asked.scenario)
    if asked.range_m:
        radio = replace(chosen.radio, range_m=asked.range_m)
        chosen = replace(chosen, radio=radio, links=installed_links(chosen.buses, chosen.devices, radio))
    report(chosen)
