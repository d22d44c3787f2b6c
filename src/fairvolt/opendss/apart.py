"""Work with OpenDSS in a process of its own, since an odd script can make it crash."""

import mmap
import os
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from fairvolt.errors import CutShort, InputError
from fairvolt.workers import piped

Result = TypeVar("Result")

_PLACE_BYTES = 8192
_place: mmap.mmap | None = None  # shared with the parent


def apart(work: Callable[[], Result]) -> Result:
    with tempfile.TemporaryDirectory(prefix="fairvolt-") as scratch, mmap.mmap(-1, _PLACE_BYTES) as place:

        def watched(_: object) -> Result:
            global _place
            _place, tempfile.tempdir = place, scratch  # a crash clears nothing away
            return work()

        try:
            return piped(lambda _: None, watched)[1]
        except CutShort:
            if where := place[:].partition(b"\0")[0]:
                raise InputError(f"{os.fsdecode(where)}: OpenDSS crashed on this line") from None
            raise CutShort("OpenDSS crashed on this feeder, or its process was killed for lack of memory") from None


def now_reading(script: Path | None, line: int = 0) -> None:
    """Where a crash would be; None once the scripts have been read."""
    if _place is not None:
        where = os.fsencode(f"{script}, line {line}" if script else "")[: _PLACE_BYTES - 1] + b"\0"
        _place[: len(where)] = where
