"""Two operators, each with a copy of the folder that knows nothing of what the other does."""

import json
import shutil
from types import SimpleNamespace

import pytest
from known_faults import assert_mended, still_broken

from fairvolt.keys.authority import Authority
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations
from fairvolt.operator.keeping_keys import KeyKeeper
from fairvolt.wire.addresses import address_text, loopback_addresses
from fairvolt.wire.datagram import from_bare
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.seals import Seals


@pytest.fixture
def other(machines, tmp_path):
    return ClusterFolder(shutil.copytree(machines.folder.path, tmp_path / "other"))


def keeper(folder, *shunned):
    return KeyKeeper(folder, Authority(folder.operator_key()), shunned)


def shut_out(machines):
    """By name, as the first machine has it."""
    voids = machines.keyrings[machines.all[0]].revocations.voids
    return [each.name for each, keyring in machines.keyrings.items() if voids(keyring.credential.link.badge)]


@pytest.mark.parametrize("revokes_first", [True, False])
def test_a_rotation_undoes_no_revocation_that_is_given_meanwhile(machines, other, revokes_first, monkeypatch):
    monkeypatch.setattr("fairvolt.keys.revocations.time", type("Stopped", (), {"time": lambda: 1000}))
    rotating, revoking = keeper(other), keeper(machines.folder, 2)

    def revoke():
        revoking.revoke([2])
        assert revoking.spread(0).is_acknowledged

    def rotate():
        rotating.rotate()
        assert rotating.spread(0).is_acknowledged

    for step in (revoke, rotate) if revokes_first else (rotate, revoke):
        step()
    assert shut_out(machines) == ["host-2"]
    assert machines.do("rotate-keys", folder=other.path) == machines.do("rotate-keys") == 0
    assert shut_out(machines) == ["host-2"]


@pytest.mark.parametrize("later_s", [0, 10])
def test_rotations_at_once_shut_out_no_machine_that_only_one_has_reached(machines, other, monkeypatch, later_s):
    monkeypatch.setattr("fairvolt.keys.revocations.time", clock := SimpleNamespace(time=lambda: 1000))
    slow, quick = keeper(other), keeper(machines.folder)

    def overtaken(credentials):
        clock.time = lambda: 1000 + later_s
        assert not quick.rotate() and quick.spread(0).is_acknowledged
        machines.stop(machines.all[2])
        return KeyKeeper._hand_over(slow, credentials)

    monkeypatch.setattr(slow, "_hand_over", overtaken)
    assert slow.rotate() == [machines.all[2]] and slow.spread(0).is_acknowledged
    machines.start(machines.all[2])
    assert shut_out(machines) == []
    assert machines.do("rotate-keys", folder=other.path) == machines.do("rotate-keys") == 0
    assert shut_out(machines) == []


def test_a_rotation_shuts_out_no_replacement_that_the_other_has_issued(machines, other):
    assert machines.do("revoke", "host-2") == machines.do("reissue", "host-2", "--send") == 0
    assert machines.do("rotate-keys", folder=other.path) == 0
    assert shut_out(machines) == []


def test_a_token_that_the_other_has_rotated_does_not_pass_for_revoked(machines, other, capsys):
    assert machines.do("token", "ann") == machines.do("token", "ann", folder=other.path) == 0
    assert machines.do("rotate-keys", folder=other.path) == machines.do("keys") == 0
    assert "ann: its file here is void, but another folder may have renewed it\n" in capsys.readouterr().out
    assert machines.do("revoke", "ann") == machines.do("keys") == machines.do("keys", folder=other.path) == 0
    assert capsys.readouterr().out.count("ann: revoked\n") == 2


def test_a_folder_that_lacks_a_machine_rotates_nothing(machines, other, capsys):
    added = Authority(other.operator_key()).credential(Machine("host", 4, 4, ("127.0.0.1", 1)), 1, Revocations())
    first = machines.keyrings[machines.all[0]]
    Seals(0, first).meet(from_bare(Seals(4, Keyring(added)).introduction(0, 0)), 0)
    assert machines.do("rotate-keys", folder=other.path) == 2 and "outdated" in capsys.readouterr().err
    assert not first.revocations.voids(added.link.badge)


def test_nor_does_one_that_lacks_a_host_which_is_yet_to_start(machines, other):
    later = machines.theirs
    later.plan_path.write_text(json.dumps(later.plan() | {"hosts": 5}))
    later.addresses_path.write_text(later.addresses_path.read_text() + "host 127.0.0.1:1\n")
    machines.start(machines.all[0])
    assert machines.do("rotate-keys", folder=other.path) == 2


def test_a_folder_without_credentials_remembers_a_revoked_host_through_rotations(machines, other):
    shutil.rmtree(other.path / "credentials")
    for words in (["revoke", "host-2"], ["rotate-keys"], ["rotate-keys"], ["keys"]):
        assert machines.do(*words, folder=other.path) == 0
    assert shut_out(machines) == ["host-2"]


@pytest.mark.parametrize("voiding", [["revoke", "host-4"], ["rotate-keys"]])
def test_a_drained_host_does_not_pass_for_revoked_while_its_key_counts(machines, voiding, capsys):
    folder = machines.folder
    folder.plan_path.write_text(json.dumps(folder.plan() | {"hosts": 5, "spare": [4]}))
    off = address_text(loopback_addresses(1, 0).hosts[0])
    folder.addresses_path.write_text(f"{folder.addresses_path.read_text()}drained {off}\n")
    assert machines.do("reissue", "host-4") == machines.do("keys") == 0
    assert "host-4: drained; its key counts until you revoke it\n" in capsys.readouterr().out
    assert machines.do(*voiding) == machines.do("keys") == 0
    assert "host-4: revoked\n" in capsys.readouterr().out


def restore_whole(machines, other):
    assert machines.do("rotate-keys") == 0
    machines.theirs = other
    machines.start(machines.all[2])


def test_a_machine_with_a_void_credential_is_named_with_its_cure(machines, other, capsys):
    restore_whole(machines, other)
    for command in ("keys", "rotate-keys"):
        capsys.readouterr()
        assert machines.do(command) == 3
        assert "reissue --send" in (said := capsys.readouterr().out) and "keep their" not in said
    assert machines.do("reissue", "host-2", "--send") == 0 and shut_out(machines) == []


@still_broken("a machine that is restored whole cannot be told from a thief with an old copy")
def test_a_machine_that_is_restored_whole_from_before_a_rotation_is_let_in(machines, other):
    restore_whole(machines, other)
    assert_mended(not shut_out(machines), shut_out(machines))
