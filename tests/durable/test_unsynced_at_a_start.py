"""A start reads what the last one wrote, though it may never have been synced."""

import errno
import os
import shutil
from contextlib import closing
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest
from rigs.processes.real_cluster import until

from fairvolt.control.registry.records import DeviceRecord, Entry
from fairvolt.host import store_sqlite
from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.store_file import FILE_NAME, open_store, read_store
from fairvolt.host.tallies import Tallies
from fairvolt.wire.ledger import Ledger, read_ledger, write_ledger, write_numbers
from fairvolt.wire.recall import TALLY

ENTRY = Entry(1, 1, 1001, DeviceRecord(1, 1001, 0.5, True, 0.4, ()).encode())
FAILURE = OSError(errno.EIO, "Input/output error")


def test_a_store_writes_its_log_again_before_it_calls_that_synced(tmp_path):
    with closing(open_store(tmp_path / "running" / FILE_NAME)) as store:
        store.execute("INSERT INTO records VALUES (?, ?, ?, ?)", ENTRY)
        killed = shutil.copytree(tmp_path / "running", tmp_path / "killed")
    with closing(store_sqlite.SqliteDisk(killed)) as disk:
        until(disk.is_synced)
        without_its_log = shutil.copy(disk.path, tmp_path / FILE_NAME)
    assert read_store(without_its_log).entries == [ENTRY]


@pytest.mark.parametrize("desk", ["orders", "switch"])
def test_no_fact_counts_as_saved_until_then(tmp_path, monkeypatch, desk):
    monkeypatch.setattr(store_sqlite, "write_log_again", failing := Mock(side_effect=FAILURE))
    monkeypatch.setattr(f"fairvolt.host.hosted_node.answer_{desk}", lambda *_: {"devices": [{"saved": True}]})
    with closing(store_sqlite.SqliteDisk(tmp_path)) as disk:
        core = MagicMock(ids=np.arange(1), placement=Mock(count=1), keeping=Mock(stores={}))
        take = getattr(HostedNode(core, Mock(), disk), f"take_{desk}")
        until(lambda: failing.called)
        assert take(Mock(awaited=None), {})["devices"] == [{"saved": False}]
        failing.side_effect = None
        until(lambda: take(Mock(awaited=None), {})["devices"] == [{"saved": True}])


def test_ledgers_and_tallies_vouch_for_nothing_while_their_files_cannot_be_synced(tmp_path, monkeypatch):
    write_ledger(tmp_path / "ledger", [b"{}"])
    write_numbers(tmp_path / "tallies", {0: 7})
    monkeypatch.setattr(os, "fsync", failing := Mock(side_effect=FAILURE))
    with closing(Ledger(tmp_path / "ledger")) as ledger, closing(Tallies(tmp_path / "tallies", Mock())) as tallies:
        tallies.keep(np.array([(0, 7)], TALLY))
        assert (len(ledger), ledger.synced) == (1, 0) and (0, 7) not in tallies.answer().tolist()
        failing.side_effect = None
        until(lambda: ledger.synced == 1 and tallies.answer().tolist() == [(0, 7)])


def test_a_seal_whose_sync_has_failed_is_not_read(tmp_path, monkeypatch):
    with closing(Ledger(path := tmp_path / "ledger")) as ledger:
        ledger.append(b"{}", 0)
        until(lambda: ledger.synced)
        monkeypatch.setattr(os, "fsync", Mock(side_effect=[None, *[FAILURE] * 1000]))
        ledger.append(b'{"a": 1}', 1)
    assert read_ledger(path) == [b"{}"]
