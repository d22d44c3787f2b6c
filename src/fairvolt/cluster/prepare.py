"""Writes the folder from which the processes of a cluster start."""

import json
import math
import secrets
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from operator import call
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fairvolt import files
from fairvolt.cluster.cell_layout import USUAL_HOSTS, in_runs, new_cells, parts_of
from fairvolt.cluster.grid_process.share import cut_shares, write_grid_share
from fairvolt.cluster.grid_process.whole_fleet import WholeFleet, read_regions
from fairvolt.commissioning.commission import commission
from fairvolt.commissioning.placement import STRIPE, place
from fairvolt.control.registry.placement import Placement
from fairvolt.control.rules import find_rule
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.errors import InputError
from fairvolt.host.node_faults import faults
from fairvolt.host.share import Share, write_share
from fairvolt.host.switch_radios import switch_reports
from fairvolt.radio.links import radio_events
from fairvolt.scenario.earshot import ids_in_reach
from fairvolt.scenario.links import rows_of_each
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import Regions
from fairvolt.scenario.write import write_scenario
from fairvolt.units import Array
from fairvolt.wire.addresses import MOST_HOSTS, Addresses, loopback_addresses
from fairvolt.wire.cells import Cells
from fairvolt.wire.folder import CELLS_FORMAT, FORMAT, ClusterFolder, plan_of_cell
from fairvolt.wire.moves import Moves
from fairvolt.wire.placed_digests import with_digests
from fairvolt.wire.zones import write_zones, zones_of
from fairvolt.workers import in_parallel, job_count

_DEVICES_PER_HOST = 3_500  # one tick's measurements then fit Linux's default socket buffer
_DEVICES_PER_GRID = 15_000
# On one machine each further process, and each peer, costs all of them time. A host's rows from each of a cell's two
# grid processes still fit that buffer, in a launcher's long datagrams. journal/decisions/the-cost-of-real-time.md
_DEVICES_PER_LAUNCHED_CELL, _DEVICES_PER_LAUNCHED_GRID = 75_000, 37_500
_HOSTS_PER_GRID = 300
_DEVICES_PER_JOB = 5_000  # fewer do not repay a process


class Placed(NamedTuple):
    fleets: list[Fleet]  # of each cell
    host: Array  # for each device
    grid: Array  # the same
    region_grids: list[int]
    cells: Cells
    tables: Regions | None  # as grid processes read them


def placed(
    regions: Regions, hosts: int, grids: int, write_tables: Callable[[], Regions | None] = lambda: None
) -> Placed:
    """Cells need nothing of each other, so each is worked out by itself, while the tables are written."""
    scenario, region_grids = regions.scenario, in_runs([*map(len, regions.device_rows)], grids)
    cells = new_cells(grid := grids_of_devices(regions, region_grids), hosts)
    parts = list(by_cell := parts_of(regions, region_grids, cells))
    studies: list[Any] = [write_tables, *(partial(commission, part) for part in parts)]
    studies += [partial(place, part, len(cell.hosts)) for cell, part in zip(cells, parts, strict=True)]
    tables, *found = in_parallel(call, studies, jobs_for(scenario))
    host = np.zeros(len(grid), np.int32)
    for cell, rows, own in zip(cells, by_cell.device_rows, found[len(cells) :], strict=True):
        host[rows] = np.array(cell.hosts)[own]
    return Placed(found[: len(cells)], host, grid, region_grids, cells, tables)


def written_tables(scenario: Scenario, folder: ClusterFolder) -> Regions:
    write_scenario(scenario, folder.scenario_path)
    return read_regions(folder)


def prepare(
    scenario: Scenario,
    path: Path,
    control: str,
    hosts: int | None = None,
    grids: int | None = None,
    addresses: Addresses | None = None,
) -> ClusterFolder:
    """Fills a new folder, whole or not at all. Without `addresses`, every process gets a free port on loopback."""
    files.require_new_folder(path)
    with files.Claim(path, ()) as claim, claim.replacing() as draft:
        write_cluster(scenario, draft, control, hosts, grids, addresses)
    return ClusterFolder(path)


