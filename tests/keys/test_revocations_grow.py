"""No list from any folder, backup or interrupted command takes a revocation back."""

import json
import random
import shutil
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.processes.credentials import AUTHORITY, keyring_of
from rigs.processes.keyed_machines import Machines

from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.control.facts.gossip import admit_all
from fairvolt.host.api_client import call
from fairvolt.host.revocation_facts import RevocationFacts
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import Right, person
from fairvolt.keys.credential import credential_in
from fairvolt.keys.keyring import FILE_NAME, Keyring
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import MOST_EXCEPTIONS, NAMES_KEPT, Revocations
from fairvolt.operator.keeping_keys import KeyKeeper, Spread
from fairvolt.wire.datagram import MOST_BYTES, from_bare
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.seals import Seals


@pytest.fixture
def backup(machines, tmp_path):
    return ClusterFolder(shutil.copytree(machines.folder.path, tmp_path / "backup"))


def run_only(machines, *places):
    for place, machine in enumerate(machines.all):
        (machines.start if place in places else machines.stop)(machine)


@pytest.mark.parametrize("seed", range(10))
def test_lists_in_any_order_void_what_each_does_through_restarts_and_at_a_peer(seed):
    chance, holders, keyring, taken = random.Random(seed), [2, 3, 4, person("ann"), person("bo")], keyring_of(0), []
    for _ in range(8):
        exceptions = {holder: chance.randint(1, 9) for holder in chance.sample(holders, 2)}
        taken.append(Revocations(chance.randint(2, 5), 1, chance.randint(1, 4), exceptions))
        keyring.take_revocations(AUTHORITY.signed(taken[-1]))
        keyring, peer = Keyring(credential_in(keyring.credential.text())), keyring_of(1)
        for introduction in Seals(0, keyring).introductions(1, 0):
            Seals(1, peer).meet(from_bare(introduction), 0)
        for holder in holders:
            least = max(each.least(holder) for each in taken)
            assert keyring.revocations.least(holder) == peer.revocations.least(holder) == least
    keyring.take_revocations(AUTHORITY.signed(keyring.revocations.advanced()))
    assert not keyring.credential.rivals


def test_a_later_list_that_was_made_unaware_lets_no_token_in_again(machines, backup):
    operators, readers = machines.access(), machines.access("read-token")
    run_only(machines, 0, 1, 2)
    assert machines.do("revoke", "operator") == 0
    run_only(machines, 3)
    assert machines.do("revoke", "reader", "--timeout", 0, folder=backup.path) == 3
    assert machines.do("revoke", "reader", "--timeout", 0, folder=backup.path) == 3  # so that its version is later
    run_only(machines, 0, 1, 2)
    for machine in machines.all[:3]:
        machines.keyrings[machine].take_revocations(machines.keyrings[machines.all[3]].credential.revocations)
    assert machines.codes(operators) == machines.codes(readers) == {401}
    run_only(machines, *range(5))
    assert machines.do("revoke", "reader", folder=backup.path) == machines.do("keys") == 0
    assert machines.codes(operators) == machines.codes(readers) == {401}


def test_a_rotation_that_cannot_know_who_is_revoked_renews_nobody(machines, backup):
    run_only(machines, 0, 1, 2)
    assert machines.do("revoke", "host-3") == 0
    run_only(machines, 3, 4)
    assert machines.do("rotate-keys", "--timeout", 0, folder=backup.path) == 3
    assert {keyring.credential.serial for keyring in machines.keyrings.values()} == {1}


@pytest.mark.parametrize("tokens", [0, MOST_EXCEPTIONS])
def test_a_backup_from_before_a_revocation_and_rotations_does_not_renew_that_host(machines, backup, tokens, capsys):
    assert machines.do("revoke", "host-3") == machines.do("rotate-keys") == machines.do("rotate-keys") == 0
    if names := [f"guest{number}" for number in range(tokens)]:  # which leave no room for the host's name
        for name in names:
            machines.folder.keys.write_token(AUTHORITY.token(name, Right.READ, 1))
        assert machines.do("revoke", *names) == machines.do("rotate-keys") == 0
    assert machines.do("keys", folder=backup.path) == 0
    assert "host-3: revoked\n" in capsys.readouterr().out
    voids = machines.keyrings[machines.all[0]].revocations.voids
    assert [each.name for each in machines.all if voids(backup.keys.credential(each).link.badge)] == ["host-3"]


