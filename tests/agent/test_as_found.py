"""A retirement or a release puts back all that an agent has changed, and nothing that others have."""

import json
import time
from pathlib import Path

import pytest
from driver_box import ENABLE, LIMIT, SOLAR_ROW, TIMER, after, changed
from inverter_bench import eventually
from standby_box import LEGACY, MODERN, change, engaged

from fairvolt.agent.set_points import Allowed
from fairvolt.agent.state import State
from fairvolt.control.registry.records import Engagement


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


@pytest.mark.parametrize(("name", "quirks"), [("705", MODERN), ("126", LEGACY)])
def test_a_roof_that_the_last_release_engaged_and_cut_is_driven_and_released_whole(box, name, quirks):
    then = json.loads(Path(__file__).with_name("engaged_by_0a5b6a60.json").read_text())[name]
    box = box(SOLAR_ROW, quirks)
    box.driver.close()
    box.server.set(705, "VRefAutoTms.0", 0)  # as its model then had it
    box.as_found = box.server.settings()
    for point in then["points"]:
        box.server.set(*point)
    box.state.now = State.of(Engagement(b"", True, bytes.fromhex(then["note"])))
    box.restart()
    change(box, 0.4)
    box.drive(0, 0, box.gives(1.99, 0), scale=0.4)
    box.release()
    eventually(lambda: changed(box) == {}, 1)
