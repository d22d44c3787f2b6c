"""The orders that a fleet's machines hold, with who gave them and why."""

import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from typing import NamedTuple

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.order import OrderKind, is_limit, is_swept, order_in
from fairvolt.control.orders.superseding import limit_at
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.host.order_desk import fact_from_text
from fairvolt.keys.signer import author_of, described_byline, is_authorized
from fairvolt.operator.client import CONCURRENT_REQUESTS, Client, insist
from fairvolt.operator.counting import may_hide_an_order
from fairvolt.operator.log import Json
from fairvolt.operator.spreading import replies_of
from fairvolt.wire.zones import Zone

IN_FORCE, RESUMED, RAN_OUT = "in force", "resumed", "ran out"

_ASKED_FOR_REVOCATIONS = 2


class OrderList(NamedTuple):
    orders: list[Json]  # by zone, and then from the oldest on
    unsure: dict[str, str]  # the zones whose silent machines may have more, and what one of those said
    heard_share: dict[str, float]  # of each zone's machines, that told their orders
    refused: dict[str, str]  # the zones of which a machine refused to, and why


def list_orders(client: Client, zones: Mapping[str, Zone], deadline_s: float, is_urgent: bool = False) -> OrderList:
    """Ended ones too, until they are swept. Over a mesh, an urgent list has the word of a sample, and is unsure."""

    def ask(host: int) -> dict[str, Json]:
        messages = dict(enumerate({"zone": zones[name].number} for name in zones_on[host]))

        def attempt() -> Json:
            replies.update(replies_of(client, ORDERS_PATH, host, messages))
            return next((reply for reply in replies.values() if "devices" not in reply), {})

        replies = dict[int, Json]()
        insist(attempt, deadline_s)
        return {name: replies[at] for at, name in enumerate(zones_on[host])}

    keepers = {
        name: zone.hosts if client.has_agents else client.hosts_around(zone.hosts) for name, zone in zones.items()
    }
    if is_urgent and (mesh := client.mesh_rounds()):
        keepers = {name: mesh.sample(hosts) for name, hosts in keepers.items()}
    zones_on = defaultdict[int, list[str]](list)
    for name, hosts in keepers.items():
        for host in hosts:
            zones_on[host].append(name)
    with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
        answers = dict(zip(zones_on, pool.map(ask, zones_on), strict=True))
    found, operator_keys = OrderList([], {}, {}, {}), client.operator_keys

    answering = [host for host, own in answers.items() if all("devices" in reply for reply in own.values())]
    revocations = cache(partial(client.revocations, answering[:_ASKED_FOR_REVOCATIONS]))

    def is_void(signed: Fact) -> bool:
        author = author_of(signed)
        is_revoked = author and revocations().is_revoked_since(author.holder, author.serial)
        return is_revoked or not is_authorized(signed, operator_keys[-1])

    for name, zone in zones.items():
        replies = [answers[host][name] for host in keepers[name]]
        if heard := [reply for reply in replies if "devices" in reply]:
            now_s = time.time() if client.has_agents else statistics.median_high(each["clock_s"] for each in heard)
            held = _genuine([reply for reply in replies if "signed" in reply], operator_keys)
            found.orders.extend({"zone": name, **each} for each in _described(held, heard, zone, now_s, is_void))
        machines = max(len(replies), len(zone.hosts))
        found.heard_share[name] = sum(map(_tells_its_orders, replies)) / machines if heard else 0
        if refusal := next((reply["reason"] for reply in replies if reply.get("status") == "refused"), ""):
            found.refused[name] = refusal
        if len(replies) < len(zone.hosts) and client.has_agents:
            found.unsure[name] = "only some of its boxes were asked"
        elif zone.hosts and (not heard or may_hide_an_order(replies, zone.hosts)):  # stores answer without a clock
            reasons = (reply["reason"] for reply in replies if "reason" in reply)
            found.unsure[name] = next(reasons, "its controllers are not running")
    return found


def _tells_its_orders(reply: Json) -> bool:
    """A box has no store, and tells none until its controller runs."""
    return "signed" in reply and ("stores" in reply or any(state["running"] for state in reply.get("devices", ())))


def _genuine(heard: Sequence[Json], operator_keys: Sequence[bytes]) -> list[Fact]:
    """A stolen machine must not put words into anybody's mouth."""
    facts = sorted(map(fact_from_text, {text for reply in heard for text in reply["signed"]}))
    held = {fact.key: fact for fact in facts if is_authorized(fact, b"".join(operator_keys))}
    return [fact for fact in held.values() if not is_swept(held, fact)]


def _described(
    held: list[Fact], heard: Sequence[Json], zone: Zone, now_s: float, is_void: Callable[[Fact], bool]
) -> list[Json]:
    states = [state for reply in heard for state in reply["devices"]]
    names = {id_: name for name, id_ in zone.ids.items()} | {state["id"]: state["device"] for state in states}
    rows, binding = [], limit_at(filter(None, map(order_in, filter(is_limit, held))), now_s)
    for fact in held:
        if not (order := order_in(fact)):
            continue
        row = order.described() | described_byline(fact)
        row["state"] = RESUMED if order.ended else IN_FORCE if order.stands(now_s) else RAN_OUT
        row["left_s"] = round(order.until_s - now_s, 1) if order.stands(now_s) and order.until_s else None
        row["obeyed_by"] = sum(row["id"] in state["in_force"] for state in states)
        if row["state"] == RAN_OUT and row["obeyed_by"] and now_s > (order.until_s or 0) + 1:  # the clock has leapt
            row["state"] = IN_FORCE
        if order.kind == OrderKind.LIMIT and order.stands(now_s):
            row["binds"] = order == binding
            row |= {"in_s": round(order.begins_s - now_s, 1)} if order.delay_ticks and order.begins_s > now_s else {}
        if order.kind == OrderKind.OPT_OUT:
            row["member"] = names.get(order.terms, f"device {order.terms}")
        if not order.ended and is_void(fact):
            row["author_revoked"] = True
        rows.append((row.get("given_at", ""), order.given_s, row["id"], row))
    return [row for *_, row in sorted(rows, key=lambda each: each[:-1])]