def test_a_backup_tells_a_host_that_is_down_from_a_revoked_one(machines, backup):
    assert machines.do("revoke", "host-3") == machines.do("rotate-keys") == 0
    run_only(machines, 0, 1, 3, 4)
    assert machines.do("rotate-keys", "--timeout", 0, folder=backup.path) == 3
    voids = machines.keyrings[machines.all[0]].revocations.voids
    assert [each.name for each, own in machines.keyrings.items() if voids(own.credential.link.badge)] == ["host-3"]


def test_a_grid_process_counts_among_the_disks_needed_as_among_those_that_saved(machines):
    run_only(machines, 0, 4)
    assert machines.do("revoke", "host-2", "host-3", "--timeout", 0) == 3
    run_only(machines, 0, 1, 4)
    assert machines.do("revoke", "host-2", "host-3") == 0


def test_a_full_list_that_keeps_names_fits_an_introduction():
    full = Revocations(9, 5, 5, dict.fromkeys(range(1, MOST_EXCEPTIONS + 1), 5) | {NAMES_KEPT: 1}).advanced()
    assert full.fits and len(Seals(0, keyring_of(0, revocations=full)).introduction(1, 0)) <= MOST_BYTES


@pytest.mark.parametrize("role", ["host", "agent"])
def test_revocations_that_the_first_release_stored_stay_in_force(role, tmp_path):
    stored = json.loads(Path(__file__).with_name("released_credentials.json").read_text())[role]
    (tmp_path / FILE_NAME).write_text(stored)
    (keyring := keyring_of(0, role)).keep_in(tmp_path)
    assert keyring.credential._replace(record_key=b"").text() == stored
    keyring.take_revocations(AUTHORITY.signed(Revocations(20, exceptions={4: 20})))
    keyring.close()
    assert [*map(keyring.revocations.least, (1, 2, 3, 4, person("ann"), person("bo")))] == [5, 9, 1, 20, 8, 5]


def test_a_revocation_is_not_acknowledged_while_a_street_that_nobody_else_reaches_lacks_it(tmp_path, capsys):
    with Machines(tmp_path, boxes=[4, 4]) as boxes:
        run_only(boxes, 0, 1, 2)
        assert boxes.do("revoke", "reader", "--timeout", 0) == 3
        assert "repeat it once they answer: agent-4 (roof4), " in capsys.readouterr().out
        run_only(boxes, 0, 1, 2, 7)
        assert boxes.do("revoke", "reader", "--timeout", 0) == 0


@pytest.mark.parametrize(("hosts", "needed"), [(3, 3), (4, 3), (6, 4)])
def test_a_grid_process_stands_in_for_no_host_of_a_revocations_quorum(tmp_path, hosts, needed):
    with Machines(tmp_path, hosts=hosts) as machines:
        for running, code in ((needed - 1, 3), (needed, 0)):
            run_only(machines, *range(running), hosts)
            assert machines.do("revoke", "reader", "--timeout", 0) == code


def test_a_rotation_that_hundreds_miss_voids_the_old_keys_of_the_rest(machines, monkeypatch):
    keeper = KeyKeeper(machines.folder, authority := Authority(machines.folder.operator_key()))
    silent = [Machine("host", number, number, ("", number)) for number in range(10, 3000, 10)]
    monkeypatch.setattr(keeper, "spread", lambda _: Spread(3, 3, [], []))
    monkeypatch.setattr(keeper, "_current", lambda: machines.all + silent)
    monkeypatch.setattr(keeper, "_hand_over", lambda _: {*machines.all})
    assert keeper.rotate() == silent
    keeper.revoke([person(f"guest{number}") for number in range(90)])
    keyring = keyring_of(0, revocations=keeper.revocations, authority=authority)
    assert keyring.revocations == keeper.revocations and len(Seals(0, keyring).introduction(1, 0)) <= MOST_BYTES
    assert [each for each in machines.all + silent if keyring.revocations.least(each.number) > 1] == machines.all


