"""Boxes whose `[neighbors]` are edited while one is left out. The street judges every write and every answer."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import restart, settled

from fairvolt.control.registry.views import VIEW_VERSION, View


def relink(street, device, neighbors):
    street.neighbors[device] = neighbors
    restart(street, device)


def test_the_box_that_was_left_out_counts_again_once_another_is_taken_out_for_good():
    street = settled(4, engage=True)
    street.kill(1)
    street.run(5)
    street.kill(2)
    for device in (0, 1, 3):
        relink(street, device, [other for other in (0, 1, 3) if other != device])
    for device in (0, 1, 3):
        street.ask(device, "capacity", scale=0.5)


def with_a_fourth_neighbor_for_0():
    """It joins while 2 is left out."""
    street = settled(5, engage=True, links=[(a, b) for b in range(5) for a in range(b) if (a, b) != (0, 4)])
    street.kill(2)
    street.run(5)
    relink(street, 4, [0, 1, 2, 3])
    relink(street, 0, [1, 2, 3, 4])
    street.start(2)
    street.settle()
    street.run(10)
    return street


def test_it_counts_again_once_there_is_a_fourth_neighbor():
    street = with_a_fourth_neighbor_for_0()
    street.kill(1)
    restart(street, 0)
    street.ask(0, "capacity", scale=0.5)


def test_no_seal_outlasts_the_edit():
    """Changes are now made without each of its holders, and a later start with three neighbors would rely on it."""
    street = with_a_fourth_neighbor_for_0()
    for witness in (1, 3):
        stored = {entry[1:3]: entry.body for entry in street.disks[witness].load([witness])}
        assert not View.from_stored(0, stored[0, VIEW_VERSION]).binds(witness)
