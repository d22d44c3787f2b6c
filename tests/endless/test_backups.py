"""The manual's backups and stops, on real processes."""

import os
import shutil
import time
from contextlib import contextmanager
from dataclasses import replace

import pandas as pd
import pytest
from rigs.audits.rolling_runs import RollingRun, endless
from rigs.processes.real_cluster import PATIENCE_S, fairvolt, logged, started, until

from fairvolt.audit.check import check
from fairvolt.cluster.grid_process.missed_orders import missed
from fairvolt.cluster.grid_process.record import note_running, open_record, shelved_end_tick
from fairvolt.cluster.grid_process.undone_orders import note_undone_orders, recorded_orders, standing_orders
from fairvolt.cluster.prepare import prepare
from fairvolt.control.orders.order import Order, OrderKind, Sweep, packed
from fairvolt.control.orders.signatures import KEY_BYTES, signed
from fairvolt.record.limits import note_limits
from fairvolt.record.read import Record
from fairvolt.record.write import append_event, finish_record, start_record
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.order_events import order_id
from fairvolt.simulation.simulate import simulate

SUN = {"at_s": 0, "kind": "solar", "to": 1.0}
TOWN = endless([SUN])


@pytest.fixture
def running(tmp_path):
    """One life of a grid process and its host, which get SIGTERM together, as at a shutdown."""
    folder, log = prepare(TOWN, tmp_path / "cluster", "corridor", hosts=1), tmp_path / "grid.log"

    def ticks():
        return [entry["tick"] for entry in logged(log, "progress")]

    @contextmanager
    def for_at_least(seconds):
        with started() as start:
            earlier = len(ticks())
            host = start(tmp_path / "host.log", "host", folder.path, "--index", 0)
            grid = start(log, "grid", folder.path, "--out", tmp_path / "out", "--wait-s", PATIENCE_S)
            first_tick = until(lambda: ticks()[earlier:])[0]
            yield
            until(lambda: ticks()[-1] >= first_tick + 10 * seconds)
            for process in (host, grid):
                process.terminate()
            assert [process.wait(PATIENCE_S) for process in (host, grid)] == [0, 0]

    return for_at_least


def test_accounts_go_on_from_their_backup(tmp_path, running):
    with running(2):
        out = tmp_path / "out"
    lost = out.rename(tmp_path / "lost")
    for name in ("audit", "accounts"):
        shutil.copytree(lost / name, out / name)
    with running(2):
        before = check(lost, 1)
    after = check(out, 1)
    booked_kwh = sum(pd.read_csv(path).sun_kwh.sum() for path in out.glob("accounts/*/accounts.csv"))
    assert after["audited_s"] == after["duration_s"] > before["audited_s"]
    assert booked_kwh == pytest.approx(before["sun_kwh"] * after["audited_s"] / before["audited_s"], rel=0.01)


def test_a_backup_of_another_record_is_kept_and_holds_up_no_start(tmp_path):
    (month := tmp_path / "audit" / "region0000000" / "months" / "2031-07.npz").parent.mkdir(parents=True)
    month.write_bytes(b"theirs")
    plan = {"cluster": "town", "grids": 1, "region_grids": [0]}
    open_record(tmp_path, TOWN, plan, 0 * TOWN.devices.id, 10**8).close()
    assert (tmp_path / "earlier-records" / "backup-1" / month.relative_to(tmp_path)).read_bytes() == b"theirs"
    assert not month.exists()


def test_a_restore_ends_later_orders_in_the_record_and_a_plain_restart_does_not(tmp_path, running):
    def ended():
        return [event.fields["zone"] for event in Record(tmp_path / "out").scenario.events if "ends" in event.fields]

    with running(1):
        cluster = tmp_path / "cluster"
        assert fairvolt("pause", "--zone", "F02", "--cluster", cluster).returncode == 0
    shutil.copytree(cluster, tmp_path / "backup")
    with running(7):
        assert fairvolt("pause", "--zone", "F01", "--cluster", cluster).returncode == 0
    assert not ended()
    shutil.rmtree(cluster)
    (tmp_path / "backup").rename(cluster)
    with running(0):
        assert until(ended) == ["F01"]


