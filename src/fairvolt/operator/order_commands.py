"""What `pause`, `resume`, `band`, `reserve`, `limit` and `opt-out` share: their options and their output."""

import argparse
import json
import re
import secrets
import sys
import time
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from fairvolt.errors import CutShort, InputError
from fairvolt.memory import rare_collections
from fairvolt.operator.commands import (
    EXIT_CODES,
    add_common_options,
    cluster_folder,
    code_of_whole,
    connect,
    harmless,
    sending,
)
from fairvolt.operator.log import Json
from fairvolt.scenario.zone_parts import parts_of
from fairvolt.wire.zones import Zone

if TYPE_CHECKING:
    from fairvolt.operator.client import Client
    from fairvolt.operator.giving import Giving
    from fairvolt.operator.limit_drafts import Period

_UNITS_S = {"s": 1, "sec": 1, "second": 1, "m": 60, "min": 60, "minute": 60, "h": 3600, "hour": 3600}
_UNITS_S |= {"d": 86_400, "day": 86_400}
_OPTIONS = {"for_s": "--for, in seconds", "band_pu": "the band", "soc": "the charge"}
_OPTIONS |= {"share": "the limit", "in_s": "the start, in seconds from now"}
_MOST_NAMED = 20
_LISTS = {
    "not_yet": "Not yet",
    "no_answer": "No answer, so they may lack it until they hear a machine that has it",
    "unreached": "MAY NEVER GET IT, since they refuse it or no neighbor can tell them",
    "may_hold_curve": "May still hold a standby curve",
    "ramping_down": "Still ramping to neutral",
    "winding_down": "Still winding their vars down, for up to 3 minutes",
    "cannot_limit": "Not limited, and `fairvolt status` of each says why",
    "not_stored": "Limited only while their boxes run, since their inverters do not store it",
    "held_lower": "Held at the lower limit that their inverters store",
    "cannot_save": "Neighbors that keep no copy, since their disks fail",
    "wrong_clock": "Their clocks differ from this one, so it may end early or late on",
}


def add_order_options(
    parser: argparse.ArgumentParser, is_resume: bool = False, needs_zone: bool = True, to_all: tuple[str, ...] = ()
) -> None:
    """`to_all` has other spellings of --all-zones."""
    where = parser.add_mutually_exclusive_group(required=True) if needs_zone else parser
    where.add_argument("--zone", action="append", type=str.strip, metavar="NAME", help="repeat it for several")
    if needs_zone:
        where.add_argument("--all-zones", *to_all, action="store_true", help="to every zone")
    if not is_resume:
        parser.add_argument("--for", dest="length", metavar="TIME", help="such as 90s, 20m, 4h or 2d (default: no end)")
        parser.add_argument("--id", metavar="ID", help="its name; a repeat with this id is the same order")
    parser.add_argument("--via", metavar="DEVICE", help="tell only this controller (default: all that answer)")
    parser.add_argument("--reason", default="", metavar="TEXT", help="for whoever finds it later")
    parser.add_argument(
        "--key", type=Path, metavar="FILE", help="your personal key (default: operator-key in the cluster)"
    )
    add_common_options(parser, changes=False)
    parser.set_defaults(length=None, id=None, all_zones=False)


def share(text: str) -> float:
    return float(text.strip().removesuffix("%")) / (100 if text.strip().endswith("%") else 1)


