"""Where the first boxes go."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import tiny
from rigs.grids.years import uneven_year

from fairvolt.errors import InputError
from fairvolt.launch.sites import study
from fairvolt.launch.sites.breaches import Breaches, Moments, breaches_in
from fairvolt.launch.sites.page import conclusion
from fairvolt.launch.sites.ranking import Site, ranked_sites
from fairvolt.launch.sites.study import Plan, Question, sites
from fairvolt.launch.year.figures import OUT_OF_BAND


def street(homes, **columns):
    roofs = [{"bus": bus, "kind": "solar", "kva": 11} for bus in range(1, homes + 1)]
    return tiny([-1, *[0] * homes], roofs, **{"x_m": 100 * np.arange(homes + 1)} | columns)


def test_a_box_that_is_out_of_range_comes_with_its_relays_if_there_are_enough():
    relief_pu = np.zeros((6, 3), np.float32)
    relief_pu[[0, 1, 4], [0, 2, 1]] = 0.01
    breaches = Breaches(np.array([100, 90, 1]), np.full(3, 0.005), relief_pu)
    assert ranked_sites(street(6), breaches, 3, 250) == [(0, False), (2, True), (4, False)]
    assert ranked_sites(street(6), breaches, 2, 250) == [(0, False), (1, False)]
    assert ranked_sites(street(6), breaches, 2, 450) == [(0, False), (4, False)]


def test_a_second_box_goes_to_another_breach():
    relief_pu = np.array([[0.02, 0], [0.019, 0], [0, 0.004]], np.float32)
    assert [
        site.row for site in ranked_sites(street(3), Breaches(np.ones(2), np.full(2, 0.01), relief_pu), 2, 999)
    ] == [0, 2]


def test_a_box_that_would_push_others_out_loses_to_a_weaker_one():
    """The first home is low. The second is just inside, and the third far from the edge."""
    moments = Moments(np.zeros(1), np.array([[1, 0.94, 0.952, 0.99]]), *np.zeros((2, 1, 3)))
    breaches = breaches_in(street(3), moments, np.ones(1))
    assert breaches.depth_pu == pytest.approx([0.01, -0.002])
    relief_pu = np.array([[0.008, -0.008], [0.004, 0], [0, 0]], np.float32)
    assert ranked_sites(street(3), replace(breaches, relief_pu=relief_pu), 1, 999) == [(1, False)]


def test_the_weak_homes_are_found_and_beat_a_random_choice_on_other_days(monkeypatch):
    monkeypatch.setattr(study, "USUAL_SPEED", 300)
    r_ohm = np.where(np.isin(np.arange(13), [4, 9]), 8.0, 1.0)
    found = sites(street(12, r_ohm=r_ohm, x_ohm=r_ohm), uneven_year(), Question(2, days=2, draws=3), jobs=1)
    assert {site.row for site in found.plan.homes} == {3, 8}
    before, one, both = (found.by_count[count][OUT_OF_BAND] for count in range(3))
    assert both < 0.05 * before and one == pytest.approx(before / 2, rel=0.1)
    assert before - np.median(found.at_random, axis=0)[OUT_OF_BAND] <= 0.55 * (before - both)
    assert np.flatnonzero(found.plan.scenario.devices.takes_part).tolist() == [3, 8]
    assert 'alone do about as well or better: "IEEE 1547"' in conclusion(found)
    assert "alone do less" in conclusion(replace(found, with_settings={"advised": found.by_count[1]}))


@pytest.mark.parametrize("boxes", range(1, 7))
def test_the_first_few_are_the_head_of_the_list(boxes):
    plan = Plan(street(3), ("a", "b", "c"), [Site(row, False) for row in range(3)])
    few = plan.first(boxes)
    assert [*few.regulators, *few.homes] == [*plan.regulators, *plan.homes][: max(boxes, 4)]


def test_more_boxes_than_inverters_are_refused():
    with pytest.raises(InputError, match="only 3 inverters for 4 boxes"):
        sites(street(3), uneven_year(), Question(4))
