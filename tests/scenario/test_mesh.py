from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
from scenario_folders import load
from scipy.sparse.csgraph import minimum_spanning_tree
from scipy.spatial.distance import cdist

from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.links import default_links, hops_across, installed_links, pieces, relay_lanes
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import RadioSettings
from fairvolt.scenario.regions import split


def scattered(points):
    """One zone with a device at each point."""
    world = harrowmere(len(points), feeders=1)
    x_m, y_m = np.transpose(points)
    return replace(world.buses, x_m=x_m, y_m=y_m), replace(world.devices, bus=np.arange(len(points)))


def test_default_links_are_the_nearest_and_the_shortest_joins():
    rng = np.random.default_rng(1)
    points = rng.normal(0, 50, (120, 2)) + np.repeat(rng.uniform(0, 1e4, (8, 2)), 15, axis=0)
    apart = cdist(points, points)
    nearest = {frozenset((a, b)) for a, row in enumerate(apart.argsort(axis=1)) for b in row[1:4]}
    for a, b in nearest:
        apart[a, b] = apart[b, a] = 1e-6
    joins = set(map(frozenset, np.transpose(minimum_spanning_tree(apart).nonzero())))
    assert len(joins - nearest) >= 7
    assert set(map(frozenset, default_links(*scattered(points), 3))) == nearest | joins


@pytest.mark.parametrize("neighbors", [0, 8])
@pytest.mark.parametrize("spacing_m", [0, 100])
def test_devices_on_one_spot_or_one_line_form_one_mesh_with_no_hub(neighbors, spacing_m):
    links = default_links(*scattered([(i // 20 * spacing_m, 0.0) for i in range(300)]), neighbors)
    assert not pieces(links, 300).any()
    assert np.bincount(links.ravel()).max() < 25


def test_relays_are_neighbors_and_the_shortest_bridge():
    # 0 and 6 are zone 1. The way through 1 to 5 is shorter than that through 7 to 12; 13 and 14 lead nowhere.
    paths = [range(7), [0, *range(7, 13), 6], [3, 13, 14]]
    links = np.array([pair for path in paths for pair in pairwise(path)])
    world = harrowmere(15, feeders=2)
    world = replace(world, links=links, devices=replace(world.devices, zone=np.isin(np.arange(15), [0, 6]) * 1))
    rows, zones = relay_lanes(world)
    assert rows[zones == 1].tolist() == [1, 2, 3, 4, 5, 7, 12]
    assert rows[zones == 0].tolist() == [0, 6]


def test_hops_are_counted_between_the_far_ends_of_each_zone():
    links = np.array([*pairwise([3, 1, 0, 2, 4]), (4, 5), (5, 6)])
    assert hops_across(links, np.array([0, 0, 0, 0, 0, 1, 1, 2])).tolist() == [4, 1, 0]


def test_regions_hold_every_device_link_and_event_once():
    whole = load_scenario("crashes:7000")
    regions = split(whole)
    assert len(regions) == 3

    def names(scenario):
        devices, buses = scenario.devices, scenario.buses
        return [
            list(zip(devices.id, devices.name, devices.zone, buses.name[devices.bus], strict=True)),
            list(zip(buses.name, np.where(buses.parent < 0, "", buses.name[buses.parent]), strict=True)),
            list(map(tuple, devices.id[scenario.links])),
            *([*devices.name[event.devices], *buses.name[event.buses]] for event in scenario.events),
        ]

    for expected, *parts in zip(names(whole), *map(names, regions), strict=True):
        assert sorted(item for part in parts for item in part) == sorted(expected)


@pytest.mark.parametrize(
    ("zone", "links", "sizes"),
    [("Y", "", [2, 1]), ("X", "", [3]), ("Y", "one,two", [3])],
    ids=["apart", "zone", "link"],
)
def test_a_zone_or_a_link_joins_sources_and_bare_wires_stay(tmp_path, zone, links, sizes):
    buses = "bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar\n" + "".join(f"{s},,,1,,,0,0\n" for s in "abc")
    devices = f"device,bus,kind,zone\none,b,sensor,X\ntwo,c,sensor,{zone}\n"
    scenario = load(tmp_path, {"buses.csv": buses, "devices.csv": devices, "links.csv": f"a,b\n{links}"})
    assert [len(region.buses) for region in split(scenario)] == sizes


def test_radios_of_a_known_range_stay_within_it_and_need_fewer_hops_with_no_more_links():
    world = load_scenario("noon")
    places = (world.buses.x_m + 1j * world.buses.y_m)[world.devices.bus]
    far, short = (installed_links(world.buses, world.devices, RadioSettings(range_m=m)) for m in (1500, 200))
    assert abs(np.diff(places[far])).max() <= 1500 and abs(np.diff(places[short])).max() <= 200
    assert len(far) <= len(world.links)
    assert hops_across(far, world.devices.zone).mean() < 0.6 * hops_across(world.links, world.devices.zone).mean()
