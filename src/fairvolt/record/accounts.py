"""What a run cost each customer, as the audit counted it over every tick.

The CSV is for people, whose spreadsheets may save it in any form. fairvolt reads only the arrays.
"""

import csv
import json
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any
from zipfile import BadZipFile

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
    names = np.concatenate([names for names, _ in regions]).tolist()
    columns: dict[str, Any] = {name: np.concatenate([own[name] for _, own in regions]) for name in regions[0][1]}
    columns = {name: a.astype(float).round(6) + 0 if a.dtype.kind == "f" else a for name, a in columns.items()}
    with files.replacing_file(folder / layout.ACCOUNT_ARRAYS, "accounts", True) as draft, draft.open("wb") as arrays:
        np.savez_compressed(arrays, device=json.dumps(names).encode(), **columns)
    with (
        files.replacing_file(folder / layout.ACCOUNTS, "accounts", set_aside=True) as draft,
        draft.open("w", encoding="utf-8-sig", newline="") as file,
    ):
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["device", *columns])
        writer.writerows(zip(map(as_text, names), *(column.tolist() for column in columns.values()), strict=True))


def read_accounts(folder: Path, names: Array) -> dict[str, Array]:
    """Each column's figures, for these devices."""
    path = folder / layout.ACCOUNT_ARRAYS
    try:
        with np.load(path) as arrays:
            row = {name: row for row, name in enumerate(json.loads(arrays["device"].item()))}
            rows = [row[name] for name in names]
            return {name: arrays[name][rows] for name in arrays if name != "device"}
    except (OSError, ValueError, LookupError, EOFError, BadZipFile) as error:
        raise InputError(f"{path}: is missing or damaged; `fairvolt check` writes it for a full record") from error
