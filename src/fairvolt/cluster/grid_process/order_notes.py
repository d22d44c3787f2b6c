"""An order that is given by hand becomes an event of the record, which is how every audit learns of it."""

from collections.abc import Callable, Sequence
from http import HTTPStatus
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.files import sync
from fairvolt.host.api_messages import list_field
from fairvolt.host.api_server import Json, Reply, retry
from fairvolt.record import layout
from fairvolt.record.limits import is_limit, note_limits, note_once
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S


def answer_about_orders(out: Path, scenario: Scenario, tick: Callable[[], int], message: Json) -> Reply:
    """As on a host, a message with only a `zone` is a question."""
    if message.keys() == {"zone"}:
        return Reply(HTTPStatus.OK, {"status": "heard", "clock_s": tick() / TICKS_PER_S})
    return note_orders(
        out, scenario, list_field(message, "events", dict) if message.keys() == {"events"} else [message]
    )


def note_orders(out: Path, scenario: Scenario, tables: Sequence[Json]) -> Reply:
    for event in (parse_event(table, scenario, 0) for table in tables):
        if "held_by" not in event.fields and event.kind != "told":
            raise InputError("only an order or a switch's state that was given by hand is noted here")
    path = out / layout.EVENTS
    try:
        if limits := [*filter(is_limit, tables)]:
            note_limits(out, limits)
        if others := [table for table in tables if not is_limit(table)]:
            note_once(path, others)
        # The order outlasts a power cut. An audit that lacked it would call that a breach, so it is synced.
        sync(*[out / layout.LIMITS] * bool(limits), *[path] * bool(others), out)
    except OSError as error:
        return retry(f"the record cannot be written: {error.strerror}")
    return Reply(HTTPStatus.OK, {"status": "noted"})
