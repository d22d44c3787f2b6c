"""What the quick end of a spill, and spilling in place of vars, must not cost in voltage."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.opendss.importer import FleetOrder, import_feeder

REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}


def test_with_real_meters_a_zone_does_not_keep_trying_to_do_without_a_spill_that_it_needs():
    world = needing(-1.5, zone(40, seed=121, **REAL_METERS))
    run = play(world, 110, [{"at_s": 25, "kind": "solar", "to": 0.85, "over_s": 10}], every_ticks=5)
    assert run[30:].common.max() < -1.3
    assert run[30:].in_band
    assert_kept(run.summary)


@pytest.fixture(scope="module")
def ieee8500(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    order = FleetOrder(solar=2400, batteries=600, seed=5150)
    return replace(import_feeder(shared / "feeders/ieee8500/Run.dss", order).scenario, seed=77)


def but_for_fairness(world, seconds, events=()):
    """The summary without this feeder's unfairness, which has an expected failure of its own."""
    summary = play(world, seconds, list(events), every_ticks=10).summary
    assert set(summary["promises"].pop("fairness")["counts"]) <= {"unfair"}
    return summary


def test_the_ieee_8500_holds_the_band_in_full_sun_at_full_load(ieee8500):
    assert_kept(but_for_fairness(ieee8500, 60))


def test_the_ieee_8500_holds_the_band_on_a_light_night(ieee8500):
    assert_kept(but_for_fairness(replace(ieee8500, solar=0.0, load=0.25), 20))


def test_the_ieee_8500_spills_nothing_needlessly_in_a_silence(ieee8500):
    summary = but_for_fairness(replace(ieee8500, solar=0.7, load=0.8), 65, [{"at_s": 20, "kind": "silence"}])
    assert_kept(summary)


def test_the_ieee_8500_holds_the_band_as_it_falls_silent_in_strong_sun(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = import_feeder(shared / "feeders/ieee8500/Run.dss", FleetOrder(solar=2400, batteries=600, seed=826003))
    world = replace(world.scenario, seed=826003, solar=0.877, load=0.673)
    summary = but_for_fairness(world, 31, [{"at_s": 20, "kind": "silence"}])
    assert_kept(summary)


def test_the_ieee_34_spends_no_reserve_in_vain_at_noon(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = import_feeder(
        shared / "feeders/ieee34/ieee34Mod1.dss", FleetOrder(solar=200, batteries=50, seed=1)
    ).scenario
    noon = [{"at_s": 30.7, "kind": "solar", "to": 1.0}]
    run = play(replace(world, seed=1, solar=0.4, load=0.25), 130, noon, every_ticks=10)
    assert_kept(run.summary)


@still_broken("with an overrated swing and a slow radio, a spill goes by shares that are too small")
def test_the_ieee_34_ends_a_spill_in_time_when_its_swing_is_overrated(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    order = FleetOrder(solar=200, batteries=50, seed=494018)
    world = import_feeder(shared / "feeders/ieee34/ieee34Mod1.dss", order).scenario
    world = replace(world, seed=494018, solar=0.4, load=0.27, inverters=replace(world.inverters, swing_error=2))
    events = [
        {"at_s": 20, "kind": "radio", "loss": 0.3, "delay_ms": [300, 600]},
        {"at_s": 30.7, "kind": "solar", "to": 1.0},
    ]
    summary = play(world, 110, events, every_ticks=10).summary
    assert_kept(summary, "harm: needless curtailment", "voltage: reserve spent in vain")
