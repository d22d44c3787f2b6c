"""A full record goes on through a restore of every disk."""

import math
import shutil
from dataclasses import replace

import pandas as pd
import pytest
from rigs.audits.rolling_runs import RollingRun, endless, two_towns
from rigs.processes.changing_fleet import Hosts
from rigs.processes.real_cluster import until

from fairvolt.audit.check import check
from fairvolt.cluster.grid_process.undone_orders import note_restore
from fairvolt.record import layout
from fairvolt.record.read import Record
from fairvolt.record.starts import Restore, restores
from fairvolt.record.write import finish_record
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.load import load_scenario
from fairvolt.web.report import write_report

TOWN = replace(harrowmere(12, feeders=1), solar=1.0, duration_s=900)


def run_on(fleet, ticks):
    def tick():
        return max(state.get("tick", 0) for state in fleet.await_controllers().values())

    last_tick = tick() + ticks
    until(lambda: tick() > last_tick)


def install_and_stop(fleet, sizes_kw, ticks=10, bus=TOWN.buses.name[TOWN.devices.bus[0]]):
    fleet.await_controllers()
    for name, kw in sizes_kw.items():
        roof = "--kind", "solar", "--kva", 2 * kw, "--kw", kw, "--ramp-kw-s", kw
        fleet.ask("enroll", name, "--bus", bus, *roof, "--timeout", 100)
    run_on(fleet, ticks)
    fleet.stop_together(*fleet.names)


def sun_kwh(record):
    check(record, 1)
    return pd.read_csv(record / layout.ACCOUNTS, index_col="device").sun_kwh


def pause_is_ended(fleet):
    return any("ends" in event.fields for event in Record(fleet.record).scenario.events)


def restore(fleet):
    shutil.rmtree(fleet.cluster)
    (fleet.path / "backup").rename(fleet.cluster)


@pytest.mark.parametrize("gives_up", [False, True])
def test_an_undone_order_ends_in_the_record(tmp_path, gives_up):
    with Hosts(tmp_path, TOWN) as fleet:
        install_and_stop(fleet, {}, 0)
        shutil.copytree(fleet.cluster, tmp_path / "backup")
        fleet.start_missing()
        fleet.await_controllers()
        fleet.ask("pause", "--zone", TOWN.zones[0], "--timeout", 100)
        install_and_stop(fleet, {}, 80)
        restore(fleet)
        waiting = ("--give-up", 2) if gives_up else ("--wait-s", 100)
        fleet.start("grid-0", [*fleet.program, "grid", fleet.cluster, "--out", fleet.record, *waiting])
        for number in range(3 - gives_up):
            fleet.run(f"host-{number}")
        fleet.unwatched = set(TOWN.devices.name[(Record(fleet.record).hosts() == 2) & gives_up])
        assert not fleet.paused()
        install_and_stop(fleet, {}, 30)
        fleet.assert_sound()
    assert pause_is_ended(fleet)


@pytest.mark.parametrize("duration_s", [TOWN.duration_s, math.inf])
def test_what_a_restore_takes_back_is_no_breach(tmp_path, duration_s):
    def cut(*names):
        fleet.ask("set-capacity", *names, "--scale", 0.5, "--id", "halve", "--timeout", 100)

    kept, undone, repeated = TOWN.devices.name[:3]
    with Hosts(tmp_path, replace(TOWN, duration_s=duration_s), hosts=1) as fleet:
        fleet.await_controllers()
        cut(kept)
        install_and_stop(fleet, {}, 0)
        shutil.copytree(fleet.cluster, tmp_path / "backup")
        fleet.start_missing()
        fleet.await_controllers()
        fleet.restart("host-0")
        cut(undone, repeated)
        install_and_stop(fleet, {}, 80)
        assert not check(fleet.record, 1)["promises"]["durability"]["counts"]
        restore(fleet)
        fleet.start_missing()
        cut(repeated)
        states = fleet.await_controllers()
        assert [states[name]["scale"] for name in (kept, undone, repeated)] == [0.5, 1, 0.5]
        install_and_stop(fleet, {})
        fleet.assert_sound()
    summary = check(fleet.record, 1)
    assert not summary["promises"]["safety"]["counts"] and not summary["promises"]["durability"]["counts"]
    assert sum("as after a restore" in note for note in summary["notes"]) == 1
    if not Record(fleet.record).rolls:
        finish_record(fleet.record, complete=False, restores={})
        assert check(fleet.record, 1)["promises"]["durability"]["counts"].keys() == {"epoch fell", "change undone"}


def test_installations_that_get_the_ids_of_undone_ones_do_not_get_their_accounts(tmp_path):
    with Hosts(tmp_path, TOWN, hosts=1) as fleet:
        install_and_stop(fleet, {"ann": 1})
        shutil.copytree(fleet.cluster, tmp_path / "backup")
        fleet.start_missing()
        install_and_stop(fleet, {"bob": 4, "cat": 3})
        before_kwh = sun_kwh(fleet.record)
        restore(fleet)
        fleet.start_missing()
        install_and_stop(fleet, {"dan": 2})
        fleet.assert_sound()
    booked_kwh = pd.concat(map(sun_kwh, fleet.records)).groupby("device").sum()
    assert booked_kwh.reindex(["bob", "cat"]).tolist() == before_kwh[["bob", "cat"]].tolist()
    ticks = pd.concat(pd.read_parquet(record / layout.DEVICES) for record in fleet.records)
    assert not ticks.duplicated(["t_s", "device"]).any()
    given_kwh, roofs = ticks.groupby("device").p_kw.sum() / 36_000, ["ann", "bob", "cat", "dan"]
    assert booked_kwh[roofs].tolist() == pytest.approx(given_kwh[roofs].tolist(), abs=2e-4)
    assert [join.name for join in Record(fleet.record).joins()] == ["ann", "dan"]


def test_a_shelf_with_the_ticks_of_one_grid_process_gets_a_report_and_no_record_a_breach(tmp_path):
    towns = replace(load_scenario(two_towns(tmp_path / "towns")), duration_s=900)
    with Hosts(tmp_path, towns, hosts=1, grids=2) as fleet:
        install_and_stop(fleet, {})
        shutil.copytree(fleet.cluster, tmp_path / "backup")
        fleet.start_missing()
        install_and_stop(fleet, {"bob": 4}, 80, "B1")
        restore(fleet)
        fleet.start_missing()
        install_and_stop(fleet, {"dan": 2}, bus="B1")
        fleet.assert_sound()
    assert len(fleet.records) == 2
    for record in fleet.records:
        assert not check(record, 1)["promises"]["durability"]["counts"]
        assert write_report(record, jobs=1).exists()


@pytest.mark.parametrize(("recorded_ticks", "count"), [(110, 0), (500, 1)])
def test_a_power_cut_that_other_grid_processes_outlast_is_no_restore(tmp_path, recorded_ticks, count):
    RollingRun(tmp_path, endless())
    note_restore(tmp_path, 0, Restore(100, 500), recorded_ticks)
    assert len(restores(Record(tmp_path).info)) == count