@rare_collections()  # the replies about a whole fleet are millions of objects
def order(args: argparse.Namespace, kind: str, period: "Period | None" = None, **terms: Any) -> int:
    from fairvolt.operator.giving import Giving
    from fairvolt.operator.ordering import give_all_by_hand
    from fairvolt.operator.signing import byline_fields, require_scope, signer_for

    fields = {"order": kind, "id": secrets.token_hex(4) if args.id is None else args.id, "via": args.via, **terms}
    fields = _checked(fields | {"for_s": None if args.length is None else seconds(args.length)})
    fields |= byline_fields(fields["id"], args.reason)
    zones = (folder := cluster_folder(args)).zones()
    signer, args.token = signer_for(folder, args.key, args.token)
    client = connect(args)
    names = [*zones] if args.all_zones else zone_names(args.zone, zones)
    for role in filter(fields.__contains__, ("member", "via")):
        device = fields[role]
        if client.is_contested(device) or not any(device in zone.ids for zone in zones.values()):
            device = fields[role] = add_installed(zones, device, client, args.timeout)
        home = next(name for name, zone in zones.items() if device in zone.ids)
        if (names := [home] if not names or (role == "member" and home in names) else names) != [home]:
            hint = ". It can pass an order on only to that part, so name each part in a command of its own"
            raise InputError(f"{device!r} is a device of zone {home!r}" + hint * (home in names))

    require_scope(signer, kind, {name: zones[name] for name in names})

    again = "Repeat the command" if kind == "resume" else f"Repeat it with --id {fields['id']}"
    if kind != "resume" and args.id is None:  # shown first, since a command that is killed can show nothing
        print(f"If this is cut short, repeat it with --id {fields['id']}", file=sys.stderr, flush=True)
    code, givings = 0, [Giving(fields | {"zone": name}, zones[name], signer, period=period) for name in names]
    with sending(again):
        for name, answer in _that_matter(givings, give_all_by_hand(client, givings, args.timeout), args.all_zones):
            lines = [json.dumps({"zone": name, **answer})] if args.json else answer_lines(name, fields, answer, again)
            print("\n  ".join(map(harmless, lines)), flush=True)
            code = max(code, EXIT_CODES.get(answer["status"], EXIT_CODES["retry"] * leaves_some_out(answer)))
    return code_of_whole(client.why_outdated, code)


def leaves_some_out(answer: Json) -> bool:
    """Whether an acknowledged order does not bind some device for as long as it says."""
    free = {*answer.get("cannot_limit", ())}.difference(answer.get("only_watch", ()))  # nobody expects it of those
    return bool(free or answer.get("unreached") or answer.get("not_stored"))


def _that_matter(givings: "list[Giving]", answers: Iterable[Json], is_to_all: bool) -> Iterator[tuple[str, Json]]:
    """Among many zones, one that has nothing to resume, or no box at all, refuses nothing. Unless all are so."""
    from fairvolt.operator.spreading import NO_CONTROLLERS

    elsewhere = []
    for giving, answer in zip(givings, answers, strict=True):
        if giving.is_elsewhere or (is_to_all and answer.get("reason") == NO_CONTROLLERS):
            elsewhere.append((giving.fields["zone"], answer))
        else:
            yield giving.fields["zone"], answer
    if len(elsewhere) == len(givings):
        yield from elsewhere


def zone_names(asked: list[str] | None, zones: Collection[str]) -> list[str]:
    """The name of a zone that has been parted stands for all of its parts."""
    meant = {name: [name] if name in zones else [*parts_of(name, zones)] for name in asked or ()}
    if unknown := [name for name in meant if not meant[name]]:
        raise InputError(f"there is no zone {unknown[0]!r}. The zones are {_listed([*map(repr, zones)])}")
    return list(dict.fromkeys(name for names in meant.values() for name in names))


def describe_terms(order: Json) -> str:
    """Of an order in a device's status, or in a list of orders."""
    terms = " to ".join(f"{limit:g}" for limit in order["band_pu"]) + " pu" if "band_pu" in order else ""
    terms = f"{order['soc']:.0%}" if "soc" in order else terms
    if "share" in order:
        when = "" if order.get("binds", True) else "behind another"
        when = f"begins in {order['in_s']:,.0f} s" if "in_s" in order else when
        terms = ", ".join(filter(None, [f"{100 * order['share']:g}%", "standing" * ("standing" in order), when]))
    terms += ", out of range and not obeyed" * order.get("out_of_range", False)
    left = "no end" if order["left_s"] is None else f"{order['left_s']:,.0f} s left"
    left = left if order.get("state", "in force") == "in force" else order["state"]
    return ", ".join(filter(None, [order.get("member"), terms, left]))


