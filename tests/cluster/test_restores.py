"""The whole cluster goes back to a backup, which lacks a host that was added since."""

import math
import shutil

import pytest
from known_faults import assert_mended, still_broken
from rigs.processes.changing_fleet import Hosts, cloudy_town, cut_all
from rigs.processes.real_cluster import logged, until

from fairvolt.host.placements import Word, shows_handover
from fairvolt.wire.addresses import address_text, loopback_addresses
from fairvolt.wire.folder import ClusterFolder

TOWN = cloudy_town(12, feeders=1, duration_s=math.inf)
FIRST = "grid-0", "host-0", "host-1", "host-2"
MOVED = Word(1, [7])


def run_first(fleet):
    for name in FIRST:
        fleet.run(name)
    fleet.await_controllers()


def back_up(fleet):
    fleet.stop_together(*FIRST)
    shutil.copytree(fleet.cluster, fleet.path / "backup")
    run_first(fleet)


def hand_over_and_restore(fleet):
    """Returns the folder that was dropped, with host 3's data."""
    fleet.run("host-3")
    fleet.ask("handover", "--timeout", 100)
    cut_all(fleet, 1.5)
    fleet.stop_together(*fleet.names)
    dropped = fleet.cluster.rename(fleet.path / "dropped")
    (fleet.path / "backup").rename(fleet.cluster)
    fleet.log("host-3").unlink()
    run_first(fleet)
    cut_all(fleet, 0.5)
    return dropped


def run_added_host(fleet, folder, dropped):
    fleet.start("host-3", [*fleet.program, "host", folder, "--index", 3, "--data", dropped / "data" / "host-3"])
    until(lambda: logged(fleet.log("host-3"), "ready"))


@pytest.mark.parametrize("starts_first", [False, True])
def test_a_handover_that_is_repeated_after_a_restore_undoes_no_change(tmp_path, starts_first):
    with Hosts(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        fleet.prepare_again(TOWN, "--hosts", 4)
        back_up(fleet)
        dropped = hand_over_and_restore(fleet)
        if starts_first:
            fleet.stop_together(*FIRST)
        run_added_host(fleet, fleet.cluster, dropped)
        if starts_first:
            run_first(fleet)
        until(lambda: logged(fleet.log("host-3"), "data_set_aside"))
        fleet.ask("handover", "--timeout", 100)
        assert {state["host"] for state in fleet.assert_nothing_lost().values()} == {0, 1, 2, 3}


@pytest.mark.parametrize(
    ("words", "own_runs", "before", "after"),
    [
        ({3: MOVED, 4: MOVED}, [7, 8], {0, 1, 2}, {3, 4, 5}),
        ({0: Word(0, [7, 8]), 3: MOVED, 4: MOVED}, [], {0, 1, 2}, {3, 4, 5}),
        ({0: Word(0, [7]), 3: MOVED}, [7, 8], {0}, {3, 4, 5}),
        ({0: Word(0, [7, 8]), 3: MOVED}, [7], {0, 1, 2}, {0, 3}),
    ],
)
def test_added_hosts_are_believed_against_old_disks_but_not_against_a_later_run(words, own_runs, before, after):
    assert not shows_handover(words, 1, before, after, own_runs)
    old = {host: word._replace(runs=[7]) for host, word in words.items()}
    assert shows_handover(old, 1, before, after, own_runs[:1])


@still_broken("a lost disk after a true handover hears the same")
def test_added_hosts_are_not_believed_while_all_who_know_of_a_restore_are_down_or_empty():
    assert_mended(not shows_handover({3: MOVED, 4: MOVED}, 1, {0, 1, 2}, {3, 4, 5}), "the grid process moves to them")


@pytest.mark.parametrize("loses_its_data", [False, True])
def test_added_hosts_alone_do_not_bring_a_dropped_handover_back(tmp_path, loses_its_data):
    with Hosts(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        added = address_text(loopback_addresses(1, 0).hosts[0])
        fleet.prepare_again(TOWN, "--add-host", added, "--drain", 0, "--drain", 1, "--drain", 2)
        back_up(fleet)
        dropped = hand_over_and_restore(fleet)
        fleet.stop_together(*(stopped := ("grid-0", "host-1", "host-2")))
        if loses_its_data:
            shutil.rmtree(fleet.cluster / "data" / "grid-0")
        run_added_host(fleet, fleet.cluster, dropped)
        fleet.log("grid-0").unlink()
        fleet.run("grid-0")
        until(lambda: any("grid" in line for line in logged(fleet.log("grid-0"), "ready")))
        assert not logged(fleet.log("grid-0"), "placement_changed")
        for name in stopped[1:]:
            fleet.run(name)
        until(lambda: logged(fleet.log("host-3"), "data_set_aside"))
        fleet.ask("handover", "--timeout", 100)
        assert {state["host"] for state in fleet.assert_nothing_lost().values()} == {3}


def test_an_old_shared_disk_follows_a_handover_that_only_an_added_host_remembers(tmp_path):
    with Hosts(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        fleet.prepare_again(TOWN, "--hosts", 2, "--drain", 1, "--drain", 2)
        fleet.restart(*FIRST)
        cut_all(fleet, 1)
        back_up(fleet)
        fleet.run("host-3")
        fleet.ask("handover", "--timeout", 100)
        cut_all(fleet, 0.5)
        for name, command in {name: fleet.stop(name) for name in ("grid-0", "host-0")}.items():
            fleet.start(name, [tmp_path / "backup" if word == fleet.cluster else word for word in command])
        assert {state["host"] for state in fleet.assert_nothing_lost().values()} == {0, 3}


def test_a_host_that_runs_on_a_dropped_folder_undoes_no_change(tmp_path):
    with Hosts(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        back_up(fleet)
        fleet.prepare_again(TOWN, "--hosts", 4)
        fleet.restart(*FIRST)
        dropped = hand_over_and_restore(fleet)
        run_added_host(fleet, dropped, dropped)
        fleet.prepare_again(TOWN, "--add-host", address_text(ClusterFolder(dropped).addresses().hosts[3]))
        fleet.restart(*FIRST)
        fleet.stop("host-3")
        run_added_host(fleet, fleet.cluster, dropped)
        fleet.ask("handover", "--timeout", 100)
        fleet.assert_nothing_lost()
