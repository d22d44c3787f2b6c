from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.scenario_folders import FILES, assert_same, edited, load, problems_of, with_toml, write_folder

from fairvolt.errors import InputError
from fairvolt.scenario import limits
from fairvolt.scenario.embedded import EMBEDDED
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import InverterSettings, RadioSettings
from fairvolt.scenario.regions import split, subset
from fairvolt.scenario.write import write_scenario
from fairvolt.units import BATTERY, SENSOR, SOLAR


def test_tables_and_defaults(tmp_path):
    scenario = load(tmp_path)
    assert scenario.buses.parent.tolist() == [-1, 0, 1, 0]
    assert scenario.buses.x_m.tolist() == [0, 100, 1200.5, -100]
    assert scenario.devices.kind.tolist() == [SOLAR, BATTERY, SENSOR, SOLAR]
    assert [scenario.zones[zone] for zone in scenario.devices.zone] == ["A", "A", "A", "east"]
    assert scenario.devices.efficiency[1] == 0.95
    assert scenario.links.tolist() == [[0, 1], [0, 2], [1, 2]]
    assert (scenario.source_pu, scenario.solar, scenario.load, scenario.seed) == (1, 1, 1, 1)
    assert (scenario.radio, scenario.inverters) == (RadioSettings(), InverterSettings())


def test_a_child_may_come_before_its_parent(tmp_path):
    header, *rows = FILES["buses.csv"].splitlines()
    scenario = load(tmp_path, {"buses.csv": "\n".join([header, *rows[::-1]])})
    assert scenario.buses.parent.tolist() == [3, 2, 3, -1]
    assert scenario.buses.name[scenario.devices.bus].tolist() == ["a1", "a2", "a2", "b1"]


@pytest.mark.parametrize("rows", [0, 1])
def test_no_devices_or_only_a_sensor(tmp_path, rows):
    scenario = load(tmp_path / "a", {"devices.csv": "device,bus,kind\n" + "eye,a1,sensor\n" * rows})
    assert len(scenario.devices) == rows
    assert scenario.links.shape == (0, 2)
    write_scenario(scenario, tmp_path / "b")
    assert_same(scenario, load_scenario(tmp_path / "b"))


def test_links_count_once_and_may_join_zones(tmp_path):
    scenario = load(tmp_path, {"links.csv": "a,b\nbarn,roof\nroof,barn\ncell,eye\n"})
    assert scenario.links.tolist() == [[3, 0], [1, 2]]


def test_tables_in_another_folder_and_in_another_letter_case(tmp_path):
    write_folder(tmp_path / "tables", {"Links.CSV": "a,b\nroof,eye\n"})
    scenario = load(tmp_path / "own", {"buses.csv": None, "devices.csv": None, "scenario.toml": 'tables = "../tables"'})
    assert (scenario.name, scenario.links.tolist()) == ("own", [[0, 2]])


@pytest.mark.parametrize(
    ("cells", "watched"), [(["0", "no", "1", "TRUE"], [0, 0, 1, 1]), (["", "Ann", "Bo", "1"], [1, 1, 1, 1])]
)
def test_customer_column_counts_only_as_yes_and_no(tmp_path, cells, watched):
    lines = zip(FILES["buses.csv"].splitlines(), ["customer", *cells], strict=True)
    assert load(tmp_path, {"buses.csv": "\n".join(map(",".join, lines))}).buses.watched.tolist() == watched


def test_round_trip_keeps_everything(tmp_path):
    scenario = load_scenario("crashes:600")
    names = scenario.devices.name.copy()
    names[:5] = ["=1+1", '<script>"a", b', "Ünï\x7f😀", "1,5", "two\nlines"]
    scenario = replace(
        scenario,
        buses=replace(scenario.buses, watched=scenario.buses.kv < 1, r_ohm=scenario.buses.r_ohm / 3),
        devices=replace(scenario.devices, name=names, zone=1 - scenario.devices.zone),
        circuit={"y": np.array([1 + 2j])},
    )
    events = [
        {"at_s": 1, "kind": "solar", "profile": [[0, 0.5], [9, 1 / 3]], "box": [0, -900, 3000, 900]},
        {"at_s": 2, "kind": "pause", "down_s": 1, "devices": names[:5].tolist(), "buses": ["F02h3"]},
        {"at_s": 2, "kind": "radio", "delay_ms": [5, 9], "feeders": ["F02"], "buses": ["sub0"]},
        {"at_s": 3, "kind": "silence", "devices": []},
        {"at_s": 4, "kind": "kill", "hosts": [0, 2], "down_s": 3},
        {"at_s": 5, "kind": "sensor", "fault": "spike", "pu": 1.2, "devices": names[:1].tolist()},
    ]
    scenario = with_events(scenario, events)
    write_scenario(scenario, tmp_path)
    assert_same(scenario, load_scenario(tmp_path))


