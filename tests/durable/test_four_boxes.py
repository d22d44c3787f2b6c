"""Four boxes, of which one is dead or out of reach. The street judges every write and every answer."""

from functools import partial

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import copy_of, restart, settled
from known_faults import assert_mended, still_broken
from rigs.drills.witness_schedules import FourBoxSchedule

from fairvolt.control.registry import polls
from fairvolt.control.registry.recovery import Stage
from fairvolt.control.registry.transport import MessageType

LIVE = (0, 1, 3)


def power_cut(street, devices):
    for device in devices:
        street.kill(device, down_ticks=device + 1)


def go_on_without_2(street):
    street.run_until(lambda: all(map(street.is_as_acknowledged, LIVE)), 15)
    for device in LIVE:
        street.ask(device, "capacity", scale=0.5)


def test_a_box_that_has_just_acknowledged_a_change_without_the_dead_one_comes_back_from_a_power_cut():
    street = settled(4, engage=True)
    street.kill(2)
    street.ask(0, "capacity", scale=0.5)
    power_cut(street, LIVE)
    street.run_until(lambda: street.is_as_acknowledged(0), 15)


@pytest.mark.parametrize("seed", range(2))
def test_three_outlast_power_cuts_and_the_loss_of_each_disk(seed):
    street = settled(4, engage=True, seed=seed)
    street.kill(2)
    street.run(5)
    for device in LIVE:
        power_cut(street, LIVE)
        go_on_without_2(street)
        restart(street, device, "lost")
        go_on_without_2(street)
    street.start(2)
    street.settle()


def test_one_restarts_while_the_others_stall():
    street = settled(4, engage=True)
    street.kill(2)
    street.run(5)
    restart(street, 0)
    for frozen in (True, False):
        street.serving[1].frozen = street.serving[3].frozen = frozen
        street.run(2)
    go_on_without_2(street)


def test_another_may_die_once_the_first_answers_again():
    street = settled(4, engage=True)
    street.kill(1)
    street.run(5)
    street.start(1)
    street.settle()
    street.kill(2)
    go_on_without_2(street)


def test_a_box_that_was_silent_counts_again_beside_one_whose_disk_is_full():
    street = settled(4, engage=True)
    street.disks[1].full.add(1)
    street.silent.add(street.serving[2])
    street.run(5)
    street.silent.clear()
    assert street.ask(0, "capacity", scale=0.5)["in_force"]


def hear_1_again_once_it_is_left_out():
    street = settled(4, engage=True)
    street.silent.add(street.serving[1])
    street.run(5)
    street.silent.clear()
    return street


@still_broken("the one that has failed may hold a seal, by which it vouches for every change")
@pytest.mark.parametrize("fault", ["dies", "disk fills up"])
def test_another_may_fail_just_as_the_first_is_heard_again(fault):
    street = hear_1_again_once_it_is_left_out()
    street.kill(2) if fault == "dies" else street.disks[2].full.add(2)
    street.order(0, "capacity", scale=0.5)
    street.run(20)
    waited = bool(street.errands[0])
    street.start(2) if fault == "dies" else street.disks[2].full.clear()
    street.run_until(lambda: not street.errands[0], 20)
    street.settle()
    assert_mended(not waited, "it waits for the box that has failed")


def test_without_that_wait_a_cut_is_lost_to_two_backups():
    """Boxes 0, 2 and 3 then hold just what they would if 1 had never come back."""
    street = hear_1_again_once_it_is_left_out()
    old = {device: copy_of(street.disks[device], device) for device in (0, 3)}
    street.kill(2)
    street.serving[0].node.registry.recovery.roll_call._others = lambda witness, test: True
    street.order(0, "capacity", scale=0.5)
    street.run_until(lambda: not street.errands[0], 20)
    for device in (0, 1, 3):
        street.kill(device, old.get(device, "kept"))
    street.run(1)
    for device in (0, 2, 3):
        street.start(device)
    with pytest.raises(AssertionError, match="past an acknowledged cut"):
        street.run(30)


def test_a_seal_that_comes_back_on_an_old_disk_vouches_for_nothing():
    street = settled(4)
    street.kill(2)
    street.run(5)
    old = copy_of(street.disks[1], 1)
    street.start(2)
    street.settle()
    street.run(3)
    restart(street, 3, "lost")  # with its word that the seal was lifted
    street.settle()
    street.run(3)
    street.disks[3].full.add(3)
    street.ask(0, "capacity", scale=0.5)
    for device, disk in enumerate(("lost", old, "kept", "kept")):
        street.kill(device, disk)
    street.run(1)
    street.disks[3].full.clear()
    for device in street.devices:
        street.start(device)
    for store in (street.serving[witness].node.registry.replicas for witness in (1, 3)):
        store.serve = partial(miss_copies, store.serve)
    street.run_until(lambda: street.serving[0].node.registry.recovery.stage == Stage.ADOPTING, 20)
    street.kill(2)
    street.run(3)
    street.kill(0, "lost")
    power_cut(street, LIVE)
    street.run(20)
    assert street.status(0)["state"] == "recovering"
    street.start(2)
    street.settle()


