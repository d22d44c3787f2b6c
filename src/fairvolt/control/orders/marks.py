"""What binds a controller, in 15 bits that are kept outside its disk: by its inverter, or in a box's record."""

import math
import struct
import zlib
from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache

from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.orders.order import Order, OrderKind, orders_in, packed, sweep_of

PRESUMED = -1  # the id of an order that only a mark shows

_RESERVE_STEPS, _RESERVE_STEP = 51, 0.02
_BAND_STEPS, _BAND_STEP_PU, _WIDEST_PU = 4, 0.01, (0.95, 1.05)
_LIMITS = _RESERVE_STEPS * _BAND_STEPS**2
SOME_PAUSE = 25_856  # or opt-out. The marks above it say which, and those below it give limits, and a check of theirs
MARKS = 2**15
_CHECKS = MARKS - SOME_PAUSE - 1
_MOST_ENDS = 4  # each is one more chance in `_CHECKS` that a lost pause goes unseen
_NAME = struct.Struct("<HII")


def mark_of(in_force: Collection[Order], unended: Iterable[Order]) -> int:
    """0 if nothing binds it. `unended` has those too whose time is over, so a current disk gives that mark again."""
    if any(order.idles for order in in_force):
        return idle_mark(unended)
    soc = max((order.soc for order in in_force if order.kind == OrderKind.RESERVE), default=0)
    lows, highs = zip(_WIDEST_PU, *(order.band_pu for order in in_force if order.kind == OrderKind.BAND), strict=True)
    low, high = _steps(max(lows) - _WIDEST_PU[0], _BAND_STEP_PU), _steps(_WIDEST_PU[1] - min(highs), _BAND_STEP_PU)
    limits = reserve_mark(soc) + _RESERVE_STEPS * (low + _BAND_STEPS * high)
    return limits and limits + _LIMITS * (sum(map(_check_of, in_force)) % (SOME_PAUSE // _LIMITS))


@lru_cache(maxsize=64)
def past_marks(unended: tuple[Order, ...]) -> set[int]:
    """All that these have given, as one after the other ran out."""
    limits = [order for order in unended if not order.idles]
    timed = sum(bool(order.length_ticks) for order in limits)
    return {idle_mark(unended), *(mark_of(limits[first:], ()) for first in range(min(timed + 1, len(limits))))}


def idle_mark(unended: Iterable[Order]) -> int:
    return SOME_PAUSE + 1 + sum(map(_check_of, unended)) % _CHECKS


def is_borne_out(mark: int, unended: Collection[Order], ends: Iterable[Order]) -> bool:
    """Whether these orders gave that mark, before the last few of those that have ended did."""
    last_ends = sorted(ends, key=lambda end: end.given_s, reverse=True)[:_MOST_ENDS]
    for count in range(len(last_ends) + 1):
        had = [*unended, *(end.before_its_end() for end in last_ends[:count])]
        if is_idle(mark) and mark == idle_mark(had):
            return True
        if not is_idle(mark) and mark in past_marks(tuple(sorted(had, key=lambda order: order.until_s or math.inf))):
            return True
    return False


def name_of_latest(in_force: Iterable[Order]) -> int:
    """Of those that idle it, or else 0. A box's record has room for that beside the mark."""
    last = max((order for order in in_force if order.idles), key=lambda order: order.given_s, default=None)
    return int.from_bytes(_NAME.pack(last.zone, last.id, last.given_s)) if last else 0


def zone_named(name: int) -> int:
    return _NAME.unpack(name.to_bytes(_NAME.size))[0]


def is_accounted_for(name: int, held: Mapping[Key, Fact]) -> bool:
    """These have that order, its end, or a sweep that voids it."""
    zone, id_, given_s = _NAME.unpack(name.to_bytes(_NAME.size))
    is_swept = sweep_of(zone, held).voids_given(id_, given_s)
    return is_swept or any(order.id == id_ for order in orders_in(held))


def reserve_mark(soc: float) -> int:
    return _steps(soc, _RESERVE_STEP)


def is_idle(mark: int) -> bool:
    return mark >= SOME_PAUSE


def presumed_limits(mark: int) -> list[Order]:
    """A reserve and a band that are no looser than those that it was made from."""
    band, reserve = divmod(0 if is_idle(mark) else mark % _LIMITS, _RESERVE_STEPS)
    high, low = divmod(band, _BAND_STEPS)
    band_pu = _WIDEST_PU[0] + low * _BAND_STEP_PU, _WIDEST_PU[1] - high * _BAND_STEP_PU
    shown = (OrderKind.RESERVE, packed(reserve * _RESERVE_STEP)), (OrderKind.BAND, band and packed(*band_pu))
    return [Order(0, PRESUMED, kind, terms, 0) for kind, terms in shown if terms]


@lru_cache(maxsize=4096)
def _check_of(order: Order) -> int:
    """That of an order with no end has no date, so that its end gives it again."""
    times = (order.given_s, order.length_ticks) if order.length_ticks else (0, 0)
    return zlib.crc32(struct.pack("<8q", *order[:4], *times, order.ended, order.is_crc_keyed))


def _steps(amount: float, step: float) -> int:
    return math.ceil(round(amount / step, 6))
