"""After an interrupt or a kill, the same command goes on to the very same record."""

import subprocess
import sys
import time
from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.interrupted_runs import contents, stopped_at_every_piece

import fairvolt
from fairvolt.cli import main
from fairvolt.control.rules import find_rule
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.compare.central import CentralControl
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation import dispatch, team
from fairvolt.simulation.checkpoints import FOLDER, Checkpoints
from fairvolt.simulation.snapshots import frozen, thawed

EAGER = """
import sys
from fairvolt.cli import main
from fairvolt.simulation import simulate, team
team.KEEP_EVERY_S, simulate._LONGEST_BLOCK_S = 0, 1
sys.exit(main(sys.argv[1:]))
"""


@pytest.mark.parametrize(
    ("seed", "family", "options"),
    [
        (0, "balanced", {}),
        (2, "hardware", {}),
        (9, "brief", {}),
        (4, "brief", {"control": "ratio"}),
        (5, "balanced", {"control": "ratio"}),
        (0, "balanced", {"control": "ieee1547:v3=1.01"}),
        (0, "balanced", {"control": "central", "node_factory": CentralControl}),
    ],
)
def test_a_run_with_faults_goes_on_from_anywhere(tmp_path, monkeypatch, seed, family, options):
    whole, stopped, stops = stopped_at_every_piece(monkeypatch, tmp_path, draw_case(seed, family).scenario, **options)
    assert stops > 3 and stopped == whole


def test_a_killed_command_goes_on_with_another_number_of_cores(tmp_path):
    def command(out, jobs):
        return [sys.executable, "-c", EAGER, "simulate", "small:24", "--out", tmp_path / out, "--jobs", jobs]

    with subprocess.Popen(command("out", "2")) as killed:
        while killed.poll() is None and not list((tmp_path / "out").glob(f"{FOLDER}/*/*.piece")):
            time.sleep(0.01)
        killed.kill()
    first = min((tmp_path / "out").glob("signals/region*"))
    written = first.stat().st_mtime_ns
    assert not (tmp_path / "out/summary.json").exists()
    assert subprocess.run(command("whole", "1")).returncode == subprocess.run(command("out", "1")).returncode == 0
    assert contents(tmp_path / "out") == contents(tmp_path / "whole")
    assert first.stat().st_mtime_ns == written and not (tmp_path / "out" / FOLDER).exists()


def test_an_early_interrupt_says_that_nothing_was_kept(tmp_path, capsys, monkeypatch):
    def interrupted(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(dispatch, "run_part", interrupted)
    assert main(["simulate", "small:24", "--out", str(tmp_path), "--jobs", "1"]) == 130
    assert "Nothing was kept" in capsys.readouterr().err


def test_a_rule_whose_state_cannot_be_saved_still_runs(monkeypatch, caplog):
    class Unsavable(find_rule("none")):
        def __init__(self, lanes):
            super().__init__(lanes)

    monkeypatch.setattr(team, "KEEP_EVERY_S", 0)
    monkeypatch.setattr(team, "_PIECE_BLOCKS", 1)
    run = fairvolt.simulate(replace(load_scenario("small:24"), duration_s=130), control=Unsavable, jobs=1)
    assert run.summary["duration_s"] == 130 and caplog.text.count("could not go on after an interrupt") == 1


def test_views_still_follow_their_arrays():
    table = np.arange(24.0).reshape(2, 3, 4).transpose(1, 0, 2) + 1  # in neither C's order nor Fortran's
    table, row = thawed(frozen(thawed(frozen((table, table[1, :, ::-2])))))
    table *= 2
    assert row.tolist() == [[16, 12], [40, 36]]


def test_a_kept_piece_that_is_damaged_or_is_somebody_elses_is_left_out(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "theirs"))
    Checkpoints(tmp_path, "inputs", []).keep("code", print)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "ours"))
    theirs, checkpoints = set(tmp_path.rglob("*.piece")), Checkpoints(tmp_path, "inputs", [])
    checkpoints.keep("damaged", "abc")
    (path,) = set(tmp_path.rglob("*.piece")) - theirs
    path.write_bytes(path.read_bytes().replace(b"abc", b"abd"))
    checkpoints.keep("sound", 1)
    assert len(checkpoints) == 3 and Checkpoints(tmp_path, "inputs", []).load() == {"sound": 1}


def test_without_a_cache_to_write_in_it_runs_and_keeps_nothing(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "file"))
    checkpoints = Checkpoints(tmp_path, "inputs", [])
    checkpoints.keep("key", 1)
    assert checkpoints.load() == {} and not (tmp_path / FOLDER).exists()
