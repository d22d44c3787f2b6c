"""A stolen host holds a copy of another's record, and has altered it. The inverter shows what is true."""

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.drills.hosts import Drill, settle, village

from fairvolt.control.registry.records import Entry
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import Message, MessageType
from fairvolt.control.rules import find_rule

LIES = {"cut": {"scale": 1.0}, "retire": {"enrolled": True}}


def changed_drill(change, monkeypatch):
    drill = Drill(village(12), placed=np.arange(12) % 3, rule=find_rule("none"))
    drill.run(1)
    true = settle(drill, change, device=0, **({"scale": 0.5} if change == "cut" else {"kind": "retire"})).record
    monkeypatch.setattr(drill.judge, "_contents", {})  # or it would end the drill at this very breach
    return drill, true


def alter(drill, host, false):
    disk = drill.disks[host]
    copies = [entry for entry in disk.load(drill.holders_on(host)) if entry[1:3] == (0, false.version)]
    disk.write(drill.tick, [entry._replace(body=false.encode()) for entry in copies])
    disk.poll(drill.tick + 1)


def recovered(drill):
    drill.step()
    drill.run_until(lambda: "scale" in drill.status(0), 10)
    return drill.status(0)["scale"], drill.status(0)["state"] == "enrolled"


@pytest.mark.parametrize("change", LIES)
@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_a_host_takes_no_false_record_from_a_stolen_one(disk, change, monkeypatch):
    drill, true = changed_drill(change, monkeypatch)
    alter(drill, 1, true._replace(**LIES[change]))
    drill.kill(1, down_ticks=1)
    drill.freeze(2, 20)  # so that the thief answers first
    drill.kill(0, disk, down_ticks=1)
    assert recovered(drill) == (true.scale, true.enrolled)


def test_nor_one_that_a_handover_has_put_on_its_own_disk(monkeypatch):
    drill, true = changed_drill("cut", monkeypatch)
    alter(drill, 0, true._replace(scale=1.0))
    drill.kill(0, down_ticks=1)
    assert recovered(drill) == (0.5, True)


def test_nobody_can_have_a_controller_overwrite_or_erase_its_own_record(monkeypatch):
    true, store = changed_drill("cut", monkeypatch)[1], ReplicaStore(lambda *_: None)
    store.load([Entry(0, 0, true.version, true.encode())])
    for false in (true._replace(scale=1.0), true._replace(version=true.version + 1)):
        store.serve(0, 0, Message(MessageType.STORE, 0, false.version, host=1, served_host=1, body=false.encode()))
    assert not store.collect()


@still_broken("a host's copies have no seal, and the inverter shows only the rating and the enrollment")
def test_a_host_that_has_lost_its_disk_takes_no_false_charge(monkeypatch):
    drill, true = changed_drill("cut", monkeypatch)
    monkeypatch.setattr(drill.judge, "see_speakers", lambda speakers: None)  # likewise
    alter(drill, 1, false := true._replace(anchor_soc=0.125))
    drill.kill(1, down_ticks=1)
    drill.freeze(2, 20)
    drill.kill(0, "lost", down_ticks=1)
    assert recovered(drill) == (0.5, True)
    taken = drill.serving[0].node.core._registry.record(0).anchor_soc
    assert_mended(taken != false.anchor_soc, taken)
