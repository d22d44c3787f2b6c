"""What a grid process that has started waits for, and what it must not take from a run that it has forgotten."""

import pytest
from rigs.drills.grid_schedules import FAR_TOO_MUCH, WAIT_TICKS, ChangeLost, EpochFell, Schedule


class StillWaiting(AssertionError):
    pass


HALF_DEAD = [(2, [1]), (3, [1, 2]), (4, [0, 2]), (7, [1, 2, 5])]


@pytest.mark.parametrize("hosts", [1, 3, 7])
def test_hosts_that_ran_on_keep_their_epochs_through_a_restart(hosts, tmp_path):
    assert Schedule(0, tmp_path, hosts=hosts).restart_without([]) == [{1}] * hosts


@pytest.mark.parametrize(("hosts", "dead"), HALF_DEAD)
def test_they_go_on_in_new_epochs_if_the_dead_are_given_up(hosts, dead, tmp_path):
    schedule = Schedule(0, tmp_path, hosts=hosts)
    schedule.given_up = dead
    assert schedule.restart_without(dead) == [{101 if hosts == 7 else 901}] * (hosts - len(dead))


@pytest.mark.parametrize(("hosts", "dead", "epoch"), [(3, [2], 201), (4, [0], 101), (7, [1, 2], 101)])
def test_they_go_on_in_new_epochs_while_a_few_are_dead(hosts, dead, epoch, tmp_path):
    assert Schedule(0, tmp_path, hosts=hosts).restart_without(dead) == [{epoch}] * (hosts - len(dead))


@pytest.mark.parametrize(("hosts", "dead"), HALF_DEAD)
def test_and_in_their_own_while_about_half_are(hosts, dead, tmp_path):
    assert Schedule(0, tmp_path, hosts=hosts).restart_without(dead) == [{1}] * (hosts - len(dead))


@pytest.mark.xfail(strict=True, raises=StillWaiting, reason="its data may be a backup from before a successor's change")
def test_and_if_its_machine_has_booted_too(tmp_path):
    if (epochs := Schedule(0, tmp_path, hosts=4).restart_without([0, 2], boots=True)) == [set(), set()]:
        raise StillWaiting
    assert all(epochs)


def test_half_of_them_wait_if_its_data_is_lost(tmp_path):
    assert Schedule(0, tmp_path, hosts=4).restart_without([0, 2], fault="lost") == [set(), set()]


def test_two_of_three_go_on_if_it_is(tmp_path):
    assert Schedule(0, tmp_path, hosts=3).restart_without([2], fault="lost") == [{201}, {201}]


@pytest.mark.parametrize("how", ["restarting", "frozen"])
def test_one_of_three_that_was_away_goes_on_beside_one_that_ran_on(how, tmp_path):
    assert Schedule(0, tmp_path, hosts=3).restart_without([2], **{how: [0]}) == [{201}, {201}]


@pytest.mark.parametrize(("hosts", "missing"), [(6, {1, 4}), (7, {0, 1})])
def test_a_new_cluster_begins_with_a_majority_of_its_hosts(hosts, missing, tmp_path):
    assert Schedule(0, tmp_path, hosts=hosts).cut_power_without(missing)[0] == {1}


@pytest.mark.parametrize(
    ("hosts", "missing", "epochs"),
    [(3, {0}, [1, 301]), (3, {2}, [201, 501]), (7, {0, 1}, [1, 101]), (12, {0, 1, 2, 5, 9}, [1, 101])],
)
def test_and_goes_on_without_them_after_a_power_cut(hosts, missing, epochs, tmp_path):
    assert Schedule(0, tmp_path, hosts=hosts).cut_power_without(missing) == [{epoch} for epoch in epochs]


@pytest.mark.parametrize("unheard", [[0, 1, 2, 3], [3]])
def test_a_device_that_is_installed_as_they_come_back_puts_no_host_in_doubt(unheard, tmp_path):
    assert Schedule(0, tmp_path, hosts=6).install_after_a_power_cut([4, 5], unheard) == []


@pytest.mark.parametrize(("restored", "waiting"), [(False, []), (True, [0])])
def test_only_a_host_that_has_lost_a_change_waits_for_its_holders(restored, waiting, tmp_path):
    assert Schedule(0, tmp_path, hosts=6).lose_an_islands_holders(restored) == waiting


def test_three_hosts_that_were_left_alone_lose_no_change_that_the_others_know_nothing_of(tmp_path):
    Schedule(0, tmp_path, hosts=6).lose_an_islands_holders(restored=True, dead=[3, 4, 5])


def test_a_later_change_of_another_device_does_not_hide_a_lost_one(tmp_path):
    Schedule(0, tmp_path, hosts=6).change_a_device_while_another_waits()


