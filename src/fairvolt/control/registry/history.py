"""Which requests a device has applied, beyond the latest that its record names.

A record that has 63 or 64 hashes since the previous page is a page: it is never erased, and later records point to it.
So the pages are copied like any record, and a controller that lacks one asks for it like any record.
"""

from itertools import chain

from fairvolt.control.registry.records import ID_BYTES, NEW_ENGAGEMENT, PAGES_LIMIT, Record, Request
from fairvolt.control.registry.replication import OwnerContext, Search
from fairvolt.control.registry.transport import Message

_SEARCH_TICKS = 100


class History:
    def __init__(self, context: OwnerContext) -> None:
        self.search: Search | None = None  # for the newest page that it lacks
        self.unknown_up_to = 0  # the ids of the changes up to this version may be missing; 0 if none is
        self.reseeded_at = 0  # those up to this one were given up by an operator
        self._context = context
        self.pages: list[int] = []  # versions, newest first
        self._hashes: set[bytes] = set()  # of the pages, and of the record in force
        self._old_ids: set[bytes] = set()  # how they begin, which before format 4 was the hash of the id
        self._followed: Record | None = None
        self._newest: tuple[int, int] | None = None

    def follow(self, record: Record) -> None:
        """`record` is in force. Read whatever pages it points to."""
        if self._newest != (newest := (record.previous_page, record.forgot_up_to)):
            self._newest, self._followed, self._hashes, self._old_ids, self.pages = newest, None, set(), set(), []
            self._read_from(record)
        if record is not self._followed:
            self._remember(record)
            self._followed = record

    def search_again(self) -> None:
        if self.unknown_up_to and not self.search:
            self._newest = None

    def has_applied(self, request: Request) -> bool:
        return request.is_among(self._hashes)

    def has_refused(self, request: Request) -> bool:
        return request.is_refused_among(self._hashes)

    def is_of_earlier_engagement(self, engage: Request) -> bool:
        """Of one that it has applied."""
        for record in filter(None, chain([self._followed], map(self._stored, self.pages))):
            for known in reversed(record.request_hashes):
                if known == NEW_ENGAGEMENT or engage.is_among([known]):
                    return known == NEW_ENGAGEMENT
        return False

    def knows_id(self, request: Request) -> bool:
        return request.hash[:ID_BYTES] in self._old_ids or not self._hashes.isdisjoint(request.hashes_of_id)

    def hear(self, found: Message) -> None:
        if self.search:
            self.search.hear(found)

    def step(self, tick: int) -> None:
        if not (search := self.search):
            return
        if not (page := search.record):
            search.step(tick)
            if search.age_ticks > _SEARCH_TICKS and search.denied:
                self.search = None
        elif self._context.save(page, committed=0):
            self._add(page)
            self._read_from(page)

    def _read_from(self, record: Record) -> None:
        self.search = None
        while record.previous_page and not record.reseeded and len(self.pages) < PAGES_LIMIT:
            if not (page := self._stored(record.previous_page)):
                self.search = Search(self._context, record.previous_page, urgent=False)
                break
            self._add(record := page)
        lacking = record.previous_page or record.forgot_up_to
        self.unknown_up_to, self.reseeded_at = (0, lacking) if record.reseeded else (lacking, 0)

    def _add(self, page: Record) -> None:
        self.pages.append(page.version)
        self._remember(page)

    def _remember(self, record: Record) -> None:
        self._hashes.update(record.request_hashes)
        self._old_ids.update(known[:ID_BYTES] for known in record.request_hashes)

    def _stored(self, version: int) -> Record | None:
        return self._context.stored(version)
