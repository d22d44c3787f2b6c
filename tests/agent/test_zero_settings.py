"""A setting of 0 is a setting, though some inverters show it for one that they lack."""

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, after, changed, stating
from rigs.boxes.inverter_bench import Quirks, eventually
from rigs.boxes.standby_box import LEGACY, MODERN, change, engaged, pause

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


def most_w(box, seconds, scale):
    seen, is_over = [], after(seconds)
    box.drive(0, 0, lambda: seen.append(box.server.der.w) or is_over(), scale=scale)
    return max(seen)


@pytest.mark.parametrize(
    ("quirks", "model", "name", "way"),
    [(MODERN, 702, "VarMaxInj", 1), (MODERN, 702, "VarMaxAbs", -1), (LEGACY, 121, "VArMaxQ1", 1)],
)
def test_a_limit_of_vars_that_falls_to_0_binds_and_ends_no_cut(box, quirks, model, name, way):
    box = engaged(box, quirks, BATTERY_ROW, prepare=stating(model, **{name: 2464}))
    box.server.job_w = 5000
    change(box, 0.4)
    box.drive(0, way / 2, lambda: way * box.server.der.var > 480 and box.server.der.w < 2010, scale=0.4)
    box.server.set(model, name, 0)
    box.drive(0, way / 2, after(3), scale=0.4)
    assert abs(box.server.der.var) < 20 and most_w(box, 1, 0.4) < 2010
    assert (box.driver.lease, box.driver.failures) == (1, 0)
    box.restart()
    pause(box, 0.4)
    assert not box.server.curves.clients
    box.drive(0, 0, lambda: box.driver.writing and box.server.der.w < 2010, scale=0.4)
    box.server.set(model, name, 2464)
    change(box, 0.4)
    box.drive(0, way / 2, lambda: 480 < way * box.server.der.var < 520, scale=0.4)
    box.release()
    assert changed(box) == {}


@pytest.mark.parametrize(("name", "kvar"), [("WMax", 1), ("VAMax", 0)])
def test_a_battery_whose_output_is_set_to_0_is_asked_for_none(box, name, kvar):
    box = box(BATTERY_ROW, MODERN, prepare=stating(702, **{name: 5000}))
    box.assume_probed()
    box.drive(2, 1, box.gives(2, 1))
    box.server.set(702, name, 0)
    for kw in 2, -2:
        box.drive(kw, 1, after(3))
        assert box.gives(0, kvar)() and box.driver.writing


CAPS = [(MODERN, (702, "WMax")), (MODERN, (702, "VAMax")), (LEGACY, (121, "WMax"))]


@pytest.mark.parametrize(("quirks", "cap"), CAPS)
def test_a_cut_roof_with_a_cap_of_0_is_paused_and_retired_and_keeps_that_0(box, quirks, cap):
    box = engaged(box, quirks)
    change(box, 0.5)
    agents_cap = box.server.get(*cap)
    box.server.set(*cap, 0)
    pause(box, 0.5)
    assert not box.server.curves.clients
    box.restart()
    change(box, 0.5, enrolled=False)
    assert changed(box) == {cap: 0}
    assert "leave its box on" in box.driver.standby.caveat(0.5, False)
    box.server.set(*cap, agents_cap)
    box.drive(0, 0, lambda: changed(box) == {})
    assert not box.driver.standby.caveat(0.5, False)


def test_a_0_does_not_flatten_the_curve_that_must_outlast_it(box):
    box = engaged(box, MODERN)
    change(box, 1)
    curve = box.server.curves.clients
    box.server.set(702, "VAMax", 0)
    box.restart()
    change(box, 1)
    assert box.server.curves.clients == curve


@pytest.mark.parametrize("is_vouched", [True, False])
def test_a_cut_that_is_given_while_wmax_is_0_holds_as_its_owner_ends_that(box, is_vouched):
    box = engaged(box, MODERN, replace_curve=False, no_export_limit=is_vouched)
    change(box, 0.7)
    box.server.set(702, "WMax", 0)
    box.bench.sun = 0  # this model takes that 0 for no cap
    change(box, 0.4)
    box.drive(0, 0, after(2), scale=0.4)
    assert "lapses" in box.driver.standby.caveat(0.4, True)
    box.server.set(702, "WMax", 5000)
    box.bench.sun = 0.8
    assert most_w(box, 4, 0.4) < 2010
    assert (box.server.get(702, "WMax"), box.driver.standby.caveat(0.4, True)) == (1990, "")
    box.drive(0, 0, box.gives(1.99, 0), scale=0.4)
    box.release()
    assert changed(box) == {}


def test_a_0_that_is_set_during_the_trial_of_a_cap_ends_the_probe(box):
    box = box(SOLAR_ROW, MODERN)
    box.as_found = box.server.settings()
    box.driver.ask_for_probe()
    eventually(lambda: box.server.get(702, "VAMax") < 5000, 60)
    box.server.set(702, "WMax", 0)
    eventually(lambda: not box.driver.probe_wanted and box.state.now.to_restore is None)
    assert "WMax was set to 0" in box.driver.refusal
    assert changed(box) == {(702, "WMax"): 0}


@pytest.mark.parametrize(
    ("quirks", "model", "setting", "rating"),
    [
        (MODERN, 702, {"VarMaxInj": 2464}, "VarMaxInjRtg"),
        (MODERN, 702, {"WMax": 5000}, "WMaxRtg"),
        (LEGACY, 121, {"VArMaxQ1": 2464}, "VArRtgQ1"),
    ],
)
def test_nor_does_a_0_end_the_cut_of_an_inverter_that_shows_no_rating(box, quirks, model, setting, rating):
    def with_no_rating(bench):
        stating(model, **setting)(bench)
        bench.servers[0].set(702 if model == 702 else 120, rating, 0)

    box = engaged(box, quirks, BATTERY_ROW, prepare=with_no_rating)
    box.server.job_w = 5000
    change(box, 0.4)
    box.drive(0, 0, lambda: box.driver.writing and box.server.der.w < 2010, scale=0.4)
    box.server.set(model, *setting, 0)
    assert most_w(box, 4, 0.4) < 2010
    box.restart()
    pause(box, 0.4)
    box.drive(0, 0, lambda: box.driver.writing and box.server.der.w < 2010, scale=0.4)
    assert most_w(box, 4, 0.4) < 2010 and not box.server.curves.clients
    change(box, 0.4, enrolled=False)
    assert changed(box).keys() <= {(model, *setting)} and box.server.get(model, *setting) == 0
