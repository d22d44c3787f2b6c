import math
import os
import signal
from dataclasses import replace

import pytest
from rigs.audits.rolling_runs import TEN_YEARS_S, endless, states
from rigs.processes.real_cluster import PATIENCE_S, exit_without_breach, fairvolt, logged, started, summary_of, until

from fairvolt.cluster.prepare import prepare
from fairvolt.grid import nameplates
from fairvolt.operator.client import Client
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.write import write_scenario


def reached(log, tick):
    return until(lambda: [entry for entry in logged(log, "progress") if entry["tick"] >= tick])[-1]


def test_run_restarts_a_dead_grid_process_and_gives_its_verdict_at_a_signal(tmp_path):
    write_scenario(scenario := replace(harrowmere(60, feeders=12), duration_s=math.inf), tmp_path / "scenario")
    out, log = tmp_path / "out", tmp_path / "out" / "cluster" / "logs" / "grid-1.jsonl"
    with started() as start:
        run = start(tmp_path / "said", "run", tmp_path / "scenario", "--out", out, "--grids", 2)
        os.killpg((last := reached(log, 120))["pid"], signal.SIGKILL)
        reached(log, last["tick"] + 40)
        assert fairvolt("set-capacity", "--cluster", out, scenario.devices.name[0], "--scale", 0.5).returncode == 0
        assert "This record rolls" in fairvolt("check", out).stdout
        run.terminate()
        assert run.wait(PATIENCE_S) == 2
    summary = summary_of(out)
    assert [region["promises"]["safety"] == "unproven" for region in summary["regions"]] == [False, True]
    assert "broken" not in states(summary).values() and summary["requests"]["acknowledged"] == 1
    said = (tmp_path / "said").read_text()
    assert "Grid process 1 was killed by SIGKILL. Restarting it." in said and "Traceback" not in said


@pytest.mark.real_time
def test_a_cluster_stops_and_goes_on_without_a_hole_and_rolls_at_ten_years(tmp_path):
    period_s = TEN_YEARS_S - TEN_YEARS_S % 240
    scenario = endless([{"at_s": period_s + 22, "kind": "solar", "to": 1.0}])
    folder, out, log = prepare(scenario, tmp_path / "cluster", "corridor"), tmp_path / "out", tmp_path / "grid.log"
    with started() as start:

        def run_grid(wait, stop=signal.SIGINT, last_word="verdict"):
            grid = start(log, "grid", folder.path, "--out", out, "--record-gb", 0.02)
            wait()
            grid.send_signal(stop)
            assert grid.wait(PATIENCE_S) == 0
            return logged(log, last_word)[-1]

        for number in range(3):
            start(tmp_path / "hosts.log", "host", folder.path, "--index", number)
        first = run_grid(lambda: reached(log, 20), signal.SIGTERM, "finished")
        assert any(out.glob("accounts/*/accounts.csv"))
        second = run_grid(lambda: reached(log, first["tick"] + 20))
        assert second["audited_s"] >= first["tick"] / 10 + 2
        assert fairvolt("check", out).returncode == exit_without_breach(out) and summary_of(out)["record"]["sound"]

        path = folder.data_path("grid", 0) / nameplates.FILE_NAME
        nameplates.save(path, nameplates.load(path)._replace(tick=10 * (period_s + 18)))

        def cut_and_roll():
            reached(log, 10 * (period_s + 28))
            request = {"id": "a", "device": scenario.devices.name[0], "kind": "capacity", "scale": 0.5}
            until(lambda: Client(folder).attempt(request)["status"] == "acknowledged")
            reached(log, 10 * (period_s + 33))
            until(lambda: len(logged(log, "rolled")) >= 2)
            found = Client(folder).all_statuses(math.inf).values()
            assert max(state["v_pu"] for state in found) < 1.052 and min(state["ratio"] for state in found) < -0.05

        assert "broken" not in run_grid(cut_and_roll)["promises"].values()
    assert not logged(log, "audit_failed") and fairvolt("report", out).returncode == 0
