"""Changes to a cluster whose machines share no folder, with the mishaps of a real roll-out."""

import math
import shutil
import signal
from dataclasses import replace
from signal import SIGCONT, SIGSTOP

import pandas as pd
import pytest
from rigs.processes.changing_fleet import cloudy_town, succeeds
from rigs.processes.real_cluster import fairvolt, held_up, logged, until
from rigs.processes.separate_machines import Machines

from fairvolt.audit.check import check
from fairvolt.cli import main
from fairvolt.grid import nameplates
from fairvolt.scenario.events import with_events
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.folder import ClusterFolder

TOWN = replace(cloudy_town(36), duration_s=math.inf)
NAMES, BUS = TOWN.devices.name.tolist(), TOWN.buses.name[TOWN.devices.bus[-1]]
PAUSED = set(TOWN.devices.name[TOWN.devices.zone == 0])


@pytest.fixture
def fleet(tmp_path):
    with Machines(tmp_path, TOWN) as fleet:
        fleet.await_controllers()
        fleet.install("installed", BUS)
        fleet.ask("pause", "--zone", TOWN.zones[0], "--id", "crew")
        yield fleet


def prepare_is_killed_before_the_credentials(fleet, monkeypatch, *options):
    def killed(_):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(ClusterFolder, "make_secrets", killed)
        assert main(["prepare", str(fleet.path / "tables"), "--out", str(fleet.cluster), *options]) == 130


def test_a_handover_meets_a_full_disk_a_frozen_host_lost_data_and_a_rival_folder(fleet, monkeypatch):
    fleet.begin_changes(NAMES[:12])
    own, rival = fleet.cluster, shutil.copytree(fleet.cluster, fleet.path / "rival")
    prepare_is_killed_before_the_credentials(fleet, monkeypatch, "--hosts", "4")
    fleet.prepare_again(TOWN, "--hosts", 4)
    succeeds("prepare", fleet.path / "tables", "--out", rival, "--drain", 0)
    fleet.restart(*fleet.names)
    fleet.run_until_ready("host-3")

    fleet.fill_disk("host-1")
    held_up("handover", "--cluster", own, "--timeout", 1, by="host 1: cannot write to its disk")
    assert not logged(fleet.log("host-0"), "placement_changed")
    fleet.fill_disk("host-1", False)

    fleet.signal("host-0", SIGSTOP)
    assert all(map(fleet.tell_to_move, (1, 2, 3)))
    until(lambda: logged(fleet.log("host-3"), "stepping"))
    fleet.signal("host-0", SIGCONT)
    fleet.ask("handover")
    fleet.await_controllers()

    records = fleet.records
    fleet.stop("grid-0", kills=True)
    shutil.rmtree(fleet.home("grid-0") / "data")
    fleet.run_until_ready("grid-0", copies=False)
    fleet.assert_nothing_lost()
    assert fleet.records == records
    until(lambda: fleet.paused() == PAUSED)

    fleet.cluster = rival
    assert fleet.is_refused("host-2")


def test_a_grid_process_takes_no_edition_that_has_passed_over_its_own(fleet):
    """Both may have given one id to different devices."""
    write_scenario(replace(with_events(TOWN, []), duration_s=0.5), over := fleet.path / "over")
    refused = fairvolt("prepare", over, "--out", fleet.cluster)
    assert refused.returncode == 2 and "duration_s: counts from the cluster's first start" in refused.stderr

    rival = shutil.copytree(fleet.cluster, fleet.path / "rival")
    fleet.prepare_again(TOWN)
    succeeds("prepare", fleet.path / "tables", "--out", rival)
    fleet.restart("grid-0")
    refused = fairvolt("prepare", fleet.path / "tables", "--out", rival)
    assert refused.returncode == 2 and "runs on another copy" in refused.stderr
    fleet.cluster = rival
    assert fleet.is_refused("grid-0")


def test_every_machine_goes_back_to_a_backup_and_on_from_there(fleet):
    names = fleet.names
    saved = [fleet.cluster, *(fleet.home(name) / part for name in names for part in ("cluster", "data"))]
    for name in names:
        fleet.stop(name)
    backups = [shutil.copytree(path, fleet.path / "backup" / str(number)) for number, path in enumerate(saved)]
    for name in names:
        fleet.run(name)
    fleet.ask("set-capacity", "installed", "--scale", 0.5)
    fleet.prepare_again(TOWN)
    fleet.restart("grid-0")

    for name in names:
        fleet.stop(name, kills=True)
    for path, backup in zip(saved, backups, strict=True):
        shutil.rmtree(path)
        backup.rename(path)
    for name in names:
        fleet.run(name)
    fleet.await_controllers()
    fleet.prepare_again(TOWN)
    fleet.restart("grid-0")
    fleet.install("installed-later", BUS)
    fleet.assert_nothing_lost()
    assert fleet.paused() == PAUSED
    assert [record.name for record in fleet.records] == ["edition-0.0", "edition-0.0-2", "edition-1.0", "record"]


def test_the_accounts_of_earlier_records_are_whole_after_a_kill_and_a_handover(fleet):
    fleet.prepare_again(TOWN, "--drain", 1)
    until(lambda: any(fleet.records[-1].glob("detail/*/*.parquet")))
    fleet.stop("grid-0", kills=True)
    fleet.run("grid-0")
    fleet.restart("host-0", "host-1", "host-2")
    fleet.ask("handover")
    fleet.stop("grid-0", by=signal.SIGINT)
    killed, handed_over, _ = fleet.records
    for record in killed, handed_over:
        monthly_kwh = sum(pd.read_csv(path).sun_kwh.sum() for path in record.glob("accounts/*/accounts.csv"))
        assert monthly_kwh == pytest.approx(check(record, 1)["sun_kwh"], abs=1e-3) and monthly_kwh > 0


