"""fairvolt rotate-keys"""

import argparse
from contextlib import suppress

from fairvolt.errors import InputError
from fairvolt.operator import key_commands
from fairvolt.operator.commands import harmless, sending

_REPEAT = "  Repeat this once they answer, or revoke those that are gone for good."


def configure(parser: argparse.ArgumentParser) -> None:
    key_commands.add_options(parser, waits=True)


def main(args: argparse.Namespace) -> int:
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
