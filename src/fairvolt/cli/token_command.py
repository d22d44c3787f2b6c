"""fairvolt token"""

import argparse
import re

from fairvolt.errors import InputError
from fairvolt.keys.scope import ALL, MOST_ZONES, VERB_BITS, Scope
from fairvolt.operator import key_commands
from fairvolt.operator.commands import cluster_folder, harmless
from fairvolt.operator.order_commands import zone_names
from fairvolt.wire.zones import read_zones

_NAME = re.compile(r"[^\W_][\w.@-]{0,39}")
_TAKEN = re.compile(r"(host|grid|agent)-[0-9]+|operator-key")


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("name", metavar="NAME", help="of its holder, for the machines' logs")
    # Off because most who get a token of their own operate the fleet. It is a right, so no gain was measured.
    # journal/decisions/one-stolen-box.md
    parser.add_argument("--read-only", action="store_true", help="it may change nothing")
    verbs = ", ".join(VERB_BITS)
    parser.add_argument("--may", metavar="VERBS", help=f"make it a personal key, for `{ALL}` or some of: {verbs}")
    parser.add_argument(
        "--zone", action="append", type=str.strip, metavar="NAME", help="only there; repeat it for several"
    )
    parser.add_argument("--at", metavar="MACHINE", help="only print a signature of it, valid at that machine alone")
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
    scope = _scope(args)
    with key_commands.keeper(args) as keeper:
        keeper.issue_token(args.name, Right.READ if args.read_only or args.name == "reader" else Right.CHANGE, scope)
    option = "--key to give an order, and otherwise as --token" if args.may else "--token"
    print(harmless(f"Wrote {keeper.store.token_path(args.name)}. Its holder gives that file as {option}."))
    return 0


def _scope(args: argparse.Namespace) -> Scope | None:
    from fairvolt.keys.store import USUAL_TOKENS

    if args.may is None:
        if args.zone:
            raise InputError("--zone limits a personal key, so it needs --may")
        return None
    if args.read_only or args.name in USUAL_TOKENS:
        raise InputError("--may: a personal key is not read-only, and bears a name of its own")
    verbs = args.may.lower().replace("_", "-").replace(",", " ").split() or [""]
    if unknown := [verb for verb in verbs if verb not in (ALL, *VERB_BITS)]:
        raise InputError(f"--may: there is no verb {unknown[0]!r}. Give `{ALL}`, or some of {','.join(VERB_BITS)}")
    zones = read_zones(cluster_folder(args).path)
    if len(names := zone_names(args.zone, zones)) > MOST_ZONES:
        raise InputError(f"--zone: a key names at most {MOST_ZONES} zones. Without any, it has all")
    return Scope.of(verbs, (zones[name].number for name in names))
