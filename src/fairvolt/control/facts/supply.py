"""Which of the facts in a host's store each of its controllers is handed."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import cache, partial

import numpy as np

from fairvolt.control.facts.as_items import kept_in
from fairvolt.control.facts.backlog import Backlog
from fairvolt.control.facts.fact import OF_THE_WIRES, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.holding import Offer
from fairvolt.control.facts.keeping import HostStore
from fairvolt.control.orders.inheritance import as_if_still_in, home_noted, own_home_note
from fairvolt.control.orders.order import member_named, needs_signature
from fairvolt.units import Array


class Supply:
    def __init__(self, facts: Facts, backlog: Backlog, obeying: Callable[[int], Collection[int]]) -> None:
        """`obeying` gives the devices that are under a zone's orders, whichever zone they are in."""
        self._facts, self._backlog, self._obeying = facts, backlog, obeying

    def hand_all(self, store: HostStore, homes: dict[int, int]) -> None:
        """To devices that have started, woken or moved, each with its zone by the tables.

        They get all at once, since they may command in this very tick.
        """
        if store.replica.table.is_empty:
            return
        wires, orders_of = [*map(self._facts.widened, store.of_the_wires())], cache(partial(_orders_of, store))

        @cache
        def all_of(zones: frozenset[int]) -> Offer:
            return Offer([*(fact for fact in wires if fact.concerns(zones)), *orders_of(zones).facts])

        for device, home in homes.items():
            self._facts.hand(device, all_of(frozenset(self._facts.zones_of(device))))
            self._hand_inherited(store, device, home, orders_of)
            if opt_outs := store.opt_outs_of(device):
                self._facts.hand(device, Offer(opt_outs))

    def hand_news(self, news: Iterable[Fact], ids: Array, is_wanted: Array) -> None:
        """Of one host, to those of these rows that are its own, and running."""
        facts = self._facts

        def among(devices: Iterable[int]) -> set[int]:
            return set(ids[is_wanted & np.isin(ids, [*devices])].tolist()) if devices else set()

        @cache
        def followers(zone: int) -> set[int]:
            return set(ids[is_wanted & facts.follows(zone)].tolist())

        @cache
        def under_orders(zone: int) -> set[int]:
            former = [device for device, home in facts.former_homes.items() if home == zone]
            return followers(zone) | among([*former, *self._obeying(zone)])

        orders = defaultdict[int, list[Fact]](list)  # by zone
        for fact in news:
            if fact.kind in OF_THE_WIRES:
                self._backlog.add(set().union(*map(followers, facts.widened(fact).zones)), [fact])
            elif needs_signature(fact):
                orders[fact.zones[0]].append(fact)
                if (member := member_named(fact)) is not None and member not in under_orders(fact.zones[0]):
                    self._backlog.add(among([member]), [fact])
        for zone, own in orders.items():
            self._backlog.add(under_orders(zone), own)

    def hand_inherited(self, store: HostStore, device: int, home: int) -> None:
        """Its home note, and the orders of its former homes. `inheritance` needs them before a review."""
        self._hand_inherited(store, device, home, partial(_orders_of, store))

    def _hand_inherited(
        self, store: HostStore, device: int, home: int, orders_of: Callable[[frozenset[int]], Offer]
    ) -> None:
        if stated := store.stated(FactKind.HOME, device):
            content, former_home = stated.content, self._facts.former_homes.get(device)
            if former_home is not None and store.is_void(stated):
                content = as_if_still_in(former_home, content)  # a thief may have left out any order of that zone
            own = own_home_note(stated.version, content)
            if own > self._facts.held_by(device).get(own.key, own._replace(version=-1)):
                self._facts.keep_private(device, own)
        note = home_noted(self._facts, device)
        if zones := {self._facts.former_homes.get(device, home), note.zone if note else home} - {home}:
            self._facts.hand(device, orders_of(frozenset(zones)))
        if note and note.subjects:
            items = (item for each in note.subjects for item in store.replica.table.on_any_shelf(FactKind.ORDER, each))
            self._facts.hand(device, Offer(kept.fact for kept in map(kept_in, items) if kept))


def _orders_of(store: HostStore, zones: frozenset[int]) -> Offer:
    return Offer(fact for zone in zones for fact in store.orders_of(zone))
