"""Real hosts, each with only its own files, through rotations and a revocation."""

import json
import shutil
import signal
import subprocess

import pytest
from rigs.processes.credentials import plain_call, token_of
from rigs.processes.real_cluster import logged, metrics, scenario_folder, started, until

from fairvolt.cli import main
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import Right, person
from fairvolt.keys.credential_file import read_credential
from fairvolt.keys.revocations import Revocations
from fairvolt.wire.addresses import address_text
from fairvolt.wire.folder import ClusterFolder

HOSTS = 5


class Fleet:
    def __init__(self, tmp_path, start, capsys):
        self.path, self._start, self._capsys, self.hosts = tmp_path, start, capsys, {}
        scenario, self.folder = scenario_folder(tmp_path / "scenario", 3000), ClusterFolder(tmp_path / "cluster")
        assert main(["prepare", str(scenario), "--out", str(self.folder.path), "--hosts", str(HOSTS)]) == 0
        self.addresses = self.folder.addresses().hosts
        for host in range(HOSTS):
            self.equip(host)
            self.start(host)
        self.grid = start(
            tmp_path / "grid.log", "grid", self.folder.path, "--out", tmp_path / "record", "--wait-s", 600
        )
        until(lambda: all(self.serves(host) for host in range(HOSTS)))

    def equip(self, host):
        own = f"shares/host-{host}.npz", f"credentials/host-{host}"
        for name in ("cluster.json", "addresses.txt", "placement.json", "authority.pem", "operator-key.pub", *own):
            (there := self.machine(host) / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(self.folder.path / name, there)

    def machine(self, host):
        return self.path / f"machine-{host}"

    def log(self, host):
        return self.path / f"host-{host}.log"

    def start(self, host, *options):
        self.hosts[host] = self._start(self.log(host), "host", self.machine(host), "--index", host, *options)

    def kill(self, host):
        self.hosts[host].kill()
        self.hosts[host].wait()

    def says(self, *words):
        self._capsys.readouterr()
        return main([*map(str, words), "--cluster", str(self.folder.path)]), self._capsys.readouterr().out

    def device(self, host):
        return next(name for name, at in self.folder.placement().items() if at == host)

    def state(self, host):
        return json.loads(self.says("status", self.device(host), "--json")[1])

    def serves(self, host):
        return self.state(host).get("state") == "enrolled"

    def code_for(self, token, host):
        return plain_call(self.addresses[host], token, "/v1/devices/nobody-else", None, 30)[0]


@pytest.fixture
def fleet(tmp_path, capsys):
    with started() as start:
        yield Fleet(tmp_path, start, capsys)


def test_keys_rotate_under_control_and_reach_a_host_that_was_down(fleet):
    first_token, epochs = token_of(fleet.folder), [fleet.state(host)["epoch"] for host in range(4)]
    shutil.copytree(fleet.machine(0), backup := fleet.path / "backup")
    fleet.kill(4)
    code, said = fleet.says("rotate-keys")
    assert code == 3 and "acknowledged" in said and "keep their earlier keys: host-4\n" in said
    assert [fleet.code_for(first_token, host) for host in range(4)] == [401] * 4
    assert fleet.says("set-capacity", fleet.device(0), "--scale", 0.5)[0] == 0
    assert [fleet.state(host)["epoch"] for host in range(4)] == epochs

    shutil.rmtree(fleet.machine(4) / "data")
    fleet.start(4)
    until(lambda: fleet.serves(4))
    assert fleet.code_for(first_token, 4) == 401
    assert fleet.says("rotate-keys")[0] == 0 and fleet.says("keys")[0] == 0

    fleet.kill(1)
    shutil.rmtree(fleet.machine(1) / "data")
    fleet.start(1)
    until(lambda: fleet.serves(1))

    fleet.kill(0)
    shutil.rmtree(fleet.machine(0))
    shutil.copytree(backup, fleet.machine(0))
    fleet.start(0)
    until(lambda: logged(fleet.log(0), "credential_void"))
    assert not metrics(fleet.addresses[0])["grid_heard"]
    assert fleet.says("reissue", "host-0", "--send")[0] == 0
    until(lambda: fleet.state(0).get("scale") == 0.5)

    logs = "".join(path.read_text() for path in fleet.path.glob("*.log"))
    secrets = [first_token, token_of(fleet.folder), read_credential(fleet.machine(2) / "credentials/host-2").text()]
    assert not any(part in logs for secret in secrets for part in secret.split(".") if len(part) == 43)
    assert {path.stat().st_mode & 0o777 for path in fleet.path.glob("machine-*/**/credential*") if path.is_file()} == {
        0o600
    }


def test_a_revoked_host_is_shut_out_and_its_replacement_has_its_changes(fleet):
    assert fleet.says("set-capacity", fleet.device(2), "--scale", 0.5)[0] == 0
    assert fleet.says("revoke", "host-2")[0] == 0
    until(lambda: not (seen := metrics(fleet.addresses[2]))["grid_heard"] and seen["missing_peers"] == HOSTS)
    assert "revoked" in fleet.state(2)["reason"] and "host-2: revoked\n" in fleet.says("keys")[1]
    assert fleet.says("set-capacity", fleet.device(0), "--scale", 0.5)[0] == 0
    assert fleet.says("rotate-keys")[0] == 0
    assert read_credential(fleet.machine(2) / "credentials/host-2").serial == 1

    fleet.kill(2)
    shutil.rmtree(fleet.machine(2))
    assert fleet.says("reissue", "host-2")[0] == 0
    fleet.equip(2)
    fleet.start(2, "--generation", 1)
    until(lambda: fleet.state(2).get("scale") == 0.5)

    if shutil.which("curl"):
        header, authority = f"Authorization: Bearer {token_of(fleet.folder)}", fleet.folder.keys.authority_path
        elsewhere = f"https://{address_text(fleet.addresses[0])}/v1/devices/{fleet.device(2)}"
        words = ["curl", "-sS", "--noproxy", "*", "--location-trusted", "--cacert", authority, "-H", header, elsewhere]
        assert json.loads(subprocess.run(words, capture_output=True, check=True).stdout)["scale"] == 0.5


def test_lists_that_were_made_unaware_of_each_other_reach_every_machine(fleet):
    authority, everywhere = Authority(fleet.folder.operator_key()), fleet.addresses + fleet.folder.addresses().grids
    for host, name, version in ((0, "ann", 7), (1, "bo", 9), (2, "cy", 8)):
        token = authority.token(name, Right.CHANGE, 1).text()
        signed = authority.signed(Revocations(version, exceptions={person(name): version})).encode().hex()
        assert plain_call(fleet.addresses[host], token, "/v1/keys", {"revocations": signed}, 30)[0] == 200
    tokens = [authority.token(name, Right.CHANGE, 1).text() for name in ("ann", "bo", "cy")]
    until(lambda: all(plain_call(at, token, "/v1/keys", None, 30)[0] == 401 for at in everywhere for token in tokens))


def test_a_host_that_missed_a_revocation_lets_no_token_change_anything_until_it_has_heard_its_peers(fleet):
    assert fleet.says("token", "ann")[0] == 0
    anns = fleet.folder.keys.token_path("ann").read_text().strip()
    request = {"id": "late", "device": fleet.device(0), "kind": "retire"}
    fleet.kill(0)
    assert fleet.says("revoke", "ann")[0] == 0
    for process in (others := [fleet.grid, *(fleet.hosts[host] for host in range(1, HOSTS))]):
        process.send_signal(signal.SIGSTOP)
    fleet.start(0)
    until(lambda: logged(fleet.log(0), "ready")[1:])
    code, answer = plain_call(fleet.addresses[0], anns, "/v1/requests", request)
    assert code == 503 and "which tokens are revoked" in answer["reason"]
    for process in others:
        process.send_signal(signal.SIGCONT)
    assert until(lambda: {plain_call(fleet.addresses[0], anns, "/v1/requests", request)[0]} - {503}) == {401}
    assert fleet.says("set-capacity", fleet.device(0), "--scale", 0.5, "--timeout", 100)[0] == 0
    until(lambda: fleet.serves(0))
