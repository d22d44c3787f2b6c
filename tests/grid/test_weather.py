from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import event, tiny

from fairvolt.grid.weather import Weather

TWO_PANELS = tiny([-1, 0, 0, -1, 3], [{"bus": 1, "kind": "solar"}, {"bus": 2, "kind": "solar"}])


def weather(*events):
    return Weather(replace(TWO_PANELS, events=events))


def test_a_step_shows_at_its_own_tick():
    sky = weather(event(1, "load", buses=[1], to=2.0))
    assert [sky.at(tick)[1][1] for tick in (0, 9, 10, 11)] == [1, 1, 2, 2]


@pytest.mark.parametrize("ticks", [range(101), [50, 70, 100]], ids=["every tick", "skipping"])
def test_a_later_ramp_takes_over_from_the_present_value_only_where_it_applies(ticks):
    sky = weather(
        event(0, "solar", devices=[0, 1], to=0.0, over_s=10), event(4, "solar", devices=[1], to=1.0, over_s=2)
    )
    sun = {tick: sky.at(tick)[0] for tick in ticks}
    np.testing.assert_allclose([sun[50], sun[70], sun[100]], [[0.5, 0.8], [0.3, 1], [0, 1]])


def test_a_profile_counts_from_its_event_and_holds_its_ends():
    sky = weather(event(2, "solar", devices=[0], profile=np.array([[1, 0.8], [3, 0.4]])))
    assert [sky.at(tick)[0][0] for tick in (19, 20, 40, 50, 99)] == pytest.approx([1, 0.8, 0.6, 0.4, 0.4])


def test_a_source_event_moves_the_source_that_feeds_the_selected_buses():
    assert weather(event(0, "source", buses=[1], to=1.04)).at(0)[2].tolist() == [1.04, 1.04, 1.04, 1, 1]


def test_steady_weather_is_the_same_object_and_a_live_event_changes_it():
    sky = weather(event(0, "heal"))
    before = sky.at(0)[0]
    assert sky.at(5)[0] is before
    sky.add(event(0.6, "solar", devices=[0], to=0.3))
    assert sky.at(6)[0].tolist() == [0.3, 1]
    assert before.tolist() == [1, 1]
