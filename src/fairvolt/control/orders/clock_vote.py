"""The time by which a controller times an order, from its own clock and its neighbors'."""

import statistics
from collections.abc import Sequence

from fairvolt.control.orders.order import CLOCK_ERROR_S, Order
from fairvolt.units import TICKS_PER_S


def voted_lead_s(leads_s: Sequence[float], order: Order, tick: int) -> float | None:
    """`leads_s` says how far each clock is ahead of the ticks. None if all show a time before the order was given.

    It is the median of those that can be right. Of two, it is the one by which the order lasts longer.
    """
    least_s = order.given_s - CLOCK_ERROR_S - tick / TICKS_PER_S
    sound = [lead_s for lead_s in leads_s if lead_s >= least_s]
    return statistics.median_low(sound) if sound else None
