"""fairvolt pilot"""

import argparse
from importlib.util import find_spec
from pathlib import Path

from fairvolt.cli.process_options import add_control_option
from fairvolt.errors import InputError

_USUAL = ("cloud", "noon", "cloud-faults", "noon-faults")
_CASES = (*_USUAL, "short")


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"{', '.join(_CASES)} (default: all but short)")
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="for the records")
    add_control_option(parser)
    parser.add_argument("--homes", type=int, default=24, metavar="N", help="4 agents for every 3 (default: 24)")
    parser.add_argument("--wake-s", type=float, default=0.1, metavar="S", help="how often agents wake (default: 0.1)")
    parser.add_argument("--jobs", type=int, metavar="N", help="cases at once (default: one for every 4 cores)")


def main(args: argparse.Namespace) -> int:
    if not all(find_spec(name) for name in ("pymodbus", "sunspec2", "opender", "opendssdirect")):
        raise InputError("the pilot needs more packages: pip install 'fairvolt[pilot]'")
    from fairvolt.audit.summary import exit_code, print_table
    from fairvolt.control.rules import find_rule
    from fairvolt.launch.pilot.study import study, table

    if unknown := [name for name in args.cases if name not in _CASES]:
        raise InputError(f"there is no case {unknown[0]!r}; choose from {', '.join(_CASES)}")
    if not 6 <= args.homes <= 48:
        raise InputError("--homes must be from 6 to 48")
    if not 0.1 <= args.wake_s <= 1:
        raise InputError("--wake-s must be from 0.1 to 1")
    find_rule(args.control)
    cases = [*dict.fromkeys(args.cases or _USUAL)]
    print(f"Piloting {', '.join(cases)} in real time; each takes up to 5 minutes", flush=True)
    results = study(cases, args.control, args.homes, args.out, args.jobs, args.wake_s)
    print("\n".join(table(results)), end="\n\n", flush=True)
    for result in results:
        print_table(result.agents)
    return max(exit_code(result.agents) or int(bool(result.faults)) for result in results)
