"""OpenDSS crashes on some scripts. Each command then says where, and leaves nothing behind."""

import subprocess
import sys

import pytest

from fairvolt.cli import main

LOAD = "new load.a bus1=end kv=12.47 kw=500\n"
CRASH = "new energymeter.m line.trunk action=reduce\n"  # it has no zone yet


@pytest.fixture
def fairvolt(tmp_path, monkeypatch):
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))

    def run(*words):
        done = subprocess.run([sys.executable, "-m", "fairvolt", *map(str, words)], capture_output=True, text=True)
        assert not [*scratch.iterdir()]
        return done

    return run


def test_import_names_the_line(master, fairvolt, tmp_path):
    path = master("redirect meter.dss\n")
    (path.parent / "meter.dss").write_text(LOAD + CRASH)
    done = fairvolt("import", path, "--out", tmp_path / "out")
    assert done.returncode == 2
    assert "meter.dss, line 2: OpenDSS crashed on this line" in done.stderr
    assert not (tmp_path / "out").exists()


def test_replay_names_the_line_and_hosting_keeps_its_answer(master, fairvolt, tmp_path):
    out, record = tmp_path / "out", tmp_path / "record"
    assert main(["import", str(master(LOAD)), "--out", str(out), "--solar", "2"]) == 0
    (out / "scenario.toml").write_text("duration_s = 2\n")
    assert main(["simulate", str(out), "--control", "none", "--out", str(record)]) == 0
    master(LOAD + CRASH)
    done = fairvolt("replay", record)
    assert done.returncode == 2
    assert "master.dss, line 7: OpenDSS crashed" in done.stderr
    done = fairvolt("hosting", out, "--rules", "none", "--cases", 1, "--jobs", 1, "--out", tmp_path / "study")
    assert done.returncode == 0
    assert "OpenDSS crashed" in " ".join(done.stdout.split())
