"""Real grid processes that fall behind each other, die alone, fill their disk, or outlive a move or a reseed."""

import json
import os
import resource
import shutil
import signal
import subprocess
import sys
from contextlib import suppress

import pytest
from rigs.drills.hosts import Drill, village
from rigs.processes.credentials import plain_call, token_of
from rigs.processes.real_cluster import PATIENCE_S, fairvolt, logged, scenario_folder, started, until

from fairvolt.grid import nameplates
from fairvolt.grid.simulator import Grid
from fairvolt.operator.client import Client
from fairvolt.record.read import Record
from fairvolt.wire.addresses import Addresses, address_text, loopback_addresses
from fairvolt.wire.folder import ClusterFolder

TWO_REGIONS = "cloud:3500"


class Cluster:
    def __init__(self, path, start):
        self.path, self.folder, self.out, self._start = path, ClusterFolder(path / "cluster"), path / "out", start

    def prepare(self, *options, duration_s=3000, events=(), name="noon:12"):
        scenario = scenario_folder(self.path / "scenario", duration_s, events, name)
        assert fairvolt("prepare", scenario, "--out", self.folder.path, "--control", "none", *options).returncode == 0
        self.hosts = [self.start_host(number) for number in range(self.folder.plan()["hosts"])]
        self.names = list(self.folder.placement())

    def start_host(self, number, *options):
        return self._start(self.path / f"host-{number}.log", "host", self.folder.path, "--index", number, *options)

    def start_grid(self, number=0, *options):
        words = "grid", self.folder.path, "--index", number, "--out", self.out, "--wait-s", 600, *options
        return self._start(self.path / f"grid-{number}.log", *words)

    def logged(self, event, grid=0):
        return logged(self.path / f"grid-{grid}.log", event)

    def await_tick(self, tick, grid=0):
        until(lambda: any(entry["tick"] >= tick for entry in self.logged("progress", grid)))

    def stop_grid(self, process, number=0):
        recorders = len(self.logged("stopped", number))
        process.kill()
        until(lambda: len(self.logged("stopped", number)) > recorders)

    def status(self, name, client=None):
        return until(lambda: "version" in (state := (client or Client(self.folder)).status(name)) and state)

    def recorder(self, grid=0):
        return next(entry["pid"] for entry in self.logged("ready", grid) if "recorder" in entry)

    def stop_host(self, number):
        self.hosts[number].kill()
        self.hosts[number].wait()

    def skip_to(self, tick):
        """As if grid process 0, which is down, had run that long."""
        path = self.folder.data_path("grid", 0) / "inverters.npz"
        nameplates.save(path, nameplates.load(path)._replace(tick=tick))

    def settle(self, request):
        return until(lambda: (answer := Client(self.folder).attempt(request))["status"] != "retry" and answer)

    def answers(self):
        return [line["status"] for line in Record(self.out).requests() if line["status"] not in ("sent", "retry")]


@pytest.fixture
def cluster(tmp_path):
    with started() as start:
        yield Cluster(tmp_path, start)


def test_the_grid_process_that_is_ahead_does_not_wait_for_the_others_beat_to_reach_it(cluster):
    cluster.prepare("--hosts", 3, "--grids", 2, name=TWO_REGIONS)
    for number, grid in enumerate([cluster.start_grid(0), cluster.start_grid(1)]):
        cluster.await_tick(20, number)
        cluster.stop_grid(grid, number)
    cluster.skip_to(20_000)
    cluster.start_grid(1, "--wait-s", 1)
    until(lambda: len(cluster.logged("started", 1)) == 2)
    cluster.start_grid(0)
    cluster.await_tick(20_030)


@pytest.mark.parametrize("with_its_recorder", [False, True])
def test_the_record_can_be_read_if_one_of_two_grid_processes_dies(with_its_recorder, cluster):
    cluster.prepare("--hosts", 3, "--grids", 2, name=TWO_REGIONS, duration_s=12)
    survivor, victim = cluster.start_grid(0), cluster.start_grid(1)
    cluster.await_tick(10, 1)
    if with_its_recorder:
        os.kill(cluster.recorder(1), signal.SIGKILL)
    victim.kill()
    assert survivor.wait(PATIENCE_S) == 0
    assert not Record(cluster.out).info["complete"]
    for complete in (False, True):  # the latter is what a merge by copying leaves
        (cluster.out / "run.json").write_text(json.dumps(Record(cluster.out).info | {"complete": complete}))
        done = fairvolt("check", cluster.out)
        assert done.returncode == 2 and "ends early" in done.stdout, done.stderr


