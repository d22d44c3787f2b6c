"""Gives an order to a running cluster, over its API."""

import json
import time
from collections.abc import Iterable, Iterator

from fairvolt.host.api_server import BODY_LIMIT_BYTES
from fairvolt.operator.client import Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.log import Json
from fairvolt.operator.spreading import give


class _ZoneInDoubt(Exception):
    """The member may have moved to another zone, where the order would never reach it."""


def give_by_hand(client: Client, giving: Giving, timeout_s: float) -> Json:
    """The record is told before the order leaves, and again of who was said to hold it."""
    deadline_s, recorded = time.monotonic() + timeout_s, list[bool]()

    def record(held_by: Iterable[str]) -> None:
        fields, order = dict(giving.fields), giving.orders[0]
        fields.pop("reason", None)  # the audit has no use for it
        if "ends" in fields:
            fields["ends"] = [each.described()["id"] for each in giving.orders]
        elif order.delay_ticks and order.begins_s > giving.now_s:
            fields["in_s"] = round(order.begins_s - giving.now_s, 1)
        else:
            fields.pop("in_s", None)
            fields |= {} if order.until_s is None else {"for_s": max(order.until_s - giving.now_s, 1)}
        event = {"at_s": round(max(giving.now_s, 0), 1), "kind": "order", **fields}
        recorded.extend(client.record_order(part, giving.zone.hosts) for part in _in_parts(event, held_by))

    def before_it_leaves() -> None:
        if "member" in giving.fields and client.why_outdated:
            raise _ZoneInDoubt
        record([])

    try:
        answer = give(client, giving, lambda: time.monotonic() > deadline_s, before_it_leaves)
    except _ZoneInDoubt:
        return {"status": "retry", "reason": client.why_outdated}
    if answer["status"] == "acknowledged":
        # The audit would take a controller's own word that it is still paused, so an end names all who have it.
        record(dict.fromkeys([*answer["witnesses"], *answer["in_force"] * ("ends" in giving.fields)]))
    return answer if all(recorded) else answer | {"unrecorded": True}


def _in_parts(event: Json, held_by: Iterable[str]) -> Iterator[Json]:
    """Each with as many of those names as a request has room for."""
    part = list[str]()
    room = empty_room = BODY_LIMIT_BYTES - len(json.dumps(event | {"held_by": []}))
    for name in held_by:
        if (size := len(json.dumps(name) + ", ")) > room and part:
            yield event | {"held_by": part}
            part, room = [], empty_room
        part.append(name)
        room -= size
    yield event | {"held_by": part}
