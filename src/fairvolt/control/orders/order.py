"""Orders as signed facts. Each fits one letter with its signature, but not with a `byline`."""

import hashlib
import math
import struct
import zlib
from collections.abc import Collection, Iterable, Iterator, Mapping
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
_DATE_KEYED = 1000  # added to a limit's ms. Release 0.4.0 obeys such a limit too, under another id
_SHIFT = struct.Struct("<i")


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
    is_undated: bool = False  # a limit as 0.4.0 stored it, with no date in its key
    shift_s: int = 0  # added to a limit's times to rank it, if the zone's clock has leapt or an earlier date is wrong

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
    def id_on_0_4(self) -> int:
        """That release does not know that a limit's key has its date."""
        return self.id ^ _salt(self) ^ _salt(self._replace(is_undated=True))

    @property
    def ids(self) -> set[int]:
        """As machines of any release read it."""
        return {self.id, self.id_on_0_4} if self.kind == OrderKind.LIMIT else {self.id}

    @property
    def idles(self) -> bool:
        return self.kind in (OrderKind.PAUSE, OrderKind.OPT_OUT)

    @property
    def until_s(self) -> float | None:
        return self.given_s + self.length_ticks / TICKS_PER_S if self.length_ticks else None

    def stands(self, now_s: float) -> bool:
        return not self.ended and (self.until_s is None or now_s < self.until_s)

    def has_begun(self, now_s: float) -> bool:
        return not self.delay_ticks or now_s >= self.begins_s

    def end(self, given_s: int, spreading_ticks: int = 0) -> "Order":
        """The end takes this order's place on every disk, so it keeps the times by which a mark knows this order."""
        former_times = (self.given_s, self.length_ticks) if self.length_ticks or self.kind == OrderKind.LIMIT else ()
        given_s = max(given_s, self.given_s)
        return self._replace(given_s=given_s, length_ticks=spreading_ticks, ended=True, former_times=former_times)

    def before_its_end(self) -> "Order":
        given_s, length_ticks = self.former_times or (self.given_s, 0)
        return self._replace(given_s=given_s, length_ticks=length_ticks, ended=False, former_times=())

    def fact(self) -> Fact:
        """Unsigned. Raises ValueError if its times do not fit."""
        last_s = self.given_s + _whole_s(self.length_ticks, self.ended)
        if not (0 <= self.length_ticks < 1 << _LENGTH_BITS and 0 <= self.given_s <= last_s < 2**32):
            raise ValueError("the order's date or length is out of range")
        rank = _ENDED if self.ended else _ENDLESS * (not self.length_ticks)
        version = rank | last_s << _LENGTH_BITS | self.length_ticks
        value = _terms(self) + _limit_times(self) + (_TIMES.pack(*self.former_times) if self.former_times else b"")
        return Fact(FactKind.ORDER.value, self.id ^ _salt(self), version, (self.zone,), value)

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
        """What it keeps was in force, so an end from before its time is that of an earlier use of the id."""
        return order.given_s < self.before_s and (order.ended or self.kept.isdisjoint(order.ids))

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


@lru_cache(maxsize=2**15)
def order_in(fact: Fact) -> Order | None:
    """None also for a kind of order that a later release has added."""
    if fact.kind == FactKind.ORDER:
        with suppress(ValueError, struct.error):
            bare = bare_value(fact)
            (kind, terms), times, (zone,) = _TERMS.unpack_from(bare), bare[_TERMS.size :], fact.zones
            last_s, length_ticks = divmod(fact.version % _ENDLESS, 1 << _LENGTH_BITS)
            ended, is_crc_keyed = fact.version >= _ENDED, kind < _HASH_KEYED
            given_s = last_s - _whole_s(length_ticks, ended)
            order = Order(zone, 0, OrderKind(kind % _HASH_KEYED), terms, given_s, length_ticks, ended, is_crc_keyed)
            if order.kind == OrderKind.LIMIT:
                order, times = _with_limit_times(order, times)
            if ended or not times:
                order = order._replace(former_times=_TIMES.unpack(times) if times else ())
                return order._replace(id=fact.subject ^ _salt(order))
    return None


def is_understood(fact: Fact) -> bool:
    return fact.kind != FactKind.ORDER or order_in(fact) is not None


def is_limit(fact: Fact) -> bool:
    """Whether it is a limit, or the end of one."""
    return fact.kind == FactKind.ORDER and fact.value[:1] == _LIMIT_BYTE


