"""Takes signed orders from an operator, and says which of this host's controllers hold them."""

from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache, partial
from itertools import product
from typing import TYPE_CHECKING, Any, NamedTuple

from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.fact import Fact, FactKind, decoded
from fairvolt.control.orders.focus import Focus, chosen, lives_of
from fairvolt.control.orders.order import OrderKind, needs_signature, order_in
from fairvolt.errors import InputError
from fairvolt.host.api_messages import FOCUS_FIELDS, list_field, name_field, refuse_unknown_fields
from fairvolt.host.order_checks import ENDED as ENDED
from fairvolt.host.order_checks import TAKEN as TAKEN
from fairvolt.host.order_checks import as_first_given, why_not_taken, why_too_far_ahead
from fairvolt.host.order_states import OrderStates
from fairvolt.host.store_votes import votes
from fairvolt.units import TICK_S

if TYPE_CHECKING:  # the operator's commands import this too, and would wait for the compiler
    from fairvolt.control.node import Node

_OBEYED = [kind.name.lower() for kind in OrderKind]


class OrderRequest(NamedTuple):
    zone: int
    facts: tuple[Fact, ...]
    via: str | None  # the only controller to be told; the others hear it by radio
    is_brief: bool = False  # controllers whose states are alike share one, which names the others
    is_giving: bool = False  # it has a list of `signed` orders, even if that is empty as yet
    is_passed_on: bool = False  # from machines that hold them, by the holder of operator-key
    focus: Focus | None = None  # without one, all of the zone's orders are told
    is_for_relays: bool = False  # the zone has too few disks, so a box that only passes on its frames keeps them too

    @property
    def has_pause(self) -> bool:
        return any(map(is_pause, self.facts))


class NewsRequest:
    """For the orders that the host has lately learned of, in any zone of its cell."""


def is_pause(fact: Fact) -> bool:
    return (order := order_in(fact)) is not None and order.kind == OrderKind.PAUSE and not order.ended


def answer_news(node: "Node") -> dict[str, Any]:
    recent = set().union(*(store.recent_orders() for store in node.keeping.stores.values()))
    return {"status": "heard", "signed": sorted(fact.encode().hex() for fact in recent)}


def parse_orders(message: Mapping[str, Any]) -> OrderRequest:
    refuse_unknown_fields(message, {"zone", "signed", "device", "passed_on", *FOCUS_FIELDS})
    if type(zone := message.get("zone")) is not int or not 0 <= zone < 2**16:
        raise InputError("`zone` must be the number of a zone, as in zones.json")
    try:
        facts = tuple(map(fact_from_text, message.get("signed", ())))
    except (TypeError, ValueError):
        raise InputError("`signed` must be a list of signed orders, in hexadecimal") from None
    if any(fact.zones != (zone,) for fact in facts):  # it is checked against that zone's orders alone
        raise InputError("`signed` must have only orders for that `zone`")
    via = name_field(message) if "device" in message else None
    if not (isinstance(ids := message.get("about", []), list) and all(type(each) is int for each in ids)):
        raise InputError("`about` must be a list of orders' ids, as numbers")
    focus = Focus(frozenset(ids), bool(message.get("ahead"))) if "about" in message else None
    return OrderRequest(
        zone, facts, via, False, "signed" in message, "passed_on" in message, focus, "relays" in message
    )


def parse_zones(message: Mapping[str, Any]) -> list[OrderRequest]:
    """A request about many zones, each as for `parse_orders`."""
    refuse_unknown_fields(message, {"zones"})
    return [parse_orders(each)._replace(is_brief=True) for each in list_field(message, "zones", dict)]


@lru_cache(maxsize=2**15)  # each host of a cell tells the same, in every round
def fact_from_text(text: str) -> Fact:
    (fact,) = filter(needs_signature, decoded(bytes.fromhex(text)))
    return fact


