"""A record's disk was lost, and its findings, accounts and events were put back from a backup."""

import json
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.cluster.grid_process.shelving import stage_in, stage_of
from fairvolt.logs import log
from fairvolt.record import layout, rolling
from fairvolt.record.accounts import DAMAGED_ARRAYS
from fairvolt.record.write import finish_record
from fairvolt.saving import write_whole
from fairvolt.scenario.model import Scenario

# The findings move last, since they are the sign that there is a backup.
_NAMES = layout.EVENTS, layout.LIMITS, rolling.ACCOUNTS, rolling.AUDIT
_IDENTITY = "cluster", "edition", "placement_number", "first_ticks"


def label_findings(out: Path) -> None:
    """So that a copy of them says which record they are of."""
    if "budget_bytes" in (info := json.loads((out / layout.INFO).read_bytes())):
        (out / rolling.AUDIT).mkdir(exist_ok=True)
        label = {key: info[key] for key in _IDENTITY if key in info}
        write_whole(out / rolling.AUDIT / layout.INFO, json.dumps(label).encode())


def shelve_backup(out: Path) -> Path | None:
    """Makes way for a new record."""
    if (out / layout.INFO).exists() or (out / rolling.DETAIL).exists() or not rolling.has_findings(out):
        return None
    shelves = files.numbered(out / rolling.SHELF, "backup-")
    shelf = next(each for each in shelves if not any((each / name).exists() for name in _held(out)))
    shelf.mkdir(parents=True, exist_ok=True)
    for name in _held(out):
        (out / name).rename(shelf / name)
    files.sync(shelf, shelf.parent, out)
    return shelf


def take_up_backup(shelf: Path, out: Path, plan: dict[str, Any], rolls: bool) -> None:
    """Moves the backup into the new record, if both are of the same tables."""
    if not rolls or stage_in(shelf / rolling.AUDIT, plan["cluster"]) != stage_of(plan):
        log("backup_shelved", level="warning", problem="it is not known to be of this edition", kept_as=str(shelf))
        return
    first_ticks = json.loads((shelf / rolling.AUDIT / layout.INFO).read_bytes()).get("first_ticks")
    finish_record(out, complete=False, first_ticks=first_ticks or dict.fromkeys(map(str, range(plan["grids"])), 0))
    for name in _held(shelf):
        (shelf / name).replace(out / name)
    shelf.rmdir()
    files.sync(out)


def sealed_end_tick(out: Path, regions: Sequence[Scenario]) -> int:
    """For a record with no ticks."""
    end_tick = 0
    for path in (path for region in regions for path in rolling.month_paths(out, layout.region_prefix(region))):
        from fairvolt.audit.rolling.judged import end_tick_in

        with suppress(*DAMAGED_ARRAYS):
            end_tick = max(end_tick, end_tick_in(path))
    return end_tick


def _held(folder: Path) -> list[str]:
    return [name for name in _NAMES if (folder / name).exists()]
