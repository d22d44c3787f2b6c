"""One bad sensor, or one host with a wrong clock, takes a zone neither out of band nor to its limit."""

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import device_at, host_devices, needing, play, zone

from fairvolt.signals import Why

HOUR_S = 3600


def sensor(world, place, at_s, fault, pu):
    return {"at_s": at_s, "kind": "sensor", "devices": [device_at(world, place)], "fault": fault, "pu": pu}


@pytest.mark.parametrize(
    ("fault", "pu", "at_s"),
    [("stuck", 0.0, 0), ("stuck", 1.06, 10), ("bias", -0.1, 0), ("bias", 0.1, 10), ("spike", 0.5, 10)],
)
def test_an_idle_zone_ignores_a_reading_that_no_neighbor_shares(fault, pu, at_s):
    world = zone(100)
    run = play(world, 45, [sensor(world, 1, at_s, fault, pu)])
    assert not run.broken and run.in_band
    assert not run.common.any()


def test_a_doubted_controller_acts_alone_in_case_it_is_right():
    world = zone(100)
    run = play(world, 30, [sensor(world, 1, 10, "bias", -0.1)])
    liar = world.devices.name == device_at(world, 1)
    assert (run.ratio[-1, liar] == 2).all() and Why.DOUBTED in run[20:].why[:, liar]
    assert not run.ratio[:, ~liar].any()


def test_a_spike_moves_nobody_not_even_its_own_device():
    world = zone(30)
    assert not play(world, 15, [sensor(world, 1, 10, "spike", 1.5)]).ratio.any()


@pytest.mark.parametrize("pu", [-0.05, -0.03])
def test_a_believable_bias_is_followed_only_as_far_as_the_band_allows(pu):
    world = zone(60)
    run = play(world, 70, [sensor(world, 1, 20, "bias", pu)])
    assert run.in_band
    assert abs(run.common).max() <= 1


@pytest.mark.parametrize("need", [-0.5, 0.5])
@pytest.mark.parametrize("size_pu", [0.03, 0.1])
def test_a_sensor_that_starts_to_exaggerate_cannot_spend_the_reserve(need, size_pu):
    world = needing(need, zone(60))
    late = play(world, 60, [sensor(world, 1, 25, "bias", -np.sign(need) * size_pu)])[25:]
    assert late.in_band
    assert abs(late.common).max() <= 1.001


@pytest.mark.parametrize("need", [-0.5, 0.5])
def test_a_large_bias_that_was_there_from_the_start_is_found_out(need):
    world = needing(need, zone(60))
    run = play(world, 50, [sensor(world, 0, 0, "bias", -np.sign(need) * 0.1)])
    assert run[5:].in_band
    assert abs(run[10:].common).max() < 1.1


def test_a_sensor_stuck_low_at_noon_does_not_push_its_own_house_out_of_band():
    world = needing(-0.5, zone(60))
    run = play(world, 50, [sensor(world, 1, 25, "stuck", 0.94)])
    assert not run.broken and run[5:].in_band


def clock(world, hosts, at_s, by_s):
    return {"at_s": at_s, "kind": "clock", "by_s": by_s, "devices": host_devices(world, hosts, 1)}


@pytest.fixture(scope="module")
def sunny():
    return needing(-0.5, zone(100))


@pytest.mark.parametrize("by_s", [HOUR_S, -HOUR_S])
def test_a_step_of_a_hosts_clock_changes_no_command(sunny, by_s):
    stepped, true = play(sunny, 25, [clock(sunny, 3, 10, by_s)]), play(sunny, 25, [])
    np.testing.assert_allclose(stepped.ratio, true.ratio, atol=0.01)


@pytest.mark.parametrize("by_s", [HOUR_S, -HOUR_S])
def test_a_zone_agrees_although_a_third_of_it_starts_an_hour_off(sunny, by_s):
    run = play(sunny, 45, [clock(sunny, 3, 0, by_s)])
    assert not run.broken and run[3:].in_band
    assert abs(run[20:].common).max() < 1


@pytest.mark.parametrize(("hosts", "by_s"), [(3, HOUR_S), (20, HOUR_S), (20, -HOUR_S)])
def test_a_host_that_restarts_an_hour_off_does_not_wipe_the_plan(sunny, hosts, by_s):
    wrong = clock(sunny, hosts, 30, by_s)
    crash = {"at_s": 30, "kind": "crash", "down_s": 1, "devices": wrong["devices"]}
    run = play(sunny, 65, [wrong, crash], hosts=hosts)
    assert not run.broken and run[3:].in_band
    assert (run[30:].common > -1).all() and (run[30:].common < -0.5).all()


def test_a_stuck_meter_that_is_polled_and_stepped_is_found_out_before_it_spills_the_sun():
    world = needing(-0.5, zone(60, step_pu=0.1 / 240, poll_s=1.0, dead_s=0.5, lag_s=2.2))
    run = play(world, 70, [sensor(world, 1, 1, "stuck", 1.052)])
    assert run[40:].common.min() >= -1
    assert_kept(run.summary)
