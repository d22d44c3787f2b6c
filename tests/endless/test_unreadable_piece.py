"""One piece of `detail/` lies on a sector that stays unreadable."""

import errno
from contextlib import suppress
from pathlib import Path

from known_faults import assert_mended, still_broken
from rigs.audits.rolling_runs import RollingRun, endless

from fairvolt.errors import InputError
from fairvolt.record import layout, public, rolling


@still_broken("it cannot be told from a read error that passes, which must leave no hole")
def test_the_pieces_after_it_get_their_accounts(tmp_path, monkeypatch):
    run, open_table = RollingRun(tmp_path, endless(), "none").run(10).run(20).run(30), public.open_table
    unreadable = rolling.pieces_on(tmp_path / rolling.DETAIL)[layout.region_prefix(run.regions[0])][1].paths

    def failing(path):
        if Path(path) in unreadable:
            raise OSError(errno.EIO, "Input/output error")
        return open_table(path)

    def has_accounts():
        return any(tmp_path.glob("accounts/*/accounts.csv"))

    monkeypatch.setattr(public, "open_table", failing)
    for _ in range(3):
        with suppress(InputError):
            run.stop()
    went_on = has_accounts()
    for path in unreadable:
        path.unlink(missing_ok=True)
    run.stop()
    assert has_accounts()
    assert_mended(went_on, went_on)
