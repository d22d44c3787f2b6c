"""A retired inverter is its installer's, even if it would not take one setting back."""

import pytest
from rigs.boxes.driver_box import TIMER, changed
from rigs.boxes.standby_box import MODERN, change, engaged

from fairvolt.agent.set_points import Allowed


@pytest.mark.parametrize("restarts", [False, True])
def test_an_enrollment_takes_over_from_the_installer_after_a_partial_retirement(box, restarts):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    store = box.driver.registers.store
    box.driver.registers.store = lambda given: given.get(TIMER) == 0 or store(given)
    change(box, 0.4, enrolled=False)
    assert box.server.get(*TIMER) and not box.server.get(704, "VarSetRvrtTms")
    box.server.set(704, "VarSetRvrtTms", 600)
    box.driver.registers.store = store
    if restarts:
        box.restart()
    box.driver.allowed = Allowed(0.4, True)
    box.drive(0, 0, box.gives(1.99, 0), scale=0.4)
    assert box.driver.lease == 1  # or the enrollment would be answered as not in force
    box.release()
    assert changed(box) == {(704, "VarSetRvrtTms"): 600}
