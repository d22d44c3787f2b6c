"""A neighbor listens to one box of each device. Whichever of two gets that place, the later start wins."""

import math

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from rigs.drills.agent_links import LinkedStreet


@pytest.fixture
def street(request, tmp_path, monkeypatch):
    with LinkedStreet(request.param, tmp_path, monkeypatch) as street:
        assert street.run(15, lambda: all("version" in box.status for box in street.boxes))
        yield street


def expect_the_later(street, earlier, later, scale):
    street.run(15)
    assert (earlier.exited, later.exited, later.status.get("scale")) == (True, False, scale)
    street.halve(later)


@pytest.mark.parametrize("street", [2, 3, 4], indirect=True)
def test_a_thawed_box_is_first_at_neighbors_that_have_missed_its_replacements_claim(street):
    earlier = street.latest[0]
    street.halve(earlier)
    earlier.frozen, later, neighbors = True, street.replace_box(0), list(street.latest.values())[1:]
    street.run(2, lambda: all(map(later._endpoint.reaches, later._link.peers)))
    later.cut_off = True
    for box in neighbors:
        box.close()
    street.run(2)
    for box in neighbors:
        street.start(box._settings.id)
    earlier.frozen = False
    street.run(1.5)
    later.cut_off = False
    expect_the_later(street, earlier, later, 0.5)


def cut_behind_a_twins_back(street, idle_s=50):
    earlier = street.latest[0]
    earlier.cut_off, later = True, street.replace_box(0)
    street.halve(later)
    street.run(idle_s)  # both then check their copies rarely
    return earlier, later


def let_the_earlier_be_first(street, earlier, later):
    earlier.cut_off, later.cut_off = False, True
    earlier._talk_until_tick = math.inf  # as if it drove
    street.run(2)
    later.cut_off = False


@pytest.mark.parametrize("street", [2, 3], indirect=True)
def test_a_box_comes_back_from_an_island_while_its_replacement_is_silent(street):
    earlier, later = cut_behind_a_twins_back(street)
    let_the_earlier_be_first(street, earlier, later)
    expect_the_later(street, earlier, later, 0.5)


@pytest.mark.parametrize("street", [2], indirect=True)
def test_it_is_first_at_a_single_neighbor_that_has_lost_its_disk(street):
    earlier, later = cut_behind_a_twins_back(street)
    street.latest[1].close()
    street.start(1, keeps_disk=False)
    let_the_earlier_be_first(street, earlier, later)
    expect_the_later(street, earlier, later, 0.5)


@pytest.mark.parametrize("street", [2], indirect=True)
@pytest.mark.parametrize("first", [0, 1])
@pytest.mark.parametrize("higher", [0, 1])
def test_both_greet_a_restarted_neighbor_in_one_tick(street, first, higher):
    """It offers both the same ticket."""
    twins = cut_behind_a_twins_back(street, idle_s=0)
    twins[higher]._endpoint._peers[1].outbound.next_serials(2**62)
    street.latest[1].close()
    twins[1].cut_off = True
    street.run(2)
    link = street.start(1)._endpoint
    link._connect(link._peers[0], twins[first]._endpoint.address)
    twins[0].cut_off = twins[1].cut_off = False
    expect_the_later(street, *twins, 0.5)


@pytest.mark.parametrize("street", [4], indirect=True)
def test_a_thawed_box_gives_up_the_one_neighbor_that_hears_it_and_that_its_replacement_needs(street):
    earlier = street.latest[0]
    earlier.frozen, later = True, street.replace_box(0)
    street.halve(later)
    street.latest[3].close()
    later.out_of_reach, earlier.frozen = {1}, False
    street.run(3)
    later.out_of_reach = set()
    expect_the_later(street, earlier, later, 0.5)
