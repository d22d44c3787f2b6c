"""An inverter whose `WMax` goes no lower than 500 W is cut to 0, and that write is cut short."""

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import changed
from rigs.boxes.standby_box import MODERN, engaged

from fairvolt.agent.registers import Unanswered
from fairvolt.agent.set_points import Allowed

CAP = 702, "WMax"


def cut_off_at_the_clamp(box):
    """Until `is_down` is cleared, and for long enough to be discovered anew."""
    box = engaged(box, MODERN, replace_curve=False)
    registers, take_write, clamps, box.is_down = box.driver.registers, box.server._take_write, [], False

    def clamping(*write):
        refusal = take_write(*write)
        if box.server.get(*CAP) < 500:
            box.server.set(*CAP, 500)
            box.is_down = not clamps
            clamps.append(write)
        return refusal

    def request(*words, send=registers._request, **named):
        if box.is_down:
            raise Unanswered("its link is down")
        return send(*words, **named)

    box.server._take_write, registers._request, box.driver.allowed = clamping, request, Allowed(0, True)
    box.drive(0, 0, lambda: box.driver.failures > 3, scale=0)
    assert box.is_down
    return box


@still_broken("the record says only what was asked for, and an installer may have set that meanwhile")
@pytest.mark.parametrize("restarts", [False, True])
def test_the_clamped_cap_does_not_pass_for_its_installers(box, restarts):
    box = cut_off_at_the_clamp(box)
    if restarts:
        box.restart()
    box.is_down = False
    box.release()
    assert changed(box) in ({}, {CAP: 500})
    assert_mended(not changed(box), box.server.get(*CAP))


def test_one_that_its_installer_sets_meanwhile_stays(box):
    box = cut_off_at_the_clamp(box)
    box.server.set(*CAP, 800)
    box.is_down = False
    box.release()
    assert changed(box) == {CAP: 800}
