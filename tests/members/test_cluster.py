"""Members on real processes."""

import json
from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.member_feeders import feeder
from rigs.processes.real_cluster import exit_without_breach, fairvolt, summary_of

from fairvolt.commissioning.placement import place
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import stepper_rows
from fairvolt.scenario.write import write_scenario


@pytest.mark.real_time
def test_a_regulator_outlives_the_kill_of_its_host(tmp_path):
    scenario = replace(feeder(extra="edit regcontrol.reg delay=60"), duration_s=17)
    row = stepper_rows(scenario)[0]
    host = int(place(scenario, 3)[row])
    events = [
        {"at_s": 5, "kind": "source", "to": 0.9},
        {"at_s": 10, "kind": "kill", "hosts": [host], "down_s": 0.5},
    ]
    write_scenario(with_events(scenario, events), tmp_path / "scenario")
    done = fairvolt("run", tmp_path / "scenario", "--out", tmp_path / "out", "--hosts", 3, "--control", "none")
    assert done.returncode in (exit_without_breach(tmp_path / "out"), 1), done.stdout + done.stderr
    assert json.loads((tmp_path / "out/cluster/placement.json").read_text())["transformer.reg"] == host
    assert summary_of(tmp_path / "out")["promises"]["safety"]["kept"]
    record = Record(tmp_path / "out")
    blocks = list(record.blocks(record.regions()[0]))
    taps = np.concatenate([block.steppers[:, 0] for block in blocks])
    assert blocks[-1].epoch[-1, row] == 2
    assert taps[50] < taps[105] < taps[-1]  # its own control would not have moved for a minute
    assert (np.diff(taps) >= 0).all()
