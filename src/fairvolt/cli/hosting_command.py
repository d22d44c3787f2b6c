"""fairvolt hosting"""

import argparse
import sys
from pathlib import Path

from fairvolt.cli.process_options import add_scenario_options, chosen_scenario


def configure(parser: argparse.ArgumentParser) -> None:
    add_scenario_options(parser, usual_regulators="each rule with both")
    add = parser.add_argument
    add(
        "--out", type=Path, default=Path("out/hosting"), metavar="DIR", help="for table and plot (default: %(default)s)"
    )
    add(
        "--rules",
        type=lambda text: [name.strip() for name in text.split(",")],
        metavar="A,B",
        help="any that --control takes (default: none, ieee1547, local, the default rule)",
    )
    add("--curtailed", type=float, default=0.02, metavar="SHARE", help="the most of the sun (default: %(default)s)")
    add("--loading", type=float, default=1.0, metavar="MULTIPLE", help="the most of a rating (default: %(default)s)")
    add("--grow", metavar="PATTERN", help="the names of the solar that grows (default: all but the feeder's own)")
    add("--master", type=Path, metavar="FILE", help="the feeder's OpenDSS master file, if it has moved")
    add("--jobs", type=int, metavar="N", help="cores to fill (default: all)")


def main(args: argparse.Namespace) -> int:
    from fairvolt import files
    from fairvolt.launch.hosting.page import PAGE, TABLE, write_hosting
    from fairvolt.launch.hosting.run import USUAL_RULES, Limits, hosting
    from fairvolt.launch.hosting.table import table_text

    limits, scenario = Limits(args.curtailed, args.loading), chosen_scenario(args)
    with files.Claim(args.out, (PAGE, TABLE)) as claim:
        print(f"Simulating {scenario.duration_s:g} s at about 16 sizes under each rule...", file=sys.stderr)
        study = hosting(scenario, args.rules or USUAL_RULES, limits, args.grow, args.regulators, args.jobs, args.master)
        print(table_text(study))
        with claim.replacing() as draft:
            write_hosting(study, draft)
    print(f"\nWrote {args.out / PAGE} and {args.out / TABLE}")
    return 0
