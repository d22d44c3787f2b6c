"""Gives an order to a running cluster, over its API."""

import time

from fairvolt.operator.client import Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.log import Json
from fairvolt.operator.spreading import give


class _ZoneInDoubt(Exception):
    """The member may have moved to another zone, where the order would never reach it."""


def give_by_hand(client: Client, giving: Giving, timeout_s: float) -> Json:
    """The record is told before the order leaves, and again of who was said to hold it."""
    deadline_s, recorded = time.monotonic() + timeout_s, []

    def record(held_by: list[str]) -> None:
        fields, order = {**giving.fields, "held_by": held_by}, giving.orders[0]
        if "ends" in fields:
            fields["ends"] = [each.described()["id"] for each in giving.orders]
        elif order.until_s is not None:
            fields["for_s"] = max(order.until_s - giving.now_s, 1)
        event = {"at_s": round(max(giving.now_s, 0), 1), "kind": "order", **fields}
        recorded.append(client.record_order(event, giving.zone.hosts))

    def before_it_leaves() -> None:
        if "member" in giving.fields and client.why_outdated:
            raise _ZoneInDoubt
        record([])

    try:
        answer = give(client, giving, lambda: time.monotonic() > deadline_s, before_it_leaves)
    except _ZoneInDoubt:
        return {"status": "retry", "reason": client.why_outdated}
    if answer["status"] == "acknowledged":
        record(answer["witnesses"])
    return answer if all(recorded) else answer | {"unrecorded": True}
