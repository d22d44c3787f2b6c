"""A month's findings and its accounts. Neither can be worked out again, so each makes up for the loss of the other."""

from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np

from fairvolt import files
from fairvolt.audit.durability.editions import last_edition, sharing_devices
from fairvolt.audit.results.tally import Breach
from fairvolt.audit.rolling.judged import Damaged, Judged, book_in, joined, united, write_judged
from fairvolt.audit.rolling.periods import RollingRegion
from fairvolt.files import numbered
from fairvolt.grid.lasting import Memory
from fairvolt.record import layout, rolling
from fairvolt.record.accounts import Book, in_one_book, stored_accounts, write_accounts
from fairvolt.record.read import Record
from fairvolt.saving import set_aside, write_whole
from fairvolt.units import TICKS_PER_S

_THROUGH_EDITIONS = "accounts.purchases."  # in a memory: what no new table changes, and no lead-in can show


def sound_months(own: RollingRegion, saves: bool = False) -> dict[str, Judged]:
    """One that is damaged, gone or outdated is put together again, from the periods that are left and its accounts."""
    out, months = own.record.folder, {}
    for path in rolling.month_paths(out, own.prefix):
        try:
            months[path.stem] = own.read(path)
        except Damaged as error:
            if saves:
                set_aside(path, str(error))
    for month, periods in _left_out(own, months).items():
        judged = joined([*filter(None, [months.get(month)]), *periods])
        ends = [end for each in months.values() for _, end in each.spans]
        for first_tick, _ in judged.spans:
            from_tick = max([own.first_tick, *(end for end in ends if end <= first_tick)])
            judged = _with_hole(judged, from_tick, first_tick)
            ends += [end for _, end in judged.spans]
        months[month] = _with_accounts(judged, out / rolling.ACCOUNTS / month)
        if saves:
            write_judged(rolling.month_path(out, own.prefix, month), months[month])
    return months


def latest(own: RollingRegion, months: Mapping[str, Judged]) -> Judged:
    """What the next period goes on from."""
    last = max(months.values(), key=lambda each: each.findings.ticks, default=None)
    return last or Judged(own.blank, memory=_inherited(own))


def without_series(own: RollingRegion, judged: Judged) -> Judged:
    return replace(judged, findings=replace(judged.findings, series=own.blank.series))


def settle_accounts(record: Record, regions: Mapping[int, RollingRegion], month: str, sealed: Book) -> None:
    """Writes them unless they hold what is `sealed` already. No member's account shrinks without a copy being kept."""
    out = record.folder
    (folder := out / rolling.ACCOUNTS / month).mkdir(parents=True, exist_ok=True)
    with rolling.locked(folder):
        stored, books = stored_accounts(folder), []
        if stored.holds(sealed) and (folder / layout.ACCOUNTS).exists():
            return
        for number, prefix in enumerate(record.prefixes()):
            path = rolling.month_path(out, prefix, month)
            with suppress(Damaged, FileNotFoundError):  # its members' rows stay as they are
                books.append(regions[number].read(path).book if number in regions else book_in(path))
        found = in_one_book(books)
        if stored.of(found.names).exceeds(found):
            _keep_copy(folder)
        write_accounts(folder, [in_one_book([found, stored.without(found.names)])])
        files.shorten_list(folder)


def _left_out(own: RollingRegion, months: Mapping[str, Judged]) -> dict[str, list[Judged]]:
    """The sealed periods that none of these holds, by their month."""
    found = defaultdict(list)
    for piece in rolling.pieces_on(own.record.folder, own.prefix)[own.prefix]:
        if not any(each.covers(piece.first_tick) for each in months.values()):
            with suppress(Damaged, FileNotFoundError):
                period = without_series(own, own.read(piece.findings_path))
                month = period.month or rolling.month_of(piece.unix_s)
                if month not in months or months[month].findings.ticks <= piece.first_tick:
                    found[month].append(period)
    return found


def _inherited(own: RollingRegion) -> Memory:
    """From the last edition's findings, by name: it may have had other regions, and its ticks may be gone."""
    if not (own.region.has_job.any() and (record := last_edition(own.record, own.first_tick))):
        return {}
    books = []
    for number in sharing_devices(record, own.region):
        earlier = RollingRegion(record, number)
        with rolling.region_locked(record.folder, earlier.prefix, writing=False):
            last = latest(earlier, sound_months(earlier))
            for period in earlier.periods(last.findings.ticks, earlier.end_tick):
                last = earlier.judge(period, last)
        kept = {key: each for key, each in last.memory.items() if key.startswith(_THROUGH_EDITIONS)}
        books.append(Book(last.findings.devices[: min(map(len, kept.values()), default=0)], kept))
    return dict(in_one_book(books).of(own.region.devices.name).columns)


def _with_hole(judged: Judged, first_tick: int, end_tick: int) -> Judged:
    if first_tick >= end_tick:
        return judged
    detail = "the month's findings of that time were lost, and its periods had rolled out"
    judged.findings.record.add(Breach("ticks missing", first_tick / TICKS_PER_S, detail), end_tick - first_tick)
    return replace(judged, spans=united([*judged.spans, (first_tick, end_tick)]))


def _with_accounts(judged: Judged, accounts: Path) -> Judged:
    found = judged.findings
    stored = stored_accounts(accounts).of(found.devices)
    if not stored.exceeds(Book(found.devices, found.accounts)):
        return judged
    columns = {name: stored.columns.get(name, np.zeros_like(column)) for name, column in found.accounts.items()}
    return replace(judged, findings=replace(found, accounts=columns))


def _keep_copy(folder: Path) -> None:
    copy = next(path for path in numbered(folder, "earlier-") if not path.exists())
    copy.mkdir()
    for name in (layout.ACCOUNTS, layout.ACCOUNT_ARRAYS):
        with suppress(FileNotFoundError):
            write_whole(copy / name, (folder / name).read_bytes())