@pytest.mark.parametrize("missing", [1000, pytest.param(4000, marks=still_broken("a list must fit one datagram"))])
def test_a_list_has_room_for_those_of_a_whole_town_that_miss_a_rotation(missing):
    behind = Revocations(9, 5, 5, dict.fromkeys(random.Random(0).sample(range(11_400), missing), 1))
    assert_mended(behind.room >= 10, -behind.room)
    assert keyring_of(0, revocations=behind).revocations == behind


def counting(machines, at=0):
    voids = machines.keyrings[machines.all[at]].revocations.voids
    return [each.name for each, own in machines.keyrings.items() if not voids(own.credential.link.badge)]


@pytest.fixture
def unaware(tmp_path):
    """Seven machines, and a folder. Only three that are down know that host-3 is revoked."""
    with Machines(tmp_path, hosts=6) as machines:
        backup = shutil.copytree(machines.folder.path, tmp_path / "backup")
        run_only(machines, 0, 1, 2)
        assert machines.do("revoke", "host-3", "--timeout", 0) == 3  # three of six are no quorum
        run_only(machines, 3, 4, 5, 6)
        yield machines, backup


@pytest.mark.parametrize("rotations", [1, 2])
def test_a_revocation_that_only_the_silent_knew_of_voids_what_a_rotation_gave_that_machine(unaware, rotations):
    machines, backup = unaware
    for _ in range(rotations):
        assert machines.do("rotate-keys", "--timeout", 0, folder=backup) == 3
    knowing, renewed = (machines.keyrings[machines.all[at]] for at in (0, 4))
    renewed.take_revocations(knowing.credential.revocations)
    others = [each.name for each in machines.all if each.name != "host-3"]
    assert counting(machines, 4) == others
    run_only(machines, *range(7))
    for folder in (backup, None):
        assert machines.do("rotate-keys", folder=folder) == 0
        assert counting(machines) == others
    assert machines.do("reissue", "host-3", "--send") == machines.do("rotate-keys", folder=backup) == 0
    machines.keyrings[machines.all[0]].take_revocations(knowing.credential.revocations)
    assert "host-3" in counting(machines)


@still_broken("a list that keeps no names does not show of what it was unaware")
def test_so_it_does_if_that_rotation_kept_no_names(unaware, monkeypatch):
    machines, backup = unaware
    with monkeypatch.context() as full:
        full.setattr(Revocations, "fits", False)
        assert machines.do("rotate-keys", "--timeout", 0, folder=backup) == 3
    knowing, renewed = (machines.keyrings[machines.all[at]] for at in (0, 4))
    renewed.take_revocations(knowing.credential.revocations)
    assert_mended("host-3" not in (names := counting(machines, 4)), names)


def test_so_it_does_if_that_rotation_was_cut_short(unaware, monkeypatch):
    machines, backup = unaware
    with monkeypatch.context() as cut, pytest.raises(ZeroDivisionError):
        cut.setattr(KeyKeeper, "_write_credentials", lambda *_: 1 / 0)
        KeyKeeper(ClusterFolder(backup), Authority(machines.folder.operator_key())).rotate()
    run_only(machines, *range(7))
    assert machines.do("rotate-keys", folder=backup) == 0
    assert counting(machines) == [each.name for each in machines.all if each.name != "host-3"]


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_so_it_does_if_those_who_knew_had_a_rotation_with_the_same_serial(tmp_path, monkeypatch, is_cut_short):
    with Machines(tmp_path, hosts=6) as machines:
        backup = shutil.copytree(machines.folder.path, tmp_path / "backup")
        run_only(machines, 0, 1, 2)
        assert machines.do("revoke", "host-3", "host-4") == 0
        monkeypatch.setattr("fairvolt.keys.revocations.time", SimpleNamespace(time=lambda: 4_000_000_000))
        assert machines.do("rotate-keys") == 3
        run_only(machines, 3, 4, 5, 6)
        with monkeypatch.context() as cut, suppress(ZeroDivisionError):
            if is_cut_short:
                cut.setattr(KeyKeeper, "_write_credentials", lambda *_: 1 / 0)
            (keeper := KeyKeeper(ClusterFolder(backup), Authority(machines.folder.operator_key()))).rotate()
            keeper.spread(0)
        assert len({keyring.credential.serial for keyring in machines.keyrings.values()}) == 1
        run_only(machines, *range(7))
        honest = {"host-0", "host-1", "host-2", "host-5", "grid-0"}
        assert machines.do("rotate-keys", folder=backup) == machines.do("rotate-keys") == 0
        names = {*counting(machines)}
        assert names == honest