def test_a_region_keeps_its_ids_and_zones_when_written(tmp_path):
    region = split(load_scenario("crashes:4000"))[1]
    write_scenario(region, tmp_path)
    assert region.devices.id[0] > 0
    assert_same(region, load_scenario(tmp_path))


@pytest.mark.parametrize("name", [name for name in EMBEDDED if name not in ("small", "storm")])
def test_embedded_scenarios_tell_the_reference_stories(shared, name):
    reference, embedded = load_scenario(shared / "scenarios" / name), load_scenario(name)
    for key in ("name", "duration_s", "source_pu", "solar", "load", "radio", "inverters", "zones"):
        assert getattr(embedded, key) == getattr(reference, key)
    assert np.bincount(embedded.devices.kind).tolist() == np.bincount(reference.devices.kind).tolist()
    assert [(e.at_s, e.kind, e.fields) for e in embedded.events] == [
        (e.at_s, e.kind, e.fields) for e in reference.events
    ]


@pytest.mark.parametrize(
    ("files", "message"),
    [
        (
            edited("buses.csv", "a2,a1", "a2,a11"),
            "row 4, parent: 'a11' is not a bus, so this one is an orphan; did you",
        ),
        (edited("buses.csv", "a1,grid", "a1,a2"), "a loop that reaches no source: 'a1' -> 'a2' -> 'a1'"),
        (edited("buses.csv", "b1,grid", "b1,b1"), "buses.csv, row 5, parent: the parents form a loop"),
        (edited("buses.csv", "A,12.47,1.5,2.5,100", "A,12470,1.5,2.5,100"), "row 3, kv: 12470 is above 1200"),
        (edited("buses.csv", "0.5,0.25", ",0.25"), "buses.csv, row 5, r_ohm: is empty"),
        (edited("buses.csv", "r_ohm", "r_ohms"), "the column r_ohm is missing; is 'r_ohms' a misspelling?"),
        (edited("devices.csv", "zone", "Programme"), "the column program is missing; is 'programme' a misspelling?"),
        (edited("devices.csv", "zone", "programs"), "the column program is missing"),
        (edited("devices.csv", "zone", "zome"), "the column zone is missing; is 'zome' a misspelling?"),
        (edited("devices.csv", "zone", "SoC target [%]"), "is 'soc_target_[%]' a misspelling?"),
        (edited("devices.csv", "zone", "kw_max (kW)"), "the column kw_max is missing; is 'kw_max_(kw)' a misspelling?"),
        (edited("devices.csv", "zone", "kw_max (kW AC)"), "the column kw_max is missing"),
        (edited("devices.csv", "zone", "Zone [no.]"), "the column zone is missing"),
        (edited("devices.csv", "zone", "Lag (s)"), "the column lag_s is missing; is 'lag_(s)' a misspelling?"),
        (edited("devices.csv", "barn", "roof"), "devices.csv, row 5, device: duplicate name 'roof', first in row 2"),
        (edited("devices.csv", "barn,b1", "barn,B1"), "row 5, bus: 'B1' is not in buses.csv; did you mean 'b1'?"),
        (edited("devices.csv", "battery", "batery"), "did you mean 'battery'?"),
        (edited("devices.csv", "0.45", "45"), "row 3, soc: 45 looks like a percentage; write 0.45 or 45%"),
        (edited("devices.csv", "0.2,0.95", "0.95,0.2"), "row 3, soc_min: is above soc_max"),
        (edited("devices.csv", "13.5", "0"), "row 3, kwh: must be above 0"),
        (edited("devices.csv", "8.5", "nan"), "row 2, kva: 'nan' is not a number"),
        ({"devices.csv": None}, "devices.csv: there is no such file"),
        ({"links.csv": "a,b\nroof,roof\n"}, "links.csv, row 2, b: links 'roof' to itself"),
        ({"circuit.npz": b"PK not a zip"}, "circuit.npz: damaged"),
        ({"scenario.toml": ""}, "scenario.toml: is empty"),
        (with_toml("sorce_pu = 1.0"), "unknown key 'sorce_pu'; did you mean 'source_pu'?"),
        (with_toml("solar = 0,4"), "line 3, column 10): 'solar = 0,4'"),
        (with_toml("[radio]\nloss = 20"), "[radio], loss: 20 looks like a percentage; write 0.2"),
        (with_toml("[radio]\ndelay_ms = [400, 20]"), "the shorter delay comes first"),
        (with_toml("[event]\nat_s = 1"), "each event starts with [[event]]"),
        (with_toml("format = 2"), "has format 2, and this fairvolt reads only 1"),
        (with_toml("tables = 'nowhere'"), "there is no folder nowhere"),
        ({"scenario.toml": "duration_s = 1e9"}, "duration_s: 1000000000.0 is outside the limits of 0.1 to 604,800"),
    ],
)
def test_each_mistake_gets_one_message_that_names_it(tmp_path, files, message):
    (problem,) = problems_of(tmp_path, files)
    assert message in problem


