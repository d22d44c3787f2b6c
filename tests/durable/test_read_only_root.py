"""A box whose data lies on a partition of its own, below a root that it cannot write, sync or list."""

import errno
import os
from contextlib import closing

import numba
import pytest

from fairvolt import files
from fairvolt.cli import main
from fairvolt.compiled import kernel, shelf
from fairvolt.host.store_file import FILE_NAME, open_store
from fairvolt.saving import is_synced, write_whole


def fail_to_sync(monkeypatch, code, is_failing):
    fsync = os.fsync

    def failing(handle):
        if is_failing(os.readlink(f"/proc/self/fd/{handle}")):
            raise OSError(code, os.strerror(code))
        fsync(handle)

    monkeypatch.setattr(os, "fsync", failing)


@pytest.mark.parametrize(
    ("code", "is_writable", "is_mounted"),
    [(errno.EINVAL, True, False), (errno.EROFS, False, False), (errno.EIO, True, True)],
    ids=["has no sync", "is read-only", "has failed"],
)
def test_the_folder_above_holds_up_no_save(tmp_path, monkeypatch, code, is_writable, is_mounted):
    (data := tmp_path / "data").mkdir()
    fail_to_sync(monkeypatch, code, lambda path: path == str(tmp_path))
    monkeypatch.setattr(os, "access", lambda *_: is_writable)
    monkeypatch.setattr(os.path, "ismount", lambda _: is_mounted)
    write_whole(data / "credential", b"new")
    with closing(open_store(data / FILE_NAME)):
        assert is_synced(data / "credential")


@pytest.mark.parametrize(("code", "name"), [(errno.EIO, "."), (errno.EIO, ".."), (errno.EINVAL, ".credential.draft")])
def test_a_sync_that_was_needed_and_has_failed_names_its_path(tmp_path, monkeypatch, code, name):
    (data := tmp_path / "data").mkdir()
    failing = str((data / name).resolve())
    fail_to_sync(monkeypatch, code, lambda path: path == failing)
    with pytest.raises(OSError, match=failing):
        write_whole(data / "credential", b"new")


def test_a_scenario_is_written_where_no_folder_can_be_synced(tmp_path, monkeypatch):
    fail_to_sync(monkeypatch, errno.EINVAL, os.path.isdir)
    assert main(["new", str(tmp_path / "town")]) == 0
    assert (tmp_path / "town" / files.LIST).exists()


def test_a_box_keeps_its_machine_code_with_its_data_if_it_can_write_nowhere_else(tmp_path, monkeypatch):
    monkeypatch.setattr(shelf, "folder", shelf.folder.__wrapped__)
    monkeypatch.setattr(shelf, "_spare_homes", [])
    shelf.keep_code_at_need_in(tmp_path / "data")
    assert shelf.folder() and not (tmp_path / "data").exists()
    monkeypatch.setattr(numba.core.caching.CacheImpl, "_locator_classes", [])
    assert kernel(lambda x: x + 1)(3) == 4
    assert len([*tmp_path.glob("data/machine-code/*")]) == 1
