"""Switchings that controllers follow late, or not at all."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.grids.switched_grids import chain, closes, opens
from rigs.grids.tied_feeders import tied

from fairvolt.scenario.events import with_events
from fairvolt.simulation.region_run import RegionRun, VirtualCluster


def node_after(scenario):
    cluster = VirtualCluster(scenario, "corridor", np.zeros(len(scenario.devices), int), 1)
    RegionRun(scenario, cluster, lambda block: None).run()
    return cluster.node


def fed_from_the_last(feeders, seconds, roofs=30):
    events = [each for n in range(1, feeders) for each in (opens(1, f"breaker{n}"), closes(1, f"tie{n}"))]
    return node_after(with_events(replace(chain(feeders, roofs), duration_s=1 + seconds, load=0.1, solar=0.05), events))


def unaware_of(node, *switches):
    return sum(node.core.following.moved(device) != set(switches) for device in node.fleet.settings["id"].tolist())


@pytest.mark.parametrize("ties", [2, pytest.param(3, marks=still_broken("a map ends two ties away"))])
def test_feeders_in_series_become_one_zone(ties):
    strays = np.count_nonzero(fed_from_the_last(ties + 1, 20).fleet.settings["zone"] != ties)
    assert strays <= 38  # the first feeder
    assert_mended(strays == 0, strays)


@pytest.mark.parametrize("seconds", [15, pytest.param(10, marks=still_broken("news takes about 0.2 s a hop"))])
def test_news_of_a_switching_crosses_sixty_hops(seconds):
    unaware = unaware_of(fed_from_the_last(2, seconds, roofs=600), "breaker1", "tie1")
    assert unaware < 400
    assert_mended(unaware == 0, unaware)


@pytest.mark.parametrize("after_s", [0, pytest.param(1e5, marks=still_broken("its switches have no witnesses"))])
def test_all_learn_of_a_transfer_on_an_imported_feeder(after_s):
    events = opens(1, "s1", reported_after_s=after_s), closes(1, "tie", reported_after_s=after_s)
    unaware = unaware_of(node_after(tied(*events)), "s1", "tie")
    assert_mended(unaware == 0, unaware)
