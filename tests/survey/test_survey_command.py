"""`fairvolt survey` finds wrong records, says when it cannot, and writes tables that `prepare` takes."""

import csv
import json
from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.member_feeders import SLOW, feeder
from rigs.processes import real_cluster
from rigs.processes.real_cluster import until

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.commissioning.mistakes import as_recorded, with_wrong_records
from fairvolt.launch.survey.findings import CANNOT_TELL, ELSEWHERE, Finding
from fairvolt.launch.survey.rehearsal import rehearse, with_survey
from fairvolt.launch.survey.tables import corrected
from fairvolt.operator.client import Client
from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.links import installed_links, pieces
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.write import write_scenario


def with_real_meters(world):
    return replace(world, inverters=replace(world.inverters, **SLOW))


def three_phases():
    """With inverters large enough to move it as J1's move J1."""
    world = with_events(with_regulators(feeder(solar=105), "own"), [])
    larger = {name: 5 * getattr(world.devices, name) for name in ("kva", "kw", "ramp_kw_s")}
    return with_real_meters(replace(world, solar=0.1, devices=replace(world.devices, **larger)))


def two_feeders():
    """One in ten homes has changed places with one on the other feeder, and the records have not."""
    world = replace(harrowmere(80, feeders=2), solar=0.3, load=0.5, duration_s=600.0)
    bus, rows = world.devices.bus.copy(), np.r_[15:40:8, 55:80:8]
    bus[rows] = bus[rows[::-1]]
    return replace(world, devices=replace(world.devices, bus=bus, recorded_bus=world.devices.bus))


def misplaced(world):
    """The true zone of each device that is on record in another."""
    wires, zone = world.buses.feeder[world.devices.bus], np.array(world.zones)[world.devices.zone]
    return dict(zip(world.devices.name[wires != zone], wires[wires != zone], strict=True))


def listed(findings):
    return {each.device: each.zone for each in findings if each.verdict == ELSEWHERE}


def test_wrong_phases_are_listed_and_the_corrected_tables_have_none(tmp_path, capsys):
    write_scenario(world := with_wrong_records(three_phases(), 0.2), tmp_path / "tables")
    assert len(wrong := misplaced(world)) > 5
    assert main(["survey", str(tmp_path / "tables"), "--for", "4m", "--out", str(tmp_path / "new")]) == 0
    out, err = capsys.readouterr()
    assert {line.partition(":")[0]: line[-1] for line in out.splitlines()[:-1]} == wrong
    assert f"elsewhere: {len(wrong)}; cannot tell: 0" in out and "Every promise was kept" in err
    with (tmp_path / "new/survey.csv").open(encoding="utf-8-sig") as file:
        assert listed(Finding(**row) for row in csv.DictReader(file)) == wrong
    new = load_scenario(tmp_path / "new")
    assert misplaced(new) == misplaced(as_recorded(new)) == {}
    assert np.array_equal(new.devices.bus, world.devices.bus)
    assert main(["prepare", str(tmp_path / "new"), "--out", str(tmp_path / "cluster")]) == 0


def test_a_whole_stretch_that_is_wrong_does_not_bear_itself_out():
    world = three_phases()
    devices, number = world.devices, {name: at for at, name in enumerate(world.buses.name)}
    swapped = {number[f"p{pole}.{a}"]: number[f"p{pole}.{b}"] for pole in (7, 8) for a, b in ((1, 2), (2, 1))}
    recorded = np.array([swapped.get(bus, bus) for bus in devices.bus.tolist()])
    zone = np.array([*map(world.zones.index, world.buses.feeder[recorded])])
    world = replace(world, devices=replace(devices, recorded_bus=recorded, zone=zone))
    world = replace(world, links=installed_links(world.buses, world.devices, world.radio))
    assert listed(rehearse(with_survey(world, 240)).findings) == misplaced(world) != {}


