import numpy as np
import pytest

from fairvolt.commissioning.placement import place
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
    assert distinct_for_each(centre, host[member]).min() == min(hosts, 3)
    load = np.bincount(host, minlength=hosts)
    assert abs(load - load.mean()).max() <= 2 + 0.01 * load.mean()
    assert distinct_for_each(host[centre], host[member]).max() <= 24


def test_few_hosts_need_two_regions(harrowmere):
    host, region = place(harrowmere, 99), np.zeros(len(harrowmere.devices), int)
    for number, part in enumerate(split(harrowmere)):
        region[part.devices.id] = number
    assert (distinct_for_each(host, region) > 1).sum() <= 3 * region.max()


def test_as_many_hosts_as_devices_leaves_none_idle():
    scenario = load_scenario("noon:60")
    assert sorted(place(scenario, 60)) == list(range(60))
