import json
import tempfile
from collections import Counter

import numpy as np
import pytest
from rigs.grids.scenario_folders import assert_same

from fairvolt.cli import main
from fairvolt.grid.weather import Weather
from fairvolt.launch.campaign import run
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.stories import STORIES
from fairvolt.launch.campaign.world import uncontrolled_pu
from fairvolt.scenario.links import pieces
from fairvolt.scenario.load import load_scenario


@pytest.fixture(scope="module")
def cases():
    return [draw_case(seed) for seed in range(1, 151)]


def test_every_variation_occurs_up_to_its_extreme(cases):
    traits = Counter(trait for case in cases for trait in case.traits)
    expected = """bursts churn one-way-cut flapping-cut uneven-feeders full-batteries empty-batteries blind-branch
    sensor-only-branch silent-zone clock-off stuck-sensor biased-sensor spiking-sensor crash shared-radio"""
    assert min(traits[trait] for trait in [*STORIES, *expected.split()]) >= 3
    worlds = [case.scenario for case in cases]
    sizes = [np.bincount(world.devices.zone) for world in worlds]
    assert (min(map(min, sizes)), max(map(max, sizes))) == (10, 3000)
    assert max(world.radio.loss for world in worlds) == 0.4
    assert max(world.radio.delay_ms[1] for world in worlds) == 1000
    assert max(world.inverters.lag_s for world in worlds) == 2
    swings = [world.inverters.swing_error for world in worlds]
    assert (min(swings), max(swings)) == (0.5, 3)
    assert all(60 <= world.duration_s <= 150 for world in worlds)
    assert all(pieces(w.links, len(w.devices)).max() < len(w.zones) for w in worlds)


def test_nearly_all_leave_the_band_without_control_and_stay_plausible(cases):
    out, both = [], []
    for case in cases:
        world, weather = case.scenario, Weather(case.scenario)
        sun, load, source_pu = map(np.stack, zip(*map(weather.at, range(0, world.ticks, 30)), strict=True))
        v_pu = uncontrolled_pu(world, sun, load) + source_pu
        assert v_pu.min() > 0.8 and v_pu.max() < 1.11
        low, high = v_pu.min(axis=1) < 0.95, v_pu.max(axis=1) > 1.05
        out.append((low | high).any())
        both += [(low & high).any()] * (case.traits[0] == "opposed-branches")
    assert np.mean(out) > 0.95
    assert np.mean(both) > 0.6


@pytest.mark.parametrize("seed", [1, 2, 4, 5, 6])
def test_a_written_seed_is_the_scenario_that_the_campaign_runs(tmp_path, seed):
    assert main(["campaign", str(seed), "--write", str(tmp_path)]) == 0
    assert_same(draw_case(seed).scenario, load_scenario(tmp_path))


def test_a_failing_seed_is_named_with_its_promise_and_leaves_no_files(tmp_path, monkeypatch, capsys):
    (tmp_path / "scratch").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "scratch"))
    assert main(["campaign", "2", "--control", "none", "--jobs", "1", "--results", str(tmp_path / "r.jsonl")]) == 1
    first, *_, last = capsys.readouterr().out.splitlines()
    assert first.startswith("seed 2: broke voltage") and "sun-step" in first
    assert last == "0 of 1 scenarios kept every promise under none"
    assert "voltage" in json.loads((tmp_path / "r.jsonl").read_text())["broken"]
    assert not list((tmp_path / "scratch").iterdir())


def test_a_run_that_raises_fails_its_seed_and_the_campaign_goes_on(monkeypatch, capsys):
    monkeypatch.setattr(run, "simulate", lambda *args, **options: 1 / 0)
    assert main(["campaign", "2", "3", "--jobs", "1"]) == 1
    assert capsys.readouterr().out.count("ZeroDivisionError") == 2
