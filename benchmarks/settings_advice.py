"""Whether `validate`'s advice works: each scenario simulated as it is, and with the settings that it names.

    python benchmarks/settings_advice.py [SCENARIO...] [--drawn N] [--seeds N] [--control NAME] [--jobs N]

`--drawn` adds feeders of the campaign with their weather alone, whose source and set-points are each off by up to 4%.
"""

import argparse
from dataclasses import replace

import numpy as np

import fairvolt
from fairvolt.audit.physics.plant import Plant
from fairvolt.commissioning.advice.search import advice_for
from fairvolt.commissioning.preflight.held import AtRest
from fairvolt.commissioning.preflight.weather import ENDS_OF_A_DAY
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.scenario.model import InverterSettings, RadioSettings
from fairvolt.scenario.overrides import with_overrides
from fairvolt.workers import in_parallel

FIGURES = ("out_of_band_bus_s", "recovery_s", "curtailed_kwh", "kvarh", "tap_operations")


def drawn(seed):
    scenario, random = draw_case(seed, "feeders", "own").scenario, np.random.default_rng(seed)
    circuit, weather = scenario.circuit, tuple(event for event in scenario.events if event.kind in ("solar", "load"))
    overrides = [
        {"element": str(circuit["switch_name"][stepper]), "target_v": target_v[0] * random.uniform(0.96, 1.04)}
        for stepper, target_v in circuit["regulators"][["switch", "target_v"]]
    ]
    source_pu = round(scenario.source_pu * random.uniform(0.96, 1.04), 3)
    plain = {"events": weather, "radio": RadioSettings(), "inverters": InverterSettings()}
    return with_overrides(replace(scenario, name=f"drawn {seed}", source_pu=source_pu, **plain), overrides)


def worst_of_seeds(scenario, args):
    runs = (
        fairvolt.simulate(scenario, control=args.control, seed=seed + 1, jobs=1, record="light")
        for seed in range(args.seeds)
    )
    summaries = [run.summary for run in runs]
    broken = {name for summary in summaries for name, promise in summary["promises"].items() if not promise["kept"]}
    return [
        *(f"{max(summary[name] for summary in summaries):,.1f}" for name in FIGURES),
        ", ".join(sorted(broken)),
        *at_ends_of_a_day(scenario, args),
    ]


def at_ends_of_a_day(scenario, args):
    """Bus-seconds out of band in a steady minute of each."""
    ends = (replace(scenario, solar=sun, load=load, events=(), duration_s=60) for sun, load in ENDS_OF_A_DAY.values())
    runs = (fairvolt.simulate(end, control=args.control, jobs=1, record="light") for end in ends)
    return [f"{run.summary['out_of_band_bus_s']:,.1f}" for run in runs]


def rows(task):
    name, args = task
    scenario = drawn(name) if isinstance(name, int) else fairvolt.load(name)
    now = AtRest(Plant(scenario))
    found = [[scenario.name, "no warning" if now.holds else "as given", *worst_of_seeds(scenario, args)]]
    if advice := advice_for(scenario):
        kind = "advised" if advice.after.holds else "best found"
        found.append(["", kind, *worst_of_seeds(advice.after.scenario, args)])
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*")
    parser.add_argument("--drawn", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--control", default=DEFAULT_RULE)
    parser.add_argument("--jobs", type=int)
    args = parser.parse_args()
    print("| scenario | settings |", " | ".join(FIGURES), "| broken |", " | ".join(ENDS_OF_A_DAY), "|")
    tasks = [(name, args) for name in [*args.scenarios, *range(1, args.drawn + 1)]]
    for found in in_parallel(rows, tasks, args.jobs):
        for row in found:
            print("|", " | ".join(row), "|", flush=True)
