"""A seal for each peer, under a key that only the two of them have.

They agree on it by introductions, which hold a badge and the revocations. Both are signed, so these need no MAC.
"""

import os
from collections.abc import Iterable, Iterator

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fairvolt.control.facts.fact import Fact
from fairvolt.keys.badge import NAMELESS_BYTES
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.links import Links
from fairvolt.keys.revocations import signed_list
from fairvolt.wire.addresses import MOST_HOSTS
from fairvolt.wire.datagram import KEY_BYTES, MAC_BYTES, Datagram, Kind, Refused, Seal, bare, from_bare, sender_of

_KIND_AT = 1
_NONCE_BYTES = 12


class LoopbackSeal(Seal):
    """AES-GMAC behind a random nonce (NIST SP 800-38D, 8.2.2). On long datagrams it is ten times as quick as HMAC."""

    mac_bytes = _NONCE_BYTES + MAC_BYTES

    def __init__(self, key: bytes) -> None:
        self._cipher = AESGCM(Seal(key).mac(b"gmac"))

    def mac(self, text: bytes | memoryview) -> bytes:
        nonce = os.urandom(_NONCE_BYTES)
        return nonce + self._cipher.encrypt(nonce, b"", text)

    def is_authentic(self, text: memoryview, mac: bytes) -> bool:
        try:
            self._cipher.decrypt(mac[:_NONCE_BYTES], mac[_NONCE_BYTES:], text)
        except InvalidTag:
            return False
        return True


class Seals:
    def __init__(self, number: int, keys: Keyring, is_launched: bool = False) -> None:
        seal = LoopbackSeal if is_launched else Seal
        self._number, self._keyring, self._links = number, keys, Links(keys, lambda secret: seal(secret[:KEY_BYTES]))
        self._shown: dict[int, set[Fact]] = {}  # those of our lists of revocations that each peer is known to have

    def of(self, peer: int) -> Seal | None:
        return self._links.of.get(peer)

    def note_peer(self, peer: int) -> None:
        self._keyring.linked.add(peer)

    def note_alive(self, peer: int) -> None:
        """Its seal came with its revocations."""
        if peer in self._keyring.linked:
            self._keyring.consulted.add(peer)

    def vouches_for(self, peer: int) -> bool:
        return self._keyring.has_caught_up and peer in self._links.of

    def open(self, data: bytes, each_bytes: int) -> Iterator[Datagram | Refused]:
        """As `Seal.open`. An introduction comes out unchecked, for `meet`."""
        if Kind.INTRODUCTION in data[_KIND_AT :: each_bytes or 1]:
            if len(data) <= each_bytes:
                yield from_bare(data)
                return
            for start in range(0, len(data), each_bytes):
                yield from self.open(data[start : start + each_bytes], each_bytes)
        elif (sender := sender_of(data)) is None:
            yield Refused("malformed")
        elif seal := self._links.of.get(sender):
            if earlier := self._links.earlier.get(sender):
                seal = next((each for each in (seal, *earlier) if _fits(each, data[:each_bytes])), seal)
            for train in seal.open(data, each_bytes):
                yield train if isinstance(train, Refused) or train.sender == sender else Refused("forged")
        else:
            yield Refused("unknown_key")

    def introductions(self, peer: int, wish: int) -> list[bytes]:
        """One for each list of revocations."""
        rivals = [self.introduction(peer, 0, rival) for rival in self._links.credential.rivals]
        return [*rivals, self.introduction(peer, wish)]

    def introduction(self, peer: int, wish: int, rival: Fact | None = None) -> bytes:
        own = self._links.credential
        rows = own.link.badge.encode() + (rival or own.revocations).encode()
        return bare(Datagram(Kind.INTRODUCTION, self._number, peer, 0, wish, 0, 0, rows))

    def meet(self, introduction: Datagram, heard_s: float, is_from_its_address: bool = False) -> bool:
        """As `Links.meet`."""
        badge, revocations = introduction.rows[:NAMELESS_BYTES], introduction.rows[NAMELESS_BYTES:]
        self._keyring.take_revocations(signed := signed_list(revocations, self._links.credential.trusted))
        if is_from_its_address:
            shown = self._shown.get(introduction.sender, set()) | {signed}
            self._shown[introduction.sender] = shown if signed in self._keyring.credential.lists else set()
        return self._links.meet(badge, introduction.sender, heard_s)

    def owed_news(self, peers: Iterable[int]) -> list[int]:
        """Follows the keyring, and returns those of the peers that must be told of a change in it."""
        if (before := self._links.credential) is self._keyring.credential:
            return []
        self._links.follow()
        is_renewed = before.serial != self._links.credential.serial
        return [peer for peer in peers if is_renewed or self.may_lack_revocations(peer)]

    def may_lack_revocations(self, peer: int) -> bool:
        """They spread among controllers as a fact, but a grid process has no controller."""
        if max(self._number, peer) < MOST_HOSTS:
            return False
        return not self._shown.get(peer, set()).issuperset(self._links.credential.lists)


def _fits(seal: Seal, datagram: bytes) -> bool:
    return not isinstance(next(seal.open(datagram, len(datagram))), Refused)
