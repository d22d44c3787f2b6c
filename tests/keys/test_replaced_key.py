"""The operator's key gives way to a new one while the fleet runs."""

import json
import shutil

import pytest
from rigs.processes import real_cluster
from rigs.processes.credentials import AUTHORITY, credential_of, plain_call
from rigs.processes.keyed_machines import Machines
from rigs.processes.real_cluster import logged, until
from rigs.runs.ordered_zones import NAMES, ZONE, sunny

from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import Right
from fairvolt.keys.credential import credential_in
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.lineage import lineage_in
from fairvolt.keys.links import Links
from fairvolt.keys.revocations import Revocations
from fairvolt.keys.signer import Signer
from fairvolt.operator import keeping_keys, replacing_key
from fairvolt.operator.asking_keys import ask_keys

REPLACE = "rotate-keys", "--replace-operator-key"
NEXT_KEY = b"n" * 32
APPOINTED = AUTHORITY.appointing(NEXT_KEY)
NEXT = Authority(NEXT_KEY, Authority(NEXT_KEY, APPOINTED).retiring())


def thiefs_token(machines):
    return Authority(machines.folder.operator_key()).token("thief", Right.CHANGE, 2**32 - 1).text()


def test_the_earlier_key_opens_nothing_and_that_outlasts_lost_data(machines):
    machines.do("token", "ann", "--may", "all")
    for _ in range(2):
        thief, old_key = thiefs_token(machines), machines.folder.operator_key()
        assert machines.codes(thief) == {200}
        assert machines.do(*REPLACE) == 0
        for machine in machines.all:
            machines.stop(machine)
            shutil.rmtree(machines.theirs.data_path(machine.role, machine.place))
            machines.start(machine)
        assert machines.codes(thief) == {401}
        assert {machines.folder.keys.credential(each).trusted for each in machines.all} == {
            machines.folder.public_key()
        }
        assert machines.codes(machines.access()) == machines.codes(machines.access("tokens/ann")) == {200}
        order = Signer(old_key).signed(Order(0, 1, OrderKind.PAUSE, 0, 0).fact()).encode().hex()
        token = (machines.folder.path / "token").read_text().strip()
        assert plain_call(machines.all[0].address, token, "/v1/orders", {"zone": 0, "signed": [order]})[0] == 403
    assert machines.do("keys") == machines.do("revoke", "ann") == machines.do("rotate-keys") == 0


def test_it_waits_for_a_silent_machine_or_its_revocation(machines, capsys):
    old_key, silent = machines.folder.operator_key(), machines.all[1]
    machines.stop(silent)
    assert machines.do(*REPLACE) == 3 and silent.name in capsys.readouterr().out
    assert machines.folder.operator_key() == old_key and machines.codes(machines.access()) == {200}
    assert machines.do("revoke", silent.name) == machines.do(*REPLACE) == machines.do("reissue", silent.name) == 0
    shutil.copy(machines.folder.keys.credential_path(silent), machines.theirs.keys.credential_path(silent))
    machines.start(silent)
    assert machines.do("keys") == 0 and machines.codes(machines.access()) == {200}


def test_a_machine_that_cannot_change_keys_leaves_the_folder_able_to_serve_it(machines, monkeypatch):
    def as_of_0_3(*asked):
        answers = ask_keys(*asked)
        answers.get(earlier, {}).pop("saved_lineage", None)
        return answers

    earlier = machines.all[1]
    monkeypatch.setattr(keeping_keys, "ask_keys", as_of_0_3)
    assert machines.do(*REPLACE) == 3
    assert machines.do("rotate-keys") == machines.do("reissue", earlier.name) == 0
    assert not any(machines.folder.keys.credential(each).lineage for each in machines.all)
    assert not any(keyring.credential.lineage for keyring in machines.keyrings.values())


