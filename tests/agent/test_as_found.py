"""A retirement or a release puts back all that an agent has changed, and nothing that others have."""

import json
import time
from pathlib import Path

import pytest
from known_faults import assert_mended, still_broken
from pymodbus.constants import ExcCodes
from rigs.boxes.driver_box import ENABLE, LIMIT, SOLAR_ROW, TIMER, after, changed
from rigs.boxes.inverter_bench import eventually
from rigs.boxes.standby_box import LEGACY, MODERN, change, engaged, pause

from fairvolt.agent.set_points import Allowed
from fairvolt.agent.state import State
from fairvolt.control.registry.records import Engagement

each_series = pytest.mark.parametrize(("name", "quirks"), [("705", MODERN), ("126", LEGACY)])


def test_a_retired_inverter_is_its_installers_until_it_is_enrolled(box):
    box = engaged(box, MODERN)
    box.drive(-1, -1, box.gives(3, -1))
    change(box, 1, enrolled=False)
    assert changed(box) == {}
    box.server.curves.switch(False)
    box.server.set(*TIMER, 600)
    box.as_found, writes = box.server.settings(), box.server.writes
    box.restart()
    box.driver.allowed = Allowed(1, False)
    box.drive(0, 0, after(4))
    assert box.server.writes == writes
    change(box, 1)
    box.drive(-1, -1, box.gives(3, -1))
    assert box.server.get(*TIMER) == 2 and box.server.curves.clients
    box.release()
    assert changed(box) == {}


def test_a_retirement_waits_for_caps_that_cannot_be_put_back(box):
    box = engaged(box, MODERN, replace_curve=False)
    change(box, 0.5)
    box.server.quirks, box.driver.allowed = MODERN._replace(fixed_caps=True), Allowed(0.5, False)
    box.drive(0, 0, after(3))
    assert all(box.driver.standby.delay(box.driver.allowed, drives) for drives in (False, True))
    box.server.quirks = MODERN
    change(box, 0.5, enrolled=False)
    assert changed(box) == {}


@pytest.mark.parametrize("theirs", [{TIMER: 600, LIMIT: 55}, {LIMIT: 55}], ids=["with its timer", "alone"])
def test_a_limit_that_an_installer_has_yet_to_enable_stays(box, theirs):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    box.drive(0, -1, box.gives(4, -1))
    for point, value in theirs.items():
        box.server.set(*point, value)
    box.drive(0, -1, after(2))
    box.release()
    assert (changed(box), box.server.get(*ENABLE)) == (theirs, 0)


@pytest.mark.parametrize(
    ("habit", "has_caps"), [({"saving_s": 0.8}, True), ({"shows_after_s": 0.5}, True), ({"shows_after_s": 4}, False)]
)
def test_one_that_saves_its_settings_slowly_is_engaged_and_keeps_no_trial(box, habit, has_caps):
    box = engaged(box, LEGACY._replace(curve_off=True, **habit))
    assert box.state.now.has_caps == has_caps
    box.release()
    time.sleep(5)
    assert changed(box) == {}


@pytest.mark.parametrize("theirs", [{TIMER: 600}, {LIMIT: 55}], ids=["a timer", "a limit"])
def test_a_later_start_tells_an_installers_setting_from_what_the_probe_left(box, theirs):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    box.restart()
    box.drive(0, -1, box.gives(4, -1))
    for point, value in theirs.items():
        box.server.set(*point, value)
    box.release()
    assert changed(box) == theirs


@still_broken("the record does not have an earlier start's last command")
def test_so_it_does_a_limit_that_was_set_while_the_box_was_down(box):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    box.driver.close()
    box.server.set(*LIMIT, 55)
    box.restart()
    box.release()
    assert changed(box).keys() <= {LIMIT}
    assert_mended(changed(box) == {LIMIT: 55}, changed(box))


def test_a_timer_that_the_inverter_has_lengthened_goes_back_after_the_refusal(box):
    box = box(SOLAR_ROW, MODERN)
    box.as_found, store = box.server.settings(), box.driver.registers.store
    box.driver.registers.store = lambda given: store(
        {at: max(value, 10) if value and at[1].endswith("RvrtTms") else value for at, value in given.items()}
    )
    assert "does not keep" in box.engage()
    assert changed(box) == {}


@pytest.mark.parametrize("answer", [None, ExcCodes.ILLEGAL_VALUE], ids=["dropped", "refused"])
def test_a_retirement_that_could_put_nothing_back_says_so_and_tries_again(box, answer):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    box.server._take_write, box.sent = lambda *_: answer, []
    change(box, 1, enrolled=False)
    box.drive(0, 0, after(8))
    assert "keeps an agent's revert timers" in box.driver.standby.caveat(1, False)
    assert len(box.written(TIMER[1])) <= 9
    del box.server._take_write
    box.drive(0, 0, lambda: not box.driver.standby.caveat(1, False))
    assert changed(box) == {}


@pytest.mark.parametrize("drives_on", [True, False])
def test_a_late_note_of_a_retirement_does_not_make_the_agents_timers_the_installers(box, drives_on):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    box.state.save(is_put_back=True)
    if drives_on:
        box.drive(-1, -1, box.gives(3, -1))
    box.release()
    assert changed(box) == {}


def engaged_by_the_last_release(box, name, quirks):
    then = json.loads(Path(__file__).with_name("engaged_by_0a5b6a60.json").read_text())[name]
    box = box(SOLAR_ROW, quirks)
    box.driver.close()
    box.server.set(705, "VRefAutoTms.0", 0)  # as its model then had it
    box.as_found = box.server.settings()
    for point in then["points"]:
        box.server.set(*point)
    box.state.now = State.of(Engagement(b"", True, bytes.fromhex(then["note"])))
    box.restart()
    return box


@each_series
def test_a_roof_that_the_last_release_engaged_has_its_curve_again_after_a_pause(box, name, quirks):
    box = engaged_by_the_last_release(box, name, quirks)
    change(box, 1)
    standby_curve = box.server.curves.in_force
    pause(box)
    assert box.server.curves.in_force != standby_curve
    change(box, 1)
    assert box.server.curves.in_force == standby_curve


@each_series
def test_a_roof_that_the_last_release_engaged_and_cut_is_driven_and_released_whole(box, name, quirks):
    box = engaged_by_the_last_release(box, name, quirks)
    change(box, 0.4)
    box.drive(0, 0, box.gives(1.99, 0), scale=0.4)
    box.release()
    eventually(lambda: changed(box) == {}, 1)


@still_broken("that release overwrote it, and did not note it")
def test_so_is_the_time_of_its_installers_moving_reference(box):
    box = engaged_by_the_last_release(box, "705", MODERN)
    box.release()
    assert changed(box) == {}
    assert_mended((seconds := box.server.get(705, "VRefAutoTms.0")) == 300, seconds)


def test_a_value_that_a_coarser_scale_factor_has_rounded_is_still_the_agents(box):
    box = engaged(box, MODERN._replace(fixed_caps=True), replace_curve=False)
    box.drive(-0.976, 0, lambda: 60.46 < box.server.get(*LIMIT) < 60.49)
    eventually(lambda: box.driver.lease > 1)
    for _ in range(2):
        box.server.rescale()
        eventually(after(1.5))
    assert box.server.get(*LIMIT) == pytest.approx(60.5)
    box.release()
    assert changed(box) == {}
