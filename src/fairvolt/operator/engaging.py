"""What `engage` and `release` share."""

import argparse
import secrets
import sys
import time

from fairvolt.errors import InputError
from fairvolt.operator import commands
from fairvolt.operator.log import Json

_REACH_S = 5


def add_options(parser: argparse.ArgumentParser, timeout_s: int) -> None:
    commands.add_options(parser, "", changes=False, timeout_s=timeout_s)
    # Saves naming every agent: use it for a whole pilot. Off so that no real inverter is touched by a slip. No gain was
    # measured, and it has no journal entry.
    parser.add_argument("--all", action="store_true", help="every agent")


def ask_agents(args: argparse.Namespace, path: str, undone: str, at_once: int | None = None, **fields: bool) -> int:
    """Ends with the names of those for which it is not done."""
    from fairvolt.operator.client import insist

    commands.require_all_alone(args)
    client, request_id, missed = commands.connect(args), secrets.token_hex(8), []
    if not client.has_agents:
        raise InputError(f"{args.cluster}: is a cluster of hosts; only agents are engaged and released")
    rows = [{"device": name} for name in client.names()] if args.all else commands.read_rows(args)

    def ask(row: Json) -> Json:
        message = {"id": request_id, **row, **fields}
        # One that is down must not hold up those whose turn comes after it. A release is tried whatever its state.
        answer = insist(lambda: client.status(row["device"]), time.monotonic() + (_REACH_S if at_once else 0))
        if "status" not in answer or not at_once:
            message |= {"seen_version": answer["version"]} if "version" in answer else {}
            answer = insist(lambda: client.call_host(row["device"], path, message), time.monotonic() + args.timeout)
        if answer["status"] != "acknowledged":
            missed.append(row["device"])
        return answer

    with commands.sending("Repeat the command"):
        code = commands.report(args, rows, ask, _describe, at_once)
        if missed:
            print(f"{len(missed)} of {len(rows)} {undone}: {', '.join(map(repr, sorted(missed)))}", file=sys.stderr)
    return commands.code_of_whole(client.why_outdated, code) if args.all else code


def _describe(answer: Json) -> str:
    if answer["status"] == "acknowledged":
        reversed_vars = answer["mode"] == "engaged" and answer["vars_reversed"]
        reason = f"; {answer['reason']}" if "reason" in answer else ""
        standby = f"; with no command it keeps {answer['standby']}" if "standby" in answer else ""
        return answer["mode"] + ", with the sign of its vars reversed" * reversed_vars + standby + reason
    return f"{'refused' if answer['status'] == 'refused' else 'not confirmed'}: {answer['reason']}"
