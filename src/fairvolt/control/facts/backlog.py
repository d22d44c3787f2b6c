"""Facts that a machine hands its controllers a few in each tick, so that no number of them holds up a command."""

from collections.abc import Collection, Iterable

from fairvolt.control.facts.fact import Fact
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.order import OrderKind, Urgency, order_in, urgency

_COPIES_PER_TICK = 1000


class Backlog:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._due: dict[Fact, set[int]] = {}  # to these devices

    @property
    def binds(self) -> bool:
        """Whether a controller may have yet to get something that restrains it."""
        return any(urgency(fact) >= Urgency.BINDS_ALL for fact in self._due)

    def add(self, devices: Collection[int], facts: Iterable[Fact]) -> None:
        for fact in facts:
            if (order := order_in(fact)) and order.kind == OrderKind.OPT_OUT and order.terms in devices:
                self._facts.catch_up(order.terms, fact)
            self._due.setdefault(fact, set()).update(devices)

    def forget(self, devices: Collection[int]) -> None:
        for due in self._due.values():
            due.difference_update(devices)

    def step(self) -> None:
        room = _COPIES_PER_TICK
        for fact in sorted(self._due, key=urgency, reverse=True):
            key = fact.key
            lacking = sorted(each for each in self._due.pop(fact) if self._facts.held_by(each).get(key) != fact)
            for device in lacking[:room]:
                self._facts.catch_up(device, fact)
            if lacking[room:]:
                self._due[fact] = set(lacking[room:])
                return
            room -= len(lacking)
