"""Members' accounts cannot be worked out again, so no stop, fault or restore may lose them."""

import calendar
import errno
import math
import pickle
import random
import shutil
import threading
import time
from contextlib import closing
from dataclasses import replace

import pandas as pd
import pytest
from rigs.audits.rolling_runs import RollingRun, endless

from fairvolt import files
from fairvolt.audit.check import check
from fairvolt.audit.rolling import months
from fairvolt.audit.rolling.sealing import seal
from fairvolt.cluster.grid_process.record import note_joins, note_more_joins
from fairvolt.cluster.grid_process.roller import Roller
from fairvolt.cluster.grid_process.shelving import seal_shelved, shelve_earlier
from fairvolt.cluster.grid_process.undone_joins import UndoneJoins
from fairvolt.errors import InputError
from fairvolt.record import layout, public, rolling
from fairvolt.record.read import Record
from fairvolt.record.write import finish_record
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.write import DEVICE_NUMBERS
from fairvolt.simulation.simulate import simulate

SUN = {"at_s": 0, "kind": "solar", "to": 1.0}
MID_MONTH_S = time.mktime((2031, 7, 15, 12, 0, 0, 0, 0, -1))


def sunny(out, **options):
    return RollingRun(out, endless([SUN]), "none", unix_s=MID_MONTH_S, **options)


def sun_kwh(out, copy=""):
    return pd.read_csv(out / "accounts" / "2031-07" / copy / "accounts.csv", index_col="device").sun_kwh


def test_accounts_that_a_kill_left_unwritten_are_written_by_the_next_audit(tmp_path, monkeypatch):
    run = sunny(tmp_path).run(10).stop()
    first_kwh = sun_kwh(tmp_path).sum()
    with monkeypatch.context() as patch:
        patch.setattr(months, "write_accounts", lambda *_: None)
        run.run(20).stop()
    seal(tmp_path)
    assert sun_kwh(tmp_path).sum() == pytest.approx(2 * first_kwh, rel=1e-3)


@pytest.mark.parametrize("rolled_out", [0, 1])
@pytest.mark.parametrize("harm", [lambda path: path.write_bytes(path.read_bytes()[:500]), lambda path: path.unlink()])
def test_a_months_findings_are_put_together_again(tmp_path, harm, rolled_out):
    run = sunny(tmp_path).run(20).stop().run(150).stop()
    first_kwh = sun_kwh(tmp_path).sum()
    harm(*tmp_path.glob("audit/*/months/*.npz"))
    [periods] = rolling.pieces_on(tmp_path).values()
    for piece in periods[:rolled_out]:
        piece.remove()
    summary = check(run.run(165).stop().out, 1)
    assert sun_kwh(tmp_path).sum() == pytest.approx(1.1 * first_kwh, rel=1e-3)
    assert summary["record"]["counts"] == ({"ticks missing": 200} if rolled_out else {})


def test_accounts_are_copied_before_older_findings_replace_them(tmp_path):
    run = sunny(tmp_path).run(150).stop()
    first_kwh = sun_kwh(tmp_path)
    shutil.rmtree(tmp_path / rolling.AUDIT)
    run.run(152).stop()
    assert sun_kwh(tmp_path, "earlier-1").equals(first_kwh)


@pytest.mark.parametrize("error", [OSError(errno.EIO, "Input/output error"), OSError(errno.EMFILE, "Too many")])
def test_a_read_error_is_no_hole(tmp_path, monkeypatch, error):
    def failing(path):
        raise error

    run = sunny(tmp_path).run(20)
    with monkeypatch.context() as patch, pytest.raises(InputError, match="cannot be read now"):
        patch.setattr(public, "open_table", failing)
        run.stop()
    assert check(run.stop().out, 1)["record"]["sound"]