@pytest.mark.parametrize(("held_s", "is_broken"), [(0, False), (3, True)])
def test_the_audit_goes_by_the_orders_of_the_backup(tmp_path, held_s, is_broken):
    """Nobody obeys this pause, which is resumed before that is due."""
    simulate(replace(TOWN, duration_s=30), tmp_path, jobs=1)
    given = {"kind": "order", "zone": "F01", "held_by": TOWN.devices.name.tolist()}
    append_event(tmp_path, given | {"at_s": 3, "order": "pause", "id": "crew", "for_s": 60})
    append_event(tmp_path, given | {"at_s": 3.2, "order": "resume", "ends": ["crew"]})
    append_event(tmp_path, given | {"at_s": 14.8, "order": "pause", "id": "later"})
    note_undone_orders(tmp_path, TOWN.zones, 10 * held_s, 150)
    assert ("order not obeyed" in check(tmp_path, 1)["promises"]["durability"]["counts"]) == is_broken


@pytest.mark.real_time
def test_a_host_commands_until_the_grid_process_has_stopped_too(tmp_path, running):
    with running(3):
        out = tmp_path / "out"
    record = Record(out)
    [pieces], [region] = record.detail.values(), record.regions()
    assert [*record.blocks_of(region, pieces)][-1].running.all()


def test_a_record_learns_of_the_orders_and_resumes_since_its_backup(tmp_path, running):
    out, backup = tmp_path / "out", tmp_path / "backup"
    member = TOWN.devices.name[TOWN.devices.zone == TOWN.zones.index("F01")][0]

    def give(*words):
        assert fairvolt(*words, "--cluster", tmp_path / "cluster").returncode == 0

    def standing():
        orders = standing_orders(recorded_orders(Record(out).scenario, TOWN.zones), 10**6).values()
        return {(each.fields["zone"], each.fields["order"], each.fields.get("member")) for each in orders}

    first_credential = (credential := tmp_path / "cluster/credentials/grid-0").read_bytes()
    with running(1):
        give("rotate-keys")
        give("pause", "--id", "crew", "--zone", "F01")
    for name in ("audit", "accounts"):
        shutil.copytree(out / name, backup / name)
    shutil.copy(out / "events.jsonl", backup)
    with running(1):
        give("resume", "crew", "--zone", "F01")
        give("pause", "--zone", "F02", "--for", "1h")
        give("opt-out", member)
    given = standing()
    assert len(given) == 2
    shutil.rmtree(out)
    backup.rename(out)
    credential.write_bytes(first_credential)  # as in a folder that it may not write
    for name in ("token", "read-token", "zones.json"):  # only grid process 0 gets these
        (tmp_path / "cluster" / name).unlink()
    with running(12):
        until(lambda: standing() == given)
    assert not check(out, 1)["promises"]["durability"]["counts"]


def test_an_order_that_a_host_has_lost_stays_in_the_record():
    pause = {"at_s": 3, "kind": "order", "order": "pause", "zone": "F01", "id": "crew", "held_by": ["a"]}
    reply = {"signed": [], "devices": [{"device": "a", "id": 0, "running": True, "in_force": []}]}
    recorded = [parse_event(pause, TOWN, 0)]
    assert not missed(recorded, "F01", 0, reply, 100)
    for kept, ends in ((frozenset([order_id("crew")]), []), (frozenset(), ["resume"])):
        sweep = signed(Sweep(0, 5, kept).fact(), bytes(KEY_BYTES)).encode().hex()
        assert [line["order"] for line in missed(recorded, "F01", 0, reply | {"signed": [sweep]}, 100)] == ends


