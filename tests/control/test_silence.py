"""A silent device among others that are not, and the end of a silence."""

import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.grids.member_feeders import SLOW
from rigs.runs.zone_runs import device_at, needing, play, turning_mild, zone

from fairvolt.scenario.earshot import with_channel


@pytest.mark.parametrize("need", [0.9, -0.9])
def test_a_silent_device_holds_still_while_its_neighbors_let_go(need):
    world = needing(need, zone(100, swing_error=3))  # with an overrated swing they let go slowly
    silence = {"at_s": 40, "kind": "silence", "devices": [device_at(world, 1)]}
    run = play(world, 160, [silence, {"at_s": 45, "kind": "source", "to": world.source_pu + need * 0.05}])
    assert abs(run[65:].common[0] - run.common[-1]) > 0.4 and run.summary["promises"]["fallback"]["exercised"]
    assert_kept(run.summary)


def test_a_silent_zone_lets_go_after_a_step_of_the_weather():
    run = play(needing(0.5, zone(30)), 60, [{"at_s": 0, "kind": "silence"}, *turning_mild(35)])
    assert run[25:35].ratio.max() > 0.5 and not run[55:].ratio.any()
    assert_kept(run.summary)


def test_a_silent_zone_still_holds_the_band_through_a_drift():
    world = needing(0.1, zone(30))
    sag = {"at_s": 25, "kind": "source", "to": world.source_pu - 0.025, "over_s": 50}
    run = play(world, 90, [{"at_s": 0, "kind": "silence"}, sag])
    assert run.ratio[-1].mean() > run[:25].ratio[-1].mean() + 0.1
    assert_kept(run.summary)


@pytest.mark.parametrize(("need", "swing_error"), [(-1.6, 0.5), (-1.2, 1.0)])
def test_a_silent_zone_of_slow_inverters_settles_on_a_spill(need, swing_error):
    run = play(needing(need, zone(20, swing_error=swing_error, lag_s=2.0)), 55, [{"at_s": 0, "kind": "silence"}])
    assert run[20:].in_band and run[20:].curtailed_kw.min() > 0
    assert_kept(run.summary)


def test_a_silent_zone_lets_go_of_a_spill_that_a_drift_has_made_needless():
    world = needing(-1.4, zone(20, lag_s=2.0))
    relief = {"at_s": 25, "kind": "source", "to": world.source_pu - 0.045, "over_s": 20}
    run = play(world, 85, [{"at_s": 0, "kind": "silence"}, relief])
    assert run[20:25].curtailed_kw.min() > 0 and not run[65:].curtailed_kw.any()
    assert_kept(run.summary)


def test_a_silent_roof_spills_nothing_for_a_bus_that_is_just_in_band():
    run = play(needing(-0.8, zone(40, seed=470125)), 55, [{"at_s": 0, "kind": "silence"}])
    assert_kept(run.summary)


def test_a_deep_spill_of_slow_inverters_has_settled_in_time():
    run = play(needing(-1.6, zone(15, seed=470047, lag_s=2.0)), 55, [{"at_s": 0, "kind": "silence"}])
    assert_kept(run.summary)


def test_slow_roofs_that_have_waited_for_their_voltage_do_not_all_let_go_at_once():
    world = needing(-1.453, zone(40, 721621, poll_s=1.0, dead_s=0.5, lag_s=1.0))
    assert_kept(play(world, 30, [{"at_s": 1, "kind": "silence"}]).summary)


@pytest.mark.parametrize(("need", "devices", "seed", "swing_error"), [(-1.3, 30, 667022, 2.0), (-1.1, 10, 667038, 0.5)])
def test_a_silent_zone_with_real_meters_finds_its_spill_at_once(need, devices, seed, swing_error):
    world = needing(need, zone(devices, seed, swing_error=swing_error, **SLOW))
    assert_kept(play(world, 40, [{"at_s": 0, "kind": "silence"}]).summary)


def test_a_polled_zone_does_not_take_its_own_swings_for_weather():
    world = needing(-0.8684, zone(30, 810025, swing_error=0.5, poll_s=1.0, dead_s=0.5, lag_s=1.0))
    assert_kept(play(world, 50, [{"at_s": 1, "kind": "silence"}]).summary)


@still_broken("with real meters, a silent zone rings once more before it holds its spill")
@pytest.mark.parametrize(
    ("need", "devices", "seed", "swing_error", "at_s", "known"),
    [(-1.48, 37, 810196, 2.0, 15, "voltage: out too often"), (-1.283, 19, 819016, 1.0, 0, "fallback: oscillates")],
)
def test_a_silent_zone_with_real_meters_rings_no_second_time(need, devices, seed, swing_error, at_s, known):
    world = needing(need, zone(devices, seed, swing_error=swing_error, **SLOW))
    assert_kept(play(world, 35, [{"at_s": at_s, "kind": "silence"}]).summary, known)


def test_a_silent_zone_with_real_meters_ends_a_spill_after_a_small_drift():
    world = needing(-1.13, zone(20, 666007, **SLOW))
    relief = {"at_s": 22, "kind": "source", "to": world.source_pu - 0.015, "over_s": 15}
    assert_kept(play(world, 75, [{"at_s": 0, "kind": "silence"}, relief]).summary)


def test_a_silent_zone_holds_still_under_a_source_just_above_the_band():
    rise = {"at_s": 30, "kind": "source", "to": 1.052635}
    run = play(needing(-1.2541, zone(25, 721315)), 60, [{"at_s": 1, "kind": "silence"}, rise])
    assert_kept(run.summary)


def test_a_silent_zone_of_slow_inverters_ends_a_spill_after_a_large_relief():
    world = needing(-1.34966, zone(10, 851544, poll_s=1.0, dead_s=0.5, lag_s=1.0))
    relief = {"at_s": 12, "kind": "source", "to": round(world.source_pu - 0.04324, 4)}
    assert_kept(play(world, 54, [{"at_s": 1, "kind": "silence"}, relief]).summary)


def left_after_s(world):
    """When the device whose bus needs least leaves its group's ratio. The last frames take up to 0.5 s."""
    run = play(world, 30, [{"at_s": 20, "kind": "silence"}])
    assert_kept(run.summary)
    silent = run[20:]
    ratio = silent.ratio[:, silent.v_pu[0].argmin()]
    return silent.t_s[abs(ratio - ratio[0]) > 0.05][0] - 20


def test_a_controller_goes_by_its_own_voltage_from_2_s_into_a_silence():
    assert left_after_s(needing(-0.5, zone(30))) < 3


def test_so_does_one_that_spills():
    assert left_after_s(needing(-1.4, zone(30))) < 3.5


@still_broken("two empty openings are routine there, so it keeps its group's ratio through them")
def test_so_does_one_on_wi_sun():
    after_s = left_after_s(with_channel(needing(-0.5, zone(30)), "wisun150"))
    assert after_s < 5
    assert_mended(after_s < 3, after_s)
