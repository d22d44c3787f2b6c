"""What orders forbid a controller, in 16 bits and rounded to the safe side. It obeys this if it loses the orders."""

import math
from collections.abc import Collection
from functools import lru_cache

import numpy as np

from fairvolt.control.orders.order import Order, OrderKind, packed
from fairvolt.units import Array

PRESUMED = -1  # the id of an order that only restraints show

_RESERVE_STEPS, _RESERVE_STEP = 51, 0.02
_BAND_STEPS, _BAND_STEP_PU, _WIDEST_PU = 4, 0.01, (0.95, 1.05)
RESERVES_AND_BANDS = _RESERVE_STEPS * _BAND_STEPS**2  # a multiple of it may be added, as a box's mark has
IDLE = 25_856  # or above: a pause or an opt-out
LIMIT_STEPS = 20  # a host adds that multiple for each step of an export limit's depth


def restraints_of(in_force: Collection[Order]) -> int:
    """0 if nothing binds it."""
    return _restraints_of(tuple(in_force))


@lru_cache(maxsize=1024)  # most controllers of a zone have the same
def _restraints_of(in_force: tuple[Order, ...]) -> int:
    if any(order.idles for order in in_force):
        return IDLE
    soc = max((order.soc for order in in_force if order.kind == OrderKind.RESERVE), default=0)
    lows, highs = zip(_WIDEST_PU, *(order.band_pu for order in in_force if order.kind == OrderKind.BAND), strict=True)
    low, high = _steps(max(lows) - _WIDEST_PU[0], _BAND_STEP_PU), _steps(_WIDEST_PU[1] - min(highs), _BAND_STEP_PU)
    return of_reserve(soc) + _RESERVE_STEPS * (low + _BAND_STEPS * high)


def of_reserve(soc: float) -> int:
    return _steps(soc, _RESERVE_STEP)


def is_idle(restraints: int) -> bool:
    return restraints >= IDLE


def presumed_orders(restraints: int) -> list[Order]:
    """A reserve and a band that are no looser than the orders which gave these restraints."""
    if not restraints or is_idle(restraints):
        return []
    band, reserve = divmod(restraints % RESERVES_AND_BANDS, _RESERVE_STEPS)
    high, low = divmod(band, _BAND_STEPS)
    band_pu = _WIDEST_PU[0] + low * _BAND_STEP_PU, _WIDEST_PU[1] - high * _BAND_STEP_PU
    shown = (OrderKind.RESERVE, packed(reserve * _RESERVE_STEP)), (OrderKind.BAND, band and packed(*band_pu))
    return [Order(0, PRESUMED, kind, terms, 0) for kind, terms in shown if terms]


def limit_steps(depth: Array) -> Array:
    return np.ceil(np.round(depth * LIMIT_STEPS, 4)).astype(np.uint16)


def with_limit(restraints: Array, steps: Array) -> Array:
    return restraints + RESERVES_AND_BANDS * steps


def apart_from_limit(restraints: int) -> tuple[int, int]:
    """The other restraints of a host's controller, and the steps of its limit."""
    idle = IDLE * is_idle(restraints)
    steps, others = divmod(restraints - idle, RESERVES_AND_BANDS)
    return idle + others, min(steps, LIMIT_STEPS)


def _steps(amount: float, step: float) -> int:
    return math.ceil(round(amount / step, 6))
