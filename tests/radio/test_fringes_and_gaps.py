"""Radios at the edge of a crowd, or beyond it."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import play

from fairvolt.commissioning.preflight.airtime import airtime
from fairvolt.control.frames import Delivery
from fairvolt.control.mesh.census import Census
from fairvolt.control.rules.corridor import RULE
from fairvolt.control.settings import Fleet, blank_settings
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import split
from fairvolt.signals import Why


def substation_at_noon(shared, channel):
    return split(with_channel(replace(load_scenario(shared / "scenarios/noon"), seed=14), channel))[2]


def test_a_radio_beside_a_crowd_does_not_take_its_quiet_neighbors_for_dead(shared):
    run = play(substation_at_noon(shared, "fsk150"), 42, every_ticks=10)
    assert_kept(run.summary)
    assert run.summary["time_to_fair_s"] < 6
    assert run[36:].ratio[:, run.world.devices.zone == run.world.zones.index("F27")].min() > -0.9


def test_nobody_at_a_fringe_falls_back_on_a_slow_channel(shared):
    run = play(substation_at_noon(shared, "fsk50"), 80)
    assert_kept(run.summary)
    assert Why.FALLBACK not in run.why


@pytest.mark.parametrize(("links", "is_crowd"), [(8, True), (30, False)])
def test_long_links_make_no_crowd(links, is_crowd):
    frames, census = np.zeros(40, RULE.frame_type()), Census()
    frames["sender"] = 1 + np.arange(40)
    fleet = Fleet(blank_settings(1), frames["sender"][None, :links], np.empty((1, 0), np.uint32))
    heard = Delivery(np.zeros(40, np.intp), frames, np.arange(40), [], np.ones(1, bool))
    assert any(census.revised(fleet, heard) for _ in range(50)) == is_crowd


def test_validate_warns_of_unfairness_on_a_channel_that_is_mostly_closed():
    slow, closed = (airtime(with_channel(load_scenario("cloud:950"), name)) for name in ("fsk50", "wisun150"))
    assert not slow.concerns() and "unfair" in closed.concerns()[0].text
