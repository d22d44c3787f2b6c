"""A cluster's folder, its hosts' databases, and datagrams, as commit 870f34c wrote them."""

import hashlib
import json
import shutil
from contextlib import closing
from functools import reduce
from operator import getitem
from pathlib import Path

import numpy as np
import pytest
from rigs.processes.changing_fleet import Hosts
from rigs.processes.credentials import share_one_key
from rigs.processes.real_cluster import fairvolt, logged, started, until

from fairvolt.commissioning.commission import commission
from fairvolt.control.rules import find_rule
from fairvolt.host.routes import LETTER
from fairvolt.host.share import read_share
from fairvolt.host.store_file import read_store
from fairvolt.scenario.load import load_scenario
from fairvolt.wire.addresses import grid_number, loopback_addresses
from fairvolt.wire.datagram import Datagram, Kind, Seal
from fairvolt.wire.endpoint import Endpoint, rows_of
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.recall import RECALL, RECALLED, Source

SAMPLES = Path(__file__).with_name("written_by_870f34c")
DATAGRAMS = json.loads((SAMPLES / "datagrams.json").read_text())


@pytest.fixture
def folder(tmp_path):
    folder = ClusterFolder(shutil.copytree(SAMPLES / "cluster", tmp_path / "cluster"))
    share_one_key(folder)
    folder.addresses_path.write_text(loopback_addresses(3, 1).text())
    folder.split_key()
    return folder


def test_a_share_opens_with_every_setting_and_event(folder):
    share = read_share(folder.share_path(0))
    with np.load(folder.share_path(0)) as saved:
        for name in saved["settings"].dtype.names:
            np.testing.assert_array_equal(share.fleet.settings[name], saved["settings"][name])
    assert share.fleet.settings["band_pu"][0] == pytest.approx([0.95, 1.05])
    assert [(fault.tick, fault.kind, fault.disk) for fault in share.faults] == [(5000, "crash", "old")]
    assert [(event.kind, event.fields["one_way"]) for event in share.radio_events] == [("partition", True)]


def test_each_hosts_database_is_whole(folder):
    for host in range(3):
        entries, whole = read_store(folder.data_path("host", host) / "records.sqlite")
        assert whole
        assert {(entry.device, entry.version) for entry in entries} == {(0, 1001), (1, 1001)}


def test_the_cluster_goes_on_where_it_was_stopped(folder, tmp_path):
    retired, halved = list(folder.placement())[:2]

    def status(name):
        return json.loads(fairvolt("status", "--cluster", folder.path, "--json", name).stdout)

    with started() as start:
        for host in range(3):
            start(tmp_path / "hosts.log", "host", folder.path, "--index", host)
        start(tmp_path / "grid.log", "grid", folder.path, "--out", tmp_path / "out", "--wait-s", 600)
        until(lambda: len(logged(tmp_path / "hosts.log", "stepping")) >= 3)
        until(lambda: status(retired)["state"] == "retired")
        assert fairvolt("set-capacity", halved, "--scale", 0.5, "--cluster", folder.path).returncode == 0
        assert (status(halved)["scale"], status(halved)["epoch"]) == (0.25, 1001)
    assert not logged(tmp_path / "hosts.log", "store_damaged")


def test_prepared_again_it_keeps_its_changes_and_gets_todays_settings(folder, tmp_path):
    retired, halved = list(folder.placement())[:2]
    scenario = load_scenario(folder.scenario_path)
    with Hosts(tmp_path) as fleet:
        fleet.await_controllers()
        fleet.prepare_again(scenario)
        fleet.restart_in_turn()
        fleet.ask("handover")
        states = fleet.await_controllers()
    assert (states[retired]["state"], states[halved]["scale"]) == ("retired", 0.5)
    settings = read_share(folder.share_path(0)).fleet.settings
    assert settings.tobytes() == commission(scenario).settings[settings["id"]].tobytes()


@pytest.mark.parametrize("kept", [True, False])
def test_a_host_says_that_it_may_have_run_without_witnesses_unless_its_data_is_new(kept, folder, tmp_path):
    if not kept:
        shutil.rmtree(folder.data_path("host", 0))
    addresses = folder.addresses()
    with (
        started() as start,
        folder.keyring("grid", 0) as keys,
        closing(Endpoint(grid_number(0), addresses.grids[0], keys)) as grid,
    ):
        grid.add_peer(0, addresses.hosts[0], {Kind.RECALLED: RECALLED})
        start(tmp_path / "host.log", "host", folder.path, "--index", 0)

        def answer():
            grid.greet_silent()
            grid.send(0, Kind.RECALL, 0, np.zeros(1, RECALL))
            return grid.receive(0.2)

        assert (Source.UPGRADED in rows_of(until(answer), RECALLED)["source"]) == kept


class SealOfThen(Seal):
    def mac(self, text):
        return hashlib.blake2b(text, key=bytes(range(32)), digest_size=self.mac_bytes).digest()


@pytest.mark.parametrize("name", ["MEASUREMENTS", "ANSWERS"])
def test_one_whose_rows_have_grown_since_is_of_no_kind_that_is_taken(name):
    (datagram,) = SealOfThen(bytes(32)).open(data := bytes.fromhex(DATAGRAMS[name]["hex"]), len(data))
    assert datagram.kind not in set(Kind)


@pytest.mark.parametrize(
    "name", sorted(DATAGRAMS.keys() - {"MEASUREMENTS", "ANSWERS", "FRAMES schedule"})
)  # it is gone
def test_a_datagram_reads_and_is_written_as_it_was(name):
    kind, *rule = name.split()
    row_type = LETTER if kind == "MAIL" else None
    seal, data = SealOfThen(bytes(32)), bytes.fromhex(DATAGRAMS[name]["hex"])
    (datagram,) = seal.open(data, len(data))
    assert datagram == Datagram(Kind[kind], 1, 2, 3, 4, 2, 5, datagram.rows)
    assert seal.close(datagram) == [data]
    rows = np.frombuffer(datagram.rows, row_type or find_rule(*rule).frame_type())
    assert len(rows) == 2
    for path, value in DATAGRAMS[name]["values"].items():
        assert (reduce(getitem, path.split("."), rows) == value).all(), path
