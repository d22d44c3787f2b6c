"""CSV files as spreadsheets save them, read into columns. Rows are numbered as a spreadsheet shows them."""

import csv
import difflib
import gc
import io
import math
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import cached_property
from itertools import compress, islice, repeat, zip_longest
from pathlib import Path

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario.limits import MAX_COLUMNS, MAX_CSV_BYTES
from fairvolt.scenario.problems import Problems, hint, quoted, read_text
from fairvolt.units import Array

_DELIMITERS = ",;\t|"
_HEADER_WITHIN_ROWS = 30
_HEADER_WITHIN_CHARACTERS = 100_000
_WITH_POINT = re.compile(r"[-+]?\d*\.\d+([eE][-+]?\d+)?%?")
_WITH_COMMA = re.compile(r"[-+]?\d*,\d+([eE][-+]?\d+)?%?")
_LIKE_THOUSANDS = re.compile(r"[-+]?[1-9]\d{0,2}[.,]\d{3}")


class Table:
    """Columns of text. The methods that convert them note each bad cell in `problems` and carry on."""

    def __init__(
        self, path: Path, cells: dict[str, Sequence[str]], rows: Array, delimiter: str, problems: Problems
    ) -> None:
        self.path = path
        self.rows = rows
        self.problems = problems
        self._cells = cells
        self._delimiter = delimiter

    def __len__(self) -> int:
        return len(self.rows)

    def __contains__(self, column: str) -> bool:
        return column in self._cells

    def complain(self, column: str, bad: Array, why: str | Callable[[int], str]) -> None:
        """Note a problem with the cells where `bad` is true."""
        self.problems.add_each(
            f"{self.path}, {column}",
            np.flatnonzero(bad).tolist(),
            lambda i: f"{self.path}, row {self.rows[i]}, {column}: {why if isinstance(why, str) else why(i)}",
        )

    def text(self, column: str) -> Array:
        """The cells without the space around them; all empty if the column is absent."""
        cells = self._cells.get(column, repeat(""))
        return np.fromiter(map(str.strip, cells), object, len(self))

    def names(self, column: str) -> Array:
        """Text that must be present and differ from row to row."""
        names = self.text(column)
        self.complain(column, names == "", "is empty")
        if len(set(names)) < len(names):
            first = dict(zip(names[::-1], self.rows[::-1], strict=True))
            again = (self.rows != [first[name] for name in names]) & (names != "")
            self.complain(column, again, lambda i: f"duplicate name {quoted(names[i])}, first in row {first[names[i]]}")
        return names

    def lookup(self, column: str, index: Mapping[str, int], what: str, *, optional: bool = False) -> Array:
        """What `index` has for each cell, and -1 for one that is empty or unknown. `what` ends "... is not "."""
        names = self.text(column)
        found = np.fromiter(map(index.get, names, repeat(-1)), np.int64, len(self))
        if found.min(initial=0) < 0:
            empty = names == ""
            self.complain(column, empty & (not optional), "is empty")
            unknown = (found < 0) & ~empty
            self.complain(column, unknown, lambda i: f"{quoted(names[i])} is not {what}{hint(names[i], index)}")
        return found

    def choice(self, column: str, options: Sequence[str]) -> Array:
        """Each cell's place among `options`, in any letter case; -1 if it is none of them."""
        words = self.text(column)
        index = {word: options.index(word.lower()) for word in set(words) if word.lower() in options}
        return self.lookup(column, index, f"one of {', '.join(options)}")

    def numbers(
        self,
        column: str,
        low: float = -1e9,
        high: float = 1e9,
        *,
        needed: Array | bool = True,
        default: float = 0.0,
        share: bool = False,
    ) -> Array:
        """Numbers from `low` to `high`, and NaN for a bad one. Cells may be empty where not `needed`.

        A `share` may be written as a percentage with its sign.
        """
        if column not in self:
            if len(self) and np.any(needed):
                self.problems.add(f"{self.path}: the column {column} is missing")
            return np.where(np.broadcast_to(needed, len(self)), np.nan, default)
        cells = self._cells[column]
        empty = np.zeros(len(self), bool)
        try:
            values = np.fromiter(map(float, cells), float, len(self))
        except ValueError:
            words = self.text(column)
            empty = words == ""
            read = {word: self._number(word, share) for word in set(words)}
            values = np.fromiter(map(read.get, words), float, len(self))
        self.complain(column, empty & needed, "is empty")
        unread = ~np.isfinite(values) & ~empty
        self.complain(column, unread, lambda i: self._why_unread(cells[i].strip()))
        if self._decimal_comma:
            grouped = np.array(["." in cell and bool(_LIKE_THOUSANDS.fullmatch(cell.strip())) for cell in cells], bool)
            self.complain(column, grouped, lambda i: self._why_unread(cells[i].strip()))
        outside = ((values < low) | (values > high)) & ~unread

        def why_outside(i: int) -> str:
            if share and high < values[i] <= 100:
                return f"{values[i]:g} looks like a percentage; write {values[i] / 100:g} or {values[i]:g}%"
            return f"{values[i]:g} is below {low:g}" if values[i] < low else f"{values[i]:g} is above {high:g}"

        self.complain(column, outside, why_outside)
        values[unread | outside] = np.nan
        values[empty & ~np.asarray(needed)] = default
        return values

    @cached_property
    def _decimal_comma(self) -> bool:
        """Whether a comma in a number can only be, or in a semicolon file is most likely, the decimal mark."""
        columns = [cells for cells in self._cells.values() if "," in "".join(cells)]
        commas = {word for cells in columns for word in map(str.strip, cells) if _WITH_COMMA.fullmatch(word)}
        if not all(map(_LIKE_THOUSANDS.fullmatch, commas)):
            return True
        words = (cell.strip() for cells in self._cells.values() for cell in cells)
        return bool(commas) and self._delimiter == ";" and not any(map(_WITH_POINT.fullmatch, words))

    def _number(self, word: str, share: bool) -> float:
        word = word.replace("\N{MINUS SIGN}", "-")
        if share and word.endswith("%"):
            word = f"{word[:-1].rstrip()}e-2"  # exact, which a division is not
        if "," in word and self._decimal_comma:
            word = word.replace(",", ".")
        try:
            return float(word)
        except ValueError:
            return math.nan

    @staticmethod
    def _why_unread(word: str) -> str:
        if _LIKE_THOUSANDS.fullmatch(word):
            return f"{quoted(word)} could be decimals or thousands; use one decimal mark and no thousands separator"
        return f"{quoted(word)} is not a number; write it with no unit and no thousands separator"


