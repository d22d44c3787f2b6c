"""Writes the next edition of a running cluster's folder, in which every change, order and installation still holds."""

import secrets
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from fairvolt.cluster.cell_layout import next_cells, parts_of
from fairvolt.cluster.continued_scenario import as_present, continued
from fairvolt.cluster.new_hosts import hosts_for_new_devices, placed_again
from fairvolt.cluster.order_ids import with_orders_of
from fairvolt.cluster.prepare import grids_of_devices, jobs_for, with_cells, write_placed, written_tables
from fairvolt.cluster.switch_names import require_distinct_switches
from fairvolt.cluster.zone_changes import ask_to_leave, former_homes, leavers
from fairvolt.commissioning.commission import commission
from fairvolt.errors import CutShort, InputError
from fairvolt.grid.motion import limits_digest
from fairvolt.host.access import persons_access
from fairvolt.host.api_client import call
from fairvolt.host.placements import CLOSING_PATH
from fairvolt.operator.client import Client, insist
from fairvolt.operator.handover import Handover
from fairvolt.operator.keeping_keys import KeyKeeper
from fairvolt.operator.log import Json
from fairvolt.operator.request_labels import latecomers, with_those_of
from fairvolt.scenario.join import Join, read_joins, with_device
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import Regions, split
from fairvolt.scenario.write import write_scenario
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire import last_edition
from fairvolt.wire.addresses import Address, Addresses
from fairvolt.wire.cells import Cells
from fairvolt.wire.changed_limits import ChangedLimits
from fairvolt.wire.folder import (
    EDITIONS_FORMAT,
    FOLLOWING,
    ClusterFolder,
    SameTables,
    edition_id,
    plan_of_cell,
    same_tables,
)
from fairvolt.wire.moves import Moves
from fairvolt.wire.zones import zones_of
from fairvolt.workers import in_parallel

_REMOVED_SWITCHES = "removed_switches"
_PATIENCE_S = 10.0


def is_prepared(path: Path) -> bool:
    return (path / last_edition.KEPT).is_dir() or ((path / "cluster.json").is_file() and (path / "shares").is_dir())


class Edition:
    """What a folder says of its cluster, once any handover is over."""

    def __init__(self, path: Path) -> None:
        if (path / "logs").is_dir():
            raise InputError(f"{path}: is the folder of `fairvolt run`, which cannot be changed; choose another --out")
        self.folder = basis = ClusterFolder(path)
        if (path / last_edition.KEPT).is_dir():
            basis = basis.as_kept_in(path / last_edition.KEPT)
        elif not Handover(basis).is_finished():
            raise InputError(f"{path}: its hosts have yet to be changed; first see that through: `fairvolt handover`")
        if edit := basis.scenario_edit():
            raise InputError(edit)
        placed = basis.following() or basis
        self.plan, self.addresses = placed.plan(), placed.addresses()
        self.hosts = {name.strip(): host for name, host in placed.placement().items()}
        self.scenario = self._tables = load_scenario(basis.scenario_path, any_units=True)
        joins = read_joins(saved.read_bytes()) if (saved := basis.path / last_edition.INSTALLED).exists() else []
        self.joins = [replace(join, name=join.name.strip()) for join in joins]
        self._taken_in = len(self.joins)
        self.number: int = self.plan["edition"]  # the highest that was ever begun
        self.tick = 0  # the latest that a grid process has reached
        self.placed = placed

    @property
    def given_digests(self) -> dict[str, str] | None:
        """Of the user's own tables, which lack the installed devices."""
        return self.plan.get("given_digests" if self.plan["edition"] else "scenario_digests")

    @property
    def same_tables(self) -> SameTables:
        since = same_tables(self.plan)
        return since._replace(last_id=min(since.last_id, int(self._tables.devices.id[-1])))

    def ask_for_installations(self, closing: int = 0) -> bool:
        """Whether there were any more. From `closing` on, grid processes take none until they run that edition."""
        joins = []
        for index, address in enumerate(self.addresses.grids):
            answer = insist(partial(self._ask, address, closing), time.monotonic() + (_PATIENCE_S if closing else 2))
            if "joins" not in answer:
                raise (CutShort if closing else InputError)(
                    f"{self.folder.path}: holds a cluster, whose grid process {index} must say what was installed: "
                    f"{answer['reason']}. Start it and its hosts, even if it has ended, and prepare again. "
                    "For another cluster, choose another --out"
                )
            is_forked = answer.get("edition_id", "") != edition_id(self.plan, answer["edition"])
            if is_forked or answer["edition"] > self.plan["edition"] or answer["edition"] in self.plan["passed_over"]:
                raise InputError(
                    f"{self.folder.path}: the cluster runs on another copy of this folder, so prepare that one again. "
                    f"If it is this one, a `prepare` was killed at its very end: remove {last_edition.KEPT} from it"
                )
            if answer.get("may_move") or answer.get("placement", 0) > self.plan["placement"]:
                raise InputError(
                    f"{self.folder.path}: grid process {index} knows of a change of hosts that is not seen through. "
                    f"If this folder lacks {FOLLOWING}/, copy it back from that machine. Then run `fairvolt handover`. "
                    "If no machine has it any more, restart them all, and prepare again"
                )
            self.number, self.tick = max(self.number, answer["closed_until"]), max(self.tick, answer["tick"])
            joins += [Join.decode(line.encode()) for line in answer["joins"]]
        joins = sorted((join for join in joins if join.id > self._tables.devices.id[-1]), key=lambda join: join.id)
        joins = _with_trimmed_names(joins, self._tables)
        if has_more := joins != self.joins[self._taken_in :]:
            self.scenario, self.joins[self._taken_in :] = with_device(self._tables, *joins), joins
            self.hosts |= {join.name: join.host for join in joins}
        return has_more

    def with_other_limits(self, new: Scenario) -> list[str]:
        """The devices for which a controller of one edition is unsafe at an inverter of the other."""
        before, after = (
            dict(zip(each.devices.name, limits_digest(each), strict=True)) for each in (self.scenario, new)
        )
        return [name for name, digest in after.items() if before.get(name, digest) != digest]

    def _ask(self, grid: Address, closing: int) -> Json:
        access = persons_access(self.placed, self.addresses)
        return call(grid, access, CLOSING_PATH, {"until_edition": closing}, _PATIENCE_S)[1]


