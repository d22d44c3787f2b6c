"""From a CSV file as a spreadsheet or a person saved it to columns of trimmed text."""

import csv
import difflib
import io
import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from fairvolt.errors import InputError
from fairvolt.scenario.limits import MAX_COLUMNS, MAX_CSV_BYTES
from fairvolt.scenario.problems import Problems, quoted, read_text
from fairvolt.units import Array

_DELIMITERS = ",;\t|"
_TOTALS = re.compile(r"(?=.*\|(\||$))\|*(grand )?(totals?|sum):?(\|[-+0-9.,]*)+", re.IGNORECASE)  # cells joined by |
_WITH_UNIT = re.compile(r"(.+?)_?[(\[](.{1,12})[)\]]")
_USUAL_EXTRA = "customer"  # as in `Customer (name)`
_LONG_NAME = 7
_HEADER_WITHIN_ROWS = 30
_HEADER_WITHIN_CHARACTERS = _LONGEST_LINE = 100_000


@dataclass(frozen=True)
class Cells:
    columns: dict[str, pa.StringArray]
    rows: Array  # each row's number as a spreadsheet shows it
    delimiter: str
    ignored: list[str]  # the names in the header that were not asked for


@dataclass(frozen=True)
class _Header:
    names: list[str]
    delimiter: str
    row: int
    end: int  # the place in the text where the data begins


def to_numpy(numbers: pa.Array) -> Array:
    """Arrow's own `to_numpy` imports pandas, which takes longer than reading Harrowmere."""
    return np.from_dlpack(numbers).copy() if len(numbers) else np.empty(0, int)


def read_cells(
    path: Path, required: Sequence[str], optional: Sequence[str], max_rows: int, others: Sequence[str] = ()
) -> Cells:
    """The named columns that the file has, without the rows that are empty in all of them."""
    text = read_text(path, MAX_CSV_BYTES)
    too_long = InputError(f"{path}: more than the limit of {max_rows:,} rows")
    if text.count("\n") > max_rows + _HEADER_WITHIN_ROWS:
        raise too_long
    _refuse_long_lines(path, text)
    header = _find_header(text, {*required, *optional, *others})
    _check_header(path, header, required, [*optional, *(name for name in others if name in header.names)])
    body = text[header.end :].rstrip("\n") + "\n"
    wanted = [name for name in header.names if name in (*required, *optional, *others)]
    table = None
    if ' "' not in body:
        with suppress(pa.ArrowInvalid):
            table = _parse(body, header, wanted)
    if table is None or len(table) != body.count("\n"):
        table = _parse(_evened_out(path, body, header), header, wanted)
    columns = {name: pc.utf8_trim_whitespace(table[name].combine_chunks()) for name in wanted}
    filled = np.flatnonzero(sum(to_numpy(pc.binary_length(column)) for column in columns.values()))
    if len(filled) > max_rows:
        raise too_long
    if len(filled) < len(table):
        kept = pa.Array.from_buffers(pa.int64(), len(filled), [None, pa.py_buffer(filled)])
        columns = {name: column.take(kept) for name, column in columns.items()}
    rows = filled + header.row + 1
    if len(rows) and _TOTALS.fullmatch("|".join(column[-1].as_py() for column in columns.values())):
        raise InputError(f"{path}, row {rows[-1]}: looks like a row of totals; delete it")
    return Cells(columns, rows, header.delimiter, [name for name in header.names if name and name not in wanted])


def column_name(cell: str) -> str:
    return re.sub(r"[\s_-]*/[\s_-]*(?=time$)|[\s_-]+", "_", cell.strip().lower())


def column_names(path: Path, known: set[str]) -> list[str]:
    """Those of the header, as `read_cells` spells them. Empty if no row near the top has a known name."""
    return [name for name in _find_header(read_text(path, MAX_CSV_BYTES), known).names if name]


def _refuse_long_lines(path: Path, text: str) -> None:
    start = 0
    while len(text) - start > _LONGEST_LINE:
        if (end := text.rfind("\n", start, start + _LONGEST_LINE + 1)) < 0:
            line = text.count("\n", 0, start) + 1
            raise InputError(f"{path}, line {line}: longer than the limit of {_LONGEST_LINE:,} characters")
        start = end + 1


