"""A box's order mark: its restraints and a check of the orders behind them, in one number that its record keeps.

The mark of a box that is idle is above `SOME_PAUSE`. That of reserve orders and bands is below 0, where a wide check
has room. The marks between are those of earlier releases, with a narrow one.
"""

import math
import struct
import zlib
from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache

from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.orders.order import Order, orders_in, sweep_of
from fairvolt.control.orders.restraints import IDLE, RESERVES_AND_BANDS, is_idle, restraints_of

SOME_PAUSE = IDLE  # or an opt-out. The marks above it say which
MARKS = 2**15
_CHECKS = MARKS - SOME_PAUSE - 1
_MOST_ENDS = 4  # each is one more chance in `_CHECKS` that a lost pause goes unseen
_NARROW_CHECKS = SOME_PAUSE // RESERVES_AND_BANDS
_WIDE_CHECKS = _NARROW_CHECKS * 2**27  # a multiple, so that a wide check shows the narrow one
_MOST_GUESSES = 4  # each is one more chance that a mark is borne out without an order that it had
_MOST_WIDE_GUESSES = 32  # for the time that they take
_NAME = struct.Struct("<HII")


def mark_of(in_force: Collection[Order], unended: Iterable[Order]) -> int:
    """0 if nothing binds the box.

    `unended` includes orders whose time is over, so a current disk gives the same mark.
    """
    if is_idle(restraints := restraints_of(in_force)):
        return idle_mark(unended)
    check = sum(map(_check_of, in_force)) % _WIDE_CHECKS
    return restraints and restraints + RESERVES_AND_BANDS * (check - _WIDE_CHECKS)


def is_among(mark: int, marks: Iterable[int]) -> bool:
    """The first may be of an earlier release."""
    narrowed = _NARROW_CHECKS * RESERVES_AND_BANDS
    return any(mark in (each, each % narrowed if each < 0 else each) for each in marks)


@lru_cache(maxsize=64)
def past_marks(unended: tuple[Order, ...]) -> set[int]:
    """Every mark that these orders have given, as one after the other ran out."""
    limits = [order for order in unended if not order.idles]
    timed = sum(bool(order.length_ticks) for order in limits)
    return {idle_mark(unended), *(mark_of(limits[first:], ()) for first in range(min(timed + 1, len(limits))))}


def idle_mark(unended: Iterable[Order]) -> int:
    return SOME_PAUSE + 1 + sum(map(_check_of, unended)) % _CHECKS


def is_borne_out(mark: int, unended: Collection[Order], ends: Iterable[Order]) -> bool:
    """Whether these orders give that mark, if need be together with the last few that have ended."""
    last_ends = sorted(ends, key=lambda end: end.given_s, reverse=True)[:_MOST_ENDS]
    for count in range(len(last_ends) + 1):
        had = [*unended, *(end.before_its_end() for end in last_ends[:count])]
        if is_idle(mark) and mark == idle_mark(had):
            return True
        by_end = tuple(sorted(had, key=lambda order: order.until_s or math.inf))
        if not is_idle(mark) and is_among(mark, past_marks(by_end)):
            return True
    return False


def given_later(former: Collection[Order], mark: int, native: list[Order], ends: list[Order]) -> set[Order]:
    """The orders of its former home that, by the mark, were given after the box had left."""
    by_date = sorted(former, key=lambda order: order.given_s)
    for had in reversed(range(min(len(by_date) + 1, _MOST_WIDE_GUESSES if mark < 0 else _MOST_GUESSES))):
        if is_borne_out(mark, native + by_date[:had], ends):
            return set(by_date[had:])
    return set()


def name_of_latest(in_force: Iterable[Order]) -> int:
    """The name of the latest order that idles the box, or 0. A box's record keeps it beside the mark."""
    last = max((order for order in in_force if order.idles), key=lambda order: order.given_s, default=None)
    return int.from_bytes(_NAME.pack(last.zone, last.id, last.given_s)) if last else 0


def zone_named(name: int) -> int:
    return _NAME.unpack(name.to_bytes(_NAME.size))[0]


def is_accounted_for(name: int, held: Mapping[Key, Fact]) -> bool:
    """Whether the held facts have that order, its end, or a sweep that voids it."""
    zone, id_, given_s = _NAME.unpack(name.to_bytes(_NAME.size))
    is_swept = sweep_of(zone, held).voids_given(id_, given_s)
    return is_swept or any(order.id == id_ for order in orders_in(held))


@lru_cache(maxsize=4096)
def _check_of(order: Order) -> int:
    """The check of an endless order has no date, so that the same check can be made from that order's end."""
    times = (order.given_s, order.length_ticks) if order.length_ticks else (0, 0)
    return zlib.crc32(struct.pack("<8q", *order[:4], *times, order.ended, order.is_crc_keyed))
