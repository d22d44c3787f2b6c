import pytest
from grid_schedules import FAULTS, ChangeLost, EpochReused, Schedule

from fairvolt.cluster.grid_process.backing import Backing
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.recollection import Recollection


@pytest.mark.parametrize("seed", [*range(len(FAULTS)), 14, 30, 805, 1218])
def test_installations_and_changes_outlast_any_fault_of_one_disk(seed, tmp_path):
    done = Schedule(seed, tmp_path).run()
    assert done[FAULTS[seed % len(FAULTS)]] and done["installed"] and done["acknowledged"] > 10


@pytest.mark.parametrize("seed", [21011])
def test_they_outlast_it_amid_further_crashes(seed, tmp_path):
    assert Schedule(seed, tmp_path, stormy=True).run()["acknowledged"]


@pytest.mark.parametrize("fault", ["lost with a host", "old with a host"])
def test_a_host_that_shared_the_disk_waits_for_the_others(fault, tmp_path):
    assert Schedule(FAULTS.index(fault), tmp_path, others_late=True).run(rounds=1)["acknowledged"]


@pytest.mark.parametrize("after_ticks", [30, 0])
def test_a_change_outlasts_a_power_cut_and_a_shared_disk_from_just_before_it(after_ticks, tmp_path):
    Schedule(0, tmp_path).restore_after_one_change(after_ticks)


def test_it_does_so_while_one_of_its_two_holders_is_away(tmp_path):
    Schedule(0, tmp_path, hosts=3).restore_after_one_change(0, one_late=True)


def test_a_power_cut_brings_back_no_change_that_lacked_its_copies(tmp_path):
    Schedule(0, tmp_path, hosts=3).cut_power_after_a_change_was_given_up()


@pytest.mark.parametrize(("hosts", "installing"), [(4, False), (3, True)])
def test_a_host_that_has_long_been_down_does_not_vouch_for_a_shared_disk(hosts, installing, tmp_path):
    Schedule(0, tmp_path, hosts=hosts).restore_after_one_change(100, absent_ticks=150, installing=installing)


@pytest.mark.parametrize("fault", ["lost", "old"])
def test_nor_for_one_that_was_backed_up_while_the_grid_process_still_waited_for_it(fault, tmp_path):
    Schedule(1, tmp_path, hosts=4).restore_from_while_it_caught_up(fault)


@pytest.mark.xfail(strict=True, raises=ChangeLost, reason="it looks like a power cut that two hosts did not outlive")
def test_nor_does_one_that_stopped_just_as_the_backup_was_made(tmp_path):
    Schedule(0, tmp_path, hosts=4).restore_after_one_change(100, absent_ticks=0)


def test_an_epoch_stays_spent_on_a_backup_from_just_before_it(tmp_path):
    Schedule(0, tmp_path, hosts=3).restore_after_one_start(host_syncs=True)


@pytest.mark.xfail(strict=True, raises=EpochReused, reason="a host uses an epoch before its own disk has it")
def test_it_does_so_if_its_hosts_disk_is_slow(tmp_path):
    Schedule(0, tmp_path, hosts=3).restore_after_one_start(host_syncs=False)


@pytest.mark.xfail(strict=True, raises=EpochReused, reason="nobody is left who knows its epochs or its tick")
def test_it_does_so_if_a_grid_process_loses_its_disk_with_its_only_host(tmp_path):
    Schedule(900522, tmp_path, hosts=1, hosts_elsewhere=3).run()


def test_a_cluster_that_began_with_half_its_hosts_goes_on_after_a_power_cut(tmp_path):
    assert {state.get("epoch") for state in Schedule(0, tmp_path, hosts=4).cut_power_without({2, 3})} == {2}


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
        ("lost with a host", Recollection, "_take_copies", lambda *_: None),
        ("old", Backing, "_offer", lambda *_: None),
    ],
)
def test_a_schedule_notices_a_missing_safeguard(fault, owner, name, stand_in, tmp_path, monkeypatch):
    monkeypatch.setattr(owner, name, stand_in)
    with pytest.raises(AssertionError):
        Schedule(FAULTS.index(fault), tmp_path).run(rounds=1)