def test_nor_does_it_if_the_grid_process_then_loses_its_data(tmp_path):
    Schedule(0, tmp_path, hosts=6).change_a_device_while_another_waits(losing_data=True)


def test_a_host_that_gives_a_change_back_to_the_grid_process_needs_no_holders(tmp_path):
    assert Schedule(0, tmp_path, hosts=6).lose_an_islands_holders(restored=True, shared=False) == []


@pytest.mark.parametrize("fault", ["old", "lost"])
def test_a_change_from_before_there_were_witnesses_outlasts_a_shared_disk(fault, tmp_path):
    Schedule(0, tmp_path, hosts=6).upgrade_on_a_bad_disk(fault)


@pytest.mark.parametrize(
    ("hosts", "given_up", "absent", "then_absent", "may_fall"),
    [(3, [2], [], [1], True), (3, [1, 2], [], [1], True), (4, [3], [2], [1], False), (6, [3, 4, 5], [], [1, 2], True)],
)
def test_no_epoch_is_granted_again_when_hosts_that_were_given_up_return(
    hosts, given_up, absent, then_absent, may_fall, tmp_path
):
    Schedule(0, tmp_path, hosts=hosts).restore_after_giving_up(given_up, absent, then_absent, may_fall)


@pytest.mark.xfail(strict=True, raises=EpochFell, reason="no disk that answers knows of the run without them")
def test_nor_a_lower_one_if_they_are_half_and_the_others_are_silent(tmp_path):
    Schedule(0, tmp_path, hosts=6).restore_after_giving_up([3, 4, 5], [], [1, 2], may_fall=False)


@pytest.mark.parametrize("committed", [False, True])
def test_a_change_of_the_run_without_that_half_undoes_no_later_one(committed, tmp_path):
    Schedule(0, tmp_path, hosts=6).meet_the_holders_of_a_forgotten_run(committed)


@pytest.mark.parametrize("committed", [False, True])
def test_nor_does_it_when_the_shared_disk_is_lost_later(committed, tmp_path):
    Schedule(0, tmp_path, hosts=6).meet_the_holders_of_a_forgotten_run(committed, losing_disk=True)


def test_that_half_takes_changes_in_its_own_epochs_once_the_others_are_back(tmp_path):
    assert Schedule(0, tmp_path, hosts=6).change_once_the_given_up_return() == 901001


def test_a_dropped_proposal_that_was_acknowledged_after_all_outlasts_a_backup_from_between(tmp_path):
    Schedule(0, tmp_path, hosts=6).restore_after_a_start_on_empty_data()


def test_so_does_one_that_was_only_put_in_force(tmp_path):
    Schedule(0, tmp_path, hosts=6).restore_after_a_start_on_empty_data(repeated=False)


@pytest.mark.parametrize("restarting", [False, True])
def test_no_later_dropped_proposal_outranks_it(restarting, tmp_path):
    Schedule(0, tmp_path, hosts=6).revive_the_older_of_two_proposals(restarting)


def test_nor_a_revived_refusal_whose_request_it_would_bring_within_range(tmp_path):
    schedule = Schedule(0, tmp_path, hosts=6)
    schedule.revive_the_older_of_two_proposals(restarting=False, scale=FAR_TOO_MUCH)
    assert schedule.done["refused"] == 1


def test_one_host_on_empty_data_lets_the_remaining_half_acknowledge_again(tmp_path):
    assert Schedule(0, tmp_path, hosts=6).acknowledges_once_one_is_replaced([3, 4, 5])


@pytest.mark.parametrize(("hosts", "dead"), [(5, [3, 4]), (6, [3, 4])])
def test_an_island_of_three_acknowledges_while_the_grid_process_reaches_a_majority(hosts, dead, tmp_path):
    assert Schedule(0, tmp_path, hosts=hosts).acknowledges_without(dead)


@pytest.mark.xfail(strict=True, raises=StillWaiting, reason="the others go on after a power cut, knowing nothing of it")
def test_and_while_it_reaches_only_those_three(tmp_path):
    if not Schedule(0, tmp_path, hosts=6).acknowledges_without([3, 4, 5]):
        raise StillWaiting


@pytest.mark.xfail(
    strict=True, raises=StillWaiting, reason="the dead may have acknowledged what a shared disk has lost"
)
def test_half_of_the_hosts_go_on_after_a_power_cut(tmp_path):
    if None in Schedule(0, tmp_path, hosts=6).cut_power_without({0, 1, 2})[1]:
        raise StillWaiting


def test_a_host_that_is_given_up_but_answers_takes_part_in_a_start(tmp_path):
    schedule = Schedule(0, tmp_path, hosts=3)
    schedule.given_up = [2]
    assert schedule.cut_power_without({1})[0] == {101}


