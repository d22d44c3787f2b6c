"""A controller's durable record, and the operator's requests that change it."""

import hashlib
import struct
import zlib
from collections.abc import Container, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import Literal, NamedTuple, get_args

import numpy as np

from fairvolt.units import Array

# Formats 2 and 3 are laid out as 4 and 5, but remember a request by its `hash` alone, and cannot say `absent`.
RECORD_FORMAT = 4
AGENT_RECORD_FORMAT = 5  # followed by an engagement
# A version is `epoch * VERSIONS_PER_EPOCH + n`. An epoch is granted once, so no version ever names two contents.
VERSIONS_PER_EPOCH = 1000
EPOCHS_AT_ONCE = 100  # a block. A grid process that may have forgotten something goes on in a later one
LATEST_VERSION = 2**32 - 1
EARLIEST_VERSION = 1  # as a `seen_version`: the first attempt may have come before every change
REMEMBERED_REQUESTS = 64  # hashes in a record, one or two for each request; see `history` for the earlier ones
REQUEST_TIMEOUT_TICKS = 30  # then a request is answered "try again"
PAGES_LIMIT = 512
SCALE_LIMIT = 1000.0  # of one request
MOST_SCALE = 20.0  # of the installed rating
_MOST_KVA_STEP = 4
_SCALE_ROUNDING = 1.0001
_TABLE_ROUNDING = 2e-7  # of its 32-bit ratings
ID_BYTES = 6
NOTE_LIMIT_BYTES = 700
NEW_ENGAGEMENT = b"\0engaged"  # in the place of a hash: every `engage` before it was refused, or released since

_PAGED = struct.Struct("<BfBdBI")
_FIELDS = {1: struct.Struct("<BfBd")} | dict.fromkeys((2, 3, 4, 5), _PAGED)  # by format, which is their first byte
_WITH_ENGAGEMENT = (3, AGENT_RECORD_FORMAT)
_ENROLLED, _ABSENT, _RESEEDED = 1, 2, 4  # bits of one byte
_PAGE_FILL = REMEMBERED_REQUESTS - 1  # from here on, the next request's hashes might not fit
_ENGAGEMENT = struct.Struct("<?BH")  # after `asked_by` and the note, with their lengths
_WITNESS_LIST, _BEFORE_WITNESSES = struct.Struct("<2s?B"), b"\0W"  # no note begins so, since it is deflated
_CHECK = struct.Struct("<I")
HASH_BYTES = 8
_SUMMARY_HASHES = 4
LEAST_PAGE_BYTES = _PAGE_FILL * HASH_BYTES
RECORD_LIMIT_BYTES = _FIELDS[RECORD_FORMAT].size + REMEMBERED_REQUESTS * HASH_BYTES + _CHECK.size

Kind = Literal["enroll", "retire", "capacity"]
EngagementKind = Literal["engage", "release", "note"]  # only agents take these
Status = Literal["acknowledged", "refused", "retry"]


@dataclass(frozen=True, eq=False)
class Request:
    """One attempt. Attempts with the same `id` take effect once between them."""

    id: str
    device: int
    kind: Kind | EngagementKind
    scale: float | None = None  # multiplies the present rating
    kva: float | None = None  # or sets it
    reseed: bool = False  # if every copy of the record is lost, start again from the table
    seen_version: int = 0  # one that was in force before the first attempt was sent
    note: bytes = b""  # replaces the engagement's
    engaged: bool | None = None  # with a note: its probe has passed, or it gives up the engagement

    @cached_property
    def hash(self) -> bytes:
        """Its name in an engagement, and all that formats before 4 remembered: its id, and 16 bits of what it asks."""
        asks = repr((self.kind, self.scale, self.kva))
        return _digest(self.id, ID_BYTES) + _digest(asks, HASH_BYTES - ID_BYTES)

    @cached_property
    def hashes(self) -> tuple[bytes, ...]:
        """What a record remembers of it: a hash of its id and kind, and one that includes its number if it has one."""
        if self.scale is None and self.kva is None:
            return (_hash_of(self.id, self.kind),)
        return _hash_of(self.id, self.kind), _hash_of(self.id, self.kind, self.scale, self.kva)

    @cached_property
    def hashes_of_id(self) -> set[bytes]:
        """A record that has taken any request with this id remembers one of these."""
        return {_hash_of(self.id, kind) for kind in (*get_args(Kind), *get_args(EngagementKind))}

    @cached_property
    def as_refused(self) -> "Request":
        """A change of nothing, by which a record remembers that it refused this. The id stays free for a correction."""
        return self._refusing(self.hashes[-1])

    def is_among(self, hashes: Container[bytes]) -> bool:
        return self.hashes[-1] in hashes or self.hash in hashes

    def is_refused_among(self, hashes: Container[bytes]) -> bool:
        return self.as_refused.is_among(hashes) or self._refusing(self.hash).is_among(hashes)

    def _refusing(self, refused: bytes) -> "Request":
        return Request(f"refused\0{refused.hex()}", self.device, "capacity")


