"""Hosts and grid processes started one by one, as on separate machines."""

import json
import re
import shutil
import signal
import socket
import subprocess
import sys
import time

import numpy as np
import pytest
from rigs.processes.real_cluster import (
    PATIENCE_S,
    exit_without_breach,
    fairvolt,
    logged,
    metrics,
    metrics_page,
    scenario_folder,
    started,
    summary_of,
    until,
)

from fairvolt.audit.groups.hearing import host_links
from fairvolt.host.share import read_share
from fairvolt.record.read import Record
from fairvolt.signals import MEASUREMENT
from fairvolt.wire.addresses import grid_number, loopback_addresses
from fairvolt.wire.datagram import Datagram, Kind, Seal, from_bare
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.seals import Seals


@pytest.fixture
def start():
    with started() as starter:
        yield starter


def prepared(tmp_path, scenario, *options):
    done = fairvolt("prepare", scenario, "--out", tmp_path / "cluster", *options)
    assert done.returncode == 0, done.stderr
    return ClusterFolder(tmp_path / "cluster")


def status(folder, device):
    done = fairvolt("status", "--cluster", folder.path, "--json", device)
    return json.loads(done.stdout)


@pytest.mark.real_time
def test_separate_folders_and_two_grid_processes_make_one_record(tmp_path, start):
    def events(names):
        return [{"at_s": 1, "kind": "retire", "devices": [names[0], names[-1]]}]

    free = loopback_addresses(3, 2)
    options = [f"--host=localhost:{port}" for _, port in free.hosts] + [
        f"--grid=localhost:{port}" for _, port in free.grids
    ]
    folder = prepared(tmp_path, scenario_folder(tmp_path / "scenario", 15, events, "cloud:3500"), *options)
    grids = [
        start(
            tmp_path / f"grid{n}.log", "grid", folder.path, "--index", n, "--out", tmp_path / f"out{n}", "--wait-s", 600
        )
        for n in range(2)
    ]
    for n in range(3):
        machine = tmp_path / f"machine{n}"
        (machine / "shares").mkdir(parents=True)
        (machine / "credentials").mkdir()
        for name in ("cluster.json", "addresses.txt", "authority.pem", f"credentials/host-{n}", f"shares/host-{n}.npz"):
            shutil.copy(folder.path / name, machine / name)
        start(tmp_path / f"host{n}.log", "host", machine, "--index", n)
    assert [grid.wait(PATIENCE_S) for grid in grids] == [0, 0]
    for name in ("devices.parquet", "signals"):
        shutil.copytree(tmp_path / "out1" / name, tmp_path / "out0" / name, dirs_exist_ok=True)
    done, summary = fairvolt("check", tmp_path / "out0"), summary_of(tmp_path / "out0")
    assert done.returncode == exit_without_breach(tmp_path / "out0"), done.stdout + done.stderr
    assert summary["promises"]["safety"]["kept"] and summary["promises"]["durability"]["kept"]
    assert summary["requests"]["acknowledged"] == 2

    # Only a busy machine may have made it late: not the processes' own work, nor the merging of the record.
    ends = [logged(tmp_path / f"grid{n}.log", "finished")[0] for n in range(2)]
    assert max(end["cpu_s"] for end in ends) < 15 / 2
    assert max(metrics(address)["busiest_second_cpu_seconds"] for address in free.hosts) < 0.5
    in_time = sum(end["commands"] - end["late_commands"] for end in ends) / (3500 * 150)
    assert summary["real_time"]["kept"] or in_time < 0.98 or max(end["worst_lag_ms"] for end in ends) > 2000


def test_the_merged_record_shows_a_lost_host_and_no_cut_for_a_rule_that_never_talks(tmp_path, start):
    scenario = scenario_folder(tmp_path / "scenario", 600, name="cloud:5700")
    folder = prepared(tmp_path, scenario, "--hosts", 20, "--grids", 2, "--control", "none")
    lost = next(n for n in range(19, 0, -1) if read_share(folder.share_path(n)).grids == [1])
    hosts = [start(tmp_path / f"host{n}.log", "host", folder.path, "--index", n) for n in range(20)]
    grids = [
        start(tmp_path / "grid.log", "grid", folder.path, "--index", n, "--out", tmp_path / f"out{n}", "--wait-s", 600)
        for n in range(2)
    ]
    until(lambda: any(entry["tick"] > 50 for entry in logged(tmp_path / "grid.log", "progress")))
    hosts[lost].kill()
    until(lambda: host_links(Record(tmp_path / "out1").hearing()))
    for grid in grids:
        grid.terminate()
        grid.wait(PATIENCE_S)
    for name in ("devices.parquet", "signals"):
        shutil.copytree(tmp_path / "out1" / name, tmp_path / "out0" / name, dirs_exist_ok=True)
    links = host_links(Record(tmp_path / "out0").hearing())
    assert {(link.sender, link.up) for link in links} == {(lost, False)}
    assert {*host_links(Record(tmp_path / "out1").hearing())} <= {*links}


