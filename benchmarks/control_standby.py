"""The longest spell when controllers crash: with standby curves, with fewer or slower ones, and with none.

python benchmarks/control_standby.py SCENARIO ... [--dead SHARE]

Give one scenario for each seed. With --dead, that share of the controllers takes the place of those in each crash.
"""

from dataclasses import replace
from itertools import product

import numpy as np
from control_common import broken, command_line, print_table

import fairvolt
from fairvolt.workers import in_parallel

# The share of inverters that take no curve, and `mode_change_s`.
FLEETS = {"all": (0, 0), "all, changing mode in 5.9 s": (0, 5.9), "70%": (0.3, 0), "none": (1, 0)}


def measure(case: tuple[str, str, float | None]) -> dict:
    fleet, name, dead = case
    world, (lacking, mode_change_s) = fairvolt.load(name), FLEETS[fleet]
    lacks, dies = np.random.default_rng([world.seed, 1]).random((2, len(world.devices)))
    events = [
        replace(event, devices=np.flatnonzero(dies < dead)) if dead and event.kind == "crash" else event
        for event in world.events
    ]
    devices = replace(world.devices, takes_curve=1.0 * (lacks >= lacking))
    inverters = replace(world.inverters, mode_change_s=mode_change_s)
    return fairvolt.simulate(replace(world, devices=devices, inverters=inverters, events=tuple(events)), jobs=1).summary


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--dead", type=float, metavar="SHARE")
    asked = parser.parse_args()
    results, rows = in_parallel(measure, list(product(FLEETS, asked.scenarios, [asked.dead])), asked.jobs), []
    for fleet in FLEETS:
        runs = [next(results) for _ in asked.scenarios]
        spells_s = [run["recovery_s"] for run in runs]
        rows.append(
            {
                "inverters with a curve": fleet,
                "promises broken, runs": broken(runs),
                "longest spell, s: median, worst": f"{np.median(spells_s):.1f}, {max(spells_s):.1f}",
                "mean kWh curtailed": f"{np.mean([run['curtailed_kwh'] for run in runs]):.2f}",
            }
        )
    print_table(rows)
