from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import feeder
from rigs.grids.tiny_grids import event, random_forest
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from fairvolt.audit.groups.grouping import Grouping
from fairvolt.radio.links import LinkStates, radio_events
from fairvolt.scenario.model import RadioSettings


@pytest.mark.parametrize("seed", range(3))
def test_groups_are_the_strong_components_at_every_tick_of_churn_and_cuts(seed):
    events = (event(10, "partition", devices=range(8), one_way=True), event(25, "heal"))
    scenario = replace(random_forest(seed), radio=RadioSettings(churn_per_min=0.6), events=events)
    src, dst = np.concatenate([scenario.links, scenario.links[:, ::-1]]).T
    links = LinkStates(src, dst, scenario.radio, radio_events(scenario), scenario.seed)
    grouping, seen = Grouping(scenario), set()
    for tick in range(400):
        member = np.arange(25) != tick // 100
        up = links.up(tick) & member[src] & member[dst]
        truth = connected_components(coo_array((up[up], (src[up], dst[up])), (25, 25)), connection="strong")[1][member]
        label = grouping.at(tick, member).label[member]
        assert np.array_equal(label[:, None] == label, truth[:, None] == truth)
        seen.add(label.tobytes())
    assert len(seen) > 5


def test_crossing_time_counts_delay_and_resends():
    def crossing_s(**radio):
        return Grouping(replace(feeder(), radio=RadioSettings(**radio))).at(0, np.ones(4, bool)).crossing_s[0]

    assert crossing_s(loss=0, delay_ms=(400, 400)) == 1.2
    assert crossing_s(loss=0.9, delay_ms=(400, 400)) > 2
    assert crossing_s(loss=0.9, delay_ms=(400, 400), burst_s=30) > 20


def test_crossing_time_follows_a_radio_event():
    storm = event(1, "radio", devices=range(4), loss=0, delay_ms=(2000, 2000))
    grouping = Grouping(feeder(storm))
    assert [grouping.at(tick, np.ones(4, bool)).crossing_s[0] for tick in range(12)][10:] == [6, 6]
