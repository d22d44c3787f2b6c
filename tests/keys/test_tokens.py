"""The operator's commands for keys, against each machine's real API and keyring."""

import logging
import shutil
import socket
import ssl
from contextlib import closing
from email.message import Message
from itertools import count
from pathlib import Path

import pytest
from cryptography import x509
from rigs.processes.credentials import credential_of, keyring_of, plain_call, share_one_key, token_of

from fairvolt.errors import InputError
from fairvolt.host.access import machines_access
from fairvolt.host.api_client import call
from fairvolt.host.api_gate import judge
from fairvolt.host.api_server import JsonServer, Reply
from fairvolt.keys import credential_file, store
from fairvolt.operator import keeping_keys
from fairvolt.operator.client import Client
from fairvolt.serving import HttpRequest


def test_a_read_only_token_and_a_hosts_own_change_nothing(machines):
    of_host = machines_access(machines.theirs, machines.theirs.addresses(), machines.keyrings[machines.all[0]])
    for access in (machines.access("read-token"), of_host):
        assert (machines.codes(access), machines.codes(access, {})) == ({200}, {403})
    assert machines.codes(machines.access(), {}) == {200}


def test_what_a_machine_sees_of_a_token_is_of_no_use_at_another(machines):
    seen = machines.access().token().proof_for("host-0", 1)
    assert [plain_call(machine.address, seen, "/", {}, 30)[0] for machine in machines.all] == [200, 401, 401, 401, 401]


def test_the_commands_talk_to_no_other_machine_than_the_one_meant(machines):
    first, second = machines.all[:2]
    machines.stop(first)
    for keyring in (machines.keyrings[second], keyring_of(0)):
        with closing(JsonServer(first.address, keyring, lambda *_: Reply(200, {}))):
            code, answer = call(first.address, machines.access(), "/", {}, 30)
        assert code == 0 and "certificate verify failed" in answer["reason"]


def test_a_connection_is_kept_but_outlasts_neither_its_server_nor_a_revocation(machines):
    access, first = machines.access(), machines.all[0]
    assert machines.codes(access) == {200} and (lines := [line for *_, line in access._idle])
    assert machines.codes(access) == {200} and [line for *_, line in access._idle] == lines
    machines.stop(first)
    assert call(first.address, access, "/", None, 30)[0] == 0
    machines.start(first)
    assert machines.codes(access) == {200}
    assert machines.do("revoke", "operator") == 0 and machines.codes(access) == {401}


def test_a_certificate_passes_the_strict_checks_by_its_address(machines):
    context = ssl.create_default_context(cafile=machines.folder.keys.authority_path)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    with context.wrap_socket(socket.create_connection(machines.all[0].address), server_hostname="127.0.0.1") as secure:
        assert secure.version() == "TLSv1.3"


@pytest.mark.parametrize(
    ("source", "is_secure", "code"), [("192.0.2.1", False, 403), ("192.0.2.1", True, 200), ("::1", False, 200)]
)
def test_only_loopback_may_do_without_tls(machines, source, is_secure, code):
    headers = Message()
    headers["Authorization"] = f"Bearer {token_of(machines.folder)}"
    assert (
        judge(HttpRequest("/", headers, b"{}", "", source, is_secure), machines.keyrings[machines.all[0]]).code == code
    )


def test_the_log_says_who_asked_for_what_and_has_no_secret(machines, caplog):
    caplog.set_level(logging.INFO, "fairvolt.events")
    assert machines.do("token", "zo\u00eb") == machines.do("rotate-keys") == 0
    call(machines.all[0].address, machines.access("tokens/zo\u00eb"), "/v1/requests", {"id": '"}\n=1+1'}, 30)
    asked, answered = [record.fields for record in caplog.records[-2:]]
    assert (asked["who"], asked["source"], asked["body"]) == ("zo\u00eb", "127.0.0.1", '{"id": "\\"}\\n=1+1"}')
    assert (answered["id"], answered["code"]) == ('"}\n=1+1', 200)
    assert machines.keyrings[machines.all[0]].credential.text()[:60] not in caplog.text
    caplog.clear()
    assert {plain_call(machines.all[0].address, "guess", "/", None, 30)[0] for _ in range(20)} == {401}
    assert 1 <= len(caplog.records) < 10


