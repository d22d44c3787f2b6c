"""Real hosts follow a switch's radio and an operator, and keep that through a kill."""

import json
import signal
import time

from rigs.grids.switched_grids import transfer, two_feeders
from rigs.processes import real_cluster
from rigs.processes.real_cluster import fairvolt, until

from fairvolt.cluster.prepare import prepare
from fairvolt.operator.client import Client
from fairvolt.record.read import Record
from fairvolt.web.events import events_for_page


def test_hosts_follow_reports_and_an_operator_through_a_kill(tmp_path):
    scenario = two_feeders(*transfer(1, stuck=True), duration_s=600)
    folder = prepare(scenario, tmp_path / "cluster", "corridor", hosts=2)
    client, log = Client(folder), tmp_path / "log"

    def all_hold(*moved):
        return all(state.get("moved_switches") == [*moved] for state in client.all_statuses(0).values())

    def switch(*words):
        return fairvolt("switch", *words, "--cluster", folder.path)

    with real_cluster.started() as start:
        start(log, "grid", folder.path, "--out", tmp_path / "out")
        hosts = [start(log, "host", folder.path, "--index", index) for index in range(2)]
        until(lambda: all_hold("S1", "tie"))
        told = switch("tie", "open", "--device", scenario.devices.name[0], "--json")
        assert (told.returncode, json.loads(told.stdout)["device"]) == (0, scenario.devices.name[0])
        until(lambda: all_hold("S1"))
        for host in hosts:
            host.kill()
            host.wait()
        assert switch("S1", "close", "--timeout", 0).returncode == 3
        for index in range(2):
            start(log, "host", folder.path, "--index", index)
        until(lambda: all_hold("S1"))
        assert switch("S1", "close").returncode == 0
        until(all_hold)
        record = Record(tmp_path / "out")
        assert events_for_page(record.regions(), [record.scenario.events])[-1]["text"].endswith("switch S1 is closed")
        unknown = switch("S9", "open")
        assert (unknown.returncode, unknown.stdout) == (1, "S9: refused: no switch 'S9' concerns any controller\n")
        for message in ({"switch": "S1", "state": "ajar"}, {"switch": 1, "state": "open"}, {"state": ["open"]}):
            assert client.tell(0, "/v1/switches", message)["status"] == "refused"


def test_a_state_needs_three_disks_and_a_host_that_wakes_brings_no_earlier_one_back(tmp_path):
    scenario = two_feeders(duration_s=600)
    folder = prepare(scenario, tmp_path / "cluster", "corridor", hosts=4)
    client, log = Client(folder), tmp_path / "log"
    elsewhere = next(name for name, host in folder.placement().items() if host == 3)

    def all_hold(*moved):
        return all(state.get("moved_switches") == [*moved] for state in client.all_statuses(0).values())

    def switch(*words):
        return fairvolt("switch", "tie", *words, "--cluster", folder.path).returncode

    with real_cluster.started() as start:
        start(log, "grid", folder.path, "--out", tmp_path / "out")
        hosts = [start(log, "host", folder.path, "--index", index) for index in range(4)]
        until(all_hold)
        assert switch("close", "--device", "nobody") == 1
        hosts[0].send_signal(signal.SIGSTOP)
        assert switch("close") == 0
        client.call_host(elsewhere, "/v1/switches", {"switch": "tie", "state": "open"})
        hosts[0].send_signal(signal.SIGCONT)
        time.sleep(2)
        until(all_hold)
        for host in hosts[:2]:
            host.kill()
        assert switch("close", "--timeout", 2) == 3
