"""Metrics tell of homes, so from afar they need TLS and a token. No machine learns that token."""

import re
import resource
from contextlib import closing
from email.message import Message

import pytest
from rigs.processes.credentials import AUTHORITY, keyring_of
from rigs.processes.real_cluster import metrics, scenario_folder, started, until

from fairvolt.cli import main
from fairvolt.host.api_server import JsonServer
from fairvolt.keys.badge import Right
from fairvolt.serving import HttpRequest
from fairvolt.wire.folder import ClusterFolder

READER = AUTHORITY.token("reader", Right.READ, 1).text()


@pytest.mark.parametrize(
    ("source", "is_secure", "token", "code"),
    [
        ("127.0.0.1", False, "", 200),
        ("192.0.2.1", False, "", 403),
        ("192.0.2.1", False, READER, 403),
        ("192.0.2.1", True, "", 401),
        ("192.0.2.1", True, READER, 200),
    ],
    ids=lambda value: str(value)[:9],
)
def test_only_loopback_gets_metrics_without_tls_and_a_token(source, is_secure, token, code):
    (headers := Message())["Authorization"] = f"Bearer {token}"
    with closing(JsonServer(("127.0.0.1", 0), keyring_of(0), None, {"/metrics": lambda: "a home"})) as server:
        response = server.respond(HttpRequest("/metrics", headers, None, "", source, is_secure))
    assert response.code == code and (response.body == b"a home") == (code == 200)


def test_what_prometheus_sends_a_machine_only_reads_and_only_there(machines, tmp_path):
    assert machines.do("rotate-keys") == machines.do("alerts", "--out", tmp_path / "monitoring") == 0
    config = tmp_path / "monitoring" / "prometheus.yml"
    secrets = re.findall(r'credentials: "(.*)"', config.read_text())
    assert [machines.taking(secret) for secret in secrets] == [[machine.name] for machine in machines.all]
    assert not machines.taking(secrets[0], {}) and config.stat().st_mode & 0o777 == 0o600


def test_a_stand_in_for_a_token_needs_no_operators_key_and_serves_at_one_machine(machines, capsys):
    (machines.folder.path / "operator-key").unlink()
    capsys.readouterr()
    assert machines.do("token", "operator", "--at", "host-2") == 0
    assert machines.taking(capsys.readouterr().out.strip(), {}) == ["host-2"]


def test_a_grid_process_shows_that_its_disk_fails(tmp_path):
    scenario, folder = scenario_folder(tmp_path / "scenario", 3000), ClusterFolder(tmp_path / "cluster")
    assert main(["prepare", str(scenario), "--out", str(folder.path), "--hosts", "1"]) == 0
    with started() as start:
        start(tmp_path / "host.log", "host", folder.path, "--index", 0)
        grid = start(tmp_path / "grid.log", "grid", folder.path, "--out", tmp_path / "record")
        until(lambda: main(["status", "--all", "--cluster", str(folder.path)]) == 0)
        (address,) = folder.addresses().grids
        assert metrics(address)["disk_failed_writes_total"] == 0
        resource.prlimit(grid.pid, resource.RLIMIT_FSIZE, (0, 0))
        until(lambda: metrics(address)["disk_failed_writes_total"])
