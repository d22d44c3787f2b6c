"""What the pages make of a run's order events."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from fairvolt.scenario.model import Event
from fairvolt.scenario.order_events import lasts_s, order_id, with_id
from fairvolt.units import TICK_S, Array


def order_names(events: Iterable[Event]) -> dict[int, str]:
    """As their operators gave them. Controllers know only the numbers, so a resume is recorded with those."""
    return {order_id(name): name for name in (with_id(event)["id"] for event in events if event.kind == "order")}


def is_sure(order: Event) -> bool:
    """A scenario's is. One by hand is once it names its holders."""
    return bool(order.fields.get("held_by", True) or order.fields.get("by_restore"))


def unacknowledged(orders: Sequence[Event]) -> list[Event]:
    """One that is given by hand is recorded as it leaves, and again with its holders once it is acknowledged."""
    held = {_identity(event) for event in orders if event.fields.get("held_by") or event.fields.get("by_restore")}
    return [event for event in orders if "held_by" in event.fields and _identity(event) not in held]


def ends_by_time(orders: Sequence[Event]) -> list[tuple[float, Mapping[str, Any]]]:
    """When each timed order but a limit runs out, and its fields as first given, unless a resume comes first."""
    timed: dict[tuple[str, int], tuple[float, Mapping[str, Any]]] = {}
    for event in sorted(orders, key=lambda event: event.at_s):
        fields, zone = with_id(event), event.fields["zone"]
        if "for_s" in fields and fields["order"] != "limit":
            timed.setdefault((zone, order_id(fields["id"])), (event.at_s + lasts_s(fields), event.fields))
        for name in fields.get("ends", ()) if is_sure(event) else ():
            if event.at_s < timed.get(key := (zone, order_id(name)), (0, {}))[0]:
                del timed[key]
    return list(timed.values())


def _identity(event: Event) -> tuple[str, str, frozenset[int]]:
    fields = with_id(event)
    return fields["zone"], fields["order"], frozenset(map(order_id, fields.get("ends") or [fields["id"]]))


def ordered_reserves(orders: Iterable[Event], zones: tuple[str, ...], tick: int) -> Array:
    """For each zone, the highest that is in force: a scenario's from its time on, an operator's once acknowledged."""
    in_force: dict[tuple[int, int], float] = {}
    for event in sorted(orders, key=lambda event: event.tick):
        fields, zone = with_id(event), zones.index(event.fields["zone"])
        if event.tick <= tick and fields.get("held_by", True):
            for name in fields.get("ends", ()):
                in_force.pop((zone, order_id(name)), None)
            if fields["order"] == "reserve" and tick * TICK_S < event.at_s + fields.get("for_s", np.inf):
                in_force[zone, order_id(fields["id"])] = fields["soc"]
    reserves = np.zeros(len(zones))
    for (zone, _), soc in in_force.items():
        reserves[zone] = max(reserves[zone], soc)
    return reserves
