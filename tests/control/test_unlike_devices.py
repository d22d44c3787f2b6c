"""A short street of very unlike devices, on a source near the edge of the band."""

from dataclasses import replace

import numpy as np
import pytest
from control.test_changed_devices import REAL_METERS, rerate
from control.test_public_feeders import public_feeder
from known_faults import assert_kept, assert_mended, still_broken
from rigs.runs.zone_runs import MILD, play

from fairvolt.commissioning.commission import commission
from fairvolt.scenario.load import load_scenario


def roof(home, kw=5, kva=5.6):
    return f"roof{home},home{home},solar,{kva},{kw},{kw},,,,,"


def battery(home, kw=5, kva=5.6, hours=2.7, program="", ramp=None):
    return f"battery{home},home{home},battery,{kva},{kw},{ramp or kw},{kw * hours},0.5,0.2,0.95,{program}"


@pytest.fixture
def street(tmp_path):
    def run(devices, source_pu, solar, events=(), meters=REAL_METERS, seconds=70):
        buses = ["bus,parent,kv,r_ohm,x_ohm,load_kw,load_kvar,x_m,y_m,feeder,customer", "pole0,,12.47,0,0,0,0,0,0,,0"]
        for n in range(1, 7):
            buses.append(f"pole{n},pole{n - 1},12.47,6,5,0,0,{60 * n},0,A,0")
            buses.append(f"home{n},pole{n},0.24,0.03,0.02,3,0.5,{60 * n},30,A,1")
        header = "device,bus,kind,kva,kw,ramp_kw_s,kwh,soc,soc_min,soc_max,program"
        (tmp_path / "buses.csv").write_text("\n".join(buses))
        (tmp_path / "devices.csv").write_text("\n".join([header, *devices]))
        (tmp_path / "scenario.toml").write_text(f"source_pu = {source_pu}\nsolar = {solar}\nload = 1\n{meters}")
        return play(load_scenario(tmp_path), seconds, list(events), every_ticks=10)

    return run


def enroll(device, at_s):
    return {"at_s": at_s, "kind": "enroll", "devices": [device]}


def roofs(*homes):
    return [roof(home) for home in homes]


def test_no_sun_is_spilled_for_a_roof_that_has_yet_to_be_installed(street):
    run = street([*roofs(1, 3, 4, 5, 6), roof(2, 30, 24)], 1.045, 1, [enroll("roof2", 69)])
    assert_kept(run.summary)
    assert not run[:68].curtailed_kw.any()


def test_a_spill_is_no_deeper_for_a_housemate_that_has_yet_to_be_installed(street):
    run = street([roof(2, 11.5, 13), battery(2, 30, 60), *roofs(4, 5, 6)], 1.049, 1, [enroll("battery2", 69)])
    assert_kept(run.summary)
    assert run.common[-1] > -1.5


def test_a_spill_in_weak_sun_does_not_ask_for_ever_more(street):
    run = street([roof(1, 30, 34), *roofs(3, 4, 5, 6)], 1.052, 0.3)
    assert_kept(run.summary)
    assert run.common[-1] > -1.05


def test_vars_for_a_guard_leave_filled_roofs_their_sun(street):
    run = street([*(roof(home, 7.6, 7.6) for home in range(2, 7)), battery(1), battery(6)], 0.952, 1)
    assert_kept(run.summary)
    assert run[10:].in_band


@pytest.mark.parametrize("meters", ["", REAL_METERS], ids=["ideal", "real"])
def test_a_battery_that_is_raised_in_a_spent_zone_keeps_its_own_bus_in_band(street, meters):
    devices = [*map(battery, range(1, 6)), battery(6, 30, 34, hours=8)]
    run = street(devices, 0.93, 0, [rerate("battery6", 6, 15)], meters)
    assert_kept(run.summary)
    assert run.v_pu.max() < 1.05


