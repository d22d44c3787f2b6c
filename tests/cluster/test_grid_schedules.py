import numpy as np
import pytest
from rigs.drills.grid_schedules import FAULTS, EpochFell, IslandSchedule, Schedule, WildSchedule

from fairvolt.cluster.grid_process.backing import Backing
from fairvolt.cluster.grid_process.holders import holders_of
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.recollection import decisions
from fairvolt.control.registry.placement import Placement
from fairvolt.scenario.generate import harrowmere


@pytest.mark.parametrize("seed", [*range(len(FAULTS)), 14, 30, 805, 1218])
def test_installations_and_changes_outlast_any_fault_of_one_disk(seed, tmp_path):
    done = Schedule(seed, tmp_path).run()
    assert done[FAULTS[seed % len(FAULTS)]] and done["installed"] and done["acknowledged"] > 10


@pytest.mark.parametrize("seed", [21011])
def test_they_outlast_it_amid_further_crashes(seed, tmp_path):
    assert Schedule(seed, tmp_path, stormy=True).run()["acknowledged"]


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 1300192])
def test_they_outlast_a_backup_of_any_moment_amid_absences_and_full_disks(seed, tmp_path):
    assert WildSchedule(seed, tmp_path).run()["acknowledged"]


@pytest.mark.parametrize("seed", [0, 1])
def test_they_outlast_it_while_all_that_hold_their_copies_are_silent(seed, tmp_path):
    assert IslandSchedule(seed, tmp_path).run(rounds=1)["acknowledged"]


@pytest.mark.parametrize("fault", ["lost with a host", "old with a host"])
def test_a_host_that_shared_the_disk_waits_for_the_others(fault, tmp_path):
    assert Schedule(FAULTS.index(fault), tmp_path, others_late=True).run(rounds=1)["acknowledged"]


@pytest.mark.parametrize("after_ticks", [30, 0])
def test_a_change_outlasts_a_power_cut_and_a_shared_disk_from_just_before_it(after_ticks, tmp_path):
    Schedule(0, tmp_path).restore_after_one_change(after_ticks)


@pytest.mark.parametrize("hosts", [3, 4])
def test_it_does_so_while_one_of_its_two_holders_is_away(hosts, tmp_path):
    Schedule(0, tmp_path, hosts=hosts).restore_after_one_change(0, one_late=True)


@pytest.mark.parametrize("hosts", [3, 4])
def test_a_power_cut_brings_back_no_change_that_lacked_its_copies(hosts, tmp_path):
    states = Schedule(0, tmp_path, hosts=hosts).cut_power_after_a_change_was_given_up()
    assert {(state["state"], state["version"]) for state in states} == {("enrolled", 0)}


def test_a_host_that_was_still_recovering_does_not_pass_off_the_change_as_given_up(tmp_path):
    Schedule(0, tmp_path, hosts=3).lose_a_second_disk_during_a_recovery()


def test_it_brings_back_one_that_a_backup_shows_as_a_mere_proposal(tmp_path):
    Schedule(0, tmp_path, hosts=3).restore_from_amid_a_change()


@pytest.mark.parametrize(("hosts", "installing"), [(4, False), (3, True)])
def test_a_host_that_has_long_been_down_does_not_vouch_for_a_shared_disk(hosts, installing, tmp_path):
    Schedule(0, tmp_path, hosts=hosts).restore_after_one_change(100, absent_ticks=150, installing=installing)


@pytest.mark.parametrize("fault", ["lost", "old"])
def test_nor_for_one_that_was_backed_up_while_the_grid_process_still_waited_for_it(fault, tmp_path):
    Schedule(1, tmp_path, hosts=4).restore_from_while_it_caught_up(fault)


@pytest.mark.parametrize(("hosts", "installing"), [(4, False), (3, True)])
def test_nor_does_one_that_stopped_just_as_the_backup_was_made(hosts, installing, tmp_path):
    Schedule(0, tmp_path, hosts=hosts).restore_after_one_change(100, absent_ticks=0, installing=installing)


def test_an_epoch_stays_spent_on_a_backup_from_just_before_it(tmp_path):
    Schedule(0, tmp_path, hosts=3).restore_after_one_start(host_syncs=True)


def test_it_does_so_if_its_hosts_disk_is_slow(tmp_path):
    Schedule(0, tmp_path, hosts=3).restore_after_one_start(host_syncs=False)


def test_it_does_so_if_a_grid_process_loses_its_disk_with_its_only_host(tmp_path):
    Schedule(900522, tmp_path, hosts=1, hosts_elsewhere=3).run()


