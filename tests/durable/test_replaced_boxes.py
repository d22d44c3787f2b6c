"""A box that was replaced comes back, beside one lost or old disk. The street judges every write and every answer."""

import random

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import copy_of, restart, settled

from fairvolt.control.registry.recovery import LONG_FREEZE_TICKS, MOST_GENERATION, Inheritance


class Breach(Exception):
    """The one that a known issue stands for."""


def known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=Breach, reason=reason)


def forbid_a_whole_rating(street, seconds):
    for _ in range(seconds * 10):
        street.step()
        if street.status(0).get("scale") == 1:
            raise Breach("the cut is lost")


def lose_a_disk_beside_a_replaced_witness(seed, unaware, disk="lost", count=4):
    """The cut is on a bare majority, with the replacement of 1. Then 0 hears only the rest and the earlier 1."""
    street = settled(count, seed=seed)
    holders, missed = range(1, count // 2 + 1), range(count // 2 + 1, count)
    old = copy_of(street.disks[0], 0)
    street.broken_links = [{1, device} for device in unaware]
    street.silent.add(twin := street.replace_box(1))
    street.run(15)
    street.broken_links += [{0, device} for device in missed]
    street.ask(0, "capacity", scale=0.5)
    for device in holders:
        street.kill(device)
    street.run(1)
    restart(street, 0, old if disk == "old" else disk)
    street.broken_links, street.silent = [], set()
    forbid_a_whole_rating(street, 20)
    street.boxes = [box for box in street.boxes if box is not twin]
    for device in holders:
        street.start(device)
    street.settle()


@pytest.mark.parametrize("seed", range(3))
def test_a_replaced_witness_that_ran_on_completes_no_majority(seed):
    lose_a_disk_beside_a_replaced_witness(seed, unaware=[])


@pytest.mark.parametrize("disk", ["lost", "old"])
@pytest.mark.parametrize("seed", range(2))
def test_nor_does_it_beside_a_box_that_missed_both_its_replacement_and_the_cut(seed, disk):
    lose_a_disk_beside_a_replaced_witness(seed, unaware=[3], disk=disk)


def test_nor_beside_two_such_boxes_of_six():
    lose_a_disk_beside_a_replaced_witness(0, unaware=[4, 5], count=6)


@pytest.mark.parametrize(("count", "disk"), [(5, "lost"), (5, "old"), (4, "lost")])
def test_nor_beside_a_holder_on_an_empty_disk(count, disk):
    """Box 3 has missed it all: of five it was out of reach, and of four it is dead, and left out."""
    street = settled(count)
    old, holders = copy_of(street.disks[0], 0), [1, 4][: count - 3]
    if count == 4:
        street.kill(3)
        street.run(5)
    street.broken_links = [{1, 3}]
    street.silent.add(twin := street.replace_box(1))
    street.run(15)
    street.broken_links.append({0, 3})
    street.ask(0, "capacity", scale=0.5)
    for device in (0, 2, *holders):
        street.kill(device)
    street.run(1)
    restart(street, 0, old if disk == "old" else disk)
    restart(street, 2, "lost")
    street.broken_links, street.silent = [], set()
    forbid_a_whole_rating(street, 20)
    street.boxes = [box for box in street.boxes if box is not twin]
    for device in set(street.devices) - set(street.serving):
        street.start(device)
    street.settle()


def test_an_empty_disk_starts_beside_two_running_neighbors_of_three():
    street = settled(4, engage=True)
    street.kill(3)
    restart(street, 0, "lost")
    assert street.ask(0, "capacity", scale=0.5)["in_force"]


def return_to_a_pair(frozen, disk, away_s, engage=False):
    """The replacement makes a cut and goes down, and its one witness forgets it."""
    street = settled(2, engage)
    old = copy_of(street.disks[1], 1)
    street.silent.add(twin := street.replace_box(0, copy_of(street.disks[0], 0)))
    twin.frozen, back_tick = frozen, street.tick + 10 * away_s
    if engage:  # its cable is out, so it has lost its inverter too
        twin.driver.poll = lambda: None
    street.ask(0, "capacity", scale=0.5)
    street.kill(0)
    restart(street, 1, old if disk == "old" else disk)
    street.run(0.5)
    street.run_until(lambda: street.tick >= back_tick, away_s)
    vars(twin.driver).pop("poll", None)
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


def test_within_a_shorter_freeze_no_replacement_acknowledges_anything():
    street = settled(2)
    street.serving[0].frozen = True
    street.replace_box(0, copy_of(street.disks[0], 0))
    street.order(0, "capacity", scale=0.5)
    street.run(LONG_FREEZE_TICKS / 10)
    assert street.errands[0]
    street.run_until(lambda: not street.errands[0], 2)


def test_nor_does_one_that_had_long_waited_for_their_witness():
    street = settled(2)
    twin = street.replace_box(0, copy_of(street.disks[0], 0))
    street.silent.add(street.serving[0])
    street.run(LONG_FREEZE_TICKS / 10)
    twin.frozen, street.silent = True, set()
    street.order(0, "capacity", scale=0.5)
    street.run(LONG_FREEZE_TICKS / 10)
    assert street.errands[0]
    street.run_until(lambda: not street.errands[0], 5)


@known_issue("it cannot be told from a plain restart of the one neighbor")
@pytest.mark.parametrize("disk", ["old", "lost"])
def test_nor_after_an_island(disk):
    return_to_a_pair(False, disk, away_s=11)


@pytest.mark.parametrize(("disk", "generation"), [("old", 1), ("lost", MOST_GENERATION)])
def test_a_later_generation_has_its_changes_again_when_it_returns(disk, generation):
    """Meanwhile the replaced box has started twice, beside a witness that has forgotten the replacement."""
    street, inherited = settled(2), Inheritance().in_generation(generation)
    replaced, old = copy_of(street.disks[0], 0), copy_of(street.disks[1], 1)
    street.kill(0, "lost")
    street.start(0, inherited)
    street.ask(0, "capacity", scale=0.5)
    replacement = copy_of(street.disks[0], 0)
    street.kill(0, replaced)
    restart(street, 1, old if disk == "old" else disk)
    for _ in range(2):
        street.start(0).epoch_before = 0  # nothing that is up knows of a later one
        street.run_until(lambda: "version" in street.status(0), 30)
        street.kill(0)
    street.disks[0] = replacement
    street.start(0, inherited)
    assert street.ask(0, "capacity", scale=0.5)["new_scale"] == 0.25


@pytest.mark.parametrize("disk", ["old", "lost"])
def test_an_engaged_box_that_has_lost_its_inverter_too_does_not_take_that_word(disk):
    street = return_to_a_pair(False, disk, away_s=20, engage=True)
    assert "if none has, restart it" in street.status(0)["problem"]


@pytest.mark.parametrize("disk", ["old", "lost"])
@pytest.mark.parametrize(("kind", "fields"), [("capacity", {"scale": 0.5}), ("retire", {}), ("release", {})])
def test_nor_does_one_that_was_cut_off_during_its_probe(kind, fields, disk):
    street = settled(2)
    street.order(0, "engage")
    street.run_until(lambda: street.serving[0].writes, 10)
    old = copy_of(street.disks[1], 1)
    street.silent.add(twin := street.replace_box(0, copy_of(street.disks[0], 0)))
    twin.driver.poll = lambda: None
    street.errands[0].clear()
    street.ask(0, "engage")
    street.ask(0, kind, **fields)
    street.kill(0)
    restart(street, 1, old if disk == "old" else disk)
    street.run(4)
    street.serving[0], street.silent = twin, set()
    street.run(3)
    del twin.driver.poll
    street.run(20)
    assert "if none has, restart it" in street.status(0)["problem"]


@pytest.mark.parametrize("disk", ["kept", "lost"])
@pytest.mark.parametrize("engage", [True, False])
def test_a_box_that_drives_on_or_watches_needs_no_operator_when_its_one_neighbor_restarts(engage, disk):
    street = settled(2, engage)
    street.kill(1, disk, 300)
    street.run(30)
    street.settle()


def test_nor_does_one_whose_command_has_lapsed_if_that_neighbor_is_back_soon():
    street = settled(2, engage=True)
    street.run(30)
    street.serving[0].driver.poll = lambda: None
    street.kill(1, "kept", 50)
    street.run(20)
    del street.serving[0].driver.poll
    street.settle()


@pytest.mark.parametrize(("kind", "fields"), [("capacity", {"scale": 0.5}), ("capacity", {"scale": 2}), ("retire", {})])
def test_a_replacement_acknowledges_no_change_while_the_earlier_box_commands(kind, fields):
    street = settled(2, engage=True)
    street.ask(0, "capacity", scale=0.5)
    street.silent.add(street.replace_box(0))
    street.order(0, kind, **fields)
    street.run(30)
    assert street.errands[0]


@pytest.mark.parametrize("first", ["retire", "release", "watch"])
def test_a_box_that_has_seen_its_replacements_commands_does_not_take_that_word_either(first):
    street = settled(2, engage=first != "watch")
    if first == "retire":
        street.ask(0, first)
    old = copy_of(street.disks[1], 1)
    street.silent.add(twin := street.replace_box(0))
    for kind in ("enroll",) if first == "retire" else ("release", "enroll", "engage"):
        street.ask(0, kind)
    street.ask(0, "capacity", scale=0.5)
    street.kill(0)
    restart(street, 1, old)
    street.run(1)
    writes, street.serving[0], street.silent = twin.writes, twin, set()
    forbid_a_whole_rating(street, 20)
    assert twin.writes == writes
    assert "if none has, restart it" in street.status(0)["problem"]


def pair_after_a_minute(replaced, disk):
    """What box 0 has heard, and what both disks hold, as its neighbor starts again."""
    street = settled(2, loss=0)
    box, old, back_tick = street.serving[0], copy_of(street.disks[1], 1), street.tick + 600
    street.silent.add(box)
    street.run(1)
    box.inbox = heard = []
    if replaced:
        street.replace_box(0, copy_of(street.disks[0], 0))
        street.ask(0, "capacity", scale=0.5)
        street.kill(0)
    street.kill(1, old if disk == "old" else disk)
    street.run_until(lambda: street.tick == back_tick, 60)
    registers = street.inverters[0].command, street.inverters[0].timer_s, street.inverters[0].written_s
    return heard, box.node.status(0), box.node.records(), street.disks[1].load([1]), registers


@pytest.mark.parametrize("disk", ["old", "lost"])
def test_there_neither_box_nor_the_inverter_holds_a_trace_of_the_replacement(disk):
    assert pair_after_a_minute(True, disk) == pair_after_a_minute(False, disk)


def pair_after_a_lapse(replaced):
    """The command of box 0 lapses while it hears nothing. Then it watches its inverter, until 1 starts again."""
    street = settled(2, engage=True, loss=0)
    box, old, back_tick = street.serving[0], copy_of(street.disks[1], 1), street.tick + 600
    street.silent.add(box)
    box.driver.poll = lambda: None
    street.run(3)
    del box.driver.poll
    street.run(1)
    if replaced:  # by a box that reaches the inverter only once the retirement is stored
        street.replace_box(0, copy_of(street.disks[0], 0))
        street.serving[0].driver.poll = lambda: None
        street.order(0, "retire")
        street.run(15)
        del street.serving[0].driver.poll
        street.run_until(lambda: not street.errands[0], 20)
        street.kill(0)
    street.kill(1, old)
    street.run_until(lambda: street.tick == back_tick, 60)
    street.serving[0], street.silent = box, set()
    return street


def test_nor_does_anything_tell_a_box_whose_command_has_lapsed_that_it_may_go_on(monkeypatch):
    """So its wait cannot end by itself: the restart that it asks for is an operator's word."""
    ids, states = random.Random(), []
    monkeypatch.setattr("secrets.token_hex", lambda size: ids.randbytes(size).hex())
    for replaced in True, False:
        ids.seed(0)
        street = pair_after_a_lapse(replaced)
        assert street.acknowledged[0].enrolled != replaced
        records = street.serving[0].node.records()
        states.append((street.status(0), records, street.disks[1].load([1]), vars(street.inverters[0])))
    assert states[0] == states[1]


def go_on_once_the_neighbor_is_back(street):
    street.start(1)
    street.run(60)
    if "if none has, restart it" in (street.status(0)["problem"] or ""):
        restart(street, 0)
        street.settle()
        raise Breach("it waits for a restart by hand")


@known_issue("it cannot be told from a replacement whose changes that neighbor's disk has lost")
def test_a_box_whose_command_has_lapsed_needs_no_operator_after_its_one_neighbors_long_reboot():
    street = pair_after_a_lapse(replaced=False)
    go_on_once_the_neighbor_is_back(street)


@known_issue("a replacement may have commanded during the lapse, and the empty disk would not know")
def test_nor_if_that_neighbor_loses_its_disk_just_as_the_command_begins_anew():
    street = settled(2, engage=True)
    street.kill(1, "lost")
    street.inverters[0].command = None
    street.run(3)
    go_on_once_the_neighbor_is_back(street)


def leave_the_replacement_alone(street, twin, seconds):
    street.settle()
    writes = twin.writes
    street.send(twin, "release", {"id": "release"}, lambda answer: None)
    street.run(seconds)
    assert twin.writes == writes
    assert street.is_as_acknowledged(0)


@pytest.mark.parametrize("retired", [True, False])
def test_a_late_release_to_a_twin_in_an_island_leaves_its_replacement_alone(retired):
    street = settled(4, engage=True)
    if retired:
        street.ask(0, "retire")
    street.silent.add(twin := street.replace_box(0))
    for kind in ("release", "enroll", "engage"):
        street.ask(0, kind, id=kind)
    leave_the_replacement_alone(street, twin, 30)


def test_a_retired_box_in_an_island_hands_back_once_its_release_is_stored():
    street = settled(4, engage=True)
    street.ask(0, "retire")
    street.silent.add(box := street.serving[0])
    street.order(0, "release")
    street.run(20)
    street.silent.remove(box)
    street.run_until(lambda: not street.errands[0], 10)
    street.settle()


def test_a_box_that_has_let_go_in_an_island_may_write_no_more():
    """A real driver tries again for as long as its inverter does not answer."""
    street = settled(4, engage=True)
    street.silent.add(box := street.serving[0])
    street.order(0, "release")
    street.run(9)
    assert street.inverters[0].command is None
    assert not box.driver._write()
