"""Takes signed orders from an operator, and says which of this host's controllers hold them."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from fairvolt.control.facts.fact import Fact, decoded
from fairvolt.control.node import Node
from fairvolt.control.orders.byline import badge_on
from fairvolt.control.orders.order import OrderKind, is_understood, member_named, needs_signature, order_in
from fairvolt.errors import InputError
from fairvolt.host.api_messages import name_field, refuse_unknown_fields
from fairvolt.signals import Why
from fairvolt.units import STEPPER, Array

ENDED = "the order with that id has ended; a new one needs a new id"
TAKEN = "a different order has that id"


class OrderRequest(NamedTuple):
    zone: int
    facts: tuple[Fact, ...]
    via: str | None  # the only controller to be told; the others hear it by radio


class NewsRequest:
    """For the orders that the host has lately learned of, in any zone of its cell."""


def answer_news(node: Node) -> dict[str, Any]:
    return {"status": "heard", "signed": sorted(fact.encode().hex() for fact in node.books.news())}


def parse_orders(message: Mapping[str, Any]) -> OrderRequest:
    refuse_unknown_fields(message, {"zone", "signed", "device"})
    if type(zone := message.get("zone")) is not int or not 0 <= zone < 2**16:
        raise InputError("`zone` must be the number of a zone, as in zones.json")
    try:
        facts = tuple(map(fact_from_text, message.get("signed", ())))
    except (TypeError, ValueError):
        raise InputError("`signed` must be a list of signed orders, in hexadecimal") from None
    return OrderRequest(zone, facts, name_field(message) if "device" in message else None)


def fact_from_text(text: str) -> Fact:
    (fact,) = filter(needs_signature, decoded(bytes.fromhex(text)))
    return fact


def answer_orders(
    node: Node, tick: int, request: OrderRequest, ids: Mapping[str, int], may_hold_curve: Array, hosts: Sequence[int]
) -> dict[str, Any]:
    """For those `hosts`, which keep books. It never waits, and acknowledges nothing: the operator counts the disks."""
    facts, orders, names = node.facts, node.orders, {device: name for name, device in ids.items()}
    in_zone = node.fleet.settings["zone"] == request.zone
    is_named = np.isin(node.ids, [member for member in map(member_named, request.facts) if member is not None])
    regulates = (node.fleet.settings["kind"] == STEPPER) & facts.follows(request.zone)
    belongs = in_zone | regulates | (node.following.commissioned.settings["zone"] == request.zone)
    former = facts.keepers(request.zone) + facts.seekers(request.zone) + orders.obeying(request.zone)
    has_left = ~belongs & np.isin(node.ids, former)
    rows = np.flatnonzero(belongs | has_left | is_named)
    running = node.ids[rows[node.running[rows]]].tolist()
    if len(rows) and not orders.public_key:
        return {"status": "refused", "reason": "it has no operator's key yet: see `fairvolt allow-orders --help`"}
    if len(rows) and not all(map(orders.admits, request.facts)):
        return {
            "status": "refused",
            "reason": "the order is not signed with this cluster's operator-key, or by a person who may give it",
        }
    if not all(map(is_understood, request.facts)):
        return {"status": "refused", "reason": "its release does not know that kind of order: upgrade it"}
    if request.facts and _has_ended(request.facts, facts.held_among(running, request.zone)):
        return {"status": "refused", "reason": ENDED}
    if _takes_anothers_place(node, running, request.facts):
        return {"status": "refused", "reason": TAKEN}
    told = [device for device in running if request.via in (None, names[device])]
    for place, fact in enumerate(request.facts):
        facts.give(told[:1] if place else told, fact)
    node.backlog.add(told, request.facts[1:])
    if request.facts:
        node.announce(told, [request.zone], by_radio=bool(request.via))
    # A host that was not to tell its controllers must not hand them the order later, as if it had.
    untold = {*node.placement.hosts[rows].tolist()} - {*node.placement.hosts[node.ids.searchsorted(told)].tolist()}
    for host in set(hosts) - untold:
        node.books.file(host, filter(orders.admits, request.facts))
    books = [{"host": host, "saved": all(node.books.has_saved(host, fact) for fact in request.facts)} for host in hosts]
    devices = [
        {
            "device": names[device],
            "id": device,
            "host": int(node.placement.hosts[row]),
            "in_zone": bool(in_zone[row]),
            "regulates": bool(regulates[row]),
            "in_doubt": orders.why_idle(device) == Why.WAITING,
            "has_left": bool(has_left[row]),
            "running": is_running,
            "saved": all(facts.is_saved(device, fact) for fact in request.facts),
            "in_force": [f"{order.id:08x}" for order in orders.listed(device)],
            "may_hold_curve": bool(may_hold_curve[row]),
            "ramping_down": node.ramps_down(int(row)),
            "winding_down": node.winds_down(int(row)),
        }
        for row, device, is_running in zip(rows, node.ids[rows].tolist(), node.running[rows].tolist(), strict=True)
    ]
    signed = [fact.encode().hex() for fact in facts.held_among(running, request.zone) if needs_signature(fact)]
    answer = {"status": "heard", "clock_s": orders.clock_s(tick), "signed": signed, "devices": devices}
    answer |= {"obeys": [kind.name.lower() for kind in OrderKind], "reads_bylines": True}
    return answer | ({"books": books, "cell": [*node.placement.cell_hosts]} if node.books.hosts else {})


def _takes_anothers_place(node: Node, devices: Sequence[int], given: Sequence[Fact]) -> bool:
    """With a chosen id, a person who may give some order could otherwise end any other."""
    personal = {fact.key: order[:3] for fact in given if badge_on(fact) and (order := order_in(fact))}
    held = (holder.facts.get(key) for key in personal for holder in node.facts.unlike_holders(devices))
    return any((order := order_in(fact)) and order[:3] != personal[fact.key] for fact in held if fact)


def _has_ended(given: Sequence[Fact], held: Sequence[Fact]) -> bool:
    """Its end would count as `saved`, and a giver that cannot read that end would take the order to be in force."""
    keys = {fact.key for fact in given if (order := order_in(fact)) and not order.ended}
    return any(fact.key in keys and (order := order_in(fact)) and order.ended for fact in held)
