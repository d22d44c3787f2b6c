"""A set of facts, which all controllers of a machine that hold just those share.

So a machine works out what a new fact changes once for each zone, and not once for each controller.
journal/decisions/shared-holdings.md
"""

import hashlib
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from functools import cached_property, lru_cache, reduce
from itertools import chain
from operator import xor
from typing import NamedTuple
from weakref import WeakKeyDictionary, WeakValueDictionary

from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.facts.letters import BUCKETS, bucket_of
from fairvolt.control.orders.byline import badge_on
from fairvolt.control.orders.namesakes import replaces, slot_of
from fairvolt.control.orders.order import (
    Order,
    binds_a_zone,
    changes_settings,
    latest_order,
    member_named,
    needs_signature,
    order_in,
)
from fairvolt.control.orders.voiding import Voiding

_NO_CHECKSUMS = (0,) * BUCKETS


class _Kin(WeakValueDictionary[int, "Holding"]):
    def __reduce__(self) -> tuple:
        """A checkpoint pickles it."""
        return type(self), (), None, None, iter([*self.items()])


class _Changes(WeakKeyDictionary["Holding", "Change | None"]):
    __reduce__ = _Kin.__reduce__  # type: ignore[assignment]


class Holding:
    """It never changes. A new one is empty, and shares nothing with those that stem from another."""

    def __init__(self) -> None:
        self.facts: dict[Key, Fact] = {}  # by slot, as are the others
        self.unsigned: dict[Key, Fact] = {}  # all but orders and sweeps
        self.binding: dict[Key, Fact] = {}  # the orders that may bind a whole zone, other than limits
        self.opt_outs: dict[int, dict[Key, Fact]] = {}  # by member, unless they have ended
        self.voiding = Voiding()
        self.contents = 0  # the same for all that have the same facts
        self._checksums: dict[tuple[int, ...], tuple[int, ...]] = {}  # XORed, by their zones
        self._timed: dict[Key, tuple[Fact, ...]] = {}  # by key, those whose slot is another
        self._unspent: dict[Key, Fact] = {}
        self._spent_by: Hashable = None
        self._latest: dict[int, list[Key]] = {}
        self._kin = _Kin()  # by their contents

    @cached_property
    def limits(self) -> frozenset[Fact]:
        return frozenset(self.voiding.limits.values())

    def unspent(self, is_spent: Callable[[Order], bool], clock: Hashable) -> Collection[Fact]:
        """Of those that are `binding`. One that is spent is not looked at again until the `clock` is another."""
        unspent, self._spent_by = self._unspent if clock == self._spent_by else self.binding, clock
        self._unspent = {
            key: fact for key, fact in unspent.items() if (order := order_in(fact)) and not is_spent(order)
        }
        return self._unspent.values()

    def under(self, key: Key) -> tuple[Fact, ...]:
        """Those with that key, of which none replaces another."""
        return (fact,) if (fact := self.facts.get(key)) else self._timed.get(key, ())

    def of_zone(self, zone: int) -> list[Fact]:
        return [fact for fact in self.facts.values() if fact.concerns({zone})]

    def latest_order_of(self, zone: int) -> list[Key]:
        if zone not in self._latest:
            self._latest[zone] = [*map(slot_of, latest_order(self.of_zone(zone)))]
        return self._latest[zone]

    def has_any_of(self, zone: int) -> bool:
        return any(not zones or zone in zones for zones in self._checksums)

    def checksums(self, zone: int) -> tuple[int, ...]:
        """For each bucket. They are the same for all who hold the same facts of that zone."""
        parts = [own for zones, own in self._checksums.items() if not zones or zone in zones] or [_NO_CHECKSUMS]
        return reduce(lambda one, other: (*map(xor, one, other),), parts)

    def digest_of_orders(self, zone: int) -> int:
        others = (int.from_bytes(fact.checksum) for fact in self.unsigned.values() if fact.concerns({zone}))
        return reduce(xor, chain(self.checksums(zone), others))

    def changed(self, taken: Collection[Fact], dropped: Collection[Fact]) -> "Holding":
        """Each that is `taken` replaces any in its slot."""
        gone = [*dropped, *filter(None, (self.facts.get(slot_of(fact)) for fact in taken))]
        contents = reduce(xor, map(_fingerprint, chain(taken, gone)), self.contents)
        if (new := self._kin.get(contents)) is None:
            new = self._kin[contents] = self._copy(contents)
            for fact in gone:
                new._remove(fact)
            for fact in taken:
                new._add(fact)
        return new

    def _copy(self, contents: int) -> "Holding":
        new = Holding()
        new.facts, new.unsigned, new.binding = self.facts.copy(), self.unsigned.copy(), self.binding.copy()
        new.opt_outs, new.voiding, new._checksums = self.opt_outs.copy(), self.voiding.copy(), self._checksums.copy()
        new._unspent, new._spent_by, new._kin, new.contents = self._unspent.copy(), self._spent_by, self._kin, contents
        new._timed = self._timed.copy()
        return new

    def _add(self, fact: Fact) -> None:
        self.facts[key := slot_of(fact)] = fact
        if key != (own := fact.key):
            self._timed[own] = (*self._timed.get(own, ()), fact)
        self._count(fact)
        self.voiding.add(fact)
        if not needs_signature(fact):
            self.unsigned[key] = fact
        elif binds_a_zone(fact):
            self.binding[key] = self._unspent[key] = fact
        elif (order := order_in(fact)) and not order.ended and (member := member_named(fact)) is not None:
            self.opt_outs[member] = {**self.opt_outs.get(member, {}), key: fact}

    def _remove(self, fact: Fact) -> None:
        slot = slot_of(fact)
        for index in (self.facts, self.unsigned, self.binding, self._unspent):
            index.pop(slot, None)
        if timed := tuple(each for each in self._timed.pop(fact.key, ()) if each != fact):
            self._timed[fact.key] = timed
        self._count(fact)
        self.voiding.remove(fact)
        if (member := member_named(fact)) is not None:
            others = {key: each for key, each in self.opt_outs.pop(member, {}).items() if key != slot}
            self.opt_outs |= {member: others} if others else {}

    def _count(self, fact: Fact) -> None:
        """Adds it to the checksums, or takes it out again: XOR does both."""
        checksums = [*self._checksums.get(fact.zones, _NO_CHECKSUMS)]
        checksums[bucket_of(fact)] ^= int.from_bytes(fact.checksum)
        self._checksums[fact.zones] = (*checksums,)


