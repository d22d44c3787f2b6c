import argparse
import json
import os
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from fairvolt.cli.process_options import add_control_option
from fairvolt.control.rules import find_rule
from fairvolt.errors import InputError
from fairvolt.launch.bench.cases import ABOUT_S, CASES, Bench
from fairvolt.launch.bench.figures import figures
from fairvolt.launch.bench.harness import AUDIT, Row
from fairvolt.progress import duration
from fairvolt.scenario.limits import MAX_DEVICES
from fairvolt.workers import job_count

_ON_A_FEEDER = {"day": 400, "hosting": 150, "invcontrol": 30}  # about so many seconds, on a small one
_ONLY_BY_NAME = "utility"


def configure(parser: argparse.ArgumentParser) -> None:
    names = (
        f"{', '.join(CASES)} (default: all but {_ONLY_BY_NAME}, half an hour); with --feeder {', '.join(_ON_A_FEEDER)}"
    )
    parser.add_argument("cases", nargs="*", metavar="CASE", help=names)
    parser.add_argument(
        "--feeder", type=Path, metavar="DIR", help="a folder from `fairvolt import`, for the cases on it"
    )
    parser.add_argument("--devices", type=int, metavar="N", help="the fleet of the cases that run `noon`")
    add_control_option(parser)
    # Tries the harness quickly: use it for that alone. Off because its figures are not the benchmark's. No gain was
    # measured, and it has no journal entry.
    parser.add_argument(
        "--shrink", type=float, default=1, metavar="N", help="a trial, with fleets and time divided by N"
    )
    parser.add_argument(
        "--logs", type=Path, metavar="DIR", help="run nothing; print the figures in a finished run's logs"
    )


def main(args: argparse.Namespace) -> int:
    if args.logs:
        print(json.dumps(figures(args.logs), indent=2))
        return 0
    about_s = ABOUT_S | _ON_A_FEEDER
    if unknown := set(args.cases) - set(about_s):
        raise InputError(f"there is no case {min(unknown)!r}; choose from {', '.join(about_s)}")
    if not args.feeder and (needy := set(args.cases) & set(_ON_A_FEEDER)):
        raise InputError(f"the case {min(needy)!r} needs --feeder, a folder from `fairvolt import`")
    if args.devices is not None and not 12 <= args.devices <= MAX_DEVICES:
        raise InputError(f"--devices must be from 12 to {MAX_DEVICES:,}, not {args.devices:,}")
    if not 1 <= args.shrink <= 1000:
        raise InputError(f"--shrink must be from 1 to 1000, not {args.shrink:g}")
    find_rule(args.control)
    print(f"{job_count(None)} cores, load {os.getloadavg()[0]:.1f} at the start, {args.control} rule")
    print(f"{'':<54}{'measured':<46}target")
    broken = False
    wanted = args.cases or (_ON_A_FEEDER if args.feeder else CASES.keys() - {_ONLY_BY_NAME})
    chosen, as_stated = [name for name in about_s if name in wanted], args.shrink == 1 and not args.devices
    for at, name in enumerate(chosen):
        left_s = sum(about_s[later] for later in chosen[at:]) / args.shrink
        print(f"Case {at + 1} of {len(chosen)}, {name}: about {duration(left_s)} left", file=sys.stderr)
        with tempfile.TemporaryDirectory(prefix="fairvolt-bench-") as folder:
            for row in _rows(name, Path(folder), args):
                judged = row.met is not None and (as_stated or row.what == AUDIT)
                verdict = f"{row.target}: {'met' if row.met else 'MISSED'}" if judged else ""
                print(f"{row.what:<53} {row.measured:<45} {verdict}".rstrip(), flush=True)
                broken |= row.what == AUDIT and not row.met
    return int(broken)


def _rows(name: str, folder: Path, args: argparse.Namespace) -> Iterator[Row]:
    if name in CASES:
        return CASES[name](Bench(folder, args.control, args.shrink, args.devices))
    from fairvolt.launch.bench.feeder_cases import FeederBench

    return getattr(FeederBench(folder, args.control, args.feeder, args.shrink), name)()
