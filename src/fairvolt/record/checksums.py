"""A checksum inside each file of a record that rolls. Arrow trusts a file's lengths, and can crash on a damaged one.

It lies in the file's metadata, with the file's size, so that it says nothing of a table that a user has written anew.
"""

import re
import zlib
from pathlib import Path

from fairvolt.errors import InputError

_PREFIX, _DIGITS = b"size+crc32:", 24
_STAMP = re.compile(re.escape(_PREFIX) + rb"([0-9a-f]{16})([0-9a-f]{8})")
BLANK = {b"fairvolt": _PREFIX + b"-" * _DIGITS}


def stamp(path: Path) -> None:
    """Fills in the `BLANK` that its writer has left."""
    with path.open("r+b") as file:
        content = file.read()
        file.seek(at := content.index(_PREFIX) + len(_PREFIX))
        file.write(b"%016x%08x" % (len(content), _crc(content, at)))


def verify(path: Path) -> None:
    content = path.read_bytes()
    found = _STAMP.match(content, content.find(_PREFIX))
    if found and int(found[1], 16) == len(content) and int(found[2], 16) != _crc(content, found.start(1)):
        raise InputError(f"{path}: is damaged")


def _crc(content: bytes, at: int) -> int:
    view = memoryview(content)
    return zlib.crc32(view[at + _DIGITS :], zlib.crc32(view[:at]))
