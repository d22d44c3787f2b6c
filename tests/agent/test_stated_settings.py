"""What an inverter states binds as SunSpec defines it, and orders bind the probe."""

import pytest
from driver_box import BATTERY_ROW, SOLAR_ROW, after, stating
from inverter_bench import eventually
from standby_box import LEGACY, MODERN

from fairvolt.agent.grid_tie import OffGrid, check_tie
from fairvolt.agent.set_points import Allowed


@pytest.mark.parametrize(("kw", "scale"), [(1, 1), (0, 0.9)], ids=["a sag", "a cut"])
def test_a_battery_that_may_not_charge_goes_on_with_its_discharge(box, kw, scale):
    box = box(BATTERY_ROW, LEGACY, prepare=stating(120, MaxDisChaRte=5000))
    box.assume_probed()
    box.server.job_w = 3000
    box.server.set(124, "WChaMax", 0)
    box.drive(0, 0, after(2))
    box.drive(kw, 1, after(3), scale=scale)
    assert box.gives(3, 1)()


def test_a_rate_of_nothing_binds_from_the_first_look(box):
    box = box(BATTERY_ROW, MODERN, prepare=stating(702, WChaRteMax=0))
    box.assume_probed()
    box.drive(-2, 1, after(2))
    assert box.gives(0, 1)()


def test_no_probe_begins_under_a_pause(box):
    box = box(SOLAR_ROW, MODERN)
    box.driver.allowed = Allowed(1, True, idle=True)
    assert "an order keeps it idle" in box.engage()
    assert box.server.writes == 0


def test_the_probe_spends_no_ordered_reserve(box):
    box = box(BATTERY_ROW, MODERN)
    box.driver.allowed = Allowed(1, True, reserve_soc=0.8)
    assert box.engage() == ""
    assert max(box.written("WSet")) <= 0


@pytest.mark.parametrize(
    ("quirks", "stated", "middle"),
    [
        (MODERN, stating(702, VNom=400), 103.9),
        (MODERN, stating(702, VNom=115), 104.3),
        (MODERN, stating(702, VNom=330), None),
        (LEGACY, stating(121, VRef=240, VRefOfs=3), 98.75),
    ],
)
def test_the_standby_curve_is_in_the_inverters_own_volts(box, quirks, stated, middle):
    box = box(BATTERY_ROW, quirks._replace(curve_off=True), prepare=stated)
    eventually(lambda: box.driver.reading)
    curve = box.driver._unit.curve
    if middle:
        volts = curve.volt_var.volts(curve.for_rating(curve.volt_var.read(), 1, False))
        assert sum(volts) / 4 == pytest.approx(middle, abs=0.1)
    else:
        assert box.engage() == ""
        assert "nominal voltage" in box.driver.standby.describe() and not box.server.curves.in_force


def test_only_the_lowest_bit_of_ecpconn_says_that_it_is_connected():
    with pytest.raises(OffGrid):
        check_tie({(122, "ECPConn"): 0b110}, has_battery=True, gives_power=True)


def test_a_roof_that_always_shows_no_available_sun_still_spills(box):
    box = box(SOLAR_ROW, MODERN)
    box.server._measure = lambda measure=box.server._measure: (measure(), box.server.set(122, "WAval", 0))
    box.assume_probed()
    box.drive(0, 0, after(3))
    box.drive(-1, 0, box.gives(3, 0), limit_s=5)


@pytest.mark.parametrize("no_backup", [False, True])
def test_a_battery_that_could_island_unseen_is_not_commanded(box, no_backup):
    box = box(BATTERY_ROW, LEGACY._replace(without=(122,)), no_backup=no_backup)
    box.assume_probed()
    box.drive(-1, 1, after(2))
    assert box.gives(-1, 1)() if no_backup else box.server.writes == 0 and "no_backup" in box.driver.problem
