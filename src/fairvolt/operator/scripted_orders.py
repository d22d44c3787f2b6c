"""The scenario's orders, each repeated until it is acknowledged."""

import math
import threading
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING

from fairvolt.control.orders.signatures import KEY_BYTES, public_key_of
from fairvolt.errors import InputError
from fairvolt.host.api_client import IS_VOID
from fairvolt.host.order_desk import parse_orders
from fairvolt.logs import log
from fairvolt.operator.client import Client
from fairvolt.operator.drafting import KEPT_S
from fairvolt.operator.giving import Giving
from fairvolt.operator.spreading import give
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.order_events import lasts_s, order_id, with_id
from fairvolt.units import TICK_S
from fairvolt.wire.zones import read_zones, zones_of

if TYPE_CHECKING:
    from fairvolt.host.hosted_node import HostedNode
    from fairvolt.wire.folder import ClusterFolder

_VIRTUAL_KEY = bytes(KEY_BYTES)  # it guards nothing, and a seed must replay the same letters
_ROUND_TICKS = 3
_RESUME_TRIES = 60  # what it ends may still be on its way


def scripted_orders(scenario: Scenario) -> deque[Event]:
    return deque(event for event in scenario.events if event.kind == "order" and "held_by" not in event.fields)


class VirtualOrders:
    def __init__(self, region: Scenario, node: "HostedNode") -> None:
        self.given: list[Giving] = []
        self._unsettled: list[Giving] = []
        self._coming, self._node = scripted_orders(region), node
        self._ids = dict(zip(region.devices.name.tolist(), region.devices.id.tolist(), strict=True))
        self._zones = zones_of(region, dict(enumerate(node.placement.hosts.tolist())))
        node.open_store(public_key_of(_VIRTUAL_KEY), node.placement.cell_hosts)  # also those with none of this region

    def step(self, tick: int) -> None:
        """Call it after the node's step."""
        for giving in self._unsettled if tick % _ROUND_TICKS == 0 else ():
            self._ask(giving)
        while self._coming and self._coming[0].tick <= tick:
            fields = with_id(event := self._coming.popleft())
            if (zone := self._zones[fields["zone"]]).ids or zone.number in self._node.fleet.settings["zone"]:
                self.given.append(giving := Giving(fields, zone, _VIRTUAL_KEY, event.at_s))
                self._unsettled.append(giving)
                self._ask(giving)
                self._ask(giving)
        self._unsettled = [
            giving for giving in self._unsettled if not giving.orders or giving.answer["status"] == "retry"
        ]

    def _ask(self, giving: Giving) -> None:
        for _ in range(2):
            giving.take([self._node.take_orders(parse_orders(giving.message), self._ids)])
            if not giving.votes.lacks_only_a_round:
                return


def give_in_real_time(
    events: deque[Event], cluster: "ClusterFolder", client: Client, now_s: Callable[[], float], closed: threading.Event
) -> None:
    """A later start repeats an order only while controllers would still know of its end, so that changes nothing."""
    try:
        zones, key = read_zones(cluster.placed_path), cluster.operator_key()
    except InputError as error:
        log("orders_not_given", level="error", problem=str(error))
        return

    def insist(giving: Giving) -> None:
        tries_left = _RESUME_TRIES if "ends" in giving.fields else 1
        while tries_left and (answer := give(client, giving, closed.is_set))["status"] == "refused":
            if closed.wait(1):
                return
            if not answer["reason"].endswith(IS_VOID):  # after a rotation, it waits to be handed the new token
                tries_left -= 1

    ended_s = {(e.fields["zone"], order_id(name)): e.at_s for e in events for name in e.fields.get("ends", ())}
    for event in events:
        while now_s() < event.at_s:
            if closed.wait(TICK_S / 2):
                return
        fields = with_id(event)
        end_s = ended_s.get((fields["zone"], order_id(fields["id"])), math.inf)
        if now_s() < min(event.at_s + lasts_s(fields), event.at_s + KEPT_S, end_s):
            giving = Giving(fields, zones[fields["zone"]], key, begins_s=event.at_s)
            threading.Thread(target=insist, args=[giving], name="orders", daemon=True).start()
