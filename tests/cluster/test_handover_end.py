"""That a handover is over outlasts the loss of each machine's data in turn."""

import math
import shutil
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from cluster.test_changeover import changeover_of, cluster, prepared_again  # noqa: F401
from rigs.processes.changing_fleet import Hosts, cloudy_town, cut_all
from rigs.processes.real_cluster import until

from fairvolt.host import handover_end
from fairvolt.host.placements import Word
from fairvolt.wire.addresses import grid_number
from fairvolt.wire.taken_up import TakenUp

TOWN = cloudy_town(12, feeders=1, duration_s=math.inf)


def test_prepare_needs_no_drained_host_after_each_machine_has_lost_its_data(tmp_path):
    with Hosts(tmp_path, TOWN, hosts=2) as fleet:
        cut_all(fleet, 0.5)
        fleet.prepare_again(TOWN, "--drain", 0, "--drain", 1, "--hosts", 2)
        fleet.restart(*fleet.names)
        fleet.start_missing()
        fleet.ask("handover", "--timeout", 100)
        until(lambda: {*fleet.names} == {"grid-0", "host-2", "host-3"})
        for name in ("host-2", "host-3", "grid-0"):
            fleet.assert_nothing_lost()
            fleet.stop(name)
            shutil.rmtree(data := fleet.cluster / "data" / name)
            fleet.run(name)
            until(lambda data=data: TakenUp.read(data).finished)
        fleet.assert_nothing_lost()
        fleet.ask("set-capacity", TOWN.devices.name[0], "--scale", 1, "--timeout", 100)
        fleet.ask("handover")
        fleet.prepare_again(TOWN)


@pytest.mark.parametrize(("told", "is_believed"), [([1, 1], True), ([1, 0], False), ([1], False)])
def test_one_host_that_is_left_from_before_a_restore_ends_no_handover(monkeypatch, told, is_believed):
    changeover, placed, closed = Mock(taken_up=TakenUp(1, 1), number=0), Mock(), Mock()
    placed.in_own_cell.return_value = {0: None, 2: None}, {grid_number(0): None}
    closed.is_set = lambda: closed.wait.called
    monkeypatch.setattr(handover_end, "placements_of", lambda *_: enumerate(Word(1, (), each) for each in told))
    handover_end._ask(changeover, placed, closed)
    assert changeover.note.called == is_believed


@pytest.mark.parametrize("was_told", [False, True])
def test_a_machine_that_has_moved_untold_asks_again_after_a_restart(cluster, monkeypatch, was_told):  # noqa: F811
    placement, first = prepared_again(cluster, 4).following().plan()["placement"], changeover_of(cluster, 0)
    first.begin(lambda data: None)
    if was_told:
        first.route("/v1/handover", {"move_to": placement})
    first.generations.latest_placement = placement
    assert first.begin(lambda data: None).plan()["placement"] == placement
    monkeypatch.setattr(handover_end, "threading", SimpleNamespace(Event=Mock(), Thread=(thread := Mock())))
    placed = (restarted := changeover_of(cluster, 0)).begin(lambda data: None)
    with handover_end.recalling_the_end(restarted, placed):
        assert thread.called != was_told
