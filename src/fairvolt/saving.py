"""State that must outlive a power cut, saved without a tick ever waiting for the disk."""

import errno
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import ClassVar, Generic, TypeVar

from fairvolt.files import folders_naming, numbered, sync
from fairvolt.logs import log

State = TypeVar("State")

_REST_AFTER_FAILURE_S = 0.25
_READ_AGAIN_S, _READ_TRIES = 1.0, 30


class Saver(Generic[State]):
    """Saves the newest state that it was offered, on a thread of its own, and tries again until that works."""

    failures: ClassVar[int] = 0  # of all in this process

    def __init__(
        self,
        save: Callable[[State], None],
        saved: State,
        failed: Callable[[OSError], None],
        done: Callable[[], None] = lambda: None,
    ) -> None:
        """`failed` hears of the first failure in a row, and `done` of each change of `saved`."""
        self.saved = self._newest = saved
        self.problem: OSError | None = None  # of the latest attempt
        self._save, self._failed, self._done = save, failed, done
        self._closing = False
        self._change = threading.Condition()
        self._writer = threading.Thread(target=self._write, daemon=True)
        self._writer.start()

    def offer(self, state: State) -> None:
        """It must not be changed afterwards."""
        with self._change:
            self._newest = state
            self._change.notify()

    def confirm(self, path: Path, nothing: State) -> None:
        """Its first state was read from there. If that cannot be synced, it has saved `nothing` yet."""
        if not is_synced(path):
            with self._change:
                self.saved = nothing
                self._change.notify()

    def close(self) -> None:
        """After one last attempt."""
        with self._change:
            self._closing = True
            self._change.notify()
        self._writer.join()

    def _write(self) -> None:
        last = False
        while not last:
            with self._change:
                if self.problem:
                    self._change.wait_for(lambda: self._closing, _REST_AFTER_FAILURE_S)
                self._change.wait_for(lambda: self._newest is not self.saved or self._closing)
                state, last = self._newest, self._closing
            if state is not self.saved:
                self._attempt(state)

    def _attempt(self, state: State) -> None:
        try:
            self._save(state)
        except Exception as failure:  # such as a MemoryError. If this thread ended, nothing would be saved again
            error = failure if isinstance(failure, OSError) else OSError(errno.EIO, repr(failure))
            Saver.failures += 1
            if not self.problem:
                self._failed(error)
            self.problem = error
        else:
            self.saved, self.problem = state, None
            self._done()


def log_failure(error: OSError) -> None:
    log("cannot_save", level="error", problem=str(error))


def write_whole(path: Path, content: bytes, secret: bool = False) -> None:
    """Replaces the file whole or not at all, and returns once that would survive a power cut."""
    draft = path.with_name(f".{path.name}.draft")
    if secret:
        draft.unlink(missing_ok=True)
        draft.touch(0o600, exist_ok=False)
    draft.write_bytes(content)
    sync(draft)
    draft.replace(path)
    sync(*folders_naming(path))


def write_in_kept_room(path: Path, content: bytes) -> None:
    """As `write_whole`, for less than a block. A full disk does not stop it, since the old file is the next draft."""
    # Not hidden, or a record would take them for the user's and leave them behind.
    draft, replaced = path.with_name(f"{path.name}.spare"), path.with_name(f"{path.name}.replaced")
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        file.write(content)
        file.truncate()
    sync(draft)
    with suppress(OSError):  # it then has no room for next time
        replaced.unlink(missing_ok=True)
        os.link(path, replaced) if path.exists() else replaced.write_bytes(content)
    draft.replace(path)
    sync(*folders_naming(path))  # first, or a power cut could leave the draft and the file as one
    with suppress(OSError):
        replaced.replace(draft)


def append_synced(path: Path, content: bytes) -> None:
    with path.open("ab") as file:
        file.write(content)
    sync(path)


def is_synced(path: Path) -> bool:
    """What a start reads may be of a save that failed, or was killed before its sync."""
    try:
        sync(path, *folders_naming(path))
    except OSError as error:
        return isinstance(error, FileNotFoundError)
    return True


def wait_to_read_again(path: Path, error: BaseException, tries: int) -> None:
    """A file that cannot be read is not an empty one. The process waits for it, and then exits to be started again."""
    log("store_unreadable", level="error", file=str(path), problem=str(error))
    if tries >= _READ_TRIES:
        raise SystemExit(f"fairvolt: {path}: cannot read its records: {error}")
    time.sleep(_READ_AGAIN_S)


def read_whole(path: Path) -> bytes | None:
    """None if there is no such file."""
    tries = 0
    while True:
        try:
            return path.read_bytes()
        except FileNotFoundError:
            return None
        except OSError as error:
            wait_to_read_again(path, error, tries := tries + 1)


def set_aside(path: Path, problem: str) -> None:
    """For a file whose content other processes can give back. Nothing is deleted."""
    places = numbered(path.parent, "damaged-", f"-{path.name}")
    place = path.rename(next(place for place in places if not place.exists()))
    log("store_damaged", level="error", file=str(path), problem=problem, kept_as=place.name)
