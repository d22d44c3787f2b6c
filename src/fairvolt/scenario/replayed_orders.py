"""The orders of a record, as a scenario's own. A record only tells of those that were given by hand."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from fairvolt.scenario.model import Event
from fairvolt.scenario.order_events import ONLY_IN_RECORDS, order_id, with_id


def with_orders_scripted(events: Sequence[Event]) -> tuple[Event, ...]:
    """Each that was acknowledged is given once, when it was sent. An id that was used again gets a number."""
    if not any("held_by" in event.fields for event in events):
        return tuple(events)
    scripted: list[Event] = []
    names = defaultdict[tuple[str, int], list[str]](list)
    for event in _acknowledged(events):
        if event.kind == "order":
            fields = {key: value for key, value in with_id(event).items() if key not in ONLY_IN_RECORDS}
            if "ends" in fields:
                fields["ends"] = [name for each in fields["ends"] for name in names[fields["zone"], order_id(each)]]
            used = names[fields["zone"], order_id(fields["id"])]
            fields["id"] += f" ({len(used) + 1})" * bool(used)
            used.append(fields["id"])
            event = replace(event, fields=fields)
        scripted += [event] * (event.fields.get("ends") != [])
    return tuple(scripted)


def _acknowledged(events: Sequence[Event]) -> list[Event]:
    """A record has a line from when an order left, and then lines with those who had it. It may lack the first."""
    kept, sent = set[int](), dict[tuple[Any, ...], int]()
    for place, event in enumerate(events):
        fields = event.fields
        if "held_by" not in fields or fields.get("by_restore"):
            kept.add(place)
            continue
        key = fields["zone"], fields["order"], frozenset(map(order_id, fields.get("ends") or [with_id(event)["id"]]))
        if fields["held_by"]:
            kept.add(sent.setdefault(key, place))
        else:
            sent[key] = place
    return [events[place] for place in sorted(kept)]
