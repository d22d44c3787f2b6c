"""One record that several grid processes, and several starts of each, write together."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.cluster.grid_process.record_backup import label_findings, sealed_end_tick, shelve_backup, take_up_backup
from fairvolt.cluster.grid_process.shelving import (
    carry_events,
    copy_list,
    last_record,
    latest_shelves,
    shelve_earlier,
    writing,
)
from fairvolt.cluster.grid_process.whole_fleet import WholeFleet
from fairvolt.errors import InputError
from fairvolt.files import Lock, shorten_list
from fairvolt.record import layout, rolling
from fairvolt.record.budget import budget_bytes
from fairvolt.record.read import Record
from fairvolt.record.starts import with_start
from fairvolt.record.write import Copies, finish_record, start_record
from fairvolt.saving import append_synced, write_whole
from fairvolt.scenario.join import Join, read_joins
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import Regions
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.wire.folder import fleet_placement

_MOST_NOTES = 20
_LEDGER_IN_A_RECORD = "own-joins.jsonl"
_EARLIER_JOINS = "earlier_joins"  # in run.json: the ids that a release without ledgers has installed


def ledger_path(data: Path, out: Path) -> Path:
    """Where a grid process keeps its installations. In a record's folder, the record's copy has the usual name."""
    apart = data / _LEDGER_IN_A_RECORD
    is_record = data.resolve() == out.resolve() or (data / layout.INFO).exists()
    return apart if is_record or apart.exists() else data / layout.JOINS


def run_info(plan: dict[str, Any], budget_bytes: int | None = None) -> dict[str, Any]:
    """What run.json says of the cluster. An earlier version's plan has no `radio`."""
    keys = "control", "radio", "hosts", "grids", "region_grids", "cluster"
    about: dict[str, Any] = {key: plan[key] for key in keys if key in plan}
    if plan.get("edition"):
        about |= {"edition": plan["edition"], "placement_number": fleet_placement(plan)}
    if budget_bytes:
        about |= {"budget_bytes": budget_bytes}
    return about | {_EARLIER_JOINS: []}


def open_record(
    out: Path,
    scenario: Scenario,
    plan: dict[str, Any],
    host: Array,
    budget_bytes: int | None = None,
    tick: int = 0,
    copies: Callable[[], Copies | None] = lambda: None,
    whole: Callable[[], WholeFleet] | None = None,
) -> ExitStack:
    """Start the record, unless a process of this cluster has. Hold the result while writing.

    With `whole`, which is slow, the scenario and its hosts may be those of a part of the fleet.
    """
    fleet = cache(whole or (lambda: WholeFleet(Regions(scenario), host)))
    shelve_earlier(out, plan)
    with _locked(out), ExitStack() as held:
        held.enter_context(_begun(out, scenario, plan, budget_bytes, copies, fleet))
        held.enter_context(writing(out))
        carry_events(out, scenario, plan, tick, lambda: fleet().regions.scenario)
        return held.pop_all()


def asked_budget(
    out: Path,
    cluster: str,
    scenario: Scenario,
    kind: str | None,
    gigabytes: float | None,
    sizes: Mapping[str, int] | None = None,
) -> int | None:
    """Without options, a new edition's record is as the last one was, if that budget can hold it."""
    asked_bytes = budget_bytes(scenario, kind, gigabytes, sizes)
    if gigabytes is None and kind != "full" and (last := last_record(out, cluster)):
        with suppress(InputError, KeyError):
            return budget_bytes(scenario, kind, Record(last).info["budget_bytes"] / 1e9, sizes)
    return asked_bytes


def _begun(
    out: Path,
    scenario: Scenario,
    plan: dict[str, Any],
    budget_bytes: int | None,
    copies: Callable[[], Copies | None],
    fleet: Callable[[], WholeFleet],
) -> Lock:
    with suppress(InputError):
        if Record(out).info.get("cluster") == plan["cluster"]:
            return Lock(out)
    if _has_changes_of_an_unfinished_run(out):
        raise InputError(
            f"{out}: holds the unfinished run of another cluster, whose devices were changed or installed. "
            "To keep that, start every process with the folder and --data that it last had. "
            "To begin again from the tables, remove this record, or choose another --out"
        )
    kind = "light" if budget_bytes else "full"
    info = run_info(plan, budget_bytes)
    if last_record(out, plan["cluster"]) and not (out / layout.INFO).exists():
        copy_list(out, out)  # readers of the last record are left with their lock on the old one
        info["first_ticks"] = {}
    copied = copies()
    scenario, host = (scenario, None) if copied else (fleet().regions.scenario, fleet().host)
    backup = shelve_backup(out)
    lock = start_record(out, scenario, kind, host, copied, mode="run", **info)
    if backup:
        take_up_backup(backup, out, plan, bool(budget_bytes))
    return lock


