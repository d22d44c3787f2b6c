"""The key that this machine shares with each peer, and with nobody else: X25519 on their badges, then HKDF."""

import time
from collections.abc import Callable
from itertools import product
from typing import Generic, TypeVar

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from fairvolt.control.orders.signatures import is_signature
from fairvolt.keys.badge import Badge, Right, signed_badge
from fairvolt.keys.credential import Credential
from fairvolt.keys.keyring import Keyring
from fairvolt.logs import log

Link = TypeVar("Link")

_LINK_BYTES = 64
_SILENCE_S = 1.0


class Void(ValueError):
    """The badge is genuine, but no longer counts."""


class Links(Generic[Link]):
    """For one thread. `make` turns the 64 secret bytes of a link into what the caller needs."""

    def __init__(self, keyring: Keyring, make: Callable[[bytes], Link]) -> None:
        self.of: dict[int, Link] = {}  # by number on the wire
        self.earlier: dict[int, list[Link]] = {}  # for what was under way when either side got a new credential
        self.credential = keyring.credential  # the one that the links rest on
        self._keyring, self._make = keyring, make
        self._badges: dict[int, list[Badge]] = {}  # the present one first, as in `_own`
        self._refused: set[Badge] = set()
        self._own = [_own(self.credential)]

    def meet(self, data: bytes, number: int, heard_s: float) -> bool:
        """Whether this badge gives a new link to that peer, last heard at `heard_s`.

        Raises ValueError if it is no good.
        """
        badge = signed_badge(data, self.credential.trusted)
        if (badge.holder, badge.right) != (number, Right.LINK):
            raise ValueError("the badge is another's")
        if self._keyring.revocations.voids(badge):
            if badge not in self._refused:
                self._refused.add(badge)
                log("peer_refused", level="warning", peer=number, problem="its credential was revoked or rotated out")
            raise Void
        # Anybody can replay a badge, so an earlier one never displaces a link that works.
        known = self._badges[number][0] if number in self._badges else None
        if known and (badge == known or (badge.serial < known.serial and time.monotonic() - heard_s < _SILENCE_S)):
            return False
        self._badges[number] = [badge, known] if known else [badge]
        self._agree(number)
        self._keyring.peers.add(number)
        return True

    def follow(self) -> None:
        """Call it when the keyring has another `credential` than this."""
        before, self.credential = self.credential, self._keyring.credential
        voids = self._keyring.revocations.voids
        if is_renewed := before.serial != self.credential.serial:
            self._own = [_own(self.credential), self._own[0]]
        if is_settled := before.lists != self.credential.lists:
            del self._own[1:]
            self.earlier.clear()
        for number, badges in [*self._badges.items()]:
            if is_settled:
                del badges[1:]
            if voids(badges[0]) or not is_signature(badges[0].signature, badges[0].statement, self.credential.trusted):
                del self._badges[number], self.of[number]
            elif is_renewed:
                self._agree(number)

    def _agree(self, number: int) -> None:
        links = []
        for (own, private_key), badge in product(self._own, self._badges[number]):
            shared = private_key.exchange(X25519PublicKey.from_public_bytes(badge.public_key))
            both = b"".join(sorted((own.encode(), badge.encode())))
            links.append(self._make(HKDF(SHA256(), _LINK_BYTES, None, b"link " + both).derive(shared)))
        self.of[number], *self.earlier[number] = links


def _own(credential: Credential) -> tuple[Badge, X25519PrivateKey]:
    return credential.link.badge, X25519PrivateKey.from_private_bytes(credential.link.private_key)
