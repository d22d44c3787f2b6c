"""How far the pieces of a long command have come, kept in its folder so that it can go on after an interrupt."""

import hashlib
import hmac
import io
import os
import pickle
import secrets
import shutil
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
import scipy

from fairvolt import files
from fairvolt.control.rule import Rule
from fairvolt.simulation.rule_source import makings_of

FOLDER = ".fairvolt-unfinished"

_SEAL_BYTES = 32


class Checkpoints:
    """Pieces count only for the same `inputs`, rules and source code. Hold the folder's claim while using it."""

    def __init__(
        self, out: Path | None, inputs: object, rules: Iterable[type[Rule]], written: Sequence[str] = ()
    ) -> None:
        """Without `out`, nothing is kept. `written` names what the work puts in it as it goes, and builds on."""
        self._written = [out / name for name in written] if out else []
        code = [sys.version, np.__version__, scipy.__version__, _own_source(), *map(makings_of, rules)]
        self.fingerprint = _fingerprint([inputs, code]) if out else None
        self._secret = _users_secret() if out else b""
        self._folder = out / FOLDER / str(self.fingerprint) if out and self._secret else None
        if out and self._folder:
            files.refuse_links(out, [self._folder.relative_to(out)])

    def __len__(self) -> int:
        return len(self._paths())

    def load(self) -> dict[Any, Any]:
        return {key: piece for key, piece, _ in self._pieces()}

    def can_go_on(self) -> bool:
        """Whether there are pieces, and all that had been written when they were kept is still there."""
        now, earlier = self._sizes(), [sizes for *_, sizes in self._pieces()]
        return bool(earlier) and all(sizes.items() <= now.items() for sizes in earlier)

    def keep(self, key: object, piece: object) -> None:
        """In place of what was kept for that key. Work goes on if there is no room for it."""
        if not self._folder:
            return
        data, draft = pickle.dumps((key, piece, self._sizes())), files.draft_in(self._folder)
        with suppress(OSError):
            self._folder.mkdir(parents=True, exist_ok=True)
            try:
                with draft.open("wb") as file:
                    file.writelines([self._seal(data), data])
                draft.replace(self._folder / f"{_fingerprint(key)}.piece")
            finally:
                draft.unlink(missing_ok=True)

    def discard_others(self) -> None:
        """Those of other inputs. For work whose pieces stay after its end, so that it need not be done again."""
        for folder in self._folder.parent.glob("*") if self._folder else ():
            if folder != self._folder:
                shutil.rmtree(folder, ignore_errors=True)

    def _pieces(self) -> Iterator[tuple[Any, Any, dict[str, int]]]:
        """A piece can run code, so one that is damaged or is somebody else's is left out, and done again."""
        for path in self._paths():
            data = memoryview(path.read_bytes())
            if hmac.compare_digest(self._seal(data[_SEAL_BYTES:]), data[:_SEAL_BYTES]):
                yield pickle.loads(data[_SEAL_BYTES:])

    def _sizes(self) -> dict[str, int]:
        found = ((top, path) for top in self._written for path in (top, *top.rglob("[!.]*")) if path.is_file())
        return {path.relative_to(top.parent).as_posix(): path.stat().st_size for top, path in found}

    def _seal(self, data: bytes | memoryview) -> bytes:
        # `hmac.digest` takes no more than 2 GiB.
        return hmac.new(self._secret + str(self.fingerprint).encode(), data, "sha256").digest()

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
