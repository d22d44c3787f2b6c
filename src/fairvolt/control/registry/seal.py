"""A box seals its records, so that no neighbor that holds them can make one up.

See journal/bugs/a-stolen-box-forged-a-record.md.
The seal takes the lowest bits of `anchor_soc`, a millionth of a charge, so neighbors of any release store the record.
"""

import hmac
import struct
from collections.abc import Callable

from fairvolt.control.registry.records import DeviceRecord

_ANCHOR, _SEAL_BYTES = struct.Struct("<d"), 4


class Seal:
    def __init__(self) -> None:
        self.key: Callable[[], bytes] = bytes  # empty on a host, and with a credential of an earlier release

    def put_on(self, record: DeviceRecord) -> DeviceRecord:
        if not (key := self.key()):
            return record
        text = record.version.to_bytes(4) + _with(record, bytes(_SEAL_BYTES)).encode()
        return _with(record, hmac.digest(key, text, "sha256")[:_SEAL_BYTES])

    def passes(self, record: DeviceRecord) -> bool:
        return hmac.compare_digest(self.put_on(record).encode(), record.encode())


def _with(record: DeviceRecord, seal: bytes) -> DeviceRecord:
    return record._replace(anchor_soc=_ANCHOR.unpack(seal + _ANCHOR.pack(record.anchor_soc)[_SEAL_BYTES:])[0])
