"""Options that the commands for real processes share."""

import argparse
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

from fairvolt.control.rules import DEFAULT_RULE, rule_names
from fairvolt.errors import InputError

if TYPE_CHECKING:
    from fairvolt.scenario.model import Scenario


def add_process_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster", type=Path, metavar="CLUSTER", help="the folder that `fairvolt prepare` wrote")
    parser.add_argument(
        "--data", type=Path, metavar="DIR", help="for what outlives a restart (default: in CLUSTER/data)"
    )
    parser.add_argument("--addresses", type=Path, metavar="FILE", help="in place of CLUSTER/addresses.txt")
    parser.add_argument("--listen", metavar="IP", help="listen here, such as 0.0.0.0, and not on its own listed name")
    parser.add_argument("--die-with-parent", action="store_true", help=argparse.SUPPRESS)


def add_cluster_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", nargs="?", default="cloud", help="a folder or an embedded name (default: cloud)")
    parser.add_argument("--hosts", type=int, metavar="N", help="host processes (default: 3, more for a large fleet)")
    parser.add_argument("--grids", type=int, metavar="N", help="grid processes (default: 1, more for a large fleet)")
    parser.add_argument("--control", default=DEFAULT_RULE, choices=rule_names(), help="default: %(default)s")
    parser.add_argument("--seed", type=int, help="in place of the scenario's")


def chosen_scenario(args: argparse.Namespace) -> "Scenario":
    from fairvolt.commissioning.preflight.checks import warn
    from fairvolt.scenario.limits import MAX_SEED
    from fairvolt.scenario.load import load_scenario

    if args.seed is not None and not 0 <= args.seed <= MAX_SEED:
        raise InputError(f"seed: must be from 0 to {MAX_SEED}, not {args.seed}")
    scenario = load_scenario(args.scenario)
    warn(scenario)
    return scenario if args.seed is None else replace(scenario, seed=args.seed)
