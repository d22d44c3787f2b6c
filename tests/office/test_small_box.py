"""What a box's own install runs: an agent with no compiler, and with a log of bounded size."""

import json
import subprocess
from configparser import ConfigParser
from pathlib import Path

from rigs.processes.box_mesh import BoxMesh
from rigs.processes.real_cluster import logged, until

from fairvolt import logs
from fairvolt.cli import main
from fairvolt.cluster.prepare_agents import agent_path

PACKAGING = Path(__file__).parents[2] / "packaging/box"


def test_an_agent_without_numba_works_beside_compiled_ones(tmp_path, monkeypatch):
    (absent := tmp_path / "absent").mkdir()
    for name in ("numba", "llvmlite", "scipy", "pandas", "pyarrow"):
        (absent / f"{name}.py").write_text("raise ImportError")
    with BoxMesh(tmp_path, boxes=3) as mesh:
        mesh.switch_on(1, 2)
        monkeypatch.setenv("FAIRVOLT_UNCOMPILED", "1")
        monkeypatch.setenv("PYTHONPATH", str(absent))
        mesh.switch_on(0)
        until(lambda: all("version" in state for state in mesh.truth().values()))
        assert mesh.says("pause", "--zone", mesh.world.zones[0], "--timeout", 120)[0] == 0
        until(lambda: mesh.truth()[mesh.names[0]].get("orders"))
        assert mesh.answers("set-capacity", mesh.names[0], "--scale", 0.5, "--timeout", 120)[1][0]["new_scale"] == 0.5
        until(lambda: [each["measured"] for each in mesh.answers("status", "--summary")[1]] == [3])
        assert logged(mesh.log(0), "must_restart") == logged(mesh.log(0), "compiling") == []
        assert main(["agent", "--validate", str(agent_path(mesh.theirs.path, 0))]) == 0
        others = str(mesh.theirs.path / "agents/agent-1-data")
        assert main(["agent", "--validate", str(agent_path(mesh.theirs.path, 0)), "--data", others]) == 2
        assert main(["agent", "--validate", str(mesh.theirs.plan_path)]) == 2


def test_a_log_keeps_its_latest_lines_in_two_files(tmp_path, monkeypatch):
    monkeypatch.setattr(logs, "_MOST_FILE_BYTES", 2000)
    for start in range(2):
        with logs.json_log(tmp_path / "agent.log", agent=7):
            for line in range(100):
                logs.log("status", line=100 * start + line)
    later, earlier = sorted(tmp_path.iterdir())
    lines = [json.loads(text)["line"] for path in (earlier, later) for text in path.read_text().splitlines()]
    assert lines == [*range(lines[0], 200)] and 2000 <= earlier.stat().st_size < 2200 > later.stat().st_size


def test_the_unit_can_be_enabled_and_the_scripts_are_whole():
    unit = ConfigParser(interpolation=None)
    unit.read(PACKAGING / "fairvolt-agent.service")
    assert unit["Install"]["WantedBy"] == "multi-user.target" and "--log " in unit["Service"]["ExecStart"]
    for name in ("install.sh", "python", "fairvolt"):
        subprocess.run(["sh", "-n", PACKAGING / name], check=True)
