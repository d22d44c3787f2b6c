"""A retired inverter is its installer's, even if it would not take one setting back."""

from driver_box import TIMER, after
from known_faults import assert_mended, still_broken
from standby_box import MODERN, change, engaged

from fairvolt.agent.set_points import Allowed


@still_broken("the record says only whether all of its settings went back")
def test_an_enrollment_takes_over_from_the_installer_after_a_partial_retirement(box):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    store = box.driver.registers.store
    box.driver.registers.store = lambda given: given.get(TIMER) == 0 or store(given)
    change(box, 0.4, enrolled=False)
    assert box.server.get(*TIMER) and not box.server.get(704, "VarSetRvrtTms")
    box.server.set(704, "VarSetRvrtTms", 600)
    box.driver.allowed = Allowed(0.4, True)
    box.drive(0, 0, after(8), scale=0.4)
    assert_mended(box.state.now.engaged, box.driver.refusal)
