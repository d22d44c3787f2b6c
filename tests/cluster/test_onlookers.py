"""What the processes of a cell make of a handover in another."""

import json
import math
from types import SimpleNamespace

import pytest
from rigs.processes.changing_fleet import cloudy_town
from rigs.processes.real_cluster import until

from fairvolt.cluster.grid_process.onlooker import Onlooker
from fairvolt.cluster.grid_process.record import run_info
from fairvolt.cluster.grid_process.shelving import stage_of
from fairvolt.cluster.new_hosts import next_addresses
from fairvolt.cluster.prepare import prepare
from fairvolt.cluster.prepare_again import Edition, prepare_again
from fairvolt.host.changeover import Changeover
from fairvolt.host.share import read_share
from fairvolt.wire.datagram import Refused
from fairvolt.wire.generations import Generations

TOWN = cloudy_town(36, feeders=12, duration_s=math.inf)


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """Cell 1 is to lose a host."""
    folder = prepare(TOWN, tmp_path / "cluster", "corridor", 11, 2)
    monkeypatch.setattr(Edition, "_ask", lambda *_: {"joins": [], "edition": 0, "closed_until": 0, "tick": 100})
    addresses = next_addresses(folder.addresses(), None, None, [], folder.cells()[1].hosts[:1])
    return prepare_again(TOWN, Edition(folder.path), addresses)


def test_only_the_moving_cell_has_a_handover_and_the_other_s_shares_fit_before_and_after(folder):
    for host, cell in enumerate(folder.cells().of_hosts):
        own = folder.seen_by("host", host)
        assert (bool(own.following()), bool(own.after_other_cells())) == (cell == 1, cell == 0)
        if later := own.after_other_cells():
            assert not later.moves()
            assert own.plan()["placement"] == later.plan()["placement"] == later.plan()["coming_placement"] == 0
            assert read_share(own.share_path(host)).stage == read_share(later.share_path(host)).stage == (1, 0)
            assert {*own.in_own_cell()[0]} == {*folder.cells()[0].hosts}


@pytest.mark.parametrize("plays_operator", [False, True])
def test_word_of_another_cell_s_placement_stops_only_the_scenario_s_operator(folder, tmp_path, plays_operator):
    changeover = Changeover(folder, "grid", 0, None, SimpleNamespace(asked=False))
    onlooker, moved = Onlooker(changeover, tmp_path), Generations(1, 0)
    placed = onlooker.folder_for(changeover.begin(print))
    changeover.generations.elsewhere, moved.placement = {1}, 1
    with onlooker.watching(placed, plays_operator):
        changeover.generations.require_same_placement(1, moved.greeting(0))
        until(lambda: changeover.goes_on == plays_operator)
    assert stage_of(onlooker.folder_for(changeover.begin(print)).plan()) == (1, int(plays_operator))
    assert changeover.taken_up.placement == 0
    with pytest.raises(Refused):
        changeover.generations.require_same_placement(2, moved.greeting(0))


def test_a_grid_process_goes_on_in_the_record_that_it_finds(folder, tmp_path):
    changeover = Changeover(folder, "grid", 0, None, SimpleNamespace(asked=False))
    for placed in (folder, folder.following()):
        (tmp_path / "run.json").write_text(json.dumps(run_info(placed.plan())))
        found = Onlooker(changeover, tmp_path).folder_for(changeover.begin(print))
        assert found.placement() == placed.placement()
