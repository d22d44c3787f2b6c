"""Moves a record that rolls on: judges each period for good, thins it, and adds it to its month.

The month's file is written last, and whole. A process that is killed before that has changed nothing that counts.
"""

from collections.abc import Iterable
from dataclasses import replace
from functools import partial
from pathlib import Path

from fairvolt import files
from fairvolt.audit.judged import Damaged, Judged, joined, write_judged
from fairvolt.audit.periods import Period, RollingRegion
from fairvolt.logs import log
from fairvolt.record import rolling
from fairvolt.record.accounts import write_accounts
from fairvolt.record.read import Record
from fairvolt.record.rolling_write import LightRecorder
from fairvolt.saving import set_aside
from fairvolt.units import TICKS_PER_S
from fairvolt.workers import in_parallel

_KEPT_AFTER_TICKS = 30 * TICKS_PER_S


def seal(
    folder: Path,
    numbers: Iterable[int] | None = None,
    last_tick: int | None = None,
    warns: bool = True,
    jobs: int | None = 1,
) -> None:
    """The periods of these regions, or of all, that are over. With `last_tick`, the run has stopped there."""
    record = Record(folder)
    regions = [RollingRegion(record, number) for number in range(len(record.regions()))]
    chosen = regions if numbers is None else [regions[number] for number in numbers]
    largest_first = sorted(chosen, key=lambda own: -len(own.region.devices))
    for month in set[str]().union(*in_parallel(partial(_seal_locked, last_tick, warns), largest_first, jobs)):
        _write_accounts(folder, regions, month)


def _seal_locked(last_tick: int | None, warns: bool, own: RollingRegion) -> set[str]:
    with rolling.region_locked(own.record.folder, own.prefix, writing=True):
        return _seal_region(own, last_tick, warns)


def _seal_region(own: RollingRegion, last_tick: int | None, warns: bool) -> set[str]:
    out, months, changed = own.record.folder, _months(own), set()
    before = max(months.values(), key=lambda each: each.findings.ticks, default=Judged(own.blank))
    until_tick = own.end_tick - rolling.GRACE_TICKS
    until_tick = until_tick - until_tick % rolling.PERIOD_TICKS if last_tick is None else last_tick
    for period in own.periods(before.findings.ticks, until_tick):
        piece = rolling.Piece(period.first_tick, period.end_tick, period.unix_s, own.prefix, out)
        light = LightRecorder(piece, own.region)
        before = own.judge(period, before, light)
        light.close()
        write_judged(piece.findings_path, before)
        brief = replace(before, findings=replace(before.findings, series=own.blank.series))
        months[period.month] = joined([*filter(None, [months.get(period.month)]), brief])
        write_judged(rolling.month_path(out, own.prefix, period.month), months[period.month])
        changed.add(period.month)
        if warns:
            _warn(period, before)
        _retire_detail(own, before)
    return changed


def _months(own: RollingRegion) -> dict[str, Judged]:
    """The time of one that is damaged then counts as missing from the record."""
    months = {}
    for path in rolling.month_paths(own.record.folder, own.prefix):
        try:
            months[path.stem] = own.read(path)
        except Damaged as error:
            set_aside(path, str(error))
    return months


def _retire_detail(own: RollingRegion, judged: Judged) -> None:
    needed = rolling.lead_in(own.detail, judged.findings.ticks)
    while own.detail[0] != needed[0]:
        piece = own.detail.pop(0)
        around = range(piece.first_tick - _KEPT_AFTER_TICKS, piece.end_tick + rolling.LEAD_IN_TICKS)
        if any(tick in around for tick in judged.breach_ticks):
            piece.move_to(own.record.folder / rolling.BREACHES)
        else:
            piece.remove()


def _warn(period: Period, judged: Judged) -> None:
    for name, tally in judged.findings.promises.items():
        if tally.counts:
            zones = sorted({breach.zone for breach in tally.breaches})
            span = {"from_s": period.first_tick / TICKS_PER_S, "to_s": period.end_tick / TICKS_PER_S}
            log("promise_broken", level="warning", promise=name, rules=dict(tally.counts), zones=zones, **span)


def _write_accounts(out: Path, regions: list[RollingRegion], month: str) -> None:
    (folder := out / rolling.ACCOUNTS / month).mkdir(parents=True, exist_ok=True)
    with rolling.locked(folder):
        paths = [(own, rolling.month_path(out, own.prefix, month)) for own in regions]
        found = [own.read(path).findings for own, path in paths if path.exists()]
        write_accounts(folder, [(each.devices, each.accounts) for each in found])
        files.shorten_list(folder)