def note_running(out: Path, index: int, is_running: bool, **more: Any) -> None:
    """Only for a record that rolls. A record that ends with a noted stop lacks nothing, but one that just ends does."""
    with _locked(out):
        others = set(Record(out).info.get("stopped_grids", ())) - {index}
        finish_record(out, complete=False, stopped_grids=sorted(others if is_running else {*others, index}), **more)
        shorten_list(out)


def _has_changes_of_an_unfinished_run(out: Path) -> bool:
    """Only if that cluster could go on. A cluster that `fairvolt run` has launched cannot."""
    with suppress(InputError):
        record = Record(out)
        if "cluster" in record.info and "ticks" not in record.info and not (out / layout.CLUSTER / "logs").exists():
            return bool(recorded_joins(out)) or any(
                block.version.any()
                for region in record.regions()
                for block in record.blocks(region, only_ticks=np.array([record.end_tick(region) - 1]))
            )
    return False


def recorded_end_tick(out: Path, regions: Sequence[Scenario]) -> int:
    """How far earlier starts of this process have come."""
    with suppress(InputError):  # the hosts know it too
        return max(map(Record(out).end_tick, regions)) or sealed_end_tick(out, regions)
    return 0


def shelved_end_tick(out: Path, cluster: str) -> int:
    """How far the last edition or placement that has any ticks has come."""
    for shelf in latest_shelves(out, cluster):
        with suppress(InputError):  # the hosts know it too
            if end_tick := max(map((record := Record(shelf)).end_tick, record.regions())):
                return end_tick
    return 0


def recorded_joins(out: Path) -> list[Join]:
    path = out / layout.JOINS
    return read_joins(path.read_bytes()) if path.exists() else []


def earlier_joins(out: Path, cluster: str, is_expected: bool) -> list[Join]:
    """The installations of which this record may be the only copy. A later one may never have been acknowledged.

    A record that has lost its run.json is taken for this cluster's only if one `is_expected`.
    """
    info = {"cluster": cluster} if is_expected else {}
    with suppress(InputError):
        info = Record(out).info
    with suppress(InputError, OSError):  # the hosts may have them
        joins = recorded_joins(out) if info.get("cluster") == cluster else []
        return [join for join in joins if join.id in info.get(_EARLIER_JOINS, [join.id])]
    return []


def note_joins(out: Path, joins: Sequence[Join]) -> None:
    """The record's list is only a copy. Each process puts its own installations there at each start."""
    with _locked(out):
        known: list[Join] = []
        with suppress(InputError):
            known = recorded_joins(out)
        if _EARLIER_JOINS not in (info := Record(out).info):
            finish_record(out, complete=info["complete"], **{_EARLIER_JOINS: [join.id for join in known]})
        by_id = {join.id: join.for_record() + b"\n" for join in (*known, *joins)}
        write_whole(out / layout.JOINS, b"".join(by_id.values()))


def note_more_joins(out: Path, joins: Sequence[Join]) -> None:
    """After `note_joins`, at a cost that does not grow with the list."""
    with _locked(out):
        append_synced(out / layout.JOINS, b"".join(join.for_record() + b"\n" for join in joins))


def note_writer(out: Path, index: int) -> None:
    """A process that dies before its first piece could be taken for one that writes elsewhere.

    So it is listed first.
    """
    with _locked(out):
        if (info := Record(out).info)["grids"] > 1 and index not in info.get("ended_grids", ()):
            finish_record(out, complete=False, written_by_grids=sorted({index, *info.get("written_by_grids", ())}))


def has_other_writers(out: Path, index: int) -> bool:
    """Also true if that cannot be told."""
    with suppress(OSError, InputError):
        return Record(out).info.get("written_by_grids") != [index]
    return True


def note_restart(out: Path, index: int, tick: int) -> None:
    with _locked(out):
        first_ticks = (info := Record(out).info).get("first_ticks", {})
        if ("edition" in info or "first_ticks" in info) and str(index) not in first_ticks:
            finish_record(out, complete=False, first_ticks=first_ticks | {str(index): tick})
        if tick:
            notes = [*info["notes"], f"Grid process {index} started again at {tick / TICKS_PER_S:g} s."]
            finish_record(
                out, complete=False, grid_restarted=True, notes=notes[-_MOST_NOTES:], **with_start(info, index, tick)
            )
        label_findings(out)


def close_record(out: Path, index: int, ticks: int, wall_s: float) -> None:
    """A record is not complete if a restart may have left a hole, or if another grid process has yet to end it."""
    with _locked(out):
        info = Record(out).info
        ended = {index, *info.get("ended_grids", ())}
        complete = "grid_restarted" not in info and ended.issuperset(info.get("written_by_grids", ()))
        others = {"ended_grids": sorted(ended)} if info["grids"] > 1 else {}
        finish_record(out, ticks=ticks, wall_s=round(wall_s, 3), complete=complete, **others)


@contextmanager
def _locked(folder: Path) -> Iterator[None]:
    try:
        folder.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot write a record in {folder}: {error.strerror}") from error
    with rolling.locked(folder):
        yield
