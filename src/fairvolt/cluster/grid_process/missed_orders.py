"""Orders, and ends of orders, that a record lacks: its grid process was down, or its disk has been lost since.

It takes only what the operator has signed, so an order that hosts have lost stays a breach.
"""

import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import cache
from pathlib import Path

from fairvolt.cluster.grid_process.undone_orders import recorded_orders, standing_orders
from fairvolt.control.orders.order import Order, OrderKind, orders_in, sweep_of
from fairvolt.errors import InputError
from fairvolt.host.access import machines_access
from fairvolt.host.api_client import call
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.keys.credential import Credential
from fairvolt.keys.keyring import Keyring
from fairvolt.logs import log
from fairvolt.operator.giving import held_in
from fairvolt.operator.log import Json
from fairvolt.record.read import Record
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.order_events import order_id, with_id
from fairvolt.units import TICKS_PER_S
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import zones_of

_ASK_AGAIN_S, _WAIT_S = 1.0, 5.0


class MissedOrders:
    """Asks each host of these zones until it has answered once."""

    def __init__(
        self,
        folder: ClusterFolder,
        out: Path,
        zones: Collection[str],
        tick: int,
        note: Callable[[list[Json]], object],
    ) -> None:
        self._folder, self._out, self._zones, self._tick, self._note = folder, out, zones, tick, note
        self.credential: Credential | None = None  # the grid process's latest
        self._closed = threading.Event()
        threading.Thread(target=self._work, name="missed orders", daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def _work(self) -> None:
        try:
            if not self._folder.public_key():  # so its hosts take no orders
                return
            recorded = recorded_orders(scenario := Record(self._out).scenario, self._zones)
            for about in self._replies(scenario):
                if missed(recorded, *about, self._tick):  # unless its giver, or another reply, has noted it since
                    self._note(missed(recorded := self._recorded(), *about, self._tick))
        except (InputError, OSError) as error:
            log("orders_not_fetched", level="warning", problem=f"{error}. The audit may not know of some orders")

    def _replies(self, scenario: Scenario) -> Iterator[tuple[str, int, Json]]:
        """With each zone's name and number."""
        folder, addresses = self._folder, self._folder.addresses()
        access = cache(lambda credential: machines_access(folder, addresses, Keyring(credential)))
        placement = folder.placement()
        hosts = {row: placement[name] for row, name in enumerate(scenario.devices.name) if name in placement}
        zones = {name: zone for name, zone in zones_of(scenario, hosts).items() if name in self._zones}
        unasked = {host: [name for name, zone in zones.items() if host in zone.hosts] for host in addresses.serving}

        def ask(host: int) -> Iterator[tuple[str, int, Json]]:
            for name in unasked[host].copy():
                asking = {"zone": zones[name].number}
                _, reply = call(addresses.serving[host], access(self.credential), ORDERS_PATH, asking, _WAIT_S)
                if "devices" not in reply:
                    return
                if any(each["running"] for each in reply["devices"]) or not reply["devices"]:
                    unasked[host].remove(name)
                    yield name, zones[name].number, reply

        while any(unasked.values()) and not self._closed.wait(_ASK_AGAIN_S):
            for host in unasked if self.credential else ():
                yield from ask(host)

    def _recorded(self) -> list[Event]:
        return recorded_orders(Record(self._out).scenario, self._zones)


def missed(recorded: Sequence[Event], zone: str, number: int, reply: Json, tick: int) -> list[Json]:
    """The events that one host's reply adds at the tick of a start. Whatever is signed later is noted by its giver."""
    held, at_s = held_in([reply]), tick / TICKS_PER_S
    recorded = [event for event in recorded if event.fields["zone"] == zone]
    known = {order_id(with_id(event)["id"]) for event in recorded if "ends" not in event.fields}
    orders, sweep = [order for order in orders_in(held) if order.given_s <= at_s], sweep_of(number, held)
    running = [each for each in reply["devices"] if each["running"]]
    ended = {order.id for order in orders if order.ended} - {order.id for order in orders if not order.ended}
    by_hand = (event.fields for event in recorded if event.tick > tick and "held_by" in event.fields)
    ended -= {order_id(name) for fields in by_hand for name in fields.get("ends", ())}
    lines: list[Json] = []
    for (_, id_), event in standing_orders(recorded, tick).items():
        if id_ in ended or sweep.voids_given(id_, event.at_s):
            free = [each["device"] for each in running if f"{id_:08x}" not in each["in_force"]]
            lines.append({"order": "resume", "ends": [f"{id_:08x}"], "held_by": free})
    for order in orders:
        if order.id not in known and order.stands(at_s + 1):
            lines += _as_given(order, running, at_s)
    return [{"at_s": at_s, "kind": "order", "zone": zone, **line} for line in lines]


def _as_given(order: Order, running: Sequence[Json], at_s: float) -> list[Json]:
    fields = order.described() | ({} if order.until_s is None else {"for_s": order.until_s - at_s})
    fields["held_by"] = [each["device"] for each in running if fields["id"] in each["in_force"]]
    if order.kind == OrderKind.OPT_OUT:  # the member's own host tells of it
        return [fields | {"member": each["device"]} for each in running if each["id"] == order.terms]
    return [fields]
