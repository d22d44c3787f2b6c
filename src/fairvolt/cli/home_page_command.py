"""fairvolt home-page"""

import argparse
import time
from contextlib import closing
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.operator.commands import add_cluster_option, cluster_folder

_LOOK_S = 0.2


def configure(parser: argparse.ArgumentParser) -> None:
    add_cluster_option(parser)
    add = parser.add_argument
    add("--key", type=Path, required=True, metavar="FILE", help="a personal key that may `opt-out` and `resume`")
    add("--port", type=int, default=8470, help="on loopback (default: %(default)s)")
    add("--record", type=Path, metavar="DIR", help="for hosts: the grid's --out folder, which has the accounts")


def main(args: argparse.Namespace) -> int:
    from fairvolt.home_page.server import HomeServer
    from fairvolt.operator.signing import require_scope, signer_for
    from fairvolt.wire.service import Stop

    folder, stop = cluster_folder(args), Stop()
    if not (signer := signer_for(folder, args.key)[0]).badge:
        raise InputError("--key: a public page must not hold operator-key. Give it a personal key of its own")
    for verb in ("opt-out", "resume"):
        require_scope(signer, verb, {})
    if args.record and not args.record.is_dir():
        raise InputError(f"--record: there is no folder {args.record}")
    with closing(HomeServer(folder, args.key, args.port, args.record)) as server:
        print(f"Homes' pages: {server.address}  Ctrl-C ends them, and leaves the fleet running.", flush=True)
        while not stop.asked:
            time.sleep(_LOOK_S)
    return 0
