"""The whole cluster goes back to a backup, which lacks a host that was added since."""

import math
import shutil

import pytest
from changing_fleet import Hosts, cloudy_town, cut_all
from known_faults import assert_mended, still_broken
from real_cluster import logged, until

from fairvolt.host.placements import shows_handover
from fairvolt.wire.addresses import address_text
from fairvolt.wire.folder import ClusterFolder

TOWN = cloudy_town(12, feeders=1, duration_s=math.inf)
FIRST = "grid-0", "host-0", "host-1", "host-2"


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


@still_broken("added hosts cannot tell a restore from lost disks, unless two earlier hosts answer")
@pytest.mark.parametrize(("placements", "before"), [({3: 1, 4: 1}, {0, 1, 2}), ({0: 0, 3: 1}, {0})])
def test_added_hosts_alone_do_not_bring_a_dropped_handover_back(placements, before):
    assert_mended(not shows_handover(placements, 1, before, {3, 4, 5}), "the grid process moves to them")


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
