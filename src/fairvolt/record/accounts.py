"""accounts.csv: what a run cost each member, as the audit counted it over every tick."""

import csv
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np

from fairvolt import files
from fairvolt.errors import InputError
from fairvolt.record import layout
from fairvolt.units import Array

# A spreadsheet would run such a name as a formula, so it is written with one more apostrophe in front.
_FORMULA = re.compile(r"'*\s*[=+\-@]")


def as_text(name: str) -> str:
    return f"'{name}" if _FORMULA.match(name) else name


def write_accounts(folder: Path, regions: Sequence[tuple[Array, Mapping[str, Array]]]) -> None:
    """For each region, its devices' names and their figures by column."""
    with (
        files.replacing_file(folder / layout.ACCOUNTS, "accounts", set_aside=True) as draft,
        draft.open("w", encoding="utf-8-sig", newline="") as file,
    ):
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["device", *regions[0][1]])
        for names, columns in regions:
            texts = [as_text(name) for name in names]
            figures = (
                np.round(column.astype(float), 6) + 0 if column.dtype.kind == "f" else column
                for column in columns.values()
            )
            writer.writerows(zip(texts, *(column.tolist() for column in figures), strict=True))


def read_accounts(folder: Path, names: Array) -> dict[str, Array]:
    """Each column's figures, for these devices."""
    path = folder / layout.ACCOUNTS
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            header, *rows = csv.reader(file)
        figures = {row[0].removeprefix("'") if _FORMULA.match(row[0]) else row[0]: row[1:] for row in rows}
        table = np.array([figures[name] for name in names], float).reshape(len(names), len(header) - 1)
    except FileNotFoundError:
        raise InputError(f"{path} is missing; `fairvolt check` writes it for a full record") from None
    except (OSError, ValueError, LookupError, csv.Error) as error:
        raise InputError(f"{path}: is not as fairvolt wrote it ({error}); `fairvolt check` writes it anew") from error
    return dict(zip(header[1:], table.T, strict=True))
