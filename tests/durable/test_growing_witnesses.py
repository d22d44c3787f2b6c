"""A box that takes more witnesses, with old and lost disks. The street judges every write and every answer."""

import random

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street, copy_of, restart
from known_faults import assert_mended, still_broken

from fairvolt.control.registry.records import DeviceRecord, Engagement, WitnessList


def begun_with(witnesses, neighbors=4, **options):
    """Only box 0 hears all the others, which overhear whatever it stores."""
    street = Street(neighbors + 1, links=[(0, each) for each in range(1, neighbors + 1)], **options)
    start_on(street, witnesses, "lost")
    street.run_until(lambda: street.is_as_acknowledged(0), 60)
    street.run(2)
    return street


def start_on(street, witnesses, disk="kept"):
    street.witnesses[0] = witnesses
    restart(street, 0, disk)


def unlink(street, *neighbors):
    street.broken_links = [{0, each} for each in neighbors]


def never_wrong(street, seconds):
    street.run_until(lambda until=street.tick + 10 * seconds: street.is_as_acknowledged(0) or street.tick >= until, 99)


def test_newcomers_that_have_overheard_an_earlier_version_do_not_outvote_the_only_witness():
    street = begun_with([1])
    unlink(street, 2, 3, 4)
    street.ask(0, "capacity", scale=0.5)
    street.run(0.5)
    unlink(street, 1)
    start_on(street, [1, 2, 3, 4], "lost")
    never_wrong(street, 30)
    assert "version" not in street.status(0)
    unlink(street)
    street.run_until(lambda: street.is_as_acknowledged(0), 60)


def test_an_old_image_learns_of_later_witnesses_from_its_record():
    street = begun_with([1])
    image = copy_of(street.disks[0], 0)
    start_on(street, [1, 2, 3, 4])
    street.run_until(lambda: street.is_as_acknowledged(0), 60)
    unlink(street, 1)
    street.ask(0, "capacity", scale=0.5)
    street.run(0.5)
    unlink(street, 2, 3, 4)
    start_on(street, [1], image)
    never_wrong(street, 20)
    assert street.witnesses[0] == [1, 2, 3, 4]
    unlink(street)
    street.run_until(lambda: street.is_as_acknowledged(0), 60)


@pytest.mark.parametrize(("earlier", "holders"), [([1], [2, 3, 4]), ([1, 2, 3], [3, 4, 5])], ids=["most", "some"])
def test_an_image_whose_settings_lack_later_neighbors_waits_for_whoever_may_have_a_change(earlier, holders):
    street, later = begun_with(earlier, holders[-1]), [*range(1, holders[-1] + 1)]
    image = copy_of(street.disks[0], 0)
    start_on(street, later)
    street.run_until(lambda: street.is_as_acknowledged(0), 60)
    street.run(10)
    unlink(street, *{*later} - {*holders})
    street.ask(0, "capacity", scale=0.5)
    unlink(street, *holders)
    street.neighbors[0] = earlier
    start_on(street, earlier, image)
    never_wrong(street, 30)
    assert "version" not in street.status(0)
    unlink(street)
    if holders[0] not in earlier:
        assert "[2, 3, 4]; restart it on the latest" in street.status(0)["problem"]
        street.neighbors[0] = later
        start_on(street, earlier)
    street.run_until(lambda: street.is_as_acknowledged(0), 60)


def test_an_image_whose_later_neighbors_were_removed_says_how_to_go_on():
    street = begun_with([1])
    image = copy_of(street.disks[0], 0)
    start_on(street, [1, 2, 3, 4])
    street.run_until(lambda: street.is_as_acknowledged(0), 60)
    street.ask(0, "capacity", scale=0.5)
    street.run(1)
    unlink(street, 2, 3, 4)
    street.neighbors[0] = [1]
    start_on(street, [1], image)
    never_wrong(street, 20)
    assert "on empty data if they have been removed" in street.status(0)["problem"]
    start_on(street, [1], "lost")
    street.run_until(lambda: street.is_as_acknowledged(0), 60)


def test_on_its_own_disk_it_goes_on_without_neighbors_that_were_taken_out():
    street = begun_with([1, 2, 3, 4])
    street.ask(0, "capacity", scale=0.5)
    unlink(street, 2, 3, 4)
    street.neighbors[0] = [1]
    start_on(street, [1])
    street.run_until(lambda: street.is_as_acknowledged(0), 60)


