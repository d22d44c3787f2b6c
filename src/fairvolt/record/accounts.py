"""What a run cost each customer, as the audit counted it over every tick.

The CSV is for people, whose spreadsheets may save it in any form. fairvolt reads only the arrays.
"""

import csv
import json
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fairvolt import files
from fairvolt.array_files import open_arrays
from fairvolt.errors import InputError
from fairvolt.record import layout
from fairvolt.units import Array

DAMAGED_ARRAYS = (ValueError, LookupError, TypeError)

# A spreadsheet would run such a name as a formula, so it is written with one more apostrophe in front.
_FORMULA = re.compile(r"'*\s*[=+\-@]")
_GROWING = ("sun_kwh", "kvarh", "battery_kwh", "out_of_band_s")
_ROUNDING = 2e-6


class Book(NamedTuple):
    """Accounts go by a device's name: its row may be another's after a restore from backup."""

    names: Array
    columns: Mapping[str, Array]

    def of(self, names: Array) -> "Book":
        """With 0 for those that it does not have."""
        row = {name: row for row, name in enumerate(self.names.tolist())}
        rows = np.array([row.get(name, -1) for name in names.tolist()], int)
        return Book(names, {name: np.pad(column, (0, 1))[rows] for name, column in self.columns.items()})

    def without(self, names: Array) -> "Book":
        taken = set(names.tolist())
        return self.of(np.array([name for name in self.names.tolist() if name not in taken], object))

    def holds(self, other: "Book") -> bool:
        own = self.of(other.names).columns
        return not len(other.without(self.names).names) and all(
            name in own and np.allclose(own[name], column, 0, _ROUNDING) for name, column in other.columns.items()
        )

    def exceeds(self, other: "Book") -> bool:
        """Whether it covers time that the other, with the same names, does not."""
        shared = self.columns.keys() & other.columns.keys() & set(_GROWING)
        return any((self.columns[name] > other.columns[name] + _ROUNDING).any() for name in shared)


def in_one_book(books: Sequence[Book]) -> Book:
    """The figures of a name that is in several add up."""
    names = dict.fromkeys(name for book in books for name in book.names.tolist())
    row, columns = {name: row for row, name in enumerate(names)}, dict[str, Array]()
    for book in books:
        rows = np.array([row[name] for name in book.names.tolist()], int)
        for name, column in book.columns.items():
            np.add.at(columns.setdefault(name, np.zeros(len(row), column.dtype)), rows, column)
    return Book(np.array(list(names), object), columns)


def as_text(name: str) -> str:
    return f"'{name}" if _FORMULA.match(name) else name


def write_accounts(folder: Path, regions: Sequence[tuple[Array, Mapping[str, Array]]]) -> None:
    """For each region, its devices' names and their figures by column."""
    names = np.concatenate([names for names, _ in regions]).tolist()
    columns: dict[str, Any] = {name: np.concatenate([own[name] for _, own in regions]) for name in regions[0][1]}
    columns = {name: a.astype(float).round(6) + 0 if a.dtype.kind == "f" else a for name, a in columns.items()}
    with (
        files.replacing_file(folder / layout.ACCOUNTS, "accounts", set_aside=True) as draft,
        draft.open("w", encoding="utf-8-sig", newline="") as file,
    ):
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["device", *columns])
        writer.writerows(zip(map(as_text, names), *(column.tolist() for column in columns.values()), strict=True))
    # Last, so that they vouch for the CSV.
    with files.replacing_file(folder / layout.ACCOUNT_ARRAYS, "accounts", True) as draft, draft.open("wb") as arrays:
        np.savez_compressed(arrays, device=json.dumps(names).encode(), **columns)


def stored_accounts(folder: Path) -> Book:
    """An empty one if they are missing or damaged."""
    try:
        with open_arrays((folder / layout.ACCOUNT_ARRAYS).read_bytes()) as arrays:
            names = np.array(json.loads(arrays["device"].item()), object)
            return Book(names, {name: arrays[name] for name in arrays if name != "device"})
    except (FileNotFoundError, *DAMAGED_ARRAYS):
        return in_one_book([])


def read_accounts(folder: Path, names: Array) -> dict[str, Array]:
    """Each column's figures, for these devices."""
    with suppress(OSError):
        if (stored := stored_accounts(folder)).columns and set(names) <= set(stored.names):
            return dict(stored.of(np.asarray(names)).columns)
    path = folder / layout.ACCOUNT_ARRAYS
    raise InputError(f"{path}: is missing or damaged; `fairvolt check` writes it for a full record")
