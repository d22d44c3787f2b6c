import argparse
import re

from fairvolt.errors import InputError


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("dir", metavar="DIR", help="the record of a run")
    parser.add_argument("--jobs", type=int, metavar="N", help="processes to use (default: one for each core)")
    when = parser.add_argument_group("for a rolling record (default: all its time)").add_mutually_exclusive_group()
    when.add_argument("--month", metavar="YYYY-MM", help="only this month")
    when.add_argument("--hours", type=float, metavar="H", help="only the last hours")
    parser.epilog = (
        "Exits with 0 if no promise is broken, 1 if one is, 2 if one is unproven or the record is unreadable, "
        "and 3 if the audit itself was cut short."
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.audit.check import check
    from fairvolt.audit.results.summary import exit_code, print_table
    from fairvolt.audit.rolling.so_far import Scope, verdict_so_far
    from fairvolt.record.read import Record

    record = Record(args.dir)
    scope = Scope(args.month, args.hours)
    if scope != Scope() and not record.rolls:
        raise InputError(f"{args.dir}: --month and --hours are for a record that rolls")
    if scope.month is not None and not re.fullmatch(r"[0-9]{4}-[0-9]{2}", scope.month):
        raise InputError(f"--month: write it as 2031-07, not {scope.month!r}")
    if scope.hours is not None and not 0 < scope.hours <= 1e6:
        raise InputError(f"--hours: must be over 0 and at most 1,000,000, not {scope.hours:g}")
    with record.lock(), record.progress("Auditing"):
        summary = check(args.dir, args.jobs) if scope == Scope() else verdict_so_far(record, args.jobs, scope)[0]
    print_table(summary)
    return exit_code(summary)
