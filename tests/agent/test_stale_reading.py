"""A long `revert_s` lets a command stand for long, but not the reading that it answered."""

from dataclasses import replace

import pytest

pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import settled
from rigs.boxes.driver_box import SOLAR_ROW
from rigs.boxes.inverter_bench import Quirks, eventually


def falling_silent():
    street = settled(4, engage=True, loss=0)
    box = street.serving[0]
    settings, street.inverters[0].timer_s = box.node._settings, 120
    box.node._settings = replace(settings, inverter=replace(settings.inverter, revert_s=120))
    box.driver.poll = lambda: None
    return street, box


def test_its_zone_hears_a_silent_inverters_voltage_no_longer_than_with_the_usual_timer():
    street, box = falling_silent()
    street.run_until(lambda: not box.node.is_measured, 3)
    assert street.tick / 10 - box.driver.read_s == pytest.approx(2, abs=0.11)


def test_its_order_stands_meanwhile_and_it_drives_on_under_the_same_lease():
    """Without an order, a driver whose reads restart the timers would keep silent until its cut had lapsed."""
    street, box = falling_silent()
    street.run(2.5)
    lease, held = box.driver.lease, box.driver.order.set_point
    street.run(20)
    assert box.driver.order == (lease, pytest.approx(street.tick / 10), held)
    del box.driver.poll
    street.run_until(lambda: box.node.commanding, 1)
    assert box.driver.lease == lease
    assert street.ask(0, "capacity", scale=0.5)["in_force"]


def test_an_inverter_that_is_slower_than_its_poll_is_not_taken_for_silent():
    street, box = falling_silent()
    box.driver.poll_needs_s = 5
    street.run_until(lambda: not box.node.is_measured, 12)
    assert street.tick / 10 - box.driver.read_s > 10


def test_it_takes_two_slow_polls_to_count_as_slow(box):
    box = box(SOLAR_ROW, Quirks(), revert_s=30)
    driver, needs_s = box.driver, []
    eventually(lambda: driver.poll_needs_s)
    await_beat = driver._await_beat

    def noting():
        needs_s.append(driver.poll_needs_s)
        box.server.quirks = Quirks(answer_s=0.5)
        await_beat()

    driver._await_beat = noting
    eventually(lambda: len(needs_s) > 2, 60)
    assert needs_s[1] < 0.3 < needs_s[2]
