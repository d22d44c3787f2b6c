"""Stock Wi-SUN, on which the survey sets each beacon's rate."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import play

from fairvolt.commissioning.collisions import Collisions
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


def messages_at_loss(loss, seed):
    world = suburb()
    world = replace(world, seed=seed, radio=replace(world.radio, loss=loss), events=(), solar=1.0)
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


def test_loss_does_not_raise_its_traffic():
    """One run differs from the next by a few percent, with how many radios mourn by mistake."""
    rises = [messages_at_loss(0.6, seed) / messages_at_loss(0.2, seed) - 1 for seed in (1, 2, 3)]
    assert max(rises) < 0.08 and np.mean(rises) <= 0


def test_after_an_empty_opening_only_those_ask_whose_lapse_would_cost_their_ratio():
    world = with_channel(replace(load_scenario("cloud:950"), solar=0.3), "wisun150")
    rows = np.flatnonzero(~commission(world).settings["beacon"])[::8]
    run = play(world, 63, [{"at_s": 60, "kind": "silence", "devices": world.devices.name[rows].tolist()}])
    push = (run[59:60].ratio * (run[59:60].v_pu - 1) * (run[59:60].ratio > 0.15)).mean(axis=0)[rows]
    spoke = run[60.5:62].messages.any(axis=0)[rows]
    assert np.count_nonzero(push > 1e-4) > 5
    assert spoke[push > 1e-4].mean() > 0.8 and spoke[push < -1e-4].mean() < 0.2


def test_beacons_near_the_source_have_company_themselves():
    """A beacon does not hear its own frames."""
    settings = commission(world := with_channel(load_scenario("cloud:2850"), "wisun150")).settings
    at, rate = world.device_places_m @ [1, 1j] / 1500, settings["beacon"] * 1.02 / settings["beacon_gap_s"].clip(1)
    exposed = np.flatnonzero(settings["swing_pu"][:, 2] < 0.4 * settings["zone_swing_pu"])
    links = Collisions.of(at, exposed, np.flatnonzero(rate), np.empty((0, 2), int), 0.0062 / 0.255)
    heard = np.bincount(links.hearer, rate[links.speaker] * links.understood(rate), len(at))[exposed]
    assert settings["beacon"][exposed].any() and heard.min() > 2.6
