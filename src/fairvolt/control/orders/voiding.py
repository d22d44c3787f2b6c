"""The few facts of a holder that can void others. With them apart, a week of spent orders is never gone through."""

from collections.abc import Iterable

from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.orders.order import Sweep, limit_in, order_in, sweep_in
from fairvolt.control.orders.superseding import Span, span_of


class Voiding:
    def __init__(self) -> None:
        self.limits: dict[Key, Fact] = {}  # and their ends
        self._spans: dict[int, dict[Key, Span]] = {}  # by zone. A copy shares those, so they are never changed
        self._sweeps: dict[int, Sweep] = {}  # by zone

    def copy(self) -> "Voiding":
        twin = Voiding()
        twin.limits, twin._spans, twin._sweeps = {**self.limits}, {**self._spans}, {**self._sweeps}
        return twin

    def voids(self, fact: Fact) -> bool:
        if not (order := order_in(fact)):
            return False
        if limit_in(fact):
            own, key = span_of(order), fact.key
            if any(span.voids(own) and other != key for other, span in self._spans.get(order.zone, {}).items()):
                return True
        return order.zone in self._sweeps and self._sweeps[order.zone].voids(order)

    def voided_by(self, fact: Fact, held: Iterable[Fact]) -> list[Fact]:
        """Only a sweep looks at all that is `held`."""
        if fact.kind == FactKind.ORDER_SWEEP:
            sweep = sweep_in(fact)
            return [old for old in held if (order := order_in(old)) and order.zone == sweep.zone and sweep.voids(order)]
        if not (limit := limit_in(fact)):
            return []
        voids, own_key, spans = span_of(limit).voids, fact.key, self._spans.get(limit.zone, {})
        return [self.limits[key] for key, span in spans.items() if voids(span) and key != own_key]

    def add(self, fact: Fact) -> None:
        """In place of any with its key."""
        self.remove(fact)
        if fact.kind == FactKind.ORDER_SWEEP:
            self._sweeps[fact.subject] = sweep_in(fact)
        elif limit := limit_in(fact):
            self.limits[fact.key] = fact
            self._spans[limit.zone] = self._spans.get(limit.zone, {}) | {fact.key: span_of(limit)}

    def remove(self, fact: Fact) -> None:
        if fact.kind == FactKind.ORDER_SWEEP:
            self._sweeps.pop(fact.subject, None)
        elif held := self.limits.pop(fact.key, None):
            spans = self._spans[held.zones[0]] = self._spans[held.zones[0]].copy()
            del spans[fact.key]
