"""fairvolt report"""

import argparse
from pathlib import Path


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("record", type=Path, metavar="DIR", help="the folder that run or simulate wrote")
    parser.add_argument("--out", type=Path, metavar="FILE", help="the HTML file to write (default: DIR/report.html)")
    parser.add_argument("--jobs", type=int, metavar="N", help="regions to read at once (default: one for each core)")
    parser.add_argument(
        "--until-s",
        type=float,
        metavar="S",
        help="for a rolling record: show the hour before this time (default: the last hour)",
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.web.report import write_report

    path = write_report(args.record, args.out, args.jobs, args.until_s)
    print(f"Wrote {path} ({path.stat().st_size / 1e6:.1f} MB). Open it in a browser; it needs no network.")
    return 0
