"""Who signed an order, when and why. A byline lies between the order's own bytes and its signature.

An order brings its author's badge along, so it can be checked whatever else has arrived.
journal/decisions/personal-keys.md
"""

import struct
from collections.abc import Mapping
from contextlib import suppress
from functools import lru_cache
from typing import NamedTuple

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.signatures import SIGNATURE_BYTES

NAME_LIMIT_BYTES, REASON_LIMIT_BYTES = 128, 200

_HEAD, _TAIL = struct.Struct(">IH"), struct.Struct(">H")
# A fact without a byline ends in its signature, and the last byte of an Ed25519 signature lacks this bit.
_HAS_BYLINE = 0x80
LAST_S = 2**32 - 1
_TAG_BYTES = 2
_STATEMENT_OF = b"fairvolt order with byline "


class Origin(NamedTuple):
    """Of the order that an end replaces, in the words of whoever ended it."""

    signed_s: int
    author: str
    reason: str


class Byline(NamedTuple):
    signed_s: int  # by its author's wall clock
    badge: bytes = b""  # none if the operator's key itself has signed
    name: str = ""
    reason: str = ""
    origin: Origin | None = None

    def encode(self) -> bytes:
        """If two people sign the same order, the earlier signature makes the greater fact.

        So its signer stays the author.
        """
        texts = "\0".join(map(str, (self.name, self.reason, *(self.origin or ())))).rstrip("\0")
        return _HEAD.pack(LAST_S - self.signed_s, len(self.badge)) + self.badge + texts.encode()


class Signed(NamedTuple):
    """A signed fact, taken apart."""

    bare: Fact
    byline: Byline | None
    signature: bytes = b""

    @property
    def statement(self) -> bytes:
        """The bytes that are signed."""
        return _STATEMENT_OF + self._replace(signature=b"").fact().encode() if self.byline else self.bare.encode()

    def fact(self) -> Fact:
        text = self.byline.encode() if self.byline else b""
        tail = _TAIL.pack(len(text) // _HAS_BYLINE << 8 | _HAS_BYLINE | len(text) % _HAS_BYLINE) * bool(text)
        return self.bare._replace(value=self.bare.value + text + self.signature + tail)


@lru_cache(maxsize=4096)
def parts_of(fact: Fact) -> Signed:
    """Bytes that are no whole byline are taken for the fact's own. Its signature then fails."""
    value = fact.value
    if len(value) > SIGNATURE_BYTES + _TAIL.size and value[-1] & _HAS_BYLINE:
        end = len(value) - _TAIL.size - SIGNATURE_BYTES
        start = max(end - value[-2] * _HAS_BYLINE - value[-1] % _HAS_BYLINE, 0)
        with suppress(ValueError, struct.error):
            parts = Signed(fact._replace(value=value[:start]), _decoded(value[start:end]), value[end : -_TAIL.size])
            if parts.fact() == fact:  # or one signature would serve for several facts
                return parts
    return Signed(fact._replace(value=value[:-SIGNATURE_BYTES]), None, value[-SIGNATURE_BYTES:])


def bare_value(fact: Fact) -> bytes:
    """What a signed fact says, without byline and signature."""
    return parts_of(fact).bare.value


def badge_on(fact: Fact) -> bytes:
    return byline.badge if (byline := parts_of(fact).byline) else b""


def tag_of(badge: bytes) -> bytes:
    return badge[:_TAG_BYTES]


def abridged(fact: Fact) -> Fact:
    """A badge is most of a fact's length. Hearers that have seen the badge before get only its tag."""
    return _with_badge(fact, tag_of(badge_on(fact)))


def restored(fact: Fact, badges: Mapping[bytes, bytes]) -> Fact:
    """Puts the badge back, from those that a hearer has by their tags. A fact that stays abridged is not admitted."""
    return _with_badge(fact, badges[tag]) if (tag := badge_on(fact)) in badges else fact


def _with_badge(fact: Fact, badge: bytes) -> Fact:
    parts = parts_of(fact)
    return parts._replace(byline=parts.byline._replace(badge=badge)).fact() if parts.byline else fact


def _decoded(data: bytes) -> Byline:
    until_last_s, badge_bytes = _HEAD.unpack_from(data)
    badge, texts = data[_HEAD.size :][:badge_bytes], data[_HEAD.size + badge_bytes :].decode()
    name, reason, signed_s, author, first_reason = [*texts.split("\0"), *[""] * 4][:5]
    origin = Origin(int(signed_s), author, first_reason) if signed_s else None
    if origin and not 0 <= origin.signed_s <= LAST_S:
        raise ValueError("no such time")
    return Byline(LAST_S - until_last_s, badge, name, reason, origin)