def _with_trimmed_names(joins: list[Join], tables: Scenario) -> list[Join]:
    """Up to 0a5b6a60 a name could begin or end with a blank, which no table holds. Records go by the id."""
    taken, trimmed = {*tables.devices.name.tolist(), *(join.name for join in joins)}, []
    for join in joins:
        name = join.name.strip() or f"device-{join.id}"
        while name != join.name and name in taken:
            name += f"-{join.id}"
        taken.add(name)
        trimmed.append(replace(join, name=name))
    return trimmed


def prepare_again(new: Scenario, earlier: Edition, addresses: Addresses) -> ClusterFolder:
    """`addresses` are the earlier ones, with any more after them, and with those that are to be drained as spare."""
    folder = earlier.folder
    added = addresses.serving.keys() - earlier.addresses.serving.keys()
    folder.keys.require_own_keys()
    if added:
        folder.operator_key()  # for their credentials
    with last_edition.claim_edition(folder.path) as claim:
        earlier.ask_for_installations()
        scenario, grid = _checked(new, earlier, addresses)
        cells = next_cells(earlier.placed.cells(), grid, addresses, added)
        _require_orders_to_hold(scenario, earlier)
        if earlier.ask_for_installations(closing=(number := earlier.number + 1)):
            scenario, grid = _checked(new, earlier, addresses)
        with claim.replacing() as draft:
            _write(ClusterFolder(draft), scenario, _digests_of(new), grid, cells, earlier, addresses, number)
            last_edition.keep(folder.path)
        if added:
            with folder.keys.locked():
                KeyKeeper(folder, folder.authority())  # it learns of rotations from other copies
        for machine in folder.machines():
            if machine.role == "host" and machine.place in added:  # one that was drained has missed rotations
                folder.keys.credential_path(machine).unlink(missing_ok=True)
        folder.make_secrets()
        last_edition.drop(folder.path)
    Handover(folder).let_other_cells_go_on()
    return folder


def _digests_of(given: Scenario) -> dict[str, str]:
    with TemporaryDirectory() as scratch:
        write_scenario(given, (folder := ClusterFolder(Path(scratch))).scenario_path)
        return folder.scenario_digests()


def _require_runnable(written: Scenario, read_back: Scenario) -> None:
    """A grid process that cannot start on an edition cannot help to prepare the next."""
    if lost := set(written.devices.name.tolist()).difference(read_back.devices.name.tolist()):
        raise InputError(f"the name {min(lost)!r} would not be read back from the new tables, so nothing is written")


def _checked(new: Scenario, earlier: Edition, addresses: Addresses) -> tuple[Scenario, Array]:
    """With the grid process of each device."""
    scenario = continued(new, earlier.scenario, earlier.joins, earlier.tick, earlier.plan.get("orders", ()))
    require_distinct_switches(
        scenario, [*earlier.scenario.line_switches.name, *earlier.plan.get(_REMOVED_SWITCHES, ())]
    )
    hosts = len(addresses.serving)
    if not 1 <= hosts <= len(scenario.devices):
        raise InputError(f"hosts: must be from 1 to {len(scenario.devices):,}, not {hosts}")
    if scenario.ticks <= earlier.tick:
        raise InputError(
            f"duration_s: counts from the cluster's first start, which was {earlier.tick // TICKS_PER_S:,} s ago. "
            "Give more than that, or inf"
        )
    grid = np.full(len(scenario.devices), -1)
    before = grids_of_devices(Regions(earlier.scenario), earlier.plan["region_grids"])
    grid[scenario.devices.id.searchsorted(earlier.scenario.devices.id)] = before
    for region in split(scenario):
        rows = scenario.devices.id.searchsorted(region.devices.id)
        if len(grids := np.setdiff1d(grid[rows], -1)) > 1:
            raise InputError(
                f"a tie, a zone or a link now joins {region.devices.name[0]!r} to another grid process's devices, "
                "and a device cannot change its grid process"
            )
        grid[rows] = grids[0] if len(grids) else np.bincount(grid[grid >= 0]).argmin()
    return scenario, grid


