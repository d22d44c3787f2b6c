"""An added or drained host moves about its own share, and leaves the placement as sound as a new one."""

import math

import numpy as np
import pytest

from fairvolt.commissioning.apart import disks_apart
from fairvolt.commissioning.placement import place
from fairvolt.commissioning.radio import lane_links
from fairvolt.commissioning.rebalancing import rebalanced
from fairvolt.scenario.links import graph, pieces
from fairvolt.scenario.load import load_scenario

TOWN = load_scenario("noon:1200")
MESH = graph(np.r_[TOWN.links, np.arange(len(TOWN.devices)).repeat(2).reshape(-1, 2)], len(TOWN.devices))


def most_pieces_without_one_host(host):
    links, rows = lane_links(TOWN)
    deaths = (host[rows] == each for each in np.unique(host))
    return max(len({*pieces(links[~dead[links].any(axis=1)], len(rows))[~dead]}) for dead in deaths)


def most_peers(host):
    return max(len({*host[MESH[np.flatnonzero(host == each)].indices]}) for each in np.unique(host))


@pytest.mark.parametrize(
    ("hosts", "added", "drained"),
    [(3, [3], []), (10, [10], []), (10, [], [4]), (10, [10, 11, 12], [0]), (10, [], [2, 9]), (100, [100], [])],
)
def test_only_the_share_of_those_hosts_moves(hosts, added, drained):
    before = place(TOWN, hosts)
    after = rebalanced(TOWN, before, added, drained)
    serving, load = np.unique(after, return_counts=True)
    assert {*serving.tolist()} == {*range(hosts), *added} - {*drained}
    assert ((after != before) == (np.isin(before, drained) | np.isin(after, added))).all()
    assert load.max() <= math.ceil(len(after) / min(hosts, len(serving))) + 1
    assert load.min() >= 0.8 * len(after) / len(serving)
    assert not disks_apart(MESH, after, 3).nnz
    assert most_pieces_without_one_host(after) <= most_pieces_without_one_host(before) + 1
    assert most_peers(after) <= most_peers(before) + len(added)


def test_a_host_that_replaces_another_gets_just_its_devices():
    before = place(TOWN, 10)
    assert (rebalanced(TOWN, before, [10], [4]) == np.where(before == 4, 10, before)).all()


def test_hosts_with_one_device_each_all_get_one():
    before = np.arange(len(TOWN.devices)).clip(2) - 2
    assert len({*rebalanced(TOWN, before, [1198, 1199], [])}) == len(TOWN.devices)
