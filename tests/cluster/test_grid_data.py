"""Real processes, and a grid process that starts on data that is lost, old or of the last release."""

import json
import shutil
import signal
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from real_cluster import PATIENCE_S, fairvolt, logged, scenario_folder, started, until
from tiny_grids import tiny

from fairvolt.cli import main
from fairvolt.host.share import read_share
from fairvolt.operator.client import Client
from fairvolt.record.read import Record
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder

SAMPLES = Path(__file__).with_name("written_by_00ae572")
ROOF = "--bus", "F01h0", "--kind", "solar", "--kva", 3, "--kw", 2.5, "--ramp-kw-s", 2


class Cluster:
    def __init__(self, path, start):
        self.path, self.folder, self.start = path, ClusterFolder(path / "cluster"), start

    def start_hosts(self):
        self.hosts = [self.start(self.path / "hosts.log", "host", self.folder.path, "--index", n) for n in range(3)]

    def start_grid(self, out):
        self.grid = self.start(self.path / "grid.log", "grid", self.folder.path, "--out", self.path / out)

    def ask(self, *words):
        done = fairvolt(*words, "--cluster", self.folder.path, "--timeout", PATIENCE_S - 20)
        assert done.returncode == 0, done.stdout + done.stderr

    def status(self, name):
        return until(lambda: "version" in (state := Client(self.folder).status(name)) and state)

    def states(self, *names):
        return [(state["state"], state["scale"]) for state in map(self.status, names)]

    def kill(self, *processes):
        recorders = len(logged(self.path / "grid.log", "stopped"))
        for process in processes:
            process.kill()
            process.wait()
        until(lambda: len(logged(self.path / "grid.log", "stopped")) > recorders)

    def record(self, out):
        self.grid.terminate()
        self.grid.wait(PATIENCE_S)
        return Record(self.path / out)


@pytest.fixture
def cluster(tmp_path):
    with started() as start:
        yield Cluster(tmp_path, start)


def test_lost_and_old_data_take_back_no_installation_no_change_and_no_tick(tmp_path, cluster):
    world = load_scenario("noon:12")
    devices = replace(world.devices, id=world.devices.id + 5)  # so that the count of devices is a device's id
    write_scenario(replace(world, devices=devices, duration_s=3000), tmp_path / "scenario")
    assert fairvolt("prepare", tmp_path / "scenario", "--out", cluster.folder.path).returncode == 0
    data, old, names = cluster.folder.data_path("grid", 0), tmp_path / "old", world.devices.name.tolist()
    cluster.start_hosts()
    cluster.start_grid("first")
    cluster.ask("enroll", "barn", *ROOF)
    shutil.copytree(data, old, ignore=shutil.ignore_patterns(".*"))
    cluster.ask("retire", names[0])
    cluster.ask("enroll", "shed", *ROOF)
    cluster.ask("set-capacity", "barn", "--scale", 0.5)
    expected = [("retired", 1), *[("enrolled", 1)] * 11, ("enrolled", 0.5), ("enrolled", 1)]

    reached_tick = cluster.status("barn")["tick"]
    cluster.kill(cluster.grid)
    shutil.rmtree(data)
    old.rename(data)
    cluster.start_grid("second")
    until(lambda: len(logged(tmp_path / "grid.log", "started")) == 2)
    assert logged(tmp_path / "grid.log", "started")[-1]["first_tick"] > reached_tick - 10
    cluster.ask("enroll", "hut", *ROOF)
    assert cluster.states(*names, "barn", "shed") == expected

    cluster.kill(cluster.grid, *cluster.hosts)
    shutil.rmtree(data)
    cluster.start_hosts()
    until(lambda: len(logged(tmp_path / "hosts.log", "ready")) == 6)
    assert sum(entry["devices"] for entry in logged(tmp_path / "hosts.log", "ready")[3:]) == 15  # from their own disks
    cluster.start_grid("third")
    assert cluster.states(*names, "barn", "shed", "hut") == [*expected, ("enrolled", 1)]
    assert cluster.status("hut")["epoch"] > 1
    record = cluster.record("third")
    assert record.scenario.devices.id[-4:].tolist() == [16, 17, 18, 19]
    assert not any(block.enrolled[:, 0].any() for block in record.blocks(record.regions()[0]))


def test_a_grid_process_and_its_only_host_get_their_disk_back_from_the_other_hosts(tmp_path, cluster):
    devices = [{"bus": 1}, {"bus": 3, "zone": 1}, {"bus": 3, "zone": 1}]
    write_scenario(tiny([-1, 0, -1, 2], devices, links=[(1, 2)], duration_s=3000), tmp_path / "scenario")
    folder, grid_log = cluster.folder, tmp_path / "grid.log"
    assert fairvolt("prepare", tmp_path / "scenario", "--out", folder.path, "--grids", 2).returncode == 0
    host = folder.placement()["d0"]
    cluster.start_hosts()
    cluster.start_grid("record")
    cluster.start(tmp_path / "other.log", "grid", folder.path, "--index", 1, "--out", tmp_path / "other")
    cluster.ask("enroll", "barn", "--bus", "b1", *ROOF[2:])
    cluster.ask("set-capacity", "barn", "--scale", 0.5)
    cluster.ask("retire", "d0")

    cluster.kill(cluster.grid, cluster.hosts[host])
    for path in (folder.data_path("grid", 0), folder.data_path("host", host), tmp_path / "record"):
        shutil.rmtree(path)
    cluster.start(tmp_path / "hosts.log", "host", folder.path, "--index", host)
    cluster.start_grid("record")
    until(lambda: len(logged(grid_log, "started")) == 2)
    assert cluster.states("d0") == [("retired", 1)]
    assert cluster.states("barn") == [("enrolled", 0.5)]


