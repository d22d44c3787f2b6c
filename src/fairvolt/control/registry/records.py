"""A controller's durable record, and the operator's requests that change it."""

import hashlib
import struct
import zlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np

RECORD_FORMAT = 2
# A version is `epoch * VERSIONS_PER_EPOCH + n`. An epoch is granted once, so no version ever names two contents.
VERSIONS_PER_EPOCH = 1000
REMEMBERED_REQUESTS = 64  # by a record; see `history` for the earlier ones
PAGES_LIMIT = 256
SCALE_LIMIT = 1000.0
ID_BYTES = 6

_FIELDS = {1: struct.Struct("<Bf?d"), 2: struct.Struct("<Bf?dBI")}  # by format, which is their first byte
_CHECK = struct.Struct("<I")
_HASH_BYTES = 8
_SUMMARY_HASHES = 4
RECORD_LIMIT_BYTES = _FIELDS[RECORD_FORMAT].size + REMEMBERED_REQUESTS * _HASH_BYTES + _CHECK.size

Kind = Literal["enroll", "retire", "capacity"]
Status = Literal["acknowledged", "refused", "retry"]


@dataclass(frozen=True, eq=False)
class Request:
    """One attempt. Attempts with the same `id` take effect once between them."""

    id: str
    device: int
    kind: Kind
    scale: float | None = None  # multiplies the present rating
    kva: float | None = None  # or sets it
    reseed: bool = False  # if every copy of the record is lost, start again from the table
    seen_version: int = 0  # one that was in force before the first attempt was sent

    @property
    def hash(self) -> bytes:
        """What a record remembers of it: a hash of its id, then one of what it asks."""
        asks = repr((self.kind, self.scale, self.kva))
        return _digest(self.id, ID_BYTES) + _digest(asks, _HASH_BYTES - ID_BYTES)


class Record(NamedTuple):
    device: int
    version: int
    scale: float  # a float32's value, as the inverter holds it
    enrolled: bool
    anchor_soc: float  # its charge when the inverter's lifetime energy counters were both 0
    request_hashes: tuple[bytes, ...] = ()  # of the latest requests applied, oldest first
    page_fill: int = 0  # changes since the previous page
    previous_page: int = 0  # its version; 0 if there is none
    format: int = RECORD_FORMAT  # kept, since a version has only one encoding

    @property
    def forgot_up_to(self) -> int:
        """Format 1 had no pages, so a full record of it may have dropped ids."""
        return self.version if self.format == 1 and self.page_fill == REMEMBERED_REQUESTS else 0

    def encode(self) -> bytes:
        content = self._head() + b"".join(self.request_hashes)
        return content + _check(self.device, self.version, content)

    def summary(self) -> bytes:
        """The encoding without all but the latest hashes. See `completed`."""
        return self._head() + b"".join(self.request_hashes[-_SUMMARY_HASHES:]) + self.encode()[-_CHECK.size :]

    @classmethod
    def decode(cls, device: int, version: int, body: bytes) -> "Record | None":
        """None unless `body` is an undamaged record of that device and version."""
        content, check = body[: -_CHECK.size], body[-_CHECK.size :]
        fields = _FIELDS.get(content[0] if content else 0)
        if not fields or len(content) < fields.size or check != _check(device, version, content):
            return None
        hashes = tuple(content[at : at + _HASH_BYTES] for at in range(fields.size, len(content), _HASH_BYTES))
        form, scale, enrolled, anchor_soc, *paging = fields.unpack_from(content)
        page_fill, previous_page = paging or (len(hashes), 0)
        return cls(device, version, scale, enrolled, anchor_soc, hashes, page_fill, previous_page, form)

    def has_applied(self, request: Request) -> bool:
        """Lately."""
        return request.hash in self.request_hashes

    def refusal(self, request: Request, table_kva: float) -> str | None:
        """Why a new request must be refused."""
        if request.kva is not None and table_kva <= 0:
            return "the device has no rating to set"
        if not 0 <= self._scale_after(request, table_kva) <= SCALE_LIMIT:
            return f"the rating must stay between 0 and {SCALE_LIMIT:g} times the installed one"
        return None

    def after(self, request: Request, table_kva: float, version: int) -> "Record":
        return self._replace(
            version=version,
            scale=float(np.float32(self._scale_after(request, table_kva))),
            enrolled=self.enrolled if request.kind == "capacity" else request.kind == "enroll",
            request_hashes=(*self.request_hashes, request.hash)[-REMEMBERED_REQUESTS:],
            page_fill=self.page_fill % REMEMBERED_REQUESTS + 1,
            previous_page=self.version if self.page_fill == REMEMBERED_REQUESTS else self.previous_page,
            format=RECORD_FORMAT,
        )

    def _head(self) -> bytes:
        paging = (self.page_fill, self.previous_page) if self.format > 1 else ()
        return _FIELDS[self.format].pack(self.format, self.scale, self.enrolled, self.anchor_soc, *paging)

    def _scale_after(self, request: Request, table_kva: float) -> float:
        if request.kva is not None:
            return request.kva / table_kva
        return self.scale if request.scale is None else self.scale * request.scale


class Answer(NamedTuple):
    request: Request
    status: Status
    reason: str = ""
    record: Record | None = None  # once acknowledged: the device's present one
    tick: int = 0  # and the measurement that showed it in force


class Entry(NamedTuple):
    """One version of one device's record on the disk of `holder`, which may be that device. No body erases it."""

    holder: int
    device: int
    version: int
    body: bytes | None


def is_page(body: bytes) -> bool:
    """Of an undamaged record."""
    return _page_fill(body) == REMEMBERED_REQUESTS


def completed(device: int, version: int, summary: bytes, earlier: Iterable[bytes]) -> bytes | None:
    """The encoded record, from its summary and one of the encoded records shortly before it."""
    if not (fields := _FIELDS.get(summary[0] if summary else 0)):
        return None
    head, latest, check = summary[: fields.size], summary[fields.size : -_CHECK.size], summary[-_CHECK.size :]
    for body in earlier:
        known = body[_FIELDS[body[0]].size : -_CHECK.size]
        for repeated in range(0, len(latest), _HASH_BYTES):
            content = head + (known + latest[repeated:])[-REMEMBERED_REQUESTS * _HASH_BYTES :]
            if known.endswith(latest[:repeated]) and _check(device, version, content) == check:
                return content + check
    return None


def _page_fill(body: bytes) -> int:
    fields = _FIELDS[body[0]]
    return fields.unpack_from(body)[4] if body[0] > 1 else (len(body) - fields.size) // _HASH_BYTES


def _digest(text: str, size: int) -> bytes:
    return hashlib.blake2b(text.encode(), digest_size=size).digest()


def _check(device: int, version: int, content: bytes) -> bytes:
    return _CHECK.pack(zlib.crc32(struct.pack("<II", device, version) + content))
