"""What a box that was replaced can still do to its inverter."""

import threading
import time

from agent.test_stray_command import commanding
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, after, changed
from rigs.boxes.inverter_bench import eventually
from rigs.boxes.local_state import LocalState
from rigs.boxes.standby_box import OVERRIDING, engaged


@still_broken("it looks for a stray command that may drain the battery, and any message restarts the timer")
def test_its_look_does_not_prolong_the_command_of_a_replacement_that_has_died(box):
    box, state = commanding(box, BATTERY_ROW, 2), LocalState()
    revert_s, state.may_write = box.settings.inverter.revert_s, False
    dies_s = box.start(state)._stray._first_look_s - revert_s / 2
    box.drive(2, -1, lambda: time.monotonic() > dies_s)
    box.driver.close()
    eventually(lambda: not box.server.get(124, "StorCtl_Mod"))
    lasted_s = box.server.longest_command_s
    assert lasted_s < 2 * (revert_s + box.settings.poll_s)
    assert_mended(lasted_s <= revert_s + box.settings.poll_s + 0.2, lasted_s)


def test_an_adoption_that_lands_after_a_release_does_not_last(box):
    box = engaged(box, OVERRIDING)
    old_state, write = box.state, box.driver.registers.write
    frozen, thaw = threading.Event(), threading.Event()

    def freeze_in_mid_adoption(address, data):
        if address == 40_000 + box.server.map.points[705, "AdptCrvReq"][0]:
            frozen.set()
            thaw.wait(30)
        write(address, data)
        old_state.may_write = not thaw.is_set()

    box.driver.registers.write = freeze_in_mid_adoption
    box.drive(-1, -1, frozen.is_set)
    box.state = LocalState()
    box.state.now = old_state.now
    box.driver = box.start(box.state)
    box.release()
    assert changed(box) == {}
    installers_curve = box.server.curves.in_force
    thaw.set()
    eventually(after(2 * box.settings.inverter.revert_s))
    assert (changed(box), box.server.curves.in_force) == ({}, installers_curve)
