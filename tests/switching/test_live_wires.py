"""From switch states to wires and zones."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.switched_grids import transfer, two_feeders, with_switches
from rigs.grids.tiny_grids import random_forest, tiny

from fairvolt.grid.balanced import BalancedNetwork
from fairvolt.grid.live_wires import live_wires
from fairvolt.scenario.regions import split, take
from fairvolt.scenario.switchgear import Switchgear


def zones(scenario, *closed):
    wires = live_wires(scenario, np.isin(scenario.line_switches.name, closed))
    return [scenario.zones[zone] for zone in wires.scenario.devices.zone]


def by_nodal_analysis(scenario, closed, source_pu):
    """The loads' kW alone, on a mesh of conductances that knows nothing of parents. A dead bus is at 0."""
    buses, switches = scenario.buses, scenario.line_switches
    opened = {frozenset(ends) for ends in switches.ends[switches.normally_closed & ~closed].tolist()}
    wires = [(bus, up, buses.r_ohm[bus]) for bus, up in enumerate(buses.parent) if up >= 0 and {bus, up} not in opened]
    wires += [(a, b, 0.3) for a, b in switches.ends[closed & ~switches.normally_closed]]
    matrix = np.zeros((len(buses),) * 2)
    for a, b, r_ohm in wires:
        matrix[np.ix_([a, b], [a, b])] += 1000 * buses.kv[a] ** 2 / r_ohm * np.array([[1, -1], [-1, 1]])
    live = is_source = buses.parent < 0
    for _ in range(len(buses)):
        live = live | (matrix[live] != 0).any(axis=0)
    free, v_pu = live & ~is_source, source_pu * is_source
    v_pu[free] = np.linalg.solve(matrix[np.ix_(free, free)], -buses.load_kw[free] - matrix[free] @ v_pu)
    return v_pu


@pytest.mark.parametrize("seed", range(8))
def test_any_radial_state_has_the_voltages_of_a_nodal_analysis(seed):
    rng, scenario = np.random.default_rng(seed), random_forest(seed)
    scenario = replace(scenario, buses=(buses := replace(scenario.buses, load_kvar=np.zeros(60))))
    lines = [(bus, buses.parent[bus], True) for bus in rng.choice(np.flatnonzero(buses.parent >= 0), 8)]
    ties = [(*rng.choice(np.flatnonzero(buses.kv == kv), 2, replace=False), False) for kv in (4, 12) * 3]
    scenario = with_switches(scenario, **{f"S{row}": switch for row, switch in enumerate(lines + ties)})
    switchgear, source_pu, nothing, fed_over_ties = Switchgear(scenario), rng.uniform(1, 1.04, 60), np.zeros(25), 0
    for _ in range(60):
        switchgear.closed = closed = rng.random(14) < 0.35
        if switchgear.has_loop():
            continue
        wires, expected_pu = live_wires(scenario, closed), by_nodal_analysis(scenario, closed, source_pu)
        v_pu = BalancedNetwork(wires.scenario, wires.dead).voltages(nothing, nothing, np.ones(60), source_pu)
        np.testing.assert_allclose(v_pu, expected_pu, atol=1e-9)
        assert wires.dead.tolist() == switchgear.dead().tolist() == (expected_pu == 0).tolist()
        fed_over_ties += (wires.scenario.buses.parent != buses.parent)[~wires.dead].any()
    assert fed_over_ties


def test_moved_devices_take_the_zone_of_the_bus_that_feeds_them():
    scenario = two_feeders()
    assert zones(scenario, "breaker", "S1") == zones(scenario, "breaker") == ["z0"] * 4 + ["z1"] * 2
    assert zones(scenario, "breaker", "tie") == ["z0"] * 2 + ["z1"] * 4
    assert zones(scenario, "S1", "tie") == ["z1"] * 6


def test_behind_two_ties_the_first_decides():
    scenario = tiny([-1, 0, -1, 2, -1, 4], [{"bus": 2 * zone + 1, "zone": zone} for zone in range(3)])
    scenario = with_switches(scenario, S1=(2, 3, True), S2=(4, 5, True), T1=(1, 3, False), T2=(3, 5, False))
    assert zones(scenario, "T1", "T2") == ["z0"] * 3
    assert zones(scenario, "S1", "T2") == ["z0", "z1", "z1"]


def test_a_feeder_without_devices_is_a_zone_of_its_own():
    scenario = two_feeders()
    scenario = replace(scenario, devices=take(scenario.devices, np.arange(4)), zones=("z0",))
    assert zones(with_switches(scenario, S1=(2, 3, True), tie=(7, 4, False)), "tie") == ["z0", "z0", "B", "B"]


def test_a_tie_makes_one_region_of_two_sources():
    scenario = replace(two_feeders(*transfer(5)), links=np.empty((0, 2), int))
    assert len(split(scenario)) == 1
    regions = split(with_switches(scenario, S1=(2, 3, True), S2=(6, 7, True)))
    assert [region.buses.name[region.line_switches.ends].tolist() for region in regions] == [
        [["b2", "b3"]],
        [["b6", "b7"]],
    ]


def test_a_feeder_without_devices_does_not_join_its_namesake_on_another_source():
    scenario = replace(tiny([-1, 0, 1, -1], [{"bus": 1}, {"bus": 2}]), zones=("f",))
    assert zones(with_switches(scenario, S1=(1, 2, True), tie=(3, 2, False)), "tie") == ["f", "f@b3"]
