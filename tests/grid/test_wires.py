import numpy as np
import pytest
from rigs.grids.tiny_grids import path_matrix, random_forest, source_of, tiny

from fairvolt.grid.distance import allowance_pu, nearest_device
from fairvolt.grid.network import build_network


def test_a_fork_worked_by_hand():
    network = build_network(tiny([-1, 0, 1, 1], [{"bus": 2}], load_kw=[0, 0, 0, 4], load_kvar=[0, 0, 0, 1]))
    v_pu = network.voltages(np.array([10.0]), np.array([-2.0]), np.full(4, 2.0), np.full(4, 1.02))
    assert v_pu == pytest.approx([1.02, 1.014, 1.020, 1.002])
    assert network.at_devices(v_pu) == pytest.approx([1.020])


@pytest.mark.parametrize("seed", range(8))
def test_batches_match_the_dense_formula(seed):
    scenario, rng = random_forest(seed), np.random.default_rng(seed)
    buses, at, path = scenario.buses, scenario.devices.bus, path_matrix(scenario)
    per_kw, per_kvar = ((path * ohm / (1000 * buses.kv**2)) @ path.T for ohm in (buses.r_ohm, buses.x_ohm))
    kw, kvar = rng.normal(size=(2, 3, 4, len(at))).astype(np.float32)
    load, source_pu = rng.uniform(0.9, 1.1, (2, 4, len(buses)))
    response = kw @ per_kw[at] + kvar @ per_kvar[at]
    fall = (load * buses.load_kw) @ per_kw + (load * buses.load_kvar) @ per_kvar
    sources = [source_of(scenario, bus) for bus in range(len(buses))]

    network = build_network(scenario)
    np.testing.assert_allclose(network.response(kw, kvar), response, atol=1e-11)
    np.testing.assert_allclose(network.voltages(kw, kvar, load, source_pu), source_pu[:, sources] - fall + response)
    for bus in range(len(buses)):
        np.testing.assert_allclose(network.sensitivity(bus), (per_kw[bus, at], per_kvar[bus, at]), atol=1e-15)


def test_a_source_gives_the_same_bits_alone_and_beside_a_monstrous_one():
    alone = build_network(tiny([-1, 0, 1], [{"bus": 1}, {"bus": 2}]))
    beside = build_network(tiny([-1, 0, -1, 2, 3], [{"bus": 1}, {"bus": 3}, {"bus": 4}]))
    kw = np.array([1e6 / 3, 0.1, 0.7])
    assert beside.response(kw, -kw)[2:].tolist() == alone.response(kw[1:], -kw[1:]).tolist()


def test_a_load_array_changed_in_place_is_seen():
    network, load, none = build_network(tiny([-1, 0], load_kw=1.0)), np.ones(2), np.zeros(0)
    source_pu = np.ones(2)
    assert network.voltages(none, none, load, source_pu)[1] == pytest.approx(0.999)
    load[:] = 3
    assert network.voltages(none, none, load, source_pu)[1] == pytest.approx(0.997)


@pytest.mark.parametrize("parent", [np.arange(-1, 99_999), np.r_[-1, np.zeros(99_999, int)]], ids=["chain", "star"])
def test_extreme_shapes(parent):
    network = build_network(tiny(parent, [{"bus": 99_999}]))
    depth = 99_999 if parent[-1] else 1
    assert network.response(np.ones(1), np.zeros(1))[-1] == pytest.approx(0.001 * depth)


@pytest.mark.parametrize("seed", range(8))
def test_nearest_device_matches_a_search_of_all_paths(seed):
    scenario = random_forest(seed)
    buses, at, path = scenario.buses, scenario.devices.bus, path_matrix(scenario)
    present = np.random.default_rng(seed).random(len(at)) < 0.4
    source = np.array([source_of(scenario, bus) for bus in range(len(buses))])
    apart = abs(path[:, None] - path[at]) @ np.hypot(buses.r_ohm, buses.x_ohm)
    apart[(source[:, None] != source[at]) | ~present] = np.inf
    expected = np.where(np.isfinite(apart.min(axis=1)), apart.argmin(axis=1), -1)
    assert nearest_device(scenario, present).tolist() == expected.tolist()
    assert set(nearest_device(scenario, np.zeros(len(at), bool))) == {-1}


@pytest.mark.parametrize("seed", range(8))
def test_allowance_matches_its_definition(seed):
    scenario = random_forest(seed)
    buses, devices, path = scenario.buses, scenario.devices, path_matrix(scenario)
    kw = np.maximum(devices.kw @ path[devices.bus], 3 * buses.load_kw @ path)
    kvar = np.maximum(0.44 * devices.kva @ path[devices.bus], 3 * buses.load_kvar @ path)
    drop = (buses.r_ohm * kw + buses.x_ohm * kvar) / (1000 * buses.kv**2)
    expected = []
    for row, bus in enumerate(devices.bus):
        others = [a + b - row for a, b in scenario.links if row in (a, b)]
        apart = sorted(abs(path[bus] - path[devices.bus[other]]) @ drop for other in others)
        expected.append(max(apart[:3][-1], 0.01) if apart else np.inf)
    assert allowance_pu(scenario) == pytest.approx(expected)


def test_a_neighbor_in_another_zone_is_no_witness():
    scenario = tiny([-1, 0, 1], [{"bus": 1}, {"bus": 2, "zone": 1}], links=[(0, 1)])
    assert allowance_pu(scenario).tolist() == [np.inf, np.inf]


def test_a_pole_belongs_to_its_own_home_though_a_far_one_has_a_thicker_service():
    kv, r_ohm = [12.47, 12.47, 0.24, 12.47, 0.24], [0, 3, 0.04, 3, 0.02]
    scenario = tiny([-1, 0, 1, 0, 3], [{"bus": 2}, {"bus": 4}], kv=kv, r_ohm=r_ohm, x_ohm=0)
    assert nearest_device(scenario, np.ones(2, bool))[1:].tolist() == [0, 0, 1, 1]
