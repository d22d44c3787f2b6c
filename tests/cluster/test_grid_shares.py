"""A grid process starts from its own share of the fleet, which holds just what the whole fleet's tables would give."""

import os
import shutil
from dataclasses import fields, is_dataclass

import numpy as np
import pytest
from rigs.audits.rolling_runs import RollingRun, endless, two_towns
from rigs.processes.real_cluster import logged, started, until

from fairvolt.audit.rolling.sealing import seal
from fairvolt.audit.rolling.so_far import Scope, verdict_so_far
from fairvolt.cluster.grid_process import whole_fleet
from fairvolt.cluster.grid_process.record import note_joins, open_record
from fairvolt.cluster.grid_process.share import cut_shares, share_from_tables, stored_share
from fairvolt.cluster.grid_process.table_names import TableNames
from fairvolt.cluster.prepare import prepare
from fairvolt.operator.scripted import _Schedule
from fairvolt.record.operator_absences import note_operator
from fairvolt.record.part import PartOfRecord
from fairvolt.record.read import Record
from fairvolt.record.write import append_event
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.join import Join
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import Regions
from fairvolt.scenario.tables import DEVICE_NUMBERS
from fairvolt.wire.cell_names import CellNames

EVENTS = [
    {"at_s": 2, "kind": "capacity", "scale": 0.5, "devices": ["A3s", "B7s"]},
    {"at_s": 3, "kind": "order", "order": "band", "zone": "B", "band_pu": [0.96, 1.04]},
]


@pytest.fixture
def folder(tmp_path):
    return prepare(endless(EVENTS, two_towns(tmp_path / "towns")), tmp_path / "cluster", "corridor", 3, 2)


def plain(value):
    if is_dataclass(value):
        return type(value), [plain(getattr(value, each.name)) for each in fields(value)]
    if isinstance(value, np.ndarray):
        return value.dtype, value.shape, value.tolist() if value.dtype == object else value.tobytes()
    if isinstance(value, dict):
        return {key: plain(each) for key, each in value.items()}
    return type(value)(map(plain, value)) if isinstance(value, list | tuple) else repr(value)


def spoil_unseen(path):
    """Whoever reads it then fails."""
    before = path.stat()
    path.write_bytes(b"?" * before.st_size)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize(("name", "grids"), [("storm:3000", 2), ("small", 1)])
def test_the_shares_have_the_regions_of_the_tables(tmp_path, name, grids):
    folder = prepare(load_scenario(name), tmp_path / "cluster", "corridor", None, grids)
    fleet, found = whole_fleet.whole_fleet(folder), []
    for grid in range(grids):
        share = stored_share(folder, grid)
        assert plain(share) == plain(share_from_tables(folder, grid))
        assert share.host.tolist() == [folder.placement()[name] for name in share.scenario.devices.name]
        found += [plain(share.regions[number]) for number in share.numbers]
    assert found == [plain(region) for region in fleet.regions]


def test_the_first_share_has_the_requests_for_all(folder):
    def messages(scenario):
        return [each.message for each in _Schedule(scenario).due(100)]

    whole = whole_fleet.whole_fleet(folder).regions.scenario
    assert len(messages(whole)) == 2 and messages(stored_share(folder, 0).requested) == messages(whole)


@pytest.mark.parametrize("selector", [{}, {"feeders": ["A"]}, {"devices": ["A3s", "B7s"]}, {"box": [0, 0, 99, 1e6]}])
def test_an_event_that_is_added_hits_the_same_in_a_share(folder, selector):
    table, fleet = {"at_s": 5, "kind": "solar", "to": 1, **selector}, whole_fleet.whole_fleet(folder).regions
    share = stored_share(folder, 1)
    in_share = share.regions.share_out(parse_event(table, share.scenario, 9, is_part=True))[1]
    assert plain(in_share) == plain(fleet.share_out(parse_event(table, fleet.scenario, 9))[1])


def test_a_share_that_is_damaged_or_anothers_is_not_used(folder):
    sound = (path := folder.grid_share_path(1)).read_bytes()
    expected = plain(stored_share(folder, 1))
    for at in range(0, len(sound), 499):
        path.write_bytes(sound[:at])
        assert stored_share(folder, 1) is None
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 4]) + sound[at + 1 :])
        assert plain(stored_share(folder, 1)) in ("None", expected)
    shutil.copy(folder.grid_share_path(0), path)
    assert stored_share(folder, 1) is None


