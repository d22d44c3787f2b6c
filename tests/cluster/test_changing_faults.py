"""Handovers on real processes that meet an upgrade, a restore, a lost disk or a replaced host."""

import math
import shutil
from dataclasses import replace
from pathlib import Path

import pytest
from rigs.processes.changing_fleet import Hosts, cloudy_town, cut_all
from rigs.processes.real_cluster import fairvolt, logged, until

from fairvolt.operator.client import Client
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder

TOWN = cloudy_town(12, feeders=1, duration_s=math.inf)
NAMES, BUS = TOWN.devices.name.tolist(), TOWN.buses.name[TOWN.devices.bus[-1]]
ROOF = "--bus", BUS, "--kind", "solar", "--kva", 5, "--kw", 5, "--ramp-kw-s", 5


def grow_to(fleet, hosts):
    fleet.prepare_again(TOWN, "--hosts", hosts)
    earlier = fleet.names
    fleet.start_missing()
    fleet.restart(*earlier)


def test_a_cluster_of_0a5b6a60_is_upgraded_in_its_handover_and_prepared_again(tmp_path):
    sample = Path(__file__).with_name("written_by_0a5b6a60_in_a_handover") / "cluster"
    folder = ClusterFolder(shutil.copytree(sample, tmp_path / "cluster"))
    folder.addresses_path.write_text(replace(loopback_addresses(4, 1), spare=frozenset([1])).text())
    folder.make_secrets()
    with Hosts(tmp_path) as fleet:
        fleet.run("host-1")
        assert "Host 1," in fleet.ask("handover", "--timeout", 100)
        fleet.prepare_again(TOWN)
        until(lambda: "host-1" not in fleet.names)
        fleet.restart(*fleet.names)
        assert "edition 3" in fleet.ask("handover")
        fleet.scales = dict.fromkeys([*NAMES, "barn"], 0.5)
        fleet.assert_nothing_lost()


def test_a_host_that_is_added_again_after_a_restore_undoes_no_change(tmp_path):
    with Hosts(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        fleet.stop_together(*fleet.names)
        backup = shutil.copytree(fleet.cluster, tmp_path / "backup")
        fleet.start_missing()
        fleet.await_controllers()
        grow_to(fleet, 4)
        fleet.ask("handover", "--timeout", 100)
        cut_all(fleet, 1.5)
        fleet.stop_together(*fleet.names)
        (fleet.cluster / "data" / "host-3").rename(backup / "data" / "host-3")
        shutil.rmtree(fleet.cluster)
        backup.rename(fleet.cluster)
        fleet.start_missing()
        cut_all(fleet, 0.5)
        grow_to(fleet, 4)
        fleet.ask("handover", "--timeout", 100)
        fleet.assert_nothing_lost()
        assert len(logged(fleet.log("host-3"), "data_set_aside")) == 1


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_the_first_machine_of_a_grown_cluster_acknowledges_nothing_alone(disk, tmp_path):
    with Hosts(tmp_path, TOWN, hosts=1) as fleet:
        fleet.await_controllers()
        grow_to(fleet, 3)
        fleet.stop_together(*fleet.names)
        before = shutil.copytree(fleet.cluster, tmp_path / "before")
        fleet.start_missing()
        fleet.ask("handover", "--timeout", 100)
        cut_all(fleet, 0.5)
        fleet.stop_together(*fleet.names)
        shutil.rmtree(fleet.record)
        if disk == "empty":
            shutil.rmtree(before / "data")
        for name in ("grid-0", "host-0"):
            fleet.log(name).unlink()
        fleet.start("grid-0", [*fleet.program, "grid", before, "--out", fleet.record])
        fleet.start("host-0", [*fleet.program, "host", before, "--index", 0])
        until(lambda: logged(fleet.log("grid-0"), "progress"))
        assert fairvolt("retire", NAMES[0], "--cluster", before, "--timeout", 4).returncode == 3
        assert not logged(fleet.log("host-0"), "stepping")
        fleet.start_missing()
        assert fleet.assert_nothing_lost()[NAMES[0]]["state"] == "enrolled"


def test_installations_wait_for_a_handover_and_that_follows_a_replaced_host(tmp_path):
    with Hosts(tmp_path, TOWN, hosts=4) as fleet:
        cut_all(fleet, 0.5)
        assert (
            "blank" in (early := fairvolt("enroll", "barn ", *ROOF, "--cluster", fleet.cluster)).stdout + early.stderr
        )
        fleet.prepare_again(TOWN, "--drain", 3)
        hidden = (fleet.cluster / "next").rename(tmp_path / "not-copied")
        fleet.restart("grid-0")
        early = fairvolt("enroll", "barn", *ROOF, "--cluster", fleet.cluster, "--timeout", 3)
        assert early.returncode == 3
        hidden.rename(fleet.cluster / "next")
        fleet.restart(*fleet.names)

        fleet.stop("host-1")
        addresses = ClusterFolder(fleet.cluster).addresses()
        addresses.hosts[1] = loopback_addresses(1, 0).hosts[0]
        fleet.cluster = shutil.copytree(fleet.cluster, tmp_path / "operator", ignore=shutil.ignore_patterns("data"))
        (fleet.cluster / "addresses.txt").write_text(addresses.text())
        fleet.start("host-1", [*fleet.program, "host", fleet.cluster, "--index", 1, "--generation", 1])
        fleet.await_controllers()
        assert "Host 3," in fleet.ask("handover", "--timeout", 100)
        fleet.assert_nothing_lost()


def test_a_grid_process_on_lost_data_waits_only_a_moment_for_a_dead_host(tmp_path):
    with Hosts(tmp_path, TOWN) as fleet:
        cut_all(fleet, 0.5)
        fleet.stop_together("grid-0", "host-2")
        shutil.rmtree(fleet.cluster / "data" / "grid-0")
        (log := fleet.log("grid-0")).unlink()
        fleet.run("grid-0")
        (started,) = until(lambda: logged(log, "started"))
        assert started["silent_hosts"] == [2] and started["time"] - logged(log, "ready")[-1]["time"] < 30


def test_no_record_is_reseeded_while_a_handover_has_yet_to_fetch(tmp_path):
    with Hosts(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        fleet.prepare_again(TOWN, "--drain", 2)
        fleet.stop_together(*fleet.names)
        fleet.start_missing()
        until(lambda: fleet.tell_to_move(0))
        following = ClusterFolder(fleet.cluster).following()
        name = next(name for name, host in following.placement().items() if host == 0)
        request = {"id": "anew", "device": name, "kind": "enroll", "reseed": True}
        until(lambda: "may not be lost" in Client(following).attempt(request).get("reason", ""))


def test_a_grid_process_skips_to_where_a_dead_one_has_taken_its_hosts(tmp_path):
    def last_tick(name):
        return max((each["tick"] for each in logged(fleet.log(name), "progress")), default=0)

    with Hosts(tmp_path, cloudy_town(60, feeders=12, duration_s=math.inf), grids=2) as fleet:
        fleet.await_controllers()
        fleet.stop("grid-0")
        stop_tick = last_tick("grid-0")
        until(lambda: last_tick("grid-1") > stop_tick + 120)
        fleet.stop("grid-1")
        fleet.run("grid-0")
        until(lambda: last_tick("grid-0") > stop_tick + 60)
        assert any(each["to_tick"] > stop_tick + 60 for each in logged(fleet.log("grid-0"), "skipped"))