@still_broken("while it hears nobody, it looks just like a box that is still alone")
def test_an_image_from_when_it_had_no_witness_does_not_undo_a_derating(monkeypatch):
    street = begun_with([])
    image = copy_of(street.disks[0], 0)
    start_on(street, [1, 2, 3, 4])
    street.run_until(lambda: street.is_as_acknowledged(0), 60)
    street.ask(0, "capacity", scale=0.5)
    monkeypatch.setattr(street, "_see_record", lambda box: None)  # or it would end the drill at the repeated epoch
    unlink(street, 1, 2, 3, 4)
    start_on(street, [], image)
    street.run(30)
    scale = street.status(0).get("scale", 0.5)  # a box that waits shows none
    assert scale in (0.5, 1)
    assert_mended(scale == 0.5, scale)


@pytest.mark.parametrize("lone_starts", [1, 5])
def test_but_the_derating_is_back_once_it_hears_any_that_has_it(lone_starts, monkeypatch):
    street = begun_with([])
    image = copy_of(street.disks[0], 0)
    start_on(street, [1, 2, 3, 4])
    street.run_until(lambda: street.is_as_acknowledged(0), 60)
    street.ask(0, "capacity", scale=0.5)
    street.run(2)
    monkeypatch.setattr(street, "_see_record", lambda box: None)
    unlink(street, 1, 2, 3, 4)
    for disk in (image, *["kept"] * (lone_starts - 1)):
        start_on(street, [], disk)
        street.run_until(lambda: "version" in street.status(0), 60)
    unlink(street)
    start_on(street, [2])
    street.run_until(lambda: street.is_as_acknowledged(0), 60)


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_beside_a_dead_witness_it_goes_on_with_those_that_it_had(disk):
    street = begun_with([1, 2, 3, 4], neighbors=5)
    street.ask(0, "capacity", scale=0.5)
    street.run(10)
    street.kill(4)
    start_on(street, [1, 2, 3, 4, 5], disk)
    street.run_until(lambda: street.is_as_acknowledged(0), 40)
    assert street.witnesses[0] == [1, 2, 3, 4]
    street.ask(0, "capacity", scale=0.5)


@pytest.mark.parametrize("is_old", [True, False])
def test_a_record_that_names_no_witnesses_counts_as_naming_those_that_its_release_chose(is_old):
    street = Street(6, links=[(0, each) for each in range(1, 6)])
    street.settle()
    street.ask(0, "capacity", scale=0.5)
    street.run(10)
    street.kill(5)
    street.old_lists = {0} if is_old else set()
    start_on(street, [1, 2, 3, 4, 5])
    never_wrong(street, 30)
    assert bool(street.is_as_acknowledged(0)) == is_old  # any other list may have newcomers, which lack the cut
    if is_old:
        street.ask(0, "capacity", scale=0.5)


@pytest.mark.parametrize("seed", range(6))
def test_no_cut_is_lost_while_starts_are_cut_short_and_images_come_back(seed):
    dice, street, listed = random.Random(seed), begun_with([1], seed=seed), [1]
    images = [([1], copy_of(street.disks[0], 0))]
    for _ in range(12):
        unlink(street, *dice.sample(range(1, 5), dice.choice([0, 0, 1, 3])))
        listed = sorted({*listed, *dice.sample(range(1, 5), dice.choice([0, 1]))})
        witnesses, image = dice.choice([(listed, "kept"), (listed, "lost"), dice.choice(images)])
        start_on(street, witnesses, image if isinstance(image, str) else copy_of(image, 0))
        never_wrong(street, dice.choice([1, 2, 8]))
        if street.is_as_acknowledged(0):
            unlink(street, *dice.sample(street.witnesses[0], (len(street.witnesses[0]) - 1) // 2))
            street.ask(0, "capacity", scale=0.9)
        images.append((street.witnesses[0], copy_of(street.disks[0], 0)))
    unlink(street)
    street.run_until(lambda: street.is_as_acknowledged(0), 60)


@pytest.mark.parametrize("note", [b"", b"x\x9c and so on"])
@pytest.mark.parametrize(
    "witnesses", [None, WitnessList(frozenset(), False), WitnessList(frozenset([7, 49_999]), True)]
)
def test_the_list_comes_back_from_a_records_bytes(note, witnesses):
    record = DeviceRecord(3, 1001, 1.0, True, 0.5).with_engagement(Engagement(b"asked by", True, note, witnesses))
    assert DeviceRecord.decode(3, 1001, record.encode()) == record
    assert record.engagement.released().witnesses == witnesses
