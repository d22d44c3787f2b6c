from dataclasses import replace

import numpy as np
import pytest

from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import place
from fairvolt.commissioning.radio import beacons
from fairvolt.record import first_placement
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.links import graph, pieces
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import split


@pytest.fixture(scope="module")
def harrowmere():
    return load_scenario("cloud")


def distinct_for_each(owner, value):
    return np.bincount(np.unique(np.column_stack([owner, value]), axis=0)[:, 0])


@pytest.mark.parametrize("hosts", [1, 2, 3, 4, 17, 100, 1000])
def test_neighborhoods_span_three_hosts_with_even_load_and_few_peers(harrowmere, hosts):
    host = place(harrowmere, hosts)
    everyone, (a, b) = np.arange(len(host)), harrowmere.links.T
    centre, member = np.r_[everyone, a, b], np.r_[everyone, b, a]
    assert distinct_for_each(centre, host[member]).min() >= min(hosts, 3)
    load = np.bincount(host, minlength=hosts)
    assert np.ptp(load) <= 1
    assert distinct_for_each(host[centre], host[member]).max() <= 24


def test_few_hosts_need_two_regions(harrowmere):
    host, region = place(harrowmere, 99), np.zeros(len(harrowmere.devices), int)
    for number, part in enumerate(split(harrowmere)):
        region[part.devices.id] = number
    assert (distinct_for_each(host, region) > 1).sum() <= 3 * region.max()


def test_as_many_hosts_as_devices_leaves_none_idle():
    scenario = load_scenario("noon:60")
    assert sorted(place(scenario, 60)) == list(range(60))


def islands(scenario, alive):
    piece = pieces(scenario.links[alive[scenario.links].all(axis=1)], len(alive))
    return len(set(piece[alive])) - len(set(scenario.devices.zone[alive]))


def test_a_dead_host_leaves_fewer_islands_than_it_did_and_leaves_sensors_and_beacons(harrowmere):
    host, first = place(harrowmere, 3), first_placement.place(harrowmere, 3)
    now, before = (sum(islands(harrowmere, placed != dead) for dead in range(3)) for placed in (host, first))
    assert now < 0.7 * before
    bus, mesh = harrowmere.devices.bus, graph(harrowmere.links, len(host))
    shared = np.bincount(bus)[bus] > 1
    assert (distinct_for_each(bus, host)[bus[shared]] > 1).mean() > 0.99
    beacon = beacons(harrowmere)
    assert all((mesh @ (beacon & (host != dead)) > 0).mean() > 0.98 for dead in range(3))


@pytest.mark.parametrize("hosts", [3, 4, 7])
def test_a_mesh_that_can_survive_any_one_host_does(hosts):
    """Cliques of ten in a row, each tied to the next by just two links."""
    scenario = load_scenario("noon:200")
    ties = [(start + end, start + 13 + end) for start in range(0, 190, 10) for end in (0, 6)]
    cliques = [(a, b) for a in range(200) for b in range(a) if a // 10 == b // 10]
    devices = replace(scenario.devices, zone=np.zeros(200, int))
    scenario = replace(scenario, devices=devices, links=np.array(ties + cliques))
    host = place(scenario, hosts)
    assert [islands(scenario, host != dead) for dead in range(hosts)] == [0] * hosts


@pytest.mark.parametrize("hosts", [30, 100, 1000])
def test_a_tenth_of_the_hosts_in_a_row_take_no_zone_down(harrowmere, hosts):
    host, zone = place(harrowmere, hosts), harrowmere.devices.zone
    for start in range(0, hosts, hosts // 30):
        dead = (host - start) % hosts < hosts // 10
        assert (np.bincount(zone, dead) / np.bincount(zone)).max() < 0.35


@pytest.mark.parametrize("hosts", [13, 16, 33, 100])
def test_a_zone_spans_as_many_hosts_when_its_source_fills_only_a_few(harrowmere, hosts):
    host, zone = place(harrowmere, hosts), harrowmere.devices.zone
    held = np.zeros((zone.max() + 1, hosts))
    np.add.at(held, (zone, host), 1)
    on_its_three_fullest = np.sort(held)[:, -3:].sum(axis=1) / held.sum(axis=1)
    assert on_its_three_fullest.max() < 0.6


@pytest.mark.parametrize("channel", ["none", "fsk150"])
@pytest.mark.parametrize("misplaced", [False, True])
def test_commissioned_settings_change_no_beacon_of_a_placement(channel, misplaced):
    world = with_channel(load_scenario("noon:600"), channel)
    if misplaced:
        world = replace(world, devices=replace(world.devices, recorded_bus=world.devices.bus[::-1].copy()))
    assert (beacons(world, commission(world).settings) == beacons(world)).all()