def test_control_and_the_scenarios_operator_go_on_when_the_records_disk_is_full(cluster):
    cluster.prepare(events=lambda names: [{"at_s": 18, "kind": "retire", "devices": names[:1]}])
    grid = cluster.start_grid()
    cluster.await_tick(120)
    until(lambda: list((cluster.out / "signals").iterdir()))
    resource.prlimit(cluster.recorder(), resource.RLIMIT_FSIZE, (0, 0))
    until(lambda: grid.poll() is not None or Client(cluster.folder).status(cluster.names[0]).get("state") == "retired")
    assert grid.poll() is None
    grid.terminate()
    assert grid.wait(PATIENCE_S) == 3
    done = fairvolt("check", cluster.out)
    assert done.returncode == 2 and "ends early" in done.stdout, done.stderr


def test_a_full_disk_leaves_no_half_line_for_the_next_start_to_append_to(tmp_path):
    script = """import pathlib, resource, sys
from fairvolt.files import append_lines
resource.setrlimit(resource.RLIMIT_FSIZE, (15, 15))
for number in range(2):
    append_lines(pathlib.Path(sys.argv[1]), [{"n": number}])"""
    done = subprocess.run([sys.executable, "-B", "-c", script, tmp_path / "log"], capture_output=True, text=True)
    assert "OSError" in done.stderr and (tmp_path / "log").read_text() == '{"n": 0}\n'


def test_run_stops_then_since_it_has_nothing_to_audit(tmp_path):
    scenario = scenario_folder(tmp_path / "scenario", 3000, name="noon:12")
    log = tmp_path / "out/cluster/logs/grid-0.jsonl"
    with started() as start:
        run = start(tmp_path / "run.log", "run", scenario, "--out", tmp_path / "out", "--no-dashboard")
        until(lambda: logged(log, "progress"))
        (recorder,) = (entry["pid"] for entry in logged(log, "ready") if "recorder" in entry)
        resource.prlimit(recorder, resource.RLIMIT_FSIZE, (0, 0))
        assert run.wait(PATIENCE_S) == 3
    assert "record failed" in (tmp_path / "run.log").read_text()


def reseed(cluster, *later_events):
    """The scenario halves a device and an operator halves it again. Its only host then loses its disk."""
    halving = {"at_s": 0.5, "kind": "capacity", "scale": 0.5}
    cluster.prepare("--hosts", 1, events=lambda names: [e | {"devices": names[:1]} for e in (halving, *later_events)])
    grid, first = cluster.start_grid(), {"id": "first", "device": cluster.names[0], "kind": "capacity", "scale": 0.5}
    cluster.await_tick(20)
    until(cluster.answers)
    assert cluster.settle(first | {"seen_version": 0})["new_scale"] == 0.25
    cluster.stop_host(0)
    shutil.rmtree(cluster.folder.data_path("host", 0))
    cluster.hosts[0] = cluster.start_host(0)
    assert cluster.settle(first | {"id": "again", "scale": 0.25, "reseed": True})["new_scale"] == 0.25
    assert cluster.settle(first | {"seen_version": 0})["status"] == "refused"
    return grid


@pytest.mark.parametrize("losing_data", [False, True])
def test_a_restart_does_not_play_the_scenarios_requests_on_a_reseeded_device_again(losing_data, cluster):
    cluster.stop_grid(reseed(cluster))
    if losing_data:  # it begins at tick 0, before its host is back
        cluster.stop_host(0)
        shutil.rmtree(cluster.folder.data_path("grid", 0))
        cluster.out = cluster.path / "new out"
    cluster.start_grid(0, "--wait-s", 1)
    until(lambda: len(cluster.logged("started")) == 2)
    if losing_data:
        cluster.start_host(0)
    until(lambda: len(cluster.answers()) == 2 - losing_data)
    assert cluster.status(cluster.names[0])["scale"] == 0.25


