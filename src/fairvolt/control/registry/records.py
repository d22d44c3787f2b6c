"""A controller's durable record, and the operator's requests that change it."""

import hashlib
import struct
import zlib
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np

RECORD_FORMAT = 1
# A version is `epoch * VERSIONS_PER_EPOCH + n`. An epoch is granted once, so no version ever names two contents.
VERSIONS_PER_EPOCH = 1000
REMEMBERED_REQUESTS = 64
SCALE_LIMIT = 1000.0

_FIELDS = struct.Struct("<Bf?d")
_CHECK = struct.Struct("<I")
_ID_BYTES, _HASH_BYTES = 6, 8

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

    @property
    def hash(self) -> bytes:
        """What a record remembers of it: a hash of its id, then one of what it asks."""
        asks = repr((self.kind, self.scale, self.kva))
        return _digest(self.id, _ID_BYTES) + _digest(asks, _HASH_BYTES - _ID_BYTES)


class Record(NamedTuple):
    device: int
    version: int
    scale: float  # a float32's value, as the inverter holds it
    enrolled: bool
    anchor_soc: float  # its charge when the inverter's lifetime energy counters were both 0
    request_hashes: tuple[bytes, ...] = ()  # of the latest requests applied, oldest first

    def encode(self) -> bytes:
        content = _FIELDS.pack(RECORD_FORMAT, self.scale, self.enrolled, self.anchor_soc) + b"".join(
            self.request_hashes
        )
        return content + _check(self.device, self.version, content)

    @classmethod
    def decode(cls, device: int, version: int, body: bytes) -> "Record | None":
        """None unless `body` is an undamaged record of that device and version."""
        content, check = body[: -_CHECK.size], body[-_CHECK.size :]
        if len(content) < _FIELDS.size or content[0] != RECORD_FORMAT or check != _check(device, version, content):
            return None
        request_hashes = tuple(content[at : at + _HASH_BYTES] for at in range(_FIELDS.size, len(content), _HASH_BYTES))
        _, scale, enrolled, anchor_soc = _FIELDS.unpack_from(content)
        return cls(device, version, scale, enrolled, anchor_soc, request_hashes)

    def has_applied(self, request: Request) -> bool:
        return request.hash in self.request_hashes

    def refusal(self, request: Request, table_kva: float) -> str | None:
        """Why a request that it has not applied must be refused."""
        id_hash = request.hash[:_ID_BYTES]
        if any(hash_.startswith(id_hash) for hash_ in self.request_hashes):
            return "this id was already used for a different request"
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
        )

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


def _digest(text: str, size: int) -> bytes:
    return hashlib.blake2b(text.encode(), digest_size=size).digest()


def _check(device: int, version: int, content: bytes) -> bytes:
    return _CHECK.pack(zlib.crc32(struct.pack("<II", device, version) + content))
