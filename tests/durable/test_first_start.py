"""A store whose making was cut short."""

import shutil
import sqlite3
from contextlib import closing

import pytest
from known_faults import assert_mended, still_broken

from fairvolt import saving
from fairvolt.host.store_file import FILE_NAME, open_store, read_store


def test_a_power_cut_while_the_store_is_made_does_not_keep_the_host_from_starting(tmp_path, monkeypatch):
    """Until a file has its log, SQLite changes it through a journal, which a crash leaves behind."""
    monkeypatch.setattr(saving, "_READ_AGAIN_S", 0)
    (tmp_path / "making").mkdir()
    with closing(sqlite3.connect(tmp_path / "making" / FILE_NAME, isolation_level=None)) as connection:
        connection.executescript("PRAGMA cache_size = 1; BEGIN; CREATE TABLE spilled AS SELECT zeroblob(500000)")
        path = shutil.copytree(tmp_path / "making", tmp_path / "cut") / FILE_NAME
    assert path.stat().st_size and path.with_name(f"{FILE_NAME}-journal").exists()
    assert read_store(path) == ([], False)
    open_store(path).close()
    assert read_store(path) == ([], True)


def with_a_bit_of_the_log_flipped(tmp_path, at, index=None):
    """A power cut may leave no index, or the one from `before` the last write, or that from `after` its sync."""
    with closing(open_store(tmp_path / "running" / FILE_NAME)) as store:
        indexes = {}
        for version, when in enumerate(("before", "after"), 1):
            store.execute(f"PRAGMA user_version = {version}")
            indexes[when] = (tmp_path / "running" / f"{FILE_NAME}-shm").read_bytes()
        data = shutil.copytree(tmp_path / "running", tmp_path / "cut", ignore=shutil.ignore_patterns("*-shm"))
    if index:
        (data / f"{FILE_NAME}-shm").write_bytes(indexes[index])
    content = bytearray((log := data / f"{FILE_NAME}-wal").read_bytes())
    content[at] ^= 4
    log.write_bytes(content)
    return data


@pytest.mark.parametrize(("at", "is_damage"), [(0, True), (9, True), (17, True), (41, True), (999, True), (-9, False)])
def test_damage_to_the_log_is_reported_but_a_torn_last_write_is_not(tmp_path, at, is_damage):
    data = with_a_bit_of_the_log_flipped(tmp_path, at)
    assert read_store(data / FILE_NAME).whole != is_damage == (data / f"damaged-{FILE_NAME}-wal").exists()


@pytest.mark.parametrize("index", ["before", "after"])
def test_damage_to_a_last_write_is_reported_if_that_was_synced(tmp_path, index):
    assert read_store(with_a_bit_of_the_log_flipped(tmp_path, -9, index) / FILE_NAME).whole == (index == "before")


def test_a_read_only_header_is_damage_even_if_the_table_was_only_in_a_lost_log(tmp_path):
    with closing(open_store(tmp_path / "running" / FILE_NAME)):
        content = bytearray((tmp_path / "running" / FILE_NAME).read_bytes())
    content[18] ^= 4
    (path := tmp_path / FILE_NAME).write_bytes(content)
    assert read_store(path) == ([], False) and (tmp_path / f"damaged-{FILE_NAME}").exists()
    open_store(path).close()
    assert read_store(path) == ([], True)


@still_broken("only the index shows that the write was synced, and the power failed before that was written back")
def test_damage_to_a_synced_last_write_is_reported_however_soon_the_power_fails(tmp_path):
    assert_mended(not read_store(with_a_bit_of_the_log_flipped(tmp_path, -9, "before") / FILE_NAME).whole, 1)
