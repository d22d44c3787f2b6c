"""Orders as signed facts. Each fits one letter, with its signature."""

import struct
from collections.abc import Mapping
from contextlib import suppress
from enum import IntEnum
from functools import lru_cache
from typing import Any, NamedTuple

from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.orders.signatures import SIGNATURE_BYTES
from fairvolt.units import TICKS_PER_S

_TERMS = struct.Struct("<BI")
_ENDED, _LENGTH_BITS = 1 << 63, 30  # of a version: an order's end outranks it, whatever the clocks said
_PER_UNIT = 10_000


class OrderKind(IntEnum):
    PAUSE = 1
    BAND = 2
    RESERVE = 3
    OPT_OUT = 4


class Order(NamedTuple):
    zone: int
    id: int  # 32 bits
    kind: OrderKind
    terms: int  # a band or a charge from `packed`, or the id of the member that opts out
    given_s: int
    length_ticks: int = 0  # from `given_s`, or 0 for no end. Once ended: how long that news may take to spread
    ended: bool = False

    @property
    def band_pu(self) -> tuple[float, float]:
        return (self.terms & 0xFFFF) / _PER_UNIT, (self.terms >> 16) / _PER_UNIT

    @property
    def soc(self) -> float:
        return self.terms / _PER_UNIT

    @property
    def until_s(self) -> float | None:
        return self.given_s + self.length_ticks / TICKS_PER_S if self.length_ticks else None

    def stands(self, now_s: float) -> bool:
        return not self.ended and (self.until_s is None or now_s < self.until_s)

    def fact(self) -> Fact:
        """Unsigned."""
        version = self.ended * _ENDED | self.given_s << _LENGTH_BITS | self.length_ticks
        terms = _TERMS.pack(self.kind, self.terms)
        return Fact(FactKind.ORDER.value, self.id ^ _salt(self.zone), version, (self.zone,), terms)

    def described(self) -> dict[str, Any]:
        terms: dict[int, dict] = {OrderKind.BAND: {"band_pu": [*self.band_pu]}, OrderKind.RESERVE: {"soc": self.soc}}
        return {"id": f"{self.id:08x}", "order": self.kind.name.lower(), **terms.get(self.kind, {})}


class Sweep(NamedTuple):
    """Voids the zone's orders from before a time, but for those that it keeps. So their ends need not be kept."""

    zone: int
    before_s: int = 0
    kept: frozenset[int] = frozenset()

    def voids(self, order: Order) -> bool:
        return order.given_s < self.before_s and order.id not in self.kept

    def fact(self) -> Fact:
        """Unsigned."""
        kept = struct.pack(f"<{len(self.kept)}I", *sorted(self.kept))
        return Fact(FactKind.ORDER_SWEEP.value, self.zone, self.before_s, (self.zone,), kept)


def packed(*shares: float) -> int:
    return sum(round(share * _PER_UNIT) << 16 * place for place, share in enumerate(shares))


def needs_signature(fact: Fact) -> bool:
    return fact.kind in (FactKind.ORDER, FactKind.ORDER_SWEEP)


@lru_cache(maxsize=4096)
def order_in(fact: Fact) -> Order | None:
    """None also for a kind of order that a later release has added."""
    if fact.kind == FactKind.ORDER:
        with suppress(ValueError, struct.error):
            (kind, terms), (zone,) = _TERMS.unpack(fact.value[:-SIGNATURE_BYTES]), fact.zones
            given_s, length_ticks = divmod(fact.version % _ENDED, 1 << _LENGTH_BITS)
            ended = fact.version >= _ENDED
            return Order(zone, fact.subject ^ _salt(zone), OrderKind(kind), terms, given_s, length_ticks, ended)
    return None


def sweep_of(zone: int, held: Mapping[Key, Fact]) -> Sweep:
    fact = held.get((FactKind.ORDER_SWEEP, zone))
    return _sweep_in(fact) if fact else Sweep(zone)


def is_swept(held: Mapping[Key, Fact], fact: Fact) -> bool:
    order = order_in(fact)
    return order is not None and sweep_of(order.zone, held).voids(order)


def orders_in(held: Mapping[Key, Fact]) -> list[Order]:
    """Ended ones too."""
    return sorted(order for fact in held.values() if (order := order_in(fact)) and not is_swept(held, fact))


def latest_order(held: list[Fact]) -> list[Key]:
    """The one that a neighbor most likely lacks, if there is any."""
    dated = [(order.given_s, fact.key) for fact in held if (order := order_in(fact))]
    return [key for _, key in sorted(dated)[-1:]]


@lru_cache(maxsize=256)
def _sweep_in(fact: Fact) -> Sweep:
    kept = struct.unpack_from(f"<{(len(fact.value) - SIGNATURE_BYTES) // 4}I", fact.value)
    return Sweep(fact.subject, fact.version, frozenset(kept))


def _salt(zone: int) -> int:
    """One id may serve several zones, and a controller may hold the facts of several."""
    return zone * 0x9E3779B1 % 2**32
