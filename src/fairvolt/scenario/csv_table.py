"""A CSV file's columns as names and numbers, with a message for each cell that is neither."""

import math
import re
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from itertools import repeat
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fairvolt.scenario.csv_cells import Cells, read_cells, to_numpy
from fairvolt.scenario.problems import Problems, hint, quoted
from fairvolt.units import Array

_WITH_POINT = re.compile(r"[-+]?\d*\.\d+([eE][-+]?\d+)?\s?%?")
_WITH_COMMA = re.compile(r"[-+]?\d*,\d+([eE][-+]?\d+)?\s?%?")
_LIKE_THOUSANDS = re.compile(r"[-+]?[1-9]\d{0,2}[.,]\d{3}")

# Thousands that cannot be decimals: set off by a space, or by a mark that repeats or that the other mark follows.
_GROUPED = re.compile(r"[-+]?[1-9]\d{0,2}(?![.,]\d{3}$)(?P<gap>[.,'\s])\d{3}((?P=gap)\d{3})*((?!(?P=gap))[.,]\d+)?")


class Table:
    """Columns of text. The methods that convert them note each bad cell in `problems` and carry on."""

    def __init__(self, path: Path, cells: Cells, problems: Problems) -> None:
        self.path = path
        self.rows = cells.rows
        self.ignored = cells.ignored
        self.problems = problems
        self._columns = cells.columns
        self._delimiter = cells.delimiter
        self._textual: set[str] = set()  # a comma in these columns says nothing about the decimal mark

    def __len__(self) -> int:
        return len(self.rows)

    def __contains__(self, column: str) -> bool:
        return column in self._columns

    def complain(self, column: str, bad: Array, why: str | Callable[[int], str]) -> None:
        """Note a problem with the cells where `bad` is true."""
        self.problems.add_each(
            f"{self.path}, {column}",
            np.flatnonzero(bad).tolist(),
            lambda i: f"{self.path}, row {self.rows[i]}, {column}: {why if isinstance(why, str) else why(i)}",
        )

    def text(self, column: str) -> Array:
        """The cells without the space around them; all empty if the column is absent."""
        words, which = self._words(column)
        return np.array(words, object)[which]

    def first(self, column: str) -> str:
        return self._columns[column][0].as_py() if column in self and len(self) else ""

    def names(self, column: str) -> Array:
        """Text that must be present and differ from row to row."""
        words, which = self._words(column)
        names = np.array(words, object)[which]
        self.complain(column, names == "", "is empty")
        if len(words) < len(names):
            first = self.rows[np.unique(which, return_index=True)[1]][which]
            again = (self.rows != first) & (names != "")
            self.complain(column, again, lambda i: f"duplicate name {quoted(names[i])}, first in row {first[i]}")
        return names

    def lookup(self, column: str, index: Mapping[str, int], what: str, *, optional: bool = False) -> Array:
        """What `index` has for each cell, and -1 for one that is empty or unknown. `what` ends "... is not "."""
        words, which = self._words(column)
        found = np.fromiter(map(index.get, words, repeat(-1)), np.int64, len(words))[which]
        empty = self._empty(column)
        self.complain(column, empty & (not optional), "is empty")
        unknown = (found < 0) & ~empty
        self.complain(
            column, unknown, lambda i: f"{quoted(words[which[i]])} is not {what}{hint(words[which[i]], index)}"
        )
        return found

    def choice(self, column: str, options: Sequence[str]) -> Array:
        """Each cell's place among `options`, in any letter case; -1 if it is none of them."""
        spellings = [*self._distinct(column)[0], *options]
        index = {word: options.index(word.lower()) for word in spellings if word.lower() in options}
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
        advice: str = "",
    ) -> Array:
        """Numbers from `low` to `high`, and NaN for a bad one. Cells may be empty where not `needed`.

        A `share` may be written as a percentage with its sign. `advice` ends the message for a number that is too high.
        """
        needed = np.broadcast_to(needed, len(self))
        if column not in self:
            if needed.any():
                self.problems.add(f"{self.path}: the column {column} is missing")
            return np.where(needed, np.nan, default)
        cells, empty = self._columns[column], self._empty(column)
        try:
            values = to_numpy(cells.cast(pa.float64())).astype(float)
            plain = self._decimal_mark == "."
        except pa.ArrowInvalid:
            plain = False
        if not plain:
            words, which = self._distinct(column)
            values = np.array([self._number(word, share) for word in words])[which]
        unread = ~np.isfinite(values) & ~empty
        outside = ((values < low) | (values > high)) & ~unread

        def why_outside(i: int) -> str:
            if share and high < values[i] <= 100:
                return f"{values[i]:g} looks like a percentage; write {values[i] / 100:g} or {values[i]:g}%"
            return f"{values[i]:g} is below {low:g}" if values[i] < low else f"{values[i]:g} is above {high:g}{advice}"

        self.complain(column, empty & needed, "is empty")
        self.complain(column, unread, lambda i: _why_unread(cells[i].as_py()))
        self.complain(column, outside, why_outside)
        values[unread | outside] = np.nan
        values[empty & ~needed] = default
        return values

    def _empty(self, column: str) -> Array:
        return to_numpy(pc.binary_length(self._columns[column])) == 0 if column in self else np.ones(len(self), bool)

    def _words(self, column: str) -> tuple[list[str], Array]:
        self._textual.add(column)
        return self._distinct(column)

    def _distinct(self, column: str) -> tuple[list[str], Array]:
        """The different cells, and which of them each row has."""
        if column not in self:
            return [""], np.zeros(len(self), int)
        encoded = self._columns[column].dictionary_encode()
        return encoded.dictionary.to_pylist(), to_numpy(encoded.indices)

    @cached_property
    def _decimal_mark(self) -> str:
        """The mark that some number shows to be decimal. Between commas a point always is. Empty if nothing tells."""
        if not all(map(_LIKE_THOUSANDS.fullmatch, self._cells_like(_WITH_COMMA, ","))):
            return ","
        if self._delimiter == "," or not all(map(_LIKE_THOUSANDS.fullmatch, self._cells_like(_WITH_POINT, "."))):
            return "."
        return ""

    def _cells_like(self, pattern: re.Pattern[str], mark: str) -> list[str]:
        numeric = self._columns.keys() - self._textual
        marked = [name for name in numeric if mark.encode() in bytes(self._columns[name].buffers()[2] or b"")]
        return [word for name in marked for word in self._distinct(name)[0] if pattern.fullmatch(word)]

    def _number(self, word: str, share: bool) -> float:
        word = word.replace("\N{MINUS SIGN}", "-")
        if grouped := _GROUPED.fullmatch(word):
            word = word.replace(grouped["gap"], "").replace(",", ".")
        elif _LIKE_THOUSANDS.fullmatch(word) and word[-4] != self._decimal_mark:
            return math.nan
        elif self._decimal_mark == ",":
            word = word.replace(",", ".")
        if share and word.endswith("%"):
            word = f"{word[:-1].rstrip()}e-2"  # exact, which a division is not
        try:
            return float(word)
        except ValueError:
            return math.nan


def read_table(
    path: Path,
    required: Sequence[str],
    optional: Sequence[str] = (),
    *,
    max_rows: int,
    problems: Problems,
    others: Sequence[str] = (),
) -> Table:
    """The named columns of a file. Raises InputError if it cannot be read as a table at all.

    `others` are optional too, but a column whose name is nearly one of theirs is not taken for a misspelling.
    """
    return Table(path, read_cells(path, required, optional, max_rows, others), problems)


def _why_unread(word: str) -> str:
    if _LIKE_THOUSANDS.fullmatch(word.replace("\N{MINUS SIGN}", "-")):
        return f"{quoted(word)} could be decimals or thousands; drop the separator, or add a fourth decimal"
    return f"{quoted(word)} is not a number; write digits only, with no unit"