def test_the_only_sensor_behind_a_regulator_moves_nobody_by_reading_nothing(shared):
    world = replace(public_feeder(shared, "ieee123/IEEE123Master.dss", 16, 4, 1), **MILD)
    is_liar = np.arange(len(world.devices)) == np.isinf(commission(world).settings["lead_pu"][:, 0]).argmax()
    stuck = {"at_s": 0, "kind": "sensor", "devices": world.devices.name[is_liar].tolist(), "fault": "stuck", "pu": 0.0}
    run = play(world, 30, [stuck], every_ticks=10)
    assert_kept(run.summary)
    assert not run.ratio[:, ~is_liar & (world.devices.zone == world.devices.zone[is_liar])].any()


@still_broken("near a source, the guard of a bus that is barely in band takes half of the sun")
def test_no_sun_is_spilled_for_a_bus_that_is_barely_in_band(street):
    run = street([*roofs(1, 3, 4, 5, 6), battery(2, 30, 60)], 1.05, 1, [rerate("battery2", 0.01, 5)])
    assert run.common[-1] > -1.5
    assert_kept(run.summary, "harm: needless curtailment", most=1)


@still_broken("a job is known to 0.1%, and where the headroom is the limit the audit allows a command no error")
def test_batteries_with_jobs_count_as_at_their_limit_while_their_output_follows(street):
    run = street([battery(home, hours=8, program="self-consumption") for home in range(1, 7)], 0.92, 0)
    assert_kept(run.summary, "voltage: not at limit", most=70)


@still_broken("its controller keeps more room to stop in than the audit reckons with")
def test_a_lagging_battery_near_its_floor_counts_as_at_its_limit(street):
    run = street([*map(battery, range(1, 6)), battery(6, hours=0.05)], 0.92, 0)
    assert_kept(run.summary, "voltage: not at limit", "fairness: unfair", most=480)


@still_broken("a raised battery keeps its ramp, and needs 40 s to let go")
def test_a_slow_raised_battery_lets_go_in_time_after_a_step_of_the_source(street):
    events = [rerate("battery6", 2, 1), {"at_s": 45, "kind": "source", "to": 1.04}]
    run = street([*map(battery, range(1, 6)), battery(6, 30, 34, ramp=1.5)], 0.93, 0, events, meters="")
    assert (np.diff(run[46:60].cmd_kw[:, -1]) < -1.49).all()
    assert_kept(run.summary, "harm: pushed out of band", most=90)


@still_broken("a zone goes at the pace of its slowest lag, but not of its slowest ramp")
def test_a_battery_whose_ramp_takes_20_s_is_fair_in_time_after_a_reversal(street):
    reversal = {"at_s": 35, "kind": "source", "to": 1.07}
    run = street([*map(battery, range(1, 6)), battery(6, ramp=0.25)], 0.95, 0, [reversal], seconds=90)
    assert_kept(run.summary, "fairness: unfair", most=50)


def entering_after_a_fall(street, over_s):
    """All trip, and wait under a high source while the ratio winds up."""
    trips = "[inverters]\ntrip_pu = 1.1\nreenter_s = 10\nreenter_ramp_s = 5\n"
    events = [{"at_s": 5, "kind": "source", "to": 1.25}, {"at_s": 10, "kind": "source", "to": 1.08}]
    events += [{"at_s": 25, "kind": "source", "to": 0.958, "over_s": over_s}]
    run = street([*roofs(1, 2, 3, 4), roof(6, 30, 60), battery(6, 30, 60), battery(5)], 1.04, 0.5, events, trips, 60)
    assert run[20:25].common.max() == -2
    assert_kept(run.summary)
    return run


def test_inverters_that_enter_again_after_a_step_down_of_the_source_push_nobody_out(street):
    assert entering_after_a_fall(street, 0).summary["v_min_pu"] > 0.95


@still_broken("a slide is no shock, so the ratio is let go by plan, as if they had followed it")
def test_nor_do_they_after_a_slide(street):
    out_pu = 0.95 - entering_after_a_fall(street, 5).summary["v_min_pu"]
    assert out_pu < 0.022
    assert_mended(out_pu < 0, out_pu)
