"""What a failing disk does to a process's files."""

import re
import sqlite3
from contextlib import closing

PAGE_BYTES = 4096


def truncate(content):
    del content[5000:]


def flip_schema_format(content):
    content[47] ^= 1


def flip_user_version(content):
    content[61] ^= 1


def flip_column_name(content):
    content[content.index(b"(", content.rindex(b"CREATE TABLE", 0, PAGE_BYTES)) + 3] ^= 1


def flip_stored_values(content):
    """One bit in every hundred bytes of each page's second half, where SQLite keeps the rows."""
    for page in range(PAGE_BYTES, len(content), PAGE_BYTES):
        for index in range(page + PAGE_BYTES // 2, page + PAGE_BYTES, 100):
            content[index] ^= 4


def change_a_digit(content):
    """A rating's, if the file names one. Text still parses."""
    found = re.search(rb'"kva": ?(\d)', content)
    content[found.start(1) if found else len(content) // 2] ^= 1


def cut_in_half(content):
    del content[len(content) // 2 :]


DAMAGE = {
    "truncated": truncate,
    "schema format": flip_schema_format,
    "user version": flip_user_version,
    "column name": flip_column_name,
    "stored values": flip_stored_values,
}


def damage(database, kind):
    with closing(sqlite3.connect(database)) as connection:  # or the write-ahead log would hide the damage
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    content = bytearray(database.read_bytes())
    DAMAGE[kind](content)
    database.write_bytes(content)
