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
    """At the end it names the devices for which the command is not done."""
    from fairvolt.host.api_messages import ENGAGE_PATH
    from fairvolt.operator.client import CONCURRENT_REQUESTS, insist
    from fairvolt.operator.probe_turns import Reach, Turns, Wires, in_turns

    commands.require_all_alone(args)
    client, request_id, missed = commands.connect(args), secrets.token_hex(8), []
    if not client.has_agents:
        raise InputError(f"{args.cluster}: is a cluster of hosts; only agents are engaged and released")
    rows = [{"device": name} for name in client.names()] if args.all else commands.read_rows(args)
    is_probe, by_name = path == ENGAGE_PATH, {row["device"]: row for row in rows}
    if is_probe and (absent := next(filter(client.is_absent, by_name), None)):
        raise InputError(f"{absent!r}: is not listed as installed; first run `fairvolt install` for it")

    wires = Wires()

    def ask(row: Json) -> Json:
        message = {"id": request_id, **row, **fields}
        # An agent that is down must not hold up those whose turn comes after it. A release is tried whatever its state.
        answer = insist(lambda: client.status(row["device"]), time.monotonic() + _REACH_S * is_probe)
        if "status" not in answer or not is_probe:
            message |= {"seen_version": answer["version"]} if "version" in answer else {}
            with wires.probing(is_alone=is_probe and not at_once and bool(answer.get("moved_switches"))):
                answer = insist(lambda: client.call_host(row["device"], path, message), time.monotonic() + args.timeout)
        if answer["status"] != "acknowledged":
            missed.append(row["device"])
        return answer

    with commands.sending("Repeat the command"):
        if is_probe and not at_once:
            known = commands.cluster_folder(args).plan().get("probe_reaches", {})  # a folder of 0.3.0 has none
            turns = Turns({name: Reach(*reach) for name, reach in known.items()}, by_name)
            answers = in_turns(turns, lambda name: ask(by_name[name]), CONCURRENT_REQUESTS)
            code = commands.show(args, answers, _describe)
        else:
            code = commands.report(args, rows, ask, _describe, at_once)
        if missed:
            print(f"{len(missed)} of {len(rows)} {undone}: {', '.join(map(repr, sorted(missed)))}", file=sys.stderr)
    return commands.code_of_whole(client.why_not_all(), code) if args.all else code


def _describe(answer: Json) -> str:
    if answer["status"] == "acknowledged":
        reversed_vars = answer["mode"] == "engaged" and answer["vars_reversed"]
        reason = f"; {answer['reason']}" if "reason" in answer else ""
        standby = f"; with no command it keeps {answer['standby']}" if "standby" in answer else ""
        return answer["mode"] + ", with the sign of its vars reversed" * reversed_vars + standby + reason
    return f"{'refused' if answer['status'] == 'refused' else 'not confirmed'}: {answer['reason']}"