class WitnessList(NamedTuple):
    """Of a box that started before all its neighbors existed. A list on its own disk alone could be an old one."""

    ids: frozenset[int]
    is_growing: bool  # some of them may have yet to store this

    def encode(self) -> bytes:
        head = _WITNESS_LIST.pack(_BEFORE_WITNESSES, self.is_growing, len(self.ids))
        return head + struct.pack(f"<{len(self.ids)}H", *sorted(self.ids))


class Engagement(NamedTuple):
    """Whether an agent drives its inverter: released, then asked to, then engaged once its probe has passed."""

    asked_by: bytes = b""  # the hash of the `engage`; empty once it is released
    engaged: bool = False
    note: bytes = b""  # what its driver has learned of the inverter, and must put back
    witnesses: WitnessList | None = None  # it travels in front of the note, so neighbors of any release store it

    def released(self) -> "Engagement":
        return self._replace(asked_by=b"", engaged=False)

    def after(self, request: Request) -> "Engagement":
        if request.kind == "engage" and not self.engaged:
            return self._replace(asked_by=request.hash)
        new = self._replace(note=request.note) if request.kind == "note" else self
        if request.kind == "release" or request.engaged is False:
            return new.released()
        return new._replace(engaged=True) if request.engaged and self.asked_by else new

    def encode(self) -> bytes:
        note = (self.witnesses.encode() if self.witnesses else b"") + self.note
        return self.asked_by + note + _ENGAGEMENT.pack(self.engaged, len(self.asked_by), len(note))


class BarredScales(NamedTuple):
    """The ratings that a real inverter cannot be held at just now. One that is among them already may go lower."""

    above: float = 0.0
    below: float = 0.0
    reason: str = ""

    def includes(self, scale: float) -> bool:
        return self.above < scale < self.below


