"""A zone as a whole, through weather and radio trouble."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.without_resets import summary_without_resets
from rigs.runs.zone_runs import device_at, needing, play, zone

from fairvolt.scenario.links import default_links, pieces
from fairvolt.signals import Why


def test_a_cloud_is_met_in_advance_so_the_zone_stays_in_band_and_fair():
    world = replace(needing(0.5, zone(300)), solar=0.7)
    run = play(world, 140, [{"at_s": 10, "kind": "solar", "to": 0, "over_s": 120}])
    assert not run.broken and run.in_band
    assert run.common[-1] > 0.5 and run.summary["fair_share"] > 0.999


def test_a_step_is_back_in_band_within_3_s_and_fair_within_15():
    run = play(replace(needing(-0.5, zone(300)), solar=0.2), 45, [{"at_s": 10.7, "kind": "solar", "to": 1.0}])
    assert not run.broken
    assert 0 < run.summary["recovery_s"] <= 3 and run.summary["time_to_fair_s"] <= 15


def test_a_step_that_reverses_the_sign_resets_the_old_plan():
    world = needing(-0.5, zone(100))
    events = [{"at_s": 20, "kind": kind, "to": to} for kind, to in (("solar", 0), ("load", 1.0), ("source", 0.99))]
    run = play(world, 55, events)
    assert not run.broken and run[24:].in_band
    assert run[26:].common.min() > 0.3
    assert run.summary["time_to_fair_s"] < summary_without_resets(world, 55, events)["time_to_fair_s"]


def test_islands_each_hold_their_own_buses_and_agree_again_when_healed():
    world = needing(-0.4, zone(100))
    far = world.buses.x_m[world.devices.bus] > np.median(world.buses.x_m[world.devices.bus])
    cut = {"at_s": 0, "kind": "partition", "devices": world.devices.name[far].tolist()}
    run = play(world, 80, [cut, {"at_s": 45, "kind": "heal"}])
    assert not run.broken and run[5:].in_band
    apart = run[44:45].ratio
    assert np.median(apart[:, far]) < np.median(apart[:, ~far]) - 0.05
    assert np.ptp(run.ratio[-1]) < 0.02


@pytest.mark.usefixtures("curves")
def test_a_dead_controllers_wish_expires():
    world = replace(zone(60), source_pu=0.99)
    needy = [device_at(world, 1)]
    bias = {"at_s": 0, "kind": "sensor", "fault": "bias", "pu": -0.02, "devices": needy}
    run = play(world, 110, [bias, {"at_s": 25, "kind": "crash", "down_s": 1000, "devices": needy}])
    assert run[24:25].common.min() > 0.05
    assert not run[100:].common.any()


def test_pieces_of_a_zone_agree_through_the_radios_of_another():
    world = needing(-0.4, zone(100))
    along_m = world.buses.x_m[world.devices.bus]
    middle = (along_m > np.quantile(along_m, 0.3)) & (along_m < np.quantile(along_m, 0.7))
    links = default_links(world.buses, world.devices)
    assert len(set(pieces(links[~middle[links].any(axis=1)], 100)[~middle])) > 1
    world = replace(world, zones=("ends", "middle"), devices=replace(world.devices, zone=middle.astype(int)))
    run = play(world, 45)
    assert not run.broken
    assert run.ratio[-1, ~middle].max() < -0.3 and np.ptp(run.ratio[-1, ~middle]) < 0.02
    assert np.median(run.ratio[-1, middle]) != np.median(run.ratio[-1, ~middle])


def test_controllers_seldom_fall_back_by_bad_luck():
    late = play(needing(-0.5, zone(300)), 60)[15:]
    assert (late.why == Why.FALLBACK).mean() < 0.001
    assert late.message_share < 0.08


def test_a_quick_restart_holds_its_command_until_it_hears_the_plan():
    world = needing(0.5, zone(100))
    third = world.devices.name[::3].tolist()
    run = play(world, 50, [{"at_s": 45, "kind": "crash", "devices": third, "down_s": 0.3}])
    shares = run[44:].q_kvar / (0.44 * world.devices.kva)
    assert shares.min() > 0.4 and np.ptp(shares, axis=1).max() < 0.04


def test_a_zone_that_restarts_all_at_once_keeps_its_ratio():
    run = play(needing(0.5, zone(60)), 70, [{"at_s": 45, "kind": "crash", "down_s": 0.3}])
    assert not run.broken and run[5:].in_band
    assert (run[44:].q_kvar / (0.44 * run.world.devices.kva)).min() > 0.4


@pytest.mark.parametrize("need", [-0.5, 0.5])
def test_two_devices_are_a_zone(need):
    run = play(needing(need, zone(2, battery_share=0.5)), 60, hosts=2)
    assert not run.broken and run[10:].in_band
    assert run.common[-1] * need > 0 and np.ptp(run.ratio[-1]) < 0.02


def test_a_step_too_small_to_be_a_shock_is_met_fairly():
    world = needing(-0.3, zone(60))
    run = play(world, 85, [{"at_s": 50, "kind": "source", "to": world.source_pu + 0.009}])
    assert not run.broken and run[60:].in_band
    assert run.common[-1] < run[49:50].common.min() - 0.03


def test_the_ratio_falls_when_a_cloud_clears():
    run = play(needing(0.6, zone(60)), 130, [{"at_s": 45, "kind": "solar", "to": 0.7, "over_s": 30}])
    assert not run.broken and run[5:].in_band
    assert run[45:].common.max() < run[40:45].common.max() + 0.02
    assert run[45:].rebound < 0.02 and run.common[-1] < run[40:45].common.min() / 2


def test_a_wider_band_is_used_and_held():
    world = replace(needing(-0.5, zone(30)), band_pu=(0.9, 1.1))
    assert not play(world, 20).ratio.any()
    run = play(replace(world, source_pu=world.source_pu + 0.05), 45)
    assert not run.broken and run[10:].in_band
    assert 1.08 < run.v_pu[-1].max() <= 1.1
