"""An inverter whose `WMax` goes no lower than 500 W is cut to 0, and that write is cut short."""

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import after, changed
from rigs.boxes.standby_box import MODERN, change, engaged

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


@pytest.mark.parametrize("restarts", [False, True])
def test_the_clamped_cap_does_not_pass_for_its_installers(box, restarts):
    box = cut_off_at_the_clamp(box)
    if restarts:
        box.restart()
    box.is_down = False
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize("stays_cut_s", [0, 5])
@pytest.mark.parametrize(("installers_w", "given_w"), [(None, 4000), (800, 800)])
def test_a_raise_lifts_it_unless_its_installer_has_set_it(box, installers_w, given_w, stays_cut_s):
    box = cut_off_at_the_clamp(box)
    if installers_w:
        box.server.set(*CAP, installers_w)
    box.is_down = False
    box.drive(0, 0, after(stays_cut_s), scale=0)
    change(box, 1)
    box.drive(0, 0, box.gives(given_w / 1000, 0))
    box.release()
    assert changed(box) == ({CAP: 800} if installers_w else {})


@pytest.mark.parametrize("ignores_low_caps", [False, True])
def test_one_that_its_installer_sets_meanwhile_stays(box, ignores_low_caps):
    box = cut_off_at_the_clamp(box)
    box.server.set(*CAP, 800)
    take_write = box.server._take_write

    def ignoring(function, first, values):
        return (
            None if first == box.server.map.points[CAP][0] and values[0] < 500 else take_write(function, first, values)
        )

    box.server._take_write, box.is_down = ignoring if ignores_low_caps else take_write, False
    box.release()
    assert changed(box) == {CAP: 800}


def test_no_trial_moves_a_cap_that_an_installer_has_set_after_the_agents_was_kept(box):
    box = engaged(box, MODERN, replace_curve=False)
    change(box, 0.2)
    box.drive(0, 0, after(1), scale=0.2)
    box.driver.close()
    box.server.set(*CAP, 3000)
    box.sent.clear()
    box.restart()
    box.release()
    assert (changed(box), box.written("WMax")) == ({CAP: 3000}, [])


def test_nor_does_what_a_trial_has_left_that_was_cut_short_too(box):
    box = cut_off_at_the_clamp(box)
    take_write, fenced = box.server._take_write, []

    def fencing(*write):
        refusal = take_write(*write)
        if box.server.get(*CAP) == 510 and not fenced:
            fenced.append(write)
            box.state.may_write = False
        return refusal

    box.server._take_write, box.is_down = fencing, False
    box.drive(0, 0, lambda: fenced, scale=0)
    box.drive(0, 0, after(1), scale=0)
    box.state.may_write = True
    box.drive(0, 0, after(3), scale=0)
    box.release()
    assert changed(box) == {}


@still_broken("the registers are just as the clamp left them, and the inverter answers a trial the same way")
def test_so_does_one_that_equals_the_clamp(box):
    box = cut_off_at_the_clamp(box)
    box.server.set(*CAP, 500)
    box.is_down = False
    box.release()
    assert changed(box) in ({}, {CAP: 500})
    assert_mended(changed(box), 1)
