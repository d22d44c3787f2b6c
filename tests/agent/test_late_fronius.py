"""A box is late, beside an inverter whose timers any message restarts."""

import time
from contextlib import suppress
from unittest.mock import Mock

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, client_of, poller
from rigs.boxes.inverter_bench import MAKES, eventually

from fairvolt.agent.controls import READS_RENEW, VALUES_RENEW
from fairvolt.agent.pace import Closed
from fairvolt.agent.registers import InverterError

FRONIUS = MAKES["Fronius"]._replace(zeros_every_s=0)
CHECKS_OF_A_REQUEST = 3  # before it connects, and before and after the kernel has it


def engaged(box, row=SOLAR_ROW):
    box = box(row, FRONIUS)
    box.assume_probed(READS_RENEW, VALUES_RENEW)
    return box


def test_it_drives_again_after_a_first_command_that_was_late(box):
    box = engaged(box)
    driver, store, stalled = box.driver, box.driver.registers.store, []

    def stalling(step):
        store(step)
        if not stalled:
            stalled.append(time.sleep(1))

    def as_a_controller():
        """It orders nothing on an old reading, and needs a tick for a new one."""
        if 0.1 < time.monotonic() - driver.read_s < box.settings.inverter.revert_s - 0.5:
            box.drive(0, -1, lambda: True)
        return box.gives(4, -1)() and driver.writing and not driver.problem

    driver.registers.store = stalling
    box.drive(0, -1, lambda: stalled)
    eventually(as_a_controller)


def test_it_ends_its_own_command_that_others_have_kept_alive_through_its_silence(box):
    box = engaged(box, BATTERY_ROW)
    box.drive(2, -1, box.gives(2, -1))
    with poller(box, 0.5):
        eventually(lambda: not box.server.get(124, "StorCtl_Mod") and not box.server.get(123, "VArPct_Ena"), 10)
        box.drive(0, 0, lambda: "its polls keep an old command alive" in box.driver.problem)
        eventually(after(2 * box.settings.inverter.revert_s + 2))
        assert not box.driver.has_lease


def test_it_ends_its_own_vars_and_not_the_limit_of_a_client_that_keeps_them_alive(box):
    box = engaged(box)
    box.drive(-1, -1, box.gives(3, -1))
    box.driver.order = None
    eventually(after(1))
    with client_of(box) as limiter:
        limiter.fetch([limit := (123, "WMaxLimPct")])
        eventually(lambda: limiter.store({limit: 45}) or not box.server.get(123, "VArPct_Ena"), 10)
        assert (box.server.get(*limit), box.server.get(123, "WMaxLim_Ena")) == (45, 1)


@pytest.mark.parametrize("may_write", [True, False])
def test_a_read_that_is_delayed_on_its_way_does_not_prolong_a_command(box, may_write):
    box = engaged(box)
    box.drive(0, -1, box.gives(4, -1))
    driver, read_nameplate, delay_s = box.driver, box.driver._read_nameplate, 0.55
    most_s = box.settings.inverter.revert_s + box.settings.poll_s + 0.2

    def delayed(unit):
        box.server.quirks, driver.order = FRONIUS._replace(answer_s=delay_s), None
        box.state.may_write = may_write
        read_nameplate(unit)

    driver._read_nameplate = delayed
    box.drive(0, -1, lambda: box.server.quirks.answer_s)
    eventually(lambda: not box.server.get(123, "VArPct_Ena"))
    assert box.server.longest_command_s <= most_s
    assert not box.server.get(123, "WMaxLim_Ena")
    box.server.quirks, driver._read_nameplate, box.state.may_write = FRONIUS, read_nameplate, True
    box.drive(0, 1, box.gives(4, 1))