def write_cluster(
    scenario: Scenario,
    path: Path,
    control: str,
    hosts: int | None,
    grids: int | None,
    addresses: Addresses | None,
    launched: Placed | None = None,
) -> ClusterFolder:
    """`launched` comes from a launcher, which runs every process itself."""
    rule = find_rule(control)
    regions = Regions(scenario)
    if addresses and addresses.spare:
        raise InputError("the addresses list a `drained` host, and a new cluster has none; leave that line out")
    if addresses:
        for role, asked, listed in (("hosts", hosts, addresses.hosts), ("grids", grids, addresses.grids)):
            if asked not in (None, len(listed)):
                raise InputError(f"--{role} is {asked}, but {len(listed)} such addresses are given")
        hosts, grids = len(addresses.hosts), len(addresses.grids)
    hosts, grids = process_counts(scenario, len(regions), hosts, grids)
    if addresses and hosts < len(addresses.hosts):
        raise InputError(f"{len(addresses.hosts)} hosts are listed for only {hosts} devices")
    addresses = addresses or loopback_addresses(hosts, grids)
    write_tables = partial(written_tables, scenario, folder := ClusterFolder(path))
    fleets, host, grid, region_grids, cells, tables = launched or placed(regions, hosts, grids, write_tables)
    plan = {
        "format": FORMAT,
        "cluster": secrets.token_hex(8),
        "control": control,
        "radio": bool(rule.payload),
        "hosts": hosts,
        "grids": grids,
        "region_grids": region_grids,
    }
    if launched:
        plan |= {"launched": True}
        write_scenario(scenario, folder.scenario_path)
    folder.addresses_path.write_text(addresses.text(), encoding="utf-8")
    write_placed(scenario, fleets, tables, folder, with_cells(plan, cells), host, grid)
    folder.make_secrets()
    return folder


def grids_of_devices(regions: Regions, region_grids: list[int]) -> Array:
    return np.array(region_grids)[regions.of_device]


def with_cells(plan: dict[str, Any], cells: Cells) -> dict[str, Any]:
    return plan | cells.for_plan() | {"format": CELLS_FORMAT} if len(cells) > 1 else plan


def write_placed(
    scenario: Scenario,
    fleets: list[Fleet],
    tables: Regions | None,
    folder: ClusterFolder,
    plan: dict[str, Any],
    host: Array,
    grid: Array,
    moves: Moves | None = None,
) -> None:
    """All that depends on which host has which device. The folder has its scenario.

    A launcher gives no `tables`, since its grid processes inherit them.
    """
    folder.share_path(0).parent.mkdir(parents=True)
    write_zones(folder.placed_path, zones_of(scenario, dict(enumerate(host.tolist()))))
    folder.write_placement(scenario.devices.name.tolist(), host.tolist())
    plan = plan | {"scenario": scenario.name, "seed": scenario.seed, "scenario_digests": folder.scenario_digests()}
    plan |= {"scenario_stamps": folder.scenario_stamps(plan["scenario_digests"])}
    plan |= {"zones": scenario.zones, "band_pu": scenario.band_pu}
    plan["spare"] = np.setdiff1d(np.arange(plan["hosts"]), host).tolist()
    plan = with_digests(plan, folder.placement_path.read_bytes(), moves)
    if moves:
        moves.write(folder.moves_path)
    folder.plan_path.write_text(json.dumps(plan) + "\n", encoding="utf-8")
    writers = _share_writers(scenario, fleets, folder, plan, host, grid)
    if tables:
        cut = cut_shares(WholeFleet(tables, host), plan["region_grids"])
        writers += [partial(lambda n: write_grid_share(folder, n, cut(n)), n) for n in range(plan["grids"])]
    list(in_parallel(call, writers, jobs_for(scenario)))


