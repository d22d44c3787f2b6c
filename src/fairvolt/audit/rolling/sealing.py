"""Moves a record that rolls on: judges each period for good, thins it, and adds it to its month.

A period counts once its findings are written. If a process is killed then, the next one writes its month and accounts.
"""

from collections.abc import Iterable
from functools import partial
from pathlib import Path

from fairvolt.audit.rolling.judged import Judged, joined, write_judged
from fairvolt.audit.rolling.months import latest, settle_accounts, sound_months, without_series
from fairvolt.audit.rolling.periods import Period, RollingRegion
from fairvolt.logs import log
from fairvolt.record import rolling
from fairvolt.record.accounts import Book, in_one_book
from fairvolt.record.read import Record
from fairvolt.record.rolling_write import LightRecorder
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
    sealed = list(in_parallel(partial(_seal_locked, last_tick, warns), largest_first, jobs))
    for month in sorted(set[str]().union(*sealed)):
        settle_accounts(regions, month, in_one_book([books[month] for books in sealed if month in books]))


def _seal_locked(last_tick: int | None, warns: bool, own: RollingRegion) -> dict[str, Book]:
    with rolling.region_locked(own.record.folder, own.prefix, writing=True):
        return {month: judged.book for month, judged in _seal_region(own, last_tick, warns).items()}


def _seal_region(own: RollingRegion, last_tick: int | None, warns: bool) -> dict[str, Judged]:
    out, months = own.record.folder, sound_months(own, saves=True)
    before = latest(own, months)
    until_tick = own.end_tick - rolling.GRACE_TICKS
    until_tick = until_tick - until_tick % rolling.PERIOD_TICKS if last_tick is None else last_tick
    for period in own.periods(before.findings.ticks, until_tick):
        piece = rolling.Piece(period.first_tick, period.end_tick, period.unix_s, own.prefix, out)
        light = LightRecorder(piece, own.region)
        before = own.judge(period, before, light)
        light.close()
        if warns:
            _warn(period, before)
        write_judged(piece.findings_path, before)
        months[period.month] = joined([*filter(None, [months.get(period.month)]), without_series(own, before)])
        write_judged(rolling.month_path(out, own.prefix, period.month), months[period.month])
        _retire_detail(own, before)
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
