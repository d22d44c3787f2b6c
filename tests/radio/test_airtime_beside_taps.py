from dataclasses import replace
from functools import cache

import pytest
from known_faults import assert_mended, still_broken
from rigs.grids.member_feeders import SLOW
from rigs.grids.tiny_grids import fitted
from rigs.runs.zone_runs import play

from fairvolt.cli import main
from fairvolt.commissioning.preflight.airtime import airtime
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import with_regulators
from fairvolt.simulation.simulate import simulate


def predicted_over_real(master, roofs, weather, tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    assert (
        main(["import", str(master), "--solar", str(roofs), "--batteries", "100", "--out", str(tmp_path / "in")]) == 0
    )
    scenario = load_scenario(tmp_path / "in" / weather)
    summary = simulate(scenario, tmp_path / "out", jobs=1, record="light")
    return airtime(scenario).share / summary["air_load_worst"]


def test_validate_predicts_the_air_of_a_small_feeder_with_its_own_regulators(shared, tmp_path):
    assert 0.55 < predicted_over_real(shared / "feeders/ieee123/IEEE123Master.dss", 300, "noon", tmp_path) < 1.8


def test_validate_predicts_the_air_that_the_relief_of_trunks_takes(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = import_feeder(shared / "feeders/ieee123/IEEE123Master.dss", FleetOrder(150, 30, solar_kw=80)).scenario
    world = with_regulators(with_channel(replace(world, solar=1.0, load=0.25, duration_s=200), "fsk150"), "member")
    load = play(world, events=[], every_ticks=50).summary["air_load_worst"]
    assert load < 0.5 and 0.7 < airtime(world).share / load < 1.5


def test_validate_predicts_the_air_of_a_busy_feeder_with_few_beacons(shared, tmp_path):
    share = predicted_over_real(shared / "feeders/epri-ckt7/Master_ckt7.dss", 400, "", tmp_path)
    assert 0.85 < share < 1.8


@cache
def noon_behind_a_full_trunk(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    world = import_feeder(shared / "feeders/epri-ckt7/Master_ckt7.dss", FleetOrder(620, 155, seed=403)).scenario
    world = fitted(with_channel(replace(world, seed=403, solar=1.0, load=0.25), "fsk150"), **SLOW)
    return play(world, 170, [], every_ticks=100)


@still_broken("all devices behind the trunk tell of their growing bars at once")
def test_the_relief_of_a_trunk_never_fills_the_channel(shared):
    load = noon_behind_a_full_trunk(shared).summary["air_load_worst_second"]
    assert_mended(load < 1, load)


@still_broken("it does not foresee a curtailment that keeps changing")
def test_validate_predicts_the_air_of_a_noon_that_curtails_behind_a_full_trunk(shared):
    run = noon_behind_a_full_trunk(shared)
    times_more = run.summary["air_load_worst"] / airtime(run.world).share
    assert_mended(times_more < 1.4, round(times_more, 2))
