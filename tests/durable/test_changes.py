"""Changes that meet no fault: what is acknowledged, when, and at what cost."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.drills.hosts import Drill, story, village
from rigs.grids import member_feeders

from fairvolt.control.registry import owner
from fairvolt.control.registry.records import MOST_SCALE, DeviceRecord, Request
from fairvolt.control.rules import find_rule
from fairvolt.signals import Why
from fairvolt.units import BATTERY, STEPPER

WORLD = village()
BATTERY_ROW = int(np.flatnonzero(WORLD.devices.kind == BATTERY)[0])


def started(world=WORLD, **options):
    drill = Drill(world, **options)
    drill.run(1)
    return drill


def chain(count):
    world = village(count)
    return replace(world, links=np.column_stack([np.arange(count - 1), np.arange(1, count)]))


def test_a_cold_start_neither_writes_nor_mails():
    drill = started()
    drill.run(20)
    assert (drill.judge.block.epoch == 1).all()
    assert drill.mail_sent == 0
    assert not any(disk.writes for disk in drill.disks.values())


@pytest.mark.parametrize("hosts", [1, 2, 3, 5])
def test_a_change_is_on_three_disks_or_on_all_before_it_is_acknowledged(hosts):
    drill = started(hosts=hosts)
    answer = drill.ask(BATTERY_ROW, "capacity", scale=0.5)
    assert (answer.status, answer.record.scale) == ("acknowledged", 0.5)
    assert len(drill.copies(BATTERY_ROW)) >= min(hosts, 3)
    assert drill.host_of[BATTERY_ROW] in drill.copies(BATTERY_ROW)


def test_attempts_that_overlap_take_effect_once():
    drill = started()
    for _ in range(3):
        drill.send(Request("halve", 3, "capacity", 0.5))
    drill.run(3)
    assert [answer.record.scale for answer in drill.direct_answers] == [0.5] * 3
    assert drill.judge.commits[3] == 1


def test_an_id_cannot_be_used_for_another_request():
    drill = started()
    drill.ask(3, "capacity", id="one", scale=0.5)
    answer = drill.ask(3, "retire", id="one")
    assert (answer.status, answer.reason) == ("refused", "this id was already used for a different request")
    assert drill.status(3)["state"] == "enrolled"


def test_a_rating_can_be_set_outright_within_limits():
    drill = started()
    drill.ask(3, "capacity", id="a", scale=0.1)
    assert drill.ask(3, "capacity", id="b", kva=4.0).status == "acknowledged"
    assert drill.status(3)["kva"] == pytest.approx(4.0)
    assert drill.ask(3, "capacity", id="c", kva=1e9).status == "refused"


@pytest.mark.parametrize(
    ("rating", "hint"), [({"kva": 3800}, "not watts"), ({"kva": 150}, "not watts"), ({"scale": 50}, "0.5 halves")]
)
def test_watts_and_percent_are_refused_and_change_nothing(rating, hint):
    drill = started()
    before = drill.status(3)
    answer = drill.ask(3, "capacity", **rating)
    assert (answer.status, hint in answer.reason) == ("refused", True)
    assert (drill.status(3)["state"], drill.status(3)["scale"]) == ("enrolled", 1)
    assert (drill.status(3)["kva"], drill.status(3)["kw"]) == (before["kva"], before["kw"])


def test_a_refused_request_stays_refused_once_it_would_fit_and_its_id_can_be_corrected():
    drill = started()
    assert drill.ask(3, "capacity", id="slip", scale=50).status == "refused"
    assert drill.ask(3, "capacity", id="cut", scale=0.25).status == "acknowledged"
    assert drill.ask(3, "capacity", id="slip", scale=50).status == "refused"
    assert drill.ask(3, "capacity", id="slip", scale=0.5).record.scale == 0.125


def test_a_rating_that_an_earlier_release_let_grow_can_still_be_cut_and_retired():
    grown = DeviceRecord(3, 1001, 500.0, True, 0.5)
    for request in (Request("a", 3, "capacity", 0.5), Request("b", 3, "retire"), Request("c", 3, "capacity", kva=7)):
        assert grown.refusal(request, 7.6, MOST_SCALE) is None


def test_a_slow_ramp_delays_the_acknowledgment_of_a_cut():
    world = replace(WORLD, devices=replace(WORLD.devices, ramp_kw_s=np.full(len(WORLD.devices), 0.4)))
    drill = started(replace(world, source_pu=1.12), rule=find_rule("ieee1547"))
    drill.run(15)
    answer = drill.ask(3, "capacity", scale=0.1)
    assert (answer.status, answer.reason) == ("retry", "the inverter's output is not yet inside the new rating")
    drill.run(15)
    assert drill.ask(3, "capacity", scale=0.1).record.scale == pytest.approx(0.1)


@pytest.mark.parametrize(("poll_s", "dead_s"), [(1, 0), (1, 0.5), (3, 0.5)])
def test_a_cut_is_not_acknowledged_on_a_polled_reading_that_the_output_has_left_behind(poll_s, dead_s):
    """The judge holds each acknowledgment against the true output."""
    world = replace(
        WORLD,
        inverters=replace(WORLD.inverters, poll_s=poll_s, dead_s=dead_s),
        devices=replace(WORLD.devices, kwh=WORLD.devices.kwh * 100),
    )
    cuts = [(at_s + row / 8, "capacity", [row], {"scale": 0.6}) for at_s in (5, 15) for row in range(24)]
    drill = Drill(story(world, *cuts))
    drill.run_until(lambda: sum(line["status"] == "acknowledged" for line in drill.operator.log) == len(cuts), 40)


def test_a_device_gives_no_power_before_it_is_enrolled_or_after_it_is_retired():
    drill = started(story(WORLD, (2, "enroll", [3], {}), (6, "retire", [3], {})))
    seen = []
    for _ in range(3):
        block = drill.judge.block
        seen.append((drill.status(3)["state"], bool(block.q_kvar[0, 3]), block.why[0, 3] == Why.RETIRED))
        drill.run(4.5)
    assert seen == [("absent", False, True), ("enrolled", True, False), ("retired", False, True)]


def test_an_island_does_not_acknowledge_or_stay_derated_and_writes_its_change_only_once():
    drill = started(story(WORLD, (0, "silence", [3], {}), (1, "capacity", [3], {"scale": 0.5}), (20, "heal", None, {})))
    drill.run(18)
    assert {line.get("reason") for line in drill.operator.log} == {None, "only 0 of 2 other hosts have a copy"}
    assert abs(drill.judge.block.cmd_kvar[0, 3]) == pytest.approx(0.44 * WORLD.devices.kva[3])
    assert sum(disk.writes for disk in drill.disks.values()) == 1
    drill.run_until(lambda: drill.operator.log[-1]["status"] == "acknowledged", 8)


def test_an_island_dips_only_for_the_first_of_the_changes_that_it_cannot_store():
    drill = started(story(WORLD, (0, "silence", [3], {})))
    drill.run(15)
    share_kvar = abs(drill.judge.block.cmd_kvar[0, 3])
    assert share_kvar > 1
    assert drill.ask(3, "retire", id="first").status == "retry"
    drill.run(6)
    for kind, fields in (("capacity", {"scale": 0.5}), ("retire", {})):
        assert drill.ask(3, kind, id=kind, **fields).status == "retry"
        assert abs(drill.judge.block.cmd_kvar[0, 3]) == pytest.approx(share_kvar, rel=0.02)


@pytest.mark.parametrize("trouble", ["full", "slow"])
@pytest.mark.parametrize("whose", [0, 1])
def test_a_bad_disk_stops_acknowledgments_but_not_control(trouble, whose):
    drill = started()
    host = (drill.host_of[3] + whose) % 3
    disk, holders = drill.disks[host], drill.holders_on(host)
    disk.full.update(holders) if trouble == "full" else disk.slow_ticks.update(dict.fromkeys(holders, 60))
    answer = drill.ask(3, "retire")
    assert answer.status == "retry"
    assert ("disk has not synced" if whose == 0 else "only 1 of 2") in answer.reason
    assert (drill.judge.block.command_age_ticks == 1).all()
    disk.full.clear()
    drill.run(3)
    assert drill.ask(3, "retire").status == "acknowledged"


@pytest.mark.parametrize("placed", [[0, 1, 2, 0, 1, 2, 0, 1], [0, 0, 0, 1, 2, 2, 2, 2]])
def test_copies_travel_several_hops_and_come_back_the_same_way(placed):
    world = story(chain(8), (1, "capacity", [0], {"scale": 0.5}))
    drill = started(world, placed=placed, backups=0)
    drill.step()
    drill.run_until(lambda: drill.operator.log[-1]["status"] == "acknowledged", 300)
    assert drill.copies(0) == {0, 1, 2}
    drill.kill(0, "lost", down_ticks=1)
    drill.run(0.2)
    drill.run_until(lambda: drill.status(0).get("scale") == 0.5, 300)


def test_a_quiet_time_writes_nothing_and_mails_little():
    drill = started(story(WORLD, (1, "capacity", range(24), {"scale": 0.9})))
    drill.run(120)
    writes, mail = [disk.writes for disk in drill.disks.values()], drill.mail_sent
    drill.run(120)
    assert sum(disk.writes for disk in drill.disks.values()) - sum(writes) <= 2
    assert (drill.mail_sent - mail) / 24 / 120 < 0.15


def test_a_controller_takes_a_new_epoch_when_its_versions_run_out(monkeypatch):
    monkeypatch.setattr(owner, "VERSIONS_PER_EPOCH", 3)
    drill = started(story(WORLD, *[(1, "capacity", [3], {"scale": 0.9})] * 7))
    drill.run_until(lambda: drill.judge.commits[3] == 7, 40)
    assert drill.judge.block.scale[0, 3] == pytest.approx(0.9**7)
    assert drill.judge.block.epoch[0, 3] == 4


def test_a_regulator_has_no_rating_to_change():
    drill = started(member_feeders.feeder(solar=12))
    answer = drill.ask(int(np.flatnonzero(drill.scenario.devices.kind == STEPPER)[0]), "capacity", scale=0.5)
    assert (answer.status, answer.reason) == ("refused", "a regulator or capacitor has no rating to change")
