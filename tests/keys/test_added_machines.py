"""A machine is added from a folder that has missed a rotation."""

import math
import shutil
from dataclasses import replace
from pathlib import Path

import pytest
from keys.test_true_answers import preparer
from known_faults import assert_mended, still_broken
from rigs.processes.changing_fleet import cloudy_town, succeeds
from rigs.processes.keyed_machines import Machines
from rigs.processes.real_cluster import logged, until
from rigs.processes.separate_machines import Machines as Fleet

from fairvolt.host.access import persons_access
from fairvolt.host.api_client import call
from fairvolt.host.api_messages import KEYS_PATH
from fairvolt.operator.handover import Handover, Unfinished
from fairvolt.wire.addresses import address_text, loopback_addresses
from fairvolt.wire.folder import ClusterFolder

TOWN = replace(cloudy_town(36), duration_s=math.inf)


def hand_out_tokens(source, target):
    for name in ("token", "read-token"):
        shutil.copy(source / name, target)


def why_no_handover(folder):
    with pytest.raises(Unfinished) as unfinished:
        Handover(ClusterFolder(folder)).carry_out(0)
    return str(unfinished.value)


@pytest.mark.parametrize("prepares_first", [False, True])
def test_no_device_moves_to_a_host_with_a_void_key(tmp_path, prepares_first):
    with Fleet(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        copy = shutil.copytree(fleet.cluster, tmp_path / "copy")
        if prepares_first:
            fleet.prepare_again(TOWN, "--hosts", 4)
        succeeds("rotate-keys", "--cluster", copy)
        hand_out_tokens(copy, fleet.cluster)
        if not prepares_first:
            fleet.prepare_again(TOWN, "--hosts", 4)
        fleet.restart(*fleet.names)
        fleet.run_until_ready("host-3")
        if prepares_first:
            until(lambda: "host-3 there was revoked or rotated out" in why_no_handover(fleet.cluster))
            assert not logged(fleet.log("host-0"), "placement_changed")
            fleet.ask("reissue", "host-3", "--send")
        fleet.ask("handover")
        assert {state["host"] for state in fleet.assert_nothing_lost().values()} == {0, 1, 2, 3}


def test_a_new_host_refuses_a_token_that_was_revoked_between_its_prepare_and_its_start(tmp_path):
    with Fleet(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        succeeds("token", "ann", "--cluster", fleet.cluster)
        token = shutil.copy(fleet.cluster / "tokens" / "ann", tmp_path)
        copy = shutil.copytree(fleet.cluster, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
        fleet.prepare_again(TOWN, "--hosts", 4)
        succeeds("revoke", "ann", "--cluster", copy)
        fleet.run_until_ready("host-3")
        folder = ClusterFolder(fleet.cluster)
        access = persons_access(folder, addresses := folder.addresses(), Path(token))
        until(lambda: "ann was revoked" in call(addresses.hosts[3], access, KEYS_PATH, None, 10)[1].get("reason", ""))


def add_a_roof(tmp_path):
    new_rows = {
        "tables/devices.csv": ["roof4,street,solar,F01,5,4,1"],
        "tables/links.csv": [f"roof{number},roof4" for number in range(4)],
        "boxes.csv": [f"roof4,{address_text(loopback_addresses(1, 0).hosts[0])},127.0.0.1,4"],
    }
    for name, rows in new_rows.items():
        (tmp_path / name).write_text("\n".join([(tmp_path / name).read_text(), *rows]))


@pytest.mark.parametrize("has_tokens", [True, False])
def test_no_new_box_gets_a_void_key(tmp_path, capsys, has_tokens):
    with Machines(tmp_path, boxes=[4]) as boxes:
        store, last = boxes.folder.keys, boxes.all[-1]
        copy = shutil.copytree(store.path, tmp_path / "copies" / "rotating")
        assert boxes.do("rotate-keys", folder=copy) == 0
        add_a_roof(tmp_path)
        prepare = preparer(store.path)
        if has_tokens:
            hand_out_tokens(copy, store.path)
            with pytest.raises(AssertionError):
                prepare(5)
            assert "First run `fairvolt keys`" in capsys.readouterr().err and boxes.do("keys") == 0
        prepare(5)
        badge = store.credential(boxes.folder.machines()[4]).link.badge
        assert not boxes.keyrings[last].revocations.voids(badge)


@still_broken("only a box could tell the folder of the rotation")
def test_nor_if_no_box_answers(tmp_path):
    with Machines(tmp_path, boxes=[4]) as boxes:
        store = boxes.folder.keys
        assert boxes.do("rotate-keys", folder=shutil.copytree(store.path, tmp_path / "copies" / "rotating")) == 0
        rotated = boxes.keyrings[boxes.all[-1]].revocations
        for box in boxes.all:
            boxes.stop(box)
        add_a_roof(tmp_path)
        preparer(store.path)(5)
        badge = store.credential(boxes.folder.machines()[4]).link.badge
    assert_mended(not rotated.voids(badge), badge.serial)
