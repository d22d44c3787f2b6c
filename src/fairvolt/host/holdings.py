"""At a handover a controller moves with its stored entries, so to the registry it has only restarted.

Before a host starts under a new placement, it fetches those entries, and what it is to back up, from the hosts that had
them. No source deletes anything, and a host notes a source only once it has synced all of it. So any step may be
repeated.
"""

import secrets
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import lru_cache, partial
from http import HTTPStatus
from pathlib import Path

from fairvolt.control.facts.as_items import host_of_store, is_apart, spares, stored_item
from fairvolt.control.facts.fact import APART, FIRST_ON_DISK, is_fact, stored_fact
from fairvolt.control.facts.keeping import carried_to
from fairvolt.control.registry.placement import backup_holder
from fairvolt.control.registry.records import Entry
from fairvolt.host.access import machines_access
from fairvolt.host.api_client import call
from fairvolt.host.api_messages import REQUESTS_PATH, list_field
from fairvolt.host.api_server import Json, JsonServer, Reply, retry
from fairvolt.host.changeover import Changeover
from fairvolt.host.grid_copy import SITE_FILES
from fairvolt.host.placements import HANDOVER_PATH
from fairvolt.host.store_file import FILE_NAME, open_store, read_store
from fairvolt.logs import log
from fairvolt.store.quorums import may_hide_copies
from fairvolt.wire.addresses import listening, own_address
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.moves import Moves

_PATH = "/v1/holdings"
_PAGE_ENTRIES = 20_000
_PATIENCE_S = 3.0  # for a silent source. Its controllers then start as on an empty disk, and again when it is back
_TIMEOUT_S = 2.0
_PAUSE_S = 0.05
_AT_ONCE = 16


def migrate(data: Path) -> None:
    """Drops the installations, which the tables now have, and the tallies and home notes, which go by the old hosts."""
    joins, _, tallies = SITE_FILES
    for path in [*data.glob(joins.format("*")), *data.glob(tallies.format("*"))]:
        path.unlink()
    if read_store(data / FILE_NAME).entries:
        with closing(open_store(data / FILE_NAME)) as store:
            store.execute("DELETE FROM records WHERE version = 0 AND holder >= ?", [backup_holder(0)])


def due_to(host: int, source: int, entries: Iterable[Entry], moves: Moves) -> Iterator[Entry]:
    """Those of a source's entries that a host needs, as it is to file them."""
    is_own = moves.after == host
    own, moved = set(moves.ids[is_own].tolist()), set(moves.ids[is_own & (moves.before == source)].tolist())
    backed_up = set(moves.ids[moves.backed_up_on(host)].tolist())
    seen: set[bytes | None] = set()
    for entry in entries:
        if entry.holder in moved:
            yield entry
        elif own and is_fact(entry) and entry.body not in seen:
            # Every source gives its facts. Otherwise a host that lacks one source could vouch that a zone has no
            # orders.
            seen.add(entry.body)
            yield from filter(None, [carried_to(host, entry)])
        if entry.version and not is_fact(entry) and (entry.device in own or entry.device in backed_up):
            yield entry._replace(holder=entry.device if entry.device in own else backup_holder(host))


def merge_into(path: Path, entries: Iterable[Entry]) -> None:
    """A version of a record has one content, and of two facts the greater wins."""
    held, news = {entry[:3]: entry for entry in read_store(path).entries}, []
    for entry in entries:
        while (known := held.get(entry[:3])) and _are_both_kept(entry, known):
            entry = entry._replace(device=FIRST_ON_DISK + APART, version=entry.version + 1 if is_apart(entry) else 0)
        if not known or (is_fact(entry) and _rank(entry) > _rank(known)):
            held[entry[:3]] = entry
            news.append(entry)
    if news:
        with closing(open_store(path)) as store:
            store.execute("BEGIN IMMEDIATE")
            store.executemany("INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?)", news)
            store.execute("COMMIT")


def _are_both_kept(row: Entry, other: Entry) -> bool:
    """Each source numbers the rows apart in its own way."""
    if not (is_fact(row) and (item := stored_item(row)) and (known := stored_item(other))):
        return False
    return item.key != known.key or spares(max(item, known), min(item, known))


def _rank(row: Entry) -> tuple:
    """An earlier release's book had an order in the very row that the store has for it."""
    if (host := host_of_store(row.holder)) is None:
        return stored_fact(row) or ()
    return ((carried := carried_to(host, row)) and stored_item(carried)) or ()


def _reseeds(message: Json) -> bool:
    requests = list_field(message, "requests", dict) if "requests" in message else [message]
    return any(request.get("reseed") for request in requests)


