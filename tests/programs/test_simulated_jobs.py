"""What simulated batteries do for their owners, and how a scenario says so."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import Driver, event, fitted, tiny

from fairvolt.errors import InputError
from fairvolt.grid.programs import Programs, opening_job_kw
from fairvolt.grid.weather import Schedules
from fairvolt.launch.hosting.settling import with_weather_held
from fairvolt.scenario.events import parse_event, with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario


def home(*events, duration_s=10, **columns):
    """It draws 3 kW, and has a roof of 9 kW and batteries of 4 and 8 that store its sun."""
    devices = [{"bus": 1, "kind": "solar", "kw": 9}, {"bus": 1, "kw": 4}, {"bus": 1, "kw": 8}]
    scenario = tiny([-1, 0], devices, events=events, load_kw=[0, 3], duration_s=duration_s)
    return fitted(scenario, {"program": [0, 1, 1]} | columns)


def sun(at_s, to):
    return event(at_s, "solar", devices=[0], to=to)


def test_a_homes_batteries_share_its_surplus_and_its_load_by_their_ratings():
    driver = Driver(home(sun(1, 0)))
    assert driver.step()["p_kw"] == pytest.approx([9, -2, -4])
    assert driver.step(10)["p_kw"] == pytest.approx([0, 1, 2])


def test_they_store_the_sun_as_it_is_before_any_curtailment():
    assert Driver(home()).hold(3, kw=[-5, 0, 0])["p_kw"] == pytest.approx([4, -2, -4])


def test_a_schedule_takes_over_from_the_program_along_its_ramp():
    driver = Driver(home(event(1, "program", devices=[0, 1], to=0.5, over_s=4)), started=False)
    driver.step(60)
    assert driver.column("p_kw")[[10, 30, 60], :2].tolist() == [[9, -2], [9, 0], [9, 2]]


def test_a_command_is_added_up_to_the_rating_and_one_past_that_still_shows():
    driver = Driver(home(sun(0, 0)))
    assert [driver.hold(2, kw=[0, kw, 0])["p_kw"][1] for kw in (1.5, -3, 4, 7)] == pytest.approx([2.5, -2, 4, 7])


@pytest.mark.parametrize(("sun_share", "soc", "edge"), [(0, 0.303, 0.3), (1, 0.897, 0.9), (0, 0.2, 0.2)])
def test_a_job_stops_at_the_owners_reserve_and_at_the_ceiling(sun_share, soc, edge):
    driver = Driver(home(sun(0, sun_share), duration_s=400, soc=[0, soc, soc], soc_reserve=[0, 0.3, 0.3]))
    assert not driver.step(3500)["p_kw"][1:].any()
    charge = driver.column("soc")[:, 1:]
    assert charge[-1] == pytest.approx(edge, abs=1e-5)
    assert (abs(charge - soc) <= abs(edge - soc) + 1e-7).all()


def test_a_battery_on_two_legs_covers_the_load_of_both(tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    from fairvolt.opendss.importer import FleetOrder, import_feeder

    (master := tmp_path / "master.dss").write_text("""
        new circuit.test basekv=12.47 pu=1.02
        new transformer.pole phases=1 windings=3 buses=[sourcebus.1 low.1.0 low.0.2] kvs=[7.2 0.12 0.12] kvas=[50 50 50]
        new load.one phases=1 bus1=low.1 kv=0.12 kw=1
        new load.two phases=1 bus1=low.2 kv=0.12 kw=2
        new load.pump phases=1 bus1=low.2 kv=0.12 kw=0.25 status=fixed
        new storage.own phases=1 bus1=low.1.2 kv=0.24 kwrated=5 kva=6 kwhrated=10 %stored=60
        set voltagebases=[12.47 0.208]
        calcvoltagebases""")
    scenario = fitted(import_feeder(master, FleetOrder()).scenario, {"program": [1]})
    assert opening_job_kw(replace(scenario, load=0.5)) == pytest.approx([1.75])


def with_column(folder, name, cells):
    write_scenario(home(program=[0, 0, 0]), folder)
    lines = (folder / "devices.csv").read_text().splitlines()
    (folder / "devices.csv").write_text("".join(f"{a},{b}\n" for a, b in zip(lines, [name, *cells], strict=True)))
    return load_scenario(folder)


def test_all_of_it_is_written_and_read_back(tmp_path):
    scenario = home(program=[0, 1, 0], soc_reserve=[0, 0.3, 0], vars_only=[False, False, True])
    write_scenario(with_events(scenario, [{"at_s": 2, "kind": "program", "profile": [[0, -1], [4, 1]]}]), tmp_path)
    loaded = load_scenario(tmp_path)
    for name in ("program", "soc_reserve", "vars_only"):
        assert getattr(loaded.devices, name).tolist() == getattr(scenario.devices, name).tolist()
    assert loaded.has_job.tolist() == [False, True, True]
    assert Schedules(loaded).at(30)[0][2] == -0.5


@pytest.mark.parametrize("word", ["self-consumption", " Self Consumption", "SELF_CONSUMPTION"])
def test_a_program_may_be_spelled_as_people_do(tmp_path, word):
    assert with_column(tmp_path, "program", [word, word, "none"]).has_job.tolist() == [False, True, False]


@pytest.mark.parametrize(
    ("name", "cell", "why"),
    [("program", "tariff", "a schedule is an event"), ("soc_reserve", "30", "30"), ("vars_only", "yes", "for batt")],
)
def test_what_cannot_be_followed_is_refused(tmp_path, name, cell, why):
    with pytest.raises(InputError, match=f"{name}.*{why}"):
        with_column(tmp_path, name, [cell] * 3)


def test_a_run_that_has_begun_takes_no_schedule():
    with pytest.raises(InputError, match="put that in the scenario"):
        parse_event({"at_s": 1, "kind": "program", "to": 1}, home(), 0)


def test_hosting_holds_a_schedule_where_the_scenario_leaves_it():
    held = with_weather_held(home(event(5, "program", devices=[1, 2], buses=[1], to=-1, over_s=20)), 100)
    assert Schedules(held).at(900)[0].tolist() == [0, -0.25, -0.25]


@pytest.mark.parametrize("way", [-1, 1])
def test_a_job_at_the_end_of_its_taper_makes_way_by_no_more_than_is_added(way):
    scenario = home()
    programs, edge = Programs(scenario), scenario.devices.soc_max if way < 0 else scenario.devices.soc_floor
    soc = edge + way * np.geomspace(1e-7, 1e-4, 2000)[:, None]
    alone_kw, beside_kw = (programs.within_charge(np.full(3, 4.0 * way), soc, way * kw) for kw in (0, 2e-5))
    assert {0, 1} == set((alone_kw[:, 1] != 0).tolist())
    assert abs(alone_kw - beside_kw).max() == pytest.approx(2e-5)
