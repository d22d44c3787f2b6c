"""The registry's mail keeps to its part of a shared channel, and still gets its work done."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.drills.channel import ChannelStreet, feeder

from fairvolt.commissioning.commission import commission
from fairvolt.control.registry.transport import Message, MessageType, Transport
from fairvolt.control.rule import FRAME_HEADER
from fairvolt.radio.links import radio_events
from fairvolt.radio.shared_medium import SharedMedium
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.simulation.simulate import simulate


@pytest.fixture(scope="module")
def started():
    street = ChannelStreet(feeder(24))
    last_s = street.times_s(street.has_answered, 150).max()
    load = street.load(min(last_s, 150))
    street.run(120)
    return street, last_s, load


def test_boxes_that_all_start_at_once_leave_most_of_the_air_to_control(started):
    _, last_s, load = started
    assert last_s < 120
    assert load < 0.45
    assert ChannelStreet(feeder(24), takes_turns=False).run(5) > 2


def test_boxes_that_are_all_rerated_take_turns(started):
    street = started[0]
    for device in street.devices:
        street.rerate(device)
    assert street.times_s(street.has_answered, 20).max() < 20
    street.run(5)
    assert street.load(20) < 0.3
    assert [box.record(0).scale for box in street.boxes.values()] == pytest.approx([0.9] * 24)


def test_a_box_that_is_alone_in_losing_its_disk_waits_little(started):
    street = started[0]
    street.run(60)
    scale = street.boxes[5].record(0).scale
    street.restart(5, disk="lost")
    assert street.times_s(street.may_act, 15).max() < 15
    assert street.boxes[5].record(0).scale == scale


def test_loss_raises_no_mail(started):
    street, loads = started[0], []
    street.run(120)
    for loss, seconds in ((0.2, 120), (0.6, 120), (1, 60), (0.2, 20)):
        street.lose(loss)
        loads.append(street.run(seconds))
    assert 0.03 > loads[0] > loads[1] > loads[2]
    assert loads[3] < 0.03


def test_boxes_that_all_store_a_long_record_get_through(started):
    street = started[0]
    for kind, fields in (("engage", {}), ("note", {"note": bytes(700), "engaged": True}), ("release", {})):
        for device in street.devices:
            street.order(device, kind, **fields)
        assert street.times_s(street.has_answered, 200).max() < 200


def test_boxes_that_hear_nothing_take_an_even_share_and_start_once_they_do():
    street = ChannelStreet(feeder(24))
    street.lose(1)
    street.run(20)
    assert street.run(40) < 0.04
    street.lose(0.2)
    assert street.times_s(street.may_act, 120).max() < 120


def test_a_record_of_more_parts_than_a_queue_holds_gets_through():
    world = feeder(12, "fsk50")
    fleet, transport, no_frames = commission(world), Transport(own_burst=480), np.empty(0, FRAME_HEADER)
    radio = replace(world.radio, loss=0), radio_events(world), 1, no_frames.dtype
    medium, whole = SharedMedium(fleet.settings["id"], fleet.neighbors, *radio), set()
    transport.tune(fleet.settings)
    record, is_sent = Message(MessageType.STORE, 0, 1, body=bytes(range(250)) * 5), False
    for tick in range(50):
        transport.begin_tick(None)
        whole |= {transport.receive(tick, *each) for each in medium.deliver(tick, np.ones(12, bool)).mail}
        is_sent = is_sent or transport.send(0, record)
        medium.arrive(tick, no_frames, transport.collect())
    assert record in whole


def test_hosts_rerate_a_zone_as_the_sun_breaks_through(tmp_path):
    world = replace(feeder(60), duration_s=50.0, source_pu=1.03, solar=0.4, load=0.25)
    events = [{"at_s": 10, "kind": "capacity", "scale": 0.9, "devices": world.devices.name.tolist()}]
    assert_kept(simulate(with_events(world, [*events, {"at_s": 12, "kind": "solar", "to": 1.0}]), tmp_path, jobs=1))
    answered_s = [line["t_s"] for line in Record(tmp_path).requests() if line["status"] == "acknowledged"]
    assert len(answered_s) == 60 and max(answered_s) < 15
