"""fairvolt upgrade"""

import argparse
import importlib
from contextlib import suppress
from pathlib import Path

from fairvolt.errors import InputError

# Only the kernels of imported modules are compiled.
_WILL_RUN = "fairvolt.host.serve", "fairvolt.cluster.grid_process.serve", "fairvolt.audit.rolling.sealing"


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster", type=Path, metavar="CLUSTER", help="this machine's copy of the cluster's folder")
    parser.add_argument("--data", type=Path, metavar="DIR", help="a host's own --data (default: all in CLUSTER/data)")
    parser.epilog = (
        "Run it on each machine once its processes have stopped. It may be cut short, and repeated. "
        "A host that starts without it converts its own data, and commands later."
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.control.rules import find_rule
    from fairvolt.host.upgrade import hosts_data, upgrade_data
    from fairvolt.precompile import precompile
    from fairvolt.wire.folder import ClusterFolder

    if not (folder := ClusterFolder(args.cluster)).plan()["grids"]:
        raise InputError(f"{args.cluster}: has no hosts. A box converts its own data when it starts")
    folder.keys.require_own_keys()
    for host, data in hosts_data(folder, args.data).items():
        found = upgrade_data(folder, host, data)
        held = f"{found.records:,} copies of records and {found.facts:,} facts"
        print(f"host-{host}: {held}, {found.converted:,} rows converted")
        if not found.was_whole:
            print("  Its file was damaged and is set aside. The host gets what it lacks from the others.")
    for module in _WILL_RUN:
        importlib.import_module(module)
    with suppress(InputError):  # a grid process's machine need not have a user's own rule
        find_rule(folder.plan()["control"], folder.path)
    precompile()
    if not folder.public_key():
        print("This cluster takes no orders yet: see `fairvolt allow-orders --help`.")
    print("This machine is ready. Start its processes once those of the earlier release have stopped in its cell.")
    return 0
