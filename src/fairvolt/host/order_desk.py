"""Takes signed orders from an operator, and says which of this host's controllers hold them."""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from itertools import product
from typing import Any, NamedTuple

from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.fact import Fact, decoded
from fairvolt.control.node import Node
from fairvolt.control.orders.byline import badge_on
from fairvolt.control.orders.order import OrderKind, is_understood, needs_signature, order_in
from fairvolt.errors import InputError
from fairvolt.host.api_messages import list_field, name_field, refuse_unknown_fields
from fairvolt.host.order_states import OrderStates
from fairvolt.host.store_votes import votes

ENDED = "the order with that id has ended; a new one needs a new id"
TAKEN = "a different order has that id"


class OrderRequest(NamedTuple):
    zone: int
    facts: tuple[Fact, ...]
    via: str | None  # the only controller to be told; the others hear it by radio
    is_brief: bool = False  # controllers whose states are alike share one, which names the others


class NewsRequest:
    """For the orders that the host has lately learned of, in any zone of its cell."""


def answer_news(node: Node) -> dict[str, Any]:
    recent = set().union(*(store.recent_orders() for store in node.keeping.stores.values()))
    return {"status": "heard", "signed": sorted(fact.encode().hex() for fact in recent)}


def parse_orders(message: Mapping[str, Any]) -> OrderRequest:
    refuse_unknown_fields(message, {"zone", "signed", "device"})
    if type(zone := message.get("zone")) is not int or not 0 <= zone < 2**16:
        raise InputError("`zone` must be the number of a zone, as in zones.json")
    try:
        facts = tuple(map(fact_from_text, message.get("signed", ())))
    except (TypeError, ValueError):
        raise InputError("`signed` must be a list of signed orders, in hexadecimal") from None
    return OrderRequest(zone, facts, name_field(message) if "device" in message else None)


def parse_zones(message: Mapping[str, Any]) -> list[OrderRequest]:
    """A request about many zones, each as for `parse_orders`."""
    refuse_unknown_fields(message, {"zones"})
    return [parse_orders(each)._replace(is_brief=True) for each in list_field(message, "zones", dict)]


@lru_cache(maxsize=4096)  # each host of a cell tells the same, in every round
def fact_from_text(text: str) -> Fact:
    (fact,) = filter(needs_signature, decoded(bytes.fromhex(text)))
    return fact


def answer_orders(
    node: Node, tick: int, request: OrderRequest, names: Mapping[int, str], states: OrderStates, hosts: Sequence[int]
) -> dict[str, Any]:
    """For a box, or for those `hosts`. It never waits, and acknowledges nothing: the operator counts the disks."""
    facts, orders, zone = node.facts, node.orders, request.zone
    rows, flags = states.concerned(zone, request.facts)
    running = node.ids[rows[node.running[rows]]].tolist()
    if len(rows) and not orders.public_key:
        return {"status": "refused", "reason": "it has no operator's key yet: see `fairvolt allow-orders --help`"}
    if reason := _why_refused(node, request, _held(node, hosts, zone, running), is_concerned=bool(len(rows))):
        return {"status": "refused", "reason": reason}
    told = running if request.via is None else [device for device in running if names[device] == request.via]
    if request.via is None and node.keeping.stores:
        _file(node, hosts, request)
    elif told:
        for place, fact in enumerate(request.facts):
            facts.give(told[:1] if place else told, fact)
        node.backlog.add(told, request.facts[1:])
        if not node.has_frames:  # only frames show who has missed one
            _file(node, hosts, request._replace(via=None))
    answer = {"status": "heard", "clock_s": orders.clock_s(tick), **votes(node, hosts, request.facts)}
    answer["devices"] = states.of(rows, flags, request.facts, request.is_brief)
    answer["signed"] = [fact.encode().hex() for fact in _held(node, hosts, zone, running)]
    return answer | {"obeys": [kind.name.lower() for kind in OrderKind], "reads_bylines": True}


def answer_from_stores(node: Node, tick: int, request: OrderRequest, hosts: Sequence[int]) -> dict[str, Any]:
    """A host with no measurements knows nothing of its controllers, but its cell's quorums may need its disk."""
    if not node.keeping.stores:
        return {}
    if request.via is None and not _why_refused(node, request, _held(node, hosts, request.zone, ()), is_concerned=True):
        _file(node, hosts, request)
    signed = [fact.encode().hex() for fact in _held(node, hosts, request.zone, ())]
    return votes(node, hosts, request.facts) | {"signed": signed, "last_clock_s": node.orders.clock_s(tick)}


def _held(node: Node, hosts: Sequence[int], zone: int, running: Sequence[int]) -> list[Fact]:
    if not (stores := node.keeping.stores):
        return [*filter(needs_signature, node.facts.held_among(running, zone))]
    return [
        *{fact.key: fact for fact in sorted({each for host in hosts for each in stores[host].orders_of(zone)})}.values()
    ]


def _file(node: Node, hosts: Sequence[int], request: OrderRequest) -> None:
    """Each store hands the orders to its own controllers, so they take no airtime."""
    for fact, host in product(filter(node.orders.admits, request.facts), hosts):
        node.keeping.stores[host].file(Kept(fact, is_for_radio=False))


def _why_refused(node: Node, request: OrderRequest, held: Sequence[Fact], is_concerned: bool) -> str:
    if is_concerned and not all(map(node.orders.admits, request.facts)):
        return "the order is not signed with this cluster's operator-key, or by a person who may give it"
    if not all(map(is_understood, request.facts)):
        return "its release does not know that kind of order: upgrade it"
    if request.facts and _has_ended(request.facts, held):
        return ENDED
    return TAKEN * _takes_anothers_place(request.facts, held)


def _takes_anothers_place(given: Sequence[Fact], held: Sequence[Fact]) -> bool:
    """By choosing an id, a person who may give some order could replace any other. This finds such a clash."""
    personal = {fact.key: order[:3] for fact in given if badge_on(fact) and (order := order_in(fact))}
    return any(fact.key in personal and (order := order_in(fact)) and order[:3] != personal[fact.key] for fact in held)


def _has_ended(given: Sequence[Fact], held: Sequence[Fact]) -> bool:
    """An order's end would count as `saved`. A giver that cannot read the end would take the order to be in force."""
    keys = {fact.key for fact in given if (order := order_in(fact)) and not order.ended}
    return any(fact.key in keys and (order := order_in(fact)) and order.ended for fact in held)
