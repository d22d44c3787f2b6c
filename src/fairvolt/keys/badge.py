"""A badge is the operator's word that a public key is someone's. With its private key it is a secret, or token."""

import base64
import hashlib
import struct
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fairvolt.control.orders.signatures import KEY_BYTES, SIGNATURE_BYTES, is_signature, public_key_of
from fairvolt.keys.scope import Scope

FIRST_PERSON = 1 << 31  # a machine's holder is its number on the wire

_FIELDS = struct.Struct(f"<IIB{KEY_BYTES}s")
_PROOF_OF = b"fairvolt token for "  # each kind of signed text begins differently, so none can pass for another
_BADGE_OF = b"fairvolt badge "
_BEFORE_SCOPE = b"\xff"  # no text has it, so a release that knows no scopes refuses the badge

NAMELESS_BYTES = _FIELDS.size + SIGNATURE_BYTES


class Right(IntEnum):
    LINK = 0  # its key is for X25519, and the others' for Ed25519
    SERVE = 1
    READ = 2
    CHANGE = 3


class Badge(NamedTuple):
    holder: int
    serial: int
    right: int
    public_key: bytes
    name: str = ""
    signature: bytes = b""
    scope: Scope | None = None  # of a personal key. A mere token signs no orders

    @property
    def statement(self) -> bytes:
        return _BADGE_OF + self._replace(signature=b"").encode()

    def encode(self) -> bytes:
        scope = _BEFORE_SCOPE + self.scope.encode() if self.scope else b""
        return self.signature + _FIELDS.pack(*self[:4]) + self.name.encode() + scope


class Secret(NamedTuple):
    badge: Badge
    private_key: bytes

    def __repr__(self) -> str:
        return f"Secret of {self.badge.holder}"

    def text(self) -> str:
        return to_text(self.badge.encode(), self.private_key)

    def proof_for(self, machine: str, serial: int) -> str:
        """A proof serves as the token at that machine alone.

        So the machine learns nothing that another would accept.
        """
        signer = Ed25519PrivateKey.from_private_bytes(self.private_key)
        return to_text(self.badge.encode(), signer.sign(_audience(machine, serial)))


def person(name: str) -> int:
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:4]) | FIRST_PERSON


def to_text(*parts: bytes) -> str:
    return ".".join(base64.urlsafe_b64encode(part).decode().rstrip("=") for part in parts)


def from_text(text: str) -> list[bytes]:
    """Raises ValueError."""
    return [base64.b64decode(part + "=" * (-len(part) % 4), b"-_", validate=True) for part in text.split(".")]


def badge_in(data: bytes) -> Badge:
    """Unchecked. Raises ValueError."""
    name, has_scope, rest = data[NAMELESS_BYTES:].partition(_BEFORE_SCOPE)
    try:
        holder, serial, right, public_key = _FIELDS.unpack_from(data, SIGNATURE_BYTES)
        scope = Scope.decode(rest) if has_scope else None
    except struct.error:
        raise ValueError("a badge is cut short") from None
    return Badge(holder, serial, right, public_key, name.decode(), data[:SIGNATURE_BYTES], scope)


@lru_cache(maxsize=4096)
def signed_badge(data: bytes, authority: bytes) -> Badge:
    """Raises ValueError unless the operator has signed it."""
    badge = badge_in(data)
    if not is_signature(badge.signature, badge.statement, authority):
        raise ValueError("a badge is not signed with this cluster's operator-key")
    return badge


def secret_in(text: str, authority: bytes) -> Secret:
    """Raises ValueError."""
    badge, private_key = from_text(text)
    if (secret := Secret(signed_badge(badge, authority), private_key)).badge.public_key != public_key_of(private_key):
        raise ValueError("a token is damaged")
    return secret


@lru_cache(maxsize=256)
def bearer_of(text: str, authority: bytes, machine: str, serials: frozenset[int]) -> Badge:
    """The badge in a whole token, or in a proof for that machine. Raises ValueError."""
    data, proof = from_text(text)
    if len(proof) == KEY_BYTES:
        return secret_in(text, authority).badge
    badge = signed_badge(data, authority)
    if not any(is_signature(proof, _audience(machine, serial), badge.public_key) for serial in serials):
        raise ValueError("the proof is for another machine")
    return badge


def _audience(machine: str, serial: int) -> bytes:
    return _PROOF_OF + f"{machine} {serial}".encode()
