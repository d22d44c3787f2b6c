"""Moves a record that rolls on: judges each period for good, thins it, and adds it to its month.

A period counts once its findings are written. If a process is killed then, the next one writes its month and accounts.
"""

import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

from fairvolt.audit.rolling.judged import Judged, joined, write_judged
from fairvolt.audit.rolling.months import latest, settle_accounts, sound_months, without_series
from fairvolt.audit.rolling.periods import Period, RollingRegion
from fairvolt.errors import CutShort, InputError
from fairvolt.grid.block import Block
from fairvolt.logs import log
from fairvolt.record import rolling
from fairvolt.record.accounts import Book, in_one_book
from fairvolt.record.part import Tables, record_in
from fairvolt.record.read import Record, Unreadable
from fairvolt.record.rolling_write import LightRecorder
from fairvolt.record.writers import listen_for_a_knock, writing
from fairvolt.units import TICKS_PER_S
from fairvolt.workers import in_parallel

_KEPT_AFTER_TICKS = 30 * TICKS_PER_S


def seal(
    folder: Path,
    numbers: Iterable[int] | None = None,
    last_tick: int | None = None,
    warns: bool = True,
    jobs: int | None = 1,
    is_in_the_way: Callable[[], bool] = bool,
    tables: Tables | None = None,
) -> None:
    """The periods of these regions, or of all, that are over. With `last_tick`, the run has stopped there.

    With a grid process's own `tables`, it does not read the whole fleet's.
    """
    record = record_in(folder, tables)
    regions = {number: RollingRegion(record, number) for number in record.region_numbers()}
    chosen = regions.values() if numbers is None else [regions[number] for number in numbers]
    largest_first = sorted(chosen, key=lambda own: -len(own.region.devices))
    sealed = list(in_parallel(partial(_seal_locked, last_tick, warns, is_in_the_way), largest_first, jobs))
    for month in sorted(set[str]().union(*sealed)):
        settle_accounts(record, regions, month, in_one_book([books[month] for books in sealed if month in books]))


def seal_stopped(record: Record, jobs: int | None) -> None:
    """At SIGTERM a grid process has only seconds for its last minutes, and at SIGKILL none. It may never come back."""

    def has_stopped(grid: int, prefix: str) -> bool:
        ends_s = [piece.unix_s_at(piece.end_tick) for piece in record.detail.get(prefix, ())]
        is_silent = record.opened_unix_s - max(ends_s, default=math.inf) > rolling.MOST_BEHIND_S
        return is_silent or grid in record.info.get("stopped_grids", ())

    regions = enumerate(zip(record.info["region_grids"], record.prefixes(), strict=True))
    if numbers := [number for number, region in regions if has_stopped(*region)]:
        # A read-only record still gets its verdict.
        with suppress(OSError, InputError, _Knocked), writing(record.folder):
            record.require_in_place()
            seal(record.folder, numbers, record.last_tick, False, jobs, listen_for_a_knock(record.folder))


class _Knocked(CutShort):
    """A start waits to shelve this record, and then seals it."""


def _seal_locked(
    last_tick: int | None, warns: bool, is_in_the_way: Callable[[], bool], own: RollingRegion
) -> dict[str, Book]:
    with rolling.region_locked(own.record.folder, own.prefix, writing=True):
        try:
            months = _seal_region(own, last_tick, warns, is_in_the_way)
        except Unreadable as error:
            if error.bad_piece:
                error.bad_piece.note_failed_read()
            raise
        return {month: judged.book for month, judged in months.items()}


def _seal_region(
    own: RollingRegion, last_tick: int | None, warns: bool, is_in_the_way: Callable[[], bool]
) -> dict[str, Judged]:
    def thin(block: Block) -> None:
        if is_in_the_way():
            light.abandon()
            raise _Knocked
        light(block)

    out, months = own.record.folder, sound_months(own, saves=True)
    before = latest(own, months)
    until_tick = own.end_tick - rolling.GRACE_TICKS
    until_tick = until_tick - until_tick % rolling.PERIOD_TICKS if last_tick is None else last_tick
    for period in own.periods(before.findings.ticks, until_tick):
        piece = rolling.Piece(period.first_tick, period.end_tick, period.unix_s, own.prefix, out)
        light = LightRecorder(piece, own.region)
        before = own.judge(period, before, thin)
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
