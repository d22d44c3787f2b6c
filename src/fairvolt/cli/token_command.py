"""fairvolt token"""

import argparse
import re

from fairvolt.errors import InputError
from fairvolt.operator import key_commands
from fairvolt.operator.commands import cluster_folder, harmless

_NAME = re.compile(r"[^\W_][\w.@-]{0,39}")
_TAKEN = re.compile(r"(host|grid|agent)-[0-9]+|operator-key")


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME", help="of its holder, for the machines' logs")
    # Off because most who get a token of their own operate the fleet. It is a right, so no gain was measured.
    # journal/decisions/one-stolen-box.md
    parser.add_argument("--read-only", action="store_true", help="it may change nothing")
    parser.add_argument("--at", metavar="MACHINE", help="only print a stand-in for it, which no other machine takes")
    key_commands.add_options(parser)


def main(args: argparse.Namespace) -> int:
    from fairvolt.keys.badge import Right
    from fairvolt.operator.stand_ins import stand_ins

    if not _NAME.fullmatch(args.name):
        raise InputError(f"{args.name!r}: a token's name is up to 40 letters and digits, and . _ - @ among them")
    if _TAKEN.fullmatch(args.name) or key_commands.machine_named(cluster_folder(args), args.name):
        raise InputError(f"{args.name!r}: is the name of a machine")
    if args.at is not None:
        if not (machine := key_commands.machine_named(folder := cluster_folder(args), args.at)):
            raise InputError(f"there is no machine {args.at!r}; `fairvolt keys` lists them")
        print(stand_ins(folder, folder.keys.token_path(args.name), [machine])[machine])
        return 0
    with key_commands.keeper(args) as keeper:
        keeper.issue_token(args.name, Right.READ if args.read_only or args.name == "reader" else Right.CHANGE)
    print(harmless(f"Wrote {keeper.store.token_path(args.name)}. Its holder gives that file as --token."))
    return 0
