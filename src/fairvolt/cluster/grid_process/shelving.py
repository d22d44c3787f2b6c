"""A record is of one set of tables and hosts. When those change it moves into a subfolder, and the next one begins."""

import fcntl
import json
import math
import os
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.errors import CutShort, InputError
from fairvolt.logs import log
from fairvolt.record import layout, rolling
from fairvolt.record.read import Record
from fairvolt.record.rolling import SHELF
from fairvolt.record.writers import writing
from fairvolt.saving import read_whole, write_whole
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.selection import has_selector
from fairvolt.wire.folder import fleet_placement

_NAMES = (layout.KEPT_SUMMARY, *layout.EVIDENCE, *layout.DERIVED, *rolling.FOLDERS, layout.INFO)  # run.json last
_INHERITED = ("pause", "band", "reserve")
_UNSEALED = ".unsealed"  # until a record's last ticks are in its accounts
_PATIENCE_S = 30  # for grid processes that share the record, and hand over too
_ALONE = fcntl.LOCK_EX | fcntl.LOCK_NB
_REQUESTS = ("enroll", "retire", "capacity")


def stage_of(about: dict[str, Any]) -> tuple[int, int]:
    """Of a plan, or of a record's run.json."""
    return about.get("edition", 0), about.get("placement_number", fleet_placement({"placement": 0} | about))


def shelve_earlier(out: Path, plan: dict[str, Any]) -> None:
    """Shelves the record of an earlier stage. It goes on where a killed process has stopped."""
    until_s = time.monotonic() + _PATIENCE_S
    while (stage := stage_in(out, plan["cluster"])) not in (None, stage_of(plan)):
        with files.writing_to(out), rolling.locked(out), suppress(BlockingIOError), writing(out, _ALONE):
            if stage == stage_in(out, plan["cluster"]):
                _shelve(out, stage)
            continue
        if time.monotonic() > until_s:
            raise CutShort(f"{out}: is in use. Grid processes that share a record take up a new folder together")
        with suppress(OSError):
            os.utime(out / layout.SCENARIO)  # a knock, which asks the other writers to leave
        time.sleep(0.1)


def _shelve(out: Path, stage: tuple[int, int]) -> None:
    names = [name for name in _NAMES if (out / name).exists()]
    (shelf := _shelf_with_room(out, stage, names)).mkdir(parents=True, exist_ok=True)
    copy_list(out, shelf)
    if rolling.DETAIL in names or layout.SIGNALS in names:
        (shelf / _UNSEALED).touch()
    for name in names:
        (out / name).rename(shelf / name)
    files.sync(shelf, shelf.parent, out)


def shelve_ticks(out: Path, numbers: Sequence[int]) -> None:
    """The ticks of the numbered regions become a record of their own. It goes on where a killed process has stopped."""
    shelves = files.numbered(out / SHELF, f"before-restore-{min(numbers)}.")
    regions = Record(out).regions()
    prefixes = tuple(layout.region_prefix(regions[number]) for number in numbers)
    with rolling.locked(out):
        shelf = next(shelf for shelf in shelves if not (shelf / layout.INFO).exists())
        shutil.copytree(out / layout.SCENARIO, shelf / layout.SCENARIO, dirs_exist_ok=True)
        for name in (layout.SIGNALS, layout.DEVICES):
            (shelf / name).mkdir(exist_ok=True)
            for piece in [path for path in (out / name).iterdir() if path.name.startswith(prefixes)]:
                piece.rename(shelf / name / piece.name)
            files.sync(shelf / name, out / name)
        for path in (path for pattern in (files.LIST, layout.HOSTS, *layout.GROWING) for path in out.glob(pattern)):
            write_whole(shelf / path.relative_to(out), path.read_bytes())
        (shelf / _UNSEALED).touch()
        files.sync(*(shelf / layout.SCENARIO).rglob("*"), shelf / layout.SCENARIO, shelf, shelf.parent, out)
        write_whole(shelf / layout.INFO, (out / layout.INFO).read_bytes())


def copy_list(out: Path, target: Path) -> None:
    write_whole(target / files.LIST, read_whole(out / files.LIST) or b"")


def last_record(out: Path, cluster: str) -> Path | None:
    """This cluster's record in `out`, or else the one that it wrote last."""
    return out if stage_in(out, cluster) else next(iter(latest_shelves(out, cluster)), None)


