"""A running cluster is prepared again. benchmarks/change_drill.py does more of this, for longer."""

import math
import os
import shutil
from dataclasses import replace
from pathlib import Path

import pytest
from rigs.processes.changing_fleet import LONGEST_S, Hosts, cloudy_town, rewired
from rigs.processes.real_cluster import (
    QUIET_CORES,
    exit_without_breach,
    fairvolt,
    held_up,
    logged,
    summary_of,
    until,
)

from fairvolt.cli import main
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.folder import ClusterFolder

TOWN = cloudy_town(36)
NAMES, BUS = TOWN.devices.name.tolist(), TOWN.buses.name[TOWN.devices.bus[-1]]
PAUSED = set(TOWN.devices.name[TOWN.devices.zone == 0])
NEW_ROOF = "--bus", BUS, "--kind", "solar", "--kva", 5, "--kw", 5, "--ramp-kw-s", 5, "--timeout", 0


@pytest.mark.real_time
def test_new_wires_and_hosts_keep_every_change_order_and_installation(tmp_path):
    with Hosts(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        fleet.begin_changes(NAMES[:12])
        fleet.install("installed", BUS)
        fleet.ask("retire", NAMES[-1])
        fleet.ask("pause", "--zone", TOWN.zones[0])

        fleet.unwatched.add("new-home")
        assert "one at a time" in fleet.prepare_again(rewired(TOWN), "--drain", 1, "--hosts", 4)
        held_up("enroll", "too-early", *NEW_ROOF, "--cluster", fleet.cluster, by="prepared again")
        held_up("handover", "--cluster", fleet.cluster, "--timeout", 0, by="host 1: it runs on an earlier folder")
        fleet.start_missing()
        fleet.stop("host-0")
        backup = shutil.copytree(data := fleet.cluster / "data" / "host-0", tmp_path / "backup")
        fleet.run("host-0")
        hidden = (share := fleet.cluster / "next" / "shares" / "host-2.npz").rename(tmp_path / "not-copied")
        for name in ("grid-0", "host-1", "host-2"):
            fleet.restart(name)
        held_up("handover", "--cluster", fleet.cluster, "--timeout", 0, by="host 2: its folder lacks")
        hidden.rename(share)
        fleet.restart("host-2")
        assert "Host 1," in fleet.ask("handover")
        until(lambda: ("host-1", 0) in fleet.exits)
        assert logged(fleet.log("host-1"), "drained")

        fleet.stop("host-0")
        shutil.rmtree(data)
        backup.rename(data)
        fleet.run("host-0")
        fleet.unwatched.clear()
        fleet.install("installed-later", BUS)
        states = fleet.assert_nothing_lost()
        assert {state["host"] for state in states.values()} == {0, 2, 3, 4}
        assert (states[NAMES[-1]]["state"], states["new-home"]["state"]) == ("retired", "enrolled")
        assert len({state["id"] for state in states.values()}) == len(NAMES) + 3
        until(lambda: fleet.paused() == PAUSED)  # the restored host hears of it from its neighbors
        fleet.stop("grid-0")
        assert [record.name for record in fleet.records] == ["edition-0.0", "edition-1.0", "record"]
        assert fleet.longest_spell_s(lambda name, t_s: name in PAUSED) <= LONGEST_S
        assert max(fleet.gaps_s.values()) <= LONGEST_S or not QUIET_CORES


def prepare_is_cut_short(fleet, scenario, monkeypatch):
    def replace_until_the_links(path, target):
        if target.name == "links.csv":
            raise KeyboardInterrupt
        os.replace(path, target)

    write_scenario(scenario, fleet.path / "tables")
    with monkeypatch.context() as patch:
        patch.setattr(Path, "replace", replace_until_the_links)
        assert main(["prepare", str(fleet.path / "tables"), "--out", str(fleet.cluster), "--hosts", "5"]) == 130


@pytest.mark.real_time
def test_a_handover_outlasts_a_lost_shared_disk_and_a_dead_host(tmp_path, monkeypatch):
    """Every device moves, and nobody but the old hosts has a record or the pause."""
    town = replace(TOWN, duration_s=math.inf)
    with Hosts(tmp_path, town) as fleet:
        fleet.await_controllers()
        fleet.ask("set-capacity", *NAMES, "--scale", 0.5)
        fleet.ask("pause", "--zone", TOWN.zones[0])
        fleet.scales = dict.fromkeys(NAMES, 0.5)
        prepare_is_cut_short(fleet, rewired(town), monkeypatch)
        fleet.prepare_again(town, "--drain", 0, "--drain", 1, "--drain", 2, "--hosts", 3)
        for name in fleet.names:
            fleet.stop(name, kills=True)
        for name in ("grid-0", "host-0"):
            shutil.rmtree(fleet.cluster / "data" / name)
        # As if `handover` had reached one machine, and had been killed.
        fleet.run("host-0")
        until(lambda: fleet.tell_to_move(0))
        fleet.start_missing()
        until(lambda: any("2." in each["advice"] for each in logged(fleet.log("host-4"), "waiting_for_hosts")))
        assert not logged(fleet.log("host-4"), "stepping")

        fleet.run("host-1")
        fleet.run("host-2")
        assert fleet.ask("handover").count("may be switched off") == 3
        until(lambda: {*fleet.names} == {"grid-0", "host-3", "host-4", "host-5"})
        fleet.stop("host-4", kills=True)
        shutil.rmtree(ClusterFolder(fleet.cluster).data_path("host", 4))
        fleet.run("host-4")
        fleet.assert_nothing_lost()
        until(lambda: fleet.paused() == PAUSED)
        fleet.stop("grid-0")
    assert fairvolt("check", fleet.record).returncode == exit_without_breach(fleet.record)
    assert summary_of(fleet.record)["record"]["sound"]
