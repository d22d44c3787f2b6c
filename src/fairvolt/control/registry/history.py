"""Which requests a device has applied, beyond the latest that its record names.

A record that has 63 or 64 hashes since the previous page is a page: it is never erased, and later records point to it.
So the pages are copied like any record, and a controller that lacks one asks for it like any record.
"""

from array import array
from bisect import bisect_left
from itertools import chain

import numpy as np

from fairvolt.control.registry.records import HASH_BYTES, ID_BYTES, NEW_ENGAGEMENT, PAGES_LIMIT, DeviceRecord, Request
from fairvolt.control.registry.replication import OwnerContext, Search
from fairvolt.control.registry.transport import Message

_SEARCH_TICKS = 100


class _Hashes:
    """Those of pages are sorted numbers, since there may be 32,768 for each device."""

    def __init__(self) -> None:
        self.latest: tuple[bytes, ...] = ()  # of the record in force
        self._paged = array("Q")

    def add_paged(self, joined: bytes) -> None:
        both = np.concatenate([np.frombuffer(self._paged, np.uint64), np.frombuffer(joined, ">u8")])
        self._paged = array("Q", np.sort(both).tobytes())

    def __contains__(self, beginning: object) -> bool:
        assert isinstance(beginning, bytes)
        at = bisect_left(self._paged, int.from_bytes(beginning.ljust(HASH_BYTES, b"\0"))) if self._paged else 0
        if at < len(self._paged) and self._paged[at].to_bytes(HASH_BYTES).startswith(beginning):
            return True
        is_whole = len(beginning) == HASH_BYTES
        return beginning in (self.latest if is_whole else [known[: len(beginning)] for known in self.latest])


class History:
    def __init__(self, context: OwnerContext) -> None:
        self.search: Search | None = None  # for the newest page that it lacks
        self.unknown_up_to = 0  # the ids of the changes up to this version may be missing; 0 if none is
        self.reseeded_at = 0  # those up to this one were given up by an operator
        self._context = context
        self.pages: list[int] = []  # versions, newest first
        self._hashes = _Hashes()
        self._given_up = 0  # the page that it had sought in vain when it was put away
        self._followed: DeviceRecord | None = None
        self._newest: tuple[int, int] | None = None

    def follow(self, record: DeviceRecord) -> None:
        """`record` is in force. Read whatever pages it points to."""
        if (is_behind := self.is_behind(record)) or not self._followed:
            self._newest, self._hashes, self.pages = (record.previous_page, record.forgot_up_to), _Hashes(), []
            self._read_from(record)
            self.search = self.search if is_behind or self.unknown_up_to != self._given_up else None
        self._followed, self._hashes.latest = record, record.request_hashes

    def is_behind(self, record: DeviceRecord) -> bool:
        return self._newest != (record.previous_page, record.forgot_up_to)

    def put_away(self) -> None:
        """While it seeks nothing. It knows no id until it follows a record again."""
        self._followed, self._hashes, self.pages, self._given_up = None, _Hashes(), [], self.unknown_up_to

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
        """Before format 4, a request's hash began with that of its id."""
        return any(each in self._hashes for each in (request.hash[:ID_BYTES], *request.hashes_of_id))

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
            self._add([page])
            self._read_from(page)

    def _read_from(self, record: DeviceRecord) -> None:
        self.search, found = None, list[DeviceRecord]()
        while record.previous_page and not record.reseeded and len(self.pages) + len(found) < PAGES_LIMIT:
            if not (page := self._stored(record.previous_page)):
                self.search = Search(self._context, record.previous_page, urgent=False)
                break
            found.append(record := page)
        if found:
            self._add(found)
        lacking = record.previous_page or record.forgot_up_to
        self.unknown_up_to, self.reseeded_at = (0, lacking) if record.reseeded else (lacking, 0)

    def _add(self, pages: list[DeviceRecord]) -> None:
        self.pages += [page.version for page in pages]
        self._hashes.add_paged(b"".join(chain.from_iterable(page.request_hashes for page in pages)))

    def _stored(self, version: int) -> DeviceRecord | None:
        return self._context.stored(version)
