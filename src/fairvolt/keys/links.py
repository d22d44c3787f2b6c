"""The key that this machine shares with each peer, and with nobody else: X25519 on their badges, then HKDF."""

import time
from collections.abc import Callable
from typing import Generic, TypeVar

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from fairvolt.keys.badge import Badge, Right, signed_badge
from fairvolt.keys.keyring import Keyring
from fairvolt.logs import log

Link = TypeVar("Link")

_LINK_BYTES = 64
_SILENCE_S = 1.0


class Void(ValueError):
    """The badge is genuine, but no longer counts."""


class Links(Generic[Link]):
    """For one thread. `make` turns 64 secret bytes into what that needs."""

    def __init__(self, keyring: Keyring, make: Callable[[bytes], Link]) -> None:
        self.of: dict[int, Link] = {}  # by number on the wire
        self.credential = keyring.credential  # that they rest on
        self._keyring, self._make = keyring, make
        self._badges: dict[int, Badge] = {}
        self._refused: set[Badge] = set()
        self._own = X25519PrivateKey.from_private_bytes(self.credential.link.private_key)  # loads the library early

    def meet(self, data: bytes, number: int, heard_s: float) -> bool:
        """Whether this badge gives a new link to that peer, last heard then. Raises ValueError if it is no good."""
        badge = signed_badge(data, self.credential.authority)
        if (badge.holder, badge.right) != (number, Right.LINK):
            raise ValueError("the badge is another's")
        if self._keyring.revocations.voids(badge):
            if badge not in self._refused:
                self._refused.add(badge)
                log("peer_refused", level="warning", peer=number, problem="its credential was revoked or rotated out")
            raise Void
        # Anybody can replay a badge, so an earlier one never displaces a link that works.
        known = self._badges.get(number)
        if known and (badge == known or (badge.serial < known.serial and time.monotonic() - heard_s < _SILENCE_S)):
            return False
        self._agree(badge)
        return True

    def follow(self) -> None:
        """Call it when the keyring has another `credential` than this."""
        before, self.credential = self.credential, self._keyring.credential
        self._own = X25519PrivateKey.from_private_bytes(self.credential.link.private_key)
        for number, badge in [*self._badges.items()]:
            if self._keyring.revocations.voids(badge):
                del self._badges[number], self.of[number]
            elif before.serial != self.credential.serial:
                self._agree(badge)

    def _agree(self, badge: Badge) -> None:
        shared = self._own.exchange(X25519PublicKey.from_public_bytes(badge.public_key))
        both = b"".join(sorted((self.credential.link.badge.encode(), badge.encode())))
        self.of[badge.holder] = self._make(HKDF(SHA256(), _LINK_BYTES, None, b"link " + both).derive(shared))
        self._badges[badge.holder] = badge