def test_a_restart_reads_no_table_of_the_fleet(folder, tmp_path):
    def run_until(name, has_come):
        with started() as start:
            for host in range(3):
                start(tmp_path / f"{name}-host-{host}", "host", folder.path, "--index", host)
            options = "--index", 1, "--out", tmp_path / "record", "--wait-s", 1
            grid = start(log := tmp_path / name, "grid", folder.path, *options)
            until(lambda: any(map(has_come, logged(log, "progress"))))
            grid.terminate()
            until(lambda: grid.poll() is not None)
        return log

    run_until("first", lambda line: line["tick"] >= 20)
    for path in (*folder.scenario_path.glob("*.csv"), *(tmp_path / "record" / "scenario").glob("*.csv")):
        spoil_unseen(path)
    log = run_until("again", lambda line: line["tick"] >= 70 and not line["silent_hosts"])
    assert not logged(log, "reading_all_tables") and not logged(log, "orders_not_fetched")
    assert not logged(log, "record_failed") and ".csv" not in log.read_text()


def test_a_record_is_begun_from_a_share_with_the_whole_fleet(folder, tmp_path):
    share, out = stored_share(folder, 1), tmp_path / "record"
    copies = whole_fleet.copies_for_a_record(folder, 24)
    open_record(out, share.scenario, folder.plan(), share.host, 10**8, 0, lambda: copies, pytest.fail).close()
    fleet = whole_fleet.whole_fleet(folder)
    assert plain(Record(out).scenario) == plain(fleet.regions.scenario)
    assert Record(out).hosts().tolist() == fleet.host.tolist()


def test_the_names_of_all_tables_are_taken(folder):
    odd = ['a "b": 1,', "c\\", "é\n", "barn@cell1", *map(str, range(25_000))]
    folder.write_placement(odd, [0] * len(odd))
    taken = TableNames(folder.device_names(), CellNames(2), lambda: None)
    assert all(name.strip() in taken for name in (*odd[:4], *odd[::997], odd[-1], "barn"))
    assert not any(name in taken for name in ("a", "b", "c", "25000", "barn@cell0"))


def test_a_period_is_sealed_from_a_share_just_as_from_all_tables(tmp_path):
    events = [{"at_s": 0, "kind": "solar", "to": 1}, {"at_s": 4, "kind": "silence", "feeders": ["B"]}, *EVENTS]
    towns, whole, apart = endless(events, two_towns(tmp_path / "towns")), tmp_path / "whole", tmp_path / "apart"
    RollingRun(whole, towns, unix_s=1.8e9).run(30)
    note_operator(whole, 0, range(0))
    append_event(whole, {"at_s": 20, "kind": "solar", "to": 1, "devices": ["A3s", "B7s"]})
    ratings = {name: getattr(towns.devices, name)[0] for name in DEVICE_NUMBERS}
    joins = [Join(24, "a", "A5", 0, ratings, [4], [1]), Join(25, "b", "B5", 0, ratings, [16], [2])]
    regions = Regions(load_scenario(whole / "scenario", any_units=True))
    cut = cut_shares(whole_fleet.WholeFleet(regions, Record(whole).hosts()), [0, 1])
    note_joins(whole, joins)
    shutil.copytree(whole, apart)
    seal(whole, last_tick=300)
    for path in (apart / "scenario").glob("*.csv"):
        spoil_unseen(path)
    for grid in (1, 0):
        seal(apart, [grid], 300, tables=cut(grid).for_audit)
    (accounts,) = (path.relative_to(whole) for path in whole.glob("accounts/*/accounts.csv"))
    assert (apart / accounts).read_text() == (whole / accounts).read_text()
    for grid in (0, 1):
        part, scope = PartOfRecord(apart, cut(grid).for_audit), Scope(regions=[grid])
        assert plain(part.regions()[grid].events) == plain(Record(whole).regions()[grid].events)
        assert verdict_so_far(part, 1, scope)[0] == verdict_so_far(Record(whole), 1, scope)[0]
