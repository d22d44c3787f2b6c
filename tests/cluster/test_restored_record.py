"""A full record goes on through a restore of every disk."""

import shutil
from dataclasses import replace

import pandas as pd
import pytest
from changing_fleet import Hosts
from known_faults import assert_mended, still_broken
from real_cluster import until
from rolling_runs import two_towns

from fairvolt.audit.check import check
from fairvolt.cluster.grid_process.shelving import shelve_ticks
from fairvolt.record import layout
from fairvolt.record.read import Record
from fairvolt.record.write import finish_record
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.web import report

TOWN = replace(harrowmere(12, feeders=1), solar=1.0, duration_s=900)


def run_on(fleet, ticks):
    def tick():
        return max(state.get("tick", 0) for state in fleet.await_controllers().values())

    last_tick = tick() + ticks
    until(lambda: tick() > last_tick)


def install_and_stop(fleet, sizes_kw, ticks=10):
    fleet.await_controllers()
    for name, kw in sizes_kw.items():
        roof = "--kind", "solar", "--kva", 2 * kw, "--kw", kw, "--ramp-kw-s", kw
        fleet.ask("enroll", name, "--bus", TOWN.buses.name[TOWN.devices.bus[0]], *roof, "--timeout", 100)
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


@pytest.mark.parametrize(
    "gives_up", [False, pytest.param(True, marks=still_broken("it takes every host to tell how old the disks are"))]
)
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
    assert_mended(pause_is_ended(fleet), 1)


@still_broken("the audit does not tell a restore of every disk from a loss")
def test_what_a_restore_takes_back_is_no_breach(tmp_path):
    with Hosts(tmp_path, TOWN, hosts=1) as fleet:
        install_and_stop(fleet, {}, 0)
        shutil.copytree(fleet.cluster, tmp_path / "backup")
        fleet.start_missing()
        fleet.ask("set-capacity", name := TOWN.devices.name[0], "--scale", 0.5, "--timeout", 100)
        install_and_stop(fleet, {}, 80)
        assert not check(fleet.record, 1)["promises"]["durability"]["counts"]
        restore(fleet)
        fleet.start_missing()
        install_and_stop(fleet, {})
        fleet.assert_sound()
    promises = check(fleet.record, 1)["promises"]
    counts, breaches = promises["durability"]["counts"], promises["durability"]["breaches"]
    assert not promises["safety"]["counts"] and set(counts) <= {"epoch fell", "change undone"}
    assert [[*breach["devices"]] for breach in breaches if breach["rule"] == "change undone"] in ([], [[name]])
    assert_mended(not counts, len(counts))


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


def test_a_report_shows_a_shelf_that_has_the_ticks_of_one_grid_process(tmp_path, monkeypatch):
    out, towns = tmp_path / "out", load_scenario(two_towns(tmp_path / "tables"))
    simulate(replace(towns, duration_s=3), out, jobs=1)
    finish_record(out, complete=False, grids=2)
    shelve_ticks(out, [1])
    shown, page = [], report.report_page
    monkeypatch.setattr(report, "report_page", lambda name, data: shown.append(data) or page(name, data))
    assert report.write_report(out / "earlier-records" / "before-restore-1.1", jobs=1).exists()
    assert f"leave out {len(Record(out).regions()) - 1} region(s)" in shown[0]["standing"]["remarks"][-1]
