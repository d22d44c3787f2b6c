"""A supervisor starts a process again on exit 1, and never on 2."""

import errno
import os
from dataclasses import replace
from pathlib import Path

import pytest
from rigs.processes.credentials import credential_of

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.saving import write_in_kept_room
from fairvolt.scenario.load import load_scenario


@pytest.fixture
def cluster(tmp_path):
    return prepare(load_scenario("noon:12"), tmp_path / "cluster", "ratio", hosts=1)


@pytest.fixture
def spoil_disk(monkeypatch):
    monkeypatch.setattr("fairvolt.wire.service.Stop", object)  # it would take over this process's signals

    def spoil(code):
        def fail(*_, **__):
            raise OSError(code, os.strerror(code))

        monkeypatch.setattr(Path, "touch", fail)
        monkeypatch.setattr(os, "fsync", fail)

    return spoil


def exit_code(*words):
    try:
        return main([*map(str, words)])
    except SystemExit as ending:
        return 1 if isinstance(ending.code, str) else ending.code


def test_a_process_starts_on_its_own_data_when_the_disk_is_read_only(cluster, spoil_disk):
    data = cluster.claim_data("host", 0, None)
    spoil_disk(errno.EROFS)
    assert cluster.claim_data("host", 0, None) == data


@pytest.mark.parametrize("role", ["host", "grid"])
@pytest.mark.parametrize(("fault", "code"), [(errno.ENOSPC, 1), (errno.EROFS, 1), (errno.EACCES, 2)])
def test_a_first_start_on_a_bad_disk_is_no_bad_input(cluster, spoil_disk, tmp_path, role, fault, code):
    spoil_disk(fault)
    out = ["--out", tmp_path / "out"] if role == "grid" else []
    assert exit_code(role, cluster.path, "--index", 0, *out) == code


def test_nor_is_an_agents(spoil_disk, tmp_path):
    from rigs.boxes.driver_box import SOLAR_ROW, settings_of  # it skips without fairvolt[pilot]

    from fairvolt.agent.settings import settings_text
    from fairvolt.wire.addresses import loopback_addresses

    (address,) = loopback_addresses(1, 0).hosts
    settings = settings_of(SOLAR_ROW, address)
    (tmp_path / "agent.toml").write_text(
        settings_text(replace(settings, credential=credential_of(settings.id, "agent")))
    )
    spoil_disk(errno.ENOSPC)
    assert exit_code("agent", tmp_path / "agent.toml") == 1


def test_a_reservation_of_epochs_takes_no_new_room_on_the_disk(tmp_path):
    def room():
        return {path.stat().st_ino for path in tmp_path.iterdir()}

    write_in_kept_room(path := tmp_path / "epochs", b"1000")
    before = room()
    for content in (b"200000", b"3", b"4000"):
        write_in_kept_room(path, content)
        assert path.read_bytes() == content and room() == before and len(before) == 2
