"""A box times a limit by the clocks as they are, and not as they were at its start."""

import pytest
from orders.test_boxes import NOW_S, OrderedStreet

from fairvolt.control.orders.order import OrderKind, packed


def booted(errors_s):
    street = OrderedStreet(3)
    street.clock_errors_s |= errors_s
    for device in errors_s:
        street.kill(device, "kept")
        street.start(device)
    street.kill(0, "kept")
    street.start(0)
    street.run(5)
    return street


def set_right(street, *devices):
    for device in devices:
        street.serving[device].node.core.orders.set_clock(NOW_S)


def shares(street, *after_s):
    for seconds in after_s:
        street.run(seconds)
        yield street.serving[0].node.core.orders.export_limits.share(0)


@pytest.mark.parametrize("error_s", [-60, 600])
@pytest.mark.parametrize(("wrong", "mended"), [((0, 1, 2), (0, 1, 2)), ((1, 2), (1, 2)), ((0, 1, 2), (1, 2))])
def test_clocks_that_were_set_after_the_start_time_a_later_limit(error_s, wrong, mended):
    street = booted(dict.fromkeys(wrong, error_s))
    set_right(street, *mended)
    street.run(70)
    street.give(OrderKind.LIMIT, packed(0.4), for_s=90, delay_ticks=700)
    assert [*shares(street, 62, 10, 12, 10)] == [1, 0.4, 0.4, 1]


def test_boxes_whose_clocks_agree_ask_nobody_about_a_limit(monkeypatch):
    street, asked = booted({}), []
    monkeypatch.setattr(street.serving[0].node.core.poll, "ask", asked.append)
    street.give(OrderKind.LIMIT, packed(0.4), for_s=30)
    assert ([*shares(street, 20, 15)], asked) == ([0.4, 1], [])
