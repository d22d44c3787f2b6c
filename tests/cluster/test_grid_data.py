"""Real processes, and a grid process that starts on data that is lost, old or of the last release."""

import json
import os
import shutil
import signal
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from rigs.grids.tiny_grids import tiny
from rigs.processes.credentials import plain_call, share_one_key, token_of
from rigs.processes.real_cluster import PATIENCE_S, fairvolt, logged, scenario_folder, started, until

from fairvolt.cli import main
from fairvolt.cluster.grid_process.record import (
    _has_changes_of_an_unfinished_run,
    earlier_joins,
    note_joins,
    recorded_joins,
)
from fairvolt.cluster.launcher.processes import read_log
from fairvolt.host.api_messages import INSTALL_PATH
from fairvolt.host.share import read_share
from fairvolt.operator.client import Client
from fairvolt.record.read import Record
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder

SAMPLES = Path(__file__).with_name("written_by_00ae572")
ROOF = "--bus", "F01h0", "--kind", "solar", "--kva", 3, "--kw", 2.5, "--ramp-kw-s", 2
EARLIER_NAMES = "F01h0s", "barn", "shed", "cellar"
EARLIER_STATES = [("retired", 1), ("enrolled", 0.5), ("enrolled", 1), ("enrolled", 1)]
HUT = {"device": "hut", "bus": "F01h0", "kind": "solar", "kva": 3, "kw": 2.5, "ramp_kw_s": 2}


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


def test_a_lone_host_controls_again_beside_lost_grid_data_once_the_others_are_given_up(tmp_path, cluster):
    folder = cluster.folder
    assert fairvolt("prepare", scenario_folder(tmp_path / "scenario", 600), "--out", folder.path).returncode == 0
    name = next(name for name, host in folder.placement().items() if host == 0)
    cluster.start_hosts()
    cluster.start_grid("record")
    cluster.ask("set-capacity", name, "--scale", 0.5)
    cluster.kill(cluster.grid, *cluster.hosts)
    shutil.rmtree(folder.data_path("grid", 0))
    cluster.start(tmp_path / "hosts.log", "host", folder.path, "--index", 0)
    cluster.start(tmp_path / "grid.log", "grid", folder.path, "--out", tmp_path / "record", "--give-up", 1, 2)
    first_tick = cluster.status(name)["tick"]
    until(lambda: (state := cluster.status(name))["tick"] > first_tick + 5 and state["why"] != "waiting")
    assert cluster.states(name) == [("enrolled", 0.5)]


@pytest.fixture
def released(tmp_path, cluster):
    for name in ("cluster", "record"):
        shutil.copytree(SAMPLES / name, tmp_path / name)
    share_one_key(cluster.folder)
    cluster.folder.addresses_path.write_text(loopback_addresses(3, 1).text())
    cluster.folder.split_key()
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
    assert released.status("cellar")["epoch"] == 1001 and released.status("cellar")["soc"] > 0.5
    assert released.record("record").scenario.devices.name[14:].tolist() == ["cellar", "hut"]
    released.start_grid("another")
    assert released.states(*names, "hut") == [*expected, ("enrolled", 1)]


def test_the_last_releases_data_is_not_run_without_the_record_that_has_its_installations(tmp_path, released):
    released.start_hosts()
    done = fairvolt("grid", released.folder.path, "--out", tmp_path / "another")
    assert (done.returncode, "has 3 installed device(s) that neither" in done.stderr) == (2, True)
    assert not list((tmp_path / "another" / "devices.parquet").iterdir())
    released.start_grid("record")
    assert released.states("barn", "shed", "cellar") == [("enrolled", 0.5), ("enrolled", 1), ("enrolled", 1)]
    assert released.status("cellar")["soc"] > 0.5


@pytest.fixture
def upgraded(released):
    released.data = released.folder.data_path("grid", 0)
    released.start_hosts()
    return released


def stop_grid(upgraded):
    upgraded.grid.terminate()
    upgraded.grid.wait(PATIENCE_S)


def ask_grid(upgraded, path, message=None):
    return plain_call(
        upgraded.folder.addresses().grids[0], token_of(upgraded.folder), INSTALL_PATH + path, message, PATIENCE_S
    )


