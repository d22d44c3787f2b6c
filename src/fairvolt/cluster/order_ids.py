"""Only its id tells controllers that a scenario's order was given and ended, so it keeps that through all editions."""

import json
import secrets
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

from fairvolt.errors import InputError
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.order_events import with_id


class Named(NamedTuple):
    zone: int  # whose name may change
    id: str
    terms: str


def with_orders_of(scenario: Scenario, earlier: Sequence[Sequence]) -> list[Named]:
    """The latest first."""
    own = [_named(event, scenario) for event in _orders(scenario)]
    return list(dict.fromkeys([*own, *map(Named._make, earlier)]))


def with_earlier_order_ids(new: Scenario, last: Scenario, earlier: Sequence[Sequence], tick: int) -> Scenario:
    """By default an id is the order's place in the file."""
    stated = {_named(event, new)[:2] for event in _orders(new) if "id" in event.fields}
    unclaimed = [each for each in with_orders_of(last, earlier) if each[:2] not in stated]
    ids: dict[tuple[str, str], str] = {}

    def identified(event: Event) -> Event:
        fields, zone = dict(event.fields), event.fields["zone"]
        if "ends" in fields:
            fields["ends"] = type(fields["ends"])(ids.get((zone, name), name) for name in fields["ends"])
        if "id" not in fields:
            own = _named(replace(event, fields=fields), new)
            alike = (each.id for each in unclaimed if each._replace(id=own.id) == own)
            fields["id"] = ids[zone, own.id] = next(alike, secrets.token_hex(4))
            unclaimed[:] = [each for each in unclaimed if each[:2] != (own.zone, fields["id"])]
        return replace(event, fields=fields)

    new = replace(new, events=tuple(identified(event) if event.kind == "order" else event for event in new.events))
    _refuse_edits_of_given_orders(new, last, tick)
    return new


def _refuse_edits_of_given_orders(new: Scenario, last: Scenario, tick: int) -> None:
    before, now = _awaiting_their_end(last, tick), _awaiting_their_end(new, tick)
    successors = {(now[key].fields["zone"], now[key].fields["order"]) for key in now.keys() - before.keys()}
    for event in (before[key] for key in before.keys() - now.keys()):
        if event.tick <= tick and (event.fields["zone"], event.fields["order"]) in successors:
            raise InputError(
                f"the {event.fields['order']} at {event.at_s:g} s has been given, and its `resume` would now end only "
                "another order. Put it back as it was, and list the other beside it"
            )


def _awaiting_their_end(scenario: Scenario, tick: int) -> dict[tuple[str, str], Event]:
    orders = {(event.fields["zone"], with_id(event)["id"]): event for event in _orders(scenario)}
    coming = (event.fields for event in orders.values() if event.tick > tick)
    ended = {(fields["zone"], name) for fields in coming for name in fields.get("ends", ())}
    return {key: event for key, event in orders.items() if key in ended}


def _orders(scenario: Scenario) -> list[Event]:
    return [event for event in scenario.events if event.kind == "order"]


def _named(event: Event, scenario: Scenario) -> Named:
    terms = with_id(event) | {"tick": event.tick}
    return Named(scenario.zones.index(terms.pop("zone")), str(terms.pop("id")), json.dumps(terms, sort_keys=True))
