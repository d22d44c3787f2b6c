"""fairvolt rotate-keys"""

import argparse
from contextlib import suppress

from fairvolt.errors import InputError
from fairvolt.operator import key_commands
from fairvolt.operator.commands import check_timeout, cluster_folder, harmless, sending

_REPEAT = "  Repeat this once they answer, or revoke those that are gone for good."


def configure(parser: argparse.ArgumentParser) -> None:
    key_commands.add_options(parser, waits=True)
    # Off because every machine must answer, and all who use the API then need new files. Use it if that key may have
    # leaked. journal/decisions/replaced-operator-key.md
    parser.add_argument("--replace-operator-key", action="store_true", help="also make a new operator-key")


def main(args: argparse.Namespace) -> int:
    return _replace_operator_key(args) if args.replace_operator_key else _rotate(args)


def _replace_operator_key(args: argparse.Namespace) -> int:
    from fairvolt.keys.store import AUTHORITY, LINEAGE
    from fairvolt.operator.replacing_key import appoint_next_key, retire_former_key
    from fairvolt.wire.folder import PRIVATE_KEY, PUBLIC_KEY

    check_timeout(args)
    folder = cluster_folder(args)
    with key_commands.keeper(args) as keeper:
        if keeper.why_outdated:
            raise InputError(f"{args.cluster}: {keeper.why_outdated}")
        unaware = appoint_next_key(folder, key_path := args.key or folder.path / PRIVATE_KEY, keeper)
    if not (code := key_commands.NOT_DONE if unaware else _rotate(args)):
        with key_commands.keeper(args) as keeper, sending("Repeat it"):
            unaware = retire_former_key(folder, keeper)
    if unaware:
        print(f"No answer, or a release that cannot change that key: {key_commands.listed(args, unaware)}\n{_REPEAT}")
    if code or unaware:
        print(f"not replaced: the earlier {PRIVATE_KEY} still counts. Repeat this with --replace-operator-key")
        return key_commands.NOT_DONE
    print(harmless(f"replaced: {key_path} is new, and no machine takes the earlier one. Back it up."))
    print(f"  With their new tokens, give all who use the API {AUTHORITY}, {PUBLIC_KEY} and {LINEAGE}.")
    print("  Earlier orders stay in force: check them with `fairvolt orders`.")
    return 0


def _rotate(args: argparse.Namespace) -> int:
    from fairvolt.operator.keeping_keys import TooFewAnswer

    deadline_s = key_commands.deadline_s(args)
    with key_commands.keeper(args) as keeper:
        if keeper.why_outdated:
            raise InputError(f"{args.cluster}: {keeper.why_outdated}")
        with sending("Repeat it"):
            try:
                behind = keeper.rotate()
            except TooFewAnswer as few:
                print("not rotated: too few machines answer to tell who has been revoked. Every key is as it was")
                print(f"  No answer, or a void credential: {key_commands.listed(args, few.silent)}")
                key_commands.name_perhaps_replaced(args, keeper)
                print(_REPEAT)
                return key_commands.NOT_DONE
            spread = keeper.spread(deadline_s)
    void = [*filter(keeper.shows_void_credential, behind)]
    spread = spread._replace(missed=[machine for machine in spread.missed if machine not in void])
    code = key_commands.report(args, spread, "the folder has new tokens, and all others are void")
    if left_out := [*filter(keeper.is_revoked, keeper.machines)]:
        print(f"  Revoked, so any replacement needs `reissue`: {key_commands.listed(args, left_out)}")
    for name in keeper.store.token_names():
        with suppress(InputError):
            if keeper.revocations.voids(keeper.token(name)):
                print(harmless(f"  The token of {name} stays void, until `fairvolt token {name}`."))
    if void:
        print(f"  These are shut out, since their credentials are void: {key_commands.listed(args, void)}")
        print(f"  For each, {key_commands.LET_IN}.")
    if silent := [machine for machine in behind if machine not in void]:
        print(f"  These keep their earlier keys: {key_commands.listed(args, silent)}")
        print(_REPEAT)
    if behind:
        return key_commands.NOT_DONE
    print("  Every machine that is not revoked has a new key, and its earlier ones are void.")
    return code