def test_a_region_may_outgrow_its_share_while_the_budget_lasts(tmp_path):
    run = RollingRun(tmp_path, replace(harrowmere(60, feeders=12), duration_s=math.inf), "none", gigabytes=0.03).run(20)
    prefix = layout.region_prefix(run.regions[0])
    grown = rolling.pieces_on(tmp_path / rolling.DETAIL)[prefix][0].paths[0]
    grown.write_bytes(bytes(2 * 10**7))
    assert run.budget.trim([prefix], []) == 0
    grown.write_bytes(bytes(3 * 10**7))
    assert [run.budget.trim([prefix], [], is_behind) for is_behind in (False, True)] == [0, 1]


def test_a_full_record_is_marked_on_its_shelf_until_it_has_its_accounts(tmp_path):
    simulate(replace(endless([SUN]), duration_s=5), tmp_path, "none", jobs=1)
    accounts = (tmp_path / layout.ACCOUNTS).read_bytes()
    (tmp_path / layout.ACCOUNTS).unlink()
    finish_record(tmp_path, cluster="town")
    shelve_earlier(tmp_path, {"cluster": "town", "edition": 1})
    [mark] = tmp_path.glob(f"{rolling.SHELF}/*/.unsealed")
    seal_shelved(tmp_path)
    assert not mark.exists() and (mark.parent / layout.ACCOUNTS).read_bytes() == accounts


def test_accounts_follow_names_when_a_restore_gives_ids_out_again(tmp_path):
    scenario, out = endless([SUN]), tmp_path / "record"
    ratings = {name: float(getattr(scenario.devices, name)[0]) for name in DEVICE_NUMBERS}
    bus, sizes_kw = scenario.buses.name[scenario.devices.bus[0]], {"ann": 1.8, "bob": 3.6, "cat": 0.9}

    def joins(*names):
        return [Join(24 + n, name, bus, 0, ratings | {"kw": sizes_kw[name]}, [0], [0]) for n, name in enumerate(names)]

    def install(run, installed):
        run.runs[0].grid.grow(wider := with_device(scenario, *installed))
        run.recorders[0].widen(wider)

    def enrolled(block):
        return replace(block, enrolled=block.enrolled | True)

    run = sunny(out, doctor=enrolled)
    note_joins(out, first := joins("ann", "bob", "cat"))
    install(run, first)
    run.run(10).stop().run(20)

    restored = sunny(tmp_path / "unused", first_s=20, doctor=lambda block: run.recorders[0](enrolled(block)))
    restored.recorders, undone = run.recorders, UndoneJoins(out, [0])
    assert undone.first_replaced_by(first[:1]) is None
    assert undone.first_replaced_by([replace(first[0], ratings=ratings | {"kw": 0.1})]) == first[0].id
    undone.strike_from(undone.first_replaced_by(again := joins("bob", "ann")))
    note_more_joins(out, again)
    install(restored, again)
    restored.run(30)
    assert "ticks missing" not in check(run.stop().out, 1)["record"]["counts"]
    assert sun_kwh(out)[list(sizes_kw)].tolist() == pytest.approx([0.015, 0.03, 0.005], abs=1e-4)


@pytest.fixture
def set_zone(monkeypatch):
    def set_to(name):
        monkeypatch.setenv("TZ", name)
        time.tzset()

    yield set_to
    monkeypatch.undo()
    time.tzset()


def booked_s(out):
    """By month, in steady sun."""
    kwh = {path.parent.name: pd.read_csv(path).sun_kwh.sum() for path in out.glob("accounts/*/accounts.csv")}
    summary = check(out, 1)
    return {month: round(each / summary["sun_kwh"] * summary["audited_s"]) for month, each in kwh.items()}


@pytest.mark.parametrize("lost", [None, "2031-12", "2032-01"])
def test_time_stays_in_its_month_when_the_clocks_zone_changes(tmp_path, set_zone, lost):
    run = RollingRun(tmp_path, endless([SUN]), "none", unix_s=calendar.timegm((2031, 12, 31, 23, 30, 0)))
    for zone, until_s in (("UTC0", 10), ("CET-1", 15), ("UTC0", 22)):
        set_zone(zone)
        run.run(until_s).stop()
    for path in tmp_path.glob(f"audit/*/months/{lost}.npz"):
        path.unlink()
    set_zone("CET-1")
    assert booked_s(run.run(25).stop().out) == {"2031-12": 17, "2032-01": 8}
    assert check(tmp_path, 1)["record"]["sound"]


