import argparse
import json
import os
import sys
import tempfile
from pathlib import Path

from fairvolt.cli.process_options import add_control_option
from fairvolt.control.rules import find_rule
from fairvolt.errors import InputError
from fairvolt.launch.bench.cases import ABOUT_S, AUDIT, CASES, Bench
from fairvolt.launch.bench.figures import figures
from fairvolt.progress import duration
from fairvolt.workers import job_count


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"{', '.join(CASES)} (default: all, 25 minutes)")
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
    if unknown := set(args.cases) - set(CASES):
        raise InputError(f"there is no case {min(unknown)!r}; choose from {', '.join(CASES)}")
    if not 1 <= args.shrink <= 1000:
        raise InputError(f"--shrink must be from 1 to 1000, not {args.shrink:g}")
    find_rule(args.control)
    print(f"{job_count(None)} cores, load {os.getloadavg()[0]:.1f} at the start, {args.control} rule")
    print(f"{'':<54}{'measured':<46}target")
    broken = False
    chosen = [name for name in CASES if name in args.cases or not args.cases]
    for at, name in enumerate(chosen):
        case, left_s = CASES[name], sum(ABOUT_S[later] for later in chosen[at:]) / args.shrink
        print(f"Case {at + 1} of {len(chosen)}, {name}: about {duration(left_s)} left", file=sys.stderr)
        with tempfile.TemporaryDirectory(prefix="fairvolt-bench-") as folder:
            for row in case(Bench(Path(folder), args.control, args.shrink)):
                judged = row.met is not None and (args.shrink == 1 or row.what == AUDIT)
                verdict = f"{row.target}: {'met' if row.met else 'MISSED'}" if judged else ""
                print(f"{row.what:<53} {row.measured:<45} {verdict}".rstrip(), flush=True)
                broken |= row.what == AUDIT and not row.met
    return int(broken)