def test_a_revoked_token_stays_so_through_restarts_and_rotations(machines):
    assert machines.do("token", "ann") == machines.do("token", "bo", "--read-only") == 0
    anns = (machines.folder.path / "tokens/ann").read_text().strip()
    assert machines.do("revoke", "ann") == 0
    for machine in machines.all:
        machines.start(machine)
    assert (machines.codes(anns), machines.codes(machines.access("tokens/bo"))) == ({401}, {200})
    assert machines.do("rotate-keys") == 0
    assert machines.codes(machines.access("tokens/ann")) == {401}
    assert (machines.codes(bos := machines.access("tokens/bo")), machines.codes(bos, {})) == ({200}, {403})
    assert machines.do("token", "ann") == 0
    assert (machines.codes(anns), machines.codes(machines.access("tokens/ann"), {})) == ({401}, {200})


def test_a_folder_from_a_backup_undoes_no_revocation(machines, tmp_path):
    shutil.copytree(machines.folder.path, tmp_path / "backup")
    assert machines.do("revoke", "host-1") == 0
    shutil.rmtree(machines.folder.path)
    shutil.copytree(tmp_path / "backup", machines.folder.path)
    assert machines.do("revoke", "reader") == machines.do("rotate-keys") == 0
    stolen = machines.keyrings.pop(machines.all[1]).credential
    assert stolen.serial == 1
    assert all(keyring.revocations.voids(stolen.link.badge) for keyring in machines.keyrings.values())


def test_a_folder_from_before_a_rotation_locks_out_nobody_who_is_down(machines, tmp_path):
    shutil.copytree(machines.folder.path, tmp_path / "backup")
    assert machines.do("rotate-keys") == 0
    shutil.rmtree(machines.folder.path)
    shutil.copytree(tmp_path / "backup", machines.folder.path)
    assert machines.do("keys") == 0 and machines.codes(machines.access(), {}) == {200}
    machines.stop(down := machines.all[0])
    assert machines.do("rotate-keys") == 3
    badge, others = machines.keyrings[down].credential.link.badge, map(machines.keyrings.get, machines.all[1:])
    assert all(each.credential.serial > badge.serial and not each.revocations.voids(badge) for each in others)


def test_a_revocation_is_acknowledged_only_on_three_disks(machines):
    for machine in machines.all[1:3]:
        machines.stop(machine)
    assert machines.do("revoke", "host-0", "--timeout", 0) == 3
    machines.start(machines.all[1])
    assert machines.do("revoke", "host-0", "--timeout", 0) == 3  # the grid process may share a host's disk
    machines.start(machines.all[2])
    assert machines.do("revoke", "host-0") == 0


def test_a_rotation_that_is_cut_short_at_any_step_locks_nobody_out(machines, monkeypatch):
    def counted(step):
        def counting(*words, **options):
            if not next(steps_left):
                raise KeyboardInterrupt
            return step(*words, **options)

        return counting

    monkeypatch.setattr(store, "write_whole", counted(store.write_whole))
    monkeypatch.setattr(store, "write_secret", counted(credential_file.write_secret))
    monkeypatch.setattr(store, "write_credential", counted(credential_file.write_credential))
    monkeypatch.setattr(keeping_keys, "ask_keys", counted(keeping_keys.ask_keys))
    for steps in count():
        steps_left = count(steps, -1)
        code = machines.do("rotate-keys")
        for machine in machines.all:
            machines.start(machine)
        badges = [keyring.credential.link.badge for keyring in machines.keyrings.values()]
        badges += [machines.folder.keys.credential(machine).link.badge for machine in machines.all]
        assert not any(keyring.revocations.voids(badge) for keyring in machines.keyrings.values() for badge in badges)
        assert machines.codes(machines.access(), {}) == {200}
        if code == 0:
            break
    assert steps > 10


