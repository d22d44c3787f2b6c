"""Which requests a device has applied, beyond the latest that its record names.

Every 64th record is a page: it is never erased, and later records point to it. So the pages are copied like any record,
and a controller that lacks one asks for it like any record.
"""

from fairvolt.control.registry.records import ID_BYTES, PAGES_LIMIT, Record, Request
from fairvolt.control.registry.replication import OwnerContext, Search
from fairvolt.control.registry.transport import Message

_SEARCH_TICKS = 100


class History:
    def __init__(self, context: OwnerContext) -> None:
        self.search: Search | None = None  # for the newest page that it lacks
        self.unknown_up_to = 0  # the ids of the changes up to this version may be missing; 0 if none is
        self._context = context
        self._hashes: dict[bytes, bytes] = {}  # by their first part, which is the hash of the id
        self._pages: list[int] = []  # versions, newest first
        self._newest: tuple[int, int] | None = None
        self._turn = 0

    def follow(self, record: Record) -> None:
        """`record` is in force. Read whatever pages it points to."""
        if self._newest == (newest := (record.previous_page, record.forgot_up_to)):
            return
        self._newest, self._hashes, self._pages = newest, {}, []
        self._read_from(record)

    def search_again(self) -> None:
        if self.unknown_up_to and not self.search:
            self._newest = None

    def next_page(self) -> Record | None:
        """Each in turn, to check its copies."""
        self._turn += 1
        return self._stored(self._pages[-self._turn % len(self._pages)]) if self._pages else None

    def hash_with_id_of(self, request: Request, record: Record) -> bytes | None:
        id_hash = request.hash[:ID_BYTES]
        return next((known for known in record.request_hashes if known.startswith(id_hash)), self._hashes.get(id_hash))

    def hear(self, found: Message) -> None:
        if self.search:
            self.search.hear(found)

    def step(self, tick: int) -> None:
        if not (search := self.search):
            return
        if not (page := search.record):
            search.step(tick)
        elif self._context.save(page, committed=0):
            self._add(page)
            self._read_from(page)
            return
        else:
            search.age_ticks += 1
        if search.age_ticks > _SEARCH_TICKS:
            self.search = None

    def _read_from(self, record: Record) -> None:
        self.search = None
        while record.previous_page and len(self._pages) < PAGES_LIMIT:
            if not (page := self._stored(record.previous_page)):
                self.search = Search(self._context, record.previous_page, urgent=False)
                break
            self._add(record := page)
        self.unknown_up_to = record.previous_page or record.forgot_up_to

    def _add(self, page: Record) -> None:
        self._pages.append(page.version)
        self._hashes.update((known[:ID_BYTES], known) for known in page.request_hashes)

    def _stored(self, version: int) -> Record | None:
        return self._context.stored(version)
