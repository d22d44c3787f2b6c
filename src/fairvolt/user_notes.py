"""Paths that this user's programs note under a key, so that they are known wherever the next one is started."""

import hashlib
import os
import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from fairvolt.saving import write_whole

_LOOPBACK = re.compile(r"127\.|::1$|localhost$")


def is_rehearsed(host: str) -> bool:
    """An address on loopback, which any other rehearsal may have too."""
    return bool(_LOOPBACK.match(host))


def noted(keys: Iterable[bytes]) -> list[Path]:
    found = set()
    for key in keys:
        with suppress(OSError):
            found.add(Path(os.fsdecode(_file(key).read_bytes())))
    return sorted(found)


def note(key: bytes, path: Path) -> None:
    """Raises OSError."""
    if noted([key]) != [path.resolve()]:
        (file := _file(key)).parent.mkdir(parents=True, exist_ok=True)
        write_whole(file, bytes(path.resolve()))


def _file(key: bytes) -> Path:
    state = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"))
    return state / "fairvolt" / "pilots" / hashlib.sha256(key).hexdigest()
