"""A folder from somebody else leads no write out of it, and its stored verdict is believed only while it holds."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
from rigs.processes.real_cluster import FAIRVOLT

import fairvolt
from fairvolt import files
from fairvolt.cli import main
from fairvolt.errors import InputError
from fairvolt.files import append_lines
from fairvolt.simulation import checkpoints


@pytest.fixture
def record(scenario, tmp_path):
    fairvolt.simulate(scenario, tmp_path / "record", jobs=1)
    return tmp_path / "record"


@pytest.mark.parametrize("verb", ["check", "report", "simulate"])
@pytest.mark.parametrize("posing", ["link", "dangling link", "pipe"])
def test_a_list_that_is_no_plain_file_is_refused(scenario, record, tmp_path, capsys, verb, posing):
    notes, listing = tmp_path / "notes.txt", record / files.LIST
    listing.unlink()
    if posing == "pipe":
        os.mkfifo(listing)
    else:
        listing.symlink_to(notes)
    if posing == "link":
        notes.write_text("mine")
    before = sorted(tmp_path.rglob("*"))
    assert main([verb, *map(str, [scenario, "--out"] * (verb == "simulate")), str(record)]) == 2
    assert "is not a plain file" in capsys.readouterr().err
    assert sorted(tmp_path.rglob("*")) == before
    assert posing != "link" or notes.read_text() == "mine"


def test_nothing_is_set_aside_through_a_link(record, tmp_path):
    (elsewhere := tmp_path / "elsewhere").mkdir()
    (record / "earlier-1").symlink_to(elsewhere)
    (record / "summary.json").write_text("mine")
    assert main(["check", str(record)]) == 0
    assert not list(elsewhere.iterdir())
    assert (record / "earlier-2/summary.json").read_text() == "mine"


def test_a_result_is_not_written_to_a_device_that_its_name_points_at(record):
    (record / "report.html").symlink_to(os.devnull)
    assert main(["report", str(record)]) == 0
    assert not (record / "report.html").is_symlink() and (record / "report.html").stat().st_size


def test_a_table_that_is_moved_in_with_an_old_time_is_audited(record, tmp_path):
    table = pd.read_parquet(record / "devices.parquet")
    table.loc[100, "cmd_kvar"] = 1000
    table.to_parquet(changed := tmp_path / "changed.parquet")
    os.utime(changed, (1, 1))
    shutil.rmtree(record / "devices.parquet")
    changed.rename(record / "devices.parquet")
    assert fairvolt.Run(record).summary["promises"]["safety"]["state"] == "broken"


def test_a_verdict_does_not_outlive_evidence_that_is_removed(record):
    (record / "requests.jsonl").write_text(
        '{"format": 1, "id": "a", "device": "F01h0s", "kind": "retire", "t_s": 1, "status": "acknowledged", '
        '"version": 1001, "new_scale": 1, "enrolled": false, "tick": 10}\n'
    )
    assert fairvolt.Run(record).summary["promises"]["durability"]["state"] == "broken"
    (record / "requests.jsonl").unlink()
    assert fairvolt.Run(record).summary["promises"]["durability"]["kept"]


def test_an_untouched_record_is_not_audited_again(record, tmp_path):
    moved = record.rename(tmp_path / "moved")
    written = (moved / "summary.json").stat()
    assert fairvolt.Run(moved).kept
    assert (moved / "summary.json").stat().st_ctime_ns == written.st_ctime_ns


def test_what_a_claim_moves_in_and_a_written_file_are_synced_with_their_names(tmp_path, monkeypatch):
    synced, fsync = set(), os.fsync
    monkeypatch.setattr(os, "fsync", lambda handle: (fsync(handle), synced.add(os.fstat(handle).st_ino)))
    with files.Claim(tmp_path / "new/out", ()) as claim, claim.replacing() as draft:
        (draft / "shares").mkdir()
        (draft / "shares/host-0").write_text("share")
    assert {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))} <= synced
    synced.clear()
    files.write_text(info := Path(tmp_path, "new/out/run.json"), "{}", "")
    assert {info.stat().st_ino, info.parent.stat().st_ino} <= synced


@pytest.mark.parametrize("closed", [">&-", "2>&-"])
def test_the_exit_code_is_the_verdict_when_the_output_is_closed(record, closed):
    assert subprocess.run(["sh", "-c", f'"$@" {closed}', "sh", *FAIRVOLT, "check", record]).returncode == 0


@pytest.mark.parametrize("forged", ["", '{"growing": "*"}\n'])
@pytest.mark.parametrize("names", [["day/scenario.toml"], []])
def test_a_claim_does_not_follow_a_link_to_a_folder(tmp_path, names, forged):
    (mine := tmp_path / "mine").mkdir()
    (out := tmp_path / "out").mkdir()
    (out / "day").symlink_to(mine)
    (out / files.LIST).write_text(forged)
    if forged:
        (mine / "scenario.toml").write_text("mine")
    with pytest.raises(InputError, match="day: is a link"), files.Claim(out, names) as claim, claim.replacing() as new:
        (new / "day").mkdir()
        (new / "day/scenario.toml").write_text("theirs")
    assert [path.read_text() for path in mine.iterdir()] == ["mine"] * bool(forged)


def test_a_comparison_does_not_replace_a_record_that_a_row_is_a_link_to(scenario, record, tmp_path, capsys):
    (out := tmp_path / "out").mkdir()
    (out / "none").symlink_to(record)
    before = (record / "run.json").read_bytes()
    assert main(["compare", str(scenario), "--rules", "none", "--out", str(out)]) == 2
    assert "none: is a link" in capsys.readouterr().err
    assert (record / "run.json").read_bytes() == before


def test_no_state_is_saved_through_a_link(tmp_path):
    (mine := tmp_path / "mine").mkdir()
    (out := tmp_path / "out").mkdir()
    (out / checkpoints.FOLDER).symlink_to(mine)
    with pytest.raises(InputError, match="is a link"):
        checkpoints.Checkpoints(out, 1, []).keep("key", "piece")
    assert not [*mine.iterdir()]


def test_a_request_is_not_logged_through_a_link(tmp_path):
    (mine := tmp_path / "mine").write_text("mine")
    (log := tmp_path / "requests.jsonl").symlink_to(mine)
    with pytest.raises(InputError, match="is a link"):
        append_lines(log, [{}])
    assert mine.read_text() == "mine"


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_file_that_fairvolt_edits_stays_whose_it_was(tmp_path, is_edited):
    files.write_text(path := tmp_path / "agent.toml", "first", "")
    path.write_text("first" + ", and a setting by hand" * is_edited)
    with files.staying_listed(tmp_path, path):
        path.write_text(path.read_text().replace("first", "second"))
    assert files.was_changed(path) == is_edited


def test_a_kill_after_an_edited_file_is_set_aside_leaves_it_in_its_place_too(tmp_path, monkeypatch):
    (path := tmp_path / "agent.toml").write_text("by hand")
    monkeypatch.setattr(files, "_append", lambda *_: sys.exit())
    with pytest.raises(SystemExit), files.Claim(tmp_path, ["*.toml"], ["*.toml"]) as claim, claim.replacing() as draft:
        (draft / path.name).write_text("new")
    assert path.read_text() == (tmp_path / "earlier-1" / path.name).read_text() == "by hand"
