"""A stolen box that is not yet revoked holds a neighbor's record, and has made up a later one."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street
from known_faults import assert_mended, still_broken
from rigs.processes.credentials import AUTHORITY, keyring_of

from fairvolt.control.registry.records import Entry
from fairvolt.control.registry.seal import Seal
from fairvolt.host.revocation_facts import RevocationFacts
from fairvolt.keys.authority import Authority
from fairvolt.keys.credential import credential_in
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations


class KeyedStreet(Street):
    """Box 0 is cut to a half."""

    def __init__(self, has_keys=True):
        self.has_keys = has_keys
        super().__init__(4)
        self.settle()
        self.run(10)
        self.ask(0, "capacity", scale=0.5)

    def start(self, device):
        box = super().start(device)
        if self.has_keys:
            RevocationFacts(box.node.core, Keyring(credential_in(keyring_of(device, "agent").credential.text())))
        return box

    def scale_after_a_lie(self, disk, versions_ahead, forger=None):
        record = self.serving[0].node.registry.record(0)
        self.kill(0, disk, down_ticks=100)
        self.kill(1, down_ticks=5)
        false = record._replace(version=record.version + versions_ahead, scale=1.0)
        false = forger.put_on(false) if forger else false
        self.disks[1].write(self.tick, [Entry(1, 0, false.version, false.encode())])
        self.disks[1].poll(self.tick + 1)
        self.run(40)
        assert all(map(self.is_as_acknowledged, (1, 2, 3)))
        return self.status(0)["scale"]


@pytest.mark.parametrize("disk", ["kept", "lost"])
@pytest.mark.parametrize("versions_ahead", [0, 1, 5000])
def test_a_cut_outlasts_a_restart_beside_a_stolen_box(disk, versions_ahead):
    street = KeyedStreet()
    assert street.scale_after_a_lie(disk, versions_ahead) == 0.5
    assert street.ask(0, "capacity", scale=0.5)["new_scale"] == 0.25


@pytest.mark.parametrize("lost", [(), (0,), (0, 1), (0, 1, 2)])
def test_a_record_from_before_the_box_had_its_key_is_taken_back(lost):
    street = KeyedStreet(has_keys=False)
    street.run(20)
    street.has_keys = True
    for device in street.devices:
        street.kill(device, "lost" if device in lost else "kept", down_ticks=5)
    street.settle(60)
    assert street.status(0)["scale"] == 0.5


def test_so_it_does_at_the_first_start_with_that_key():
    street = KeyedStreet(has_keys=False)
    street.has_keys = True
    assert street.scale_after_a_lie("kept", 1) == 0.5


@pytest.mark.parametrize("earlier_key", [b"", b"an old operator's"])
@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_a_running_box_seals_its_record_as_soon_as_it_has_a_new_key(earlier_key, disk):
    street, forger = KeyedStreet(has_keys=False), Seal()
    seal, forger.key = street.serving[0].node.core.seal, lambda: earlier_key
    for key in (earlier_key, keyring_of(0, "agent").credential.record_key):
        seal.key = lambda key=key: key
        street.run(15)
    street.has_keys = True
    assert street.scale_after_a_lie(disk, 1, forger) == 0.5


def test_whoever_has_a_replaced_operators_key_cannot_make_a_boxs_seal():
    lineage, box = AUTHORITY.appointing(later := bytes(32)), Machine("agent", 0, 0, ("127.0.0.1", 1))
    old, new = (each.credential(box, 1, Revocations()) for each in (AUTHORITY, Authority(later, lineage)))
    assert old.merged(new).record_key == new.merged(old).record_key == new.record_key != old.record_key


@still_broken("a start waits for the newest version that any neighbor names")
def test_a_box_that_names_a_record_and_never_gives_it_holds_up_no_start(monkeypatch):
    record = (street := KeyedStreet()).serving[0].node.registry.record(0)
    store = street.serving[1].node.registry.replicas
    true_newest = store.newest
    monkeypatch.setattr(store, "newest", lambda holder, of: record.version + 1 if of == 0 else true_newest(holder, of))
    street.loss = 0
    street.kill(0, down_ticks=5)
    street.run(40)
    status = street.status(0)
    assert status.get("scale", 0.5) == 0.5 and all(map(street.is_as_acknowledged, (1, 2, 3)))
    assert_mended("scale" in status, status)


@still_broken("a box that 0.2.0 prepared has no key for its seal until a rotation")
def test_so_does_a_cut_on_a_box_with_no_key():
    scale = KeyedStreet(has_keys=False).scale_after_a_lie("lost", 1)
    assert_mended(scale == 0.5, scale)
