"""What commit b27fd7b wrote: a stopped cluster of an imported feeder with members, and two records."""

import json
import shutil
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from rigs.processes.credentials import share_one_key
from rigs.processes.real_cluster import PATIENCE_S, logged, started, until
from rigs.processes.real_cluster import fairvolt as command
from rigs.released import assert_behaves_as_then, audited_again

from fairvolt.audit.groups.hearing import host_links
from fairvolt.host.share import read_share
from fairvolt.record.read import Record
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import stepper_rows
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder

SAMPLES = Path(__file__).with_name("written_by_b27fd7b")


def test_its_circuit_behaves_as_it_did():
    scenario, then = load_scenario(SAMPLES / "cluster/scenario"), json.loads((SAMPLES / "at-40-s.json").read_text())
    assert_behaves_as_then(scenario, then)


@pytest.mark.parametrize("host", range(3))
def test_a_share_keeps_every_setting_that_still_exists(host):
    path = ClusterFolder(SAMPLES / "cluster").share_path(host)
    fleet = read_share(path).fleet
    with np.load(path) as saved:
        tables = [(fleet.settings, saved["settings"]), (fleet.regulating, saved["switching"])]
    for now, then in [*tables, (fleet.regulating["lanes"], tables[1][1]["lanes"])]:
        for name in set(then.dtype.names) & set(now.dtype.names) - {"lanes"}:
            np.testing.assert_array_equal(now[name], then[name])


def test_the_cluster_goes_on_with_its_changes_its_request_ids_and_its_members(tmp_path):
    folder = ClusterFolder(shutil.copytree(SAMPLES / "cluster", tmp_path / "cluster"))
    share_one_key(folder)
    folder.addresses_path.write_text(loopback_addresses(3, 1).text())
    folder.split_key()
    retired, halved = list(folder.placement())[:2]

    def status(name):
        return json.loads(command("status", "--cluster", folder.path, "--json", name).stdout)

    with started() as start:
        hosts = [start(tmp_path / "hosts.log", "host", folder.path, "--index", host) for host in range(3)]
        grid = start(tmp_path / "grid.log", "grid", folder.path, "--out", tmp_path / "out", "--wait-s", 600)
        until(lambda: len(logged(tmp_path / "hosts.log", "stepping")) >= 3)
        until(lambda: status(retired)["state"] == "retired")
        for request_id, scale in (("change-0", 0.5), ("new", 0.25)):  # the first is on an earlier page of its record
            done = command("set-capacity", halved, "--scale", 0.5, "--id", request_id, "--cluster", folder.path)
            assert (done.returncode, status(halved)["scale"]) == (0, scale), done.stdout + done.stderr
        until(lambda: len(logged(tmp_path / "grid.log", "progress")) > 5)
        assert [host.poll() for host in hosts] == [None] * 3
        grid.terminate()
        grid.wait(PATIENCE_S)
    assert not logged(tmp_path / "hosts.log", "store_damaged")
    record = Record(tmp_path / "out")
    *_, last = record.blocks(record.regions()[0])
    assert last.epoch[-1, stepper_rows(record.scenario)].tolist() == [1001, 1001]


@pytest.fixture(params=["run", "light"])
def old(request, tmp_path):
    return shutil.copytree(SAMPLES / request.param, tmp_path / request.param)


def test_a_record_opens_whole(old):
    record, table = Record(old), pd.read_parquet(old / "devices.parquet")
    q_kvar = np.concatenate([block.q_kvar for block in record.blocks(record.regions()[0])])
    assert q_kvar.shape == (7 if record.light else 70, 12)
    assert q_kvar.ravel().tolist() == table.q_kvar.tolist()
    assert np.bincount(record.hosts()).tolist() == [4, 4, 4]
    cuts = [(11, False, 1, 0), (11, False, 1, 2), (56, True, 1, 0), (56, True, 1, 2)]
    assert host_links(record.hearing()) == ([] if record.light else cuts)


def test_a_record_gets_its_verdict_its_report_and_its_tables(old):
    run = audited_again(old)
    assert len(run.accounts()) == 12
