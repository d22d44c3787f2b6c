"""A record that rolls must outlast what its disk does to it."""

import errno
import shutil

import pytest
from rigs.audits.rolling_runs import RollingRun, disk_bytes, endless

from fairvolt.cluster.grid_process.order_notes import answer_about_orders
from fairvolt.record import write
from fairvolt.record.read import Record


def test_half_an_order_after_a_power_cut_costs_neither_the_next_one_nor_the_accounts(tmp_path):
    run = RollingRun(tmp_path, scenario := endless(), "none").run(10)
    (tmp_path / "events.jsonl").write_text('{"at_s": 3, "kind": "ord')
    answer_about_orders(
        tmp_path, scenario, int, {"at_s": 5, "kind": "order", "order": "pause", "zone": "F01", "held_by": []}
    )
    run.stop()
    assert [event.at_s for event in Record(tmp_path).scenario.events if event.kind == "order"] == [5]
    assert any(tmp_path.glob("accounts/*/accounts.csv"))


def test_a_disk_that_is_smaller_than_the_budget_never_fills(tmp_path, monkeypatch):
    run, size_bytes, usage = RollingRun(tmp_path, endless(), "none"), 12 * 10**6, shutil.disk_usage(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=size_bytes - disk_bytes(tmp_path)))
    for until_s in range(5, 60, 5):
        run.run(until_s).stop()
        max(tmp_path.glob("devices.parquet/*")).write_bytes(bytes(12 * 10**5))  # as if it were of hours
        assert run.roll() == 0 and disk_bytes(tmp_path) < size_bytes
    assert any(tmp_path.glob("devices.parquet/*"))


def test_a_piece_that_finds_no_room_leaves_nothing(tmp_path, monkeypatch):
    def full(piece):
        raise OSError(errno.ENOSPC, "full")

    run, before = RollingRun(tmp_path, endless(), "none"), set(tmp_path.iterdir())
    monkeypatch.setattr(write._Piece, "close", full)
    with pytest.raises(OSError, match="full"):
        run.run(5)
    assert set(tmp_path.iterdir()) == before
