"""The default rule in a crowd: few speak, loss does not make them more, and deaths and liars are still found out."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.runs.zone_runs import device_at, needing, play, voltages_pu, zone

from fairvolt.commissioning.commission import commission
from fairvolt.compiled import kernel
from fairvolt.control.mesh.airtime import Budget, Turns, is_crowded
from fairvolt.control.rule import Heard
from fairvolt.control.rules.corridor import RULE
from fairvolt.control.settings import NOBODY, blank_settings
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import split
from fairvolt.units import SOLAR


def town(need=-0.5, channel="fsk150"):
    return with_channel(needing(need, zone(300)), channel)


def stepped(world, at_s, *events, **options):
    sun = {"at_s": at_s, "kind": "solar", "to": 1}
    return play(replace(world, solar=0.4), at_s + 35, [*events, sun], every_ticks=10, **options)


def crash(world, rows, at_s):
    return {"at_s": at_s, "kind": "crash", "devices": world.devices.name[rows].tolist(), "down_s": 100}


@cache
def at_loss(loss, channel="fsk150"):
    return play(town(channel=channel), 70, [{"at_s": 10, "kind": "radio", "loss": loss}], every_ticks=10)


def crowd(count, round_s):
    settings = blank_settings(count)
    settings["id"], settings["peers"], settings["round_s"], settings["hop_s"] = np.arange(count), count, round_s, 0.13
    return settings


@kernel
def speak_if_solvent(budget, load):
    frames = 0
    for row in range(len(budget)):
        budget[row].earn(load)
        if budget[row].solvent():
            budget[row].spend()
            frames += 1
    return frames


@kernel
def wait_for_turns(turns, waiting):
    for row in range(len(turns)):
        turns[row].note(waiting[row])
        if waiting[row] and turns[row].draw():
            waiting[row] = False


def test_a_crowd_that_always_wants_to_speak_keeps_to_its_load():
    (budget := Budget(400)).start(crowd(400, 1.5))
    frames = [speak_if_solvent(budget, 0.03) for _ in range(3000)]
    assert np.mean(frames[1000:]) * 10 * 1.5 / 400 == pytest.approx(0.03, rel=0.05)


def test_few_of_a_crowd_have_the_first_turn_and_all_have_had_one_soon():
    turns, waiting, left = Turns(400), np.ones(400, bool), []
    turns.start(crowd(400, 1.5), "test")
    for _ in range(20):
        wait_for_turns(turns, waiting)
        left.append(waiting.sum())
    assert left[1] > 380 and left[-1] == 0


def test_a_town_keeps_its_promises_on_a_tenth_of_the_air():
    assert is_crowded(commission(town()).settings).mean() > 0.9
    assert_kept(summary := at_loss(0.2).summary)
    assert summary["air_load_worst"] < 0.1


def test_loss_does_not_raise_traffic():
    assert at_loss(0.6)[20:].message_share <= at_loss(0.2)[20:].message_share


@still_broken("links that share no air have a budget that seldom binds")
def test_nor_does_it_with_no_channel():
    lossy, usual = (at_loss(loss, "none")[20:].message_share for loss in (0.6, 0.2))
    assert_mended(lossy <= usual, lossy)


@still_broken("not traced: it shows in single runs, and by a few percent")
def test_nor_does_it_on_wisun():
    lossy, usual = (at_loss(loss, "wisun150")[20:].message_share for loss in (0.6, 0.2))
    assert lossy < 1.05 * usual
    assert_mended(lossy <= usual, lossy)


@still_broken("urgent news comes on top of the beacons")
def test_a_step_of_the_sun_never_fills_a_wisun_channel():
    load = stepped(town(channel="wisun150"), 20).summary["air_load_worst_second"]
    assert_mended(load < 1, load)


def test_a_substation_of_harrowmere_is_fair_on_wisun(shared):
    world = with_channel(replace(load_scenario(shared / "scenarios/noon"), seed=7303), "wisun150")
    assert_kept(play(split(world)[0], 35, every_ticks=50).summary)


def test_traffic_is_no_higher_in_a_blackout_and_back_to_normal_10_s_after_it():
    events = [{"at_s": at_s, "kind": "radio", "loss": loss} for at_s, loss in ((20, 1), (80, 0.2))]
    run, normal = play(town(), 110, events, every_ticks=10), at_loss(0.2)[20:].message_share
    assert run[20:80].message_share < 1.05 * normal and run[90:].message_share < 1.2 * normal
    assert_kept(run.summary)


@pytest.mark.parametrize("victims", ["every beacon", "every roof", "a third"])
def test_the_backbone_mends(victims):
    world = town()
    rows = {
        "every beacon": commission(world).settings["beacon"],
        "every roof": world.devices.kind == SOLAR,
        "a third": slice(None, None, 3),
    }[victims]
    assert_kept(stepped(world, 16, crash(world, rows, 15)).summary)


@pytest.mark.parametrize("curves", ["no curves"], indirect=True)
@pytest.mark.parametrize("channel", ["fsk150", "fsk50"])
def test_guardians_find_their_dead_in_time(channel, curves):
    world = town(-1.4, channel)
    deaths, unguarded = crash(world, voltages_pu(world, -1.4)[world.devices.bus].argsort()[-30:], 25), commission(world)
    unguarded.settings["ward"] = unguarded.settings["bare_wards"] = NOBODY
    assert "voltage" in play(world, 45, [deaths], every_ticks=10, fleet=unguarded).broken
    assert_kept(play(world, 60, [deaths], every_ticks=10).summary)


@pytest.mark.parametrize("place", [0, 1])
def test_a_lying_sensor_does_not_move_a_crowd(place):
    world = with_channel(zone(300), "fsk150")
    lie = {"at_s": 10, "kind": "sensor", "fault": "bias", "pu": 0.1, "devices": [device_at(world, place)]}
    run = play(world, 50, [lie], every_ticks=10)
    assert not run.common.any()
    assert_kept(run.summary)


def test_radios_that_were_surveyed_for_no_channel_find_out_that_they_are_a_crowd():
    run = play(town(), 50, fleet=commission(town(channel="none")), every_ticks=10)
    assert run[20:].message_share < 0.6 * play(town(channel="none"), 50, every_ticks=10)[20:].message_share
    assert_kept(run.summary)


def test_the_order_of_overheard_frames_changes_nothing():
    class Backward(RULE):
        def step(self, view, heard):
            return super().step(view, Heard(heard.lane[::-1], heard.frames[::-1]))

    plain, backward = (play(town(), 15, rule=rule) for rule in (RULE, Backward))
    assert (plain.ratio == backward.ratio).all() and (plain.messages == backward.messages).all()
