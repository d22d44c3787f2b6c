"""A new device keeps to the limits that its row states."""

import json
import subprocess
from dataclasses import replace

import pandas as pd
import pytest
from rigs.drills.hosts import village
from rigs.processes.real_cluster import FAIRVOLT, exit_without_breach, until

from fairvolt.cli import main
from fairvolt.cluster.grid_process.description import read_ratings
from fairvolt.errors import InputError
from fairvolt.scenario.write import write_scenario


@pytest.mark.real_time
def test_the_limits_of_a_csv_row_hold(tmp_path):
    world, out = replace(village(24), solar=1, source_pu=1.045, duration_s=25, events=()), tmp_path / "out"
    write_scenario(world, tmp_path / "scenario")

    def enroll(kw_max):
        rows = f"barn,{world.buses.name[-1]},solar,6,5,2,{kw_max},0.2\nfree,{world.buses.name[-1]},solar,6,5,2,,\n"
        (tmp_path / "new.csv").write_text("device,bus,kind,kva,kw,ramp_kw_s,kw_max,kvar_absorb\n" + rows)
        return main(["enroll", "--csv", str(tmp_path / "new.csv"), "--cluster", str(out)])

    with subprocess.Popen([*FAIRVOLT, "run", tmp_path / "scenario", "--out", out, "--no-dashboard", "--quiet"]) as run:
        until((out / "run.json").exists)
        assert [enroll(kw_max) for kw_max in (2, 2, 3, "")] == [0, 0, 1, 1]
    rows = pd.read_parquet(out / "devices.parquet")
    barn, free = (rows[rows.device == name] for name in ("barn", "free"))
    assert barn.p_kw.max() <= 2.001 < free.p_kw.max()
    assert free.q_kvar.min() < -0.201 < barn.q_kvar.min() < 0
    assert run.returncode == exit_without_breach(out), json.loads((out / "summary.json").read_text())["promises"]


def test_a_target_outside_the_charge_range_is_refused():
    battery = {
        "kind": "battery",
        "kva": 5,
        "kw": 5,
        "ramp_kw_s": 2,
        "kwh": 9,
        "soc": 0.5,
        "soc_min": 0.2,
        "soc_max": 0.9,
    }
    assert read_ratings(battery | {"soc_target": 0.6})[1]["soc_target"] == 0.6
    with pytest.raises(InputError, match="soc_target"):
        read_ratings(battery | {"soc_target": 0.1})