@pytest.fixture
def hosts():
    return []


@pytest.fixture
def cluster(tmp_path, start, hosts):
    folder = prepared(tmp_path, scenario_folder(tmp_path / "scenario", 600))
    hosts += [start(tmp_path / f"host{n}.log", "host", folder.path, "--index", n) for n in range(3)]
    grid = start(tmp_path / "grid.log", "grid", folder.path, "--out", tmp_path / "out", "--wait-s", 600)
    until(lambda: all(logged(tmp_path / f"host{n}.log", "stepping") for n in range(3)))
    return folder, grid


def test_a_new_device_and_a_change_outlive_the_grid_process(tmp_path, start, cluster):
    folder, grid = cluster
    scenario = Record(tmp_path / "out").scenario
    old, bus = scenario.devices.name[0], scenario.buses.name[scenario.devices.bus[5]]
    ratings = ["--bus", bus, "--kind", "solar", "--kva", 5, "--kw", 4, "--ramp-kw-s", 2]
    for words in (["enroll", "new", *ratings], ["set-capacity", old, "--scale", 0.5]):
        done = fairvolt(*words, "--cluster", folder.path)
        assert done.returncode == 0, done.stdout + done.stderr
    before = [status(folder, name) for name in (old, "new")]
    grid.kill()
    until(lambda: all(logged(tmp_path / f"host{n}.log", "waiting_for_grid") for n in range(3)))

    assert status(folder, old).keys() == {"device", "host", "tick", "state"}
    assert status(folder, old)["state"] == "unmeasured"

    grid = start(tmp_path / "grid.log", "grid", folder.path, "--out", tmp_path / "out")
    until(lambda: all(len(logged(tmp_path / f"host{n}.log", "stepping")) > 1 for n in range(3)))
    seconds = len(logged(tmp_path / "grid.log", "progress"))
    until(lambda: len(logged(tmp_path / "grid.log", "progress")) > seconds + 3)
    grid.send_signal(signal.SIGTERM)
    assert grid.wait(PATIENCE_S) == 3
    record = Record(tmp_path / "out")
    *_, last = record.blocks(record.regions()[0])
    assert last.version[-1, [0, -1]].tolist() == [state["version"] for state in before]
    assert (last.scale[-1, 0], last.enrolled[-1, -1]) == (0.5, True)
    assert (last.epoch[-1] == 1).all()
    assert "started again" in record.info["notes"][0]


def test_the_record_shows_how_late_a_stalled_grid_process_began_its_ticks(tmp_path, cluster):
    _, grid = cluster
    grid.send_signal(signal.SIGSTOP)
    time.sleep(1)
    grid.send_signal(signal.SIGCONT)
    seconds = len(logged(tmp_path / "grid.log", "progress"))
    until(lambda: len(logged(tmp_path / "grid.log", "progress")) > seconds + 1)
    grid.terminate()
    grid.wait(PATIENCE_S)
    record = Record(tmp_path / "out")
    worst_s = max(block.lag_s.max() for block in record.blocks(record.regions()[0]))
    assert worst_s > 0.8
    assert worst_s == pytest.approx(logged(tmp_path / "grid.log", "stopped")[-1]["worst_lag_ms"] / 1000, abs=1e-3)


