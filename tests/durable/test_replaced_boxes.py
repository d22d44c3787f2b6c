"""A box that was replaced comes back, beside one lost or old disk. The street judges every write and every answer."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street, copy_of

from fairvolt.control.registry import polls


class Breach(Exception):
    """The one that a known issue stands for."""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=Breach, reason=reason)


def settled(count, engage=False, **options):
    street = Street(count, **options)
    if engage:
        street.ask(0, "engage")
    street.settle()
    street.run(10)
    return street


def restart(street, device, disk="kept"):
    street.kill(device, disk)
    street.start(device)


def power_cut(street, devices):
    for device in devices:
        street.kill(device, down_ticks=device + 1)


def forbid_a_whole_rating(street, seconds):
    for _ in range(seconds * 10):
        street.step()
        if street.status(0).get("scale") == 1:
            raise Breach("the cut is lost")


def lose_a_disk_beside_a_replaced_witness(seed, unaware):
    """The cut is on 0, on 2 and on the replacement of 1. Then 0 hears only 3 and the earlier 1, which ran on."""
    street = settled(4, seed=seed)
    street.broken_links = [{1, device} for device in unaware]
    street.silent.add(twin := street.replace_box(1))
    street.run(15)
    street.broken_links.append({0, 3})
    street.ask(0, "capacity", scale=0.5)
    for device in (1, 2):
        street.kill(device)
    street.run(1)
    restart(street, 0, "lost")
    street.broken_links, street.silent = [], set()
    forbid_a_whole_rating(street, 20)
    street.boxes = [box for box in street.boxes if box is not twin]
    for device in (1, 2):
        street.start(device)
    street.settle()


@pytest.mark.parametrize("seed", range(3))
def test_a_replaced_witness_that_ran_on_completes_no_majority(seed):
    lose_a_disk_beside_a_replaced_witness(seed, unaware=[])


@known_issue("no box that is up has heard of the replacement")
def test_nor_does_it_beside_a_box_that_missed_both_its_replacement_and_the_cut():
    lose_a_disk_beside_a_replaced_witness(0, unaware=[3])


def test_an_empty_disk_starts_beside_two_running_neighbors_of_three():
    street = settled(4, engage=True)
    street.kill(3)
    restart(street, 0, "lost")
    assert street.ask(0, "capacity", scale=0.5)["in_force"]


def return_to_a_pair(frozen, disk, away_s):
    """The replacement makes a cut and goes down, and its one witness forgets it."""
    street = settled(2)
    old = copy_of(street.disks[1], 1)
    street.silent.add(twin := street.replace_box(0, copy_of(street.disks[0], 0)))
    twin.frozen, back_tick = frozen, street.tick + 10 * away_s
    street.ask(0, "capacity", scale=0.5)
    street.kill(0)
    restart(street, 1, old if disk == "old" else disk)
    street.run(0.5)
    street.run_until(lambda: street.tick == back_tick, away_s)
    twin.frozen, street.serving[0], street.silent = False, twin, set()
    for _ in range(10):
        street.run(2)
        if street.attempt(0, "capacity", id="again", scale=0.5).get("new_scale") == 0.5:
            raise Breach("the first cut is lost")
    return street


def test_after_a_long_freeze_a_box_does_not_take_the_word_of_its_one_witness_if_that_has_restarted():
    street = return_to_a_pair(frozen=True, disk="old", away_s=11)
    assert "if none has, restart it" in street.status(0)["problem"]
    restart(street, 0)
    street.settle()


def test_a_pair_that_was_frozen_together_goes_on():
    street = settled(2, engage=True)
    for frozen, seconds in (True, 60), (False, 1):
        for box in street.boxes:
            box.frozen = frozen
        street.run(seconds)
    street.settle()


@known_issue("it cannot be told from a plain restart of the one neighbor")
@pytest.mark.parametrize(("frozen", "disk"), [(True, "old"), (False, "old"), (False, "lost")])
def test_nor_after_a_short_freeze_or_an_island(frozen, disk):
    return_to_a_pair(frozen, disk, away_s=9)


def four_boxes_of_which_one_stays_dead_through_a_power_cut():
    street = settled(4, engage=True)
    street.kill(2)
    street.ask(0, "capacity", scale=0.5)
    power_cut(street, (0, 1, 3))
    street.run(30)
    return street


@known_issue("it cannot be told from a replaced box beside one old disk")
def test_three_boxes_of_four_come_back_from_a_power_cut():
    if "also needs one of [2]" in (four_boxes_of_which_one_stays_dead_through_a_power_cut().status(0)["problem"] or ""):
        raise Breach("it waits for the dead box")


def test_they_do_once_the_dead_one_is_out_of_their_neighbors():
    street = four_boxes_of_which_one_stays_dead_through_a_power_cut()
    for device in (0, 1, 3):
        assert "out of `[neighbors]`" in street.status(device)["problem"]
        street.neighbors[device].remove(2)
        restart(street, device)
        street.run_until(lambda: street.is_as_acknowledged(device), 20)  # noqa: B023
    assert street.ask(0, "capacity", scale=0.5)["new_scale"] == 0.25
    restart(street, 0, "lost")
    street.run_until(lambda: street.is_as_acknowledged(0), 20)


def boot_a_replaced_box_beside_one_old_disk():
    """Boxes 0, 1 and 3 then hold just what they would after a plain power cut with 2 dead."""
    street = settled(4)
    own, old = street.disks[0], copy_of(street.disks[1], 1)
    street.kill(0, copy_of(own, 0))
    street.broken_links = [{0, 3}]
    street.start(0)
    street.ask(0, "capacity", scale=0.5)
    street.kill(2)
    street.kill(0, own)
    street.kill(1, old)
    street.broken_links = []
    power_cut(street, (0, 1, 3))
    return street


def test_that_wait_keeps_a_cut_from_a_replaced_box_beside_one_old_disk(monkeypatch):
    street = boot_a_replaced_box_beside_one_old_disk()
    forbid_a_whole_rating(street, 30)
    street.start(2)
    street.settle()
    monkeypatch.setattr(polls, "_OLD_DISKS", 0)
    street = boot_a_replaced_box_beside_one_old_disk()
    with pytest.raises(AssertionError, match="an epoch is shared"):
        street.run(30)
    assert street.serving[0].node.registry.record(0).scale == 1


@known_issue("an island obeys a release at once, and this one is new to it")
def test_a_late_release_to_a_retired_twin_in_an_island_leaves_its_replacement_alone():
    street = settled(4, engage=True)
    street.ask(0, "retire")
    street.silent.add(twin := street.replace_box(0))
    for kind in ("release", "enroll", "engage"):
        street.ask(0, kind, id=kind)
    street.settle()
    writes = twin.writes
    street.send(twin, "release", {"id": "release"}, lambda answer: None)
    street.run(5)
    if twin.writes > writes:
        raise Breach("it hands back what its replacement drives")
