"""fairvolt year"""

import argparse
import sys

from fairvolt import files
from fairvolt.cli.year_options import add_year_options, chosen_weather
from fairvolt.launch.study_files import text_table
from fairvolt.launch.year.accuracy import TOLERANCE
from fairvolt.launch.year.alternatives import TITLES, USUAL, Alternative, alternatives
from fairvolt.launch.year.figures import PRICES, read_prices
from fairvolt.launch.year.page import FILES, PAGE, write_year
from fairvolt.launch.year.study import USUAL_DAYS, USUAL_SPEED, Effort, year
from fairvolt.launch.year.table import Result, conclusion, notes, table
from fairvolt.memory import rare_collections
from fairvolt.scenario.load import load_scenario


def configure(parser: argparse.ArgumentParser) -> None:
    add_year_options(parser, "out/year")
    add, usual = parser.add_argument, Effort()
    add("--rows", default=",".join(USUAL), metavar="A,B", help=f"of {', '.join(TITLES)} (default: the first four)")
    add("--price", nargs="+", action="extend", default=[], metavar="NAME=DOLLARS", help=f"of {', '.join(PRICES)}")
    add(
        "--days",
        type=int,
        metavar="N",
        help=f"days to sample (default: {usual.days}, and as many more as it takes to agree with unseen days "
        f"within {100 * TOLERANCE:g}%%)",
    )
    add(
        "--speed",
        type=float,
        metavar="N",
        help=f"how much faster than real the weather passes; 1 is exact (default: {usual.speed:g}, "
        f"or as much slower as it takes to agree with the exact check within {100 * TOLERANCE:g}%%)",
    )
    add(
        "--check-days",
        type=int,
        default=usual.checked_days,
        metavar="N",
        help="days to run exactly (default: %(default)s)",
    )


@rare_collections()
def main(args: argparse.Namespace) -> int:
    speed = USUAL_SPEED if args.speed is None else args.speed
    days = USUAL_DAYS if args.days is None else args.days
    effort = Effort(days, speed, args.check_days, may_slow=args.speed is None, may_add_days=args.days is None)
    prices = read_prices(args.price)
    scenario = load_scenario(args.scenario)
    weather = chosen_weather(scenario, args)
    with files.Claim(args.out, FILES) as claim:
        rows = alternatives(scenario, args.rows.replace(",", " ").split())
        study = year(scenario, rows, weather, effort, args.jobs, args.out, _tell_of_slowing, _tell_of_more_days)
        write_year(study, prices, claim)
    results = [Result(each, prices) for each in study.estimates]
    print(conclusion(results), text_table(*table(results)), "\n".join(notes(study, prices)), sep="\n\n")
    print(f"\nWrote {args.out / PAGE}, and CSV files beside it")
    return 0


def _tell_of_slowing(row: Alternative, speed: float) -> None:
    print(
        f'"{row.title}" may be over {TOLERANCE:.0%} off in faster weather, so its days run again at speed {speed:g}. '
        f"For the rough figures now, press Ctrl-C and add --speed {USUAL_SPEED:g} --days {USUAL_DAYS}.",
        file=sys.stderr,
    )


def _tell_of_more_days(days: int) -> None:
    print(f"Checking the figures on {days} days that they have not seen. --days leaves this out.", file=sys.stderr)
