import argparse
import shlex
import sys
from pathlib import Path

from fairvolt.cli.process_options import add_cluster_options, add_record_options, chosen_scenario
from fairvolt.errors import CutShort


def configure(parser: argparse.ArgumentParser) -> None:
    add_cluster_options(parser)
    parser.add_argument(
        "--out",
        type=Path,
        default=Path("out"),
        metavar="DIR",
        help="the folder for the record; replaces an earlier one, unless that is a rolling record (default: out)",
    )
    add_record_options(parser)
    parser.add_argument("--port", type=int, default=0, help="of the dashboard, on loopback (default: any free one)")
    # These two are for scripts, and off because a person wants to watch the run. They only change what is shown, so no
    # gain was measured and they have no journal entry.
    parser.add_argument("--no-dashboard", action="store_true")
    parser.add_argument("--quiet", action="store_true", help="print only trouble and the audit")


def main(args: argparse.Namespace) -> int:
    from fairvolt.audit.results.summary import exit_code, print_table
    from fairvolt.cluster.launcher.run import Options, run

    port = None if args.no_dashboard else args.port
    scenario = chosen_scenario(args)
    options = Options(args.control, args.hosts, args.grids, port, args.quiet, args.record, args.record_gb)
    advice = f"`fairvolt check {shlex.quote(str(args.out))}` audits what was recorded."
    try:
        summary = run(scenario, args.out, options, print_table)
    except CutShort as error:
        raise CutShort(f"{error}. {advice}") from error
    except KeyboardInterrupt:
        print(f"fairvolt: interrupted. {advice}", file=sys.stderr)
        raise
    return exit_code(summary)
