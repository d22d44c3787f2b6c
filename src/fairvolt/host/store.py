"""A host's disk as the control loop sees it, and the virtual one. Nothing here waits."""

import zlib
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterable, Sequence
from functools import lru_cache

from fairvolt.control.registry.old_pages import Holding, old_pages
from fairvolt.control.registry.records import Entry
from fairvolt.units import TICKS_PER_S

OLD_DISK_TICKS = 30 * TICKS_PER_S

PagesRead = tuple[Holding, dict[int, bytes] | None]  # by version, unless the read failed
Written = tuple[Entry, bool]  # and whether it was synced


@lru_cache(2048)
def _shared(device: int, version: int, body: bytes | None) -> tuple[tuple[int, int], bytes | None]:
    """Many controllers of a host store the same record within a second or two. This lets them share one object."""
    return (device, version), body


class Disk(ABC):
    """Keeps an image of what is synced, so that a controller can crash and start again without a read.

    If it `shelves`, the image lacks the `old_pages`.
    """

    def __init__(self, stored: Iterable[Entry] = (), blank: bool = True, shelves: bool = False) -> None:
        self.shelves = shelves
        self._pages: dict[Holding, tuple[int, ...]] = {}  # the versions of those in the image
        self.writes = self.failed_writes = 0
        self.is_failing = False  # by its last write
        self._image: dict[int, dict[tuple[int, int], bytes]] = {}
        self._undo: deque[tuple[int, Entry]] = deque()  # what each recent write replaced
        self._blank = blank
        self._wiped: dict[int, bool] = {}
        for entry in sorted(stored, key=lambda entry: entry[1:3]):
            self._apply(entry)

    @abstractmethod
    def write(self, tick: int, entries: Sequence[Entry]) -> None:
        """Begin to write, in order. `poll` reports each entry once, unless its holder crashes first."""

    @abstractmethod
    def _finished(self, tick: int) -> list[Written]: ...

    @abstractmethod
    def _interrupt(self, tick: int, holders: set[int]) -> None:
        """Never report these holders' unfinished writes."""

    def _restored(self, holders: set[int]) -> None:  # noqa: B027
        """The image of these holders has been put back or erased."""

    def is_synced(self) -> bool:
        """Whether all that it was found with is known to outlast a power cut. If not, it tries again."""
        return True

    def read_pages(self, holdings: Sequence[Holding]) -> None:  # noqa: B027
        """Begin to read them. `pages_read` reports each holding once."""

    def pages_read(self) -> list[PagesRead]:
        return []

    def poll(self, tick: int) -> list[Written]:
        finished = []
        for entry, synced in self._finished(tick):
            key, body = _shared(*entry[1:])
            finished.append((Entry(entry.holder, *key, body), synced))
            self.is_failing = not synced
            if synced:
                self._land(tick, entry)
            else:
                self.failed_writes += 1
        return finished

    @property
    def holders(self) -> list[int]:
        return list(self._image)

    def load(self, holders: Iterable[int]) -> list[Entry]:
        present = sorted(self._image.keys() & holders)
        return [Entry(holder, *key, body) for holder in present for key, body in self._image[holder].items()]

    def is_blank(self, holder: int) -> bool:
        """Whether its last start was, or its next will be, on an empty disk."""
        return self._wiped.get(holder, self._blank)

    def crash(self, tick: int, holders: set[int], state: str) -> None:
        """Cut these controllers' power. Their disk is then `kept`, `old` or `lost`."""
        self._interrupt(tick, holders)
        self._wiped.update(dict.fromkeys(holders, state == "lost"))
        touched = set()
        if state == "lost":
            erased = [entry._replace(body=None) for entry in self.load(holders)]
        elif state == "old":
            erased = [old for at, old in reversed(self._undo) if old.holder in holders and at > tick - OLD_DISK_TICKS]
        else:
            erased = []
        for entry in erased:
            touched.add(entry.holder)
            self._remember(tick, self._apply(entry))
        self._restored(touched)

    def _land(self, tick: int, entry: Entry) -> None:
        self.writes += 1
        self._remember(tick, self._apply(entry))

    def _remember(self, tick: int, replaced: Entry) -> None:
        self._undo.append((tick, replaced))
        while self._undo[0][0] <= tick - OLD_DISK_TICKS:
            self._undo.popleft()

    def _apply(self, entry: Entry) -> Entry:
        """Returns what it replaced."""
        held = self._image.setdefault(entry.holder, {})
        key, body = _shared(*entry[1:])
        replaced = held.pop(key, None)
        if body is not None:
            held[key] = body
            if self.shelves and entry.is_page:
                self._shelve(entry.holder, *key)
        return Entry(entry.holder, *key, replaced)

    def _shelve(self, holder: int, device: int, new_page: int) -> None:
        held, versions = self._image[holder], (*self._pages.get((holder, device), ()), new_page)
        pages = {version: held[device, version] for version in versions if (device, version) in held}
        for version in old_pages(device, pages) or ():
            del held[device, version], pages[version]
        self._pages[holder, device] = tuple(pages)


class VirtualDisk(Disk):
    """A sync takes a tick. Of the writes under way when power is cut, an arbitrary half reach the disk."""

    def __init__(self) -> None:
        super().__init__()
        self.slow_ticks: dict[int, int] = {}  # holders whose syncs take longer
        self.full: set[int] = set()  # holders whose writes fail
        self._pending: list[tuple[int, Entry]] = []

    def write(self, tick: int, entries: Sequence[Entry]) -> None:
        self._pending += [(tick + self.slow_ticks.get(entry.holder, 1), entry) for entry in entries]

    def _finished(self, tick: int) -> list[Written]:
        if not self._pending:
            return []
        finished = [(entry, entry.holder not in self.full) for due, entry in self._pending if due <= tick]
        self._pending = [(due, entry) for due, entry in self._pending if due > tick]
        return finished

    def _interrupt(self, tick: int, holders: set[int]) -> None:
        for _, entry in self._pending:
            if entry.holder in holders - self.full and zlib.crc32(repr((tick, entry)).encode()) & 0x100:
                self._land(tick, entry)
        self._pending = [(due, entry) for due, entry in self._pending if entry.holder not in holders]