def _parse(body: str, header: _Header, wanted: list[str]) -> pa.Table:
    data = body.encode()
    return pyarrow.csv.read_csv(
        pa.BufferReader(data),
        pyarrow.csv.ReadOptions(use_threads=False, block_size=len(data) + 1, column_names=header.names),
        pyarrow.csv.ParseOptions(delimiter=header.delimiter, newlines_in_values=True, ignore_empty_lines=False),
        pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(wanted, pa.string()), include_columns=wanted),
    )


def _evened_out(path: Path, body: str, header: _Header) -> str:
    """Hand-typed rows, all brought to the header's width. Refuses those that slipped, or swallowed other rows."""
    width, delimiter, even = len(header.names), header.delimiter, io.StringIO()
    writer = csv.writer(even, delimiter=delimiter, lineterminator="\n")
    long: dict[int, int] = {}
    open_quotes: list[int] = []
    row = header.row
    try:
        for cells in csv.reader(io.StringIO(body), delimiter=delimiter, skipinitialspace=True):
            row += 1
            if "".join(cells[width:]).strip():
                long[row] = len(cells)
            if any("\n" in cell and cell.count(delimiter) >= max(width - 1, 1) for cell in cells):
                open_quotes.append(row)
            writer.writerow((cells + [""] * width)[:width])
    except csv.Error:
        open_quotes.append(row + 1)
    problems = Problems()
    advice = f"under {width} columns; put quotes around a cell that holds a {delimiter!r}"
    problems.add_each(str(path), list(long), lambda row: f"{path}, row {row}: {long[row]} cells {advice}")
    problems.add_each(str(path), open_quotes, lambda row: f"{path}, row {row}: a quote is left open, or a cell is huge")
    problems.raise_any()
    return even.getvalue()


def _find_header(text: str, known: set[str]) -> _Header:
    """Whichever row near the top, under whichever delimiter, shows the most known names."""
    best = _Header([], ",", 0, 0)
    for delimiter in _DELIMITERS:
        top = io.StringIO(text[:_HEADER_WITHIN_CHARACTERS])
        reader = csv.reader(top, delimiter=delimiter, skipinitialspace=True)
        for row, cells in enumerate(islice(reader, _HEADER_WITHIN_ROWS), 1):
            names = list(map(column_name, cells))
            if len(known.intersection(names)) > len(known.intersection(best.names)):
                best = _Header(names, delimiter, row, top.tell())
    return best


def _check_header(path: Path, header: _Header, required: Sequence[str], optional: Sequence[str]) -> None:
    names, known = header.names, [*required, *optional]
    if not names:
        raise InputError(f"{path}: found no header row; it needs the columns {', '.join(required)}")
    if len(names) > MAX_COLUMNS:
        raise InputError(f"{path}, row {header.row}: more than the limit of {MAX_COLUMNS} columns")
    extra = [name for name in names if name not in known]
    wrong = [f"the column {name} appears twice" for name in known if names.count(name) > 1]
    for name in (name for name in known if name not in names):
        if name in required:
            close = difflib.get_close_matches(name, extra, 1)
        else:
            similar = [other for other in extra if _could_be_meant_for(other, name)]
            close = difflib.get_close_matches(name, similar, 1, 1 - 1.01 / len(name))
            close += [other for other in extra if _is_with_unit(other, name)]
        if close or name in required:
            wrong.append(f"the column {name} is missing" + (f"; is {quoted(close[0])} a misspelling?" if close else ""))
    if wrong:
        raise InputError(*(f"{path}, row {header.row}: {why}" for why in wrong))


def _could_be_meant_for(column: str, name: str) -> bool:
    """Extra columns are allowed, so a slip is only a letter longer or shorter, or two for a long name: `programme`."""
    if len(name) >= _LONG_NAME and name != _USUAL_EXTRA:
        return abs(len(column) - len(name)) <= 2
    return abs(len(column) - len(name)) <= 1 and column != f"{name}s"


def _is_with_unit(column: str, name: str) -> bool:
    """As `kw_max (kW)` or `lag (s)`. The unit may be another than the column's own, so it is not read."""
    found = _WITH_UNIT.fullmatch(column) if name != _USUAL_EXTRA else None
    return found is not None and name in (found[1], f"{found[1]}_{found[2].replace('/', '_')}")