class Holdings:
    """For one start of a host."""

    def __init__(self, folder: ClusterFolder, index: int, listen: str | None, changeover: Changeover) -> None:
        self._folder, self._index, self._changeover = folder, index, changeover
        self._moves = None if self._is_over else folder.moves()
        self._closed, self._is_refused, changeover.lacking = threading.Event(), False, set()
        if self._moves:
            self._hosts = (addresses := folder.addresses()).hosts
            self._listed_hosts = self._hosts.copy()
            self._due_to, self._reading = lru_cache(_AT_ONCE)(self._listed), secrets.token_hex(8)
            self._has_read = threading.Event()
            address = own_address((listen or self._hosts[index][0], self._hosts[index][1]))
            self._access_by = partial(machines_access, folder, addresses)
            with folder.keyring("host", index, changeover.data) as keyring:
                self._access = self._access_by(keyring)
                with listening(address):
                    server = JsonServer(address, keyring, self._route_at_first)
                with closing(server):
                    self._fetch(self._moves)

    def route(self, path: str, message: Json | None) -> Reply | None:
        if path == REQUESTS_PATH and message and (reason := self.awaits()) and _reseeds(message):
            return retry(f"its record may not be lost: {reason}")
        if not path.startswith(f"{_PATH}/"):
            return self._changeover.route(path, message)
        placement, _, rest = path.removeprefix(f"{_PATH}/").partition("/")
        host, _, first = rest.partition("/")
        if placement != str(self._changeover.taken_up.placement) or not (host.isdecimal() and first.isdecimal()):
            return retry("it is not under that placement")
        if self._is_over:
            return Reply(HTTPStatus.OK, {"finished": True})
        if not (self._moves and self._has_read.wait(_TIMEOUT_S)):
            return retry("it has not read its disk")
        rows = (listed := self._due_to(int(host)))[int(first) : int(first) + _PAGE_ENTRIES]
        return Reply(HTTPStatus.OK, {"reading": self._reading, "count": len(listed), "entries": rows})

    def awaits(self) -> str:
        lacking = " ".join(map(str, sorted(self._changeover.lacking)))
        return f"it has yet to fetch from these hosts: {lacking}" if lacking and not self._is_over else ""

    def is_blank(self) -> bool:
        """Whether this host is new, and lacks so many sources that they may have the only copies of an order."""
        if not (self.awaits() and self._moves) or self._index in self._moves.before:
            return False
        return may_hide_copies(len(self._changeover.lacking)) or not self._changeover.taken_up.fetched

    def close(self) -> None:
        self._closed.set()

    @property
    def _is_over(self) -> bool:
        return self._changeover.taken_up.finished >= self._changeover.taken_up.placement

    def _route_at_first(self, path: str, message: Json | None) -> Reply:
        return (path != HANDOVER_PATH and self.route(path, message)) or retry("the host is moving")

    def _listed(self, host: int) -> list[tuple[int, int, int, str]]:
        assert self._moves
        due = dict.fromkeys(due_to(host, self._index, self._stored, self._moves))
        return [(*entry[:3], (entry.body or b"").hex()) for entry in due]

    def _fetch(self, moves: Moves) -> None:
        changeover, path = self._changeover, self._changeover.data / FILE_NAME
        # Opening the file beside the running store would drop SQLite's locks. So it is read now, and never again.
        self._stored = read_store(path).entries
        self._has_read.set()
        sources = sorted(moves.sources(self._index).difference(changeover.taken_up.fetched))
        with ThreadPoolExecutor(_AT_ONCE) as pool:
            answers = dict(zip(sources, pool.map(self._all_from, sources), strict=True))
        given = {source: entries for source, entries in answers.items() if entries is not None}
        own = due_to(self._index, self._index, self._stored, moves)
        merge_into(path, [*own, *(entry for entries in given.values() for entry in entries)])
        if given:
            changeover.note(fetched=(*changeover.taken_up.fetched, *given))
        changeover.lacking = answers.keys() - given
        if self.awaits():
            log("waiting_for_hosts", level="warning", advice=f"{self.awaits()}. Start them")
            threading.Thread(target=self._watch_for_sources, daemon=True).start()

    def _all_from(self, source: int) -> list[Entry] | None:
        entries, reading, until_s = list[Entry](), "", time.monotonic() + _PATIENCE_S
        while time.monotonic() < until_s and not self._is_over:
            page = self._page(source, len(entries))
            if page.get("finished"):
                self._changeover.note(finished=self._changeover.taken_up.placement)
            elif "entries" not in page:
                time.sleep(_PAUSE_S)
            elif entries and page["reading"] != reading:
                entries = []
            else:
                entries += (Entry(*key, bytes.fromhex(body)) for *key, body in page["entries"])  # type: ignore[call-arg]
                reading, until_s = page["reading"], time.monotonic() + _PATIENCE_S
                if len(entries) >= page["count"]:
                    return entries
        return None

    def _page(self, source: int, first: int) -> Json:
        path = f"{_PATH}/{self._changeover.taken_up.placement}/{self._index}/{first}"
        listed = self._listed_hosts[source]
        # A replacement's address is only in the operator's list, and may not be reachable from here. So both are tried.
        for address in dict.fromkeys([self._changeover.told_addresses.get(source, listed), listed]):
            self._hosts[source] = address
            code, page = call(address, self._access, path, None, _TIMEOUT_S)
            if code:
                break
        self._is_refused |= code == HTTPStatus.UNAUTHORIZED
        return page

    def _watch_for_sources(self) -> None:
        while not self._closed.wait(1) and not self._is_over:
            if self._is_refused:  # the running host may have saved a later credential
                with self._folder.keyring("host", self._index, self._changeover.data) as keyring:
                    self._access, self._is_refused = self._access_by(keyring), False
            is_back = any("status" not in self._page(source, 0) for source in self._changeover.lacking)
            if is_back and not self._closed.is_set():
                self._changeover.begin_again()
