"""Control beside the owners' programs, against the same fleet left alone. 80% of the batteries have one; real meters.

python benchmarks/control_programs.py [CASE ...] [--devices N] [--seed N]
"""

from dataclasses import replace
from itertools import product
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from control_common import broken, command_line, print_table
from rigs.grids.owned_fleets import tariff_evening, with_programs

from fairvolt.record.accounts import read_accounts
from fairvolt.record.read import Record
from fairvolt.scenario.day import Day, with_day
from fairvolt.scenario.generate import Feeder, harrowmere, lay_out
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.workers import in_parallel


def day(world: Scenario) -> Scenario:
    return with_day(with_programs(replace(world, source_pu=1.03)), Day())


def quiet_day(world: Scenario) -> Scenario:
    """On wires so thick that no bus nears its guard."""
    return day(replace(world, buses=replace(world.buses, r_ohm=world.buses.r_ohm / 6, x_ohm=world.buses.x_ohm / 6)))


def evening(world: Scenario) -> Scenario:
    """With a battery at every roof, on feeders so weak that each half of the tariff puts them out of band."""
    homes = -(-len(world.devices) // 6)
    world = replace(lay_out([Feeder(homes, homes, 14, 2)] * 3, np.random.default_rng(world.seed)), seed=world.seed)
    return tariff_evening(world, 300, 3900, 5700.0, solar=0.2, load=0.4, source_pu=1.02)


CASES = {"day": day, "quiet-day": quiet_day, "evening": evening}


def measure(task: tuple[Scenario, str]) -> tuple[dict, dict, np.ndarray]:
    world, control = task
    with TemporaryDirectory() as folder:
        summary, record = simulate(world, Path(folder), control, jobs=1, record="light"), Record(folder)
        last = np.array([world.ticks - 10])
        soc = np.concatenate([next(record.blocks(region, only_ticks=last)).soc[0] for region in record.regions()])
        return summary, read_accounts(Path(folder), world.devices.name), soc


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    asked = parser.parse_args()
    worlds = [CASES[case](replace(harrowmere(asked.devices, asked.seed), seed=asked.seed)) for case in asked.cases]
    results, rows = in_parallel(measure, list(product(worlds, ("corridor", "none"))), asked.jobs), []
    for case in asked.cases:
        (summary, accounts, soc), (alone, _, soc_alone) = next(results), next(results)
        rows.append(
            {
                "case": case,
                "promises broken": broken([summary]),
                "longest spell, s": f"{summary['recovery_s']:.1f}",
                "alone": f"{alone['recovery_s']:.0f} s, {alone['v_min_pu']:.3f} to {alone['v_max_pu']:.3f} pu",
                **{name: f"{accounts[name].sum():.1f}" for name in ("battery_kwh", "curtailed_kwh", "bought_kwh")},
                "last charge differs by at most": f"{abs(soc - soc_alone).max():.3%}",
            }
        )
        print(*(breach for each in summary["promises"].values() for breach in each["breaches"]), sep="\n")
    print_table(rows)
