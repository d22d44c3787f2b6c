"""The owner switches Modbus control off under an engaged box: reads work, and every write is refused."""

import time

import pytest
from rigs.boxes.driver_box import SOLAR_ROW, after, changed, driven
from rigs.boxes.inverter_bench import MAKES, Quirks, eventually

EACH_MAKE = pytest.mark.parametrize(
    "quirks", [Quirks(), MAKES["Fronius"]._replace(zeros_every_s=0)], ids=["700 series", "Fronius"]
)


@EACH_MAKE
def test_it_stands_back_long_enough_for_an_answer_and_drives_again_once_it_may(box, quirks):
    box = driven(box, SOLAR_ROW, quirks)
    box.server.quirks, driver, busy_s = quirks._replace(control_off=True), box.driver, [time.monotonic()]

    def has_long_stood_back():
        driver.answer_wanted_s = time.monotonic()
        if driver.has_lease or not driver.commands_lapsed:
            busy_s[0] = time.monotonic()
        return time.monotonic() - busy_s[0] > 3

    box.drive(-1, -1, has_long_stood_back, limit_s=25)
    assert "refused to write" in driver.problem
    assert box.gives(4, box.server.der.var / 1000)()
    box.server.quirks = quirks
    box.drive(-1, 1, box.gives(3, 1), limit_s=25)


@pytest.mark.parametrize("seconds", [1.5, 3, 6])
def test_while_nobody_waits_for_an_answer_it_drives_again_at_once(box, seconds):
    box = driven(box, SOLAR_ROW, Quirks())
    box.server.quirks = Quirks(control_off=True)
    box.drive(-1, -1, after(seconds))
    box.server.quirks = Quirks()
    box.drive(-1, 1, lambda: box.server.der.var > 500, limit_s=4)


@EACH_MAKE
def test_a_release_that_it_refuses_tells_when_no_command_is_left(box, quirks):
    box = driven(box, SOLAR_ROW, quirks)
    box.server.quirks, box.driver.release_wanted = quirks._replace(control_off=True, dead_timers=True), True
    eventually(after(10))
    assert not box.driver.only_settings_remain
    box.server.quirks = quirks._replace(control_off=True)
    eventually(lambda: box.driver.only_settings_remain)
    box.server.quirks = quirks
    box.release()
    assert changed(box) == {}
    eventually(lambda: not box.driver.only_settings_remain)