@pytest.mark.parametrize(
    ("path", "code"), [("requests", 503), ("engage", 503), ("switches", 503), ("release", 200), ("orders", 200)]
)
def test_a_box_that_has_heard_one_of_three_neighbors_takes_only_what_no_thief_gains_by(machines, path, code):
    machines.keyrings[first := machines.all[0]].linked.update((1, 2, 3))
    for peer, expected in ((1, code), (2, 200)):
        machines.keyrings[first].consulted.add(peer)
        assert call(first.address, machines.access(), f"/v1/{path}", {}, 30)[0] == expected


def test_whatever_a_stolen_box_said_of_a_switch_can_be_outranked_once_it_is_revoked():
    node, keyring = (
        SimpleNamespace(
            facts=SimpleNamespace(admits=admit_all),
            keeping=SimpleNamespace(admits=admit_all),
            ids=np.empty(0),
            poll=None,
        ),
        keyring_of(0, "agent"),
    )
    RevocationFacts(node, keyring)

    def admits(version):
        return node.facts.admits(Fact(FactKind.SWITCH, 1, version, (), b"\1"))

    highest = 0
    for bit in reversed(range(64)):
        highest |= admits(highest | 1 << bit) << bit
    keyring.take_revocations(AUTHORITY.signed(Revocations().without([2])))
    assert 2**63 + 2**40 < highest < 2**64 - 2**20 and admits(highest + 2**20)


@pytest.mark.parametrize("then", [(), ("rotate-keys",)])
def test_a_copy_that_rotates_spares_a_silent_replacement_and_says_that_it_is_not_done(machines, backup, capsys, then):
    assert machines.do("revoke", "host-3", "operator") == machines.do("keys", folder=backup.path) == 0
    assert machines.do("reissue", "host-3", "--send") == 0
    assert not (then and machines.do(*then))
    run_only(machines, 0, 1, 2, 4)
    capsys.readouterr()
    assert machines.do("rotate-keys", folder=backup.path) == 3
    said = capsys.readouterr().out
    assert "keep their earlier keys: host-3" in said and ("until `fairvolt token operator`" in said) != bool(then)
    run_only(machines, *range(5))
    assert machines.do("rotate-keys", folder=backup.path) == 0
    assert len(counting(machines)) == 5


def test_a_second_revocation_outranks_a_reissue(machines, backup, capsys):
    assert machines.do("revoke", "host-3") == machines.do("reissue", "host-3", "--send") == 0
    assert machines.do("revoke", "host-3") == machines.do("rotate-keys", folder=backup.path) == 0
    assert "needs `reissue`: host-3" in capsys.readouterr().out and "host-3" not in counting(machines)


def test_a_copy_gets_the_token_that_has_replaced_a_revoked_one(machines, backup):
    void = backup.keys.token_path("operator").read_text().strip()
    assert machines.do("revoke", "operator") == machines.do("token", "operator") == 0
    for task in ("keys", "rotate-keys"):
        assert machines.do(task, folder=backup.path) == 0
        assert machines.codes(backup.keys.token_path("operator").read_text().strip()) == {200}
    assert machines.codes(void) == {401}


def test_keys_says_that_a_copy_lacks_an_edition(machines, capsys):
    for keyring in machines.keyrings.values():
        keyring.edition = keyring.edition | {"edition": 1, "edition_id": "ab"}
    assert machines.do("keys") == 3
    assert "outdated" in "".join(capsys.readouterr())


def test_a_copy_gets_a_new_token_whose_command_was_killed_and_repeated(machines, backup, monkeypatch):
    assert machines.do("revoke", "operator") == 0
    with monkeypatch.context() as cut, pytest.raises(ZeroDivisionError):
        cut.setattr(KeyKeeper, "spread", lambda *_: 1 / 0)
        KeyKeeper(machines.folder, Authority(backup.operator_key())).issue_token("operator", Right.CHANGE)
    assert machines.do("token", "operator") == machines.do("keys", folder=backup.path) == 0
    codes = machines.codes((path := backup.keys.token_path("operator")).read_text().strip())
    assert machines.do("token", "operator", folder=backup.path) == 0
    assert machines.codes(path.read_text().strip()) == {200}
    assert codes == {200}
