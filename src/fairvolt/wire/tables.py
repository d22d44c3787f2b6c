"""Measurements and answers are much the same from tick to tick, so only their changes cross the wire.

The receiver keeps a copy of the sender's table, and reports the edition that each stripe of its rows has reached. The
sender sends the present value of each word that has changed since then. So a datagram makes its rows exact, whatever
was lost, repeated or overtaken before it. Changes name the copy whose report they count from, and no other takes them.
Until the first report they count from edition 0, which is all zeros on both sides.
journal/decisions/only-what-has-changed.md
"""

import secrets
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fairvolt.signals import COMMAND, MEASUREMENT
from fairvolt.units import Array
from fairvolt.wire.answers import ANSWER
from fairvolt.wire.datagram import Kind, Refused
from fairvolt.wire.row_changes import (
    COPY,
    EDITION,
    HEAD_WORDS,
    MOST_ROW_WORDS,
    STREAM,
    WORD,
    Table,
    name_unheard,
    note_changes,
    read_changes,
    write_changes,
)

_MOST_ROWS = 2_000_000  # twice the largest scenario's devices. A peer cannot make a copy take more memory
_STRIPES = 32
_EDITIONS_REMEMBERED = 4  # a report that is older gets every word that has changed since any report
_NO_COPY = 0
RECEIPT = np.dtype([("stream", WORD), ("copy", WORD), ("editions", WORD, _STRIPES)])


class Form(NamedTuple):
    whole: Kind
    changes: Kind
    row: np.dtype
    tick_word: int

    def new_table(self, rows: int) -> Table:
        assert self.row.itemsize <= MOST_ROW_WORDS * WORD.itemsize
        return Table(np.zeros((rows, self.row.itemsize // WORD.itemsize), WORD), self.tick_word, -(-rows // _STRIPES))


def _tick_word(row: np.dtype) -> int:
    assert row.fields
    return row.fields["tick"][1] // WORD.itemsize


_FORMS = (
    Form(Kind.MEASUREMENTS, Kind.MEASUREMENT_CHANGES, MEASUREMENT, _tick_word(MEASUREMENT)),
    Form(Kind.ANSWERS, Kind.ANSWER_CHANGES, ANSWER, _tick_word(COMMAND)),
)
FORM_OF_ROWS: dict[int, Form] = {form.whole: form for form in _FORMS}


class Original:
    """The sender's side, for tables of one length."""

    def __init__(self, form: Form, rows: int) -> None:
        self.form, self._table = form, form.new_table(rows)
        self._head = np.array([_new_name(), _NO_COPY, 0], WORD)
        self._masks = np.zeros((_EDITIONS_REMEMBERED, rows), WORD)
        self._unheard, self._ever_changed = np.zeros((2, rows), WORD)
        self._reported = np.zeros(_STRIPES, WORD)

    def __len__(self) -> int:
        return len(self._unheard)

    def changes(self, rows: Array, tick: int, room_bytes: int) -> Array:
        """The words of the next edition, for datagrams with that much room."""
        table, room = self._table, room_bytes // WORD.itemsize
        self._head[EDITION] = edition = int(self._head[EDITION]) + 1
        latest, width = edition % _EDITIONS_REMEMBERED, table.rows.shape[1]
        note_changes(table, rows.view(WORD).reshape(-1, width), tick, self._masks[latest])
        name_unheard(self._masks, latest, table.stripe_rows, edition - self._reported, self._unheard)
        self._ever_changed |= self._masks[latest]
        words = np.empty((len(self) // ((room - HEAD_WORDS) // (1 + width)) + 1) * room, WORD)
        return words[: write_changes(table, self._unheard, self._head, room, words)]

    def hear(self, receipt: Array) -> None:
        stream, copy, editions = receipt["stream"], receipt["copy"], receipt["editions"]
        if stream == self._head[STREAM] and editions.max() <= self._head[EDITION]:
            if copy != self._head[COPY]:
                self._head[COPY], self._reported[:], self._unheard[:] = copy, 0, self._ever_changed
            np.maximum(self._reported, editions, out=self._reported)


class Copy:
    """The receiver's side."""

    def __init__(self, form: Form) -> None:
        self.form, self._stream = form, 0
        self._begin(1)

    def _begin(self, rows: int) -> None:
        self._name, self._table, self._editions = _new_name(), self.form.new_table(rows), np.zeros(rows, WORD)
        self._given = np.empty_like(self._table.rows)
        self._latest = self._receipted = 0
        self._is_passed_over = False

    def take(self, changes: bytes, tick: int, total_rows: int) -> Iterator[bytes]:
        """The rows that these datagrams bring up to date."""
        words = np.frombuffer(changes, WORD)
        while len(words):
            if len(words) < HEAD_WORDS or not (words[STREAM] and 0 < total_rows <= _MOST_ROWS):
                raise Refused("malformed")
            stream, copy, edition = words[: EDITION + 1].tolist()
            if (stream, total_rows) != (self._stream, len(self._editions)):
                self._stream = stream
                self._begin(total_rows)
            self._is_passed_over |= self._receipted < self._latest < edition
            self._latest = max(self._latest, edition)
            if copy not in (self._name, _NO_COPY):
                self._is_passed_over = True
                return
            read, count = read_changes(self._table, self._editions, words, tick, self._given)
            if read < 0:
                raise Refused("malformed")
            if count:
                yield self._given[:count].tobytes()
            words = words[read:]

    def receipt(self) -> Array | None:
        """One for each edition: once its last row has come, or it is plain that this will not."""
        if not (self._is_passed_over or self._receipted < self._latest == self._editions[-1]):
            return None
        is_over = self._editions[-1] == self._latest
        self._is_passed_over, self._receipted = False, self._latest - (not is_over)
        editions, starts = np.zeros(_STRIPES, WORD), np.arange(0, len(self._editions), self._table.stripe_rows)
        editions[: len(starts)] = np.minimum.reduceat(self._editions, starts)
        return np.array([(self._stream, self._name, editions)], RECEIPT)


def _new_name() -> int:
    return secrets.randbits(32) | 1
