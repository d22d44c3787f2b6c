"""fairvolt handover"""

import argparse
import sys
import time

from fairvolt.errors import InputError
from fairvolt.operator.commands import EXIT_CODES, add_cluster_option, check_timeout, cluster_folder, harmless
from fairvolt.wire.addresses import address_text


def configure(parser: argparse.ArgumentParser) -> None:
    add_cluster_option(parser)
    parser.add_argument("--timeout", type=float, default=30, metavar="S", help="keep trying this long (default: 30)")
    # Saves a restart by hand on every machine. Off because `handover` used only to look, and a script may
    # restart them in its own order. Use it once the folder is copied. journal/decisions/one-cell-hands-over.md
    parser.add_argument(
        "--restart", action="store_true", help="first have each machine begin again on its copy of this folder, in turn"
    )
    parser.epilog = "Exit status: 0 done, 2 bad input, 3 not done yet, repeat it."


def main(args: argparse.Namespace) -> int:
    from fairvolt.operator.handover import Handover, Unfinished
    from fairvolt.wire.last_edition import KEPT

    check_timeout(args)
    if (args.cluster / KEPT).is_dir():
        raise InputError(
            f"{args.cluster}: `fairvolt prepare` is at work there, or was cut short; first see that through"
        )
    addresses = (folder := cluster_folder(args)).addresses()
    if not addresses.grids:
        raise InputError(f"{args.cluster}: agents need no handover; each takes up its file when it is restarted")
    try:
        handover, deadline_s = Handover(folder), time.monotonic() + args.timeout
        handover.let_other_cells_go_on()
        for problem in handover.restart_in_turn(deadline_s) if args.restart else ():
            print(harmless(problem), file=sys.stderr)
        handover.carry_out(deadline_s)
    except Unfinished as unfinished:
        print(
            *map(harmless, unfinished.args),
            "Not done yet. Switch nothing off, and repeat this.",
            sep="\n",
            file=sys.stderr,
        )
        return EXIT_CODES["retry"]
    where = " that it concerns" * bool(handover.left_alone)
    print(f"Every machine{where} runs on edition {handover.plan['edition']}.")
    for host in handover.drained:
        print(harmless(f"Host {host}, at {address_text(addresses.hosts[host])}, may be switched off."))
    return 0
