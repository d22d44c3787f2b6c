"""The bytes that tell how a table of rows has changed: for each row, a mask and the new value of each word it names.

A datagram has a head, an entry for each row that has changed, and zeros up to its end. It speaks for all rows from
its first to its end, so losing it loses only those. `tables` says from when the changes count.
"""

from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.array_types import Uint32s
from fairvolt.compiled import array_of, inlined, kernel
from fairvolt.control.mesh.names import count_names
from fairvolt.units import Array

WORD = np.dtype("<u4")
MOST_ROW_WORDS = 24  # an entry's first word has the mask, and above it how many rows before it are unchanged
HEAD_WORDS = 6
STREAM, COPY, EDITION, _FIRST_ROW, _END_ROW, _ENTRY_WORDS = range(HEAD_WORDS)  # a stream is never 0
_MOST_SKIPPED = 2 ** (32 - MOST_ROW_WORDS) - 1

_Rows = Annotated[Array, array_of(np.uint32, 2)]
_GivenRows = Annotated[Array, array_of(np.uint32, 2, read_only=True)]
_GivenWords = Annotated[Array, array_of(np.uint32, read_only=True)]


class Table(NamedTuple):
    """A row's tick is kept as its distance from the datagram's, which seldom changes."""

    rows: _Rows
    tick_word: int
    stripe_rows: int


@inlined
def _lowest(mask: Any) -> Any:
    return np.uint64(count_names(np.uint64((mask & -mask) - 1)))


@kernel
def note_changes(table: Table, rows: _GivenRows, tick: int, masks: Uint32s) -> None:
    """The table takes the new rows, and `masks` the words in which each differs."""
    for row in range(len(rows)):
        new, old, mask = rows[row], table.rows[row], np.uint32(0)
        old[table.tick_word] += tick
        for word in range(len(new)):
            mask |= np.uint32(new[word] != old[word]) << np.uint32(word)
            old[word] = new[word]
        old[table.tick_word] -= tick
        masks[row] = mask


@kernel
def name_unheard(masks: _GivenRows, latest: int, stripe_rows: int, behind: _GivenWords, unheard: Uint32s) -> None:
    """`masks` is a ring of the last editions'. For a stripe that is further `behind`, `unheard` only grows."""
    for stripe in range(len(behind)):
        own = unheard[stripe * stripe_rows : (stripe + 1) * stripe_rows]
        if behind[stripe] <= len(masks):
            own[:] = 0
        for back in range(behind[stripe] if behind[stripe] <= len(masks) else 1):
            changed = masks[(latest - back) % len(masks), stripe * stripe_rows :]
            for row in range(len(own)):
                own[row] |= changed[row]


@kernel
def write_changes(table: Table, masks: _GivenWords, head: _GivenWords, room: int, words: Uint32s) -> int:
    """For datagrams of `room` words. Returns how many words it has written."""
    row = start = at = 0
    while row < len(masks):
        words[at:start] = 0
        for word in range(len(head)):
            words[start + word] = head[word]
        words[start + _FIRST_ROW], at, skipped = row, start + HEAD_WORDS, 0
        while row < len(masks):
            mask = np.int64(masks[row])
            if mask or skipped == _MOST_SKIPPED:
                if at + 1 + count_names(np.uint64(mask)) > start + room:
                    break
                words[np.uint64(at)], at, skipped = mask | skipped << MOST_ROW_WORDS, at + 1, 0
                while mask:
                    words[np.uint64(at)] = table.rows[np.uint64(row)][_lowest(mask)]
                    at, mask = at + 1, mask & (mask - 1)
            else:
                skipped += 1
            row += 1
        words[start + _END_ROW], words[start + _ENTRY_WORDS] = row, at - start - HEAD_WORDS
        start += room
    return at


@inlined
def _is_sound(table: Table, words: Array, start: int) -> bool:
    if start + HEAD_WORDS > len(words):
        return False
    row, end_row = np.int64(words[start + _FIRST_ROW]), np.int64(words[start + _END_ROW])
    at, end = start + HEAD_WORDS, start + HEAD_WORDS + words[start + _ENTRY_WORDS]
    while at < end <= len(words):
        mask = np.int64(words[np.uint64(at)]) & (2**MOST_ROW_WORDS - 1)
        if mask >> table.rows.shape[1]:
            return False
        row += (np.int64(words[np.uint64(at)]) >> MOST_ROW_WORDS) + 1
        at += 1 + count_names(np.uint64(mask))
    return bool(at == end <= len(words) and row <= end_row <= len(table.rows))


@kernel
def read_changes(table: Table, editions: Uint32s, words: _GivenWords, tick: int, rows: _Rows) -> tuple[int, int]:
    """Takes the datagrams that begin like the first, into each row that `editions` shows to be older.

    Returns how many words those had, or -1 if one is unsound, and how many such `rows` it has written out.
    """
    at = count = 0
    edition = words[EDITION]
    while at < len(words):
        if not _is_sound(table, words, at):
            return -1, count
        if words[at + STREAM] != words[STREAM] or words[at + COPY] != words[COPY] or words[at + EDITION] != edition:
            break
        first_row, end_row = np.int64(words[at + _FIRST_ROW]), np.int64(words[at + _END_ROW])
        row, at, end = first_row, at + HEAD_WORDS, at + HEAD_WORDS + words[at + _ENTRY_WORDS]
        while at < end:
            entry = np.int64(words[np.uint64(at)])
            row, mask, at = row + (entry >> MOST_ROW_WORDS), entry & (2**MOST_ROW_WORDS - 1), at + 1
            if editions[np.uint64(row)] >= edition:
                at, mask = at + count_names(np.uint64(mask)), np.int64(0)
            while mask:
                table.rows[np.uint64(row)][_lowest(mask)] = words[np.uint64(at)]
                at, mask = at + 1, mask & (mask - 1)
            row += 1
        for covered in range(first_row, end_row):
            if editions[covered] < edition:
                editions[covered], kept, given = edition, table.rows[covered], rows[count]
                for word in range(len(kept)):
                    given[word] = kept[word]
                given[table.tick_word] += tick
                count += 1
        while at < len(words) and not words[at]:
            at += 1
    return at, count
