"""fairvolt compare"""

import argparse
import sys
from pathlib import Path


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", nargs="?", default="cloud", help="a folder or an embedded name (default: cloud)")
    parser.add_argument(
        "--out",
        type=Path,
        default=Path("out/compare"),
        metavar="DIR",
        help="for the table, the plot and a light record of each rule (default: out/compare)",
    )
    parser.add_argument(
        "--rules",
        type=lambda text: [name.strip() for name in text.split(",")],
        metavar="A,B",
        help="the rules to compare (default: none, ieee1547, ratio, the default rule, central)",
    )
    parser.add_argument("--seed", type=int, metavar="N", help="for the radio and the noise (default: the scenario's)")
    parser.add_argument("--jobs", type=int, metavar="N", help="cores to fill (default: all)")


def main(args: argparse.Namespace) -> int:
    from fairvolt.commissioning.preflight.checks import warn
    from fairvolt.launch.compare.page import PAGE, TABLE
    from fairvolt.launch.compare.run import USUAL_RULES, compare
    from fairvolt.launch.compare.table import table_text
    from fairvolt.scenario.load import load_scenario

    scenario = load_scenario(args.scenario)
    warn(scenario)
    size = f"{len(scenario.devices):,} devices for {scenario.duration_s:g} s"
    print(f"Simulating {size} under each rule...", file=sys.stderr)
    summaries = compare(scenario, args.out, args.rules or USUAL_RULES, args.seed, args.jobs)
    print(table_text(summaries))
    print(f"\nWrote {args.out / PAGE} and {args.out / TABLE}")
    return 0