def process_counts(
    scenario: Scenario, regions: int, hosts: int | None, grids: int | None, is_launched: bool = False
) -> tuple[int, int]:
    devices = len(scenario.devices)
    if not devices:
        raise InputError("the scenario has no devices, so there is nothing for a host to run")
    named = max((host for event in scenario.events for host in event.fields.get("hosts", ())), default=0)
    least_cells = math.ceil(devices / _DEVICES_PER_LAUNCHED_CELL)
    if hosts is None:
        hosts = math.ceil(devices / _DEVICES_PER_HOST)
        if is_launched:
            hosts = min(hosts, least_cells * USUAL_HOSTS[0])
        hosts = max(STRIPE, hosts, named + 1)
    if not 1 <= hosts <= MOST_HOSTS:
        raise InputError(f"hosts: must be from 1 to {MOST_HOSTS:,}, not {hosts}")
    hosts = min(hosts, devices)  # the others would have nothing to run
    if named >= hosts:
        raise InputError(f"an event of the scenario hits host {named}, but the hosts are 0 to {hosts - 1}")
    if grids is None and is_launched:  # each cell needs one. A user who had to start them gets none unasked
        cells = max(min(max(math.ceil(hosts / USUAL_HOSTS[-1]), least_cells), hosts // USUAL_HOSTS[0]), 1)
        grids = min(cells * math.ceil(devices / cells / _DEVICES_PER_LAUNCHED_GRID), regions)
    elif grids is None:
        grids = min(math.ceil(max(devices / _DEVICES_PER_GRID, hosts / _HOSTS_PER_GRID)), regions)
    if not 1 <= grids <= regions:
        air = ". Sources whose radios hear each other are one region" * bool(scenario.radio.shared)
        raise InputError(f"{grids} grid processes cannot share {regions} independent regions: give 1 to {regions}{air}")
    return hosts, grids


def _share_writers(
    scenario: Scenario, fleets: list[Fleet], folder: ClusterFolder, plan: dict[str, Any], host: Array, grid: Array
) -> list[Callable[[], None]]:
    cells = Cells.in_plan(plan)
    hosts_of_cell = [cell.hosts if len(cells) > 1 else () for cell in cells]
    on_air, mishaps, reports = radio_events(scenario, host), faults(scenario), switch_reports(scenario)

    def write(own: Fleet, placement: Placement, rows: Array) -> None:
        index = int(host[rows[0]])
        in_range = np.union1d(own.settings["id"], own.neighbors[own.neighbors != NOBODY])
        in_range = np.union1d(in_range, ids_in_reach(scenario, rows))
        ids = set(own.settings["id"].tolist())
        own_faults = [replace(fault, ids=[hit for hit in fault.ids if hit in ids]) for fault in mishaps]
        share = Share(
            cluster=plan["cluster"],
            stage=(plan.get("edition", 0), plan_of_cell(plan, cells.of_hosts[index]).get("placement", 0)),
            host=index,
            fleet=own,
            placement=replace(placement, spare=frozenset(plan["spare"]), cell=hosts_of_cell[cells.of_hosts[index]]),
            names=scenario.devices.name[rows].tolist(),
            grids=np.unique(grid[rows]).tolist(),
            radio=scenario.radio,
            radio_events=[event.among(in_range) for event in on_air],
            faults=[fault for fault in own_faults if fault.ids],
            switch_reports=[report for report in reports if not ids.isdisjoint(report.hearers)],
            map_hosts=[np.unique(host[np.isin(scenario.devices.zone, each.all_zones)]).tolist() for each in own.maps],
        )
        write_share(share, folder.share_path(index))

    def writers_of(fleet: Fleet) -> list[Callable[[], None]]:
        rows = scenario.devices.id.searchsorted(fleet.settings["id"])
        placement = Placement.of(fleet, host[rows], plan["hosts"])

        def write_one(own: Array) -> None:
            write(fleet.take(own), placement.take(own), rows[own])

        return [partial(write_one, own) for own in rows_of_each(host[rows])]

    return [writer for fleet in fleets for writer in writers_of(fleet)]


def jobs_for(scenario: Scenario) -> int:
    return min(job_count(None), math.ceil(len(scenario.devices) / _DEVICES_PER_JOB))
