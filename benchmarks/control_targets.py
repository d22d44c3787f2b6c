"""The control targets, each as the worst of several seeds.

python benchmarks/control_targets.py [SCENARIO ...] [--seeds 10] [--control NAME]

A scenario is a folder or an embedded name. Times are those of the worst zone.
"""

import tempfile
from dataclasses import replace
from itertools import product
from pathlib import Path

from control_common import broken, command_line, print_table

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.workers import in_parallel

SCENARIOS = ("cloud", "noon", "split", "short", "big-zone")
FAIR_S, LONG_CROSSING_S, AFTER_CROSSING_S = 15, 12, 5


def measure(case: tuple[str, int, str]) -> dict:
    name, seed, control = case
    with tempfile.TemporaryDirectory() as out:
        return simulate(replace(load_scenario(name), seed=seed), Path(out) / "run", control, jobs=1, record="light")


def is_late(zone: dict) -> bool:
    crossing_s = zone["crossing_s"]
    return zone["time_to_fair_s"] > (crossing_s + AFTER_CROSSING_S if crossing_s > LONG_CROSSING_S else FAIR_S)


def figures(runs: list[dict]) -> dict[str, str]:
    def most(name: str) -> float:
        return max(run[name] for run in runs)

    def effort(name: str) -> str:
        worst = max(runs, key=lambda run: run[name])
        return f"{worst[name]:,.1f} ({worst['least'][name]:,.1f})"

    zones = [zone for run in runs for zone in run["zones"].values()]
    to_limit_s = [run["time_to_limit_s"] for run in runs if run["time_to_limit_s"] is not None]
    return {
        "promises broken, runs": broken(runs),
        "longest spell where capacity suffices, s": f"{most('recovery_with_capacity_s'):.1f}",
        "bus-seconds out of band": f"{most('out_of_band_bus_s'):,.0f}",
        "time to fair, s": f"{most('time_to_fair_s'):.1f}",
        "crossing time, s": f"{most('crossing_s'):.1f}",
        "zones that miss the target for fair": f"{sum(map(is_late, zones))} of {len(zones)}",
        "fair group-seconds": f"{min(run['fair_share'] for run in runs):.2%}",
        "excused for silence": f"{max(run['excused']['silent_share'] for run in runs):.3%}",
        "short: all at their limit after, s": f"{max(to_limit_s):.1f}" if to_limit_s else "",
        "messages, mean": f"{most('messages_mean_share'):.2%}",
        "messages, worst second": f"{most('messages_peak_share'):.1%}",
        "kvarh (least)": effort("kvarh"),
        "battery kWh (least)": effort("battery_kwh"),
        "curtailed kWh (least)": effort("curtailed_kwh"),
    }


if __name__ == "__main__":
    parser = command_line(__doc__)
    parser.add_argument("scenarios", nargs="*", default=SCENARIOS)
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--control", default=DEFAULT_RULE)
    asked = parser.parse_args()
    results = in_parallel(
        measure, list(product(asked.scenarios, range(1, asked.seeds + 1), [asked.control])), asked.jobs
    )
    columns = {Path(name).name: figures([next(results) for _ in range(asked.seeds)]) for name in asked.scenarios}
    labels = next(iter(columns.values()))
    print_table([{"": label} | {name: column[label] for name, column in columns.items()} for label in labels])
