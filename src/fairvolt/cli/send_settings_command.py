"""fairvolt send-settings"""

import argparse
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.operator import commands
from fairvolt.operator.log import Json


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("devices", nargs="*", metavar="DEVICE", help="default: every box")
    commands.add_common_options(parser, changes=False, timeout_s=120)
    parser.add_argument("--key", type=Path, metavar="FILE", help="to sign with (default: operator-key in the cluster)")
    # For a folder from a backup, once the later one is lost for good. Off because it undoes what that one had sent.
    # No gain was measured. journal/decisions/settings-that-travel.md
    parser.add_argument("--overrule", action="store_true", help="also replace editions that this folder does not know")


def main(args: argparse.Namespace) -> int:
    from fairvolt.operator.sending_settings import Sending, wanted_by

    folder, client = commands.cluster_folder(args), commands.connect(args)
    if not client.has_agents:
        raise InputError(f"{args.cluster}: is a cluster of hosts, whose settings `fairvolt handover` sees into force")
    machines, places = folder.machines(), folder.placement()
    if unknown := [name for name in args.devices if name not in places]:
        raise InputError(f"there is no box {unknown[0]!r}")
    wanted = {name: wanted_by(folder, machines[places[name]].number) for name in args.devices or client.names()}
    sending = Sending(client, folder.authority(args.key), wanted, None if args.overrule else folder.plan()["editions"])
    with commands.sending("Repeat the command"):
        return commands.show(args, sending.answers(args.timeout), _describe)


def _describe(answer: Json) -> str:
    if answer["status"] == "acknowledged":
        return f"{'now runs' if answer['was_sent'] else 'runs'} on edition {answer['edition']}"
    return f"{'refused' if answer['status'] == 'refused' else 'not confirmed'}: {answer['reason']}"
