"""Limits that are given by hand, on real hosts and in their record."""

import json
import os

import numpy as np
import pytest
from rigs.processes import real_cluster
from rigs.processes.real_cluster import until
from rigs.runs.ordered_zones import NAMES, NOON, ZONE, order, sunny

from fairvolt.cli import main
from fairvolt.cluster.grid_process.order_notes import note_orders
from fairvolt.cluster.prepare import prepare
from fairvolt.operator.zones import fleet_standing
from fairvolt.record import layout, rolling
from fairvolt.record.limits import NewLimits, forget_old_limits
from fairvolt.record.read import Record
from fairvolt.units import SOLAR


def note(out, at_s, name, acknowledged=True, **fields):
    for held_by in ([], NAMES[:1])[: 1 + acknowledged]:
        note_orders(out, NOON, [order(at_s, "limit", share=0.5, id=name, held_by=held_by, **fields)])


def kept_at(out, at_s):
    """With five minutes of detail."""
    (signals := out / rolling.DETAIL / layout.SIGNALS).mkdir(parents=True, exist_ok=True)
    for old in signals.iterdir():
        old.unlink()
    rolling.Piece(10 * max(at_s - 300, 0), 10 * at_s, 0, "region0-", out / rolling.DETAIL).paths[1].touch()
    forget_old_limits(out, 10 * at_s)
    return {json.loads(line)["id"] for line in (out / layout.LIMITS).read_text().splitlines()}


@pytest.mark.parametrize("fields", [{}, {"for_s": 300}, {"in_s": 60}])
def test_a_record_that_rolls_keeps_only_the_limits_that_its_detail_needs(tmp_path, fields):
    news, told = NewLimits(tmp_path), []
    note(tmp_path, 0, "standing", standing=True)
    for turn in range(1, 30):
        note(tmp_path, 300 * turn, f"n{turn}", **fields)
        told += news.tables()
        kept = kept_at(tmp_path, 300 * turn)
    assert kept == {"standing", "n27", "n28", "n29"}
    assert len(told + news.tables()) == 2 * 30
    assert not (tmp_path / layout.EVENTS).exists()


def test_one_that_may_never_have_been_in_force_displaces_none(tmp_path):
    note(tmp_path, 0, "first")
    note(tmp_path, 10, "lost", acknowledged=False)
    note(tmp_path, 20, "called off", in_s=100)
    note_orders(tmp_path, NOON, [order(30, "resume", ends=["called off"], held_by=NAMES[:1])])
    assert "first" in kept_at(tmp_path, 3000)


def test_one_that_is_given_again_after_it_was_superseded_is_kept(tmp_path):
    for at_s, name in enumerate(("first", "second", "first")):
        note(tmp_path, 10 * at_s, name)
    assert "first" in kept_at(tmp_path, 3000)


@pytest.mark.parametrize(
    ("words", "problem"),
    [
        (["40", "--all"], "the limit: "),
        (["40%", "--all", "--standing", "--for", "5m"], "takes no --for"),
        (["40%", "--all", "--in", "5"], "--in: must be a time with its unit"),
        (["40%", "--all", "--at", "noon"], "--at: must be a time"),
        (["40%", "--all", "--at", "2020-01-31 14:30"], "has passed"),
    ],
)
def test_a_mistake_is_named(capsys, words, problem):
    assert main(["limit", *words, "--cluster", "nowhere"]) == 2
    assert problem in capsys.readouterr().err


def test_hosts_keep_to_the_latest_limit_and_the_record_has_it(tmp_path, capsys):
    folder, out, log = (
        prepare(sunny(600), tmp_path / "cluster", "corridor", hosts=3),
        tmp_path / "out",
        tmp_path / "log",
    )
    full_kw = NOON.devices.kw[NOON.devices.kind == SOLAR].sum()

    def says(*words, code=0):
        assert main([*words, "--cluster", str(folder.path)]) == code
        return capsys.readouterr().out

    def delivers(share):
        zone = next(iter(fleet_standing(folder, 5).zones), {})
        return zone.get("limit") == share and zone["measured"] == len(NAMES) and zone["kw"] < (share + 0.01) * full_kw

    with real_cluster.started() as start:
        grid = start(log, "grid", folder.path, "--out", out)
        for index in range(3):
            start(log, "host", folder.path, "--index", index)
        until(lambda: delivers(1))
        assert f"Held by {len(NAMES)} of" in says("limit", "20%", "--all", "--standing")
        assert f"In force on {len(NAMES)} of" in says("limit", "0.4", "--zone", ZONE, "--for", "1h", "--id", "first")
        says("limit", "60%", "--all", "--for", "1h", "--id", "second")
        says("limit", "60%", "--all", "--for", "1h", "--id", "second")
        assert "a different order" in says("limit", "70%", "--all", "--for", "1h", "--id", "second", code=1)
        assert "Kept for later" in says("limit", "0", "--all", "--in", "2h", "--for", "5m")
        until(lambda: delivers(0.6))
        listed = says("status", NAMES[0])
        assert ("(60%, " in listed, "begins in" in listed, "standing, behind another" in listed) == (True,) * 3
        assert "40%" not in listed.partition("limit")[2]
        says("resume", "second", "--all-zones")
        until(lambda: delivers(0.2))
        main(["status", "--summary", "--cluster", str(folder.path)])
        assert "limited to 20%" in capsys.readouterr().out
        grid.terminate()
        grid.wait()
    record = Record(out)
    shares = [event.fields["share"] for event in record.scenario.events if "share" in event.fields]
    assert list(dict.fromkeys(shares)) == [0.2, 0.4, 0.6, 0]
    assert max(np.max(depth) for _, depth in record.signal(record.regions()[0], "limit_depth")) > 0.75


@pytest.mark.parametrize(("kind", "terms", "file"), [("limit", {"share": 0.5}, "limits"), ("pause", {}, "events")])
def test_an_order_is_synced_before_it_is_called_noted(kind, terms, file, tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda handle: synced.add(os.fstat(handle).st_ino))
    assert note_orders(tmp_path, NOON, [order(5, kind, **terms, id="a", held_by=[])]).body == {"status": "noted"}
    assert synced == {path.stat().st_ino for path in (tmp_path, tmp_path / f"{file}.jsonl")}
