"""Owners and operators change what a device gives, long after its zone was commissioned."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import play

from fairvolt.scenario.embedded import embedded_scenario
from fairvolt.scenario.load import load_scenario
from fairvolt.units import SOLAR

REAL_METERS = "[inverters]\nstep_pu = 0.00042\npoll_s = 1\ndead_s = 0.5\nlag_s = 2\n"


@pytest.fixture
def street(tmp_path):
    """Each pole feeds a home with a roof. The first also feeds a customer who has no device."""

    def build(homes, span_ohm, batteries, meters="", program="", load_kw=4, **weather):
        buses = ["bus,parent,kv,r_ohm,x_ohm,load_kw,load_kvar,x_m,y_m,feeder,customer", "pole0,,12.47,0,0,0,0,0,0,,0"]
        devices = ["device,bus,kind,kva,kw,ramp_kw_s,kwh,soc,soc_min,soc_max,program"]
        for n in range(1, homes + 1):
            buses.append(f"pole{n},pole{n - 1},12.47,{span_ohm},{0.9 * span_ohm},0,0,{90 * n},0,A,0")
            buses.append(f"home{n},pole{n},0.24,0.055,0.03,{load_kw},0.8,{90 * n},25,A,1")
            devices.append(f"roof{n},home{n},solar,8,7.2,3,,,,,")
        buses.append("unmetered,pole1,0.24,0.03,0.03,3,0.8,90,-25,A,1")
        devices += [f"battery{n},home{n},battery,5.6,5,2.5,13.5,0.5,0.2,0.95,{program}" for n in batteries]
        (tmp_path / "buses.csv").write_text("\n".join(buses))
        (tmp_path / "devices.csv").write_text("\n".join(devices))
        (tmp_path / "scenario.toml").write_text("".join(f"{key} = {each}\n" for key, each in weather.items()) + meters)
        return load_scenario(tmp_path)

    return build


def opt_out(device, at_s):
    return {"at_s": at_s, "kind": "order", "order": "opt_out", "zone": "A", "member": device}


def rerate(device, scale, at_s):
    return {"at_s": at_s, "kind": "capacity", "scale": scale, "devices": [device]}


@pytest.mark.parametrize("change", [opt_out("battery1", 15), rerate("battery1", 0.1, 15)], ids=["opt-out", "cut"])
def test_no_sun_is_spilled_for_help_that_a_housemate_no_longer_gives(street, change):
    run = play(street(14, 4, [1, 7], source_pu=1.046, solar=0.6, load=0.15), 80, [change], every_ticks=10)
    assert_kept(run.summary)
    assert run[60:].curtailed_kw.max() < 0.05 * 14 * 7.2 * 0.6


def test_no_sun_is_spilled_for_help_that_a_job_undoes(street):
    world = street(14, 0.5, [1], program="self-consumption", source_pu=1.047, solar=0.3, load=0.5)
    run = play(world, 100, [{"at_s": 10, "kind": "program", "to": 1}], every_ticks=10)
    assert_kept(run.summary)


@pytest.mark.parametrize("scale", [0, 0.01])
def test_a_zone_goes_on_absorbing_through_a_deep_cut(scale):
    world = replace(embedded_scenario("small"), source_pu=1.03, solar=1.0, load=0.25)
    roofs = world.devices.name[world.devices.kind == SOLAR][:6].tolist()
    run = play(world, 55, [{"at_s": 35, "kind": "capacity", "scale": scale, "devices": roofs}])
    assert run[30:].ratio.max() <= 0
    assert_kept(run.summary)


@pytest.mark.parametrize("meters", ["", REAL_METERS], ids=["ideal", "real"])
def test_a_raised_roof_believes_its_meter(street, meters):
    world = street(16, 8, [3, 7, 11], meters, source_pu=1.025, solar=0, load=0.2)
    run = play(world, 100, [rerate("roof16", 3.5, 3), {"at_s": 10, "kind": "solar", "to": 1}], every_ticks=10)
    assert_kept(run.summary)
    assert run[45:].in_band


def test_a_silent_guardian_holds_a_home_that_has_opted_out(street):
    world = street(16, 10, [3, 7, 11], source_pu=1.025, solar=0.4, load=0.15)
    events = [{"at_s": 4, "kind": "solar", "to": 0.97}, opt_out("roof16", 18), {"at_s": 42, "kind": "silence"}]
    assert_kept(play(world, 80, events, every_ticks=10).summary)


def test_slow_silent_lanes_come_to_rest_in_time_after_a_step_of_load(street):
    world = street(
        90, 1, range(3, 91, 3), REAL_METERS + "vars_fade = true", load_kw=3, source_pu=1.015, solar=0, load=0.3
    )
    run = play(world, 80, [{"at_s": 3, "kind": "silence"}, {"at_s": 30, "kind": "load", "to": 1}], every_ticks=10)
    assert_kept(run.summary)


def test_a_zone_whose_far_end_was_raised_does_not_overshoot(street):
    world = street(12, 18, [3, 6, 9, 12], REAL_METERS, source_pu=1.03, solar=0, load=0.25)
    far_end = ["roof9", "roof10", "roof11", "roof12", "battery9", "battery12"]
    events = [rerate(device, 3, 3) for device in far_end] + [{"at_s": 10, "kind": "solar", "to": 1}]
    assert_kept(play(world, 70, events, every_ticks=10).summary)


def test_a_spill_ends_once_most_roofs_are_cut(street):
    world = street(14, 14, [3, 6, 9, 12], source_pu=1.044, solar=0.3, load=0.1)
    events = [{"at_s": 5, "kind": "solar", "to": 1}] + [rerate(f"roof{n}", 0.1, 25) for n in range(5, 15)]
    assert_kept(play(world, 90, events, every_ticks=10).summary)


def test_an_opted_out_roof_does_not_count_on_its_own_help(street):
    run = play(street(14, 4, [7], source_pu=1.047, solar=0.3, load=0.5), 80, [opt_out("roof1", 15)], every_ticks=10)
    assert_kept(run.summary)
    assert run.in_band and run.common[-1] > -0.6


def test_a_push_does_not_wind_up_during_an_opt_out(street):
    events = [opt_out("roof1", 5) | {"for_s": 30}, {"at_s": 10, "kind": "silence"}]
    events += [{"at_s": 18, "kind": "solar", "to": 1}]
    run = play(street(4, 10, [], source_pu=1.046, solar=0.2, load=0.1), 40, events)[25:]
    ratio = run.ratio[:, 0]
    assert run[:33].v_pu[:, 0].min() > 1.05 and ratio[ratio != 0][0] > -1.2


def test_a_zone_with_many_raised_roofs_comes_to_rest(street):
    world = street(12, 16, [3, 6, 9, 12], REAL_METERS, source_pu=1.03, solar=1, load=0.25)
    events = [rerate(f"roof{n}", 3, 20) for n in (1, 3, 5, 7, 9, 10)]
    run = play(world, 130, events, every_ticks=10)
    assert_kept(run.summary)
    assert run[70:].in_band


def retire(roofs, at_s):
    return {"at_s": at_s, "kind": "retire", "devices": [f"roof{n}" for n in roofs]}


@still_broken("a roof ends its spill before it leaves, and the zone claims for that")
def test_retiring_most_roofs_of_a_spilling_zone_breaks_no_promise(street):
    world = street(14, 14, [3, 6, 9, 12], source_pu=1.046, solar=1, load=0.1)
    run = play(world, 85, [retire([3, *range(5, 15)], 45)], every_ticks=10)
    assert_kept(run.summary, "fairness: unfair", "harm: needless curtailment", most=8)


def test_a_far_end_whose_devices_are_all_retired_is_held(street):
    world = street(30, 4, range(1, 13), source_pu=0.995, solar=0, load=1)
    run = play(world, 45, [retire(range(13, 31), 15)], every_ticks=10)
    assert_kept(run.summary)


@still_broken("guardians stand in for their neighbors only")
def test_so_is_one_whose_boxes_are_gone_too(street):
    world, retired = street(30, 4, range(1, 13), source_pu=0.995, solar=0, load=1), retire(range(13, 31), 15)
    gone = {"at_s": 20, "kind": "crash", "devices": retired["devices"], "down_s": 500}
    summary = play(world, 60, [retired, gone], every_ticks=10).summary
    assert_kept(summary, "voltage: late", "voltage: out too often", most=400)


@still_broken("a silent guardian stands in for one opted-out home, by the lead that it last heard")
def test_a_silent_zone_holds_a_far_end_that_has_opted_out(street):
    world = street(16, 10, [3, 7, 11], source_pu=1.04, solar=0.3, load=0.15)
    events = [opt_out(f"roof{n}", 10) for n in range(12, 17)]
    events += [{"at_s": 20, "kind": "silence"}, {"at_s": 30, "kind": "solar", "to": 1}]
    assert_kept(play(world, 60, events, every_ticks=10).summary, "voltage: not at limit", most=210)