def test_its_later_requests_are_taken(cluster):
    cluster.stop_grid(reseed(cluster, {"at_s": 2003, "kind": "retire"}))
    cluster.skip_to(20_000)
    cluster.start_grid()
    until(lambda: len(cluster.answers()) == 3)
    assert cluster.status(cluster.names[0])["state"] == "retired"


def test_redirects_and_the_scenarios_operator_follow_a_host_and_a_grid_process_that_have_moved(cluster):
    cluster.prepare(events=lambda names: [{"at_s": 5, "kind": "retire", "devices": names[:1]}])
    name, old, new = cluster.names[0], cluster.folder.addresses(), loopback_addresses(1, 1)
    host = cluster.folder.placement()[name]
    cluster.stop_host(host)
    hosts = [*old.hosts[:host], *new.hosts, *old.hosts[host + 1 :]]
    for role, own in (("host", Addresses(hosts, old.grids)), ("grid", Addresses(old.hosts, new.grids))):
        (cluster.path / f"{role}.txt").write_text(own.text())
    cluster.start_host(host, "--addresses", cluster.path / "host.txt")
    cluster.start_grid(0, "--addresses", cluster.path / "grid.txt")

    def ask_another(device):
        return plain_call(old.hosts[host - 1], token_of(cluster.folder), f"/v1/devices/{device}", None, 10)

    until(lambda: address_text(new.hosts[0]) in ask_another(name)[1].get("host", ""))
    until(lambda: ask_another("nobody")[0] == 404)
    assert until(cluster.answers) == ["acknowledged"]


def test_a_replaced_grid_process_that_wakes_beside_its_successor_exits(cluster):
    cluster.prepare()
    old = cluster.start_grid()
    cluster.await_tick(10)
    old.send_signal(signal.SIGSTOP)
    (own := cluster.path / "own.txt").write_text(
        Addresses(cluster.folder.addresses().hosts, loopback_addresses(1, 1).grids).text()
    )
    cluster.out = cluster.path / "new out"
    new = cluster.start_grid(0, "--addresses", own, "--data", cluster.path / "new data")
    until(lambda: len(cluster.logged("started")) == 2)
    old.send_signal(signal.SIGCONT)
    assert old.wait(PATIENCE_S) == 3
    tick = cluster.status(cluster.names[0])["tick"]
    until(lambda: cluster.status(cluster.names[0])["tick"] > tick + 30)
    assert new.poll() is None


@pytest.mark.parametrize("hosts", [2, 3])
def test_so_does_a_whole_machine_with_the_grid_process_and_the_first_host(hosts, cluster):
    cluster.prepare("--hosts", hosts, "--control", "corridor")  # its frames keep the new host in its place
    old = [cluster.start_grid(), cluster.hosts[0]]
    cluster.await_tick(20)
    for process in old:
        process.send_signal(signal.SIGSTOP)
    moved = loopback_addresses(1, 1)
    (own := cluster.path / "own.txt").write_text(
        Addresses(moved.hosts + cluster.folder.addresses().hosts[1:], moved.grids).text()
    )
    cluster.out = cluster.path / "new out"
    new = [
        cluster.start_grid(0, "--addresses", own, "--data", cluster.path / "new grid"),
        cluster.start_host(0, "--addresses", own, "--data", cluster.path / "new host"),
    ]
    cluster.await_tick(cluster.logged("progress")[-1]["tick"] + 40)
    for process in old:
        process.send_signal(signal.SIGCONT)
    assert [process.wait(PATIENCE_S) for process in old] == [3, 3]
    cluster.await_tick(cluster.logged("progress")[-1]["tick"] + 60)
    assert [process.poll() for process in new] == [None, None]


