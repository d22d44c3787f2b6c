"""Every change gets its answer, and the right one: whatever the inverter is like, and however busy the device."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.drills.hosts import Drill, settle, story, village

from fairvolt.control.registry import owner
from fairvolt.control.registry.rating import Rating
from fairvolt.control.registry.records import DeviceRecord, Request
from fairvolt.control.rules import find_rule
from fairvolt.signals import MEASUREMENT
from fairvolt.units import BATTERY, KVAR_SHARE, SOLAR

WORLD = village(12)
IDLE = find_rule("none")
ROOF = int(np.flatnonzero(WORLD.devices.kind == SOLAR)[0])


def started(world=WORLD, **options):
    drill = Drill(world, **options)
    drill.run(1)
    return drill


def test_two_requests_that_agree_in_16_bits_are_told_apart():
    ratings = {}
    other = next(
        kva
        for kva in np.arange(1, 9, 0.001).tolist()
        if ratings.setdefault(Request("a", 3, "capacity", kva=kva).hash, kva) != kva
    )
    first = ratings[Request("a", 3, "capacity", kva=other).hash]
    drill = started(rule=IDLE)
    assert settle(drill, "a", kva=first).status == "acknowledged"
    assert "different request" in settle(drill, "a", kva=other).reason
    assert drill.status(3)["kva"] == pytest.approx(first)


def test_ids_are_remembered_across_pages_whatever_their_kinds():
    drill, asked = started(rule=IDLE), np.random.default_rng(0).random(100) < 0.5
    requests = [
        (str(n), "capacity" if sets else "enroll", {"scale": 1.0} if sets else {}) for n, sets in enumerate(asked)
    ]
    for _ in range(2):
        assert all(settle(drill, id, kind, **fields).record for id, kind, fields in requests)
        drill.kill(drill.host_of[3], "lost", down_ticks=1)
    assert all(settle(drill, id, "retire").status == "refused" for id, *_ in requests)
    assert drill.judge.commits[3] == len(requests)


@pytest.mark.parametrize("rule", ["none", None])
@pytest.mark.parametrize(("solar", "takes_part"), [(0.5, False), (1.05, True), (1.2, False)])
def test_what_a_roof_gives_by_itself_holds_up_no_answer(solar, takes_part, rule):
    devices = replace(WORLD.devices, takes_part=(np.arange(12) != ROOF) | takes_part, kva=WORLD.devices.kw * 1.5)
    drill = started(replace(WORLD, devices=devices, solar=solar, events=()), **{"rule": IDLE} if rule else {})
    for number, (kind, scale) in enumerate((("capacity", 0.5), ("enroll", None), ("capacity", 1.5), ("retire", None))):
        assert settle(drill, str(number), kind, ROOF, scale=scale).status == "acknowledged"


@pytest.mark.parametrize("kva", [0.01, 0.3, 7.6])
def test_the_rounding_that_a_cut_is_allowed_shrinks_with_the_device(kva):
    measurement, record = np.zeros(1, MEASUREMENT)[0], DeviceRecord(0, 1001, 0.0, True, 0.5)
    assert Rating(BATTERY, kva, kva).excess(record, measurement) <= 0
    measurement["q_kvar"] = kva * 1e-5 + 1e-6
    assert Rating(BATTERY, kva, kva).excess(record, measurement) > 0


def keep_busy(drill, clients, seconds):
    """Each repeats its request 0.3 s after a "try again". Returns how many were acknowledged to each."""
    done, began = [0] * clients, drill.tick

    def send(client):
        drill.send(Request(f"{client} {done[client]}", 3, "capacity", 1.0))

    for client in range(clients):
        drill.after(1 + 33 * client // clients, send, client)
    while drill.tick < began + seconds * 10:
        drill.step()
        for answer in drill.direct_answers:
            assert answer.status != "refused"
            client = int(answer.request.id.split()[0])
            done[client] += answer.status == "acknowledged"
            drill.after(3, send, client)
        drill.direct_answers.clear()
    return done


def test_a_device_that_is_never_idle_takes_new_epochs(monkeypatch):
    monkeypatch.setattr(owner, "VERSIONS_PER_EPOCH", 6)
    drill = started(rule=IDLE)
    assert sum(keep_busy(drill, 4, 40)) > 15
    assert drill.judge.block.epoch[0, 3] > 3


def test_a_cut_that_ends_its_epoch_is_not_acknowledged_on_an_old_polled_reading(monkeypatch):
    """The judge holds each acknowledgment against the true output."""
    monkeypatch.setattr(owner, "VERSIONS_PER_EPOCH", 2)
    world = village(24)
    polled = replace(world.inverters, poll_s=3, dead_s=0.5)
    world = replace(world, inverters=polled, devices=replace(world.devices, kwh=world.devices.kwh * 100))
    cuts = [(at_s + row / 8, "capacity", [row], {"scale": 0.6}) for at_s in (5, 15) for row in range(24)]
    drill = Drill(story(world, *cuts))
    drill.run_until(lambda: sum(line["status"] == "acknowledged" for line in drill.operator.log) == len(cuts), 40)
    assert (drill.judge.block.version[0] // 2 == 2).all()  # made in the second epoch


@pytest.mark.parametrize("clients", [8, 12])
def test_a_long_queue_does_not_leave_each_change_too_little_time(clients):
    drill = started(rule=IDLE)
    drill.disks[drill.host_of[3]].slow_ticks[3] = 12
    done = keep_busy(drill, clients, 60)
    assert sum(done) > 30
    assert sum(done) <= drill.judge.commits[3] <= sum(done) + clients


def test_a_device_that_was_never_enrolled_stays_absent():
    drill = started(story(WORLD, (900, "enroll", [3], {})), rule=IDLE)
    assert settle(drill, "slip", scale=100.0).status == "refused"
    assert settle(drill, "cut", scale=0.5).status == "acknowledged"
    drill.kill(drill.host_of[3], "lost", down_ticks=1)
    drill.run(5)
    assert drill.status(3)["state"] == "absent"
    for kind, state in (("enroll", "enrolled"), ("retire", "retired")):
        settle(drill, kind, kind)
        assert drill.status(3)["state"] == state


def test_the_shares_of_a_total_add_up_after_retirements():
    drill = Drill(story(WORLD, (5, "retire", [3, 4], {})), rule=find_rule("ratio"))
    drill.run(50)
    block = drill.judge.block
    truth = KVAR_SHARE * (WORLD.devices.kva * block.enrolled[0]).sum()
    assert np.nansum(block.total_kvar[0]) == pytest.approx(truth, rel=0.02)
