"""What binds a controller, in 15 bits that are kept outside its disk: by its inverter, or in a box's record."""

import math
import zlib
from collections.abc import Collection, Iterable

from fairvolt.control.orders.order import Order, OrderKind, packed

PRESUMED = -1  # the id of an order that only a mark shows

_PERCENTS, _BAND_STEPS, _BAND_STEP_PU, _WIDEST_PU = 101, 16, 0.002, (0.95, 1.05)
SOME_PAUSE = _PERCENTS * _BAND_STEPS**2  # or opt-out. The marks above it also say which
_CHECKS = 2**15 - SOME_PAUSE - 1


def mark_of(in_force: Collection[Order], unended: Iterable[Order]) -> int:
    """0 if nothing binds it. `unended` has those too whose time is over, so a current disk gives that mark again."""
    if any(order.idles for order in in_force):
        return idle_mark(unended)
    soc = max((order.soc for order in in_force if order.kind == OrderKind.RESERVE), default=0)
    lows, highs = zip(_WIDEST_PU, *(order.band_pu for order in in_force if order.kind == OrderKind.BAND), strict=True)
    low, high = _steps(max(lows) - _WIDEST_PU[0], _BAND_STEP_PU), _steps(_WIDEST_PU[1] - min(highs), _BAND_STEP_PU)
    return reserve_mark(soc) + _PERCENTS * (low + _BAND_STEPS * high)


def idle_mark(unended: Iterable[Order]) -> int:
    return SOME_PAUSE + 1 + zlib.crc32(b"".join(sorted(order.fact().encode() for order in unended))) % _CHECKS


def reserve_mark(soc: float) -> int:
    return _steps(soc, 0.01)


def is_idle(mark: int) -> bool:
    return mark >= SOME_PAUSE


def presumed_limits(mark: int) -> list[Order]:
    """A reserve and a band that are no looser than those that it was made from."""
    band, percent = divmod(0 if is_idle(mark) else mark, _PERCENTS)
    high, low = divmod(band, _BAND_STEPS)
    band_pu = _WIDEST_PU[0] + low * _BAND_STEP_PU, _WIDEST_PU[1] - high * _BAND_STEP_PU
    shown = (OrderKind.RESERVE, packed(percent / 100)), (OrderKind.BAND, band and packed(*band_pu))
    return [Order(0, PRESUMED, kind, terms, 0) for kind, terms in shown if terms]


def _steps(amount: float, step: float) -> int:
    return math.ceil(round(amount / step, 6))
