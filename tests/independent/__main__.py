"""Repeats the whole independent check: `python -m tests.independent`. Exits with 1 if a promise is not kept."""

import argparse
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from multiprocessing import get_context
from pathlib import Path

from .agents.drills import agent_drills
from .aimed.drills import AIMED
from .compare import differences
from .drills import drills
from .judge import judge
from .runs import PILOTS, SIMULATED, USAGE, audit_of, examine
from .season.drills import SEASONS
from .territory.drills import TERRITORIES
from .verdicts import PROMISES, Verdicts

EVERYTHING = [*SIMULATED, *drills(0), *SEASONS, *TERRITORIES, *AIMED, *agent_drills(0), *PILOTS, *USAGE]
CORE = [  # the longest first
    *TERRITORIES,
    "agents-disks",
    "agents-orders",
    "third-in-the-field",
    *SEASONS,
    "disks",
    "twins",
    "commands-in-faults",
    "installations",
    "shared-machine-old",
    "api",
]


def report(name, verdicts, audit):
    states = {promise: verdicts.state(promise) for promise in PROMISES}
    notable = ", ".join(f"{each} {state}" for each, state in states.items() if state not in ("kept", "not exercised"))
    print(f"{name}: {notable or 'kept'}")
    print("    not exercised: " + ", ".join(each for each, state in states.items() if state == "not exercised"))
    figures = verdicts.most | verdicts.sums | verdicts.excused
    print("    " + ", ".join(f"{key} {value:,.6g}" for key, value in figures.items() if value))
    for reason in set(verdicts.unproven.values()):
        print(f"    UNPROVEN {reason}")
    for line in verdicts.breach_lines():
        print(f"    BREACH {line}")
    for line in differences(verdicts, audit) if audit else []:
        print(f"    DIFFERS {line}")
    sys.stdout.flush()


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.independent", description=__doc__)
    parser.add_argument("names", nargs="*", help=f"some of {', '.join(EVERYTHING)} (default: all)")
    parser.add_argument("--core", action="store_true", help="the main drills of faults, for 8 cores")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--control", help="the rule (default: the product's)")
    parser.add_argument("--record", type=Path, help="only judge this record")
    parser.add_argument("--keep", type=Path, help="a new folder for the records (default: a temporary one)")
    parser.add_argument("--jobs", type=int, default=3, help="simulations at once, beside the drills (default: 3)")
    parser.add_argument("--drills", type=int, default=5, help="drills at once (default: 5)")
    options, total, start_s = parser.parse_args(), Verdicts(), time.monotonic()
    if options.record:
        report(options.record, total.add(judge(options.record)), audit_of(options.record))
    else:
        names = [*CORE * options.core, *options.names] or EVERYTHING
        work = options.keep or Path(tempfile.mkdtemp())
        rule = ("--control", options.control) if options.control else ()
        virtual, real = (ProcessPoolExecutor(jobs, get_context("spawn")) for jobs in (options.jobs, options.drills))
        with virtual, real:
            runs = {
                (virtual if n in SIMULATED else real).submit(examine, n, work / n, options.seed, rule): n for n in names
            }
            for run in as_completed(runs):
                report(runs[run], *run.result())
                total.add(run.result()[0])
        if total.breaches or total.unproven or options.keep:
            print(f"The records are in {work}")
        else:
            shutil.rmtree(work)
    print(f"\nVerdicts, after {time.monotonic() - start_s:.0f} s")
    for promise in PROMISES:
        print(f"  {promise:12} {total.state(promise):14} {total.count(promise):>14,} cases")
    return int(bool(total.breaches or total.unproven))


if __name__ == "__main__":
    sys.exit(main())