def test_on_a_stiff_feeder_it_says_that_it_cannot_tell_and_writes_nothing(tmp_path, capsys):
    world = with_real_meters(two_feeders())
    buses = replace(world.buses, r_ohm=world.buses.r_ohm / 100, x_ohm=world.buses.x_ohm / 100)
    write_scenario(replace(world, buses=buses), tmp_path / "tables")
    assert main(["survey", str(tmp_path / "tables"), "--for", "2m", "--out", str(tmp_path / "new")]) == 3
    assert "it cannot tell" in capsys.readouterr().out and not (tmp_path / "new").exists()


def test_a_paused_substation_is_not_judged_by_its_weather():
    world = with_wrong_records(three_phases(), 0.2)
    sun = [{"at_s": at_s, "kind": "solar", "to": 0.05 + at_s % 7 / 50} for at_s in range(3, 240, 5)]
    pauses = [{"at_s": 1, "kind": "order", "order": "pause", "zone": zone} for zone in world.zones]
    findings = rehearse(with_survey(with_events(world, pauses + sun), 240)).findings
    assert {each.verdict for each in findings} == {CANNOT_TELL}


def test_a_utilitys_tables_get_the_new_bus_and_keep_their_listed_links(tmp_path):
    truth = as_recorded(two_feeders())
    write_scenario(replace(truth, devices=replace(truth.devices, recorded_bus=0 * truth.devices.bus - 1)), tmp_path)
    world = load_scenario(tmp_path)
    name, bus = world.devices.name[0], world.buses.name[world.devices.bus[-1]]
    new = corrected(world, [Finding(name, ELSEWHERE, world.zones[0], "", world.zones[1], bus)])
    assert (new.devices.bus[0], new.devices.zone[0]) == (world.devices.bus[-1], 1)
    assert (new.devices.recorded_bus < 0).all()
    assert {*map(frozenset, world.links.tolist())} < {*map(frozenset, new.links.tolist())}
    within = new.links[(new.devices.zone[new.links] == 1).all(axis=1)]
    assert len({*pieces(within, len(new.devices))[new.devices.zone == 1]}) == 1


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        (["small", "--for", "2h"], "at most 1h"),
        (["small", "--for", "20s"], "at least 76 s"),
        (["small", "--for", "10"], "with its unit"),
        (["small", "--zone", "nowhere"], "there is no zone"),
        (["small", "--list"], "--cluster"),
        (["small", "--out", "CLUSTER"], "cluster"),
        (["small", "--cluster", "CLUSTER"], "the tables that it was prepared from"),
    ],
)
def test_bad_input_is_named_before_anything_runs(tmp_path, capsys, words, complaint):
    folder = prepare(replace(load_scenario("noon:60"), duration_s=10.0), tmp_path / "cluster", "corridor")
    assert main(["survey", *(str(folder.path) if word == "CLUSTER" else word for word in words)]) == 2
    assert complaint in capsys.readouterr().err


def test_on_real_hosts_it_lists_them_again_and_the_cluster_takes_the_new_tables(tmp_path, capsys):
    world, new = two_feeders(), tmp_path / "new"
    folder, log = prepare(world, tmp_path / "cluster", "corridor"), tmp_path / "log"

    def survey(*words):
        code = main(["survey", *map(str, words), "--json", "--cluster", str(folder.path)])
        return code, listed(Finding(**json.loads(line)) for line in capsys.readouterr().out.splitlines())

    with real_cluster.started() as start:
        start(log, "grid", folder.path, "--out", tmp_path / "out")
        for index in range(3):
            start(log, "host", folder.path, "--index", index)
        until(lambda: all("why" in state for state in Client(folder).all_statuses(0).values()))
        assert survey("--list") == (3, {})
        assert survey("--for", "70s") == survey("--list", "--out", new) == (0, misplaced(world))
        assert main(["prepare", str(new), "--out", str(folder.path)]) == 0
    assert misplaced(world) and not misplaced(load_scenario(new))