def is_an_end(fact: Fact) -> bool:
    return fact.kind == FactKind.ORDER and fact.version >= _ENDED


def limit_in(fact: Fact) -> Order | None:
    """A limit, or the end of one."""
    return order_in(fact) if is_limit(fact) else None


def binds_a_zone(fact: Fact) -> bool:
    """Whether it is an order that has not ended, other than a limit or an opt-out."""
    order = order_in(fact)
    return order is not None and not order.ended and order.kind not in (OrderKind.LIMIT, OrderKind.OPT_OUT)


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
    return sweep_in(fact) if fact else Sweep(zone)


def is_swept(held: Mapping[Key, Fact], fact: Fact) -> bool:
    """Whether a sweep or a later limit voids it."""
    if not (order := order_in(fact)):
        return False
    if limit_in(fact) and order in superseded([*limits_in({**held, fact.key: fact}.values())]):
        return True
    return sweep_of(order.zone, held).voids(order)


def limits_in(facts: Iterable[Fact]) -> Iterator[Order]:
    return filter(None, map(limit_in, facts))


def orders_in(held: Mapping[Key, Fact]) -> list[Order]:
    """Ended orders are included."""
    orders = {*filter(None, map(order_in, held.values()))} - superseded([*limits_in(held.values())])
    return sorted(order for order in orders if not sweep_of(order.zone, held).voids(order))


def ends_for(device: int, zones: Collection[int], held: Mapping[Key, Fact]) -> Iterator[Order]:
    """The ends of the device's own opt-outs, and of those zones' other orders."""
    ends = filter(None, (order_in(fact) for fact in held.values() if is_an_end(fact) and not is_limit(fact)))
    return (end for end in ends if (end.terms == device if end.kind == OrderKind.OPT_OUT else end.zone in zones))


def latest_order(held: list[Fact]) -> list[Fact]:
    """The order that a neighbor most likely lacks, if there is any."""
    dated = [(order.given_s, fact.key, fact) for fact in held if (order := order_in(fact))]
    return [fact for *_, fact in sorted(dated)[-1:]]


def _limit_times(order: Order) -> bytes:
    if order.kind != OrderKind.LIMIT:
        return b""
    times = _LIMIT_TIMES.pack(order.delay_ticks, order.given_ms + _DATE_KEYED * (not order.is_undated))
    return times + _SHIFT.pack(order.shift_s) * bool(order.shift_s)


def _with_limit_times(order: Order, times: bytes) -> tuple[Order, bytes]:
    """Also returns the bytes that follow them."""
    (delay_ticks, ms), times = _LIMIT_TIMES.unpack_from(times), times[_LIMIT_TIMES.size :]
    shift, times = times[: len(times) % _TIMES.size], times[len(times) % _TIMES.size :]
    order = order._replace(delay_ticks=delay_ticks, is_undated=ms < _DATE_KEYED)
    shift_s = _SHIFT.unpack(shift)[0] if shift else 0
    return order._replace(given_ms=ms if order.is_undated else ms - _DATE_KEYED, shift_s=shift_s), times


@lru_cache(maxsize=256)
def sweep_in(fact: Fact) -> Sweep:
    kept = struct.unpack_from(f"<{len(bare_value(fact)) // 4}I", fact.value)
    return Sweep(fact.subject, fact.version, frozenset(kept))


def _whole_s(length_ticks: int, ended: bool) -> int:
    return 0 if ended else math.ceil(length_ticks / TICKS_PER_S)


def _salt(order: Order) -> int:
    """One id may serve several zones, or by mistake several orders. The salt keeps one from replacing another.

    A limit's id may be used again once it is forgotten, so its date keeps it apart from the old one's end.
    """
    salted = order.zone.to_bytes(2) + _terms(order)
    if order.kind == OrderKind.LIMIT and not order.is_undated:
        salted += (order.before_its_end() if order.ended else order).given_s.to_bytes(8, signed=True)
        salted += _limit_times(order)
    if order.is_crc_keyed:
        return zlib.crc32(salted)
    return int.from_bytes(hashlib.blake2b(salted, digest_size=4).digest())  # a CRC would cancel the ids' differences


def _terms(order: Order) -> bytes:
    return _TERMS.pack(order.kind | _HASH_KEYED * (not order.is_crc_keyed), order.terms)