class DeviceRecord(NamedTuple):
    device: int
    version: int
    scale: float  # a float32's value, as the inverter holds it
    enrolled: bool
    anchor_soc: float  # its charge when the inverter's lifetime energy counters were both 0
    request_hashes: tuple[bytes, ...] = ()  # of the latest requests applied, oldest first
    page_fill: int = 0  # hashes since the previous page
    previous_page: int = 0  # its version; 0 if there is none
    format: int = RECORD_FORMAT  # kept, since a version has only one encoding
    engagement: Engagement | None = None  # an agent's
    absent: bool = False  # it has been neither enrolled nor retired
    reseeded: bool = False  # `previous_page` is the record that was lost, and is not sought

    @property
    def forgot_up_to(self) -> int:
        """Format 1 had no pages, so a full record of it may have dropped ids."""
        return self.version if self.format == 1 and self.page_fill == REMEMBERED_REQUESTS else 0

    def encode(self) -> bytes:
        content = self._head() + b"".join(self.request_hashes) + (self.engagement.encode() if self.engagement else b"")
        return content + _check(self.device, self.version, content)

    def summary(self) -> bytes:
        """The encoding without the engagement, and with only the latest hashes. See `completed`."""
        return self._head() + b"".join(self.request_hashes[-_SUMMARY_HASHES:]) + self.encode()[-_CHECK.size :]

    @classmethod
    @lru_cache(1024)  # each of a host's holders checks the same bytes, several times
    def decode(cls, device: int, version: int, body: bytes) -> "DeviceRecord | None":
        """None unless `body` is an undamaged record of that device and version."""
        if not is_record(device, version, body):
            return None
        content, fields = body[: -_CHECK.size], _FIELDS[body[0]]
        known, engagement = _parts(content)
        hashes = struct.unpack_from(f"{HASH_BYTES}s" * (len(known) // HASH_BYTES), known)
        form, scale, state, anchor_soc, *paging = fields.unpack_from(content)
        page_fill, previous_page = paging or (len(hashes), 0)
        enrolled, absent, reseeded = bool(state & _ENROLLED), bool(state & _ABSENT), bool(state & _RESEEDED)
        paged = hashes, page_fill, previous_page
        return cls(device, version, scale, enrolled, anchor_soc, *paged, form, engagement, absent, reseeded)

    def has_applied(self, request: Request) -> bool:
        """Whether it has lately applied the request, or noted it as refused."""
        return request.is_among(self.request_hashes) or request.is_refused_among(self.request_hashes)

    def refusal(
        self, request: Request, table_kva: float, most_scale: float, barred: BarredScales | None = None
    ) -> str | None:
        """Why a new request must be refused."""
        if request.kva is not None and table_kva <= 0:
            return "the device has no rating to set"
        if request.kva is not None and request.kva > _MOST_KVA_STEP * table_kva * max(self.scale, 1):
            return f"{request.kva:g} kVA is far above its {table_kva:g}; `kva` is in kVA, not watts"
        if not 0 <= self._scale_after(request, table_kva) <= max(most_scale * _SCALE_ROUNDING, self.scale):
            return f"its rating cannot be raised past {most_scale * table_kva:.4g} kVA; a `scale` of 0.5 halves it"
        scale = self._scale_after(request, table_kva)
        if barred and barred.includes(scale) and (scale > self.scale or not barred.includes(self.scale)):
            return barred.reason
        return None

    def after(self, request: Request, table_kva: float, version: int) -> "DeviceRecord":
        was_page = self.page_fill >= _PAGE_FILL
        begins_anew = request.kind == "engage" and self.engagement and not self.engagement.asked_by
        hashes = (NEW_ENGAGEMENT, *request.hashes) if begins_anew else request.hashes
        return self._replace(
            version=version,
            scale=float(np.float32(self._scale_after(request, table_kva))),
            enrolled={"enroll": True, "retire": False}.get(request.kind, self.enrolled),
            absent=self.absent and request.kind not in ("enroll", "retire"),
            request_hashes=(*self.request_hashes, *hashes)[-REMEMBERED_REQUESTS:],
            page_fill=(0 if was_page else self.page_fill) + len(hashes),
            previous_page=self.version if was_page else self.previous_page,
            reseeded=self.reseeded and not was_page,
            format=AGENT_RECORD_FORMAT if self.engagement else RECORD_FORMAT,
            engagement=self.engagement and self.engagement.after(request),
        )

    def with_engagement(self, engagement: Engagement) -> "DeviceRecord":
        return self._replace(format=AGENT_RECORD_FORMAT, engagement=engagement)

    def _head(self) -> bytes:
        paging = (self.page_fill, self.previous_page) if self.format > 1 else ()
        state = _ENROLLED * self.enrolled | _ABSENT * self.absent | _RESEEDED * self.reseeded
        return _FIELDS[self.format].pack(self.format, self.scale, state, self.anchor_soc, *paging)

    def _scale_after(self, request: Request, table_kva: float) -> float:
        """The table's own kVA must come to 1, or on a real inverter a cut of a rounding error would stay in force."""
        if request.kva is None and request.scale is None:
            return self.scale
        scale = self.scale * (request.scale or 0) if request.kva is None else request.kva / table_kva
        return 1.0 if 0 < 1 - scale < _TABLE_ROUNDING else scale


def wrapped(device: int, version: int, content: bytes) -> bytes:
    """A disk keeps only what passes a record's check. So a claim or a view stands in a blank record's hashes."""
    return DeviceRecord(device, version, 0.0, False, 0.0, (content,)).encode()


def unwrapped(device: int, version: int, body: bytes) -> bytes:
    """Empty if it is damaged."""
    record = DeviceRecord.decode(device, version, body)
    return b"".join(record.request_hashes) if record else b""


class Answer(NamedTuple):
    request: Request
    status: Status
    reason: str = ""
    record: DeviceRecord | None = None  # once acknowledged: the device's present one
    tick: int = 0  # and the measurement that showed it in force
    excess: float = 0.0  # by how much that read past the rating, in kW or kvar; only a real meter may


class Entry(NamedTuple):
    """One version of one device's record on the disk of `holder`, which may be that device. No body erases it."""

    holder: int
    device: int
    version: int
    body: bytes | None

    @property
    def is_page(self) -> bool:
        body = self.body or b""
        return len(body) >= LEAST_PAGE_BYTES and is_record(self.device, self.version, body) and is_page(body)


def block_of(epochs: Array | int) -> Array:
    return (np.asarray(epochs, np.int64) - 1) // EPOCHS_AT_ONCE


def is_record(device: int, version: int, body: bytes) -> bool:
    content, check = body[: -_CHECK.size], body[-_CHECK.size :]
    fields = _FIELDS.get(content[0] if content else 0)
    return fields is not None and len(content) >= fields.size and check == _check(device, version, content)


def is_page(body: bytes) -> bool:
    """Of an undamaged record."""
    return _page_fill(body) >= _PAGE_FILL


def completed(device: int, version: int, summary: bytes, earlier: Iterable[bytes]) -> bytes | None:
    """The encoded record, from its summary and one of the encoded records shortly before it."""
    if not (fields := _FIELDS.get(summary[0] if summary else 0)):
        return None
    head, latest, check = summary[: fields.size], summary[fields.size : -_CHECK.size], summary[-_CHECK.size :]
    for body in earlier:
        known, engagement = _parts(body[: -_CHECK.size])
        tail = engagement.encode() if engagement else b""
        for repeated in range(0, len(latest) + 1, HASH_BYTES):
            content = head + (known + latest[repeated:])[-REMEMBERED_REQUESTS * HASH_BYTES :] + tail
            if known.endswith(latest[:repeated]) and _check(device, version, content) == check:
                return content + check
    return None


def _parts(content: bytes) -> tuple[bytes, Engagement | None]:
    """What follows the fields: the hashes, joined, and the engagement."""
    rest = content[_FIELDS[content[0]].size :]
    if content[0] not in _WITH_ENGAGEMENT:
        return rest, None
    end = len(rest) - _ENGAGEMENT.size
    engaged, asked_bytes, note_bytes = _ENGAGEMENT.unpack_from(rest, end)
    note_at = end - note_bytes
    asked_by = rest[note_at - asked_bytes : note_at]
    return rest[: note_at - asked_bytes], Engagement(asked_by, engaged, *_note_and_witnesses(rest[note_at:end]))


def _note_and_witnesses(both: bytes) -> tuple[bytes, WitnessList | None]:
    if both.startswith(_BEFORE_WITNESSES):
        with suppress(struct.error):
            _, is_growing, count = _WITNESS_LIST.unpack_from(both)
            ids = struct.unpack_from(f"<{count}H", both, _WITNESS_LIST.size)
            return both[_WITNESS_LIST.size + 2 * count :], WitnessList(frozenset(ids), is_growing)
    return both, None


def _page_fill(body: bytes) -> int:
    fields = _FIELDS[body[0]]
    return fields.unpack_from(body)[4] if body[0] > 1 else (len(body) - fields.size) // HASH_BYTES


def _hash_of(*fields: object) -> bytes:
    return _digest(repr(fields), HASH_BYTES)


def _digest(text: str, size: int) -> bytes:
    return hashlib.blake2b(text.encode(), digest_size=size).digest()


def _check(device: int, version: int, content: bytes) -> bytes:
    return _CHECK.pack(zlib.crc32(struct.pack("<II", device, version) + content))
