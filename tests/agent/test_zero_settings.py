"""A setting of 0 is a setting, though some inverters show it for one that they lack."""

import pytest
from driver_box import BATTERY_ROW, after, changed, stating
from inverter_bench import Quirks, eventually
from standby_box import LEGACY, MODERN, change, engaged

BANK = Quirks(charge_in_802=True)
RATES = [(LEGACY, 124, "VAChaMax", -1), (BANK, 802, "WChaRteMax", -1), (BANK, 802, "WDisChaRteMax", 1)]


@pytest.mark.parametrize(("quirks", "model", "name", "way"), RATES)
def test_a_rate_that_has_always_been_0_binds_until_the_battery_passes_it_by_itself(box, quirks, model, name, way):
    box = box(BATTERY_ROW, quirks, prepare=stating(model, **{name: 0}))
    box.assume_probed()
    box.drive(2 * way, 0, after(3))
    assert box.gives(0, 0)()
    box.drive(-2 * way, 0, box.gives(-2 * way, 0))
    box.server.job_w = 1000 * way
    box.drive(0, 0, lambda: box.driver.reading.has_job and box.gives(way, 0)())
    box.drive(0, 0, after(1))
    box.drive(2 * way, 0, box.gives(3 * way, 0))


def test_one_that_falls_to_0_binds_at_once(box):
    box = box(BATTERY_ROW, LEGACY)
    box.assume_probed()
    box.drive(-2, 0, box.gives(-2, 0))
    box.server.set(124, "VAChaMax", 0)
    box.drive(-2, 0, box.gives(0, 0), limit_s=3)


@pytest.mark.parametrize("later_w", [5000, 3000, None], ids=["as found", "its owner's", "the agent's cap"])
def test_a_roof_that_was_cut_is_released_while_wmax_shows_0(box, later_w):
    box = engaged(box, MODERN, replace_curve=False)
    change(box, 0.5)
    cap_w = box.server.get(702, "WMax")
    box.server.set(702, "WMax", 0)
    box.release()
    box.restart()
    eventually(after(2))
    assert (changed(box), box.state.now.to_restore) == ({(702, "WMax"): 0}, None)
    box.server.set(702, "WMax", later_w or cap_w)
    eventually(lambda: not box.state.now.owed and box.state.now.to_restore is None)
    assert changed(box) == ({(702, "WMax"): 3000} if later_w == 3000 else {})