def ids(record):
    return {join.name: join.id for join in recorded_joins(record)}


@pytest.mark.parametrize("fault", ["empty", "damaged"])
def test_installations_come_from_the_record_and_no_id_or_epoch_is_given_again(upgraded, fault, tmp_path):
    before = ids(tmp_path / "record")
    shutil.rmtree(upgraded.data) if fault == "empty" else os.truncate(upgraded.data / "inverters.npz", 100)
    upgraded.start_grid("record")
    upgraded.ask("enroll", "hut", *ROOF)
    assert upgraded.record("record").joins()[-1].id == 15
    assert ids(tmp_path / "record") == before | {"hut": 15}
    upgraded.start_grid("another")
    assert upgraded.states(*EARLIER_NAMES, "hut") == [*EARLIER_STATES, ("enrolled", 1)]
    assert all(upgraded.status(name)["epoch"] > 1 for name in upgraded.folder.placement())


@pytest.mark.parametrize("first_out", ["record", "another"])
def test_the_right_data_may_follow_a_first_start_without_it(upgraded, first_out, tmp_path):
    kept = upgraded.data.rename(tmp_path / "kept")
    upgraded.start_grid(first_out)
    assert upgraded.states("F01h0s") == EARLIER_STATES[:1]
    if first_out == "another":
        until(lambda: "with the --out it last had" in str(ask_grid(upgraded, "/barn")))
        assert (ask_grid(upgraded, "/barn")[0], ask_grid(upgraded, "", HUT)[0]) == (503, 503)
    stop_grid(upgraded)
    shutil.rmtree(upgraded.data)
    kept.rename(upgraded.data)
    upgraded.start_grid("record")
    until(lambda: upgraded.grid.poll() or len(logged(tmp_path / "grid.log", "started")) == 2)
    if upgraded.grid.poll() == 1:  # the hosts' ledger has begun without them
        upgraded.start_grid("record")
    upgraded.ask("enroll", "hut", *ROOF)
    assert upgraded.states(*EARLIER_NAMES) == EARLIER_STATES
    assert upgraded.status("cellar")["soc"] > 0.5
    assert [host.poll() for host in upgraded.hosts] == [None] * 3


def test_once_the_record_is_given_up_a_new_device_gets_no_id_that_a_host_has_a_record_of(upgraded, tmp_path):
    shutil.rmtree(upgraded.data)
    upgraded.start(tmp_path / "grid.log", "grid", upgraded.folder.path, "--out", tmp_path / "another", "--give-up", 0)
    upgraded.ask("enroll", "hut", *ROOF)
    assert until(lambda: ids(tmp_path / "another")) == {"hut": 15}
    assert ask_grid(upgraded, "/barn")[0] == 404


class InstallationDenied(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=InstallationDenied, reason="only the record that was not given knows of it")
def test_a_device_that_was_never_enrolled_is_not_denied_without_its_record(upgraded, tmp_path):
    shutil.copytree(record := tmp_path / "record", tmp_path / "older")
    with (record / "joins.jsonl").open("ab") as file:
        file.write(replace(recorded_joins(record)[0], id=15, name="idle").for_record() + b"\n")
    shutil.rmtree(upgraded.data)
    upgraded.start_grid("older")
    upgraded.ask("enroll", "hut", *ROOF)
    if ask_grid(upgraded, "/idle")[0] == 404:
        raise InstallationDenied


def test_a_backup_from_before_the_upgrade_catches_up_without_the_record(upgraded, tmp_path):
    backup = shutil.copytree(upgraded.data, tmp_path / "backup")
    upgraded.start_grid("record")
    upgraded.ask("enroll", "hut", *ROOF)
    stop_grid(upgraded)
    shutil.rmtree(upgraded.data)
    backup.rename(upgraded.data)
    upgraded.start_grid("another")
    until(lambda: upgraded.grid.poll() or len(logged(tmp_path / "grid.log", "started")) == 2)
    assert upgraded.grid.poll() is None
    assert upgraded.states(*EARLIER_NAMES, "hut") == [*EARLIER_STATES, ("enrolled", 1)]