def test_a_month_ends_at_the_first_of_two_midnights(tmp_path, set_zone):
    set_zone("CST5CDT,M3.2.0/0,M11.1.0/1")
    run = RollingRun(tmp_path, endless([SUN]), "none", unix_s=calendar.timegm((2026, 11, 1, 3, 59, 55))).run(12)
    time.mktime((2026, 12, 1, 0, 0, 0, 0, 0, -1))  # the C library guesses by its last answer
    assert booked_s(run.stop().out) == {"2026-10": 5, "2026-11": 7}


@pytest.mark.parametrize("rolled_out", [0, 2])
def test_an_old_copy_of_a_months_findings_is_brought_up_to_date(tmp_path, rolled_out):
    run = sunny(tmp_path).run(10).stop()
    [month] = tmp_path.glob("audit/*/months/*.npz")
    copy = month.read_bytes()
    run.run(20).stop().run(160).stop()
    month.write_bytes(copy)
    [periods] = rolling.pieces_on(tmp_path).values()
    for piece in periods[:rolled_out]:
        piece.remove()
    whole_kwh = sun_kwh(tmp_path).sum() * 170 / 160
    assert check(run.run(170).stop().out, 1)["record"]["counts"] == ({"ticks missing": 100} if rolled_out else {})
    assert sun_kwh(tmp_path).sum() == pytest.approx(whole_kwh, rel=1e-3)


def test_a_damaged_month_of_a_stopped_record_still_gets_its_verdict(tmp_path):
    sound = check(sunny(tmp_path).run(20).stop().out, 1)
    [month] = tmp_path.glob("audit/*/months/*.npz")
    month.write_bytes(month.read_bytes()[:500])
    assert check(tmp_path, 1) == sound


def test_a_clock_that_steps_ahead_takes_no_draft_from_its_writer(tmp_path, monkeypatch):
    run, trimmed, now = sunny(tmp_path), threading.Event(), time.time
    (draft := files.draft_in(tmp_path)).touch()
    monkeypatch.setattr(run.budget, "trim", lambda *_: trimmed.set())
    with closing(Roller(tmp_path, 0, dict(enumerate(run.regions)), run.budget)) as roller:
        monkeypatch.setattr(time, "time", lambda: now() + 86_400)
        roller.reach(2 * rolling.PERIOD_TICKS)
        assert trimmed.wait(60)
    assert draft.exists()


@pytest.mark.parametrize("kind", range(2))
def test_a_flipped_bit_makes_a_hole_of_its_piece_or_changes_nothing(tmp_path, kind):
    run, record = sunny(tmp_path).run(2), Record(tmp_path)
    [pieces], [region] = record.detail.values(), record.regions()

    def read():
        return pickle.dumps([vars(block) for block in record.blocks_of(region, pieces)])

    sound, content = read(), (path := pieces[0].paths[kind]).read_bytes()
    for bit in [*random.Random(1).sample(range(8 * len(content)), 300), 4 * len(content)]:
        (damaged := bytearray(content))[bit // 8] ^= 1 << bit % 8
        path.write_bytes(damaged)
        assert read() in (sound, pickle.dumps([]))
    assert check(run.run(5).stop().out, 1)["record"]["counts"] == {"ticks missing": 20}


def test_an_installation_that_a_restore_has_undone_loses_no_sun(tmp_path):
    def undone(block):
        return replace(block, enrolled=block.enrolled & (block.first_tick < 20))

    check(sunny(tmp_path, doctor=undone).run(2).run(5).out, 1)
    assert not pd.read_csv(tmp_path / layout.ACCOUNTS).derated_kwh.any()
