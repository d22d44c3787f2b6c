"""fairvolt watermark"""

import argparse
import json
import secrets
import sys
import time

from fairvolt.errors import CutShort, InputError
from fairvolt.operator.commands import EXIT_CODES, cluster_folder, connect, harmless
from fairvolt.operator.log import Json
from fairvolt.operator.order_commands import add_order_options, order, require_zones
from fairvolt.wire.zones import Zone, read_zones

_LISTS = {"in_none": "Answer to none of these zones", "undecided": "Undecided", "no_answer": "No answer"}
_LATE_S = 1.0
_TOGETHER_S = 60  # orders to several zones within this time are one watermark


def configure(parser: argparse.ArgumentParser) -> None:
    add_order_options(parser, needs_zone=False, length="5m")
    parser.add_argument("--list", action="store_true", help="start none; list what the last one, or --id, found")
    parser.description = "List the devices that are on another phase or feeder than on record. Default: in every zone."


def main(args: argparse.Namespace) -> int:
    from fairvolt.control.orders.tones import tone_of

    zones = read_zones(cluster_folder(args).path)
    args.zone = require_zones(args.zone or [name for name, zone in zones.items() if zone.ids], zones)
    first_with: dict[int, str] = {}
    for name in args.zone:
        if (twin := first_with.setdefault(tone_of(zones[name].number), name)) != name:
            raise InputError(f"zones {twin!r} and {name!r} have the same tone: take substations in turn, with --zone")
    if not args.list:
        args.id = secrets.token_hex(4) if args.id is None else args.id
        if code := order(args, "watermark"):
            return code
        print("It lists the devices at the end. If this is cut short, repeat it with --list", file=sys.stderr)
    states = _once_ended(args)
    found = _found(_heard(states, {zones[name].number for name in args.zone}, args.id), states, zones, args.zone)
    print(json.dumps(found) if args.json else "\n".join(map(harmless, _lines(found))))
    return EXIT_CODES["retry"] if found["quiet_zones"] else 0


def _once_ended(args: argparse.Namespace) -> dict[str, Json]:
    client = connect(args)
    states = client.all_statuses(time.monotonic() + min(args.timeout, _LATE_S))
    orders = [each for state in states.values() for each in state.get("orders", ()) if each["order"] == "watermark"]
    time.sleep(max(((each["left_s"] or 0) + _LATE_S for each in orders), default=0))
    return client.all_statuses(time.monotonic() + args.timeout)


def _heard(states: dict[str, Json], zones: set[int], name: str | None) -> dict[str, Json]:
    from fairvolt.scenario.order_events import order_id

    heard = {
        device: own for device, state in states.items() if (own := state.get("watermark", {})).get("zone") in zones
    }
    heard = {
        device: own for device, own in heard.items() if name is None or int(own["id"], 16) == order_id(name.strip())
    }
    since_s = max((own["given_s"] for own in heard.values()), default=0) - _TOGETHER_S
    if not (heard := {device: own for device, own in heard.items() if own["given_s"] > since_s}):
        raise CutShort("no controller that answers has listened to such a watermark since it started")
    return {device: own | {"home_zone": states[device].get("home_zone", own["zone"])} for device, own in heard.items()}


def _found(heard: dict[str, Json], states: dict[str, Json], zones: dict[str, Zone], named: list[str]) -> Json:
    from fairvolt.operator.wrong_records import findings

    supplies, names = {zones[name].supply for name in named}, {zone.number: name for name, zone in zones.items()}
    found = findings(heard, {name: zone for name, zone in zones.items() if zone.supply in supplies})
    devices = (device for name in named for device in zones[name].ids)
    return found._asdict() | {
        "elsewhere": [
            {"device": device, "recorded": names[heard[device]["zone"]], "zone": names[zone]}
            for device, zone in found.elsewhere.items()
        ],
        "quiet_zones": [names[zone] for zone in found.quiet_zones],
        # Regulators and capacitors, which have a position, do not listen.
        "no_answer": [each for each in devices if each not in heard and "position" not in states.get(each, ())],
    }


def _lines(found: Json) -> list[str]:
    lines = ["{device}: on record in {recorded}, but answers to {zone}".format(**each) for each in found["elsewhere"]]
    lines += [f"{title}: {', '.join(found[key])}" for key, title in _LISTS.items() if found[key]]
    lines.append(f"{len(found['as_recorded']):,} devices are as on record, and {len(found['elsewhere']):,} are not.")
    if count := len(found["unconfirmed"]):
        lines.append(f"{count:,} more fit their record. They and the listed may be on an unheard feeder or phase.")
    if quiet := ", ".join(found["quiet_zones"]):
        lines.append(f"Repeat it later, with these zones. They were left out, paused, switched or too faint: {quiet}")
    return lines
