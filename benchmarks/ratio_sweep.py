"""Sweep the settings of the `ratio` rule, one at a time around its defaults, and print the audit's figures.

python benchmarks/ratio_sweep.py noon cloud --vary gain_per_s=1,4,16 weight=0.5,1 [--jobs 4] [--rule average]
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

from fairvolt.control.rules import find_rule
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate

FIGURES = ("recovery_s", "out_of_band_bus_s", "fair_share", "messages_mean_per_s", "kvarh", "curtailed_kwh")


def measure(rule: str, scenario: str, setting: str, value: float) -> str:
    with tempfile.TemporaryDirectory() as out, mock.patch.object(find_rule(rule), setting, value):
        summary = simulate(load_scenario(scenario), Path(out) / "run", rule, jobs=1, record="light")
    broken = [name for name, promise in summary["promises"].items() if not promise["kept"]]
    cells = [
        Path(scenario).name,
        f"{setting} {value:g}",
        *(f"{summary[name]:.6g}" for name in FIGURES),
        " ".join(broken),
    ]
    return f"| {' | '.join(cells)} |"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--vary", nargs="+", required=True, metavar="SETTING=A,B")
    parser.add_argument("--rule", default="ratio")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    trials = [
        (arguments.rule, scenario, setting, type(getattr(find_rule(arguments.rule), setting))(value))
        for scenario in arguments.scenarios
        for setting, values in (varied.split("=") for varied in arguments.vary)
        for value in values.split(",")
    ]
    print(f"| scenario | setting | {' | '.join(FIGURES)} | broken |")
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for line in pool.map(measure, *zip(*trials, strict=True)):
            print(line, flush=True)