def test_after_a_power_cut_two_of_three_hosts_say_whom_they_wait_for_and_go_on_once_it_is_given_up(tmp_path, cluster):
    folder, log = cluster.folder, tmp_path / "grid.log"
    assert fairvolt("prepare", scenario_folder(tmp_path / "scenario", 600), "--out", folder.path).returncode == 0
    name = next(name for name, host in folder.placement().items() if host == 0)
    cluster.start_hosts()
    cluster.start_grid("record")
    cluster.ask("retire", name)
    cluster.kill(cluster.grid, *cluster.hosts)
    for host in (0, 1):
        cluster.start(tmp_path / "hosts.log", "host", folder.path, "--index", host)
    words = "grid", folder.path, "--out", tmp_path / "record"
    grid = cluster.start(log, *words, "--wait-s", 600)
    until(lambda: "--give-up 2`" in fairvolt("status", name, "--cluster", folder.path).stdout)
    until(lambda: any("--give-up 2`" in entry["advice"] for entry in logged(log, "waiting_for_hosts")))
    cluster.kill(grid)
    assert fairvolt(*words, "--give-up", 3).returncode == 2
    cluster.start(log, *words, "--wait-s", 600, "--give-up", 2)
    assert cluster.states(name) == [("retired", 1)]


@pytest.fixture
def released(tmp_path, cluster):
    for name in ("cluster", "record"):
        shutil.copytree(SAMPLES / name, tmp_path / name)
    cluster.folder.make_secrets()
    cluster.folder.addresses_path.write_text(loopback_addresses(3, 1).text())
    return cluster


def test_the_last_releases_record_and_shares_open_whole(tmp_path, released):
    record = Record(tmp_path / "record")
    assert sorted(record.scenario.devices.name[12:]) == ["barn", "cellar", "shed"]
    assert list(record.blocks(record.regions()[0]))[-1].enrolled[-1].tolist() == [False, *[True] * 14]
    main(["check", str(record.folder), "--jobs", "1"])
    promises = json.loads((record.folder / "summary.json").read_text())["promises"]
    assert "broken" not in (promises["safety"]["state"], promises["durability"]["state"])
    for path in map(released.folder.share_path, range(3)):
        now = read_share(path).fleet.settings
        with np.load(path) as saved:
            for name in set(saved["settings"].dtype.names) & set(now.dtype.names):
                np.testing.assert_array_equal(now[name], saved["settings"][name])


def test_the_last_releases_cluster_goes_on_with_its_installations_even_past_a_torn_line(tmp_path, released):
    joins = tmp_path / "record" / "joins.jsonl"
    joins.write_bytes(joins.read_bytes()[:50] + joins.read_bytes())
    names = "F01h0s", "barn", "shed", "cellar"
    expected = [("retired", 1), ("enrolled", 0.5), ("enrolled", 1), ("enrolled", 1)]
    released.start_hosts()
    released.start_grid("record")
    released.ask("set-capacity", "barn", "--scale", 0.5, "--id", "halve")
    released.ask("enroll", "hut", *ROOF)
    assert released.states(*names) == expected
    assert released.status("cellar")["epoch"] == 2 and released.status("cellar")["soc"] > 0.5
    assert released.record("record").scenario.devices.name[14:].tolist() == ["cellar", "hut"]
    released.start_grid("another")
    assert released.states(*names, "hut") == [*expected, ("enrolled", 1)]


def test_the_last_releases_data_is_not_run_without_the_record_that_has_its_installations(tmp_path, released):
    done = fairvolt("grid", released.folder.path, "--out", tmp_path / "another")
    assert (done.returncode, "lacks 3 installed" in done.stderr) == (2, True)
    assert not (tmp_path / "another").exists()


def test_a_replaced_host_that_wakes_to_a_new_installation_still_gives_way(tmp_path, cluster):
    folder, log = cluster.folder, tmp_path / "successor.log"
    assert fairvolt("prepare", scenario_folder(tmp_path / "scenario", 600), "--out", folder.path).returncode == 0
    cluster.start_hosts()
    cluster.start_grid("record")
    host, addresses = cluster.status("F01h0s")["host"], folder.addresses()
    cluster.hosts[host].send_signal(signal.SIGSTOP)
    addresses.hosts[host] = loopback_addresses(1, 0).hosts[0]
    folder.addresses_path.write_text(addresses.text())
    successor = cluster.start(log, "host", folder.path, "--index", host, "--data", tmp_path / "new-disk")
    cluster.ask("enroll", "barn", *ROOF)
    assert cluster.status("barn")["host"] == host
    # The grid process hears neither, so the old one gets its place back, and with it the installation.
    successor.send_signal(signal.SIGSTOP)
    seconds = len(logged(tmp_path / "grid.log", "progress"))
    until(lambda: len(logged(tmp_path / "grid.log", "progress")) > seconds + 2)
    cluster.hosts[host].send_signal(signal.SIGCONT)
    assert cluster.hosts[host].wait(PATIENCE_S) == 3
    successor.send_signal(signal.SIGCONT)
    assert cluster.status("barn")["epoch"] == 1
