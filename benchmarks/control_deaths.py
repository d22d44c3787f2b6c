"""Hosts die for 40 s at the worst moment: the worst of several seeds, each with its own hosts and moment.

python benchmarks/control_deaths.py [SCENARIO ...] [--seeds 10] [--range-m 1500] [--control NAME]

A scenario is a folder or an embedded name. They die from 5 s before its first event ends until 2 s after.
"""

import tempfile
from dataclasses import replace
from itertools import product
from pathlib import Path

import numpy as np
from control_common import broken, command_line, print_table

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.scenario.events import with_events
from fairvolt.scenario.links import installed_links
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.workers import in_parallel

DEATHS = ((1, 3), (1, 4), (10, 100), (100, 1000))  # of so many hosts


def measure(case: tuple[str, tuple[int, int], int, float, str]) -> dict:
    name, (dead, hosts), seed, range_m, control = case
    world, rng = replace(load_scenario(name), seed=seed), np.random.default_rng(seed)
    if range_m:
        world = replace(world, radio=replace(world.radio, range_m=range_m))
        world = replace(world, links=installed_links(world.buses, world.devices, world.radio))
    weather = world.events[0]
    at_s = round(weather.at_s + weather.fields.get("over_s", 0) + rng.uniform(-5, 2), 1)
    chosen = [seed % hosts] if dead == 1 else sorted(rng.choice(hosts, dead, replace=False).tolist())
    (kill,) = with_events(world, [{"at_s": at_s, "kind": "kill", "hosts": chosen, "down_s": 40}]).events
    world = replace(world, events=(*world.events, replace(kill, number=len(world.events))))
    with tempfile.TemporaryDirectory() as out:
        return simulate(world, Path(out) / "run", control, hosts=hosts, jobs=1, record="light")


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("scenarios", nargs="*", default=["noon", "cloud"])
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--range-m", type=float, default=0, help="plan the mesh, in place of the scenario's links")
    parser.add_argument("--control", default=DEFAULT_RULE)
    asked = parser.parse_args()
    cases = product(asked.scenarios, DEATHS, range(1, asked.seeds + 1), [asked.range_m], [asked.control])
    results, rows = in_parallel(measure, list(cases), asked.jobs), []
    for name, (dead, hosts) in product(asked.scenarios, DEATHS):
        runs = [next(results) for _ in range(asked.seeds)]
        spells_s = [run["recovery_s"] for run in runs]
        rows.append(
            {
                "scenario": Path(name).name,
                "dead": f"{dead} of {hosts:,}",
                "promises broken, runs": broken(runs),
                "longest spell, s: median, worst": f"{np.median(spells_s):.1f}, {max(spells_s):.1f}",
                "most kWh curtailed": f"{max(run['curtailed_kwh'] for run in runs):.1f}",
            }
        )
    print_table(rows)
