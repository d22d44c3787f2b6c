"""What member regulators cannot see, see wrongly, or cannot keep up with."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.grids.member_feeders import SLOW, feeder, ganged, run, single_phase, with_devices_only
from rigs.runs.zone_runs import play

from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.members import stepper_rows, with_regulators

pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")

RISING_LOAD = {"at_s": 5, "kind": "load", "to": 1.0, "over_s": 20}


def bus_names(world):
    return world.buses.name[world.devices.bus].tolist()


def members_with_devices(world, wanted):
    """`wanted` is asked with each device's bus, and with how many devices come before it there."""
    buses = bus_names(own := with_regulators(world, "own"))
    kept = [wanted(bus, buses[:row].count(bus)) for row, bus in enumerate(buses)]
    return with_regulators(with_devices_only(kept, own), "member")


@still_broken("a regulator keeps its own control where no one voltage would suit a section with no device")
def test_a_long_section_with_no_device_is_held():
    world = members_with_devices(feeder(((ganged, "reg", 4),), "edit line.s5 length=40"), lambda bus, _: bus < "p5")
    assert_kept(run(world, 25, [RISING_LOAD]).summary, "voltage: not at limit")


@pytest.mark.parametrize("lone_sensors", [False, True])
def test_a_ganged_regulator_taps_nobody_out_of_band_as_the_phase_that_it_senses_unloads(lone_sensors):
    """Its own control is in charge: the section has no device, or else its controller is dead."""
    length, set_point, load = (15, 124, 0.9) if lone_sensors else (20, 125, 0.7)
    long_line = feeder(((ganged, "reg", 2),), f"edit line.s3 length={length}\nedit regcontrol.reg vreg={set_point}")
    world = members_with_devices(
        long_line, lambda bus, before: bus < "p3" or (lone_sensors and bus > "p8" and not before)
    )
    first_phase = [f"p{pole}.1" for pole in range(3, 9)]
    fall = {"at_s": 5, "kind": "load", "to": 0.3 if lone_sensors else 0.2, "over_s": 30, "buses": first_phase}
    crash = {"at_s": 3, "kind": "crash", "down_s": 100, "devices": world.devices.name[stepper_rows(world)].tolist()}
    summary = run(replace(world, load=load), 65, [fall, crash] if lone_sensors else [fall]).summary
    assert summary["out_of_band_bus_s"] == 0
    assert_kept(summary)


@still_broken("a ganged regulator goes by the phases that have devices")
def test_a_phase_with_no_device_under_a_ganged_regulator_is_held():
    heavy = "\n".join(f"edit load.h{pole}_3 kw=150" for pole in range(2, 9))
    world = members_with_devices(feeder(extra=heavy), lambda bus, _: not bus.endswith(".3"))
    assert_kept(run(world, 30, [RISING_LOAD]).summary, "voltage: not at limit")


@pytest.mark.parametrize("bias_pu", [0.1, -0.1])
def test_a_lone_biased_sensor_taps_nobody_out_of_band(bias_pu):
    world = members_with_devices(feeder(((single_phase, "reg", 7),)), lambda bus, before: bus < "p8" or not before)
    liar = world.devices.name[bus_names(world).index("p8.1")]
    bias = {"at_s": 10, "kind": "sensor", "devices": [liar], "fault": "bias", "pu": bias_pu}
    assert_kept(run(world, 50, [bias]).summary)


def biased_just_after_a_step_of_the_source(step_pu, bias_pu):
    world = members_with_devices(feeder(((single_phase, "reg", 7),)), lambda bus, before: bus < "p8" or not before)
    liar = world.devices.name[bus_names(world).index("p8.1")]
    step = {"at_s": 15, "kind": "source", "to": 1 + step_pu / 2}
    bias = {"at_s": 15.5, "kind": "sensor", "devices": [liar], "fault": "bias", "pu": bias_pu}
    return run(replace(world, source_pu=1 - step_pu / 2), 60, [step, bias]).summary


@pytest.mark.parametrize(("step_pu", "bias_pu"), [(-0.04, -0.12), (-0.025, -0.1)])
def test_a_step_of_the_source_does_not_bear_out_a_lone_biased_sensor(step_pu, bias_pu):
    summary = biased_just_after_a_step_of_the_source(step_pu, bias_pu)
    assert summary["out_of_band_bus_s"] == 0
    assert_kept(summary)


@still_broken("the taps doubt that sensor, but sun is still spilled")
def test_a_lone_sensor_that_reads_far_too_high_after_a_rise_of_the_source_spills_nothing():
    summary = biased_just_after_a_step_of_the_source(0.04, 0.15)
    honest = biased_just_after_a_step_of_the_source(0.04, 0)  # the step itself puts customers over the band for 1 s
    assert summary["v_min_pu"] > 0.95 and summary["recovery_s"] <= 1
    assert summary["v_max_pu"] <= honest["v_max_pu"] and summary["out_of_band_bus_s"] <= honest["out_of_band_bus_s"]
    assert_kept(summary, "harm: needless curtailment")


@still_broken("a drop of over three times the usual is taken for a bad sensor, so the taps stop short")
@pytest.mark.parametrize(("over_s", "longest_s"), [(0, 10), (100, 1)])
def test_a_lone_customer_at_four_times_its_peak_load_comes_back(over_s, longest_s):
    long_line = feeder(((single_phase, "reg", 7),), extra="edit line.s8 length=25")
    world = members_with_devices(long_line, lambda bus, before: bus < "p8" or not before)
    rise = {"at_s": 10, "kind": "load", "to": 4, "over_s": over_s, "buses": ["p8.1"]}
    summary = run(world, 25 + over_s, [rise]).summary
    assert_kept(summary)
    assert_mended(summary["recovery_s"] < longest_s, summary["recovery_s"])


@still_broken("taps and a plan are both too slow for it on so wide a feeder")
def test_the_ieee_8500_stays_fair_after_its_load_rises_by_half_within_seconds(shared):
    world = import_feeder(
        shared / "feeders/ieee8500/Run.dss", FleetOrder(solar=2400, batteries=600, seed=5150)
    ).scenario
    world = replace(world, solar=0.0, load=0.6, inverters=replace(world.inverters, **SLOW))
    steps = [{"at_s": 5 + 8 * step, "kind": "load", "to": 0.74 + 0.14 * step} for step in range(3)]
    assert_kept(
        play(with_regulators(world, "member"), 65, steps, every_ticks=50).summary,
        "fairness: unfair",
        "harm: pushed out of band",
    )


def test_the_ieee_8500_is_fair_in_time_after_a_noon_step_with_real_meters(shared):
    order = FleetOrder(solar=2400, batteries=600, seed=5150)
    world = import_feeder(shared / "feeders/ieee8500/Run.dss", order).scenario
    world = replace(world, seed=104, solar=0.4, load=0.25, inverters=replace(world.inverters, **SLOW))
    noon = {"at_s": 30.7, "kind": "solar", "to": 1.0}
    assert_kept(play(with_regulators(world, "member"), 65, [noon], every_ticks=50).summary)
