"""Rules and regulator modes on imported feeders, in one table.

    python benchmarks/real_feeders.py FEEDER... [--cases cloud noon] [--rules NAME...] [--modes own member] [--seeds 3]

A FEEDER is a folder that `fairvolt import` wrote. The case `cloud` is that folder; any other is a scenario folder
inside it, such as `noon`. A row gives the mean over its seeds, but the worst for the longest spell and the fair share.
"""

import argparse
import itertools
import json
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import Event, Scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.workers import in_parallel

SLOW_METERS = {"step_pu": 0.1 / 240, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}
# The heading, the summary's key, how seeds are combined, and the format.
COLUMNS = [
    ("longest s", "recovery_s", np.max, ".1f"),
    ("customer-s", "out_of_band_bus_s", np.mean, ",.0f"),
    ("fair", "fair_share", np.min, ".1%"),
    ("operations", "tap_operations", np.mean, ",.0f"),
    ("kvarh", "kvarh", np.mean, ",.1f"),
    ("kWh curtailed", "curtailed_kwh", np.mean, ",.1f"),
    ("of sun kWh", "sun_kwh", np.mean, ",.0f"),
    ("messages", "messages_mean_share", np.mean, ".1%"),
]


class Row(NamedTuple):
    feeder: Path
    case: str
    rule: str
    mode: str  # own, member, or member:PATIENCE_S
    fault: str  # KIND:ELEMENT:AT_S:FOR_S, or none
    slow: bool


def with_fault(scenario: Scenario, kind: str, element: str, at_s: str, for_s: str) -> tuple[Event, ...]:
    fault = {"at_s": float(at_s), "kind": kind, "devices": [element]}
    healed = [fault, {"at_s": float(at_s) + float(for_s), "kind": "heal"}]
    added = with_events(scenario, healed if kind == "silence" else [{**fault, "down_s": float(for_s)}]).events
    return tuple(sorted(scenario.events + added, key=lambda event: event.at_s))


def scenario_of(row: Row) -> Scenario:
    control, _, patience_s = row.mode.partition(":")
    scenario = with_regulators(load_scenario(row.feeder if row.case == "cloud" else row.feeder / row.case), control)
    if patience_s:
        scenario = replace(scenario, regulators=replace(scenario.regulators, patience_s=float(patience_s)))
    if row.fault:
        scenario = replace(scenario, events=with_fault(scenario, *row.fault.split(":")))
    return replace(scenario, inverters=replace(scenario.inverters, **SLOW_METERS)) if row.slow else scenario


def summary_of(run: tuple[Row, int]) -> dict[str, Any]:
    row, seed = run
    with tempfile.TemporaryDirectory() as out:
        return simulate(scenario_of(row), out, row.rule, seed, jobs=1, record="light")


def line(row: Row, summaries: list[dict[str, Any]]) -> str:
    broken = Counter(name for found in summaries for name, promise in found["promises"].items() if not promise["kept"])
    cells = [row.feeder.name, row.case, row.rule, f"{row.mode} {row.fault}".strip()]
    cells.append(", ".join(f"{name} {count}/{len(summaries)}" for name, count in broken.items()) or "none")
    for _, key, combine, form in COLUMNS:
        values = [found[key] for found in summaries if found.get(key) is not None]
        cells.append(format(combine(values), form) if values else "")
    return "| " + " | ".join(cells) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("feeders", nargs="+", type=Path)
    parser.add_argument("--cases", nargs="+", default=["cloud", "noon"], help="those that a feeder lacks are skipped")
    parser.add_argument("--rules", nargs="+", default=[DEFAULT_RULE])
    parser.add_argument("--modes", nargs="+", default=["own", "member"], help="member:120 sets patience_s")
    parser.add_argument(
        "--faults", nargs="+", default=[""], help="as crash:transformer.reg1a:29:120; or pause, silence"
    )
    parser.add_argument("--seeds", type=int, default=1, help="how many")
    parser.add_argument("--first-seed", type=int, default=1)
    # Use it to see what real meters cost; that gain was not measured. Off because ideal ones are the baseline.
    # journal/decisions/simulated-hardware.md
    parser.add_argument("--slow", action="store_true", help="0.1 V steps, a poll a second, 0.5 s dead time, 2.2 s lag")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--summaries", type=Path, help="also append each run's summary to this file, a line each")
    args = parser.parse_args()

    rows = [
        Row(*row, args.slow) for row in itertools.product(args.feeders, args.cases, args.rules, args.modes, args.faults)
    ]
    rows = [row for row in rows if row.case == "cloud" or (row.feeder / row.case).is_dir()]
    if missing := set(args.cases) - {row.case for row in rows}:
        parser.error(f"no feeder has a folder for the case {', '.join(sorted(missing))}")
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    results = in_parallel(summary_of, list(itertools.product(rows, seeds)), args.jobs)
    headings = ["feeder", "case", "rule", "regulators", "broken", *(column[0] for column in COLUMNS)]
    print("| " + " | ".join(headings) + " |\n" + "|---" * len(headings) + "|")
    for row in rows:
        summaries = list(itertools.islice(results, len(seeds)))
        print(line(row, summaries), flush=True)
        if args.summaries:
            with args.summaries.open("a") as file:
                file.writelines(json.dumps({"row": list(map(str, row)), **found}) + "\n" for found in summaries)


if __name__ == "__main__":
    main()
