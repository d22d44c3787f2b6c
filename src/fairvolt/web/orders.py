"""What the pages make of a run's order events."""

from collections.abc import Iterable

import numpy as np

from fairvolt.scenario.model import Event
from fairvolt.scenario.order_events import order_id, with_id
from fairvolt.units import TICK_S, Array


def order_names(events: Iterable[Event]) -> dict[int, str]:
    """As their operators gave them. Controllers know only the numbers, so a resume is recorded with those."""
    return {order_id(name): name for name in (with_id(event)["id"] for event in events if event.kind == "order")}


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
