"""Each edition begins a record, and nothing that befalls a record holds up control."""

import math
import os
import shutil
import signal

import pytest
from rigs.processes.changing_fleet import Hosts, cloudy_town
from rigs.processes.real_cluster import logged, until

from fairvolt.audit import check
from fairvolt.cluster.grid_process import shelving
from fairvolt.cluster.grid_process.record import asked_budget, note_restart, open_record
from fairvolt.errors import CutShort
from fairvolt.record.read import Record
from fairvolt.wire.service import Tail

TOWN = cloudy_town(12, feeders=1, duration_s=math.inf)


def begin(out, edition, budget_bytes=10**9):
    plan = {"cluster": "town", "edition": edition, "placement": 0, "grids": 1, "region_grids": [0]}
    return open_record(out, TOWN, plan, 0 * TOWN.devices.id, budget_bytes)


def test_a_new_record_begins_while_a_check_reads_the_last_which_then_gives_no_verdict(tmp_path, monkeypatch):
    begin(tmp_path, 0).close()
    monkeypatch.setattr(check, "audit_record", lambda *_: begin(tmp_path, 1).close() or ({"notes": []}, None))
    with pytest.raises(CutShort, match="earlier-records"), Record(tmp_path).lock():
        check.check(tmp_path)
    assert Record(tmp_path).info["edition"] == 1 and not (tmp_path / "summary.json").exists()


def test_a_grid_process_that_meets_another_edition_at_work_asks_to_be_started_again(tmp_path, monkeypatch):
    monkeypatch.setattr(shelving, "_PATIENCE_S", 0)
    with begin(tmp_path, 0), pytest.raises(CutShort, match="together"):
        begin(tmp_path, 1)
    assert "edition" not in Record(tmp_path).info


def test_the_next_record_has_the_budget_of_the_last_and_needs_not_all_of_it_free(tmp_path):
    begin(tmp_path, 0, 50_000_000).close()
    assert asked_budget(tmp_path, "town", TOWN, None, None) == 50_000_000
    assert asked_budget(tmp_path, "town", TOWN, None, 2) == 2 * 10**9
    begin(tmp_path, 1, 2 * shutil.disk_usage(tmp_path).total).close()
    assert Record(tmp_path).info["edition"] == 1


def test_the_record_of_a_restored_first_edition_begins_where_that_goes_on(tmp_path):
    for edition in (0, 1, 0):
        begin(tmp_path, edition).close()
    for tick in (900, 2000):
        note_restart(tmp_path, 0, tick)
    assert Record(tmp_path).info["first_ticks"] == {"0": 900}


def test_a_restart_hides_no_tick_of_a_record_that_began_at_the_first(tmp_path):
    begin(tmp_path, 1).close()
    note_restart(tmp_path, 0, 0)
    assert "grid_restarted" not in Record(tmp_path).info
    note_restart(tmp_path, 0, 900)
    assert Record(tmp_path).info["first_ticks"] == {"0": 0}


def test_events_that_cannot_be_read_just_now_come_later(tmp_path):
    (out := tmp_path / "out").touch()
    assert (tail := Tail(out / "events.jsonl")).lines() == []
    out.unlink()
    out.mkdir()
    (out / "events.jsonl").write_text("{}\n")
    assert tail.lines() == [b"{}"]


def test_control_goes_on_beside_a_stalled_record_and_one_that_cannot_be_begun(tmp_path):
    town = cloudy_town(300, duration_s=math.inf)  # which soon fills the pipe
    with Hosts(tmp_path, town, hosts=1) as fleet:
        fleet.await_controllers()
        log = fleet.log("grid-0")
        (recorder,) = (each["pid"] for each in logged(log, "ready") if "recorder" in each)
        os.kill(recorder, signal.SIGSTOP)
        try:
            until(lambda: logged(log, "record_failed"))
            fleet.ask("set-capacity", town.devices.name[0], "--scale", 0.5)
        finally:
            os.kill(recorder, signal.SIGCONT)
        until(lambda: "grid_restarted" in Record(fleet.record).info)

        fleet.prepare_again(town)
        (fleet.record / "earlier-records").touch()
        fleet.restart(*fleet.names)
        fleet.ask("set-capacity", town.devices.name[1], "--scale", 0.5)
        assert "unrecorded until" in logged(log, "record_failed")[-1]["problem"]
        fleet.assert_sound()
