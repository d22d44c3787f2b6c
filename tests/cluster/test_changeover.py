"""What a start makes of its folder and its data, with no process."""

import math
import shutil
from types import SimpleNamespace

import pytest
from changing_fleet import cloudy_town
from grid_schedules import GRID, Schedule

from fairvolt.cluster.new_hosts import next_addresses
from fairvolt.cluster.prepare import prepare
from fairvolt.cluster.prepare_again import Edition, prepare_again
from fairvolt.host.changeover import Changeover
from fairvolt.wire.folder import ClusterFolder

TOWN = cloudy_town(24, duration_s=math.inf)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Its grid process says that nothing was installed."""
    monkeypatch.setattr(Edition, "_ask", lambda *_: {"joins": [], "edition": 0, "closed_until": 0, "tick": 100})
    return prepare(TOWN, tmp_path / "cluster", "corridor", 3).path


def prepared_again(path, hosts=None, drained=(), tables=TOWN):
    earlier = Edition(path)
    return prepare_again(tables, earlier, next_addresses(earlier.addresses, None, hosts, [], drained))


def changeover_of(path, index, data=None):
    return Changeover(ClusterFolder(path), "host", index, data, SimpleNamespace(asked=False))


def test_a_start_keeps_the_placement_that_it_read_when_handover_switches_the_folder(cluster):
    before = prepared_again(cluster, drained=[2]).placement()
    placed = changeover_of(cluster, 2).begin(lambda data: None)
    for name in ("cluster.json", "placement.json"):
        shutil.copy(cluster / "next" / name, cluster)
    assert (placed.plan()["spare"], placed.placement()) == ([], before)


def test_a_grid_process_that_begins_a_record_skips_once_whatever_its_hosts_have_saved(tmp_path):
    with (world := Schedule(0, tmp_path, hosts=3))._started():
        state = world.machines[GRID].state
        state.shelved_ticks, skipped_to = lambda: 9000, set()
        for saved_tick in (8953, 8978, 9004):
            state.recollection.reached_tick = saved_tick
            state.catch_up({})
            skipped_to.add(state.tick)
        assert skipped_to == {9000}