def test_only_what_an_earlier_release_installed_is_ever_taken_from_a_record(released, tmp_path):
    record, name = tmp_path / "record", released.folder.plan()["cluster"]
    before = recorded_joins(record)
    note_joins(record, [replace(before[0], id=15, name="unacknowledged")])
    assert (len(recorded_joins(record)), earlier_joins(record, name, False)) == (4, before)
    assert earlier_joins(record, "another cluster", True) == []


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


def test_one_folder_serves_as_data_and_as_record_through_an_upgrade_and_a_restart(released, tmp_path):
    record = tmp_path / "record"
    shutil.copytree(released.folder.data_path("grid", 0), record, dirs_exist_ok=True)
    words = tmp_path / "grid.log", "grid", released.folder.path, "--out", record, "--data", record
    released.grid = released.start(*words, "--wait-s", 0)
    until(lambda: logged(tmp_path / "grid.log", "progress"))
    stop_grid(released)
    released.start_hosts()
    grid = released.start(*words)
    until(lambda: grid.poll() or len(logged(tmp_path / "grid.log", "started")) == 2)
    assert not logged(tmp_path / "grid.log", "store_damaged")
    assert released.states(*EARLIER_NAMES) == EARLIER_STATES


def test_a_cluster_that_is_prepared_anew_does_not_replace_the_only_copy_of_installations(released, tmp_path):
    record, anew = tmp_path / "record", tmp_path / "anew"
    assert "no change or installation" in fairvolt("prepare", released.folder.scenario_path, "--out", anew).stdout
    grid = released.start(tmp_path / "grid.log", "grid", anew, "--out", record)
    until(lambda: grid.poll() or logged(tmp_path / "grid.log", "ready"))
    assert grid.poll() == 2 and "unfinished run of another cluster" in (tmp_path / "grid.log").read_text()
    assert len(recorded_joins(record)) == 3


@pytest.mark.parametrize(
    ("is_changed", "is_finished", "is_kept"), [(True, False, True), (False, False, False), (True, True, False)]
)
def test_nor_an_unfinished_record_that_shows_a_change(is_changed, is_finished, is_kept, tmp_path):
    world = load_scenario("noon:12")
    events = [{"at_s": 0.5, "kind": "retire", "devices": [world.devices.name[0]]}] * is_changed
    scenario, record = scenario_folder(tmp_path / "scenario", 10, events, "noon:12"), tmp_path / "record"
    assert main(["simulate", str(scenario), "--out", str(record)]) in (0, 1)
    info = json.loads((record / "run.json").read_text()) | {"cluster": "earlier"}
    if not is_finished:
        del info["ticks"]
    (record / "run.json").write_text(json.dumps(info))
    assert _has_changes_of_an_unfinished_run(record) == is_kept


def test_a_grid_process_whose_recorder_is_killed_exits_to_be_started_again(tmp_path, cluster):
    scenario = scenario_folder(tmp_path / "scenario", 3000, name="noon:12")
    assert fairvolt("prepare", scenario, "--out", cluster.folder.path).returncode == 0
    grid = cluster.start(
        log := tmp_path / "grid.log", "grid", cluster.folder.path, "--out", tmp_path / "out", "--wait-s", 0
    )
    until(lambda: logged(log, "progress"))
    (recorder,) = until(lambda: {entry["pid"] for entry in read_log(log)} - {grid.pid})
    os.kill(recorder, signal.SIGKILL)
    assert grid.wait(PATIENCE_S) == 1 and logged(log, "must_restart")


def test_status_of_all_names_a_dead_hosts_installed_devices_or_says_that_it_cannot(tmp_path, cluster):
    folder = cluster.folder.path
    assert fairvolt("prepare", scenario_folder(tmp_path / "s", 600, name="noon:12"), "--out", folder).returncode == 0
    cluster.start_hosts()
    cluster.start_grid("record")
    cluster.ask("enroll", "barn", *ROOF)
    (host := cluster.hosts[cluster.status("barn")["host"]]).kill()
    host.wait()
    done = fairvolt("status", "--all", "--cluster", folder)
    assert done.returncode == 3 and "barn: no answer" in done.stdout and "lists them" not in done.stderr
    cluster.kill(cluster.grid, *cluster.hosts)
    done = fairvolt("status", "--all", "--cluster", folder)
    assert done.returncode == 3 and "Installed devices may be missing" in done.stderr
