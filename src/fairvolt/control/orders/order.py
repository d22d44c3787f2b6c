"""Orders as signed facts. Each fits one letter with its signature, but not with a `byline`."""

import hashlib
import math
import struct
import zlib
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from enum import IntEnum
from functools import lru_cache
from typing import Any, NamedTuple

from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.orders.byline import bare_value
from fairvolt.control.orders.superseding import CLOCK_ERROR_S as CLOCK_ERROR_S
from fairvolt.control.orders.superseding import superseded
from fairvolt.units import TICKS_PER_S

_TERMS, _TIMES, _LIMIT_TIMES = struct.Struct("<BI"), struct.Struct("<II"), struct.Struct("<IH")
_ENDED, _LENGTH_BITS = 1 << 63, 30  # of a version: an order's end outranks it, whatever the clocks said
_ENDLESS = 1 << 62  # of two that differ only in their times, the one that lasts longer wins
_PER_UNIT = 10_000
_HASH_KEYED = 0x80  # in the byte of its kind


class OrderKind(IntEnum):
    PAUSE = 1
    BAND = 2
    RESERVE = 3
    OPT_OUT = 4
    LIMIT = 5


_LIMIT_BYTE = bytes([OrderKind.LIMIT | _HASH_KEYED])


class Urgency(IntEnum):
    """Of the facts that a controller lacks, the highest go first."""

    FREES_ONE = 0
    BINDS_ONE = 1
    FREES_ALL = 2
    BINDS_ALL = 3
    PAUSES = 4


class Order(NamedTuple):
    zone: int
    id: int  # 32 bits
    kind: OrderKind
    terms: int  # a band, a charge or a limit from `packed`, or the id of the member that opts out
    given_s: int
    length_ticks: int = 0  # from `given_s`, or 0 for no end. Once ended: how long that news may take to spread
    ended: bool = False
    is_crc_keyed: bool = False  # as an earlier release stored it; its end must have the same key
    former_times: tuple[int, ...] = ()  # in the end of a timed order, its `given_s` and `length_ticks`
    delay_ticks: int = 0  # of a limit that begins later, from `given_s`
    given_ms: int = 0  # of a limit, after `given_s`: the later of two wins

    @property
    def band_pu(self) -> tuple[float, float]:
        return (self.terms & 0xFFFF) / _PER_UNIT, (self.terms >> 16) / _PER_UNIT

    @property
    def soc(self) -> float:
        return self.terms / _PER_UNIT

    @property
    def share(self) -> float:
        return (self.terms & 0xFFFF) / _PER_UNIT

    @property
    def is_standing(self) -> bool:
        """Of a limit: it is in force only while no other is."""
        return bool(self.terms >> 16)

    @property
    def sets_limits(self) -> bool:
        return self.kind in (OrderKind.BAND, OrderKind.RESERVE)

    @property
    def dated_s(self) -> float:
        return self.given_s + self.given_ms / 1000

    @property
    def begins_s(self) -> float:
        return self.given_s + self.delay_ticks / TICKS_PER_S if self.delay_ticks else self.dated_s

    @property
    def idles(self) -> bool:
        return self.kind in (OrderKind.PAUSE, OrderKind.OPT_OUT)

    @property
    def until_s(self) -> float | None:
        return self.given_s + self.length_ticks / TICKS_PER_S if self.length_ticks else None

    def stands(self, now_s: float) -> bool:
        return not self.ended and (self.until_s is None or now_s < self.until_s)

    def end(self, given_s: int, spreading_ticks: int = 0) -> "Order":
        """The end takes this order's place on every disk, so it keeps the times by which a mark knows this order."""
        former_times = (self.given_s, self.length_ticks) if self.length_ticks or self.kind == OrderKind.LIMIT else ()
        given_s = max(given_s, self.given_s)
        return self._replace(given_s=given_s, length_ticks=spreading_ticks, ended=True, former_times=former_times)

    def before_its_end(self) -> "Order":
        given_s, length_ticks = self.former_times or (self.given_s, 0)
        return self._replace(given_s=given_s, length_ticks=length_ticks, ended=False, former_times=())

    def fact(self) -> Fact:
        """Unsigned."""
        rank = _ENDED if self.ended else _ENDLESS * (not self.length_ticks)
        version = rank | (self.given_s + _whole_s(self.length_ticks, self.ended)) << _LENGTH_BITS | self.length_ticks
        terms = _TERMS.pack(self.kind | _HASH_KEYED * (not self.is_crc_keyed), self.terms)
        value = terms + _LIMIT_TIMES.pack(self.delay_ticks, self.given_ms) * (self.kind == OrderKind.LIMIT)
        value += _TIMES.pack(*self.former_times) if self.former_times else b""
        return Fact(FactKind.ORDER.value, self.id ^ _salt(self.zone, terms), version, (self.zone,), value)

    def described(self) -> dict[str, Any]:
        terms: dict[int, dict] = {OrderKind.BAND: {"band_pu": [*self.band_pu]}, OrderKind.RESERVE: {"soc": self.soc}}
        terms[OrderKind.LIMIT] = {"share": self.share, **({"standing": True} if self.is_standing else {})}
        return {"id": f"{self.id:08x}", "order": self.kind.name.lower(), **terms.get(self.kind, {})}


