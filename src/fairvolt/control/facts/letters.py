"""The bodies of the mail that carries facts."""

import struct
from collections.abc import Iterable, Sequence
from functools import lru_cache, reduce
from operator import xor
from typing import NamedTuple

from fairvolt.control.facts.fact import CHECKSUM_BYTES, Fact, FactKind, decoded
from fairvolt.control.frames import MAIL_BODY_LIMIT_BYTES

BUCKETS = 16
SENT_AT_ONCE = FactKind.ORDER, FactKind.SWITCH  # all the parts of these, with a spare

_FACTS, _PART, _SUMMARY = b"\xf0", b"\xf1", b"\xf2"  # the registry's mail begins lower
POLL_QUESTION, POLL_ANSWER = b"\xf3", b"\xf4"
_PART_HEAD = struct.Struct(f"<c{CHECKSUM_BYTES}sBB")
_PART_BYTES = MAIL_BODY_LIMIT_BYTES - _PART_HEAD.size
_SUMMARY_BODY = struct.Struct(f"<cH?{BUCKETS}H")
_MOST_UNFINISHED = 8


def is_about_facts(body: bytes) -> bool:
    return body >= _FACTS


def bucket_of(fact: Fact) -> int:
    return (fact.kind + fact.subject) % BUCKETS


class Summary(NamedTuple):
    """What its sender holds for a zone. It asks for the facts of each bucket that differs."""

    zone: int
    is_reply: bool
    buckets: tuple[int, ...]

    def encode(self) -> bytes:
        return _SUMMARY_BODY.pack(_SUMMARY, self.zone, self.is_reply, *self.buckets)

    @classmethod
    def decode(cls, body: bytes) -> "Summary | None":
        if body[:1] != _SUMMARY or len(body) != _SUMMARY_BODY.size:
            return None
        _, zone, is_reply, *buckets = _SUMMARY_BODY.unpack(body)
        return cls(zone, is_reply, tuple(buckets))


def first_letters(facts: Iterable[Fact]) -> tuple[list[bytes], list[Fact]]:
    """One letter with as many of the first facts as fit, or else all the parts of the first. And which those are."""
    body, taken = _FACTS, list[Fact]()
    for fact in facts:
        if len(body) + len(data := fact.encode()) <= MAIL_BODY_LIMIT_BYTES:
            body += data
            taken.append(fact)
        elif taken:
            break
        else:
            parts = [data[at : at + _PART_BYTES] for at in range(0, len(data), _PART_BYTES)]
            spare = [_parity(parts)] if fact.kind in SENT_AT_ONCE else []
            letters = [
                _PART_HEAD.pack(_PART, fact.checksum, at, len(parts)) + part for at, part in enumerate(parts + spare)
            ]
            return letters, [fact]
    return [body] if taken else [], taken


def _parity(parts: Iterable[bytes]) -> bytes:
    """It stands in for any one part, so that a long order crosses a lossy link as surely as a short one."""
    return reduce(xor, (int.from_bytes(part, "little") for part in parts)).to_bytes(_PART_BYTES, "little")


@lru_cache(maxsize=1024)  # a whole crowd hears each letter
def whole_facts_in(body: bytes) -> list[Fact]:
    return list(decoded(body[1:])) if body[:1] == _FACTS else []


def checksum_in(body: bytes) -> bytes:
    """Of the fact that this letter is a part of. Empty for any other letter."""
    return body[1 : 1 + CHECKSUM_BYTES] if body[:1] == _PART else b""


class Reader:
    """Parts are named by their fact's content, so those of different senders and repeats fit together."""

    def __init__(self) -> None:
        self._unfinished: dict[bytes, dict[int, bytes]] = {}

    def facts_in(self, body: bytes) -> Sequence[Fact]:
        if body[:1] == _FACTS:
            return whole_facts_in(body)
        if body[:1] != _PART or len(body) < _PART_HEAD.size:
            return []
        _, checksum, index, count = _PART_HEAD.unpack_from(body)
        parts = self._unfinished.pop(checksum, {}) | {index: body[_PART_HEAD.size :]}
        if count in parts and len(missing := set(range(count)).difference(parts)) == 1:
            parts[missing.pop()] = _parity(part[:_PART_BYTES] for part in parts.values())
        if all(at in parts for at in range(count)):
            return [fact for fact in decoded(b"".join(parts[at] for at in range(count))) if fact.checksum == checksum]
        self._unfinished[checksum] = parts
        if len(self._unfinished) > _MOST_UNFINISHED:
            del self._unfinished[next(iter(self._unfinished))]
        return []
