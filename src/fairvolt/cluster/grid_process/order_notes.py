"""An order that is given by hand becomes an event of the record, which is how every audit learns of it."""

import json
import threading
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.files import append_lines
from fairvolt.host.api_server import Json, Reply, retry
from fairvolt.record import layout
from fairvolt.record.limits import is_limit, note_limits
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S

_APPENDING = threading.Lock()


def answer_about_orders(out: Path, scenario: Scenario, tick: Callable[[], int], message: Json) -> Reply:
    """As on a host, a `zone` alone only asks."""
    if message.keys() == {"zone"}:
        return Reply(HTTPStatus.OK, {"status": "heard", "clock_s": tick() / TICKS_PER_S})
    return note_order(out, scenario, message)


def note_order(out: Path, scenario: Scenario, table: Json) -> Reply:
    if "held_by" not in (event := parse_event(table, scenario, 0)).fields and event.kind != "told":
        raise InputError("only an order or a switch's state that was given by hand is noted here")
    path = out / layout.EVENTS
    try:
        with _APPENDING:
            if is_limit(table):
                note_limits(out, [table])
            elif not (path.exists() and json.dumps(table).encode() in path.read_bytes()):  # it may be shared
                append_lines(path, [table])
    except OSError as error:
        return retry(f"the record cannot be written: {error.strerror}")
    return Reply(HTTPStatus.OK, {"status": "noted"})
