"""What members say to each other. Any letter may be lost, repeated or overtaken."""

import struct
from typing import NamedTuple

from fairvolt.store.history import packed_digests, unpacked_digests
from fairvolt.store.items import Item, decoded_items
from fairvolt.store.table import BUCKETS

ALL_BUCKETS = 2**BUCKETS - 1  # a set of buckets is a number with a bit for each

_SUMMARY = struct.Struct("<cI")
_QUESTION = struct.Struct(f"<cQ{BUCKETS // 8}s{BUCKETS}I")
_ANSWER = struct.Struct(f"<cQI?{BUCKETS // 8}sH")


class Summary(NamedTuple):
    """My table has this digest. Ask me, unless your table already contains such a table."""

    digest: int

    def encode(self) -> bytes:
        return _SUMMARY.pack(b"S", self.digest)


class Question(NamedTuple):
    """Which items do you have in these buckets, wherever your digest differs from mine?"""

    pull: int  # no other pull of the asker has this number, in any of its starts
    buckets: int
    bucket_digests: tuple[int, ...]

    def encode(self) -> bytes:
        return _QUESTION.pack(b"Q", self.pull, self.buckets.to_bytes(BUCKETS // 8), *self.bucket_digests)


class Answer(NamedTuple):
    """With these items you have all that I have in these buckets."""

    pull: int
    era: int  # changes whenever its writer starts, or forgets an item
    counts: bool  # whether its writer counts toward a quorum
    buckets: int
    history: tuple[int, ...]  # only if it was asked about all buckets
    items: tuple[Item, ...]

    def encode(self) -> bytes:
        buckets = self.buckets.to_bytes(BUCKETS // 8)
        head = _ANSWER.pack(b"A", self.pull, self.era, self.counts, buckets, len(self.history))
        return head + packed_digests(self.history) + b"".join(map(Item.encode, self.items))


Letter = Summary | Question | Answer


def decoded_letter(data: bytes) -> Letter | None:
    """None if it is malformed."""
    try:
        if data[:1] == b"S":
            return Summary(_SUMMARY.unpack(data)[1])
        if data[:1] == b"Q":
            _, pull, buckets, *digests = _QUESTION.unpack(data)
            return Question(pull, int.from_bytes(buckets), tuple(digests))
        if data[:1] == b"A":
            _, pull, era, counts, buckets, length = _ANSWER.unpack_from(data)
            history, items = data[_ANSWER.size :][: 4 * length], data[_ANSWER.size + 4 * length :]
            return Answer(
                pull, era, counts, int.from_bytes(buckets), unpacked_digests(history), (*decoded_items(items),)
            )
    except (struct.error, ValueError):
        pass
    return None
