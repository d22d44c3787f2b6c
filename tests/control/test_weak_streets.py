"""Weak streets with dead controllers, ended pauses and trips."""

import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.zone_runs import play

from fairvolt.scenario.load import load_scenario


def street(folder, homes, span_ohm, charges, toml, unmetered_at=0, roof_kw=8):
    buses = ["bus,parent,kv,r_ohm,x_ohm,load_kw,load_kvar,x_m,y_m,feeder,customer", "pole0,,12.47,0,0,0,0,0,0,,0"]
    devices = ["device,bus,kind,kva,kw,ramp_kw_s,kwh,soc,soc_min,soc_max"]
    for n in range(1, homes + 1):
        buses.append(f"pole{n},pole{n - 1},12.47,{span_ohm},{0.9 * span_ohm},0,0,{90 * n},0,A,0")
        buses.append(f"home{n},pole{n},0.24,0.055,0.03,4,0.8,{90 * n},25,A,1")
        devices.append(f"roof{n},home{n},solar,8,{roof_kw},3,,,,")
    buses += [f"unmetered,pole{unmetered_at},0.24,0.03,0.03,3,0.8,90,-25,A,1"] * bool(unmetered_at)
    devices += [f"battery{n},home{n},battery,5.6,5,2.5,13.5,{soc},0.2,0.95" for n, soc in charges.items()]
    (folder / "buses.csv").write_text("\n".join(buses))
    (folder / "devices.csv").write_text("\n".join(devices))
    (folder / "scenario.toml").write_text("\n".join(toml))
    return load_scenario(folder)


METERS = ["[inverters]", "step_pu = 0.00042", "poll_s = 1", "dead_s = 0.5", "lag_s = 2"]


def test_dead_roofs_that_fill_their_ratings_are_held(tmp_path):
    world = street(tmp_path, 6, 27.78, {4: 0.9}, ["source_pu = 1.04", "solar = 0.2", "load = 0.15", *METERS], 3)
    deaths = {"at_s": 15, "kind": "crash", "devices": ["roof4", "roof5", "roof6"], "down_s": 500}
    assert_kept(play(world, 100, [{"at_s": 5, "kind": "solar", "to": 1}, deaths], every_ticks=10).summary)


def test_nothing_needless_is_spilled_for_one_such_roof(tmp_path):
    world = street(tmp_path, 6, 11.11, {1: 0.201}, ["source_pu = 1.04", "solar = 0.2", "load = 0.3", *METERS])
    death = {"at_s": 15, "kind": "crash", "devices": ["roof6"], "down_s": 500}
    assert_kept(play(world, 100, [death, {"at_s": 40, "kind": "solar", "to": 1}], every_ticks=10).summary)


@pytest.mark.parametrize("meters", [[], METERS], ids=["ideal", "real"])
@pytest.mark.parametrize("source_pu", [1.025, 1.03])
def test_silent_roofs_that_fill_their_ratings_keep_their_sun(tmp_path, meters, source_pu):
    world = street(tmp_path, 10, 6.88, {}, [f"source_pu = {source_pu}", "solar = 1", "load = 0.3", *meters])
    run = play(world, 70, [{"at_s": 5, "kind": "silence"}], every_ticks=10)
    assert run.v_pu[-1].max() > 1.04 and run.p_kw[-1].min() > 0.95 * 8
    assert_kept(run.summary)


def silent_noon(tmp_path, homes, span_ohm, charges, source_pu, load, unmetered_at=0):
    toml = [f"source_pu = {source_pu}", "solar = 0.2", f"load = {load}", *METERS]
    events = [{"at_s": 5, "kind": "solar", "to": 1}, {"at_s": 25, "kind": "silence"}]
    return play(street(tmp_path, homes, span_ohm, charges, toml, unmetered_at), 100, events, every_ticks=10).summary


def test_such_roofs_hold_a_needed_spill_still(tmp_path):
    assert_kept(silent_noon(tmp_path, 10, 17.82, {}, 1.044, 0.3, unmetered_at=5))