def _require_orders_to_hold(scenario: Scenario, earlier: Edition) -> None:
    hosts = dict(enumerate(earlier.hosts[name] for name in earlier.scenario.devices.name.tolist()))
    for name, zone in zones_of(earlier.scenario, hosts).items():
        if leavers(zone, scenario):
            asking = partial(ask_to_leave, Client(earlier.placed), zone, scenario)
            if insist(asking, time.monotonic() + _PATIENCE_S)["status"] == "retry":
                raise CutShort(
                    f"devices would leave zone {name!r}, and too few of its hosts say what orders it has. "
                    "If the cluster has ended, first prepare it with only a longer `duration_s`"
                )


def _write(
    folder: ClusterFolder,
    scenario: Scenario,
    given_digests: dict[str, str],
    grid: Array,
    cells: Cells,
    earlier: Edition,
    addresses: Addresses,
    number: int,
) -> None:
    folder.addresses_path.write_text(addresses.text(), encoding="utf-8")
    (folder.path / last_edition.INSTALLED).write_bytes(b"".join(join.for_record() + b"\n" for join in earlier.joins))
    tables = written_tables(scenario, folder)
    _require_runnable(scenario, tables.scenario)
    firsts = scenario.devices.id.searchsorted([region.devices.id[0] for region in split(scenario)])
    plan = earlier.plan | {"format": EDITIONS_FORMAT, "edition": number, "hosts": len(addresses.hosts)}
    plan = with_cells(plan, cells)
    plan |= {"region_grids": grid[firsts].tolist(), "last_id": int(scenario.devices.id[-1])}
    # Those of a `prepare` that was killed, or that ran in another copy of the folder.
    plan["passed_over"] = [*earlier.plan["passed_over"], *range(earlier.plan["edition"] + 1, number)]
    plan["edition_ids"] = earlier.plan["edition_ids"] | {str(number): secrets.token_hex(8)}
    names = set(earlier.with_other_limits(scenario))
    ids = scenario.devices.id[[name in names for name in scenario.devices.name]]
    plan["changed_limits"] = ChangedLimits(earlier.plan).with_next(number, ids)
    plan["requests"] = requests = with_those_of(
        scenario, with_those_of(earlier.scenario, earlier.plan.get("requests", ()))
    )
    plan["latecomers"] = latecomers(scenario, earlier.scenario, requests, earlier.plan.get("latecomers", {}))
    plan["orders"] = with_orders_of(earlier.scenario, earlier.plan.get("orders", ()))
    plan["former_homes"] = former_homes(scenario, earlier.scenario, earlier.plan.get("former_homes", ()))
    if removed := {*earlier.scenario.line_switches.name} - {*scenario.line_switches.name}:
        plan[_REMOVED_SWITCHES] = sorted(removed.union(earlier.plan.get(_REMOVED_SWITCHES, ())))
    present = Regions(as_present(scenario), Regions(scenario).bus_rows)
    parts = parts_of(present, plan["region_grids"], cells)
    fleets = list(in_parallel(commission, list(parts), jobs_for(scenario)))
    for fleet, rows in zip(fleets, parts.device_rows, strict=True):
        fleet.settings["enrolled"] = scenario.enrolled_at_start[rows]
    host = hosts_for_new_devices(scenario, earlier.hosts, grid)
    has_handover = (staying := sorted(addresses.serving)) != np.unique(host).tolist()
    plan["coming_placement"] = number if has_handover else plan["placement"]
    are_same = has_handover and given_digests == earlier.given_digests
    plan |= {"given_digests": given_digests, "same_tables_since": earlier.same_tables if are_same else None}
    later: Json = {"placement": number}
    if len(cells) > 1:
        moving = {cells.of_hosts[each] for each in {*staying} ^ {*host.tolist()}}
        now = [plan_of_cell(earlier.plan, cell.number)["placement"] for cell in cells]
        coming = [number if cell in moving else placement for cell, placement in enumerate(now)]
        plan |= {"cell_placements": now, "coming_cell_placements": coming}
        later["cell_placements"] = coming
    write_placed(scenario, fleets, tables, folder, plan, host, grid)
    if has_handover:
        after = placed_again(present, plan["region_grids"], cells, host, staying)
        moves = Moves(scenario.devices.id, host, after)
        following = ClusterFolder(folder.path, is_following=True)
        write_placed(scenario, fleets, tables, following, plan | later, moves.after, grid, moves)
