"""fairvolt pilot"""

import argparse
import json
from importlib.util import find_spec
from pathlib import Path

from fairvolt.cli.channel_option import add_channel_option
from fairvolt.cli.process_options import add_control_option
from fairvolt.errors import InputError

_USUAL = (
    "cloud",
    "noon",
    "cloud-faults",
    "noon-faults",
    "noon-makes",
    "noon-silent",
    "cloud-programs",
    "noon-programs",
)
_CASES = (*_USUAL, "short")


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"{', '.join(_CASES)} (default: all but short)")
    what = parser.add_mutually_exclusive_group(required=True)
    what.add_argument("--out", type=Path, metavar="DIR", help="for the records")
    what.add_argument("--report", type=Path, nargs="+", metavar="LOG", help="run nothing: sum up these agents' logs")
    # For scripts; off because people read the default. It only changes what is printed, so no gain was measured and it
    # has no journal entry.
    parser.add_argument("--json", action="store_true", help="with --report: as JSON")
    parser.add_argument(
        "--scenario", metavar="DIR", help="run this scenario, with a box at each device that takes part"
    )
    add_control_option(parser)
    add_channel_option(parser)
    parser.add_argument(
        "--homes", type=int, default=24, metavar="N", help="from 6 to 48, with 4 agents for every 3 (default: 24)"
    )
    # Explained at AgentSettings.wake_s.
    parser.add_argument("--wake-s", type=float, default=0.1, metavar="S", help="how often agents wake (default: 0.1)")
    parser.add_argument("--jobs", type=int, metavar="N", help="cases at once (default: one for every 4 cores)")


def main(args: argparse.Namespace) -> int:
    from fairvolt.launch.pilot.log_report import read_logs, report_lines

    if sum(map(bool, (args.cases, args.scenario, args.report))) > 1:
        raise InputError("give cases, or --scenario, or --report")
    if args.json and not args.report:
        raise InputError("--json goes with --report; a run leaves summary.json and pilot.json in each record")
    if args.report:
        report = read_logs(args.report)
        print(json.dumps(report) if args.json else "\n".join(report_lines(report)))
        return 0
    if not all(find_spec(name) for name in ("pymodbus", "sunspec2", "opender", "opendssdirect")):
        raise InputError('the pilot needs more packages: in the checkout, run pip install ".[pilot]"')
    from fairvolt.audit.results.summary import print_table
    from fairvolt.control.rules import find_rule
    from fairvolt.launch.pilot.street import case, rehearsal, street
    from fairvolt.launch.pilot.study import exit_code, study, table
    from fairvolt.precompile import precompile
    from fairvolt.record.layout import PILOT_LOG
    from fairvolt.scenario.earshot import with_channel
    from fairvolt.scenario.load import load_scenario

    if unknown := [name for name in args.cases if name not in _CASES]:
        raise InputError(f"there is no case {unknown[0]!r}; choose from {', '.join(_CASES)}")
    if not 6 <= args.homes <= 48:
        raise InputError("--homes must be from 6 to 48")
    if not 0.1 <= args.wake_s <= 1:
        raise InputError("--wake-s must be from 0.1 to 1")
    find_rule(args.control)
    precompile(args.jobs)  # or the agents would, against their deadlines
    if args.scenario:
        (scenario := load_scenario(args.scenario)).require_end()
        cases = {"rehearsal": rehearsal(scenario)}
    else:
        feeder = street(args.out, args.homes)
        cases = {name: case(name, feeder) for name in args.cases or _USUAL}
    print(f"Piloting {', '.join(cases)} in real time; engaging takes up to 9 minutes, before the weather", flush=True)
    cases = {
        name: each._replace(scenario=with_channel(each.scenario, args.channel), wake_s=args.wake_s)
        for name, each in cases.items()
    }
    results = study(cases, args.control, args.out, args.jobs)
    print("\n".join(table(results)), end="\n\n", flush=True)
    for result in results:
        print_table(result.agents)
    if args.scenario:
        print("", *report_lines(read_logs([args.out / "rehearsal" / PILOT_LOG])), sep="\n")
    codes = set(map(exit_code, results))
    return 1 if 1 in codes else max(codes)
