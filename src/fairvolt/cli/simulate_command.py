"""fairvolt simulate"""

import argparse
from contextlib import nullcontext
from pathlib import Path

from fairvolt.cli.process_options import add_control_option, add_parts_option, add_scenario_options, chosen_scenario
from fairvolt.memory import keep_heap_on_huge_pages, lasting_imports, rare_collections


def configure(parser: argparse.ArgumentParser) -> None:
    add_scenario_options(parser)
    add_control_option(parser)
    parser.add_argument(
        "--out",
        type=Path,
        required=True,
        metavar="DIR",
        help="the folder for the record; replaces an earlier one, unless that is a rolling record",
    )
    parser.add_argument(
        "--hosts", type=int, default=3, metavar="N", help="simulated hosts, with a disk each (default: 3)"
    )
    parser.add_argument("--jobs", type=int, metavar="N", help="cores to use (default: all)")
    # `light` saves 87% of the space, and about 2 s of 28. Off for short runs because `check` can then only repeat the
    # run's verdict. Use it when disk is short. journal/decisions/record-layout.md
    parser.add_argument(
        "--record",
        choices=("full", "light"),
        help="light keeps one tick a second; the audit still sees every tick (default: light for over an hour)",
    )
    add_parts_option(parser)


@rare_collections()
def main(args: argparse.Namespace) -> int:
    with lasting_imports() if args.owns_process else nullcontext():  # a user's rule is imported later
        from fairvolt.audit.results.summary import exit_code, print_table
        from fairvolt.simulation.simulate import simulate

    if args.owns_process:
        keep_heap_on_huge_pages()
    scenario = chosen_scenario(args)
    summary = simulate(scenario, args.out, args.control, None, args.hosts, args.jobs, args.record, parts=args.parts)
    print_table(summary)
    return exit_code(summary)
