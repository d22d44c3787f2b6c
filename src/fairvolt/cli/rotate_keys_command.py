"""fairvolt rotate-keys"""

import argparse

from fairvolt.operator import key_commands
from fairvolt.operator.commands import sending


def configure(parser: argparse.ArgumentParser) -> None:
    key_commands.add_options(parser, waits=True)


def main(args: argparse.Namespace) -> int:
    deadline_s = key_commands.deadline_s(args)
    with key_commands.keeper(args) as keeper, sending("Repeat it"):
        behind = keeper.rotate()
        spread = keeper.spread(deadline_s)
    code = key_commands.report(args, spread, "the folder has new tokens, and all others are void")
    if behind:
        print(f"  These keep their earlier keys: {key_commands.listed(args, behind)}")
        print("  Repeat this once they answer, or revoke those that are gone for good.")
        return key_commands.NOT_DONE
    print("  Every machine has a new key, and its earlier ones are void.")
    return code
