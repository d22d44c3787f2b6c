"""One piece of `detail/` stays unreadable."""

import errno
from pathlib import Path

import pytest
from rigs.audits.rolling_runs import RollingRun, endless

from fairvolt.audit.check import check
from fairvolt.errors import InputError
from fairvolt.record import layout, public, rolling


def failing_twice(out, monkeypatch, code):
    run, open_table = RollingRun(out, endless(), "none").run(10).run(20).run(30), public.open_table
    unreadable = rolling.pieces_on(out / rolling.DETAIL)[layout.region_prefix(run.regions[0])][1].paths

    def failing(path):
        if Path(path) in unreadable:
            raise OSError(code, "it fails")
        return open_table(path)

    monkeypatch.setattr(public, "open_table", failing)
    for _ in range(2):
        with pytest.raises(InputError, match="cannot be read now"):
            run.stop()
    return run


def test_a_bad_sector_becomes_a_hole_and_the_pieces_after_it_get_their_accounts(tmp_path, monkeypatch):
    run = failing_twice(tmp_path, monkeypatch, errno.EIO).stop()
    assert any(tmp_path.glob("accounts/*/accounts.csv"))
    summary = check(tmp_path, 1)
    assert (summary["record"]["counts"], summary["audited_s"]) == ({"ticks missing": 100}, 20)
    run.run(160).stop()
    assert not any(tmp_path.glob("detail/.*.failed-reads"))


def test_one_that_can_be_read_at_last_leaves_none(tmp_path, monkeypatch):
    run = failing_twice(tmp_path, monkeypatch, errno.EIO)
    monkeypatch.undo()
    assert check(run.stop().out, 1)["record"]["sound"]


def test_a_lack_of_rights_never_does(tmp_path, monkeypatch):
    with pytest.raises(InputError, match="cannot be read now"):
        failing_twice(tmp_path, monkeypatch, errno.EACCES).stop()
