"""A job may go where an agent's command may not, so a command cannot always ramp back to it."""

import pytest
from driver_box import BATTERY_ROW, after
from standby_box import LEGACY, MODERN

from fairvolt.agent.set_points import Allowed


@pytest.mark.parametrize("then_kw", [0, 1], ids=["idle", "a sag"])
@pytest.mark.parametrize(("quirks", "floor", "reserve"), [(MODERN, 0.2, 0.8), (MODERN, 0.8, 0), (LEGACY, 0.2, 0.8)])
def test_a_job_below_the_agents_floor_runs_again_once_its_zone_stops_absorbing(box, quirks, floor, reserve, then_kw):
    box = box(BATTERY_ROW, quirks, told={"soc_min": floor})
    box.server.job_w, box.driver.allowed = 3000, Allowed(1, True, reserve_soc=reserve)
    box.assume_probed()
    box.drive(0, 0, after(1.5))
    box.drive(-4, 0, box.gives(-1, 0))
    box.drive(then_kw, 0, box.gives(3, 0), limit_s=5)
    box.sent.clear()
    box.drive(then_kw, 0, after(1))
    assert box.gives(3, 0)() and not box.written("WSet") + box.written("OutWRte")
