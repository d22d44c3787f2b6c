"""How far the pieces of a long command have come, kept in its folder so that it can go on after an interrupt."""

import hashlib
import hmac
import inspect
import io
import os
import pickle
import secrets
import shutil
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
import scipy

from fairvolt import files
from fairvolt.control.rule import Rule

FOLDER = ".fairvolt-unfinished"

_SEAL_BYTES = 32


class Checkpoints:
    """Pieces count only for the same `inputs`, rules and source code. Hold the folder's claim while using it."""

    def __init__(self, out: Path | None, inputs: object, rules: Iterable[type[Rule]]) -> None:
        """Without `out`, nothing is kept."""
        code = [sys.version, np.__version__, scipy.__version__, _own_source(), *map(_source_of, rules)]
        self.fingerprint = _fingerprint([inputs, code]) if out else None
        self._secret = _users_secret() if out else b""
        self._folder = out / FOLDER / str(self.fingerprint) if out and self._secret else None

    def __len__(self) -> int:
        return len(self._paths())

    def load(self) -> dict[Any, Any]:
        """A piece can run code, so one that is damaged or is somebody else's is left out, and done again."""
        pieces: dict[Any, Any] = {}
        for path in self._paths():
            data = memoryview(path.read_bytes())
            if hmac.compare_digest(self._seal(data[_SEAL_BYTES:]), data[:_SEAL_BYTES]):
                pieces.update([pickle.loads(data[_SEAL_BYTES:])])
        return pieces

    def keep(self, key: object, piece: object) -> None:
        """In place of what was kept for that key. Work goes on if there is no room for it."""
        if not self._folder:
            return
        data, draft = pickle.dumps((key, piece)), files.draft_in(self._folder)
        with suppress(OSError):
            self._folder.mkdir(parents=True, exist_ok=True)
            try:
                draft.write_bytes(self._seal(data) + data)
                draft.replace(self._folder / f"{_fingerprint(key)}.piece")
            finally:
                draft.unlink(missing_ok=True)

    def _seal(self, data: bytes | memoryview) -> bytes:
        return hmac.digest(self._secret + str(self.fingerprint).encode(), data, "sha256")

    def _paths(self) -> list[Path]:
        return sorted(self._folder.glob("*.piece")) if self._folder else []


def discard_checkpoints(out: Path) -> None:
    shutil.rmtree(out / FOLDER, ignore_errors=True)


def _users_secret() -> bytes:
    """Made at the first use. Empty if the user has no cache that may be written."""
    with suppress(OSError, RuntimeError):
        path = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fairvolt" / "resume-key"
        if not path.exists() or not path.stat().st_size:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch(0o600)
            path.write_bytes(secrets.token_bytes(_SEAL_BYTES))
        return path.read_bytes()
    return b""


def _fingerprint(content: object) -> str:
    pickler = pickle.Pickler(data := io.BytesIO())
    pickler.fast = True  # equal values then give equal bytes, whichever of them are one object
    pickler.dump(content)
    return hashlib.sha256(data.getbuffer()).hexdigest()[:32]


@cache
def _own_source() -> list[bytes]:
    return [path.read_bytes() for path in sorted(Path(files.__file__).parent.rglob("*.py"))]


def _source_of(rule: type[Rule]) -> bytes:
    """The file that a rule steps by. One that was typed at a prompt is known only as that object."""
    try:
        return Path(inspect.getfile(rule.step)).read_bytes()
    except (OSError, TypeError):
        return repr(rule.step).encode()
