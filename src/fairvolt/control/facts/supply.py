"""Which of the facts in a host's store each of its controllers is handed."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import cache

import numpy as np

from fairvolt.control.facts.backlog import Backlog
from fairvolt.control.facts.fact import OF_THE_WIRES, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.keeping import HostStore
from fairvolt.control.orders.inheritance import home_noted, own_home_note
from fairvolt.control.orders.order import may_bind, member_named, needs_signature, order_in
from fairvolt.control.settings import NOBODY
from fairvolt.units import Array


class Supply:
    def __init__(self, facts: Facts, backlog: Backlog, obeying: Callable[[int], Collection[int]]) -> None:
        """`obeying` gives the devices that are under a zone's orders, whichever zone they are in."""
        self._facts, self._backlog, self._obeying = facts, backlog, obeying

    def hand_all(self, store: HostStore, homes: dict[int, int]) -> None:
        """To devices that have started, woken or moved, each with its zone by the tables.

        What may bind one is handed at once, since it may command in this very tick. The rest waits in the backlog.
        """
        if store.replica.table.is_empty:
            return
        wires, orders_of = [*map(self._facts.widened, store.of_the_wires())], cache(store.orders_of)
        alike = defaultdict[frozenset[int], list[int]](list)
        for device, home in homes.items():
            alike[frozenset(self._facts.zones_of(device))].append(device)
            self.hand_inherited(store, device, home)
            for fact in store.opt_outs_of(device):
                self._facts.hand(device, fact)
        for zones, devices in alike.items():
            own = [fact for fact in wires if fact.concerns(zones)]
            own += (fact for zone in sorted(zones) for fact in orders_of(zone))
            pressing, later = [*filter(_may_bind_all, own)], [fact for fact in own if not _may_bind_all(fact)]
            for device in devices:
                held = self._facts.binding(device)
                for fact in (*pressing, *(each for each in later if each.key in held)) if held else pressing:
                    self._facts.hand(device, fact)
            self._backlog.add(devices, later)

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

        for fact in news:
            if fact.kind in OF_THE_WIRES:
                self._backlog.add(set().union(*map(followers, facts.widened(fact).zones)), [fact])
            elif needs_signature(fact):
                named = [] if (member := member_named(fact)) is None else [member]
                self._backlog.add(under_orders(fact.zones[0]) | among(named), [fact])

    def hand_inherited(self, store: HostStore, device: int, home: int) -> None:
        """Its home note, and the orders of its former homes. `inheritance` needs them before a review."""
        if stated := store.stated(FactKind.HOME, device):
            own = own_home_note(stated.version, stated.content)
            if own > self._facts.held_by(device).get(own.key, own._replace(version=-1)):
                self._facts.keep_private(device, own)
        note = home_noted(self._facts, device)
        zones = {self._facts.former_homes.get(device, home), note.zone if note else home} - {home}
        found = [fact for zone in sorted(zones) for fact in store.orders_of(zone)]
        if note and note.subjects:
            keys = (key for key, *_ in store.replica.table if key.kind == FactKind.ORDER)
            shelves = sorted({key.shelf for key in keys if key.subject in note.subjects})
            found += (fact for zone in shelves for fact in store.orders_of(zone) if fact.subject in note.subjects)
        for fact in found:
            self._facts.hand(device, fact)


def _may_bind_all(fact: Fact) -> bool:
    """Most of a zone's orders are opt-outs or have ended, and a controller keeps those only for its neighbors."""
    return not order_in(fact) or (member_named(fact) is None and may_bind(int(NOBODY), fact))
