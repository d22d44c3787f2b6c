"""Settings of an inverter that an agent passes over, or does not put back. Each is in docs/known-issues.md."""

import pytest
from driver_box import BATTERY_ROW, SOLAR_ROW, after, changed, stating
from inverter_bench import eventually
from known_faults import assert_mended, still_broken
from standby_box import LEGACY, MODERN, change, engaged

from fairvolt.agent.pace import Closed
from fairvolt.agent.set_points import Allowed


@pytest.mark.parametrize("first_va", [5000, pytest.param(0, marks=still_broken('a 0 may stand for "not stated"'))])
def test_a_battery_takes_no_charge_while_vachamax_is_0(box, first_va):
    box = box(BATTERY_ROW, LEGACY, prepare=stating(124, VAChaMax=first_va))
    box.assume_probed()
    box.server.set(124, "VAChaMax", 0)
    box.drive(0, 0, after(3))
    box.drive(-2, 0, after(3))
    assert -2020 < box.server.der.w < 20
    assert_mended(box.gives(0, 0)(), box.server.der.w)


@still_broken("it cannot tell whether its cap is still there")
def test_a_roof_that_was_cut_is_released_while_wmax_shows_0(box):
    box = engaged(box, MODERN, replace_curve=False)
    change(box, 0.5)
    box.server.set(702, "WMax", 0)
    box.drive(0, 0, after(3), scale=0.5)
    box.driver.release_wanted = True
    eventually(after(8))
    is_released = box.state.now.to_restore is None
    box.server.set(702, "WMax", box.as_found[702, "WMax"])
    box.release()
    assert changed(box) == {}
    assert_mended(is_released, is_released)


@still_broken("the next start takes a timer that it would not have written for an installer's")
def test_a_lengthened_timer_goes_back_though_the_box_dies_before_the_refusal(box):
    box = box(SOLAR_ROW, MODERN)
    box.as_found, registers, store = box.server.settings(), box.driver.registers, box.driver.registers.store

    def die():
        raise Closed

    def lengthen_and_die(given):
        timers = {at: 10 for at, value in given.items() if value and at[1].endswith("RvrtTms")}
        store(given | timers)
        if timers:
            registers.check = die

    registers.store = lengthen_and_die
    box.driver.ask_for_probe(True)
    eventually(lambda: not box.driver.alive, 90)
    box.restart()
    box.release()
    assert all(name.endswith("RvrtTms") and value == 10 for (_, name), value in changed(box).items())
    assert_mended(changed(box) == {}, changed(box))


@still_broken("a retirement waits only for a curve or a cap")
def test_a_locked_inverters_retirement_is_acknowledged_only_once_its_timers_are_back(box):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    box.server._take_write, box.driver.allowed = lambda *_: None, Allowed(1, False)
    standby, has_waited = box.driver.standby, after(10)

    def is_acknowledged():
        return not standby.delay(box.driver.allowed, True)

    box.drive(0, 0, lambda: is_acknowledged() or has_waited())
    is_early = is_acknowledged() and changed(box)
    assert all(name.endswith(("RvrtTms", "Mod", "Pri", "LimPct", "VarSet")) for _, name in changed(box))
    assert_mended(not is_early, changed(box))