def test_problems_of_all_files_come_at_once(tmp_path):
    files = edited("buses.csv", "kv,", "volts,") | edited("devices.csv", "0.45", "45") | {"links.csv": "a,b\nroof,x"}
    problems = problems_of(tmp_path, files | with_toml("sed = 1\n[[event]]\nat_s = 1\nkind = 'solar'"))
    files = [problem.replace(":", ",").split(",")[0] for problem in problems]
    assert files == ["scenario.toml", "buses.csv", "devices.csv", "links.csv", "scenario.toml"]


def test_a_flood_of_problems_is_cut_short(tmp_path):
    problems = problems_of(tmp_path, {"links.csv": "a,b\n" + "roof,x\n" * 1000})
    assert problems[5:] == ["links.csv, b: and 995 more like that"]
    assert problems_of(tmp_path, with_toml("[[event]]\n" * 500))[-1] == "and 406 more problems"


def test_a_circuit_may_hold_no_pickle(tmp_path):
    np.savez(tmp_path / "circuit.npz", trap=np.array([{}], object))
    assert "circuit.npz: damaged" in problems_of(tmp_path)[0]


@pytest.mark.parametrize(
    ("limit", "files", "message"),
    [
        ("MAX_DEVICES", {}, "devices.csv: more than the limit of 2 rows"),
        ("MAX_ZONES", edited("devices.csv", "sensor,", "sensor,west"), "3 zones; the limit is 2"),
        ("MAX_BUSES", {}, "buses.csv: more than the limit of 2 rows"),
        ("MAX_LINKS", {"links.csv": "a,b\n" + '"' + "\n" * 40}, "links.csv: more than the limit of 2 rows"),
        ("MAX_LINKS", {}, "neighbors: gives more than the limit of 2 links"),
        ("MAX_LINKS_PER_DEVICE", {"links.csv": "a,b\nroof,eye\nroof,cell\nroof,barn"}, "'roof' has 3 links"),
        ("MAX_EVENTS", with_toml("[[event]]\n" * 3), "more than the limit of 2 events"),
        ("MAX_EVENTS", with_toml("[[event]]\n" * 5 + "not parsed"), "more than the limit of 2 events"),
        ("MAX_SELECTED", with_toml("[[event]]\nat_s=1\nkind='silence'\nfeeders=['A']"), "select more than the limit"),
        ("MAX_TOML_BYTES", {}, "scenario.toml: larger than the limit"),
    ],
)
def test_limits(tmp_path, monkeypatch, limit, files, message):
    monkeypatch.setattr(limits, limit, 2)
    assert message in problems_of(tmp_path, files)[0]


@pytest.mark.parametrize(
    ("name", "message"),
    [("clod", "did you mean 'cloud'"), ("cloud:2000000", "10 to 1,000,000"), ("noon:x", "a number")],
)
def test_unknown_names(name, message):
    with pytest.raises(InputError, match=message):
        load_scenario(name)


