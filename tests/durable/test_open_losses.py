"""Where boxes still lose a change, or wait. Each test also passes with its trigger left out."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street, copy_of, restart, settled
from durable.test_growing_witnesses import begun_with, start_on, unlink
from known_faults import assert_mended, still_broken


def with_trigger(name, reason):
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=still_broken(reason))])


def assert_still_derated(street, monkeypatch):
    monkeypatch.setattr(street, "_see_record", lambda box: None)  # or it would end the drill at the repeated epoch
    street.run(30)
    scale = street.status(0).get("scale", 0.5)  # a box that waits shows none
    assert scale in (0.5, 1)
    assert_mended(scale == 0.5, scale)


@with_trigger("both", "an old disk looks like a current one, and no other has the change")
def test_a_derating_outlasts_two_old_disks(both, monkeypatch):
    street = settled(3, reach=1)
    images = [copy_of(street.disks[device], device) for device in (0, 1)]
    street.ask(0, "capacity", scale=0.5)
    restart(street, 1, images[1] if both else "kept")
    restart(street, 0, images[0])
    assert_still_derated(street, monkeypatch)


@with_trigger("is_silent", "the witness waits only 5 s for the record, and then passes for repaired")
def test_a_derating_outlasts_the_only_witnesss_disk_and_then_its_own(is_silent, monkeypatch):
    street = settled(5, links=[(0, 1), *((a, b) for b in range(1, 5) for a in range(1, b))])
    street.ask(0, "capacity", scale=0.5)
    street.broken_links = [{0, 1}] * is_silent
    street.after(300, unlink, street)
    restart(street, 1, "lost")
    street.run_until(lambda: "version" in street.status(1), 60)
    unlink(street)
    restart(street, 0, "lost")
    assert_still_derated(street, monkeypatch)


@with_trigger("is_empty", "to an empty disk they look like neighbors that its operator has taken out")
def test_a_derating_outlasts_a_start_on_settings_that_lack_the_later_neighbors(is_empty, monkeypatch):
    street = begun_with([1])
    image = copy_of(street.disks[0], 0)
    start_on(street, [1, 2, 3, 4])
    street.run_until(lambda: street.is_as_acknowledged(0), 60)
    unlink(street, 1)
    street.ask(0, "capacity", scale=0.5)
    unlink(street, 2, 3, 4)
    street.neighbors[0] = [1]
    start_on(street, [1], "lost" if is_empty else image)
    assert_still_derated(street, monkeypatch)


def assert_answers(street):
    street.run(30)
    assert_mended("version" in street.status(0), 1)


@with_trigger("one_is_dead", "a first start looks like the loss of several disks")
def test_a_new_box_starts_beside_three_of_its_four_witnesses(one_is_dead):
    street = Street(5, links=[(0, each) for each in range(1, 5)])
    if one_is_dead:
        street.kill(4)
    start_on(street, [1, 2, 3, 4], "lost")
    assert_answers(street)


@with_trigger("loses_its_disk", "only its disk shows which witnesses 0.4.0 chose")
def test_an_upgraded_box_starts_beside_four_of_its_five_witnesses(loses_its_disk):
    street = Street(6, links=[(0, each) for each in range(1, 6)])
    street.settle()
    street.run(10)
    street.kill(5)
    street.old_lists = set() if loses_its_disk else {0}
    start_on(street, [1, 2, 3, 4, 5], "lost" if loses_its_disk else "kept")
    assert_answers(street)