def test_a_flood_of_garbage_and_forgeries_changes_no_command(tmp_path, cluster):
    folder, grid = cluster
    address = folder.addresses().hosts[0]
    lie = np.zeros(20, MEASUREMENT)
    lie["device"], lie["v_pu"], lie["tick"] = np.arange(20), 0.5, 10**6
    datagram = Datagram(Kind.MEASUREMENTS, grid_number(0), 0, 1, 10**6, 20, 1, lie.tobytes())
    with folder.keyring("grid", 0) as grids_keys, folder.keyring("host", 0) as hosts_keys:
        grids_seal, hosts_seal = Seals(grid_number(0), grids_keys), Seals(0, hosts_keys)
    grids_seal.meet(from_bare(hosts_seal.introduction(grid_number(0), 0)), 0)
    junk = [
        b"",
        np.random.default_rng(1).bytes(1400),
        *Seal(bytes(32)).close(datagram),
        *grids_seal.of(0).close(datagram),
    ]
    first_tick = metrics(address)["tick"]
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:

        def flooded_for_three_seconds():
            for data in junk * 2000:
                stranger.sendto(data, address)
            return metrics(address)["tick"] > first_tick + 30

        until(flooded_for_three_seconds)
    counted = metrics(address)
    assert all(counted[f'datagrams_dropped_total{{reason="{why}"}}'] for why in ("malformed", "forged", "replayed"))
    assert counted["tick"] < 10**6
    grid.terminate()
    grid.wait(PATIENCE_S)
    record = Record(tmp_path / "out")
    assert not any(block.cmd_kvar.any() or block.cmd_kw.any() for block in record.blocks(record.regions()[0]))


def test_a_successor_at_a_new_port_outlasts_its_twin_and_a_restart_of_the_grid(tmp_path, start, cluster, hosts):
    folder, grid = cluster
    addresses, log = folder.addresses(), tmp_path / "successor.log"
    addresses.hosts[0] = loopback_addresses(1, 0).hosts[0]
    (tmp_path / "moved.txt").write_text(addresses.text())
    hosts[0].send_signal(signal.SIGSTOP)
    options = "--addresses", tmp_path / "moved.txt", "--data", tmp_path / "new-disk", "--direct"
    start(log, "host", folder.path, "--index", 0, *options)
    until(lambda: logged(log, "stepping") and metrics(addresses.hosts[0])["members"] == 20)
    hosts[0].send_signal(signal.SIGCONT)
    assert hosts[0].wait(PATIENCE_S) == 3
    grid.kill()
    until(lambda: logged(log, "waiting_for_grid"))
    start(tmp_path / "grid.log", "grid", folder.path, "--out", tmp_path / "out", "--wait-s", 600)
    until(lambda: len(logged(log, "stepping")) > 1)


def test_every_metric_has_a_meaning_and_only_counts_are_counters(cluster):
    page = metrics_page(cluster[0].addresses().hosts[0])
    types = dict(re.findall(r"# HELP fairvolt_(\w+) \S.*\n# TYPE fairvolt_\1 (\w+)", page))
    assert {re.sub(r"_(bucket|sum|count)$", "", name) for name in re.findall(r"(?m)^fairvolt_(\w+)", page)} == {*types}
    counts = {name for name in types if name.endswith("_total")}
    for name in ("disk_writes", "disk_failed_writes", "malformed_mail"):
        assert (types[name], types[f"{name}_total"]) == ("untyped", "counter")
    assert counts == {name for name, kind in types.items() if kind == "counter"}


def test_a_damaged_store_is_told_of_in_the_json_log(tmp_path, start):
    folder = prepared(tmp_path, scenario_folder(tmp_path / "scenario", 600))
    (folder.claim_data("host", 0, None) / "records.sqlite").write_bytes(b"SQLite format 3\0" * 100)
    start(tmp_path / "host.log", "host", folder.path, "--index", 0)
    until(lambda: logged(tmp_path / "host.log", "ready"))
    damaged, _ = map(json.loads, (tmp_path / "host.log").read_text().splitlines())
    assert (damaged["event"], damaged["level"], damaged["host"]) == ("store_damaged", "error", 0)


def test_a_second_copy_of_a_host_is_refused(cluster):
    done = fairvolt("host", cluster[0].path, "--index", 0)
    assert (done.returncode, "cannot listen" in done.stderr) == (2, True)


def test_a_host_imports_nothing_heavy():
    heavy = {"pyarrow", "pandas", *(f"scipy.{part}" for part in ("linalg", "sparse", "special", "spatial", "optimize"))}
    code = f"import sys, fairvolt.host.process; print(*{heavy} & set(sys.modules))"
    assert subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout == "\n"
