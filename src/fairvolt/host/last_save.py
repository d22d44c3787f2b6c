"""Tells a process's own last save from a backup, which no file beside it can do.

A note names that save. It lies outside the data, and counts only until the machine boots, so no restore brings it back.
benchmarks/models/running_on.m; journal/decisions/running-on.md
"""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_NOTE_BYTES = 128  # the path of its data follows


def note_path(cluster: str, index: int | str, kind: str = "grid") -> Path:
    return Path(tempfile.gettempdir()) / f"fairvolt-{os.getuid()}-{cluster}-{kind}-{index}"


def remove_idle_notes(kind: str = "grid") -> None:
    """Removes the notes whose data is gone. That is safe, since a start without a note waits for a quorum."""
    for path in (pattern := note_path("*", "*", kind)).parent.glob(pattern.name):
        with suppress(OSError):
            data = path.read_bytes()[_NOTE_BYTES:] if path.lstat().st_uid == os.getuid() else b""
            if data and not os.path.isdir(data):
                path.unlink()


class LastSave:
    """Without a path, or where no note can be kept, it vouches for nothing."""

    def __init__(self, path: Path | None, data: Path | None = None) -> None:
        self._data = os.fsencode(data.resolve()) if data else b""
        self._path, self._boot, self._noted = path, b"", list[bytes]()
        with suppress(OSError), self._opened() as note:
            self._boot = _BOOT_ID.read_bytes().strip()
            boot, *saves = os.read(note, _NOTE_BYTES).split() or [b""]
            self._noted = saves if boot == self._boot else []

    @property
    def saves(self) -> list[int]:
        """Those that it names, the later one last."""
        return [int(save) for save in self._noted if save.isdigit()]

    def start_on(self, save: int) -> bool:
        """Whether this save is the last one. From now on, no other save is taken for the last."""
        self._write([b"%d" % save] if b"%d" % save in self._noted else [])
        return bool(self._noted)

    @contextmanager
    def noting(self, save: int) -> Iterator[None]:
        """A crash may leave the new save or the one before, so the note names both meanwhile.

        The id 0 ends the note.
        """
        new = [b"%d" % save] if save else []
        self._write(new and [*self._noted[:1], *new])
        yield
        self._write(new)

    def _write(self, saves: list[bytes]) -> None:
        """A note that fell behind would vouch for a backup. So a note that cannot be written is removed."""
        try:
            with self._opened() as note:
                os.ftruncate(note, os.write(note, b" ".join([self._boot, *saves]).ljust(_NOTE_BYTES) + self._data))
        except OSError:
            if self._path and self._noted:
                self._path.unlink(missing_ok=True)
            saves = []
        self._noted = saves

    @contextmanager
    def _opened(self) -> Iterator[int]:
        if not self._path:
            raise FileNotFoundError
        note = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        try:
            if os.fstat(note).st_uid != os.getuid():  # its folder is open to every user
                raise PermissionError
            yield note
        finally:
            os.close(note)
