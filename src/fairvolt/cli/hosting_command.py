"""fairvolt hosting"""

import argparse
import sys
from pathlib import Path

from fairvolt.cli.process_options import add_study_options, chosen_scenario
from fairvolt.memory import keep_heap_on_huge_pages, rare_collections


def configure(parser: argparse.ArgumentParser) -> None:
    add_study_options(parser, usual_rules="none, power_factor, ieee1547, local, the default rule")
    add = parser.add_argument
    add("--out", type=Path, default=Path("out/hosting"), metavar="DIR", help="the output folder (default: %(default)s)")
    add("--cases", type=int, default=3, metavar="N", help="PV placements to try (default: %(default)s)")
    add("--curtailed", type=float, default=0.02, metavar="SHARE", help="most PV energy lost (default: %(default)s)")
    add(
        "--customer-loss",
        type=float,
        metavar="SHARE",
        help="the same for any one customer (default: 5 times --curtailed)",
    )
    add(
        "--time-out-s",
        type=float,
        default=30,
        metavar="S",
        help="most time out of band in ten minutes (default: %(default)s)",
    )
    add("--peak-pu", type=float, metavar="PU", help="the highest voltage (default: 0.05 above the band)")
    add(
        "--loading",
        type=float,
        default=1.0,
        metavar="MULTIPLE",
        help="highest loading, in ratings (default: %(default)s)",
    )
    add("--grow", metavar="PATTERN", help="the PV systems to scale (default: all but the feeder's own)")
    add("--master", type=Path, metavar="FILE", help="the feeder's OpenDSS master file, if it has moved")


@rare_collections()
def main(args: argparse.Namespace) -> int:
    from fairvolt import files
    from fairvolt.launch.hosting.limits import Limits
    from fairvolt.launch.hosting.page import FILES, PAGE, SCENARIOS, TABLE, write_hosting
    from fairvolt.launch.hosting.run import USUAL_RULES, hosting
    from fairvolt.launch.hosting.table import leading, table_text

    limits = Limits(args.curtailed, args.loading, args.customer_loss, args.time_out_s, args.peak_pu)
    if args.owns_process:
        keep_heap_on_huge_pages()
    scenario, rules = chosen_scenario(args), args.rules or USUAL_RULES
    with files.Claim(args.out, FILES) as claim:
        print("Simulating about 20 sizes for each row and case, each until it has settled...", file=sys.stderr)
        study = hosting(scenario, rules, limits, args.grow, args.setup, args.jobs, args.master, args.cases, args.out)
        print(table_text(study))
        write_hosting(study, claim)
    print(f"\nWrote {args.out / PAGE} and {args.out / TABLE}")
    if any(answer.kw for answer in leading(study)):
        print(f"The scenario of each row that takes solar is in {args.out / SCENARIOS}")
    return 0