@still_broken("a slow silent roof overshoots, and cannot tell that its slack is its own")
def test_no_silent_roof_keeps_a_spill_that_its_neighbors_have_made_needless(tmp_path):
    assert_kept(silent_noon(tmp_path, 6, 46.57, {5: 0.201}, 1.03, 0.15), "harm: needless curtailment", most=3)


def silent_sun_step_after_opt_outs(tmp_path, homes, source_pu):
    toml = [f"source_pu = {source_pu}", "solar = 0.2", "load = 0.3"]
    world = street(tmp_path, 10, 11.99, {1: 0.949}, toml, roof_kw=7.2)
    events = [{"at_s": 10, "kind": "order", "order": "opt_out", "zone": "A", "member": f"roof{n}"} for n in homes]
    events += [{"at_s": 25, "kind": "silence"}, {"at_s": 40, "kind": "solar", "to": 1}]
    return play(world, 100, events, every_ticks=10).summary


@pytest.mark.parametrize(("homes", "source_pu"), [([10], 1.044), (range(6, 11), 1.04)], ids=["one", "half"])
def test_silent_guardians_hold_homes_that_opted_out_before_the_sun_came(tmp_path, homes, source_pu):
    assert_kept(silent_sun_step_after_opt_outs(tmp_path, homes, source_pu))


@still_broken("silent guardians of one home cannot tell what the others spill for it")
def test_none_of_them_spills_needlessly(tmp_path):
    assert_kept(silent_sun_step_after_opt_outs(tmp_path, [10], 1.04), "harm: needless curtailment", most=4)


def sun_step_after_deaths(tmp_path, span_ohm, charges, source_pu, dead, **more):
    toml = [f"source_pu = {source_pu}", "solar = 0.2", "load = 0.15", *METERS]
    events = [{"at_s": 15, "kind": "crash", "devices": dead, "down_s": 500}, {"at_s": 40, "kind": "solar", "to": 1}]
    return play(street(tmp_path, 16, span_ohm, charges, toml, **more), 100, events, every_ticks=10).summary


@still_broken("no guardian has a link to the far end")
def test_a_street_whose_far_half_is_dead_is_held_in_time(tmp_path):
    charges = {3: 0.949, 6: 0.5, 8: 0.201, 12: 0.5, 13: 0.5, 15: 0.5}
    dead = [*(f"roof{n}" for n in range(9, 17)), "battery12", "battery13"]
    summary = sun_step_after_deaths(tmp_path, 3.44, charges, 1.043, dead, unmetered_at=8, roof_kw=7.2)
    assert_kept(summary, "voltage: late", most=30)


def test_no_marginal_spill_is_kept_for_a_dead_home(tmp_path):
    charges = {1: 0.949, 4: 0.201, 7: 0.949, 14: 0.5, 15: 0.9, 16: 0.5}
    summary = sun_step_after_deaths(tmp_path, 2.59, charges, 1.029, ["roof16", "battery16"])
    assert_kept(summary)


def test_nothing_is_spilled_in_a_silence_for_a_pause_that_has_ended(tmp_path):
    charges = {2: 0.201, 3: 0.5, 5: 0.5, 9: 0.5, 10: 0.949, 13: 0.5, 16: 0.5}
    world = street(tmp_path, 16, 7.03, charges, ["seed = 2", "source_pu = 1.02", "solar = 0.6", "load = 0.3"], 10, 7.2)
    events = [{"at_s": 8, "kind": "order", "order": "pause", "zone": "A", "for_s": 25}]
    events += [{"at_s": 30, "kind": "silence"}, {"at_s": 45, "kind": "solar", "to": 1}]
    assert_kept(play(world, 100, events, every_ticks=10).summary)


def test_a_first_command_ramps_from_no_reading_before_a_trip(tmp_path):
    meters = ["[inverters]", "step_pu = 0.00042", "poll_s = 1", "dead_s = 0.5", "lag_s = 2", "trip_pu = 1.1"]
    world = street(tmp_path, 6, 20, {}, ["source_pu = 1.045", "load = 0.2", *meters], roof_kw=7.2)
    events = [{"at_s": 15, "kind": "source", "to": 1.13}, {"at_s": 15.5, "kind": "crash", "down_s": 1}]
    assert_kept(play(world, 20, events).summary)
