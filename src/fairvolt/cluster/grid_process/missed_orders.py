"""Orders, and ends of orders, that a record lacks: they were posted to a host directly, or its grid process was down.

It takes only what the operator has signed, so an order that hosts have lost stays a breach.
"""

import threading
from collections import deque
from collections.abc import Callable, Collection, Sequence
from functools import cache, cached_property, lru_cache, partial
from itertools import cycle, filterfalse
from pathlib import Path
from typing import NamedTuple

from fairvolt.cluster.grid_process.noted_orders import NotedOrders, names_in
from fairvolt.cluster.grid_process.operator_watch import OperatorWatch
from fairvolt.cluster.grid_process.share import GridShare
from fairvolt.cluster.grid_process.undone_orders import recorded_orders, standing_orders
from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.orders.order import Order, OrderKind, order_in, orders_in, sweep_of
from fairvolt.control.orders.superseding import span_of
from fairvolt.errors import InputError
from fairvolt.host.access import machines_access
from fairvolt.host.api_client import call
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.host.order_desk import fact_from_text
from fairvolt.keys.credential import Credential
from fairvolt.keys.keyring import Keyring
from fairvolt.logs import log
from fairvolt.operator.log import Json
from fairvolt.record.limits import is_limit, note_limits
from fairvolt.record.operator_absences import note_unreached
from fairvolt.record.read import Record
from fairvolt.scenario.model import Event
from fairvolt.scenario.order_events import lasts_s, order_id, with_id
from fairvolt.units import TICK_S, TICKS_PER_S
from fairvolt.wire.addresses import Address, Addresses
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import zones_of

_ASK_AGAIN_S, _WAIT_S = 1.0, 5.0
_MOST_HEARD = 30  # turns. By then no host reports an order as news any more
_MOST_DELAY_S = 30.0  # from an order's posting until it is heard of here. Its own date is only its signer's word

_Question = tuple[int, str, int]  # a host, and a zone's name and number


class Grid(NamedTuple):
    """The grid process whose record it is."""

    number: int
    first_tick: int
    now_s: Callable[[], float]
    write: Callable[..., None]
    note_events: Callable[[list[Json]], object]


