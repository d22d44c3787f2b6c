"""The physics, as input and expected output."""

import math
from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver, event, random_forest, tiny

from fairvolt.scenario.regions import split


def one(kind, solar=1.0, **options):
    return Driver(replace(tiny([-1, 0], [{"bus": 1, "kind": kind}], **options), solar=solar))


@pytest.mark.parametrize(
    ("kind", "sun", "kw", "kvar", "p_kw", "q_kvar"),
    [
        ("solar", 0.7, 0, 0, 7, 0),
        ("solar", 0.7, -3, 2, 4, 2),
        ("solar", 1.0, 0, -4.4, math.sqrt(100 - 4.4**2), -4.4),  # gives up kW for kvar
        ("solar", 1.0, -2, -4.4, 8, -4.4),  # and not twice
        ("solar", 0.3, -5, 0, 0, 0),
        ("solar", 0.3, 5, 0, 3, 0),
        ("solar", 1.0, 0, 12, 0, 12),
        ("battery", 1.0, -4, 1, -4, 1),
        ("battery", 1.0, 40, -30, 40, -30),  # far past its rating, and it shows
        ("sensor", 1.0, 4, 1, 0, 0),
    ],
)
def test_output(kind, sun, kw, kvar, p_kw, q_kvar):
    measured = one(kind, sun).hold(kw=kw, kvar=kvar)[0]
    assert (measured["cmd_kw"], measured["cmd_kvar"]) == pytest.approx((kw, kvar))
    assert (measured["p_kw"], measured["q_kvar"]) == pytest.approx((p_kw, q_kvar))
    assert measured["v_pu"] == pytest.approx(1 + 0.001 * p_kw + 0.002 * q_kvar)


@pytest.mark.parametrize("lag_s", [0.2, 2.0])
def test_lag_is_first_order_and_settles_exactly(lag_s):
    driver = one("battery", lag_s=lag_s)
    assert driver.hold(round(10 * lag_s), kw=4)["p_kw"] == pytest.approx(4 * (1 - 1 / math.e), rel=1e-5)
    assert driver.hold(round(200 * lag_s), kw=4)["p_kw"] == 4


def test_charge_pays_the_efficiency_each_way_and_passes_the_floor_if_told_to():
    driver = one("battery")
    driver.hold(100, kw=-36)
    measured = driver.hold(100, kw=360)[0]
    assert (measured["in_kwh"], measured["out_kwh"]) == pytest.approx((0.1, 1.0), rel=1e-12)
    assert driver.column("soc")[[0, 101, 201], 0] == pytest.approx([0.5, 0.5095, 0.5095 - 0.1 / 0.95])
    driver.hold(100, kw=3600)
    assert driver.column("soc")[-1, 0] < 0


def test_a_trickle_is_not_lost_to_rounding():
    driver = one("battery")
    driver.hold(1000, kw=0.001)
    assert driver.column("soc")[-1, 0] == pytest.approx(0.5 - 0.1 / 3600 / 0.95 / 10, abs=4e-8)


@pytest.mark.parametrize("bad", [np.nan, np.inf, -np.inf, 2.0**120])
def test_a_command_that_is_no_number_shows_and_harms_nothing_else(bad):
    driver = Driver(tiny([-1, 0, 0], [{"bus": 1}, {"bus": 2}], lag_s=0.2))
    driver.hold(kw=[bad, 2])
    assert driver.step(30)["cmd_kw"].tolist() == [0, 0]
    np.testing.assert_equal(driver.column("cmd_kw")[2], [bad, 2])
    for name in ("v_pu", "p_kw", "soc"):
        assert np.isfinite(driver.column(name)).all()


def test_a_device_gives_power_only_while_enrolled_and_scale_multiplies_sun_and_rating():
    driver = one("solar", events=[event(5, "enroll", devices=[0])])
    assert driver.hold(kvar=2)[["p_kw", "q_kvar", "v_pu"]].tolist() == [(0, 0, 1)]
    assert driver.hold(kvar=3, version=1, scale=0.5, enrolled=1)[["sun_kw", "p_kw"]].tolist() == [(5, 4)]
    assert driver.hold(kvar=3, version=2, scale=0.5, enrolled=0)[["p_kw", "q_kvar"]].tolist() == [(0, 0)]


def test_sensor_faults_change_the_reading_and_not_the_truth():
    faults = [
        event(0.2, "sensor", devices=[0], fault="bias", pu=0.25, down_s=0.2),
        event(0.5, "sensor", devices=[0], fault="spike", pu=1.5, down_s=9),
        event(0.7, "sensor", devices=[0], fault="stuck", pu=0.5, down_s=0.2),
    ]
    driver = one("sensor", events=faults[:2])
    driver.grid.add(faults[2])
    driver.step(8)
    assert driver.column("read_pu")[:, 0].tolist() == [1, 1, 1.25, 1.25, 1, 1.5, 1, 0.5, 0.5, 1]
    assert (driver.column("v_pu") == 1).all()


def test_noise_has_the_stated_size_and_is_independent():
    driver = Driver(tiny([-1], [{"bus": 0, "kind": "sensor"}] * 500, noise_pu=0.001))
    driver.step(400)
    noise = (driver.column("read_pu") - 1) / 0.001
    assert (noise.mean(), noise.std()) == pytest.approx((0, 1), abs=0.01)
    assert abs((noise[1:] * noise[:-1]).mean()) < 0.01
    assert abs((noise[:, 1:] * noise[:, :-1]).mean()) < 0.01


def test_a_region_alone_measures_what_it_does_in_the_whole():
    whole = replace(random_forest(1), links=np.zeros((0, 2), int), zones=tuple(map(str, range(25))))
    whole = replace(whole, devices=replace(whole.devices, zone=np.arange(25)))
    whole = replace(whole, inverters=replace(whole.inverters, noise_pu=0.001))
    expected = Driver(whole).hold(3, kw=2)["v_pu"]
    assert len(split(whole)) > 1
    for region in split(whole):
        assert Driver(region).hold(3, kw=2)["v_pu"].tolist() == expected[region.devices.id].tolist()