@pytest.mark.parametrize(
    "message", [{"credential": 1}, {"credential": "a.b"}, {"revocations": "00"}, {"frame_key": ""}]
)
def test_damaged_keys_are_refused(machines, message):
    assert call(machines.all[0].address, machines.access(), "/v1/keys", message, 30)[0] == 400


def test_a_machine_takes_no_others_credential(machines):
    others = {"credential": machines.folder.keys.credential(machines.all[1]).text()}
    assert call(machines.all[0].address, machines.access(), "/v1/keys", others, 30)[0] == 400


@pytest.mark.parametrize("words", [("token", "../x"), ("token", "host-9"), ("revoke", "nobody"), ("reissue", "reader")])
def test_a_bad_name_changes_nothing(machines, words):
    before = sorted(machines.folder.path.rglob("*"))
    assert machines.do(*words) == 2 and sorted(machines.folder.path.rglob("*")) == before


def test_an_earlier_releases_folder_is_refused_until_its_key_is_split(machines, capsys):
    folder = machines.folder
    shutil.rmtree(folder.path / "credentials")
    for name in ("authority.pem", "operator-key", "operator-key.pub", "read-token"):
        (folder.path / name).unlink()
    share_one_key(folder)
    shared_token = token_of(folder)
    assert machines.do("rotate-keys") == machines.do("status", "--all") == 2
    assert capsys.readouterr().err.count("`fairvolt split-key`") == 2
    with pytest.raises(InputError, match="split-key"), folder.keyring("host", 0):
        pass
    assert machines.do("split-key") == 0 and not (folder.path / "key").exists()
    machines.theirs = folder
    for machine in machines.all:
        machines.start(machine)
    assert (machines.taking(shared_token), machines.codes(machines.access(), {})) == ([], {200})


def test_preparing_again_puts_a_new_address_in_the_certificate(machines):
    folder = machines.folder
    folder.addresses_path.write_text(folder.addresses_path.read_text().replace("127.0.0.1", "127.0.0.2"))
    folder.make_secrets()
    certificate = x509.load_der_x509_certificate(folder.keys.credential(machines.all[0]).certificate)
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert [*map(str, names.get_values_for_type(x509.IPAddress))] == ["127.0.0.2"]


def test_a_read_only_token_reads_many_devices_at_once(machines):
    assert call(machines.all[0].address, machines.access("read-token"), "/v1/devices", {"devices": []}, 30)[0] == 200


def test_a_certificate_counts_on_a_machine_that_boots_in_1970(machines):
    own = x509.load_der_x509_certificate(machines.keyrings[machines.all[0]].credential.certificate)
    for each in (own, x509.load_der_x509_certificate(machines.folder.keys.authority_certificate())):
        assert each.not_valid_before_utc.timestamp() < 0


def test_a_host_refuses_its_namesakes_credential_from_another_cluster(machines):
    machines.theirs.keys.write_credential(machines.all[0], credential_of(0))
    with pytest.raises(InputError, match="another cluster"):
        machines.start(machines.all[0])


def test_a_request_that_may_have_taken_effect_is_not_called_refused_after_a_rotation(machines, tmp_path):
    copy = Path(shutil.copy(machines.folder.path / "token", tmp_path))
    request, client = {"id": "a", "device": min(machines.folder.placement())}, Client(machines.folder, copy)
    client.attempt(request)
    assert machines.do("rotate-keys") == 0
    assert client.attempt(request)["status"] == "retry"
    assert Client(machines.folder, copy).attempt(request)["status"] == "refused"