@pytest.mark.parametrize(("hosts", "absences"), [(3, [[], []]), (3, [[], [1]]), (3, [[1], [2]]), (4, [[1], [2]])])
def test_it_does_so_on_a_shared_disk_from_before_a_power_cut(hosts, absences, tmp_path):
    Schedule(0, tmp_path, hosts=hosts).restore_after_starts(*absences)


def test_it_does_so_if_three_hosts_begin_without_one_and_again_without_another(tmp_path):
    Schedule(0, tmp_path, hosts=3).restore_after_starts([1], [2], has_run=False)


UNKNOWN_RUN = pytest.mark.xfail(strict=True, raises=EpochFell, reason="no disk that answers knows of the other pair")


@pytest.mark.parametrize("has_run", [False, pytest.param(True, marks=UNKNOWN_RUN)])
def test_epochs_rise_too_if_the_pairs_come_in_the_other_order(has_run, tmp_path):
    Schedule(0, tmp_path, hosts=3).restore_after_starts([2], [1], has_run=has_run)


@pytest.mark.parametrize("others_late", [False, True])
def test_a_replaced_host_that_wakes_does_not_undo_its_successors_change(others_late, tmp_path):
    Schedule(0, tmp_path, hosts=4).wake_a_replaced_host(changing=True, others_late=others_late)


def test_nor_does_it_go_on_under_its_old_epochs(tmp_path):
    Schedule(0, tmp_path, hosts=4).wake_a_replaced_host(changing=False)


def test_nor_if_its_successor_ran_for_under_a_second(tmp_path):
    Schedule(0, tmp_path, hosts=4).wake_a_replaced_host(changing=False, briefly=True)


@pytest.mark.parametrize("replaced", [False, True])
def test_a_host_that_was_frozen_at_a_restart_gives_way_only_to_a_successor(replaced, tmp_path):
    assert Schedule(0, tmp_path, hosts=4).restart_beside_a_frozen_host(replaced) == {replaced}


def test_controllers_start_while_every_hosts_disk_is_full(tmp_path):
    assert {state.get("epoch") for state in Schedule(0, tmp_path, hosts=3).restart_on_full_disks(20)} == {21}


def test_they_do_so_across_the_epochs_that_are_kept_for_a_remnant(tmp_path):
    states = Schedule(0, tmp_path, hosts=3).restart_on_full_disks(30, power_cuts=8, times_before=90)
    assert all(state.get("epoch", 0) > 1000 for state in states)


@pytest.mark.parametrize(
    ("hosts", "missing", "given_up", "epochs"),
    [
        (4, {3}, (), [1, 101]),
        (4, {2, 3}, (), [None, None]),
        (4, {2, 3}, {2, 3}, [901, 1901]),
        (3, {2}, (), [201, 501]),
        (3, {2}, {2}, [201, 501]),
    ],
)
def test_a_cluster_waits_for_hosts_that_may_hide_something_unless_they_are_given_up(
    hosts, missing, given_up, epochs, tmp_path
):
    schedule = Schedule(0, tmp_path, hosts=hosts)
    schedule.given_up = given_up
    assert schedule.cut_power_without(missing) == [{epoch} for epoch in epochs]


def test_only_its_backup_hosts_and_those_of_its_radio_mesh_can_hold_up_a_host():
    world = harrowmere(36, seed=1, feeders=2)
    part = Part(world, np.arange(36) % 6 * 2 + world.devices.zone, [0], lambda *_: None, 0)
    assert holders_of(part, Placement.ring(12))[0] == {1, 2, 3, 4, 6, 8, 10}


@pytest.mark.parametrize("later", [1, 2])
def test_an_old_disks_unacknowledged_installation_gives_way_to_those_of_the_hosts(later, tmp_path):
    Schedule(0, tmp_path).restore_an_installation_that_lost_its_id(later)


@pytest.mark.parametrize("fault", ["lost with a host", "old with a host"])
def test_another_grid_processs_hosts_give_back_what_only_they_hold(fault, tmp_path):
    done = Schedule(FAULTS.index(fault), tmp_path, hosts=1, hosts_elsewhere=3).run(rounds=1)
    assert done["installed"] and done["acknowledged"]


@pytest.mark.parametrize(
    ("fault", "owner", "name", "stand_in"),
    [
        ("lost", Part, "catch_up", lambda *_: 0),
        ("lost with a host", decisions, "choose", lambda own, *_: (own[:0], [])),
        ("old", Backing, "_offer", lambda *_: None),
    ],
)
def test_a_schedule_notices_a_missing_safeguard(fault, owner, name, stand_in, tmp_path, monkeypatch):
    monkeypatch.setattr(owner, name, stand_in)
    with pytest.raises(AssertionError):
        Schedule(FAULTS.index(fault), tmp_path).run(rounds=1)
