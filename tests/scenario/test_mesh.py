import json
import re
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from rigs.grids.scenario_folders import load
from scipy.sparse.csgraph import minimum_spanning_tree
from scipy.spatial.distance import cdist

from fairvolt.audit.groups.mesh import Mesh
from fairvolt.commissioning.placement import place
from fairvolt.commissioning.preflight.crossing import crossing_lines, crossings
from fairvolt.commissioning.radio import beacons
from fairvolt.control.settings import NOBODY
from fairvolt.grid.distance import allowance_pu
from fairvolt.host.share import entry_event, event_entry
from fairvolt.radio.fates import Fates, Headers
from fairvolt.radio.links import radio_events
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.links import default_links, hops_across, installed_links, pieces, relay_lanes
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import RadioSettings
from fairvolt.scenario.planned_mesh import planned_links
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
    load(tmp_path, {"buses.csv": buses, "devices.csv": devices, "links.csv": f"a,b\n{links}"})
    scenario = load_scenario(tmp_path, any_units=True)  # only an earlier record has a zone across sources
    assert [len(region.buses) for region in split(scenario)] == sizes


def test_radios_of_a_known_range_stay_within_it_and_need_fewer_hops_with_no_more_links():
    world = load_scenario("noon")
    places = (world.buses.x_m + 1j * world.buses.y_m)[world.devices.bus]
    far, short = (installed_links(world.buses, world.devices, RadioSettings(range_m=m)) for m in (1500, 200))
    assert abs(np.diff(places[far])).max() <= 1500 and abs(np.diff(places[short])).max() <= 200
    assert len(far) <= len(world.links)
    assert hops_across(far, world.devices.zone).mean() < 0.6 * hops_across(world.links, world.devices.zone).mean()


def ranged(world, **radio):
    radio = replace(world.radio, **radio)
    return replace(world, radio=radio, links=installed_links(world.buses, world.devices, radio))


def test_a_planned_mesh_keeps_its_budget_and_its_near_neighbors_and_outlasts_a_third_of_its_radios():
    drawn = load_scenario("noon:3000")
    world, count, zone = ranged(drawn, range_m=1500), 3000, drawn.devices.zone
    assert np.bincount(world.links.ravel()).max() == 8
    assert np.median(allowance_pu(world)) < 1.15 * np.median(allowance_pu(drawn))
    assert hops_across(world.links, zone).mean() < 0.35 * hops_across(drawn.links, zone).mean()

    def stranded(alive):
        piece = pieces(world.links[alive[world.links].all(axis=1)], count)
        return alive.sum() - sum(np.bincount(piece[alive & (zone == each)]).max() for each in set(zone))

    assert [stranded(place(world, 3) != dead) for dead in range(3)] == [0, 0, 0]
    assert np.mean([stranded(alive) for alive in np.random.default_rng(1).random((10, count)) > 1 / 3]) < 0.02 * count


@settings(max_examples=60)
@given(st.integers(0, 2**32), st.integers(1, 60), st.sampled_from([0, 1, 3, 8, 40]), st.sampled_from([0.5, 150, 1e6]))
def test_a_plan_joins_all_that_the_range_can_join(seed, count, neighbors, range_m):
    rng = np.random.default_rng(seed)
    points, zone = rng.integers(0, 8, (count, 2)) * rng.choice([0, 60, 100], 2), rng.integers(3, size=count)
    links = planned_links(points @ [1, 1j], zone, np.zeros(count, int), neighbors, range_m)
    reach = cdist(points, points) <= range_m
    assert reach[tuple(links.T)].all()
    same_zone = zone[:, None] == zone
    got, possible = pieces(links, count), pieces(np.argwhere(reach), count)
    assert np.array_equal((got[:, None] == got) & same_zone, (possible[:, None] == possible) & same_zone)


def test_radios_of_another_zone_relay_across_a_gap_and_outlast_the_loss_of_any_one():
    x_m = np.arange(90) * 50.0
    buses, devices = scattered(np.c_[x_m, 0 * x_m])
    devices = replace(devices, zone=((x_m > 1500) & (x_m < 3000)).astype(int))
    world = ranged(replace(harrowmere(90, feeders=1), buses=buses, devices=devices, zones=("a", "b")), range_m=600)
    for lost in np.flatnonzero(devices.zone == 1):
        group = Mesh(world).components(0, np.arange(90) != lost)
        assert len(set(group[devices.zone == 0])) == 1
    assert not np.diff(devices.zone[ranged(world, range_m=1600).links]).any()


def test_long_links_lose_more_on_any_host():
    buses, devices = scattered([(0, 0), (0, 0), (500, 0), (1000, 0)])
    radio = RadioSettings(loss=0.1, duplicate=0, range_m=1000, far_loss=0.6)
    world = replace(harrowmere(4, feeders=1), buses=buses, devices=devices, radio=radio)
    for row, expected in ((1, 0.9), (2, 0.75), (3, 0.3)):
        share = [event.among(devices.id[[0, row]]) for event in radio_events(world)]
        events = [entry_event(json.loads(json.dumps(event_entry(event)))) for event in share]
        fates = Fates(devices.id[[row]], devices.id[[[0]]], radio, events, 1)
        sent = np.arange(5000)
        copies, _ = fates.copies(5, Headers(*np.array([0 * sent + devices.id[0], 0 * sent + NOBODY, sent], np.uint32)))
        assert len(copies) / 5000 == pytest.approx(expected, abs=0.02)


def test_crossing_times_are_given_with_what_a_range_would_buy():
    world = load_scenario("noon:1000")
    title, slowest, rest = crossing_lines(world, 1)
    now_s, then_s = map(float, re.findall(r"([\d.]+) s", slowest))
    assert "range_m = 1500" in title and "--all" in rest
    assert now_s == max(zone.time_s for zone in crossings(world)) > 2 * then_s > 0
    assert "groups, then" in crossing_lines(ranged(world, range_m=200))[1]


def test_a_radio_hears_enough_beacons_where_long_links_lose_more():
    world = ranged(load_scenario("noon:1000"), range_m=1500)
    place_m = (world.buses.x_m + 1j * world.buses.y_m)[world.devices.bus]
    lossy = replace(world, radio=replace(world.radio, far_loss=0.5))
    hearer, sender = np.r_[world.links, world.links[:, ::-1]].T
    loss = 0.2 + 0.5 * (abs(place_m[hearer] - place_m[sender]) / 1500) ** 2
    all_lost = np.exp(np.bincount(hearer, np.log(loss) * beacons(lossy)[sender]))
    best = np.exp(np.bincount(hearer, np.log(np.maximum(loss, 0.25))))
    assert (all_lost <= np.maximum(best, 0.25**3) + 1e-6).all()