def read_table(
    path: Path, required: Sequence[str], optional: Sequence[str] = (), *, max_rows: int, problems: Problems
) -> Table:
    """The named columns of a file. Raises InputError if it cannot be read as a table at all."""
    text = read_text(path, MAX_CSV_BYTES)
    if text.count("\n") > max_rows + _HEADER_WITHIN_ROWS:
        raise InputError(f"{path}: more than the limit of {max_rows:,} rows")
    delimiter, header_row, header = _find_header(path, text, required, optional)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True)
    with _no_garbage_collection():
        try:
            body = list(islice(reader, header_row, None))
        except csv.Error as error:
            raise InputError(f"{path}, line {reader.line_num}: {error}; is a quote left open?") from None
        filled = np.fromiter(map(bool, map(str.strip, map("".join, body))), bool, len(body))
        rows = np.flatnonzero(filled) + header_row + 1
        if len(rows) > max_rows:
            raise InputError(f"{path}: more than the limit of {max_rows:,} rows")
        body = list(compress(body, filled.tolist()))
        _check_shape(path, body, rows, len(header), reader.line_num > header_row + len(filled), delimiter)
        wanted = {*required, *optional}
        columns = zip_longest(header, islice(zip_longest(*body, fillvalue=""), len(header)))
        cells: dict[str, Sequence[str]] = {name: c or ("",) * len(rows) for name, c in columns if name in wanted}
        del body, columns
    return Table(path, cells, rows, delimiter, problems)


def _find_header(path: Path, text: str, required: Sequence[str], optional: Sequence[str]) -> tuple[str, int, list[str]]:
    """The delimiter, the row and the column names: whatever shows the most known names near the top."""
    known = {*required, *optional}
    best: tuple[str, int, list[str]] = (",", 0, [])
    for delimiter in _DELIMITERS:
        reader = csv.reader(io.StringIO(text[:_HEADER_WITHIN_CHARACTERS]), delimiter=delimiter, skipinitialspace=True)
        for row, cells in enumerate(islice(reader, _HEADER_WITHIN_ROWS), 1):
            names = [re.sub(r"[\s_-]+", "_", cell.strip().lower()) for cell in cells]
            if len(known.intersection(names)) > len(known.intersection(best[2])):
                best = (delimiter, row, names)
    _, row, header = best
    if not header:
        raise InputError(f"{path}: found no header row; it needs the columns {', '.join(required)}")
    if len(header) > MAX_COLUMNS:
        raise InputError(f"{path}, row {row}: more than the limit of {MAX_COLUMNS} columns")
    extra = [name for name in header if name not in known]
    wrong = [f"the column {name} appears twice" for name in sorted(known) if header.count(name) > 1]
    for name in (name for name in [*required, *optional] if name not in header):
        # Extra columns are allowed, so only one that is a letter away from an optional one counts as a slip.
        similar = [other for other in extra if name in required or (abs(len(other) - len(name)) <= 1)]
        close = difflib.get_close_matches(name, similar, 1, 0.6 if name in required else 1 - 1.01 / len(name))
        if name in required or (close and close[0] != f"{name}s"):
            wrong.append(f"the column {name} is missing" + (f"; is {quoted(close[0])} a misspelling?" if close else ""))
    if wrong:
        raise InputError(*(f"{path}, row {row}: {why}" for why in wrong))
    return best


def _check_shape(path: Path, body: list[list[str]], rows: Array, width: int, multiline: bool, delimiter: str) -> None:
    """Refuse rows whose cells have slipped into other columns, or that have swallowed other rows."""
    problems = Problems()
    widths = np.fromiter(map(len, body), int, len(body))
    long = [i for i in np.flatnonzero(widths > width).tolist() if "".join(body[i][width:]).strip()]
    problems.add_each(
        str(path),
        long,
        lambda i: (
            f"{path}, row {rows[i]}: {widths[i]} cells under {width} columns; a cell with {delimiter!r} needs quotes"
        ),
    )
    if multiline:
        swallowed = [i for i, row in enumerate(body) if any("\n" in c and c.count(delimiter) >= width - 1 for c in row)]
        problems.add_each(str(path), swallowed, lambda i: f"{path}, row {rows[i]}: a quote is left open")
    problems.raise_any()


@contextmanager
def _no_garbage_collection() -> Iterator[None]:
    """The collector would walk the rows again and again while they pile up."""
    enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if enabled:
            gc.enable()
