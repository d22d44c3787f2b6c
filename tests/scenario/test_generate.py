import numpy as np
import pytest
from rigs.grids.scenario_folders import assert_same

from fairvolt.launch.campaign.world import uncontrolled_pu
from fairvolt.scenario.embedded import EMBEDDED
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.links import hops_across, pieces
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.starter import write_starter


def hardness(world):
    hops = hops_across(world.links, world.devices.zone)
    cloud, noon = uncontrolled_pu(world, 0.3, 1.3, 1.01), uncontrolled_pu(world, 1, 0.25, 1.03)
    return np.array([np.median(hops), hops.max(), 0.95 - cloud.min(), noon.max() - 1.05, (cloud < 0.95).sum()])


@pytest.mark.parametrize("name", ["cloud", "big-zone"])
def test_as_hard_as_the_reference_tables(shared, name):
    ours, reference = hardness(load_scenario(name)), hardness(load_scenario(shared / "scenarios" / name))
    assert (ours >= 0.99 * reference).all()
    assert (ours <= 1.25 * reference).all()


def test_harrowmere_has_its_stated_size_and_trouble():
    world = harrowmere()
    assert (len(world.zones), np.bincount(world.devices.kind).tolist()) == (36, [9000, 2400])
    assert (hardness(world) >= [40, 64, 0.017, 0.032, 2645]).all()
    assert pieces(world.links, len(world.devices)).max() + 1 == 36


def test_one_seed_gives_one_co_op():
    assert_same(harrowmere(500, seed=2), harrowmere(500, seed=2))
    assert harrowmere(500, seed=2).devices.kw.tolist() != harrowmere(500, seed=3).devices.kw.tolist()


@pytest.mark.parametrize("devices", [10, 1140])
@pytest.mark.parametrize("name", EMBEDDED)
def test_embedded_scenarios_scale(name, devices):
    scenario = load_scenario(f"{name}:{devices}")
    assert len(set(scenario.devices.name)) == len(scenario.devices) == devices
    assert len(scenario.events)


def test_the_starter_needs_control_on_both_feeders(tmp_path):
    write_starter(tmp_path)
    world = load_scenario(tmp_path)
    before, after = (uncontrolled_pu(world, sun, world.load, world.source_pu) for sun in (world.solar, 1))
    assert before.max() < 1.05
    assert set(world.buses.feeder[after > 1.05]) == {"F01", "F02"}