class MissedOrders:
    """After a restart it asks each host about each zone, once. From then on it asks one host a second for news."""

    def __init__(self, folder: ClusterFolder, out: Path, share: GridShare, zones: Collection[str], grid: Grid) -> None:
        self._share = share
        self._folder, self._out, self._zones, self._grid = folder, out, zones, grid
        self._names = {number: name for number, name in enumerate(share.scenario.zones) if name in zones}
        self._scripted = [each for each in recorded_orders(share.scenario, zones) if "held_by" not in each.fields]
        self._noted = NotedOrders(out)
        self.credential: Credential | None = None  # the grid process's latest
        self._access = lru_cache(1)(lambda credential: machines_access(folder, self._addresses, Keyring(credential)))
        self._closed, self._noting = threading.Event(), threading.Lock()
        threading.Thread(target=self._work, name="missed orders", daemon=True).start()

    def close(self) -> None:
        with self._noting:
            self._closed.set()

    @cached_property
    def _addresses(self) -> Addresses:
        return self._folder.addresses()

    def _work(self) -> None:
        try:
            if self._folder.public_key():  # or its hosts take no orders
                self._follow()
        except (InputError, OSError) as error:
            log("orders_not_fetched", level="warning", problem=f"{error}. The audit may not know of some orders")

    def _follow(self) -> None:
        grid, serving = self._grid, self._addresses.serving
        hosts = cycle([host for host in self._folder.cells().of_grid(grid.number).hosts if host in serving])
        due_ticks = [event.tick for event in self._scripted if grid.number]
        watch = OperatorWatch(due_ticks, grid.first_tick, self._operators_clock_s, self._note_unreached)
        self._note_unreached(None, grid.first_tick)
        before_start = self._questions(self._zones) if grid.first_tick else set()
        since_start, heard = set[_Question](), deque[set[str]](maxlen=_MOST_HEARD)
        while not self._closed.wait(_ASK_AGAIN_S):
            if self.credential:
                self._ask(before_start, partial(missed, tick=grid.first_tick))
                self._ask(since_start, posted)
                news = set(self._call(serving[next(hosts)], None).get("signed", ()))
                since_start |= self._questions(self._zones_of_unknown(news.difference(*heard)))
                heard.append(news)
                watch.tend(int(grid.now_s() * TICKS_PER_S))

    def _zones_of_unknown(self, texts: Collection[str]) -> set[str]:
        """Nearly all orders were noted by whoever gave them. That can be seen without reading the record's tables."""
        orders = [each for each in map(order_in, map(fact_from_text, texts)) if each and each.zone in self._names]
        if not orders:
            return set()
        known = {*self._noted.latest(), *(each for event in self._scripted for each in names_in(with_id(event)))}
        return {self._names[each.zone] for each in orders if (self._names[each.zone], each.id, each.ended) not in known}

    def _questions(self, zones: Collection[str]) -> set[_Question]:
        if not zones:
            return set()
        scenario, hosts = self._share.scenario, dict(enumerate(self._share.host.tolist()))
        return {
            (host, name, zone.number)
            for name, zone in zones_of(scenario, hosts).items()
            for host in zone.hosts
            if name in zones and host in self._addresses.serving
        }

    def _ask(self, unasked: set[_Question], lacking: Callable[[Sequence[Event], str, int, Json], list[Json]]) -> None:
        """Removes from `unasked` the questions that are answered."""
        part, silent = self._share.scenario, set()
        recorded = cache(lambda: recorded_orders(Record(self._out, part=part).scenario, self._zones))
        for host, name, number in sorted(unasked):
            reply = {} if host in silent else self._call(self._addresses.serving[host], {"zone": number})
            if "devices" not in reply:
                silent.add(host)
            elif any(each["running"] for each in reply["devices"]) or not reply["devices"]:
                unasked.remove((host, name, number))
                if lacking(recorded(), name, number, reply):
                    recorded.cache_clear()  # its giver, or another reply, may have noted it since
                    self._unless_closed(self._note, lacking(recorded(), name, number, reply))

    def _note(self, lines: list[Json]) -> None:
        self._grid.write(note_limits, self._out, [*filter(is_limit, lines)])
        self._grid.note_events([*filterfalse(is_limit, lines)])

    def _operators_clock_s(self) -> float | None:
        return self._call(self._addresses.grids[0], {"zone": 0}).get("clock_s")

    def _note_unreached(self, first_tick: int | None, end_tick: int | None) -> None:
        if self._grid.number:
            self._unless_closed(self._grid.write, note_unreached, self._out, self._grid.number, first_tick, end_tick)

    def _unless_closed(self, note: Callable[..., object], *content: object) -> None:
        """The record may have been finished since."""
        with self._noting:
            if not self._closed.is_set():
                note(*content)

    def _call(self, address: Address, message: Json | None) -> Json:
        return call(address, self._access(self.credential), ORDERS_PATH, message, _WAIT_S)[1]


def posted(recorded: Sequence[Event], zone: str, number: int, reply: Json) -> list[Json]:
    """Two events, as for an order that a command gave: from when it may have been given, and who has it now."""
    now_s, held, lines = reply["clock_s"], orders_in(_held_in(reply)), []
    for line in missed(recorded, zone, number, reply, round(now_s * TICKS_PER_S)):
        id_ = order_id(line["ends"][0] if "ends" in line else line["id"])
        given_s = max((order.given_s for order in held if order.id == id_), default=now_s)
        early_s = min(now_s - given_s, _MOST_DELAY_S)
        length = {key: line[key] + early_s for key in ["in_s" if "in_s" in line else "for_s"] if key in line}
        lines += [line | {"at_s": round(now_s - early_s, 1), "held_by": [], **length}, line]
    return lines


