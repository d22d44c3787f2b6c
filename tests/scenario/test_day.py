import numpy as np
import pytest
from rigs.grids.scenario_folders import assert_same, load, problems_of

from fairvolt.grid.weather import Weather
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario


def day(keys, more=""):
    return {"scenario.toml": f"[day]\n{keys}\n{more}"}


def test_a_day_has_dawn_dusk_an_evening_peak_and_clouds_that_drift_east():
    world = load_scenario("day:small")
    weather = Weather(world)
    sun, level, _ = map(np.stack, zip(*map(weather.at, range(0, world.ticks, 100)), strict=True))
    hour = 6 + np.arange(len(sun)) / 360
    assert world.duration_s == 14 * 3600 and not sun[0].any() and not sun[hour > 19].any()
    assert hour[level[:, 0].argmax()] == 19 and level.max() == 1
    noon = sun[(hour > 11) & (hour < 14)]
    assert noon.max() > 0.98 and 0.25 < noon.min() < 0.3 and 0.2 < (noon < 0.6).mean() < 0.55
    places = (world.buses.x_m + 1j * world.buses.y_m)[world.devices.bus]
    apart = places[None, :] - places[:, None]
    west, east = np.unravel_index(np.abs(apart - 3000).argmin(), apart.shape)
    lags = range(-60, 61)
    lag_s = 10 * lags[np.argmax([np.corrcoef(np.roll(noon[:, west], lag), noon[:, east])[0, 1] for lag in lags])]
    assert 150 < lag_s < 350


def test_part_of_a_day_is_that_part_of_the_whole_and_is_written_as_it_is(tmp_path):
    whole, part = load(tmp_path, day("")), load(tmp_path, day("from_h = 12\nto_h = 12.5"))
    assert part.duration_s == 1800
    assert_same(Weather(whole).at(6 * 36_000 + 700), Weather(part).at(700))
    write_scenario(part, tmp_path / "written")
    assert_same(part, load_scenario(tmp_path / "written"))


@pytest.mark.parametrize("stamp", ["{}", "2026-06-01 {}", "2026-06-01T{}-06:00"])
def test_a_meters_profile_takes_over_at_its_own_time_of_day(tmp_path, stamp):
    event = '[[event]]\nat_s = 0\nkind = "load"\nprofile = "a.csv"\nfeeders = ["A"]'
    meter = {"a.csv": f"time,value\n{stamp.format('11:00')},2\n{stamp.format('13:00')},4"}
    sun, level, _ = Weather(load(tmp_path, day('from_h = 12.5\nsky = "clear"', event) | meter)).at(0)
    assert level.tolist() == [0.31, 3.5, 3.5, 0.31] and (sun == 1).all()


def test_a_day_sets_the_duration_itself(tmp_path):
    assert "[day] sets this" in problems_of(tmp_path, {"scenario.toml": "duration_s = 60\n[day]"})[0]
    assert "after from_h" in problems_of(tmp_path, day("from_h = 21"))[0]
