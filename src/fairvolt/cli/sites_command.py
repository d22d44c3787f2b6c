"""fairvolt sites"""

import argparse

from fairvolt import files
from fairvolt.cli.year_options import add_year_options, chosen_weather
from fairvolt.launch.sites.page import FILES, LIST, PAGE, SCENARIO, conclusion, notes, table, write_sites
from fairvolt.launch.sites.study import USUAL_DAYS, USUAL_DRAWS, Question, sites
from fairvolt.launch.study_files import text_table
from fairvolt.memory import rare_collections
from fairvolt.scenario.load import load_scenario


def configure(parser: argparse.ArgumentParser) -> None:
    add_year_options(parser, "out/sites")
    add = parser.add_argument
    add("--boxes", type=int, required=True, metavar="N", help="how many boxes to place")
    add("--range-m", type=float, metavar="M", help="how far a radio reaches (default: the scenario's, or 1500)")
    add("--homes-only", action="store_true", help="no regulator or capacitor can get a box")
    add("--days", type=int, default=USUAL_DAYS, metavar="N", help="days of the year to sample (default: %(default)s)")
    add("--draws", type=int, default=USUAL_DRAWS, metavar="N", help="random choices to beat (default: %(default)s)")


@rare_collections()
def main(args: argparse.Namespace) -> int:
    question = Question(args.boxes, args.range_m, args.days, args.draws, args.homes_only)
    scenario = load_scenario(args.scenario)
    weather = chosen_weather(scenario, args)
    with files.Claim(args.out, FILES) as claim:
        study = sites(scenario, weather, question, args.jobs, args.out)
        write_sites(study, claim)
    print(conclusion(study), text_table(*table(study)), "\n".join(notes(study)), sep="\n\n")
    print(f"\nWrote {args.out / PAGE}, the list {args.out / LIST}, and {args.out / SCENARIO} with those boxes")
    return 0
