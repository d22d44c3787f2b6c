"""A host leaves old pages of request ids on its disk, and has them in memory only while they are in use.

No step waits for a read. Whoever needs the pages asks again in the next, or leaves word of what is to be done.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import partial

from fairvolt.control.registry.records import DeviceRecord, Entry, is_page
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import Message

Holding = tuple[int, int]  # a holder, and the device whose versions it has

_PAGES_IN_MEMORY = 2  # and the one before them
_IN_USE_TICKS = 15  # a call over the hosts' network is repeated within this time
_MOST_WAITING = 1024  # for one holding
_TRIMS_EVERY = 32  # pages, on average


def old_pages(device: int, versions: Mapping[int, bytes]) -> list[int] | None:
    """Those that leave memory. None if there are so few pages that none can have left it."""
    pages = sorted(version for version, body in versions.items() if is_page(body))
    if len(pages) < _PAGES_IN_MEMORY:
        return None
    last = DeviceRecord.decode(device, pages[-_PAGES_IN_MEMORY], versions[pages[-_PAGES_IN_MEMORY]])
    return [version for version in pages if last and version < last.previous_page]


class ShelvingStore(ReplicaStore):
    shelves = True

    def __init__(self, send: Callable[[int, Message, int], None]) -> None:
        super().__init__(send)
        self._tick = 0
        self._shelved: set[Holding] = set()  # memory may lack some of their pages
        self._in_use_until: dict[Holding, int] = {}
        self._waiting: dict[Holding, list[Callable[[], object]]] = {}  # for a read
        self._unasked: list[Holding] = []

    def forget(self, holder: int) -> None:
        for device in self._synced.get(holder, ()):
            self._shelved.discard(holding := (holder, device))
            self._waiting.pop(holding, None)
            self._in_use_until.pop(holding, None)
        super().forget(holder)

    def load(self, entries: Iterable[Entry]) -> None:
        super().load(entries := list(entries))
        for holder, device, version, _ in entries:
            if (body := self.find(holder, device, version)) and is_page(body):
                self._in_use_until.setdefault((holder, device), 0)

    def has_pages(self, holder: int, device: int) -> bool:
        if (holding := (holder, device)) not in self._shelved:
            self._in_use_until[holding] = self._tick + _IN_USE_TICKS
        elif holding not in self._waiting:
            self._waiting[holding] = []
            self._unasked.append(holding)
        return holding not in self._shelved

    def with_pages(self, holder: int, device: int, action: Callable[[], object]) -> None:
        if self.has_pages(holder, device):
            action()
        elif len(waiting := self._waiting[holder, device]) < _MOST_WAITING:
            waiting.append(action)

    def serve(self, holder: int, host: int, message: Message) -> None:
        self._once_known(holder, message.device, message.version, partial(super().serve, holder, host, message))

    def take_over(self, entry: Entry) -> None:
        self._once_known(entry.holder, entry.device, entry.version, partial(super().take_over, entry))

    def exchange(self, read: Iterable[tuple[Holding, dict[int, bytes] | None]]) -> list[Holding]:
        """Before each step, with the pages that the disk has read, or None where it failed. Returns those to read."""
        self._tick += 1
        for holding, pages in read:
            if (waiting := self._waiting.pop(holding, None)) is not None and pages is not None:
                self._take_down(holding, pages)
                for action in waiting:
                    action()
        for holding, until_tick in list(self._in_use_until.items()):
            if until_tick <= self._tick and holding not in self._waiting:
                self._put_away(holding)
        unasked, self._unasked = self._unasked, []
        return unasked

    def finish(self, entry: Entry, synced: bool, running: bool) -> None:
        """Nobody may ever ask for a neighbor's pages, so now and then it reads them to erase the oldest."""
        super().finish(entry, synced, running)
        if entry.body and is_page(entry.body) and entry.body[-1] % _TRIMS_EVERY == 0:  # a byte of its checksum
            self.has_pages(entry.holder, entry.device)

    def _once_known(self, holder: int, device: int, version: int, action: Callable[[], object]) -> None:
        """Once memory shows whether the disk has this version."""
        if version in (versions := self.versions(holder, device)) or version > max(versions, default=0):
            action()
        else:
            self.with_pages(holder, device, action)

    def _take_down(self, holding: Holding, pages: dict[int, bytes]) -> None:
        (versions := self.versions(*holding)).update(pages)
        for version in pages.keys() - self._kept(versions, 0):
            del versions[version]
            self._writes.append(Entry(*holding, version, None))
        self._shelved.remove(holding)
        self.has_pages(*holding)

    def _put_away(self, holding: Holding) -> None:
        del self._in_use_until[holding]
        if (old := old_pages(holding[1], versions := self.versions(*holding))) is not None:
            self._shelved.add(holding)
            # A new dict, since one never shrinks.
            self._synced[holding[0]][holding[1]] = {kept: versions[kept] for kept in sorted(versions.keys() - old)}
