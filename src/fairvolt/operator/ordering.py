"""Gives an order to a running cluster, over its API."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from fairvolt.operator.client import CONCURRENT_REQUESTS, Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.log import Json

_ROUND_S = 0.3
_SPREADING_S = 6.0  # once it is durable, for the rest of the zone to take it and its curves to come off


def give(
    client: Client, giving: Giving, gives_up: Callable[[], bool], on_signing: Callable[[], None] = lambda: None
) -> Json:
    """Every host is asked once, since a switch or an installation may have given any of them part of the zone."""
    own, durable_s = set(giving.zone.hosts), None
    hosts = sorted(range(client.host_count), key=lambda host: host not in own)
    with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
        while True:
            was_signed = bool(giving.orders)
            replies = list(pool.map(lambda host: client.tell_orders(host, giving.message), hosts))
            giving.take(replies, time.time() if client.has_agents else None)
            hosts = [host for host, reply in zip(hosts, replies, strict=True) if host in own or reply.get("devices")]
            if not hosts:
                return {"status": "refused", "reason": "the zone has no controllers"}
            if giving.orders and not was_signed:
                on_signing()
                continue
            if (answer := giving.answer)["status"] == "acknowledged":
                durable_s = durable_s or time.monotonic()
                awaited = {*answer["not_yet"], *answer.get("may_hold_curve", ())}.difference(answer["no_answer"])
                if not awaited or time.monotonic() > durable_s + _SPREADING_S:
                    return answer
            if answer["status"] == "refused" or gives_up():
                return answer
            time.sleep(_ROUND_S)


def give_by_hand(client: Client, giving: Giving, timeout_s: float) -> Json:
    """The record is told before the order leaves, and again of who was said to hold it."""
    deadline_s, recorded = time.monotonic() + timeout_s, []

    def record(held_by: list[str]) -> None:
        fields, order = {**giving.fields, "held_by": held_by}, giving.orders[0]
        if "ends" in fields:
            fields["ends"] = [each.described()["id"] for each in giving.orders]
        elif order.until_s is not None:
            fields["for_s"] = max(order.until_s - giving.now_s, 1)
        recorded.append(client.record_order({"at_s": round(max(giving.now_s, 0), 1), "kind": "order", **fields}))

    answer = give(client, giving, lambda: time.monotonic() > deadline_s, lambda: record([]))
    if answer["status"] == "acknowledged":
        record(answer["witnesses"])
    return answer if all(recorded) else answer | {"unrecorded": True}