@pytest.mark.parametrize(("kind", "terms"), [("pause", {}), ("limit", {"share": 0.5})])
def test_an_undone_order_is_back_in_the_record_with_a_host_that_was_given_up(tmp_path, kind, terms):
    def note(lines):
        for line in lines:
            note_limits(tmp_path, [line]) if line["order"] == "limit" else append_event(tmp_path, line)

    def recorded():
        return recorded_orders(Record(tmp_path).scenario, ["F01"])

    start_record(tmp_path, replace(TOWN, duration_s=100), "full", mode="run").close()
    device, id_ = str(TOWN.devices.name[0]), order_id("crew")
    note([{"at_s": 3, "kind": "order", "order": kind, "zone": "F01", "id": "crew", "held_by": [device], **terms}])
    note_undone_orders(tmp_path, ["F01"], 10, 400)
    assert not standing_orders(recorded(), 400)

    held = signed(Order(0, id_, OrderKind[kind.upper()], packed(*terms.values()), 3).fact(), bytes(KEY_BYTES))
    controller = {"device": device, "id": 0, "running": True, "in_force": [f"{id_:08x}"]}
    reply = {"signed": [held.encode().hex()], "devices": [controller]}
    note(missed(recorded(), "F01", 0, reply, 400))
    assert [*standing_orders(recorded(), 401)] == [("F01", id_)] and not missed(recorded(), "F01", 0, reply, 400)


@pytest.mark.parametrize("is_killed", [False, True])
def test_minutes_that_a_stopped_grid_process_had_no_time_for_reach_the_monthly_accounts(tmp_path, is_killed):
    run = RollingRun(tmp_path, TOWN, unix_s=time.time() - 100 * is_killed).run(20)
    for number in () if is_killed else range(len(run.runs)):
        note_running(tmp_path, number, False)
    sun_kwh = check(tmp_path, 1)["sun_kwh"]
    assert sun_kwh > 0
    booked_kwh = sum(pd.read_csv(path).sun_kwh.sum() for path in tmp_path.glob("accounts/*/accounts.csv"))
    assert booked_kwh == pytest.approx(sun_kwh, rel=0.001)


def test_check_books_nothing_of_a_running_grid_process_and_gives_way_to_a_new_edition(tmp_path, monkeypatch):
    run = RollingRun(tmp_path, TOWN).run(20)
    sun_kwh = check(tmp_path, 1)["sun_kwh"]
    for number in range(len(run.runs)):
        note_running(tmp_path, number, False)
    monkeypatch.setattr("fairvolt.audit.rolling.sealing.listen_for_a_knock", lambda _: lambda: True)
    assert check(tmp_path, 2)["sun_kwh"] == sun_kwh
    assert not any(tmp_path.glob("accounts/*/accounts.csv"))


def test_a_restore_of_an_earlier_edition_repeats_no_order_since_its_backup(tmp_path):
    def begin(edition, tick):
        plan = {"cluster": "town", "grids": 1, "region_grids": [0], "edition": edition, "placement": 0}
        open_record(tmp_path, TOWN, plan, 0 * TOWN.devices.id, 10**8, tick).close()
        return [event.fields["id"] for event in recorded_orders(Record(tmp_path).scenario, TOWN.zones)]

    begin(0, 0)
    for name, at_s in (("before", 3), ("after", 30)):
        append_event(
            tmp_path, {"kind": "order", "order": "pause", "zone": "F01", "held_by": [], "id": name, "at_s": at_s}
        )
    assert begin(1, 100) == ["before", "after"], "an old disk is no restore"
    assert begin(0, 100) == ["before"]
    assert begin(1, 150) == ["before"], "the dropped edition had this number too"


def test_time_goes_on_from_the_last_record_and_not_from_one_that_a_restore_has_dropped(tmp_path):
    for written_s, (edition, until_s) in enumerate([(2, 3), (1, 2)]):
        RollingRun(shelf := tmp_path / "earlier-records" / f"edition-{edition}.0", TOWN).run(until_s)
        finish_record(shelf, complete=False, cluster="town", edition=edition)
        os.utime(shelf / "run.json", (written_s, written_s))
    assert shelved_end_tick(tmp_path, "town") == 20
