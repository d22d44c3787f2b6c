"""The pilot's rig."""

import json
import time
from dataclasses import replace

import numpy as np
import pytest
from known_faults import StillBroken, still_broken
from rigs.boxes.inverter_bench import MAKES
from rigs.processes.real_cluster import QUIET_CORES

pytest.importorskip("opendssdirect", reason="needs fairvolt[pilot]")

from fairvolt.cli import main
from fairvolt.errors import InputError
from fairvolt.launch.pilot.lateness import fell_behind
from fairvolt.launch.pilot.plant import Plant
from fairvolt.launch.pilot.street import case, rehearsal, street
from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.links import installed_links
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.units import SOLAR


def test_the_case_of_makes_has_every_make_and_hybrids_with_their_roofs(tmp_path):
    scenario, boxes, *_ = case("noon-makes", street(tmp_path, 24))
    devices = scenario.devices
    assert set(boxes.values()) == set(MAKES.values())
    hybrids = [row for row, quirks in boxes.items() if quirks.hybrid and devices.kind[row] != SOLAR]
    assert set(devices.bus[hybrids]) == set(devices.bus[~devices.takes_part]) != set()


@pytest.mark.parametrize(
    ("lag_s", "skipped", "finding"),
    [
        ([0.01] * 99 + [0.3], 0.01, ""),
        ([0.01] * 99 + [0.8], 0, "the plant was up to 0.8 s behind the clock"),
        ([0.01] * 90 + [0.2] * 10, 0, "10% of the plant's ticks were late"),
        ([0.01] * 100, 0.2, "an agent skipped 20% of its ticks"),
    ],
)
def test_a_rig_that_falls_behind_says_how(lag_s, skipped, finding):
    assert fell_behind(np.array(lag_s), skipped) == finding


def few_boxes(folder, rows):
    world = harrowmere(40, seed=1, feeders=1)
    solar = np.flatnonzero(world.devices.kind == SOLAR)
    devices = replace(world.devices, takes_part=np.isin(np.arange(40), solar[rows]))
    links = installed_links(world.buses, devices, world.radio)
    write_scenario(
        with_events(replace(world, devices=devices, links=links, solar=0.5, load=0.6, duration_s=3), []), folder
    )
    return devices.name[solar[rows]].tolist()


@pytest.mark.real_time
def test_a_few_boxes_on_a_feeder_are_rehearsed_and_their_logs_summed_up(tmp_path, capsys, monkeypatch):
    monkeypatch.setattr("fairvolt.launch.pilot.street._MIX", {SOLAR: ["FIMER", "SMA", "FIMER"]})
    names, out = few_boxes(tmp_path / "feeder", [2, 9, 20]), tmp_path / "out"
    code = main(["pilot", "--scenario", str(tmp_path / "feeder"), "--out", str(out)])
    printed, seen = capsys.readouterr().out, json.loads((out / "rehearsal" / "pilot.json").read_text())
    assert not (QUIET_CORES and seen["fell_behind"]), printed
    assert (code, "THE RIG FELL BEHIND" in printed) == ((2, True) if seen["fell_behind"] else (0, False)), printed
    assert ([*seen["not_engaged"]], seen["not_put_back"]) == ([names[1]], [])
    assert main(["pilot", "--json", "--report", str(out / "rehearsal")]) == 0
    boxes = json.loads(capsys.readouterr().out)["boxes"]
    assert {box["name"]: "engaged" in box["parts"] for box in boxes} == dict(
        zip(names, [True, False, True], strict=True)
    )


def test_a_run_whose_plant_stalls_proves_nothing_about_time(tmp_path, capsys, monkeypatch):
    def stalling(plant, tick, due_s=None, step=Plant.step):
        time.sleep(0.8 * (tick == 10))
        return step(plant, tick, due_s)

    monkeypatch.setattr(Plant, "step", stalling)
    monkeypatch.setattr("fairvolt.launch.pilot.street._MIX", {SOLAR: ["SolarEdge"]})
    few_boxes(tmp_path / "feeder", [2])
    assert main(["pilot", "--scenario", str(tmp_path / "feeder"), "--out", str(tmp_path / "out")]) == 2
    assert "THE RIG FELL BEHIND, so it shows nothing about deadlines: the plant was up to" in capsys.readouterr().out
    summary = json.loads((tmp_path / "out" / "rehearsal" / "summary.json").read_text())
    assert not summary["real_time"]["kept"]


def test_a_scenario_without_boxes_is_refused_at_once(tmp_path, capsys):
    few_boxes(tmp_path / "feeder", slice(0))
    assert main(["pilot", "--scenario", str(tmp_path / "feeder"), "--out", str(tmp_path / "out")]) == 2
    assert "the rig runs 1 to 64 boxes" in capsys.readouterr().err


@still_broken("the rig gives no orders, so no audit judges a limit on agents")
def test_a_rehearsal_takes_an_export_limit(tmp_path):
    few_boxes(tmp_path / "feeder", [2])
    scenario = load_scenario(tmp_path / "feeder")
    limit = {"at_s": 5, "kind": "order", "order": "limit", "zone": scenario.zones[0], "share": 0.4}
    rehearsal(scenario)
    try:
        rehearsal(with_events(scenario, [limit]))
    except InputError as error:
        assert "the rig cannot do the order" in str(error)
        raise StillBroken from error