def test_its_copy_of_a_change_counts_although_it_answers_last(tmp_path):
    schedule = Schedule(0, tmp_path, hosts=3)
    schedule.given_up = [(schedule.placed[0] + 1) % 3]
    schedule.restore_from_amid_a_change(late_ticks=4)


def test_a_forgotten_successors_proposal_undoes_no_later_change(tmp_path):
    Schedule(0, tmp_path, hosts=4).forget_a_successors_proposal()


def test_nor_does_it_after_a_backup_from_just_before_that_successor(tmp_path):
    Schedule(0, tmp_path, hosts=4).forget_a_successors_proposal(fault="old")


def test_nor_does_that_of_a_forgotten_first_run(tmp_path):
    Schedule(0, tmp_path, hosts=3).forget_a_first_runs_proposal()


def test_a_recovering_host_does_not_make_empty_data_pass_off_the_change_as_given_up(tmp_path):
    Schedule(0, tmp_path, hosts=3).lose_a_second_disk_during_a_recovery(cut_after_ticks=20)


def test_a_change_that_a_power_cut_completes_is_not_dated_before_it(tmp_path):
    last_tick, first_tick = Schedule(0, tmp_path, hosts=3).cut_power_before_a_commit()
    assert first_tick > last_tick


@pytest.mark.parametrize(("hosts", "full", "away"), [(2, [0], []), (3, [0, 2], []), (4, [0, 3], [2])])
def test_an_epoch_stays_spent_if_a_holder_of_its_reservation_shares_the_lost_disk(hosts, full, away, tmp_path):
    Schedule(0, tmp_path, hosts=hosts).restore_after_a_start_on_full_disks(full, away)


def test_a_backup_from_the_moment_at_which_a_host_froze_does_not_vouch_for_it(tmp_path):
    Schedule(0, tmp_path, hosts=4).wake_a_replaced_host(changing=True, others_late=True, fault="old")


@pytest.mark.parametrize("hosts", [2, 3, 4, 7])
def test_nor_does_one_from_the_moment_at_which_it_was_cut_off(hosts, tmp_path):
    Schedule(0, tmp_path, hosts=hosts).wake_a_replaced_host(changing=True, others_late=True, fault="old", cut_off=True)


@pytest.mark.parametrize("hosts", [2, 3, 4, 6])
def test_witnesses_that_were_given_up_bring_the_change_back_before_the_next(hosts, tmp_path):
    assert Schedule(0, tmp_path, hosts=hosts).give_up_a_successors_witnesses()[1] == 0.25


@pytest.mark.xfail(strict=True, raises=ChangeLost, reason="every disk that has the change was given up")
def test_it_holds_while_they_are_away(tmp_path):
    if Schedule(0, tmp_path, hosts=4).give_up_a_successors_witnesses()[0] == 1:
        raise ChangeLost


def test_any_witness_of_the_successors_change_exposes_such_a_backup(tmp_path):
    schedule = Schedule(0, tmp_path, hosts=3, hosts_elsewhere=3)
    schedule.island = schedule.hosts
    schedule.wake_a_replaced_host(changing=True, others_late=True, fault="old", cut_off=True)


def test_two_of_three_that_use_up_their_epochs_go_on_in_a_block_of_their_own(tmp_path):
    assert {(epoch - 1) // 100 for epoch in Schedule(0, tmp_path, hosts=3).restart_a_host_without(2, times=110)} == {2}


@pytest.mark.parametrize("fault", ["lost", "old"])
def test_the_inverters_of_a_dead_host_keep_their_cuts_if_the_grid_process_loses_them(fault, tmp_path):
    assert Schedule(0, tmp_path, hosts=5).lose_its_data_while_a_host_is_down(fault) == {0.25}


@pytest.mark.xfail(strict=True, raises=ChangeLost, reason="no disk that answers has the record")
def test_and_if_both_holders_are_down_too(tmp_path):
    if Schedule(0, tmp_path, hosts=7).lose_its_data_while_a_host_is_down("lost", holders_down=True) != {0.25}:
        raise ChangeLost


@pytest.mark.parametrize("installing", [False, True])
def test_a_replaced_grid_process_that_wakes_stops_and_undoes_no_installation(installing, tmp_path):
    assert Schedule(0, tmp_path, hosts=3).wake_a_replaced_grid_process(installing)


@pytest.mark.parametrize(
    "full",
    [2, pytest.param(3, marks=pytest.mark.xfail(strict=True, raises=StillWaiting, reason="no epoch is reserved"))],
)
def test_five_hosts_command_after_a_power_cut_that_finds_disks_full(full, tmp_path):
    with (world := Schedule(0, tmp_path, hosts=5))._started():
        world._cut_power()
        for host in range(full):
            world.machines[host].full = True
        world._wait(4 * WAIT_TICKS)
        if not all(state.get("epoch") for state in world._states_on(4)):
            raise StillWaiting
