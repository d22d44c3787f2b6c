"""How a zone's controllers stand with its orders, as an operator is told."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.focus import Focus
from fairvolt.control.orders.order import OrderKind, member_named, needs_signature
from fairvolt.units import STEPPER, Array

if TYPE_CHECKING:
    from fairvolt.control.node import Node

_FLAGS = "in_zone", "regulates", "has_left", "running", "may_hold_curve", "ramping_down", "winding_down"
_BITS = 1 << np.arange(len(_FLAGS))


class OrderStates:
    """It holds until the node's next step. An order to every zone asks about hundreds of zones, which share it."""

    def __init__(self, node: "Node", names: Mapping[int, str], may_hold_curve: Array) -> None:
        self._node, self._names, settings = node, names, node.fleet.settings
        self._zones, self._homes = settings["zone"].copy(), node.following.commissioned.settings["zone"].copy()
        self._steppers = np.flatnonzero(settings["kind"] == STEPPER)
        self._motion = np.array([may_hold_curve, *node.slowing_down(slice(None))])

    def is_of_steppers(self, zone: int) -> bool:
        return zone in self._zones[self._steppers]

    def other_zones(self) -> list[int]:
        """Of a box: those beside its own by the tables, that it is in or holds orders of."""
        orders = filter(needs_signature, self._node.facts.held_by(self._node.ids.item(0)).values())
        return sorted({*self._zones.tolist(), *(fact.zones[0] for fact in orders)}.difference(self._homes.tolist()))

    def concerned(self, zone: int, given: Sequence[Fact]) -> tuple[Array, Array]:
        """The rows that the zone's orders or the `given` ones may bind, and the `_FLAGS` of each as bits."""
        node, facts = self._node, self._node.facts
        in_zone, regulates = self._zones == zone, np.zeros(len(self._zones), bool)
        if len(self._steppers):
            regulates[self._steppers] = facts.follows(zone)[self._steppers]
        belongs = in_zone | regulates | (self._homes == zone)
        former = [] if node.keeping.stores else facts.keepers(zone) + facts.seekers(zone)
        has_left = ~belongs & _among(node.ids, node.orders.obeying_from_outside(zone) + former)
        rows = np.flatnonzero(belongs | has_left | _among(node.ids, [*map(member_named, given)]))
        flags = [in_zone[rows], regulates[rows], has_left[rows], node.running[rows], *self._motion[:, rows]]
        return rows, _BITS @ flags

    def of(
        self, rows: Array, flags: Array, given: Sequence[Fact], is_brief: bool, focus: Focus | None = None
    ) -> list[dict[str, Any]]:
        """If it `is_brief`, controllers whose states are alike share one, which names the others.

        Under a `focus` that does not look ahead, it lists only the limits that are meant.
        """
        meant = focus.ids_with(given) if focus and not focus.looks_ahead else None
        node, names, members = self._node, self._names, {*map(member_named, given)}
        hosts, stores = node.placement.hosts[rows].tolist(), node.keeping.stores
        unsynced = {host for host in stores.keys() & hosts if not all(map(stores[host].has_synced, given))}
        alike: dict[tuple, list[int]] = {}
        of_facts, of_orders = node.facts.likeness, node.orders.likeness
        for device, host, own in zip(node.ids[rows].tolist(), hosts, flags.tolist(), strict=True):
            likeness = (of_facts(device), of_orders(device)) if is_brief and device not in members else device
            alike.setdefault((host, own, likeness), []).append(device)
        states = []
        for (host, own, _), (device, *others) in alike.items():
            is_saved = host not in unsynced and all(node.facts.is_saved(device, fact) for fact in given)
            state = {"device": names[device], "id": device, "host": host, "saved": is_saved}
            state["in_doubt"] = node.orders.is_in_doubt(device)
            state["in_force"] = [
                f"{order.id:08x}"
                for order in node.orders.listed(device)
                if meant is None or order.id in meant or order.kind != OrderKind.LIMIT
            ]
            state |= {name: bool(own >> bit & 1) for bit, name in enumerate(_FLAGS)}
            states.append(state | {"alike": [names[each] for each in others]} if others else state)
        return states


def _among(ids: Array, devices: Sequence[int | None]) -> Array:
    named = [device for device in devices if device is not None]
    return np.isin(ids, named) if named else np.zeros(len(ids), bool)
