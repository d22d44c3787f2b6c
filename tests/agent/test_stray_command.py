"""An owner's monitor polls a Fronius, and so keeps alive the command of a box that has lost its majority."""

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, poller
from rigs.boxes.inverter_bench import MAKES, Quirks, eventually
from rigs.boxes.local_state import LocalState

from fairvolt.agent.controls import READS_RENEW, VALUES_RENEW

FRONIUS = MAKES["Fronius"]._replace(zeros_every_s=0)


def commanding(box, row, kw):
    box = box(row, FRONIUS)
    box.assume_probed(READS_RENEW, VALUES_RENEW)
    box.drive(kw, -1, box.gives(kw + 4 * (row == SOLAR_ROW), -1))
    return box


def is_commanded(box):
    return any(box.server.get(*point) for point in ((123, "VArPct_Ena"), box.power))


@pytest.mark.parametrize(("row", "power"), [(SOLAR_ROW, (123, "WMaxLim_Ena")), (BATTERY_ROW, (124, "StorCtl_Mod"))])
def test_it_ends_its_own_command_as_soon_as_that_should_have_lapsed(box, row, power):
    box = commanding(box, row, -2)
    box.power = power
    with poller(box, 0.5):
        box.state.may_write = False
        eventually(lambda: not is_commanded(box), box.settings.inverter.revert_s + 1.5)


@pytest.mark.parametrize(("kw", "end"), [(2, "soc_min"), (-2, "soc_max")])
def test_a_start_without_a_majority_ends_an_earlier_command_before_the_battery_leaves_its_range(box, kw, end):
    box = commanding(box, BATTERY_ROW, kw)
    box.power, measure = (124, "StorCtl_Mod"), box.server._measure
    nearly = 100 * box.settings.controller[end][0] + 0.01 * kw / 2

    def nearly_at_the_end():
        measure()
        box.server.set(124, "ChaState", nearly)

    with poller(box, 0.5):
        box.state.may_write = False
        box.restart()
        writes = box.server.writes
        eventually(after(9))
        assert (box.server.writes, is_commanded(box)) == (writes, True)
        box.server._measure = nearly_at_the_end
        eventually(lambda: not is_commanded(box), box.settings.inverter.revert_s + 1)


def test_a_box_that_thaws_leaves_the_very_same_command_of_its_replacement_alone(box):
    box = commanding(box, BATTERY_ROW, 2)
    old, attend, state = box.driver, box.driver._stray.attend, LocalState()
    old._stray.attend, box.state.may_write, state.now = lambda: None, False, box.state.now
    new = box.start(state)
    box.drive(2, -1, after(6), [new])
    old._stray.attend, writes, lease = attend, old.registers.writes, new.lease
    box.drive(2, -1, after(6), [new])
    assert (old.registers.writes, new.lease, new.writing) == (writes, lease, True)


@pytest.mark.parametrize(("job_kw", "point", "value"), [(-4, "ChaState", 99), (4, "ChaState", 5), (-4, "ChaGriSet", 0)])
def test_a_replaced_box_without_a_radio_leaves_a_cut_that_only_holds_a_job_back(box, job_kw, point, value):
    box = box(BATTERY_ROW, FRONIUS)
    box.assume_probed(READS_RENEW, VALUES_RENEW)
    box.server.job_w, measure, state = 1000 * job_kw, box.server._measure, LocalState()
    box.server._measure = lambda: (measure(), box.server.set(124, point, value))
    box.drive(0, 0, box.gives(job_kw / 4, 0), scale=0.2)
    state.may_write, lease = False, box.driver.lease
    replaced = box.start(state)
    box.drive(0, 0, after(15), scale=0.2)
    assert (replaced.registers.writes, box.driver.lease) == (0, lease)


@still_broken("it has the same values, and the box must still end its own command that late")
def test_so_does_one_that_thaws_just_after_its_replacement_has_begun(box):
    box = commanding(box, SOLAR_ROW, 0)
    old, attend, state = box.driver, box.driver._stray.attend, LocalState()
    old._stray.attend, box.state.may_write, state.now = lambda: None, False, box.state.now
    new = box.start(state)
    box.drive(0, -1, lambda: new.writing and box.gives(4, -1)(), [new])
    old._stray.attend, writes, lease = attend, old.registers.writes, new.lease
    box.drive(0, -1, after(6), [new])
    assert new.writing and old.registers.writes <= writes + 1
    assert_mended(new.lease == lease, new.lease)


@pytest.mark.parametrize(("kw", "scale"), [(2, 1), (-2, 1), (2, 0.5)])
def test_by_default_a_dead_box_leaves_no_command_that_forces_its_battery(box, kw, scale):
    box = box(BATTERY_ROW, FRONIUS, only_client=False)
    box.assume_probed(READS_RENEW, VALUES_RENEW)
    box.drive(kw, -1, after(3), scale=scale)
    assert box.gives(0, -1)() and "only_client" in box.driver.problem
    with poller(box, 0.5):
        box.driver.close()
        eventually(after(2 * box.settings.inverter.revert_s))
        assert abs(box.server.der.w) < 20


def test_nor_does_a_cut_that_only_a_fixed_power_can_hold(box):
    box = box(BATTERY_ROW, Quirks(any_message_timers=True), only_client=False)
    box.server.job_w = 3000
    box.assume_probed(READS_RENEW, VALUES_RENEW)
    box.drive(0, 0, lambda: box.driver.reading.has_job)
    box.drive(0, 0, box.gives(0, 0), scale=0.5)
    with poller(box, 0.5):
        box.driver.close()
        eventually(after(2 * box.settings.inverter.revert_s))
        assert abs(box.server.der.w) < 20


@still_broken("the timer is all that a dead box leaves, and each poll restarts it")
def test_a_dead_boxs_command_lapses(box):
    box = commanding(box, BATTERY_ROW, 2)
    with poller(box, 0.5):
        box.driver.close()
        eventually(after(2 * box.settings.inverter.revert_s))
        assert_mended(not box.server.get(124, "StorCtl_Mod"), box.server.longest_command_s)
