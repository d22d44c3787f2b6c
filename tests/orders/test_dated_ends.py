"""The end of a limit voids other limits by the time that it shows, so a machine checks its date too."""

import pytest
from orders.test_order_facts import DAY_S, KEY, NOW_S

from fairvolt.control.orders.order import Order, OrderKind, packed
from fairvolt.control.orders.signatures import signed
from fairvolt.host.order_checks import why_too_far_ahead

RUNNING = Order(0, 7, OrderKind.LIMIT, packed(0.5), NOW_S - 100)
PLANNED, MISDATED = RUNNING._replace(delay_ticks=10 * DAY_S), RUNNING._replace(given_s=NOW_S + DAY_S)


@pytest.mark.parametrize(
    ("end", "held", "is_taken"),
    [
        (MISDATED.end(NOW_S), [], False),
        (PLANNED.end(NOW_S + 2 * DAY_S), [], False),
        (PLANNED.end(NOW_S + 2 * DAY_S), [PLANNED], False),
        (RUNNING._replace(shift_s=DAY_S).end(NOW_S), [], False),
        (MISDATED.end(NOW_S), [MISDATED], True),
        (PLANNED.end(NOW_S), [PLANNED], True),
        (RUNNING.end(NOW_S), [], True),
        (RUNNING.end(NOW_S + DAY_S), [RUNNING], True),  # as on a box whose clock is behind
    ],
)
def test_an_end_shows_no_time_that_has_yet_to_come(end, held, is_taken):
    given, *held = (signed(order.fact(), KEY) for order in (end, *held))
    assert (not why_too_far_ahead([given], held, NOW_S, is_zones_clock=True)) == is_taken