@pytest.mark.parametrize("first", ["grid", "host"])
def test_a_device_with_other_limits_gets_no_command_across_editions(fleet, first):
    slower = replace(TOWN.devices, ramp_kw_s=TOWN.devices.ramp_kw_s / (1 + (TOWN.devices.name == NAMES[-1])))
    turns = ["grid-0", f"host-{ClusterFolder(fleet.cluster).placement()[NAMES[-1]]}"][:: 1 if first == "grid" else -1]
    assert f"1 device(s), such as {NAMES[-1]!r}" in fleet.prepare_again(replace(TOWN, devices=slower))
    fleet.prepare_again(replace(TOWN, devices=slower))
    fleet.unwatched.add(NAMES[-1])
    fleet.restart(turns[0])
    fleet.ask("set-capacity", *NAMES[:-1], "--scale", 0.9)  # so all the others have been measured since
    held = until(lambda: not fleet.is_whole(state := fleet.await_controllers()[NAMES[-1]]) and state)
    assert held["state"] in ("starting", "unmeasured") and "different editions" in held["problem"]
    fleet.unwatched.clear()
    fleet.restart(turns[1])
    fleet.ask("set-capacity", NAMES[-1], "--scale", 0.9)


def test_a_drained_host_comes_back_after_a_rotation(fleet):
    address = "{}:{}".format(*ClusterFolder(fleet.cluster).addresses().hosts[1])
    fleet.prepare_again(TOWN, "--drain", 1)
    fleet.restart(*fleet.names)
    fleet.ask("handover")
    until(lambda: "host-1" not in fleet.names)
    fleet.ask("set-capacity", *NAMES, "--scale", 0.5)
    fleet.scales |= dict.fromkeys(NAMES, 0.5)
    fleet.ask("resume", "crew", "--zone", TOWN.zones[0])
    fleet.ask("rotate-keys")

    fleet.prepare_again(TOWN, "--add-host", address)
    fleet.run("host-1")
    fleet.restart("grid-0", "host-0", "host-2")
    fleet.ask("handover")
    assert {state["host"] for state in fleet.assert_nothing_lost().values()} == {0, 1, 2}
    until(lambda: not fleet.paused())


def test_keys_rotate_in_a_handover_while_the_host_that_is_drained_is_down(fleet):
    fleet.prepare_again(TOWN, "--drain", 1, "--hosts", 3)
    fleet.restart(*fleet.names)
    fleet.run_until_ready("host-3")
    fleet.stop("host-1", kills=True)
    assert all(map(fleet.tell_to_move, (0, 2, 3)))
    until(lambda: logged(fleet.log("host-3"), "stepping"))
    assert fairvolt("handover", "--cluster", fleet.cluster, "--timeout", 0).returncode == 3
    assert "keep their earlier keys: host-1" in fairvolt("rotate-keys", "--cluster", fleet.cluster).stdout

    fleet.run("host-1", copies=False)
    assert "Host 1," in fleet.ask("handover")
    fleet.assert_nothing_lost()
    until(lambda: fleet.paused() == PAUSED)


def test_a_new_host_that_is_revoked_in_a_handover_is_as_a_dead_one(fleet):
    fleet.ask("set-capacity", *NAMES, "--scale", 0.5)
    fleet.scales |= dict.fromkeys(NAMES, 0.5)
    fleet.prepare_again(TOWN, "--hosts", 4)
    fleet.restart(*fleet.names)
    fleet.run_until_ready("host-3")
    fleet.ask("revoke", "host-3")
    assert all(map(fleet.tell_to_move, (0, 1, 2)))
    until(lambda: logged(fleet.log("grid-0"), "placement_changed"))
    held_up("handover", "--cluster", fleet.cluster, "--timeout", 0, by="host-3 there was revoked")
    others = [name for name, host in ClusterFolder(fleet.cluster).following().placement().items() if host != 3]
    fleet.ask("set-capacity", *others, "--scale", 0.5)
    fleet.scales |= dict.fromkeys(others, 0.25)

    fleet.ask("reissue", "host-3", "--send")
    fleet.ask("handover")
    fleet.assert_nothing_lost()
    until(lambda: fleet.paused() == PAUSED)


def test_a_cluster_that_has_ended_is_prepared_again(fleet):
    """Its end even comes before a handover."""
    fleet.ask("set-capacity", NAMES[0], "--scale", 0.5)
    fleet.scales[NAMES[0]] = 0.5
    fleet.prepare_again(ending := replace(with_events(TOWN, []), duration_s=600), "--hosts", 4)
    fleet.stop("grid-0")
    saved = fleet.home("grid-0") / "data" / nameplates.FILE_NAME
    nameplates.save(saved, nameplates.load(saved)._replace(tick=ending.ticks - 51))
    fleet.run("grid-0")
    until(lambda: ("grid-0", 0) in fleet.exits)
    info = (fleet.records[-1] / "run.json").read_text()

    for name in fleet.names:
        fleet.stop(name)
    fleet.start_missing()
    until(lambda: logged(fleet.log("grid-0"), "has_ended"))
    fleet.ask("handover")
    fleet.prepare_again(TOWN)
    fleet.restart(*fleet.names)
    fleet.ask("handover")
    fleet.install("installed-later", BUS)
    fleet.assert_nothing_lost()
    assert fleet.paused() == PAUSED
    assert (fleet.records[-3] / "run.json").read_text() == info
