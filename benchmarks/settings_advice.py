"""Whether `validate`'s advice works: each scenario simulated as it is, and with the settings that it names.

python benchmarks/settings_advice.py SCENARIO... [--seeds N] [--jobs N]
"""

import argparse

import fairvolt
from fairvolt.audit.plant import Plant
from fairvolt.commissioning.preflight.advice import advise
from fairvolt.commissioning.preflight.held import AtRest
from fairvolt.workers import in_parallel

FIGURES = ("out_of_band_bus_s", "recovery_s", "curtailed_kwh", "kvarh", "tap_operations")


def worst_of_seeds(scenario, seeds):
    summaries = [fairvolt.simulate(scenario, seed=seed, jobs=1, record="light").summary for seed in range(1, seeds + 1)]
    broken = {name for summary in summaries for name, promise in summary["promises"].items() if not promise["kept"]}
    return [*(f"{max(summary[name] for summary in summaries):,.1f}" for name in FIGURES), ", ".join(sorted(broken))]


def rows(task):
    name, seeds = task
    scenario = fairvolt.load(name)
    now = AtRest(Plant(scenario))
    found = [[scenario.name, "no warning" if now.holds else "as shipped", *worst_of_seeds(scenario, seeds)]]
    if not now.holds and (advice := advise(now)):
        found.append(["", "advised", *worst_of_seeds(advice.after.scenario, seeds)])
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--jobs", type=int)
    args = parser.parse_args()
    print("| scenario | settings |", " | ".join(FIGURES), "| broken |")
    for found in in_parallel(rows, [(name, args.seeds) for name in args.scenarios], args.jobs):
        for row in found:
            print("|", " | ".join(row), "|", flush=True)
