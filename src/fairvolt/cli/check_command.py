import argparse


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("dir", metavar="DIR", help="the record of a run")
    parser.add_argument("--jobs", type=int, metavar="N", help="processes to use (default: one for each core)")
    parser.epilog = (
        "Exits with 0 if no promise is broken, 1 if one is, 2 if the record is unreadable or incomplete, "
        "and 3 if the audit itself was cut short."
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.audit.check import check
    from fairvolt.audit.summary import exit_code, print_table
    from fairvolt.record.read import Record

    record = Record(args.dir)
    with record.lock(), record.progress("Auditing"):
        summary = check(args.dir, args.jobs)
    print_table(summary)
    return exit_code(summary)