class Sweep(NamedTuple):
    """Voids the zone's orders from before a time, except those that it keeps. Their ends then need not be stored."""

    zone: int
    before_s: int = 0
    kept: frozenset[int] = frozenset()

    def voids(self, order: Order) -> bool:
        return self.voids_given(order.id, order.given_s)

    def voids_given(self, id_: int, given_s: float) -> bool:
        return given_s < self.before_s and id_ not in self.kept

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
            bare = bare_value(fact)
            packed_terms, times = bare[: _TERMS.size], bare[_TERMS.size :]
            (kind, terms), (zone,) = _TERMS.unpack(packed_terms), fact.zones
            last_s, length_ticks = divmod(fact.version % _ENDLESS, 1 << _LENGTH_BITS)
            id_, ended = fact.subject ^ _salt(zone, packed_terms), fact.version >= _ENDED
            given_s, is_crc_keyed = last_s - _whole_s(length_ticks, ended), kind < _HASH_KEYED
            order = Order(zone, id_, OrderKind(kind % _HASH_KEYED), terms, given_s, length_ticks, ended, is_crc_keyed)
            if order.kind == OrderKind.LIMIT:
                (delay_ticks, given_ms), times = _LIMIT_TIMES.unpack_from(times), times[_LIMIT_TIMES.size :]
                order = order._replace(delay_ticks=delay_ticks, given_ms=given_ms)
            if not times:
                return order
            if ended:
                return order._replace(former_times=_TIMES.unpack(times))
    return None


def is_understood(fact: Fact) -> bool:
    return fact.kind != FactKind.ORDER or order_in(fact) is not None


def is_limit(fact: Fact) -> bool:
    """Whether it is a limit, or the end of one."""
    return fact.kind == FactKind.ORDER and fact.value[:1] == _LIMIT_BYTE


def may_bind(device: int, fact: Fact) -> bool:
    """Whether that controller has to act on it, and not only keep it for others."""
    if not (order := order_in(fact)):
        return False
    if order.ended:
        return order.kind == OrderKind.LIMIT or (order.kind == OrderKind.PAUSE and bool(order.length_ticks))
    return order.kind != OrderKind.OPT_OUT or order.terms == device


def changes_settings(fact: Fact) -> bool:
    return (order := order_in(fact)) is not None and order.sets_limits


def member_named(fact: Fact) -> int | None:
    """The member that an opt-out names."""
    return order.terms if (order := order_in(fact)) and order.kind == OrderKind.OPT_OUT else None


def urgency(fact: Fact) -> Urgency:
    if not (order := order_in(fact)):
        return Urgency.BINDS_ALL
    if order.kind == OrderKind.OPT_OUT:
        return Urgency.FREES_ONE if order.ended else Urgency.BINDS_ONE
    return Urgency.FREES_ALL if order.ended else Urgency.PAUSES if order.kind == OrderKind.PAUSE else Urgency.BINDS_ALL


def sweep_of(zone: int, held: Mapping[Key, Fact]) -> Sweep:
    fact = held.get((FactKind.ORDER_SWEEP, zone))
    return _sweep_in(fact) if fact else Sweep(zone)


def is_swept(held: Mapping[Key, Fact], fact: Fact) -> bool:
    """Whether a sweep or a later limit voids it."""
    if not (order := order_in(fact)):
        return False
    if order.kind == OrderKind.LIMIT and order in _superseded_among({**held, fact.key: fact}):
        return True
    return sweep_of(order.zone, held).voids(order)


def swept_by(held: Mapping[Key, Fact], fact: Fact) -> list[Fact]:
    """What may be forgotten, now that `held` has that fact."""
    if fact.kind != FactKind.ORDER_SWEEP and not is_limit(fact):
        return []
    kept = set(orders_in(held))
    return [old for old in held.values() if (order := order_in(old)) and order not in kept]


def orders_in(held: Mapping[Key, Fact]) -> list[Order]:
    """Ended orders are included."""
    orders = {*filter(None, map(order_in, held.values()))} - _superseded_among(held)
    return sorted(order for order in orders if not sweep_of(order.zone, held).voids(order))


def ends_for(device: int, zones: Collection[int], held: Mapping[Key, Fact]) -> Iterator[Order]:
    """The ends of the device's own opt-outs, and of those zones' other orders."""
    ends = filter(None, (order_in(fact) for fact in held.values() if fact.version >= _ENDED and not is_limit(fact)))
    return (end for end in ends if (end.terms == device if end.kind == OrderKind.OPT_OUT else end.zone in zones))


def latest_order(held: list[Fact]) -> list[Key]:
    """The order that a neighbor most likely lacks, if there is any."""
    dated = [(order.given_s, fact.key) for fact in held if (order := order_in(fact))]
    return [key for _, key in sorted(dated)[-1:]]


def _superseded_among(held: Mapping[Key, Fact]) -> frozenset[Order]:
    return superseded(frozenset(filter(None, map(order_in, filter(is_limit, held.values())))))


@lru_cache(maxsize=256)
def _sweep_in(fact: Fact) -> Sweep:
    kept = struct.unpack_from(f"<{len(bare_value(fact)) // 4}I", fact.value)
    return Sweep(fact.subject, fact.version, frozenset(kept))


def _whole_s(length_ticks: int, ended: bool) -> int:
    return 0 if ended else math.ceil(length_ticks / TICKS_PER_S)


def _salt(zone: int, terms: bytes) -> int:
    """One id may serve several zones, or by mistake several orders. The salt keeps one from replacing another."""
    if terms[0] & _HASH_KEYED:  # ids are CRCs, whose differences another CRC would cancel
        return int.from_bytes(hashlib.blake2b(zone.to_bytes(2) + terms, digest_size=4).digest())
    return zlib.crc32(zone.to_bytes(2) + terms)
