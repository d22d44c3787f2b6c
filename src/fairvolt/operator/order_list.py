"""The orders that a fleet's machines hold, with who gave them and why."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from functools import cache, partial
from typing import NamedTuple

from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.orders.bounds import has_sound_terms
from fairvolt.control.orders.order import Order, OrderKind, is_an_end, order_in, orders_in
from fairvolt.control.orders.superseding import precedence
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.keys.signer import author_of, described_byline, is_authorized
from fairvolt.operator.client import PAUSE_S, Client, callers
from fairvolt.operator.counting import AS_RELAY, MACHINE
from fairvolt.operator.log import Json
from fairvolt.operator.spreading import replies_of
from fairvolt.operator.zone_clock import ZoneClock, clock_of
from fairvolt.operator.zone_view import Standing, ZoneView, listed_ids
from fairvolt.store.quorums import OTHER_COPIES
from fairvolt.wire.zones import Zone

IN_FORCE, RESUMED, RAN_OUT = "in force", "resumed", "ran out"

_ASKED_FOR_REVOCATIONS = 2
_UNSPENT = {"about": [], "ahead": True}


class OrderList(NamedTuple):
    orders: list[Json]  # by zone, and then from the oldest on
    unsure: dict[str, str]  # the zones that may have more, and why
    heard_share: dict[str, float]  # of each zone's machines, that told their orders
    refused: dict[str, str]  # the zones of which a machine refused to, and why


def list_orders(
    client: Client, zones: Mapping[str, Zone], deadline_s: float, is_urgent: bool = False, with_history: bool = True
) -> OrderList:
    """Ended ones too, until they are swept. Without history, it may lack those that no controller obeys."""
    views = view_zones(client, zones, deadline_s, is_urgent, None if with_history else _UNSPENT)
    if doubtful := {name: zones[name] for name, view in views.items() if _needs_history(view)}:
        views |= view_zones(client, doubtful, deadline_s, is_urgent)
    return OrderList(
        described_orders(client, views),
        {name: view.why_partial for name, view in views.items() if not view.is_whole},
        {name: view.heard_share for name, view in views.items()},
        {name: view.refusal for name, view in views.items() if view.refusal},
    )


def view_zones(
    client: Client, zones: Mapping[str, Zone], deadline_s: float, is_urgent: bool = False, focus: Json | None = None
) -> dict[str, ZoneView]:
    """It asks once, and then until each view is whole or the deadline nears. Over a mesh, an urgent one is a sample."""

    def ask(host: int, names: list[str]) -> None:
        more = [{"relays": True} if host in relays.get(name, ()) else {} for name in names]
        messages = {at: {"zone": zones[name].number, **(focus or {}), **more[at]} for at, name in enumerate(names)}
        for at, reply in replies_of(client, ORDERS_PATH, host, messages, deadline_s=deadline_s if views else 0).items():
            replies[names[at]][host] = reply | {MACHINE: host} | ({AS_RELAY: True} if more[at] else {})

    keepers = {
        name: zone.hosts if client.has_agents else client.hosts_around(zone.hosts) for name, zone in zones.items()
    }
    if is_urgent and (mesh := client.mesh_rounds()):
        keepers, relays, unbuilt = {name: mesh.sample(hosts) for name, hosts in keepers.items()}, {}, {}
    else:
        relays = _relays_of_small_zones(client, zones)
        # The orders of a zone with no box yet are on its guests. Each box is asked something, and says if it is one.
        unbuilt = {zones[name].number: name for name in relays if not zones[name].hosts}
        for name in [*unbuilt.values()][:1]:
            relays[name] = {*client.hosts}.difference(*keepers.values(), *relays.values())
        keepers |= {name: [*keepers[name], *boxes] for name, boxes in relays.items()}
    replies: dict[str, dict[int, Json]] = {name: {host: {} for host in hosts} for name, hosts in keepers.items()}
    views, operator_keys = dict[str, ZoneView](), client.operator_keys
    with callers(len(set().union(*keepers.values())), client.has_agents) as pool:
        while True:
            zones_on = defaultdict[int, list[str]](list)
            for name, hosts in keepers.items():
                for host in hosts:
                    zones_on[host].append(name)
            list(pool.map(ask, zones_on, zones_on.values()))
            views |= {name: ZoneView(zones[name], [*replies[name].values()], operator_keys) for name in keepers}
            keepers = {name: hosts for name in keepers if (hosts := _to_ask_again(views[name]))}
            if guests := _unasked_guests(replies, unbuilt):
                relays |= {name: relays[name] | boxes for name, boxes in guests.items()}
                keepers = {name: [*keepers.get(name, ()), *guests.get(name, ())] for name in {*keepers, *guests}}
                continue
            if not keepers or time.monotonic() + PAUSE_S >= deadline_s:
                return views
            time.sleep(PAUSE_S)


def described_orders(client: Client, views: Mapping[str, ZoneView]) -> list[Json]:
    """By zone, and then from the oldest on."""
    answering = {reply[MACHINE] for view in views.values() for reply in view.replies if "signed" in reply}
    revocations = cache(partial(client.revocations, sorted(answering)[:_ASKED_FOR_REVOCATIONS]))
    present_key = client.operator_keys[-1]

    def is_void(signed: Fact) -> bool:
        author = author_of(signed)
        is_revoked = author and revocations().has_voided(author)
        return is_revoked or not is_authorized(signed, present_key)

    wall_clock_s = time.time() if client.has_agents else None
    return [
        {"zone": name, **row}
        for name, view in views.items()
        for row in _described(view, clock_of(view, wall_clock_s), is_void)
    ]


def _relays_of_small_zones(client: Client, zones: Mapping[str, Zone]) -> dict[str, set[int]]:
    """One or two boxes may all be on empty disks. Their neighbors then have the orders."""
    small = {name: zone.hosts for name, zone in zones.items() if client.has_agents and len(zone.hosts) <= OTHER_COPIES}
    if not small:
        return {}
    neighbors_of = client.roster.neighbors_of
    return {name: {each for box in own for each in neighbors_of(box) or ()} - {*own} for name, own in small.items()}


def _unasked_guests(replies: Mapping[str, Mapping[int, Json]], unbuilt: Mapping[int, str]) -> dict[str, set[int]]:
    guests = defaultdict[str, set[int]](set)
    for box, reply in (each for own in replies.values() if unbuilt for each in own.items()):
        for name in map(unbuilt.get, reply.get("other_zones", ())):
            if name and box not in replies[name]:
                guests[name].add(box)
    return guests


def _needs_history(view: ZoneView) -> bool:
    """Whether an order that was left out may be the end of one that was told, or may still be obeyed."""
    if not view.left_out("spent"):
        return False
    told = {id_ for order in map(order_in, view.signed) if order for id_ in listed_ids(order)}
    do_all_agree = len({frozenset(reply["signed"]) for reply in view.replies if "signed" in reply}) == 1
    return not (do_all_agree and all(told.issuperset(state["in_force"]) for state in view.states))


def _to_ask_again(view: ZoneView) -> list[int]:
    if view.is_whole:
        return []
    asked, unheard = {reply[MACHINE] for reply in view.replies}, (Standing.SILENT, Standing.STORE_ONLY)
    return [host for host, standing in view.standings.items() if standing in unheard and host in asked]


def _without_twins(orders: list[Order]) -> list[Order]:
    """Two givers may have signed one limit at the same moment. The later stands for both."""
    limits = sorted((order for order in orders if order.kind == OrderKind.LIMIT), key=precedence)
    latest = {(limit.id, limit.terms, limit.ended): limit for limit in limits}
    return [*(order for order in orders if order.kind != OrderKind.LIMIT), *latest.values()]


def _kept_against_void_ends(view: ZoneView, obeying: Counter[str], is_void: Callable[[Fact], bool]) -> dict[Key, Fact]:
    """Machines keep an order from after the revocation of the key that has ended it."""
    ended = (fact for fact in view.signed if is_an_end(view.held[fact.key]) and not is_an_end(fact))
    obeyed = (fact for fact in ended if (order := order_in(fact)) and any(map(obeying.get, listed_ids(order))))
    return {fact.key: fact for fact in obeyed if is_void(view.held[fact.key])}


def _described(view: ZoneView, clock: ZoneClock, is_void: Callable[[Fact], bool]) -> list[Json]:
    names = {id_: name for name, id_ in view.zone.ids.items()} | {each["id"]: each["device"] for each in view.states}
    obeying = Counter[str]()
    for state in view.states:
        obeying.update(dict.fromkeys(state["in_force"], 1 + len(state.get("alike", ()))))
    held = view.held | _kept_against_void_ends(view, obeying, is_void)
    orders = {*_without_twins(clock.current(orders_in(held)))}
    rows, binding = [], clock.limit_in_force([*filter(has_sound_terms, orders)])
    for fact in held.values():
        if not (order := order_in(fact)) or order not in orders:
            continue
        row, now_s = order.described() | described_byline(fact), clock.now_for(order)
        row["state"] = RESUMED if order.ended else IN_FORCE if order.stands(now_s) else RAN_OUT
        row["left_s"] = round(order.until_s - now_s, 1) if order.stands(now_s) and order.until_s else None
        row["obeyed_by"] = sum(obeying[id_] for id_ in listed_ids(order))
        if row["state"] == RAN_OUT and row["obeyed_by"] and now_s > (order.until_s or 0) + 1:  # by their own clocks
            row |= {"state": IN_FORCE, "left_s": 0.0}
        if order.kind == OrderKind.LIMIT and order.stands(now_s):
            row |= {"binds": order == binding} | clock.described(order)
        if order.kind == OrderKind.OPT_OUT:
            row["member"] = names.get(order.terms, f"device {order.terms}")
        if not has_sound_terms(order):
            row["out_of_range"] = True
        if not order.ended and is_void(fact):
            row["author_revoked"] = True
        rows.append((row.get("given_at", ""), order.given_s, row["id"], row))
    return [row for *_, row in sorted(rows, key=lambda each: each[:-1])]
