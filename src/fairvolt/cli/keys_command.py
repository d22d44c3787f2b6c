"""fairvolt keys"""

import argparse
import time
from pathlib import Path
from typing import TYPE_CHECKING

from fairvolt.errors import InputError
from fairvolt.operator import key_commands
from fairvolt.operator.commands import cluster_folder, cluster_path, code_of_whole, harmless
from fairvolt.wire.zones import read_zones

if TYPE_CHECKING:
    from fairvolt.keys.badge import Badge
    from fairvolt.keys.revocations import Revocations


def configure(parser: argparse.ArgumentParser) -> None:
    key_commands.add_options(parser)
    parser.epilog = "Exit status: 0 if every machine that is not revoked has the latest revocations, and otherwise 3."


def main(args: argparse.Namespace) -> int:
    code = 0
    with key_commands.keeper(args) as keeper:
        for machine, label in key_commands.labels(cluster_folder(args)).items():
            state = keeper.states[machine]
            if state["status"] == "heard":
                lags = keeper.lacks_revocations(machine)
                said = f"key {_since(state['saved_serial'])}" + "; lacks the latest revocations" * lags
            elif keeper.is_in_doubt(machine):
                said, lags = "no answer, and this folder missed a rotation that does not say if it was revoked", True
            elif keeper.is_revoked(machine):
                said, lags = "revoked", False
            elif machine in keeper.absent:
                said, lags = "not yet installed", False
            elif machine in keeper.gone:
                said, lags = "drained; its key counts until you revoke it", False
            elif keeper.shows_void_credential(machine):
                said, lags = f"shut out, since its credential is void: {key_commands.LET_IN}", True
            else:
                said, lags = state.get("reason", "no answer"), True
            print(harmless(f"{label}: {said}"))
            code = max(code, key_commands.NOT_DONE * lags)
        for name in keeper.store.token_names():
            try:
                said = _standing(keeper.token(name), keeper.revocations, cluster_path(args))
            except InputError as error:
                said = str(error)
            print(harmless(f"{name}: {said}"))
        key_commands.name_perhaps_replaced(args, keeper)
    return code_of_whole(keeper.why_outdated or keeper.why_plan_is_outdated, code)


def _standing(token: "Badge", revocations: "Revocations", folder: Path) -> str:
    from fairvolt.keys.badge import Right

    if token.scope and not revocations.voids(token):
        zones = [name for name, zone in read_zones(folder).items() if zone.number in token.scope.zones]
        where = ", ".join(zones) if token.scope.zones else "every zone"
        return f"personal key {_since(token.serial)}, for {', '.join(token.scope.verb_names)} in {where}"
    if not revocations.voids(token):
        return "read-only " * (token.right == Right.READ) + f"token {_since(token.serial)}"
    if token.holder in revocations.exceptions:
        return "revoked"
    return "its file here is void, but another folder may have renewed it"  # a rotation names nobody


def _since(serial: int) -> str:
    from fairvolt.keys.revocations import FIRST_SERIAL

    return "as prepared" if serial == FIRST_SERIAL else time.strftime("of %Y-%m-%d %H:%M UTC", time.gmtime(serial))
