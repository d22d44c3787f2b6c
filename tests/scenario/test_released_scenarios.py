"""Folders that 870f34c wrote, against what its own simulator made of them after 40 s with no control."""

import json
from dataclasses import replace
from pathlib import Path

import pytest
from rigs.grids.scenario_folders import assert_same
from rigs.released import assert_behaves_as_then

from fairvolt.cli import main
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.overrides import with_overrides
from fairvolt.scenario.write import write_scenario

SAMPLES = Path(__file__).parent / "written_by_870f34c"
THEN = json.loads((SAMPLES / "at-40-s.json").read_text())


@pytest.mark.parametrize("name", THEN)
def test_it_opens_whole_and_behaves_as_it_did(tmp_path, name):
    scenario, then = load_scenario(SAMPLES / name), THEN[name]
    assert [[event.at_s, event.kind, event.devices.tolist()] for event in scenario.events] == then["events"]
    assert_behaves_as_then(scenario, then)
    write_scenario(scenario, tmp_path)
    assert_same(scenario, load_scenario(tmp_path))


def test_an_old_import_takes_overrides_and_members_and_opendss_confirms_its_run(tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    old = with_overrides(load_scenario(SAMPLES / "imported" / "noon"), [{"element": "reg", "target_v": 120}])
    assert Circuit.from_arrays(old.circuit).has_jumping_loads
    write_scenario(with_regulators(replace(old, duration_s=35.0), "member"), tmp_path / "scenario")
    assert main(["simulate", str(tmp_path / "scenario"), "--out", str(tmp_path / "run"), "--jobs", "1"]) in (0, 1)
    assert main(["replay", str(tmp_path / "run"), "--master", str(SAMPLES / "feeder.dss")]) == 0
