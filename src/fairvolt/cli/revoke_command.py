"""fairvolt revoke"""

import argparse

from fairvolt.errors import InputError
from fairvolt.operator import key_commands
from fairvolt.operator.commands import cluster_folder, harmless, sending


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("names", nargs="+", metavar="NAME", help="a box's device, a machine as in host-3, or a token")
    key_commands.add_options(parser, waits=True)


def main(args: argparse.Namespace) -> int:
    from fairvolt.keys.badge import FIRST_PERSON, person
    from fairvolt.keys.store import USUAL_TOKENS

    folder, deadline_s, holders = cluster_folder(args), key_commands.deadline_s(args), []
    others = {name: basis["id"] for name, basis in folder.plan().get("bases", {}).items()}  # left-out boxes too
    others |= {name: person(name) for name in (*USUAL_TOKENS, *folder.keys.token_names())}
    for name in args.names:
        if not ((machine := key_commands.machine_named(folder, name)) or name in others):
            raise InputError(
                f"there is no machine or token {name!r}; `fairvolt keys` lists them. "
                "If a token's file has left the folder, first write it again with `fairvolt token`"
            )
        holders.append(machine.number if machine else others[name])
    with key_commands.keeper(args, holders) as keeper:
        keeper.revoke(holders)
        with sending("Repeat it"):
            code = key_commands.report(args, keeper.spread(deadline_s), harmless(f"revoked {', '.join(args.names)}"))
    if min(holders) < FIRST_PERSON:
        print("  Any state of a switch that only a revoked machine had signed is void. Check with `fairvolt status`.")
    if keeper.why_outdated:
        print(f"  Some machines were not told, and learn it from their peers, since {keeper.why_outdated}.")
    return code