def answer_orders(
    node: "Node", tick: int, request: OrderRequest, names: Mapping[int, str], states: OrderStates, hosts: Sequence[int]
) -> dict[str, Any]:
    """For a box, or for those `hosts`. It never waits, and acknowledges nothing: the operator counts the disks."""
    facts, orders, zone = node.facts, node.orders, request.zone
    rows, flags = states.concerned(zone, request.facts)
    running = node.ids[rows[node.running[rows]]].tolist()
    if len(rows) and not orders.public_key:
        return {"status": "refused", "reason": "it has no operator's key yet: see `fairvolt allow-orders --help`"}
    may_relay = request.is_for_relays and orders.public_key and not (len(rows) or node.keeping.stores)
    relays = node.ids[facts.follows(zone) & node.running].tolist() if may_relay else []
    now_s, running = orders.clock_s(tick), running + relays
    held, left_out = _in_focus(node, hosts, request, running, now_s)
    if reason := _why_refused(node, request, held, now_s, is_concerned=bool(len(rows))):
        return {"status": "refused", "reason": reason}
    dated = () if request.is_passed_on else request.facts
    if reason := why_too_far_ahead(dated, held, now_s, is_zones_clock=bool(node.keeping.stores)):
        # A box's own clock may be the wrong one. It then hears the limit from a neighbor.
        return {"status": "refused" if node.keeping.stores else "retry", "reason": reason}
    request = request._replace(facts=as_first_given(request.facts, held))
    is_news = not {*held}.issuperset(request.facts)
    told = running if request.via is None else [device for device in running if names[device] == request.via]
    if request.via is None and node.keeping.stores:
        _file(node, hosts, request)
    elif told:
        for place, fact in enumerate(request.facts):
            facts.give(told[:1] if place else told, fact)
        node.backlog.add(told, request.facts[1:])
        # Only frames show who has missed one. And no radio joins the regulators and capacitors of a whole feeder.
        if not node.has_frames or states.is_of_steppers(zone):
            _file(node, hosts, request._replace(via=None))
    answer = {"status": "heard", "clock_s": now_s, **votes(node, hosts, request.facts)}
    answer["devices"] = states.of(rows, flags, request.facts, request.is_brief, request.focus)
    if relays:
        answer["relays"] = [
            {"device": names[each], "saved": all(facts.is_saved(each, fact) for fact in request.facts)}
            for each in relays
        ]
    if not node.keeping.stores and (other_zones := states.other_zones()):
        answer["other_zones"] = other_zones
    if is_news:
        held, left_out = _in_focus(node, hosts, request, running, now_s)
    answer["signed"] = [fact.encode().hex() for fact in held]
    answer |= {"leaps": sorted(leaps)} if (leaps := orders.leaps.of(zone)) else {}
    return answer | left_out | {"obeys": _OBEYED, "reads_bylines": True}


def answer_from_stores(node: "Node", tick: int, request: OrderRequest, hosts: Sequence[int]) -> dict[str, Any]:
    """A host with no measurements knows nothing of its controllers, but its cell's quorums may need its disk."""
    if not node.keeping.stores:
        return {}
    held, last_s = _held(node, hosts, request.zone, ()), node.orders.clock_s(tick)
    is_ahead = why_too_far_ahead(request.facts, held, last_s, is_zones_clock=True)
    if request.via is None and not (is_ahead or _why_refused(node, request, held, last_s, is_concerned=True)):
        _file(node, hosts, request := request._replace(facts=as_first_given(request.facts, held)))
    signed = [fact.encode().hex() for fact in _held(node, hosts, request.zone, ())]
    return votes(node, hosts, request.facts) | {"signed": signed, "last_clock_s": last_s}


def _held(node: "Node", hosts: Sequence[int], zone: int, running: Sequence[int]) -> list[Fact]:
    if not (stores := node.keeping.stores):
        return [*filter(needs_signature, node.facts.held_among(running, zone))]
    return _latest(each for host in hosts for each in stores[host].orders_of(zone))


def _in_focus(
    node: "Node", hosts: Sequence[int], request: OrderRequest, running: Sequence[int], now_s: float
) -> tuple[list[Fact], dict[str, int]]:
    """The orders to tell, and how many of each sort are left out."""
    zone, stores = request.zone, node.keeping.stores
    if not request.focus:
        return _held(node, hosts, zone, running), {}
    leapt_s = sum(leap.ticks for leap in node.orders.leaps.of(zone)) * TICK_S
    choose = partial(chosen, focus=request.focus, given=request.facts, now_s=now_s, leapt_s=leapt_s)
    if stores:
        choices = [choose(stores[host].lives_in(zone)) for host in hosts]
        own = zip(hosts, choices, strict=True)
        told = _latest(fact for host, choice in own for fact in stores[host].orders_at(zone, choice.told))
    else:
        held = _held(node, hosts, zone, running)
        choices = [choose(lives_of(held))]
        subjects = {*choices[0].told}
        told = [fact for fact in held if fact.kind != FactKind.ORDER or fact.subject in subjects]
    most = {sort: max((getattr(each, sort) for each in choices), default=0) for sort in ("spent", "ahead")}
    return told, {sort: count for sort, count in most.items() if count}


def _latest(facts: Iterable[Fact]) -> list[Fact]:
    return [*{fact.key: fact for fact in sorted({*facts})}.values()]


def _file(node: "Node", hosts: Sequence[int], request: OrderRequest) -> None:
    """Each store hands the orders to its own controllers, so they take no airtime."""
    for fact, host in product(filter(node.orders.admits, request.facts), hosts):
        node.keeping.stores[host].file(Kept(fact, is_for_radio=False))


def _why_refused(node: "Node", request: OrderRequest, held: Sequence[Fact], now_s: float, is_concerned: bool) -> str:
    if is_concerned and not all(map(node.orders.admits, request.facts)):
        return "the order is not signed with this cluster's operator-key, or by a person who may give it"
    return why_not_taken(request.facts, held, now_s)