def miss_copies(serve, holder, host, message):
    if (message.kind, message.device) != (MessageType.STORE, 0):
        serve(holder, host, message)


def test_a_quiet_street_writes_nothing():
    street = settled(4, engage=True)
    writes = [disk.writes for disk in street.disks]
    street.run(120)
    assert [disk.writes for disk in street.disks] == writes


def test_a_box_is_seldom_left_out_for_mere_loss():
    """Each time, the failure of another would stop every change."""
    street = settled(4, loss=0.4)
    writes = sum(disk.writes for disk in street.disks)
    street.run(200)
    assert sum(disk.writes for disk in street.disks) - writes < 25


def lose_one_in_the_power_cut():
    street = settled(4, engage=True)
    street.kill(2)
    power_cut(street, LIVE)
    street.run(30)
    return street


@still_broken("it cannot be told from a replaced box beside one old disk")
def test_three_come_back_from_a_power_cut_that_the_fourth_did_not_outlive():
    problem = lose_one_in_the_power_cut().status(0)["problem"] or ""
    assert_mended("also needs one of [2]" not in problem, problem)


def test_they_do_once_the_dead_one_is_out_of_their_neighbors():
    street = lose_one_in_the_power_cut()
    for device in LIVE:
        assert "out of `[neighbors]`" in street.status(device)["problem"]
        street.neighbors[device].remove(2)
        restart(street, device)
        street.run_until(lambda: street.is_as_acknowledged(device), 20)  # noqa: B023
    street.ask(0, "capacity", scale=0.5)
    restart(street, 0, "lost")
    street.run_until(lambda: street.is_as_acknowledged(0), 20)


def boot_a_replaced_box_beside_one_old_disk(once_without_2=False):
    """Boxes 0, 1 and 3 then hold just what they would if 2 had died in a plain power cut."""
    street = settled(4, engage=True)
    if once_without_2:
        street.kill(2)
        street.run(5)
    old = copy_of(street.disks[1], 1)
    if once_without_2:
        street.start(2)
        street.settle()
        street.run(2)
    own = street.disks[0]
    street.kill(3)
    restart(street, 0, copy_of(own, 0))
    street.ask(0, "capacity", scale=0.5)
    street.kill(2)
    street.kill(0, own)
    street.kill(1, old)
    street.run(1)  # what is on the air lands
    power_cut(street, LIVE)
    return street


@pytest.mark.parametrize("once_without_2", [False, True])
def test_that_wait_keeps_a_cut_from_a_replaced_box_beside_one_old_disk(once_without_2):
    street = boot_a_replaced_box_beside_one_old_disk(once_without_2)
    street.run(30)
    assert street.status(0)["state"] == "recovering"
    street.start(2)
    street.settle()


def test_without_it_that_cut_is_lost(monkeypatch):
    street = boot_a_replaced_box_beside_one_old_disk()
    monkeypatch.setattr(polls, "_OLD_DISKS", 0)
    monkeypatch.setattr(polls.Witnesses, "has_say", lambda self, witness, start: start.trusted)
    with pytest.raises(AssertionError, match="an epoch is shared"):
        street.run(30)
    assert street.serving[0].node.registry.record(0).scale == 1


def test_a_start_drives_while_it_waits_for_a_neighbor_that_is_down_but_answers_only_then():
    street = settled(9, engage=True)
    street.kill(8)
    restart(street, 0, "lost")
    street.run_until(lambda: street.serving[0].writes, 6.5)
    assert street.status(0)["state"] == "recovering"
    street.ask(0, "capacity", scale=0.5)
    assert street.status(0)["state"] == "enrolled"


@still_broken("a silent neighbor may yet answer, with a later record")
def test_such_a_start_answers_as_soon_as_it_drives():
    street = settled(9, engage=True)
    street.kill(8)
    restart(street, 0, "lost")
    street.run_until(lambda: street.serving[0].writes, 6.5)
    state = street.status(0)["state"]
    street.run_until(lambda: street.status(0)["state"] == "enrolled", 6)
    assert_mended(state == "enrolled", state)


@pytest.mark.parametrize("seed", range(3))
def test_a_seeded_schedule(seed):
    assert FourBoxSchedule(seed).run()["capacity acknowledged"]