def test_it_ends_its_vars_too_though_ending_its_limit_took_until_its_last_look_was_old(box):
    """That write has restarted the timer of its vars."""
    box = engaged(box)
    box.drive(-1, -1, box.gives(3, -1))
    driver, revert_s = box.driver, box.settings.inverter.revert_s
    undo, outcome = driver.registers.undo, []

    def end_slowly(unit):
        def slow_undo(step):
            undo(step)
            unit.controls._read_s = time.monotonic() - revert_s - 0.01

        driver.registers.undo = slow_undo
        unit.controls.read()
        driver._end_own_command(unit.controls)
        outcome.extend(box.server.get(123, name) for name in ("WMaxLim_Ena", "VArPct_Ena"))
        raise Closed

    driver._read_nameplate = end_slowly
    box.drive(-1, -1, lambda: not driver.alive)
    assert outcome == [0, 0]


@still_broken("a request restarts the timer when it arrives, and Modbus cannot withdraw it")
def test_nor_if_its_sender_has_died_meanwhile(box):
    box = engaged(box)
    box.drive(0, -1, box.gives(4, -1))

    def last_request(_):
        box.server.quirks = FRONIUS._replace(answer_s=0.55)
        with suppress(InverterError):
            box.driver.registers.fetch([(1, "Mn")])
        box.driver.registers.check = Mock(side_effect=Closed)

    box.driver._read_nameplate = last_request
    box.drive(0, -1, lambda: not box.driver.alive)
    eventually(lambda: not box.server.get(123, "VArPct_Ena"))
    most_s = box.settings.inverter.revert_s + box.settings.poll_s + 0.2
    assert_mended(box.server.longest_command_s <= most_s, box.server.longest_command_s)


def test_nor_does_a_read_over_which_the_box_itself_stalls(box, clock):
    """On a saturated processor: its last check passes just in time, and its leave to write runs out in the stall."""
    box = engaged(box)
    box.drive(0, -1, box.gives(4, -1))
    server, registers, patience_s = box.server, box.driver.registers, box.settings.poll_s + 0.2
    check, has_changed, checks, stalled = registers.check, box.driver._unit.inverter.has_changed, [], []

    def late_s():
        return time.monotonic() - server._written_s["var"]

    def stall_at_the_last_check():
        checks.append(check())
        if len(checks) == CHECKS_OF_A_REQUEST and late_s() > patience_s - 0.15:  # or it tries at the next poll
            box.state.may_write = False
            clock.freeze(0.2)
            time.sleep(0.8)
            stalled.append(True)

    def poll_late():
        if box.driver.writing:
            time.sleep(max(patience_s - 0.08 - late_s(), 0))
            checks.clear()
            registers.check = stall_at_the_last_check
        try:
            return has_changed()
        finally:
            registers.check = check

    box.driver._unit.inverter.has_changed = poll_late
    box.drive(0, -1, lambda: stalled, limit_s=60)
    eventually(lambda: not server.get(123, "VArPct_Ena"))
    assert not server.get(123, "WMaxLim_Ena")
    prolonged_s = server._renewed_s["var"] - server._written_s["var"]
    assert prolonged_s <= patience_s
    assert server.longest_command_s <= box.settings.inverter.revert_s + patience_s


@pytest.mark.parametrize("obstacle", ["it may not write", "its writes are refused"])
@pytest.mark.parametrize("habits", [[READS_RENEW, VALUES_RENEW], []], ids=["engaged", "half probed"])
def test_a_box_that_cannot_hand_back_does_not_keep_a_battery_discharging_by_reading(box, habits, obstacle):
    box = engaged(box, BATTERY_ROW)
    box.drive(2, -1, box.gives(2, -1))
    cycle = box.driver._cycle

    def release_first():
        box.driver._cycle, box.driver.release_wanted = cycle, True
        box.state.save(engaged=False, habits=habits)
        box.state.may_write = obstacle != "it may not write"
        box.server.quirks = FRONIUS._replace(control_off=obstacle == "its writes are refused")
        return cycle()

    box.driver._cycle = release_first
    box.drive(2, -1, lambda: box.driver.release_wanted)
    eventually(lambda: not box.server.get(124, "StorCtl_Mod"), 10)
    box.server.quirks, box.state.may_write = FRONIUS, True
    box.release()
