"""A request takes effect once, however many changes lie between its attempts."""

import shutil
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from rigs.drills.hosts import Drill, settle, village

from fairvolt.control.registry import history
from fairvolt.control.registry.records import REMEMBERED_REQUESTS, DeviceRecord, Request
from fairvolt.control.rules import find_rule
from fairvolt.host.store_sqlite import SqliteDisk
from fairvolt.signals import rating_code

WORLD = village(12)
LATER = 2 * REMEMBERED_REQUESTS + 5


def after_many_changes():
    drill = Drill(WORLD, rule=find_rule("none"))
    drill.run(1)
    settle(drill, "halve", scale=0.5)
    settle(drill, "retire", "retire")
    for number in range(LATER):
        settle(drill, f"later {number}", "enroll")
    return drill


def test_old_ids_are_known_after_every_disk_was_lost_in_turn():
    drill = after_many_changes()
    for host in (None, 0, 1, 2, 0):
        if host is not None:
            drill.kill(host, "lost", down_ticks=1)
            drill.run(30)
        assert settle(drill, "halve", scale=0.5).record.scale == 0.5
        assert settle(drill, "retire", "retire").record.enrolled
        assert "different request" in settle(drill, "halve", scale=0.7).reason
    assert drill.judge.commits[3] == LATER + 2
    assert settle(drill, "new", scale=0.5).record.scale == 0.25


def test_a_repeat_waits_while_the_old_ids_are_fetched():
    drill = after_many_changes()
    drill.kill(drill.host_of[3], "lost", down_ticks=1)
    drill.run(0.3)
    assert settle(drill, "halve", scale=0.5).record.scale == 0.5


def test_what_can_no_longer_be_told_apart_is_refused(monkeypatch):
    monkeypatch.setattr(history, "PAGES_LIMIT", 1)
    drill = Drill(WORLD, rule=find_rule("none"))
    drill.run(1)
    first = seen = settle(drill, "halve", scale=0.5).record.version
    for number in range(LATER):
        seen = settle(drill, f"later {number}", "enroll", seen_version=seen).record.version
    for answer in (settle(drill, "halve", scale=0.5), settle(drill, "new", scale=0.5, seen_version=first)):
        assert answer.status == "refused"
        assert "seen_version" in answer.reason
    assert settle(drill, "later 70", "enroll").status == "acknowledged"
    assert settle(drill, "new", scale=0.5, seen_version=seen - 10).record.scale == 0.25


def test_a_database_of_the_first_release_opens_whole(tmp_path):
    """Devices 3 and 4 had each been scaled by 0.99, 5 and 70 times, with the ids "old 0" and so on."""
    shutil.copy(Path(__file__).parent / "released" / "records.sqlite", tmp_path)
    with closing(SqliteDisk(tmp_path)) as disk:
        entries = disk.load([3, 4])
    drill = Drill(replace(WORLD, devices=replace(WORLD.devices, soc=np.full(12, 0.5))), rule=find_rule("none"))
    drill.run(1)
    for entry in entries:
        assert DeviceRecord.decode(*entry[1:]).encode() == entry.body
        drill.disks[drill.host_of[entry.device]]._apply(entry)
    see = drill.grid.step

    def with_versions():
        measured = see()
        for row, count in ((3, 5), (4, 70)):
            if measured["version"][row] < 1000 + count:
                measured[["version", "rating"]][row] = 1000 + count, rating_code(0.99**count, True)
        return measured

    drill.grid.step = with_versions
    for host in range(3):
        drill.kill(host, down_ticks=1)
    drill.run(10)
    assert [drill.status(device)["scale"] for device in (3, 4)] == pytest.approx([0.99**5, 0.99**70], rel=1e-5)
    assert len(drill.copies(3)) == len(drill.copies(4)) == 3
    assert settle(drill, "new", scale=1.0).record.request_hashes[0] == Request("old 0", 3, "capacity", 0.99).hash
    assert settle(drill, "new", device=4, scale=1.0, seen_version=1070).status == "acknowledged"
    assert settle(drill, "old 6", device=4, scale=0.99).record.scale == pytest.approx(0.99**70, rel=1e-5)
    assert settle(drill, "old 0", device=4, scale=0.99).status == "refused"
