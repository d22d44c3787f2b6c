"""Members' accounts cannot be worked out again, so no stop, fault or restore may lose them."""

import errno
import math
import shutil
import time
from dataclasses import replace

import pandas as pd
import pytest
from rolling_runs import RollingRun, endless

from fairvolt.audit import months
from fairvolt.audit.check import check
from fairvolt.audit.sealing import seal
from fairvolt.cluster.grid_process.record import note_joins, note_more_joins
from fairvolt.cluster.grid_process.shelving import seal_shelved, shelve_earlier
from fairvolt.cluster.grid_process.undone_joins import UndoneJoins
from fairvolt.errors import InputError
from fairvolt.record import layout, public, rolling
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
