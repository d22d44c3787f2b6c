import hashlib
from collections import Counter

import numpy as np
import pytest
from rigs.grids.scenario_folders import assert_same

from fairvolt.cli import main
from fairvolt.grid import hardware
from fairvolt.grid.network import build_network
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.opendss.accuracy import compare_with_opendss
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.members import with_regulators
from fairvolt.units import STEPPER


@pytest.fixture(scope="module")
def feeders():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    return {seed: draw_case(seed, "feeders") for seed in range(1, 28)}


def test_balanced_seeds_draw_what_they_drew_at_870f34c():
    digest = hashlib.sha256()
    for seed in range(1, 21):
        case = draw_case(seed)
        world = case.scenario
        events = [(e.at_s, e.kind, e.fields.get("to"), len(e.devices)) for e in world.events]
        digest.update(repr((case.traits, world.source_pu, world.load, world.duration_s, events)).encode())
        digest.update(world.links.astype("<i8").tobytes() + world.devices.kw.round(3).tobytes())
    assert digest.hexdigest()[:16] == "07f551b7fd1e7715"


def test_hardware_is_laid_over_the_same_scenario():
    traits = Counter()
    for seed in range(1, 61):
        plain, real = draw_case(seed), draw_case(seed, "hardware")
        assert_same((plain.scenario.buses, plain.scenario.events), (real.scenario.buses, real.scenario.events))
        assert real.scenario.devices.takes_part[real.scenario.links].all()
        traits.update(real.traits[len(plain.traits) :])
    expected = """stepped-meters coarse-meters polled slow-poll dead-time standard-lag mixed-makes reversed-vars no-vars
    bystanders radio-range wrong-lag wrong-noise wrong-hops fading-vars trips ceases"""
    assert set(traits) == set(expected.split())


def test_feeders_have_every_kind_of_regulation_and_plausible_voltages(feeders):
    traits = {trait for case in feeders.values() for trait in case.traits}
    expected = """no-regulator one-regulator regulators-in-series ganged open-delta single-phase-regulators line-drop
    tap-changer cogeneration capacitors-by-voltage capacitors-by-kvar own-regulators member-regulators"""
    assert traits >= set(expected.split())
    for case in feeders.values():
        world = case.scenario
        nothing, peak = np.zeros(len(world.devices)), np.ones(len(world.buses))
        rest = build_network(world).at_rest(nothing, nothing, peak, 1.02 * peak)
        assert not rest.hunts and np.abs(rest.v_pu[world.buses.watched] - 1).max() < 0.1
        members = len(rest.steppers) * ("member-regulators" in case.traits)
        assert (world.devices.kind == STEPPER).sum() == members


@pytest.mark.parametrize("seed", [2, 9, 15])
def test_a_written_feeder_is_the_one_that_runs_and_opendss_agrees_with_it(feeders, tmp_path, seed):
    assert main(["campaign", str(seed), "--family", "feeders", "--write", str(tmp_path)]) == 0
    written, drawn = load_scenario(tmp_path), feeders[seed].scenario
    assert max(case.error_pu for case in compare_with_opendss(written)) < 2e-4
    written.circuit["master"] = drawn.circuit["master"]
    assert_same(drawn, written)
    assert_same(with_regulators(drawn, "own").devices, draw_case(seed, "feeders", "own").scenario.devices)


def test_results_replace_only_results_and_outlast_an_interruption(tmp_path, monkeypatch, capsys):
    from fairvolt.launch.campaign import run

    def interrupted(*args):
        yield run.Outcome(7, ("steady",), 10, ())
        raise KeyboardInterrupt

    monkeypatch.setattr(run, "run_campaign", interrupted)
    path = tmp_path / "results.jsonl"
    path.write_text("my notes")
    assert main(["campaign", "--results", str(path)]) == 2
    assert path.read_text() == "my notes"
    path.unlink()
    for _ in range(2):
        assert main(["campaign", "--results", str(path)]) not in (0, 1, 2)
        assert '"seed": 7' in path.read_text()


@pytest.mark.parametrize("family", ["brief", "hardware"])
def test_real_meters_replace_the_timing_and_nothing_else(family):
    for seed in range(8):
        drawn, real = (draw_case(seed, family, wishes=Wishes(forced)).scenario for forced in ((), ("real-meters",)))
        assert (hardware.poll_s(real) == 1).all() and (hardware.lag_s(real) == 2.2).all()
        assert (real.inverters.step_pu, real.inverters.dead_s, real.inverters.meter_error_pu) == (0.00042, 0.5, 0)
        assert np.array_equal(drawn.links, real.links) and len(drawn.events) == len(real.events)


def test_a_territory_as_built_has_thin_fleets_and_long_runs():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    cases = [draw_case(seed, "as-built") for seed in range(12)]
    worlds = [case.scenario for case in cases]
    shares = [world.devices.takes_part.mean() for world in worlds]
    assert min(shares) < 0.05 and max(shares) == 1
    assert all(world.radio.channel and world.regulators.control == "own" for world in worlds)
    assert all(world.inverters.poll_s == 1 and world.devices.takes_part[world.links].all() for world in worlds)
    assert {world.inverters.own_curve for world in worlds} == {"none", "ieee1547"}
    assert [world.duration_s >= 3600 for world in worlds] == [case.traits[0] == "hours" for case in cases]
    assert max(world.duration_s for world in worlds) >= 3600
