"""What `keys`, `token`, `revoke`, `reissue` and `rotate-keys` share."""

import argparse
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from fairvolt.operator.commands import EXIT_CODES, add_cluster_option, check_timeout, cluster_folder, harmless

if TYPE_CHECKING:
    from fairvolt.keys.machine import Machine
    from fairvolt.operator.keeping_keys import KeyKeeper, Spread
    from fairvolt.wire.folder import ClusterFolder

NOT_DONE = EXIT_CODES["retry"]
LET_IN = "`reissue --send` if it is surely yours, or else `revoke`"
_NAMES_SHOWN = 20


def add_options(parser: argparse.ArgumentParser, waits: bool = False) -> None:
    add_cluster_option(parser)
    parser.add_argument("--key", type=Path, metavar="FILE", help="to sign with (default: operator-key in the cluster)")
    if waits:
        parser.add_argument("--timeout", type=float, default=30, metavar="S", help="keep trying so long (default: 30)")
        parser.epilog = "Exit status: 0 done, 2 bad input, 3 not done everywhere, repeat it."


def deadline_s(args: argparse.Namespace) -> float:
    check_timeout(args)
    return time.monotonic() + args.timeout


@contextmanager
def keeper(args: argparse.Namespace, shunned: Sequence[int] = ()) -> Iterator["KeyKeeper"]:
    from fairvolt.keys.box_badges import BoxBadges
    from fairvolt.keys.store import TOKENS
    from fairvolt.operator.keeping_keys import KeyKeeper

    (folder := cluster_folder(args)).keys.require_own_keys()
    authority = folder.authority(args.key)
    with folder.keys.locked():
        yield (keeper := KeyKeeper(folder, authority, shunned))
        if keeper.machines[0].is_box and (folder.path / TOKENS).exists():  # whose holders lack the boxes' files
            BoxBadges(folder.keys).save(keeper.machines)


def labels(folder: "ClusterFolder") -> dict["Machine", str]:
    """A box goes by its device's name too."""
    machines = folder.machines()
    devices = {at: f" ({name})" for name, at in folder.placement().items()} if machines[0].is_box else {}
    return {machine: harmless(machine.name + devices.get(at, "")) for at, machine in enumerate(machines)}


def machine_named(folder: "ClusterFolder", name: str) -> "Machine | None":
    machines = folder.machines()
    devices = {device: machines[at] for device, at in folder.placement().items()} if machines[0].is_box else {}
    return (devices | {machine.name: machine for machine in machines}).get(name)


def listed(args: argparse.Namespace, machines: Sequence["Machine"]) -> str:
    names, rest = labels(cluster_folder(args)), len(machines) - _NAMES_SHOWN
    return ", ".join(names[machine] for machine in machines[:_NAMES_SHOWN]) + f" and {rest} more" * (rest > 0)


def name_perhaps_replaced(args: argparse.Namespace, keeper: "KeyKeeper") -> None:
    if machines := keeper.perhaps_replaced:
        print(f"  Revoked by 0.2.0, which does not say if another folder has reissued them: {listed(args, machines)}")
        print("  Before a rotation, start each one's replacement, or `fairvolt revoke` it again if it has none.")


def report(args: argparse.Namespace, spread: "Spread", what: str) -> int:
    if spread.is_acknowledged:
        print(f"acknowledged: {what}. That is on {spread.disks} machines' disks")
    elif spread.disks >= spread.needed and spread.short_cells:
        cells = " and ".join(f"cell {number}" for number in spread.short_cells)
        print(f"not acknowledged: too few machines of {cells} have it. The others obey it already. Repeat it")
    elif spread.disks >= spread.needed:
        print(
            f"not acknowledged: no neighbor can tell these, so repeat it once they answer: {listed(args, spread.apart)}"
        )
    else:
        print(f"not acknowledged: only {spread.disks} of the {spread.needed} disks that it needs hold it. Repeat it")
    if told_later := [machine for machine in spread.missed if machine not in spread.apart]:
        print(f"  No answer or a full disk, so they learn it from their peers: {listed(args, told_later)}")
    return 0 if spread.is_acknowledged else NOT_DONE
