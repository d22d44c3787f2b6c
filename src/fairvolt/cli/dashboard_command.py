"""fairvolt dashboard"""

import argparse
import sys
import time
from contextlib import closing
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.operator.commands import add_cluster_option, add_token_option, cluster_folder

_EVERY_S = 2.0


def configure(parser: argparse.ArgumentParser) -> None:
    add_cluster_option(parser)
    add_token_option(parser)
    parser.add_argument("--key", type=Path, metavar="FILE", help="your personal key, to pause and resume from the page")
    parser.add_argument("--port", type=int, default=0, help="on loopback (default: any free one)")


def main(args: argparse.Namespace) -> int:
    from fairvolt.operator.zones import fleet_standing
    from fairvolt.web.control_room import ControlRoom
    from fairvolt.web.fleet import FleetDashboard
    from fairvolt.wire.service import Stop

    folder, stop = cluster_folder(args), Stop()
    problem: str | None = None  # until the folder has been read once
    room = ControlRoom(folder, args.token, args.key)
    with closing(FleetDashboard(folder.plan(), args.port, room)) as dashboard:
        print(f"Dashboard: {dashboard.url}  Ctrl-C ends it, and leaves the fleet running.", flush=True)
        while not stop.asked:
            try:
                asked_s, standing = time.monotonic(), fleet_standing(folder, _EVERY_S, room.token, may_wait=False)
                dashboard.show(standing, folder.plan(), time.monotonic() - asked_s)
                problem = ""
            except InputError as error:  # as while `prepare` replaces the files. The rows turn stale if it lasts
                if problem is None:
                    raise
                if problem != (problem := str(error)):
                    print(f"warning: {problem}", file=sys.stderr)
            time.sleep(_EVERY_S)
    return 0