def latest_shelves(out: Path, cluster: str) -> list[Path]:
    """The last that was written comes first. After a restore, that need not be of the highest edition."""
    shelves = [(stage, shelf) for shelf in out.glob(f"{SHELF}/*") if (stage := stage_in(shelf, cluster))]
    return [shelf for _, shelf in sorted(shelves, key=lambda each: (_written_ns(each[1]), each), reverse=True)]


def _written_ns(shelf: Path) -> int:
    return (shelf / layout.INFO).stat().st_mtime_ns


def seal_shelved(out: Path) -> None:
    """Judges the minutes that a handover or a kill has left unjudged. That is too slow to do while nobody commands."""
    from fairvolt.audit.check import check
    from fairvolt.audit.rolling.sealing import seal

    for unsealed in sorted(out.glob(f"{SHELF}/*/{_UNSEALED}")):
        try:
            with rolling.locked(unsealed):  # grid processes that share the record all come here
                if (record := Record(unsealed.parent)).rolls:
                    seal(unsealed.parent, last_tick=record.last_tick)
                elif unsealed.exists():
                    check(unsealed.parent, jobs=1, must_save=True)
                unsealed.unlink(missing_ok=True)
        except (OSError, InputError) as error:  # which must not hold up the later ones
            if unsealed.exists():
                log("audit_failed", level="error", problem=str(error))


def _shelf_with_room(out: Path, stage: tuple[int, int], names: list[str]) -> Path:
    """After a restore from backup, a stage may come again."""
    first = out / SHELF / "edition-{}.{}".format(*stage)
    shelves = chain([first], files.numbered(first.parent, f"{first.name}-", first=2))
    return next(shelf for shelf in shelves if not any((shelf / name).exists() for name in names))


def carry_events(
    out: Path, scenario: Scenario, plan: dict[str, Any], tick: int, whole: Callable[[], Scenario] | None = None
) -> None:
    """Carries over the orders and weather that were added to the last record, as far as they fit the new tables.

    A restore of an earlier edition takes time back to `tick`. What was added after that tick is left out.
    With `whole`, the scenario may be a part of the fleet. That has every zone, which is all that an order names.
    """
    whole = whole or (lambda: scenario)

    def parsed(table: dict[str, Any]) -> Event:
        return parse_event(table, whole() if has_selector(table) else scenario, 0)

    stages = {path: stage for path in out.glob(f"{SHELF}/*") if (stage := stage_in(path, plan["cluster"]))}
    shelf = max((path for path in stages if stages[path] <= stage_of(plan)), key=_written_ns, default=None)
    if not shelf:
        return
    is_restored = stages[max(stages, key=_written_ns)] > stage_of(plan)
    for name in (layout.EVENTS, layout.LIMITS):
        if (shelf / name).exists() and not (out / name).exists():
            leavers = _leavers(shelf, whole()) if plan.get("former_homes") and name == layout.EVENTS else {}
            _carry_lines(shelf / name, out, parsed, tick if tick and is_restored else math.inf, leavers)


def _leavers(shelf: Path, scenario: Scenario) -> dict[str, list[str]]:
    """By zone, the devices that it had in that record and has no longer. Zones keep their numbers."""
    leavers, now = defaultdict(list), dict(zip(scenario.devices.name, scenario.devices.zone.tolist(), strict=True))
    with suppress(InputError):  # a damaged record must not stop the next
        earlier = Record(shelf).scenario
        for name, zone in zip(earlier.devices.name, earlier.devices.zone.tolist(), strict=True):
            if now.get(name, zone) != zone:
                leavers[earlier.zones[zone]].append(name)
    return leavers


def _carry_lines(
    last: Path, out: Path, parsed: Callable[[Any], Event], until_tick: float, leavers: dict[str, list[str]]
) -> None:
    kept = []
    for line in last.read_bytes().splitlines():
        with suppress(ValueError):
            event = parsed(table := json.loads(line))
            if table.get("order") in _INHERITED and (heirs := leavers.get(table["zone"])):
                line = json.dumps(table | {"inherited_by": sorted({*heirs, *table.get("inherited_by", ())})}).encode()
            kept += [line + b"\n"] * (event.kind not in _REQUESTS and event.tick <= until_tick)
    with files.writing_to(out):
        write_whole(out / last.name, b"".join(kept))


def stage_in(folder: Path, cluster: str) -> tuple[int, int] | None:
    with suppress(OSError, ValueError, AttributeError):
        if (info := json.loads((folder / layout.INFO).read_bytes())).get("cluster") == cluster:
            return stage_of(info)
    return None