def missed(recorded: Sequence[Event], zone: str, number: int, reply: Json, tick: int) -> list[Json]:
    """The events that one host's reply adds at that tick, of those signed by then."""
    held, at_s = _held_in(reply), tick / TICKS_PER_S
    recorded = [event for event in recorded if event.fields["zone"] == zone]
    known = {order_id(with_id(event)["id"]) for event in recorded if "ends" not in event.fields}
    orders, sweep = [order for order in orders_in(held) if order.given_s <= at_s], sweep_of(number, held)
    running = [each for each in reply["devices"] if each["running"]]
    unended = {order.id for order in orders if not order.ended}
    ended = {order.id for order in orders if order.ended} - unended
    by_hand = (event.fields for event in recorded if event.tick > tick and "held_by" in event.fields)
    ended -= {order_id(name) for fields in by_hand for name in fields.get("ends", ())}
    lines: list[Json] = []
    for (_, id_), event in standing_orders(recorded, tick).items():
        is_displaced = id_ not in unended and any(_has_displaced(order, event) for order in orders)
        if id_ in ended or is_displaced or sweep.voids_given(id_, event.at_s):
            free = [each["device"] for each in running if f"{id_:08x}" not in each["in_force"]]
            lines.append({"order": "resume", "ends": [f"{id_:08x}"], "held_by": free})
    # Of one tick, a limit is read before the end that this line takes back.
    undone, is_back = _ended_by_a_restore(recorded), {"at_s": (tick + 1) / TICKS_PER_S, "by_restore": True}
    for order in sorted(orders, key=lambda each: each.dated_s):
        if (order.id not in known or order.id in undone) and order.stands(at_s + 1):
            lines += [line | is_back if order.id in undone else line for line in _as_given(order, running, at_s)]
    return [{"at_s": at_s, "kind": "order", "zone": zone, **line} for line in lines]


def _ended_by_a_restore(recorded: Sequence[Event]) -> set[int]:
    """And by nothing else. A host that was given up then may come back with them."""
    is_undone: dict[int, bool] = {}
    for fields in map(with_id, recorded):
        for name in fields["ends"] if "ends" in fields else [fields["id"]]:
            is_undone[order_id(name)] = "ends" in fields and bool(fields.get("by_restore"))
    return {id_ for id_, each in is_undone.items() if each}


def _has_displaced(end: Order, recorded: Event) -> bool:
    """Hosts forget a limit that a later one has outlasted. Once that one is resumed, only its end tells of this."""
    fields = recorded.fields
    if not (end.ended and end.kind == OrderKind.LIMIT and is_limit(fields) and span_of(end).has_begun):
        return False
    later = end.before_its_end()
    is_later = later.begins_s > recorded.at_s + fields.get("in_s", 0) - TICK_S
    outlasts = later.until_s is None or later.until_s > recorded.at_s + lasts_s(fields) - TICK_S
    return is_later and outlasts and later.is_standing == bool(fields.get("standing"))


def _as_given(order: Order, running: Sequence[Json], at_s: float) -> list[Json]:
    begins_s = max(order.begins_s, at_s) if order.delay_ticks else at_s
    fields = order.described() | ({} if order.until_s is None else {"for_s": max(order.until_s - begins_s, 1)})
    fields |= {"in_s": begins_s - at_s} if begins_s > at_s else {}
    fields["held_by"] = [each["device"] for each in running if fields["id"] in each["in_force"]]
    if order.kind == OrderKind.OPT_OUT:  # the member's own host tells of it
        return [fields | {"member": each["device"]} for each in running if each["id"] == order.terms]
    return [fields]


def _held_in(reply: Json) -> dict[Key, Fact]:
    return {fact.key: fact for fact in sorted(map(fact_from_text, reply["signed"]))}
