from unittest.mock import MagicMock

import numpy as np
import pytest
from tiny_grids import tiny

from fairvolt.cluster import prepare
from fairvolt.cluster.crews import crews_of, deal, turns_s
from fairvolt.cluster.prepare import placed, process_counts
from fairvolt.commissioning.placement import place
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import Regions


@pytest.fixture(scope="module")
def regions():
    return Regions(load_scenario("cloud"))


@pytest.mark.parametrize(("hosts", "grids", "crews"), [(20, 4, 2), (45, 4, 4), (100, 2, 2)])
def test_a_hosts_grid_processes_step_together_and_its_zones_span_as_many_hosts(regions, hosts, grids, crews):
    _, host, turns = placed(regions.scenario, hosts, grids)
    turn = np.array(turns)[deal(np.bincount(regions.of_device), grids)][regions.of_device]
    assert len(set(turns)) == crews and max(turns) < 0.09
    assert len(set(zip(host, turn, strict=True))) == hosts
    load, zone = np.bincount(host), regions.scenario.devices.zone
    assert load.max() < 1.1 * load.mean()
    held = np.zeros((zone.max() + 1, hosts))
    np.add.at(held, (zone, host), 1)
    shares = held / held.sum(axis=1, keepdims=True)
    assert np.sort(shares)[:, -3:].sum(axis=1).max() < 0.6
    assert max(np.roll(shares, start, axis=1)[:, : hosts // 10].sum(axis=1).max() for start in range(hosts)) < 0.35


@pytest.mark.parametrize(("hosts", "grids"), [(1, 1), (1, 4), (2, 2), (19, 4), (40, 1)])
def test_too_few_processes_for_two_crews_are_placed_as_in_a_simulation(regions, hosts, grids):
    (crew,) = crews = crews_of(regions, hosts, grids)
    assert turns_s(crews) == [0] * grids
    assert (crew.place(regions.scenario) == place(regions.scenario, hosts)).all()


@pytest.mark.parametrize(("granted_bytes", "counts"), [(8 << 20, (20, 6)), (425_984, (30, 9))])
def test_a_launched_host_has_no_more_devices_than_a_peers_buffer_holds_frames_of(monkeypatch, granted_bytes, counts):
    monkeypatch.setattr(prepare, "buffer_bytes", lambda: granted_bytes)
    utility = MagicMock(of_device=np.arange(150_000) % 50, scenario=MagicMock(devices=range(150_000), events=()))
    utility.__len__.return_value = 50
    assert process_counts(utility, None, None, is_launched=True) == counts


def test_no_crew_has_more_hosts_than_devices():
    scenario = tiny([-1, 0, -1, 2], [{"bus": 1}] * 29 + [{"bus": 3, "zone": 1}] * 8)
    assert len(Regions(scenario)) == 2
    assert sorted(placed(scenario, 37, 2).host) == list(range(37))
