"""fairvolt keys"""

import argparse
import time

from fairvolt.errors import InputError
from fairvolt.operator import key_commands
from fairvolt.operator.commands import cluster_folder, harmless


def configure(parser: argparse.ArgumentParser) -> None:
    key_commands.add_options(parser)
    parser.epilog = "Exit status: 0 if every machine that is not revoked has the latest revocations, and otherwise 3."


def main(args: argparse.Namespace) -> int:
    from fairvolt.keys.badge import Right

    code = 0
    with key_commands.keeper(args) as keeper:
        for machine, label in key_commands.labels(cluster_folder(args)).items():
            state = keeper.states[machine]
            if state["status"] == "heard":
                lags = keeper.lacks_revocations(machine)
                said = f"key {_since(state['saved_serial'])}" + "; lacks the latest revocations" * lags
            elif keeper.is_revoked(machine):
                said, lags = "revoked", False
            elif keeper.shows_void_credential(machine):
                said, lags = f"shut out, since its credential is void: {key_commands.LET_IN}", True
            else:
                said, lags = state.get("reason", "no answer"), True
            print(harmless(f"{label}: {said}"))
            code = max(code, key_commands.NOT_DONE * lags)
        for name in keeper.store.token_names():
            try:
                badge = keeper.token(name)
            except InputError as error:
                said = str(error)
            else:
                kind = "read-only token" if badge.right == Right.READ else "token"
                said = "revoked" if keeper.revocations.voids(badge) else f"{kind} {_since(badge.serial)}"
            print(harmless(f"{name}: {said}"))
    return code


def _since(serial: int) -> str:
    from fairvolt.keys.revocations import FIRST_SERIAL

    return "as prepared" if serial == FIRST_SERIAL else time.strftime("of %Y-%m-%d %H:%M UTC", time.gmtime(serial))
