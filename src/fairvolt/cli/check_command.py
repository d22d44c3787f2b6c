import argparse


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("dir", metavar="DIR", help="the record of a run")
    parser.add_argument("--jobs", type=int, metavar="N", help="processes to use (default: one for each core)")
    parser.epilog = (
        "Exits with 0 if no promise is broken, 1 if one is, and 2 if the record is unreadable or incomplete."
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.audit.check import check
    from fairvolt.audit.summary import exit_code, print_table
    from fairvolt.files import Lock

    with Lock(args.dir):
        summary = check(args.dir, args.jobs)
    print_table(summary)
    return exit_code(summary)