def test_a_replaced_host_that_wakes_while_no_grid_process_runs_exits_and_its_successor_stays(cluster):
    cluster.prepare()
    grid, old = cluster.start_grid(), cluster.hosts[0]
    cluster.await_tick(20)
    old.send_signal(signal.SIGSTOP)
    cluster.await_tick(cluster.logged("progress")[-1]["tick"] + 40)
    cluster.stop_grid(grid)
    addresses = cluster.folder.addresses()
    moved = Addresses(loopback_addresses(1, 1).hosts + addresses.hosts[1:], addresses.grids)
    (own := cluster.path / "own.txt").write_text(moved.text())
    new = cluster.start_host(0, "--addresses", own, "--data", cluster.path / "new host")
    until(lambda: logged(cluster.path / "host-1.log", "peer_moved"))
    old.send_signal(signal.SIGCONT)
    for _ in range(PATIENCE_S // 6):  # idle twins race for their peers, and a new start always wins
        with suppress(subprocess.TimeoutExpired):
            old.wait(6)
        assert new.poll() is None
        if old.returncode is not None:
            break
        new.kill()
        new.wait()
        new = cluster.start_host(0, "--addresses", own, "--data", cluster.path / "new host")
    assert old.returncode == 3


def test_no_command_outlasts_a_skip():
    grid = Grid(village(12), lambda _: None)
    grid.step()
    grid._terminals.held.set_point[1] = 2.0
    grid.skip_to(70)
    assert not grid.step()["cmd_kvar"].any()


class Refused(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=Refused, reason="an earlier start may have sent it before the reseed")
def test_an_event_that_is_held_up_is_taken_by_a_reseeded_device(cluster):
    cluster.stop_grid(reseed(cluster, {"at_s": 2003, "kind": "retire"}))
    cluster.skip_to(20_000)
    cluster.stop_host(0)
    cluster.start_grid(0, "--wait-s", 1)
    cluster.await_tick(20_100)
    cluster.start_host(0)
    until(lambda: len(cluster.answers()) == 3)
    if cluster.answers()[-1] == "refused":
        raise Refused
    assert cluster.status(cluster.names[0])["state"] == "retired"


def test_a_grid_process_that_first_starts_far_behind_the_others_beat_has_readings(cluster):
    cluster.prepare("--hosts", 3, "--grids", 2, name=TWO_REGIONS)
    grid = cluster.start_grid(0, "--wait-s", 1)
    cluster.await_tick(20)
    cluster.stop_grid(grid)
    cluster.skip_to(20_000)
    cluster.start_grid(0, "--wait-s", 1)
    cluster.await_tick(20_010)
    cluster.start_grid(1)
    cluster.await_tick(200, 1)
    assert cluster.logged("progress", 1)[-1]["tick"] >= 20_000
    assert cluster.status(cluster.names[-1])["state"] == "enrolled"


def test_a_grid_process_that_restarts_far_behind_the_others_beat_joins_it(cluster):
    cluster.prepare("--hosts", 3, "--grids", 2, name=TWO_REGIONS)
    for number in range(2):
        grid = cluster.start_grid(number, "--wait-s", 1)
        cluster.await_tick(20, number)
        cluster.stop_grid(grid, number)
    cluster.skip_to(20_000)
    cluster.start_grid(0, "--wait-s", 1)
    cluster.await_tick(20_010)
    cluster.start_grid(1)
    done = fairvolt("retire", cluster.names[-1], "--cluster", cluster.folder.path, "--timeout", PATIENCE_S - 20)
    assert done.returncode == 0, done.stdout
    assert cluster.status(cluster.names[-1])["state"] == "retired"


def test_an_answer_waits_for_its_witnesses_although_its_grid_process_lags():
    drill = Drill(village(12))
    drill.run(5)
    answer, node = drill.ask(3, "retire"), drill.serving[drill.host_of[3]].node
    node._answers, node.is_noted = [answer := answer._replace(tick=0)], lambda _: False
    assert node.answers() == []
    node.is_noted = lambda _: True
    assert node.answers() == [answer]


def test_a_list_that_may_lack_installed_devices_says_so(cluster):
    cluster.prepare()
    words = "status", "--all", "--cluster", cluster.folder.path, "--timeout", 60
    done = fairvolt(*words)
    assert (done.returncode, len(done.stdout.splitlines())) == (3, 12) and "may be missing" in done.stderr
    cluster.start_grid()
    until(lambda: fairvolt(*words).returncode == 0)
