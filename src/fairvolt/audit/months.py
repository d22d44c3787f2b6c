"""A month's findings and its accounts. Neither can be worked out again, so each makes up for the loss of the other."""

import itertools
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np

from fairvolt import files
from fairvolt.audit.judged import Damaged, Judged, joined, write_judged
from fairvolt.audit.periods import RollingRegion
from fairvolt.audit.tally import Breach
from fairvolt.record import layout, rolling
from fairvolt.record.accounts import Book, in_one_book, stored_accounts, write_accounts
from fairvolt.saving import set_aside, write_whole
from fairvolt.units import TICKS_PER_S


def sound_months(own: RollingRegion) -> dict[str, Judged]:
    """One that is damaged or gone is put together again, from the periods that are left and from its accounts."""
    out, months = own.record.folder, {}
    for path in rolling.month_paths(out, own.prefix):
        try:
            months[path.stem] = own.read(path)
        except Damaged as error:
            set_aside(path, str(error))
    pieces = rolling.pieces_on(out, own.prefix)[own.prefix]
    for month in sorted({rolling.month_of(piece.unix_s) for piece in pieces} - months.keys()):
        periods = []
        for piece in (piece for piece in pieces if rolling.month_of(piece.unix_s) == month):
            with suppress(Damaged, FileNotFoundError):
                periods.append(without_series(own, own.read(piece.findings_path)))
        if periods:
            first_tick = max([own.first_tick, *(each.findings.ticks for name, each in months.items() if name < month)])
            months[month] = _made_whole(joined(periods), first_tick, out / rolling.ACCOUNTS / month)
            write_judged(rolling.month_path(out, own.prefix, month), months[month])
    return months


def without_series(own: RollingRegion, judged: Judged) -> Judged:
    return replace(judged, findings=replace(judged.findings, series=own.blank.series))


def settle_accounts(regions: Sequence[RollingRegion], month: str, sealed: Book) -> None:
    """Writes them unless they hold what is `sealed` already. No member's account shrinks without a copy being kept."""
    out = regions[0].record.folder
    (folder := out / rolling.ACCOUNTS / month).mkdir(parents=True, exist_ok=True)
    with rolling.locked(folder):
        stored, books = stored_accounts(folder), []
        if stored.holds(sealed) and (folder / layout.ACCOUNTS).exists():
            return
        for own in regions:
            with suppress(Damaged, FileNotFoundError):  # its members' rows stay as they are
                books.append(own.read(rolling.month_path(out, own.prefix, month)).book)
        found = in_one_book(books)
        if stored.of(found.names).exceeds(found):
            _keep_copy(folder)
        write_accounts(folder, [in_one_book([found, stored.without(found.names)])])
        files.shorten_list(folder)


def _made_whole(judged: Judged, first_tick: int, accounts: Path) -> Judged:
    found = judged.findings
    if (lost_ticks := found.ticks - first_tick - judged.audited_ticks - found.record.counts["ticks missing"]) > 0:
        detail = "the month's findings were damaged, and its earlier periods had rolled out"
        found.record.add(Breach("ticks missing", first_tick / TICKS_PER_S, detail), lost_ticks)
    stored = stored_accounts(accounts).of(found.devices)
    if not stored.exceeds(Book(found.devices, found.accounts)):
        return judged
    columns = {name: stored.columns.get(name, np.zeros_like(column)) for name, column in found.accounts.items()}
    return replace(judged, findings=replace(found, accounts=columns))


def _keep_copy(folder: Path) -> None:
    copy = next(path for number in itertools.count(1) if not (path := folder / f"earlier-{number}").exists())
    copy.mkdir()
    for name in (layout.ACCOUNTS, layout.ACCOUNT_ARRAYS):
        with suppress(FileNotFoundError):
            write_whole(copy / name, (folder / name).read_bytes())
