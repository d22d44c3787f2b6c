"""fairvolt simulate"""

import argparse
from pathlib import Path

from fairvolt.control.rules import DEFAULT_RULE, rule_names


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", nargs="?", default="cloud", help="a folder or an embedded name (default: cloud)")
    parser.add_argument(
        "--out", type=Path, required=True, metavar="DIR", help="for the record; replaces an earlier one"
    )
    parser.add_argument(
        "--control", default=DEFAULT_RULE, metavar="NAME", help=f"{', '.join(rule_names())} (default: {DEFAULT_RULE})"
    )
    parser.add_argument("--seed", type=int, metavar="N", help="for the radio and the noise (default: the scenario's)")
    parser.add_argument("--hosts", type=int, default=3, metavar="N", help="virtual machines, a disk each (default: 3)")
    parser.add_argument("--jobs", type=int, metavar="N", help="regions to run at once (default: one for each core)")
    parser.add_argument(
        "--record",
        choices=("full", "light"),
        default="full",
        help="light keeps one tick a second; the audit still sees every tick (default: full)",
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.audit.summary import exit_code, print_table
    from fairvolt.commissioning.preflight.checks import warn
    from fairvolt.scenario.load import load_scenario
    from fairvolt.simulation.simulate import simulate

    scenario = load_scenario(args.scenario)
    warn(scenario)
    summary = simulate(scenario, args.out, args.control, args.seed, args.hosts, args.jobs, args.record)
    print_table(summary)
    return exit_code(summary)
