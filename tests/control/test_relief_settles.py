"""In steady weather, what a device gives under bars is a fixed function of its ratio, and its zone's plan knows it."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.road import road
from rigs.runs.village import BATTERY, CAN, village
from rigs.runs.zone_runs import play

from fairvolt.commissioning.commission import commission
from fairvolt.control.relief.bars import ABSORBING, kw_within, vars_within
from fairvolt.control.relief.duties import Duties
from fairvolt.control.relief.estimate import Seen
from fairvolt.control.relief.freeing import Freeing
from fairvolt.control.relief.need import lasting_bars
from fairvolt.control.settings import NOBODY
from fairvolt.units import KVAR_SHARE


def assert_still(run):
    assert (np.ptp(run.p_kw, axis=0) / run.world.devices.kw).max() < 0.06 and run.in_band


@pytest.mark.parametrize("seed", [108, 123])
def test_a_road_that_needs_no_help_comes_to_rest_with_nearly_all_its_sun(tmp_path, seed):
    run = play(road(tmp_path, seed), 220, hosts=1, every_ticks=10)
    assert_kept(run.summary)
    assert_still(run[140:])
    assert run.summary["no_control"]["out_of_band_bus_s"] == 0 and run.ratio.min() > -1.03


@pytest.mark.parametrize("seed", [111, 121])
def test_a_road_that_needs_its_barred_vars_comes_to_rest_in_a_spill(tmp_path, seed):
    run = play(road(tmp_path, seed), 260, hosts=1, every_ticks=10)
    assert_kept(run.summary)
    assert_still(run[180:])
    assert run[180:].ratio.min() < -1.05


def test_roofs_whose_owners_cap_their_spill_get_back_the_vars_that_fit(tmp_path):
    world = road(tmp_path, 6303)
    world = replace(world, source_pu=1.046, inverters=replace(world.inverters, most_spill=0.1))
    run = play(world, 180, hosts=1, every_ticks=10)
    assert run[30:].in_band and "overloaded" not in run.summary["promises"]["harm"]["counts"]


@still_broken("the others take a deaf roof to give as many vars as they do")
def test_a_deaf_roof_behind_a_full_transformer_leaves_the_others_fair(tmp_path):
    world, deaf = replace(road(tmp_path, 6303), source_pu=1.046), {"devices": ["pvsystem.p3_1"]}
    run = play(world, 180, [{"at_s": 10, "kind": "silence", **deaf}], hosts=1, every_ticks=10)
    assert_kept(run.summary, "fairness: unfair", "harm: needless curtailment", most=660)


@pytest.mark.parametrize(("seed", "at_s"), [(202, 102), (203, 40), (206, 10)])
def test_a_silent_road_holds_still_and_overloads_nothing(tmp_path, seed, at_s):
    run = play(road(tmp_path, seed), 180, [{"at_s": at_s, "kind": "silence"}], hosts=1)
    assert_kept(run.summary)


def with_a_high_source(tmp_path, seed):
    world = road(tmp_path, seed)
    return replace(world, source_pu=min(world.source_pu + 0.012, 1.046))


@still_broken("silent roofs keep the overshoot of their pushes, or move late")
def test_a_silent_road_with_a_high_source_keeps_every_promise(tmp_path):
    world = with_a_high_source(tmp_path, 22303)
    run = play(world, 180, [{"at_s": 100, "kind": "silence"}], hosts=1, every_ticks=10)
    assert_kept(run.summary, "harm: needless curtailment", "fallback: oscillates", most=40)


@pytest.mark.parametrize("seed", [20003, 20010])
def test_short_outages_take_no_vars_from_a_road_that_spills_for_them(tmp_path, seed):
    world = with_a_high_source(tmp_path, seed)
    outages = [{"at_s": at_s, "kind": kind} for at_s, kind in ((140, "silence"), (151, "heal"))]
    run = play(world, 170, outages, hosts=1, every_ticks=10)[135:]
    assert run.ratio[0].min() < -1.1 and run.in_band and run.ratio.min() > -1.4


@still_broken("silent roofs keep the overshoot of their pushes, and claim it on their return")
def test_a_road_keeps_every_promise_through_repeated_outages(tmp_path):
    outages = [
        {"at_s": at_s + after_s, "kind": kind}
        for at_s, lasts_s in ((110, 7), (140, 6), (170, 7), (200, 14))
        for after_s, kind in ((0, "silence"), (lasts_s, "heal"))
    ]
    run = play(with_a_high_source(tmp_path, 23007), 240, outages, hosts=1, every_ticks=10)
    assert_kept(run.summary, "harm: needless curtailment", "voltage: out too often")


@still_broken("a smaller spill would free enough vars")
def test_a_road_spills_no_more_for_its_vars_than_its_customers_need(tmp_path):
    assert_kept(play(road(tmp_path, 311), 220, hosts=1, every_ticks=10).summary, "harm: needless curtailment")


@still_broken("with their spill capped, the roofs cannot make up for the vars that are barred")
def test_relief_costs_no_voltage_where_a_zone_has_no_vars_to_spare(tmp_path):
    world = with_a_high_source(tmp_path, 24009)
    world = replace(world, inverters=replace(world.inverters, most_spill=0.1))
    (unrelieved := commission(world)).settings["bottleneck"] = NOBODY
    assert "voltage" not in play(world, 180, hosts=1, every_ticks=10, fleet=unrelieved).broken
    known = "voltage: out too often", "voltage: late", "fairness: unfair", "harm: needless curtailment"
    assert_kept(play(world, 180, hosts=1, every_ticks=10).summary, *known)


@pytest.mark.parametrize("most_spill", [1, 0.1, 0.05])
@pytest.mark.parametrize("seed", range(5))
def test_a_spill_frees_the_vars_gradually_and_never_more_than_fit(tmp_path, seed, most_spill):
    world = road(tmp_path, seed)
    world = replace(world, inverters=replace(world.inverters, most_spill=most_spill))
    table, ratio = Duties(commission(world).settings), np.linspace(-1, -2, 201)
    duty, one = np.zeros(len(ratio), int), np.ones(len(ratio))
    kvar = -KVAR_SHARE * table.own["kva"][duty]
    case = table.estimated(duty, Seen(ratio, one > 0, one, one, 1.03 * one, 0 * one, kvar, 0 * one))
    bars = np.tile(lasting_bars(case)[0], (len(ratio), 1))
    assert (lasting_bars(case)[:, ABSORBING] > 0.1).all()
    bars[:, ABSORBING] -= Freeing.of(case, bars).by_zone(case)
    given = vars_within(bars, -one)
    assert np.diff(given).min() > -0.11 and np.diff(given).max() <= 0
    assert given[-1] == -1 if most_spill == 1 else given[-1] < given[0] - 0.1
    assert (abs(case.fed(kw_within(bars, ratio), given)) < case.allowed[0] + 0.005).all()


def test_a_battery_that_missed_the_end_of_its_bars_is_told_again(tmp_path):
    world = replace(village(tmp_path, [CAN], ridge_km=1, load_kw=29, more=BATTERY.format(80)), solar=0.0, load=1.0)
    lost = [{"at_s": 60, "kind": "radio", "loss": 1}, {"at_s": 66, "kind": "radio", "loss": 0.2}]
    run = play(world, 85, [{"at_s": 60, "kind": "load", "to": 0.1}, *lost])
    assert run[55:60].p_kw[:, 3].min() > 3 and run[80:].p_kw[:, 3].max() < 0.2


@still_broken("a roof holds its spill only for the vars behind its own transformer, which can be too weak a hold")
def test_a_silent_road_on_one_phase_comes_to_rest(tmp_path):
    world = road(tmp_path, 99501, phases=1)
    world = replace(world, source_pu=min(world.source_pu + 0.012, 1.046))
    times = {"silence": (100, 130, 160), "heal": (109, 139)}
    events = [{"at_s": at_s, "kind": kind} for kind, each in times.items() for at_s in each]
    run = play(replace(world, seed=1), 230, events, hosts=1, every_ticks=10)
    assert_kept(run.summary, "fallback: oscillates", "harm: needless curtailment", "fairness: unfair")