@pytest.mark.parametrize("is_one_set_up_anew", [False, True])
@pytest.mark.parametrize("cut_at", range(1, 7))
def test_one_that_is_cut_short_at_any_step_is_finished_by_a_repeat(machines, monkeypatch, cut_at, is_one_set_up_anew):
    def cutting(step):
        def cut(*given):
            result = step(*given)
            steps.append(step)
            if len(steps) == cut_at:
                raise KeyboardInterrupt
            return result

        return cut

    steps, thief = [], thiefs_token(machines)
    for owner, name in ((keeping_keys.KeyKeeper, "tell_lineage"), (keeping_keys.KeyKeeper, "_hand_over")):
        monkeypatch.setattr(owner, name, cutting(getattr(owner, name)))
    for name in ("write_secret", "write_whole"):
        monkeypatch.setattr(replacing_key, name, cutting(getattr(replacing_key, name)))
    assert machines.do(*REPLACE) == 130
    if is_one_set_up_anew:
        machines.stop(lost := machines.all[1])
        shutil.rmtree(machines.theirs.data_path(lost.role, lost.place))
        shutil.copy(machines.folder.keys.credential_path(lost), machines.theirs.keys.credential_path(lost))
        machines.start(lost)
    assert machines.codes(machines.access()) == {200}
    assert machines.do(*REPLACE) == 0
    assert (machines.codes(thief), machines.codes(machines.access())) == ({401}, {200})


def test_a_box_that_is_replaced_afterwards_can_open_its_record(tmp_path):
    with Machines(tmp_path, boxes=[4]) as machines:
        before = machines.folder.keys.credential(box := machines.all[0])
        assert [machines.do(*REPLACE) for _ in range(11)] == [0] * 10 + [2]
        sealing = machines.keyrings[box].credential.record_key
        preparing = ["prepare", tmp_path / "tables", "--agents", tmp_path / "boxes.csv", "--out", machines.folder.path]
        assert main([*map(str, preparing)]) == machines.do("reissue", box.name) == machines.do("keys") == 0
        after = machines.folder.keys.credential(box)
        assert after.record_key == sealing != before.record_key and before.authority not in after.trusted


def test_a_retired_key_can_neither_appoint_nor_revoke_nor_link():
    keyring = Keyring(credential_of(0, "agent"))
    links, forged = Links(keyring, bytes), credential_of(1, serial=2**31).link.badge.encode()
    assert links.meet(forged, 1, 0)
    keyring.take(own := credential_in(credential_of(0, "agent", serial=2, authority=NEXT).text()))
    links.follow()
    assert not links.of
    with pytest.raises(ValueError, match="not signed"):
        links.meet(forged, 1, 0)
    keyring.take(credential_of(0, "agent", serial=2**31, revocations=Revocations(2**31, 2**31)))
    assert keyring.credential == own
    stranger = Authority(b"s" * 32)
    for lineage in (AUTHORITY.appointing(b"t" * 32), stranger.appointing(NEXT_KEY)):
        with pytest.raises(ValueError, match="another"):
            keyring.take(own._replace(lineage=lineage))
    for wrong in (NEXT.lineage._replace(retirement=bytes(64)), APPOINTED._replace(generations=APPOINTED[0][::-1])):
        with pytest.raises(ValueError, match="not signed"):
            lineage_in(wrong.text())


def test_hosts_go_on_and_a_wiped_one_gets_the_earlier_keys_pause_back(tmp_path, capsys):
    folder, log = prepare(sunny(600), tmp_path / "cluster", "corridor", hosts=4), tmp_path / "log"
    theirs = shutil.copytree(folder.path, tmp_path / "theirs")

    def says(*words):
        capsys.readouterr()
        return main([*map(str, words), "--cluster", str(folder.path)]), capsys.readouterr().out

    def all_have(count):
        states = [json.loads(line) for line in says("status", "--all", "--json")[1].splitlines()]
        return all("why" in each and len(each.get("orders", ())) == count for each in states)

    with real_cluster.started() as start:
        start(log, "grid", theirs, "--out", tmp_path / "out")
        hosts = [start(log, "host", theirs, "--index", index) for index in range(4)]
        until(lambda: all_have(0))
        assert says("pause", "--zone", ZONE, "--id", "crew", "--timeout", 120)[0] == 0
        assert says(*REPLACE)[0] == 0
        hosts[0].kill()
        hosts[0].wait()
        shutil.rmtree(theirs / "data/host-0")
        start(log, "host", theirs, "--index", 0)
        until(lambda: all_have(1))
        assert "by operator-key (key since revoked)" in says("orders")[1]
        assert says("resume", "crew", "--zone", ZONE, "--timeout", 120)[0] == 0
        assert says("set-capacity", NAMES[0], "--scale", 0.5, "--timeout", 120)[0] == 0
        until(lambda: all_have(0))
    assert not logged(log, "credential_void")