class Change(NamedTuple):
    holding: Holding  # afterwards
    taken: list[Fact]
    dropped: list[Fact]  # as void, or replaced from another slot
    badges: Mapping[bytes, Fact]  # of the authors of those taken, each with its first order
    rewires: bool  # it is more than orders
    changes_settings: bool


class Offer:
    """Facts for any number of controllers. Each takes those that are neither outranked nor void."""

    def __init__(self, facts: Iterable[Fact]) -> None:
        self.facts = frozenset(facts)
        self._changes = _Changes()

    @cached_property
    def opt_outs(self) -> dict[int, list[Fact]]:
        """By member, with their ends."""
        by_member: dict[int, list[Fact]] = {}
        for fact in self.facts:
            if (member := member_named(fact)) is not None:
                by_member.setdefault(member, []).append(fact)
        return by_member

    def is_worked_out_for(self, holding: Holding) -> bool:
        return holding in self._changes

    def change_to(self, holding: Holding) -> Change | None:
        """None if it has no use for any."""
        if holding not in self._changes:
            self._changes[holding] = self._worked_out(holding)
        return self._changes[holding]

    def _worked_out(self, holding: Holding) -> Change | None:
        held, voiding = holding.facts, holding.voiding.copy()
        taken, dropped = dict[Key, Fact](), dict[Key, Fact]()
        namesakes = dict[Key, list[Fact]]()  # of those taken, by key
        for fact in sorted(self.facts, key=_sweeps_first):
            key = fact.key
            earlier = [each for each in holding.under(key) if slot_of(each) not in dropped]
            if (earlier and any(replaces(each, fact) for each in earlier)) or voiding.voids(fact):
                continue
            replaced = [old for old in (*earlier, *namesakes.setdefault(key, [])) if replaces(fact, old)]
            kept = chain(taken.values(), (each for key, each in held.items() if key not in taken))
            for old in (*voiding.voided_by(fact, kept), *replaced):
                voiding.remove(old)
                taken.pop(slot := slot_of(old), None)
                dropped |= {slot: held[slot]} if slot in held else {}
            voiding.add(fact)
            taken[slot := slot_of(fact)] = fact
            dropped.pop(slot, None)
            namesakes[key].append(fact)
        if not (new := [*taken.values()]):
            return None
        after, rewires = holding.changed(new, dropped.values()), not all(map(needs_signature, new))
        return Change(after, new, [*dropped.values()], badges_on(new), rewires, any(map(changes_settings, new)))


@lru_cache(maxsize=64)  # a whole zone hears the same
def offer_of(fact: Fact) -> Offer:
    return Offer([fact])


def _sweeps_first(fact: Fact) -> tuple[bool, Fact]:
    """A sweep may void an old end, which would outrank a new order with that id."""
    return fact.kind != FactKind.ORDER_SWEEP, fact


def badges_on(facts: list[Fact]) -> dict[bytes, Fact]:
    return {badge: fact for fact in reversed(facts) if needs_signature(fact) and (badge := badge_on(fact))}


@lru_cache(maxsize=4096)
def _fingerprint(fact: Fact) -> int:
    """A fact's checksum is too short: two sets that shared one would be taken for each other."""
    return int.from_bytes(hashlib.blake2b(fact.encode(), digest_size=16).digest())
