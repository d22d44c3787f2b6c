"""The finished pieces of a long command, kept in its folder so that the same command can go on after an interrupt."""

import hashlib
import inspect
import io
import pickle
import shutil
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import is_dataclass
from functools import cache
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.control.rule import Rule

FOLDER = ".fairvolt-unfinished"

_PLAIN_TYPES = {"Counter", "dtype", "ndarray", "scalar", "_reconstruct", "_frombuffer"}


class Checkpoints:
    """Pieces count only for the same `inputs`, rules and source code. Hold the folder's claim while using it."""

    def __init__(self, out: Path | None, inputs: object, rules: Iterable[type[Rule]]) -> None:
        """Without `out`, nothing is kept."""
        self.fingerprint = _fingerprint([inputs, _own_source(), *map(_source_of, rules)]) if out else None
        self._folder = out and out / FOLDER / str(self.fingerprint)

    def __len__(self) -> int:
        return len(self._paths())

    def load(self) -> dict[Any, Any]:
        """A damaged piece is left out, and so done again."""
        pieces: dict[Any, Any] = {}
        for path in self._paths():
            data = path.read_bytes()
            with suppress(pickle.UnpicklingError):
                if hashlib.sha256(data).hexdigest() == path.stem:
                    pieces.update([_DataOnly(io.BytesIO(data)).load()])
        return pieces

    def keep(self, key: object, piece: object) -> None:
        if self._folder:
            data = pickle.dumps((key, piece))
            with files.writing_to(self._folder):
                self._folder.mkdir(parents=True, exist_ok=True)
                (self._folder / f"{hashlib.sha256(data).hexdigest()}.piece").write_bytes(data)

    def _paths(self) -> list[Path]:
        return sorted(self._folder.glob("*.piece")) if self._folder else []


def discard_checkpoints(out: Path) -> None:
    shutil.rmtree(out / FOLDER, ignore_errors=True)


class _DataOnly(pickle.Unpickler):
    """A folder may have come from somebody else, so nothing in it can run code."""

    def find_class(self, module: str, name: str) -> Any:
        package = module.partition(".")[0]
        if package in ("numpy", "collections") and name in _PLAIN_TYPES:
            return super().find_class(module, name)
        ours = package == "fairvolt" and not module.endswith("__main__") and "." not in name
        if ours and is_dataclass(found := super().find_class(module, name)):
            return found
        raise pickle.UnpicklingError(f"{module}.{name} is no plain data")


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
