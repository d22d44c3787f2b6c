"""The keys of an `order` event. The operator's commands take the same."""

import math
import re
import zlib
from collections.abc import Iterable, Mapping
from typing import Any

from fairvolt.scenario import keys, limits
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.problems import Problems

LONGEST_S = 366 * 86_400
MOST_RESUMED = 20  # at once, so that they fit one request
ONLY_IN_RECORDS = "held_by", "by_restore", "inherited_by"

_OWN_KEYS = {"pause": (), "band": ("band_pu",), "reserve": ("soc",), "opt_out": ("member",), "resume": ("ends",)}
_OWN_KEYS |= {"limit": ("share",)}
_ONLY_FOR_LIMITS = {"in_s", "standing"}


def _name(value: Any) -> str:
    if not (name := keys.text(value).strip()):
        raise ValueError("is empty")
    return name


def _band(value: Any) -> tuple[float, float]:
    """Any two such bands overlap widely enough."""
    (low, high), half = keys.band(value), limits.NARROWEST_BAND_PU / 2
    if low > 1 - half or high < 1 + half:
        raise ValueError(f"must leave at least {1 - half:g} to {1 + half:g} pu")
    return low, high


ORDER_KEYS: dict[str, keys.Check] = {
    "order": keys.one_of(*_OWN_KEYS),
    "zone": _name,
    "id": _name,
    "for_s": keys.number(1, LONGEST_S),
    "band_pu": _band,
    "soc": keys.number(0, 1, share=True),
    "share": keys.number(0, 1, share=True),
    "in_s": keys.number(0, LONGEST_S),
    "standing": keys.flag,
    "member": _name,
    "ends": keys.list_of(_name),
    "via": _name,
    "held_by": keys.list_of(keys.text),  # only in a record: it was given by hand, and the answer said that these had it
    "by_restore": keys.flag,  # only in a record: a restore or a leap of the ticks has brought it back, or ended these
    "inherited_by": keys.list_of(keys.text),  # only in a record: new tables have since taken these out of its zone
}


def order_id(text: str) -> int:
    """Any name will do. `status` shows it as eight hexadecimal digits, which name it too."""
    return int(text, 16) if re.fullmatch("[0-9a-fA-F]{8}", text) else zlib.crc32(text.encode(errors="replace"))


def with_id(event: Event) -> dict[str, Any]:
    return {"id": f"event-{event.number}", **event.fields}


def lasts_s(fields: Mapping[str, Any]) -> float:
    """From when the order is given until it lapses."""
    return float(fields.get("in_s", 0) + fields.get("for_s", math.inf))


def needed_keys(table: Mapping[str, Any], where: str, problems: Problems) -> list[str]:
    """Also objects to the keys of other kinds of order."""
    own = _OWN_KEYS.get(order := table.get("order", ""), ())
    others = {key for each in _OWN_KEYS.values() for key in each} | ({"for_s"} if order == "resume" else set())
    others |= _ONLY_FOR_LIMITS if order != "limit" else set()
    if table.get("standing") is True and "for_s" in table:
        problems.add(f"{where}: a standing limit takes no for_s")
    for key in sorted((others - set(own)) & table.keys()) if order else ():
        problems.add(f"{where}: an order to {order} takes no {key}")
    if not 0 < len(table.get("ends", "-")) <= MOST_RESUMED:
        problems.add(f"{where}: a resume ends 1 to {MOST_RESUMED} orders")
    return ["order", "zone", *own]


def check_orders(scenario: Scenario, events: Iterable[Event], where: str) -> None:
    problems, given = Problems(), set()
    for event in (event for event in events if event.kind == "order"):
        fields, at = with_id(event), f"{where}, the order at {event.at_s:g} s"
        if (zone := fields["zone"]) not in scenario.zones:
            problems.add(f"{at}: there is no zone {zone!r}; the first are {str(list(scenario.zones[:3]))[1:-1]}")
        if "held_by" in fields:
            continue
        for key in sorted({"member", "via"} & fields.keys()):
            if fields[key] not in scenario.devices.name[scenario.devices.zone == _number(scenario, zone)]:
                problems.add(f"{at}: its {key} {fields[key]!r} is no device of that zone")
        for name in fields.get("ends", ()):
            if (zone, order_id(name)) not in given:
                problems.add(f"{at}: no earlier order to that zone has the id {name!r}")
        if (zone, order_id(fields["id"])) in given:
            problems.add(f"{at}: an earlier order to that zone has the id {fields['id']!r}")
        given.add((zone, order_id(fields["id"])))
    problems.raise_any()


def _number(scenario: Scenario, zone: str) -> int:
    return (*scenario.zones, zone).index(zone)
