"""fairvolt reissue"""

import argparse

from fairvolt.errors import InputError
from fairvolt.operator import key_commands
from fairvolt.operator.commands import cluster_folder, harmless


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME", help="a box's device, or a machine as in host-3")
    # Spares a visit to a machine that was restored from before a rotation. Off because it trusts a void credential,
    # so use it only if that machine is surely yours. No gain was measured. journal/decisions/one-stolen-box.md
    parser.add_argument("--send", action="store_true", help="also hand it to that machine, unless that may be stolen")
    key_commands.add_options(parser)


def main(args: argparse.Namespace) -> int:
    if not (machine := key_commands.machine_named(cluster_folder(args), args.name)):
        raise InputError(f"there is no machine {args.name!r}; `fairvolt keys` lists them")
    with key_commands.keeper(args) as keeper:
        credential = keeper.reissue(machine)
        print(harmless(f"{keeper.store.credential_path(machine)} has a credential that counts."))
        if not args.send:
            print("Copy it to the machine, and start that. A replacement needs the next --generation.")
            return 0
        is_saved = keeper.send(machine, credential)
    print(f"{machine.name} has saved it." if is_saved else f"{machine.name} does not answer, or cannot save it.")
    return 0 if is_saved else key_commands.NOT_DONE
