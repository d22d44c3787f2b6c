"""The rules side by side on one feeder of each size, through a step of the sun and through the cloud.

python benchmarks/control_rules.py [--devices 10 30 100 300 1000 3000] [--rules ratio corridor] [--seeds 3]

Every feeder is loaded so that it needs a ratio of 0.5. A large one is run twice: with each radio linked to its eight
nearest, and with as many links of longer range, which makes fewer hops. Figures are the worst of the seeds.
"""

from dataclasses import replace
from itertools import product

import numpy as np
from control_common import broken, command_line, print_table, zones

from fairvolt.scenario.links import default_links, hops_across, long_range_links
from fairvolt.scenario.model import RadioSettings, Scenario
from fairvolt.workers import in_parallel

LARGE = 300


def feeder(devices: int, long_range: bool) -> Scenario:
    world = zones.zone(devices)
    wires = world.buses, world.devices
    links = long_range_links(*wires, 1300, np.random.default_rng(1)) if long_range else default_links(*wires)
    return replace(world, links=links, radio=RadioSettings())


def measure(case: tuple) -> dict:
    weather, (devices, long_range), rule, seed = case
    world = replace(feeder(devices, long_range), seed=seed)
    if weather == "step":
        world, event = replace(zones.needing(-0.5, world), solar=0.2), {"at_s": 30.7, "kind": "solar", "to": 1.0}
    else:
        world, event = (
            replace(zones.needing(0.5, world), solar=0.7),
            {"at_s": 20, "kind": "solar", "to": 0, "over_s": 120},
        )
    return zones.play(world, 130 if weather == "step" else 170, [event], rule, every_ticks=10).summary


def row(mesh: tuple[int, bool], rule: str, runs: list[dict]) -> dict:
    def most(name: str) -> float:
        return max(run[name] for run in runs)

    world = feeder(*mesh)
    return {
        "devices": f"{mesh[0]:,}",
        "hops": hops_across(world.links, world.devices.zone).max(),
        "crossing, s": most("crossing_s"),
        "rule": rule,
        "longest spell, s": most("recovery_s"),
        "time to fair, s": most("time_to_fair_s"),
        "fair": f"{min(run['fair_share'] for run in runs):.1%}",
        "messages": f"{most('messages_mean_share'):.1%} / {most('messages_peak_share'):.0%}",
        "kvarh / least": f"{max(run['kvarh'] / run['least']['kvarh'] for run in runs):.2f}",
        "broken": broken(runs),
    }


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("--devices", type=int, nargs="+", default=[10, 30, 100, 300, 1000, 3000])
    parser.add_argument("--rules", nargs="+", default=["ratio", "corridor"])
    parser.add_argument("--seeds", type=int, default=3)
    asked = parser.parse_args()
    meshes = [(n, long_range) for n in asked.devices for long_range in (True, False) if n >= LARGE or not long_range]
    seeds = range(1, asked.seeds + 1)
    results = in_parallel(measure, list(product(("step", "cloud"), meshes, asked.rules, seeds)), asked.jobs)
    for weather in ("step", "cloud"):
        print(f"{weather}:\n")
        print_table([row(mesh, rule, [next(results) for _ in seeds]) for mesh, rule in product(meshes, asked.rules)])