def describe_order(order: Json) -> str:
    text = f"{order['order'].replace('_', '-')} {order['id']} ({describe_terms(order)})"
    text += ' "{name}"'.format(**order) if "name" in order else ""
    if "author" in order:
        text += " by {author}".format(**order) + " (key since revoked)" * order.get("author_revoked", False)
        text += f" at {order['given_at']}" + (f": {order['reason']}" if "reason" in order else "")
    if "ended_by" in order:
        text += "; resumed by {ended_by} at {ended_at}".format(**order)
        text += f": {order['end_reason']}" if "end_reason" in order else ""
    return text


def seconds(text: str, option: str = "--for") -> float:
    """A bare number could mean any unit, so it is refused."""
    with suppress(KeyError, ValueError):
        if re.fullmatch(r"([0-9.]+[a-z]+){1,4}", bare := text.lower().replace(" ", "")):
            parts = re.findall(r"([0-9.]+)([a-z]+)", bare)
            return sum(float(count) * _UNITS_S[unit.removesuffix("s") if unit[2:] else unit] for count, unit in parts)
    raise InputError(f"{option}: must be a time with its unit, such as 90s, 20m, 1h30m or 2d, not {text!r}")


def _checked(fields: Json) -> Json:
    from fairvolt.scenario.order_events import ORDER_KEYS

    clean = {}
    for key, value in fields.items():
        try:
            if value is not None:
                clean[key] = value if value == [] else ORDER_KEYS[key](value)
        except ValueError as error:
            raise InputError(f"{_OPTIONS.get(key, key)}: {error}") from None
    return clean


def add_installed(zones: dict[str, Zone], device: str, client: "Client", timeout_s: float) -> str:
    """Returns the name by which its host knows it."""
    from fairvolt.operator.client import insist

    def ask() -> Json:
        state = client.status(device)
        return state if "id" in state else {"status": "retry", "reason": "its controller is not running"} | state

    if "id" not in (state := insist(ask, time.monotonic() + timeout_s)):
        raise (CutShort if state["status"] == "retry" else InputError)(f"{device!r}: {state['reason']}")
    next(zone for zone in zones.values() if zone.number == state["home_zone"]).ids[state["device"]] = state["id"]
    return state["device"]


def answer_lines(zone: str, fields: Json, answer: Json, again: str) -> list[str]:
    if answer["status"] == "refused":
        return [f"{zone}: refused: {answer['reason']}"]
    lines = [f"{zone}: not acknowledged: {answer.get('reason')}. {again}"]
    if "orders" not in answer:
        return lines
    if answer["status"] == "acknowledged":
        what = ", ".join("{order} {id}".format(**order).replace("_", "-") for order in answer["orders"])
        disks = f"{answer['disks']} disks" if answer["disks"] > 1 else "the zone's only disk, and is lost if that is"
        lines = [f"{zone}: acknowledged: {'the end of ' * ('ends' in fields)}{what} is on {disks}"]
    if answer.get("has_run_out"):
        return [*lines, "Its time has run out already, so it is no longer in force."]
    bound = sum(len(answer[key]) for key in ("in_force", "not_yet", "no_answer"))
    in_s = answer["orders"][0].get("in_s")
    held = "Kept for later by" if in_s else "Held by" if fields.get("standing") else "In force on"
    start = f" It begins in {in_s:,.0f} s." if in_s else ""
    keeping = {*answer["in_force"]}.difference(answer.get("cannot_limit", ()))
    lines.append(f"{held} {len(keeping):,} of {bound:,} controllers.{start}")
    unreached = {*answer.get("unreached", ())}
    named = answer | {"no_answer": [name for name in answer["no_answer"] if name not in unreached]}
    lines += [f"{title}: {_listed(named[key])}" for key, title in _LISTS.items() if named.get(key)]
    if answer["silent_machines"]:
        lines.append("Not named: devices on a silent machine that were installed or switched into the zone.")
    if "problem" in answer:
        lines.append(f"A machine refuses it: {answer['problem']}")
    if answer.get("unrecorded"):
        lines.append("A grid process did not answer, so its audit may not know of this order.")
    return lines


def _listed(names: list[str]) -> str:
    return ", ".join(names[:_MOST_NAMED]) + f" and {len(names) - _MOST_NAMED:,} more" * (len(names) > _MOST_NAMED)
