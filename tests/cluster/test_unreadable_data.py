"""A data file that cannot be read at a start is waited for, and is neither bad input nor empty."""

import errno
from pathlib import Path

import numpy as np
import pytest

from fairvolt import saving
from fairvolt.grid import nameplates
from fairvolt.wire.ledger import read_ledger, write_ledger

FILES = {
    "ledger": (lambda path: write_ledger(path, [b"7"]), lambda path: int(read_ledger(path)[0])),
    "inverters": (
        lambda path: nameplates.save(path, nameplates.Saved(np.zeros(1, nameplates.SHOWN), 7, {})),
        lambda path: nameplates.recover(path).tick,
    ),
}


@pytest.mark.parametrize("kind", FILES)
@pytest.mark.parametrize("failures", [3, 1000])
def test_it_is_read_again_and_then_the_process_exits_to_be_restarted(kind, failures, tmp_path, monkeypatch, caplog):
    (write, read), path, read_bytes, faults = FILES[kind], tmp_path / "file", Path.read_bytes, [errno.EIO] * failures
    write(path)

    def flaky(self):
        if self == path and faults:
            raise OSError(faults.pop(), "Input/output error")
        return read_bytes(self)

    monkeypatch.setattr(Path, "read_bytes", flaky)
    monkeypatch.setattr(saving, "_READ_AGAIN_S", 0, raising=False)
    if failures == 3:
        assert read(path) == 7
    else:
        with pytest.raises(SystemExit, match="cannot read"):
            read(path)
    assert "store_unreadable" in caplog.text and list(tmp_path.iterdir()) == [path]
