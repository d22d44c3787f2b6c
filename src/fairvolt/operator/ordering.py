"""Gives an order to a running cluster, over its API."""

import json
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from fairvolt.host.api_server import BODY_LIMIT_BYTES, ORDERS_LIMIT_BYTES
from fairvolt.operator.client import Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.log import Json
from fairvolt.operator.spreading import give_together, in_parts

_GROUPS_AT_ONCE = 16


class _ZoneInDoubt(Exception):
    """The member may have moved to another zone, where the order would never reach it."""


def give_by_hand(client: Client, giving: Giving, timeout_s: float) -> Json:
    return _give_group(client, [giving], timeout_s)[0]


def give_all_by_hand(client: Client, givings: Sequence[Giving], timeout_s: float) -> Iterator[Json]:
    """Each order's answer in turn. The orders of one cell go together, and no cell waits for another."""
    groups = defaultdict[object, list[int]](list)
    for at, giving in enumerate(givings):
        groups[at if client.has_agents else (*client.hosts_around(giving.zone.hosts),)].append(at)
    if len(groups) == 1:  # on this thread, which an interrupt then ends
        yield from _give_group(client, givings, timeout_s)
        return
    pool = ThreadPoolExecutor(_GROUPS_AT_ONCE if client.has_agents else len(groups) or 1)
    answers: dict[int, tuple[Future[list[Json]], int]] = {}
    for own in groups.values():
        future = pool.submit(_give_group, client, [givings[at] for at in own], timeout_s)
        answers |= {at: (future, place) for place, at in enumerate(own)}
    for future, place in map(answers.__getitem__, range(len(givings))):
        yield future.result()[place]


def _give_group(client: Client, givings: Sequence[Giving], timeout_s: float) -> list[Json]:
    """The record is told before an order leaves, and is then told who was said to hold it."""
    deadline_s, recorded = time.monotonic() + timeout_s, list[bool]()
    hosts, roster = sorted({host for giving in givings for host in giving.zone.hosts}), client.roster
    for giving in givings:
        giving.roster = roster

    def record(events: list[Json]) -> None:
        if givings[1:] and events:
            events = [
                {"events": part} for part in in_parts(events, lambda each: len(json.dumps(each)), ORDERS_LIMIT_BYTES)
            ]
        recorded.append(not events or client.record_order(events, hosts))

    def before_they_leave(places: list[int]) -> None:
        if any("member" in givings[at].fields for at in places) and client.why_outdated:
            raise _ZoneInDoubt
        record([event for at in places for event in _events(givings[at], ())])

    try:
        answers = give_together(client, givings, lambda: time.monotonic() > deadline_s, before_they_leave, deadline_s)
    except _ZoneInDoubt:
        return [{"status": "retry", "reason": client.why_outdated} for _ in givings]
    record([event for giving, answer in zip(givings, answers, strict=True) for event in _confirmations(giving, answer)])
    return answers if all(recorded) else [answer | {"unrecorded": True} for answer in answers]


def _confirmations(giving: Giving, answer: Json) -> Iterable[Json]:
    """The audit would believe a controller that says it is still paused.

    So an end names all controllers that have it.
    """
    if answer["status"] != "acknowledged":
        return ()
    return _events(giving, dict.fromkeys([*answer["witnesses"], *answer["in_force"] * ("ends" in giving.fields)]))


def _events(giving: Giving, held_by: Iterable[str]) -> list[Json]:
    """Each event has as many of those names as a request has room for."""
    fields, order = dict(giving.fields), giving.orders[0]
    fields.pop("reason", None)  # the audit has no use for it
    if "ends" in fields:
        fields["ends"] = [each.described()["id"] for each in giving.orders]
    elif not giving.clock.has_begun(order):
        fields["in_s"] = round(order.begins_s - giving.clock.now_for(order), 1)
        fields |= {} if order.until_s is None else {"for_s": max(round(order.until_s - order.begins_s, 1), 1)}
    else:
        fields.pop("in_s", None)
        fields |= {} if order.until_s is None else {"for_s": max(order.until_s - giving.clock.now_for(order), 1)}
    event = {"at_s": round(max(giving.now_s, 0), 1), "kind": "order", **fields}
    room = BODY_LIMIT_BYTES - len(json.dumps(event))
    return [event | {"held_by": part} for part in in_parts(held_by, lambda name: len(json.dumps(name)), room)]