def test_a_folder_wins_over_an_embedded_name_only_if_it_is_a_scenario(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "small").mkdir()
    assert load_scenario("small").name == "small"
    write_folder(tmp_path / "small")
    assert load_scenario("small").name == "tiny"


def test_remarks_are_ignored(tmp_path):
    event = "[[event]]\nat_s = 1\nkind = 'heal'\n"
    remarked = f"description = 'x'\n[meta]\nwho = 1\n[radio]\nnote = 'x'\n{event}name = 'x'\ncomment = 'x'\n"
    assert_same(load(tmp_path, with_toml(remarked)), load(tmp_path, with_toml(event)))


@pytest.mark.parametrize(("seed", "used"), [(2**40 + 5, 5), (-1, 2**32 - 1)])
def test_any_whole_number_is_a_seed(tmp_path, seed, used):
    assert load(tmp_path, with_toml(f"seed = {seed}")).seed == used


def test_any_number_of_neighbors_suits_a_small_zone(tmp_path, monkeypatch):
    everyone = with_toml("[radio]\nneighbors = 1000")
    assert load(tmp_path, everyone).links.tolist() == [[0, 1], [0, 2], [1, 2]]
    monkeypatch.setattr(limits, "MAX_LINKS_PER_DEVICE", 1)
    assert "neighbors: at most 64 in a zone of over 2 devices" in problems_of(tmp_path, everyone)[0]


def test_band_meters_and_regulators_survive_splitting_and_writing(tmp_path):
    text = "band_pu = [0.9, 1.1]\n[inverters]\nstep_pu = 0.00042\npoll_s = 1\ndead_s = 0.5\n"
    text += '[regulators]\ncontrol = "Member"'
    read = load(tmp_path / "a", with_toml(text))
    asked = {"band_pu": read.band_pu, "inverters": read.inverters, "regulators": read.regulators}
    write_scenario(split(replace(load_scenario("noon"), **asked))[1], tmp_path / "b")
    part = load_scenario(tmp_path / "b")
    assert (part.band_pu, part.regulators.control) == ((0.9, 1.1), "member")
    assert (part.inverters.step_pu, part.inverters.poll_s, part.inverters.dead_s) == (0.00042, 1, 0.5)


@pytest.mark.parametrize(
    ("band", "why"), [("[1.05, 0.95]", "comes first"), ("[95, 105]", "percentage"), ("[1, 1.01]", "narrower")]
)
def test_a_band_that_cannot_be_meant(tmp_path, band, why):
    assert why in problems_of(tmp_path, with_toml(f"band_pu = {band}"))[0]


def test_what_differs_by_device_survives_splitting_and_writing(tmp_path):
    rare = ["kw_max,kvar_absorb,soc_target,poll_s,kvar_gain,takes_part,recorded_bus", "7,0,,1,-1,,a2", ",,60%,,,No,"]
    lines = zip(FILES["devices.csv"].splitlines(), [*rare, ",,,,,yes,b1", ",,,,,,"], strict=True)
    scenario = load(tmp_path / "a", {"devices.csv": "\n".join(map(",".join, lines))})
    assert scenario.devices.sun_kw(1.0).tolist() == [7, 0, 0, 10] and scenario.devices.sun_kw(0.4)[0] == 3
    assert scenario.enrolled_at_start.tolist() == [True, False, True, True]
    assert scenario.links.tolist() == [[0, 2]]
    write_scenario(scenario, tmp_path / "b")
    assert_same(scenario, load_scenario(tmp_path / "b"))
    assert subset(scenario, np.array([0, 1, 2])).devices.recorded_bus.tolist() == [2, -1, -1]


@pytest.mark.parametrize("column", ["Customer (name)", "Customer (ID)", "Customer(s)"])
def test_brackets_that_hold_no_unit_leave_a_column_somebodys_own(tmp_path, column):
    head, *rows = FILES["buses.csv"].splitlines()
    buses = "\n".join([f"{head},{column}", *(f"{row},0" for row in rows)])
    assert load(tmp_path, {"buses.csv": buses}).buses.watched.all()
