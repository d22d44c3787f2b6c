"""A host checks many records' copies at once, with one list for each other host. journal/decisions/changes-a-second.md

A controller calls for itself only if that shows too few copies. A host that is silent shows none.
"""

import struct
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from fairvolt.control.registry.placement import backup_holder
from fairvolt.control.registry.records import RECORD_LIMIT_BYTES
from fairvolt.control.registry.replicas import ReplicaStore
from fairvolt.control.registry.transport import HostMail, Message, MessageType

ROUND_TICKS = 5  # an answer takes two

_CHECK_BYTES = 4  # the end of a record. Its version alone does not show that a copy is the one meant
_LINE = struct.Struct(f"<III{_CHECK_BYTES}s")  # holder, device and version first
_LINES_PER_LIST = RECORD_LIMIT_BYTES // _LINE.size


class Stock(NamedTuple):
    """A record in force, and where its copies should be."""

    host: int
    device: int
    version: int
    body: bytes
    backup_hosts: list[int]
    neighbors: dict[int, int]  # the host of each one that is on another


class Stocktaking:
    def __init__(self) -> None:
        self._stocks: list[Stock] = []
        self._unanswered: dict[tuple[int, int, int, int], list[tuple[int, int]]] = {}  # each list's holders and devices
        self._is_held: dict[tuple[int, int], bool] = {}

    def begin(self, tick: int, stocks: Iterable[Stock]) -> Iterator[HostMail]:
        self._stocks, self._unanswered, self._is_held = [*stocks], {}, {}
        lines = defaultdict[tuple[int, int], list[tuple[int, int, int, bytes]]](list)
        for host, device, version, body, backup_hosts, neighbors in self._stocks:
            for holder, other in (*((backup_holder(each), each) for each in backup_hosts), *neighbors.items()):
                lines[host, other].append((holder, device, version, body[-_CHECK_BYTES:]))
        for (host, other), own in lines.items():
            for first in range(0, len(own), _LINES_PER_LIST):
                listed = own[first : first + _LINES_PER_LIST]
                check = zlib.crc32(body := b"".join(_LINE.pack(*line) for line in listed))
                self._unanswered[host, other, tick, check] = [line[:2] for line in listed]
                yield HostMail(other, Message(MessageType.STOCK_LIST, check, tick, host=host, body=body))

    def hear(self, host: int, answer: Message) -> None:
        listed = self._unanswered.pop((host, answer.host, answer.version, answer.device), ())
        self._is_held.update(zip(listed, map(bool, answer.body), strict=False))

    def findings(self, other_copies: int) -> Iterator[tuple[Stock, bool, list[int]]]:
        """Of the round that ends: each stock, whether it has enough copies, and the neighbors that lack theirs."""
        for stock in self._stocks:
            device, is_held = stock.device, self._is_held.get
            holding_hosts = {host for neighbor, host in stock.neighbors.items() if is_held((neighbor, device))}
            is_backed_up = all(is_held((backup_holder(host), device)) for host in stock.backup_hosts)
            lacking = [neighbor for neighbor in stock.neighbors if is_held((neighbor, device)) is False]
            yield stock, is_backed_up and len(holding_hosts) >= other_copies, lacking

    def lacking_backups(self, stock: Stock) -> list[int]:
        return [host for host in stock.backup_hosts if self._is_held.get((backup_holder(host), stock.device)) is False]


def checked_off(host: int, listing: Message, replicas: ReplicaStore) -> Message:
    """The answer has a byte for each line: whether that copy is synced."""
    lines = _LINE.iter_unpack(listing.body) if len(listing.body) % _LINE.size == 0 else ()
    held = bytes((replicas.find(*key) or b"").endswith(check) for *key, check in lines)
    return listing.answer(MessageType.IN_STOCK, host, held)
