"""fairvolt compare"""

import argparse
import sys
from pathlib import Path

from fairvolt.cli.process_options import add_parts_option, add_study_options, chosen_scenario
from fairvolt.memory import keep_heap_on_huge_pages, rare_collections


def configure(parser: argparse.ArgumentParser) -> None:
    add_study_options(parser, usual_rules="none, power_factor, ieee1547, local, ratio, the default rule, and central")
    parser.add_argument(
        "--out",
        type=Path,
        default=Path("out/compare"),
        metavar="DIR",
        help="for the table, the plot and a light record of each rule (default: out/compare)",
    )
    add_parts_option(parser)


@rare_collections()
def main(args: argparse.Namespace) -> int:
    from fairvolt.launch.compare.page import PAGE, TABLE
    from fairvolt.launch.compare.run import USUAL_RULES, compare
    from fairvolt.launch.compare.table import table_text

    if args.owns_process:
        keep_heap_on_huge_pages()
    scenario = chosen_scenario(args)
    size = f"{len(scenario.devices):,} devices for {scenario.duration_s:g} s"
    print(f"Simulating {size} under each rule...", file=sys.stderr)
    summaries = compare(scenario, args.out, args.rules or USUAL_RULES, None, args.jobs, args.setup, args.parts)
    print(table_text(summaries))
    print(f"\nWrote {args.out / PAGE} and {args.out / TABLE}")
    return 0
