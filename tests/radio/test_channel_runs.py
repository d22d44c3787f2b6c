"""A shared channel in scenarios, commands and the audit."""

import json
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.grids.scenario_folders import load, problems_of, with_toml
from rigs.grids.tiny_grids import tiny
from rigs.processes.real_cluster import exit_without_breach, fairvolt, scenario_folder, summary_of

from fairvolt.audit.check import check
from fairvolt.audit.groups.grouping import Grouping
from fairvolt.cli import main
from fairvolt.commissioning.preflight.airtime import airtime
from fairvolt.errors import InputError
from fairvolt.record.read import Record
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import split
from fairvolt.simulation.simulate import simulate

LOADS = "air_load_median", "air_load_worst", "air_load_worst_second"


@pytest.fixture(scope="module")
def storm(tmp_path_factory):
    scenario = replace(with_channel(load_scenario("big-zone:1200"), "fsk150"), duration_s=65)
    folder = tmp_path_factory.mktemp("storm")
    return scenario, folder, simulate(scenario, folder, jobs=1)


def test_a_big_zone_keeps_its_promises_on_a_channel(storm):
    assert_kept(storm[2])
    assert storm[2]["air_load_worst"] < 0.25


def test_congestion_excuses_nobody(storm):
    assert storm[2]["excused"]["silent_share_at_any_time"] < 0.001


def test_validate_predicts_the_worst_place(storm, tmp_path):
    calm = with_channel(load_scenario("cloud:300"), "fsk150")
    for scenario, summary in ((storm[0], storm[2]), (calm, simulate(calm, tmp_path, jobs=1, record="light"))):
        assert 0.5 < airtime(scenario).share / summary["air_load_worst"] < 2


def test_the_load_is_what_all_radios_in_range_ask_for(tmp_path, capsys):
    folder = scenario_folder(tmp_path / "in", 8, name="small")
    assert main(["simulate", str(folder), "--channel", "wisun150", "--out", str(tmp_path / "out")]) == 0
    summary, record = summary_of(tmp_path / "out"), Record(tmp_path / "out")
    blocks = list(record.blocks(record.scenario))
    bits = 8 * np.concatenate([block.sent_bytes + 87.0 * block.transmissions for block in blocks])
    place_m = record.scenario.device_places_m @ [1, 1j]
    load = bits.reshape(8, 10, -1).sum(axis=1) @ (abs(place_m - place_m[:, None]) <= 1500) / 150e3 / 0.25
    expected = np.median(load.mean(axis=0)), load.mean(axis=0).max(), load.max()
    assert [summary[key] for key in LOADS] == pytest.approx(expected, abs=1e-5)
    assert f"{summary['air_load_worst']:.1%} at the worst" in capsys.readouterr().out
    assert check(tmp_path / "out", 1)["air_load_worst"] == summary["air_load_worst"]
    again = ["simulate", str(tmp_path / "out" / "scenario"), "--channel", "none", "--out", str(tmp_path / "plain")]
    assert main(again) == 0
    assert summary_of(tmp_path / "plain").keys().isdisjoint(LOADS)


@pytest.mark.real_time
def test_run_and_simulate_load_the_air_alike(tmp_path):
    folder = scenario_folder(tmp_path / "in", 12, [{"at_s": 4, "kind": "solar", "to": 1.0}])
    ran = fairvolt("run", folder, "--channel", "fsk150", "--out", tmp_path / "run", "--no-dashboard", "--quiet")
    assert ran.returncode == exit_without_breach(tmp_path / "run"), ran.stdout + ran.stderr
    real = summary_of(tmp_path / "run")
    simulated = simulate(with_channel(load_scenario(folder), "fsk150"), tmp_path / "simulated", jobs=1)
    assert_kept(simulated)
    share = 0.25 if real["real_time"]["kept"] else 0.9
    assert real["air_load_worst"] == pytest.approx(simulated["air_load_worst"], rel=share)


def test_a_host_needs_no_heavy_library_for_it():
    script = "import sys, fairvolt.host.process; print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout.split()
    assert "fairvolt.radio.ether" in loaded
    assert {"scipy.linalg", "scipy.sparse", "scipy.special", "pandas", "pyarrow"}.isdisjoint(loaded)


def test_a_campaign_runs_and_writes_its_seeds_on_the_channel(tmp_path):
    main(["campaign", "2", "--channel", "halow", "--jobs", "1", "--results", str(tmp_path / "results")])
    assert json.loads((tmp_path / "results").read_text())["summary"]["air_load_worst"] > 0
    assert main(["campaign", "2", "--channel", "halow", "--write", str(tmp_path / "seed")]) == 0
    assert load_scenario(tmp_path / "seed").radio.channel == "halow"


@pytest.mark.parametrize(("apart_m", "regions"), [(3700, 1), (5000, 2)])
def test_towns_whose_radios_disturb_each_other_are_one_region(apart_m, regions):
    towns = tiny([-1, 0, -1, 2], [{"bus": 1}, {"bus": 3, "zone": 1}], x_m=[-9000, 0, 19000, apart_m])
    assert len(split(towns)) == 2
    assert len(split(with_channel(towns, "fsk150"))) == regions


def test_radios_of_a_zone_in_range_are_one_group_with_the_channels_crossing_time():
    devices = [{"bus": 1}, {"bus": 2}, {"bus": 3}, {"bus": 4}, {"bus": 2, "zone": 1}]
    line = tiny([-1, 0, 1, 2, 3], devices, links=[(1, 2)], x_m=[0, 0, 1400, 9000, 10600])
    line = replace(line, radio=replace(line.radio, loss=0, delay_ms=(2000, 2000)))
    plain, shared = (Grouping(with_channel(line, name)).at(0, np.ones(5, bool)) for name in ("", "fsk150"))
    assert plain.label.tolist() == [0, 1, 1, 2, 3]
    assert shared.label.tolist() == [0, 0, 0, 1, 2]
    assert 0.2 <= shared.crossing_s[0] <= 0.4


def test_a_scenario_names_its_channel_and_its_range_comes_first(tmp_path):
    assert load(tmp_path, with_toml('[radio]\nchannel = " HaLow"\n')).radio.shared.range_m == 1000
    assert load(tmp_path, with_toml('[radio]\nchannel = "halow"\nrange_m = 700\n')).radio.shared.range_m == 700
    assert load(tmp_path, with_toml('[radio]\nchannel = "none"\n')).radio.shared is None
    (problem,) = problems_of(tmp_path, with_toml('[radio]\nchannel = "fsk15"\n'))
    assert "channel: 'fsk15' is not one of fsk150, fsk50" in problem


def test_a_fleet_that_stands_in_one_spot_is_refused():
    with pytest.raises(InputError, match="pairs of radios lie within 1500 m"):
        with_channel(tiny([-1, 0], [{"bus": 1}] * 7000), "fsk150")


def test_validate_counts_every_radio_in_range(capsys):
    assert main(["validate", "big-zone:600", "--kbit-s", "2", "--strict"]) == 1
    assert "warning: busy radio" in capsys.readouterr().out
    scenario = load_scenario("big-zone:600")
    assert airtime(scenario, 50) == airtime(with_channel(scenario, "fsk50"))
    assert airtime(scenario, 50).radios > 3 * np.bincount(scenario.links.ravel()).max()


def test_a_fleet_may_be_large_as_long_as_its_radios_are_no_denser(monkeypatch):
    monkeypatch.setattr("fairvolt.scenario.earshot.MAX_PAIRS_IN_RANGE", 1000)
    assert with_channel(load_scenario("noon:1140"), "fsk150").radio.shared
