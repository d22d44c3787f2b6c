"""A job may go where an agent's command may not, so a command cannot always ramp back to it."""

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, after
from rigs.boxes.standby_box import LEGACY, MODERN

from fairvolt.agent.set_points import Allowed


def watts_after_absorbing(box, quirks, floor, reserve, then_kw):
    box = box(BATTERY_ROW, quirks, told={"soc_min": floor})
    box.server.job_w, box.driver.allowed = 3000, Allowed(1, True, reserve_soc=reserve)
    box.assume_probed()
    box.drive(0, 0, after(1.5))
    box.drive(-4, 0, box.gives(-1, 0))
    box.drive(then_kw, 0, after(4))
    return box.server.der.w


def test_a_job_below_the_agents_floor_runs_again_once_its_zone_stops_absorbing(box):
    assert watts_after_absorbing(box, LEGACY, 0.2, 0.8, 0) == pytest.approx(3000, abs=20)


@pytest.mark.parametrize(("floor", "reserve", "then_kw"), [(0.2, 0.8, 0), (0.8, 0, 1)])
def test_so_it_does_on_wset(box, floor, reserve, then_kw):
    assert watts_after_absorbing(box, MODERN, floor, reserve, then_kw) == pytest.approx(3000, abs=20)
