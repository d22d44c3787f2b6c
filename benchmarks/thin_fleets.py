"""Boxes on a share of a feeder's inverters, beside IEEE 1547 alone: hours of broken cloud with real meters.

    python benchmarks/thin_fleets.py FEEDER... [--boxes 3 10 30 100] [--hours 10 14] [--seed N] [--audit]

A FEEDER is a folder that `fairvolt import` wrote. Regulators keep their own settings, and every inverter has IEEE
1547's curves as its own. The seed draws the clouds and the boxes. Where only some have a box, their roofs give up at
most a tenth of their sun, as after `import --boxes`. Sun lost is that of the roofs with a box, and then in brackets
what the same roofs lose under IEEE 1547 alone. Only `--audit` fills in the last two columns.
"""

import argparse
import itertools
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import pandas as pd
from real_feeders import SLOW_METERS
from unaudited import unaudited

import fairvolt
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.scenario.boxes import THIN_FLEETS_SPILL, with_boxes
from fairvolt.scenario.day import Day, with_day
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.own_curves import IEEE_1547
from fairvolt.workers import in_parallel

# The heading, the summary's key, and the format.
COLUMNS = [
    ("bus-seconds", "out_of_band_bus_s", ",.0f"),
    ("longest s", "recovery_s", ",.0f"),
    ("highest pu", "v_max_pu", ".3f"),
    ("losses kWh", "losses_kwh", ",.0f"),
    ("tap moves", "tap_operations", ",.0f"),
    ("fair", "fair_share", ".0%"),
]


class Row(NamedTuple):
    feeder: Path
    percent: float  # 0 for IEEE 1547 alone
    day: Day
    seed: int
    audit: bool = False


class Outcome(NamedTuple):
    summary: dict[str, Any]
    accounts: pd.DataFrame  # of the devices with a box; of all under IEEE 1547 alone


def scenario_of(row: Row) -> Scenario:
    feeder = with_regulators(replace(fairvolt.load(row.feeder), seed=row.seed, events=()), "own")
    is_thin = 0 < row.percent < 100
    most_spill = THIN_FLEETS_SPILL if is_thin else 1.0
    inverters = replace(feeder.inverters, own_curve=IEEE_1547.name, most_spill=most_spill, **SLOW_METERS)
    scenario = with_day(replace(feeder, inverters=inverters), row.day)
    return with_boxes(scenario, round(row.percent / 100 * len(scenario.devices))) if is_thin else scenario


def outcome_of(row: Row) -> Outcome:
    scenario, control = scenario_of(row), DEFAULT_RULE if row.percent else "none"
    if row.audit:
        run = fairvolt.simulate(scenario, control=control, jobs=1, record="light")
        summary, accounts = run.summary, run.accounts()
    else:
        summary, accounts = unaudited(scenario, control)
    return Outcome(summary, accounts.loc[scenario.devices.name[scenario.devices.takes_part]])


def lost_share(accounts: pd.DataFrame) -> float:
    return accounts.curtailed_kwh.sum() / max(accounts.sun_kwh.sum(), 1e-9)


def line(row: Row, found: Outcome, alone: Outcome) -> str:
    summary, lost = found.summary, f"{lost_share(found.accounts):.1%}"
    if row.percent:
        lost += f" ({lost_share(alone.accounts.loc[found.accounts.index]):.1%})"
    cells = [row.feeder.name, f"{row.percent:g}%" if row.percent else "IEEE 1547 alone", lost]
    cells += ["" if summary.get(key) is None else format(summary[key], form) for _, key, form in COLUMNS]
    cells.append(", ".join(name for name, promise in summary["promises"].items() if not promise["kept"]))
    return "| " + " | ".join(cells) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("feeders", nargs="+", type=Path)
    parser.add_argument("--boxes", nargs="+", type=float, default=[3, 10, 30, 100], help="percent of the inverters")
    parser.add_argument("--hours", nargs=2, type=float, default=[10, 14], metavar=("FROM", "TO"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--audit", action="store_true", help="also judge the promises, which takes far longer")
    args = parser.parse_args()

    fleets = itertools.product(args.feeders, [0, *args.boxes])
    rows = [Row(*fleet, Day(*args.hours), args.seed, args.audit) for fleet in fleets]
    headings = ["feeder", "boxes", "sun lost", *(column[0] for column in COLUMNS), "broken"]
    print("| " + " | ".join(headings) + " |\n" + "|---" * len(headings) + "|")
    alone = {}
    for row, found in zip(rows, in_parallel(outcome_of, rows, args.jobs), strict=True):
        print(line(row, found, alone.setdefault(row.feeder, found)), flush=True)


if __name__ == "__main__":
    main()
