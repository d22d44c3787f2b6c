import json
import os
import re
import signal
import urllib.request

import numpy as np
import pytest
from rigs.processes.real_cluster import (
    BUSY_MACHINE,
    PATIENCE_S,
    exit_without_breach,
    fairvolt,
    is_alive,
    logged,
    pids,
    scenario_folder,
    started,
    summary_of,
    until,
)

from fairvolt.launch.bench.figures import figures
from fairvolt.record.read import Record


def columns(out, *names):
    record = Record(out)
    blocks = list(record.blocks(record.regions()[0]))
    return [np.concatenate([getattr(block, name) for block in blocks]) for name in names]


@pytest.mark.real_time
def test_hosts_are_killed_wiped_and_frozen_while_the_operator_works(tmp_path):
    def events(names):
        return [
            {"at_s": 1, "kind": "solar", "to": 1.0},
            {"at_s": 1, "kind": "capacity", "devices": names[:6], "scale": 0.5},
            {"at_s": 6, "kind": "kill", "hosts": [0], "down_s": 0.5},
            {"at_s": 7, "kind": "wipe", "hosts": [1], "down_s": 0.5},
            {"at_s": 8, "kind": "freeze", "hosts": [2], "down_s": 3},
        ]

    out = tmp_path / "out"
    scenario = scenario_folder(tmp_path / "scenario", 25, events)
    done = fairvolt("run", scenario, "--out", out)
    assert done.returncode == exit_without_breach(out), done.stdout + done.stderr
    summary = summary_of(out)
    assert (summary["hosts"], summary["requests"]["acknowledged"]) == (3, 6)
    assert summary["promises"]["durability"]["state"] == "kept"
    host = np.array(list(json.loads((out / "cluster/placement.json").read_text()).values()))
    epoch, scale, age = columns(out, "epoch", "scale", "command_age_ticks")
    assert epoch[-1].tolist() == np.array([2, 2, 1])[host].tolist()
    assert scale[-1].tolist() == [0.5] * 6 + [1] * 54
    found = figures(out / "cluster/logs")
    assert found["hosts"] == 3
    assert found["host_busiest_second_cores"]["max"] < 0.5  # so their own work did not make the machine busy
    assert not any(map(is_alive, pids(out / "cluster/logs")))
    if done.returncode:
        pytest.skip(BUSY_MACHINE)
    assert age[90:120, host == 2].max() > 20


@pytest.fixture
def running(tmp_path):
    """A long run that has begun, with host 2 frozen."""
    events = [{"at_s": 0.5, "kind": "freeze", "hosts": [2], "down_s": 500}]
    scenario, out, said = scenario_folder(tmp_path / "scenario", 600, events), tmp_path / "out", tmp_path / "said"
    with started() as start:
        launcher = start(said, "run", scenario, "--out", out)
        until(
            lambda: (
                "freeze 1 host" in said.read_text() and len(logged(out / "cluster/logs/grid-0.jsonl", "progress")) > 1
            )
        )
        yield launcher, out, said


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_launcher(running, ending):
    launcher, out, said = running
    everyone = pids(out / "cluster/logs")
    assert len(everyone) == 5
    launcher.send_signal(ending)
    assert launcher.wait(PATIENCE_S) == (-ending if ending == signal.SIGKILL else 128 + ending)
    if ending == signal.SIGKILL:
        until(lambda: not any(map(is_alive, everyone)))
    assert not any(map(is_alive, everyone))
    until(lambda: not (out / "cluster/key").exists() and not (out / "cluster/token").exists())
    assert "Traceback" not in said.read_text()
    assert len(columns(out, "v_pu")[0]) >= 10


def test_a_dead_host_is_restarted_and_a_dead_grid_is_reported(running):
    launcher, out, said = running
    logs = out / "cluster/logs"
    assert "still running" in fairvolt("run", "small", "--out", out).stderr
    os.kill(logged(logs / "host-0.jsonl", "ready")[0]["pid"], signal.SIGKILL)
    until(lambda: len(logged(logs / "host-0.jsonl", "stepping")) == 2)
    assert [(event.kind, list(event.fields["hosts"])) for event in Record(out).scenario.events][1:] == [("kill", [0])]
    os.kill(logged(logs / "grid-0.jsonl", "ready")[0]["pid"], signal.SIGKILL)
    assert launcher.wait(PATIENCE_S) == 3
    assert "the grid simulator died" in said.read_text()
    assert not any(map(is_alive, pids(logs)))


def test_the_dashboards_buttons_reach_the_grid_the_hosts_and_the_record(running):
    launcher, out, said = running
    base, token = re.search(r"(http://\S+)/#token=(\S+)", said.read_text()).groups()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for button in ("clear", "cut", "kill"):
        body, headers = json.dumps({"button": button}).encode(), {"Authorization": f"Bearer {token}"}
        opener.open(urllib.request.Request(f"{base}/press", body, headers)).close()
    until(lambda: "kill 1 host" in said.read_text())
    events = Record(out).scenario.events[1:]
    assert [event.kind for event in events] == ["solar", "partition", "kill"]
    until(lambda: int(json.load(opener.open(f"{base}/state")).get("serial", 0)) > events[-1].tick + 20)
    assert [entry["kind"] for entry in logged(out / "cluster/logs/host-1.jsonl", "live_event")] == ["partition"]
    launcher.terminate()
    launcher.wait(PATIENCE_S)
    (sun_kw,) = columns(out, "sun_kw")
    assert sun_kw[-1].sum() > sun_kw[0].sum()


def test_a_refused_run_leaves_its_folder_as_it_was(tmp_path):
    (tmp_path / "summary.json").write_text("mine")
    for options in ([], ["--port", 99999]):
        assert fairvolt("run", "small", "--out", tmp_path, *options).returncode == 2
        assert [path.name for path in tmp_path.iterdir()] == ["summary.json"]


def test_bench_prints_and_audits():
    done = fairvolt("bench", "simulate", "small-host", "--shrink", 200, "--control", "corridor")
    assert done.returncode == 0, done.stdout + done.stderr
    assert all(text in done.stdout for text in ("times real time", "of a core", "no promise broken"))


def test_a_stepping_host_imports_nothing(tmp_path, monkeypatch):
    """An import reads the disk, so a slow disk would stall the loop."""

    def events(names):
        return [
            {"at_s": 0.5, "kind": "solar", "to": 1.0},
            {"at_s": 1, "kind": "capacity", "devices": names[:9], "scale": 0.5},
            {"at_s": 2, "kind": "clock", "by_s": 3600, "devices": names[::2]},
            {"at_s": 2, "kind": "crash", "down_s": 0.5, "disk": "lost", "devices": names[::2]},
            {"at_s": 5, "kind": "partition", "devices": names[:20]},
        ]

    monkeypatch.setenv("PYTHONPROFILEIMPORTTIME", "1")
    fairvolt("run", scenario_folder(tmp_path / "scenario", 8, events), "--out", tmp_path / "out", "--no-dashboard")
    for host in range(3):
        before, _, after = (tmp_path / f"out/cluster/logs/host-{host}.jsonl").read_text().partition('"ready"')
        assert "import time" in before
        assert '"stopped"' in after
        assert "import time" not in after
