"""Controllers that die at the peak take their sensors with them."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, still_broken_with
from rigs.runs.zone_runs import host_devices, needing, play, voltages_pu, zone

import fairvolt
from fairvolt.commissioning.commission import commission
from fairvolt.control.settings import NOBODY
from fairvolt.scenario.events import with_events

STEP = {"at_s": 15.7, "kind": "solar", "to": 1.0}


def dead(devices, at_s=11, down_s=1000):
    return {"at_s": at_s, "kind": "crash", "devices": list(devices), "down_s": down_s}


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.usefixtures("curves")
def test_the_worst_buses_stay_in_band_without_their_sensors_even_in_the_reserve(seed):
    world = needing(-1.2, zone(100, seed))
    worst = world.devices.name[np.argsort(voltages_pu(world, -1.2)[world.devices.bus])[-3:]]
    world, events = replace(world, solar=0.4), [dead(worst), STEP]
    run = play(world, 55, events)
    assert not run.broken and run[26:].in_band

    unguarded = commission(world)
    unguarded.settings["ward"] = unguarded.settings["bare_wards"] = NOBODY
    assert not play(world, 55, events, fleet=unguarded)[26:].in_band


@pytest.mark.parametrize("host", [0, 1, 2])
@pytest.mark.usefixtures("curves")
def test_a_third_of_the_hosts_dies_just_before_the_sun_breaks_through(host):
    world = replace(needing(-0.55, zone(300)), solar=0.4)
    run = play(world, 95, [dead(host_devices(world, 3, host), down_s=40), STEP])
    assert not run.broken and run.summary["recovery_s"] < 5
    assert not run[90:].curtailed_kw.any()


def test_wards_that_are_alive_cost_nothing():
    world = needing(-1.2, zone(100))
    unguarded = commission(world)
    unguarded.settings["ward"] = unguarded.settings["bare_wards"] = NOBODY
    assert play(world, 80).common[-1] == pytest.approx(play(world, 80, fleet=unguarded).common[-1], abs=0.03)


@pytest.mark.usefixtures("curves")
def test_a_restart_into_silence_does_not_go_on_absorbing_under_a_cloud():
    world = needing(-0.5, zone(60))
    names = world.devices.name
    cloud = [{"at_s": 30.2, "kind": kind, "to": to} for kind, to in (("solar", 0.1), ("load", 1.0))]
    run = play(world, 40, [dead(names[1:], 30), dead(names[:1], 30, 0.5), *cloud])
    assert run[29:30].q_kvar[:, 0].max() < 0 and run[33:].v_pu[:, 0].max() < 1
    assert "fallback" not in run.broken and run[34:].q_kvar[:, 0].min() > -0.01


@pytest.mark.usefixtures("curves")
def test_a_zone_that_has_lost_half_its_radios_spends_all_its_headroom_after_a_shock():
    world = replace(needing(-0.15, zone(100)), solar=0.4)
    whole, thinned = (play(world, 25, [*deaths, STEP]) for deaths in ([], [dead(world.devices.name[::2])]))
    assert whole.ratio[-1].min() > -0.8 and np.median(thinned.ratio[-1, 1::2]) == -1
    assert not thinned.broken and not thinned[20:].curtailed_kw.any()


@pytest.mark.parametrize("scale", [1, 1.33])
@pytest.mark.usefixtures("curves")
def test_a_roof_whose_rating_was_raised_before_its_host_died(scale):
    events = [
        {"at_s": 1, "kind": "capacity", "scale": scale, "devices": ["F05h122s"]},
        {"at_s": 26, "kind": "kill", "hosts": [3, 1], "down_s": 40},
        {"at_s": 30.7, "kind": "solar", "to": 1},
    ]
    world = with_events(replace(fairvolt.load("noon:2280"), duration_s=45), events)
    assert_kept(fairvolt.simulate(world, hosts=6, jobs=1).summary)


def raised_then_lost(world, roofs, scales, cut_off=False):
    """`scales` has the factor of each change, by its time."""
    changes = [{"at_s": at_s, "kind": "capacity", "scale": scale, "devices": roofs} for at_s, scale in scales.items()]
    lost = {"at_s": 16, "kind": "silence", "devices": roofs} if cut_off else dead(roofs, 16)
    events = [*changes, lost, {**STEP, "at_s": 20.7}]
    return play(replace(world, solar=0.4), 60, events, every_ticks=10).summary


@pytest.mark.usefixtures("curves")
def test_its_guardians_hear_of_a_raise_that_comes_just_before_its_death():
    assert_kept(raised_then_lost(needing(-1.0, zone(200, 28)), ["F01h12s"], {14.5: 2}))


@pytest.mark.usefixtures("curves")
def test_nothing_is_spilled_for_a_raise_that_was_taken_back():
    world = needing(-0.8, zone(100, 19))
    taken_back, never = (raised_then_lost(world, ["F01h88s"], {2: scale, 12: 1 / scale}) for scale in (2, 1))
    assert taken_back["curtailed_kwh"] == pytest.approx(never["curtailed_kwh"], abs=0.05)
    assert_kept(taken_back)


@still_broken_with("curves", "wards were chosen by their first ratings, and this roof is nobody's")
def test_a_dead_roof_that_only_its_raise_made_the_highest():
    assert_kept(raised_then_lost(needing(-1.2, zone(100, 18)), ["F01h73s"], {2: 2}), "voltage: late")


@pytest.mark.usefixtures("curves")
def test_a_raised_roof_whose_guardian_restarts_after_its_death():
    world = replace(needing(-1.0, zone(200, 28)), solar=0.4)
    doubled = {"at_s": 2, "kind": "capacity", "scale": 2, "devices": ["F01h12s"]}
    events = [doubled, dead(["F01h12s"], 8), dead(["F01h118s"], 10, 1), {**STEP, "at_s": 20.7}]
    assert_kept(play(world, 40, events, every_ticks=10).summary)


@pytest.mark.usefixtures("curves")
def test_nothing_is_spilled_for_raised_roofs_that_are_only_cut_off():
    roofs = ["F01h62s", "F01h29s", "F01h134s"]
    summary = raised_then_lost(needing(-0.8, zone(200, 9)), roofs, {12: 1.6}, cut_off=True)
    assert_kept(summary)
