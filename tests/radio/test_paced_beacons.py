"""Stock Wi-SUN, on which the survey sets each beacon's rate."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.runs.zone_runs import play

from fairvolt.commissioning.commission import commission
from fairvolt.scenario.channels import CHANNELS
from fairvolt.scenario.earshot import Earshot, with_channel
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import split


def suburb(devices=1425, scale=0.3):
    """Harrowmere's feeders, on a tenth of the land."""
    world = load_scenario(f"noon:{devices}")
    buses = replace(world.buses, x_m=scale * world.buses.x_m, y_m=scale * world.buses.y_m)
    return with_channel(replace(world, buses=buses), "wisun150")


def messages_at_loss(loss):
    world = suburb()
    world = replace(world, radio=replace(world.radio, loss=loss), events=(), solar=1.0)
    return play(world, 240, every_ticks=10)[60:].message_share


@pytest.mark.parametrize("scale", [1, 0.3, 0.05])
def test_beacons_are_given_under_two_fifths_of_the_air_however_dense_the_town(scale):
    settings = commission(world := suburb(2850, scale)).settings
    per_s = settings["beacon"] / settings["beacon_gap_s"].clip(1)
    assert 0.2 < Earshot(world, CHANNELS["wisun150"]).asked_s(30 * per_s, per_s).max() < 0.4
    assert set(settings["zone"][settings["beacon"]]) == set(settings["zone"])


def test_a_substation_gets_the_same_rates_alone_as_among_others():
    whole = commission(world := with_channel(load_scenario("noon:5700"), "wisun150")).settings
    _, second = split(world)
    alone = commission(second).settings
    np.testing.assert_allclose(alone["beacon_gap_s"], whole["beacon_gap_s"][whole["id"].searchsorted(alone["id"])])


def test_a_dense_suburb_keeps_every_promise_on_half_of_the_air():
    assert_kept(summary := play(suburb(), every_ticks=50).summary)
    assert summary["air_load_worst"] < 0.5


@still_broken("under loss more radios take the beacons for dead, and volunteer")
def test_loss_does_not_raise_its_traffic():
    rise = messages_at_loss(0.6) / messages_at_loss(0.2) - 1
    assert rise < 0.15
    assert_mended(rise <= 0, rise)
