"""What an order may say. Whoever signs one and whoever takes one ask here.

It is no part of `admits`, on which machines of different releases must agree. journal/decisions/one-check-of-orders.md
"""

from fairvolt.control.orders.order import Order, OrderKind, packed
from fairvolt.units import TICKS_PER_S

LONGEST_S = 366 * 86_400  # of a length, and of a delay

_WHOLE = packed(1)
_WIDEST_BAND_PU, _NARROWEST_BAND_PU = (0.5, 1.5), (0.98, 1.02)
_ROUNDING_S = 2  # lengths count from a whole second
_LAST_S = 2**32 - 1


def has_sound_terms(order: Order) -> bool:
    """An earlier release stored any terms. Such an order binds nobody, but it is listed and can be ended."""
    return not _why_unsound(order)


def why_out_of_range(order: Order) -> str:
    """Empty if it may be given. Any order may be ended."""
    if order.ended:
        return ""
    if max(order.delay_ticks, order.length_ticks - order.delay_ticks) > (LONGEST_S + _ROUNDING_S) * TICKS_PER_S:
        return "an order must begin within 366 days, and last no longer than that unless it has no end"
    if order.length_ticks and order.length_ticks <= order.delay_ticks:
        return "an order must begin before it ends"
    if order.kind == OrderKind.LIMIT and order.is_standing and order.length_ticks:
        return "a standing limit has no end"
    if not 0 <= order.given_s <= (order.until_s or order.given_s) < _LAST_S or order.given_ms > 999:
        return "its date is out of range"
    return _why_unsound(order)


def _why_unsound(order: Order) -> str:
    if order.kind == OrderKind.BAND:
        (low, high), (lowest, highest) = order.band_pu, _WIDEST_BAND_PU
        if not (lowest <= low <= _NARROWEST_BAND_PU[0] and _NARROWEST_BAND_PU[1] <= high <= highest):
            return "a band must leave at least 0.98 to 1.02 pu, and lie within 0.5 to 1.5 pu"
    if order.kind == OrderKind.RESERVE and order.terms > _WHOLE:
        return "a reserve must be from 0 to 100%"
    if order.kind == OrderKind.LIMIT and order.share > 1:
        return "a limit must be from 0 to 100%"
    return ""
