"""The keys of a box that broadcasts: one for each neighbor, and the frame key that all boxes share.

A signature on each frame would need no shared key, but half as much airtime again: journal/decisions/one-stolen-box.md.
"""

import hashlib
import math
import struct
import time
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from typing import NamedTuple

from cryptography.hazmat.primitives.keywrap import InvalidUnwrap, aes_key_unwrap_with_padding, aes_key_wrap_with_padding

from fairvolt.keys.badge import NAMELESS_BYTES
from fairvolt.keys.frame_key import FrameKey, signed_frame_key
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.links import Links

TAG_BYTES = 8  # as in IEEE 802.15.4

_HEAD = struct.Struct(f"<{NAMELESS_BYTES}sIB")  # a badge, the version of its frame key, and how many badges it wants
_WANTED, _GRANT = struct.Struct("<H"), struct.Struct("<H96s")  # a box; and the frame key, wrapped for that one
_MOST_WANTED, _MOST_GRANTS = 32, 4
_SWITCH_S, _OVERLAP_S = 10.0, 30.0  # for a new frame key to get around; until earlier ones count no more
_FIRST_REST_S, _LONGEST_REST_S = 0.5, 80.0
_PATIENCE_S = 3.0  # the operator is likely to bring the frame key
_ANYONE = -1


def tag(key: bytes, text: bytes) -> bytes:
    return hashlib.blake2b(text, key=key, digest_size=TAG_BYTES).digest()


class _Link(NamedTuple):
    for_tags: bytes
    for_wrapping: bytes


class CastKeys:
    def __init__(self, keyring: Keyring, neighbors: Collection[int]) -> None:
        self._keyring, self._neighbors = keyring, neighbors
        keyring.linked.update(neighbors)
        keyring.waking.peers.update(neighbors)
        self._versions: dict[int, int] = {}  # of each neighbor's frame key, and so of its revocations
        self._links = Links(keyring, lambda secret: _Link(secret[:32], secret[32:]))
        self.for_frames, self._switch_s = self._latest.key, math.inf
        self._earlier: dict[FrameKey, float] = {}  # frame keys, and until when each counts
        self.owes_introduction = True
        self._wanted, self._lagging = set(neighbors), set[int]()
        self._troubles, self._rested_s = Counter[int](), dict[int, float]()

    @property
    def _latest(self) -> FrameKey:
        assert self._links.credential.frame_key, "a box's credential has one"
        return self._links.credential.frame_key

    def of(self, box: int) -> bytes | None:
        link = self._links.of.get(box)
        return link and link.for_tags

    def is_revoked(self, box: int) -> bool:
        """A reissue by 0a5b6a60 is on no list, and shows only by its link."""
        revocations = self._keyring.revocations
        return revocations.names(box) and not (revocations.is_reissued(box) or self.of(box))

    def frame_keys(self) -> Iterator[bytes]:
        yield self._latest.key
        yield from (each.key for each in self._earlier)

    def note_heard(self, box: int, key: bytes) -> None:
        """Under that key."""
        if key == self._latest.key:
            self.for_frames = key
        elif key == self.of(box):
            self._forget_trouble(box)
        if box in self._neighbors and not self.of(box):
            self.note_trouble(box)

    def catch_up(self, heard_s: Mapping[int, float]) -> bool:
        """Given when each neighbor last proved to be alive. Returns whether it has."""
        if not (keyring := self._keyring).has_caught_up:
            known = self._links.credential.revocations.version
            alive = (box for box, at_s in heard_s.items() if at_s > -math.inf)
            keyring.consulted.update(box for box in alive if self._versions.get(box, math.inf) <= known)
        return keyring.has_caught_up

    def ask_if_it_stood_still(self) -> None:
        """Once nothing is left unread."""
        if asked := self._keyring.waking.to_ask():
            self._wanted, self.owes_introduction = self._wanted | asked, True

    def note_trouble(self, box: int) -> None:
        """The two lack each other's keys. One that is revoked never gets them, so it is asked ever more seldom."""
        box = box if box in self._neighbors else _ANYONE
        if (now_s := time.monotonic()) >= self._rested_s.get(box, 0):
            self._rested_s[box] = now_s + min(_FIRST_REST_S * 2 ** min(self._troubles[box], 16), _LONGEST_REST_S)
            self._troubles[box] += 1
            self._wanted |= {box} - {_ANYONE}
            self.owes_introduction = True

    def tend(self) -> None:
        now_s = time.monotonic()
        if (before := self._links.credential) is not self._keyring.credential:
            earlier = self._latest
            self._links.follow()
            self.owes_introduction |= before.serial != self._links.credential.serial
            self._troubles.clear()
            self._rested_s = {_ANYONE: now_s + _PATIENCE_S}
            if earlier != self._latest:
                self._earlier[earlier], self._switch_s = now_s + _OVERLAP_S, min(self._switch_s, now_s + _SWITCH_S)
        if now_s >= self._switch_s:
            self.for_frames, self._switch_s = self._latest.key, math.inf
        if self._earlier:
            self._earlier = {key: until_s for key, until_s in self._earlier.items() if until_s > now_s}
        self._keyring.oldest_frame_key = min(self._earlier, default=self._latest).version
        if self._latest.version < self._links.credential.revocations.version:
            self.note_trouble(_ANYONE)

    def hear(self, box: int, introduction: bytes, heard_s: float) -> None:
        """Raises ValueError if it is no good. Anybody can forge its wishes, which at most bring a greeting's worth."""
        try:
            badge, version, wishes = _HEAD.unpack_from(introduction)
            grants_at = _HEAD.size + wishes * _WANTED.size
            wanted = [number for (number,) in _WANTED.iter_unpack(introduction[_HEAD.size : grants_at])]
            grants = dict(_GRANT.iter_unpack(introduction[grants_at:]))
        except struct.error as error:
            raise ValueError from error
        if self._links.meet(badge, box, heard_s):
            self._forget_trouble(box)
        own, self._versions[box] = self._links.credential, version
        if version <= own.revocations.version:
            self._keyring.waking.note_told(box)
        if own.number in grants:
            with suppress(InvalidUnwrap):
                plain = aes_key_unwrap_with_padding(self._links.of[box].for_wrapping, grants[own.number])
                self._keyring.take_frame_key(signed_frame_key(plain, own.trusted))
                self.tend()
        self.owes_introduction |= own.number in wanted
        if box in self._neighbors and version > self._latest.version:
            self.note_trouble(box)
        elif box in self._neighbors and version < self._latest.version <= own.revocations.version:
            # Only once it knows who was revoked before this key.
            self._lagging.add(box)
            self.owes_introduction = True

    def introduction(self) -> bytes:
        wanted, own = sorted(self._wanted)[:_MOST_WANTED], self._links.credential
        may_grant = self._latest.version <= own.revocations.version
        lagging = sorted(self._lagging & self._links.of.keys())[: _MOST_GRANTS * may_grant]
        self._wanted, self._lagging, self.owes_introduction = set(), set(), False
        wrapped = (
            aes_key_wrap_with_padding(self._links.of[box].for_wrapping, self._latest.encode()) for box in lagging
        )
        head = _HEAD.pack(own.link.badge.encode(), self._latest.version, len(wanted))
        return b"".join((head, *map(_WANTED.pack, wanted), *map(_GRANT.pack, lagging, wrapped)))

    def _forget_trouble(self, box: int) -> None:
        self._wanted.discard(box)
        self._troubles.pop(box, None)
        self._rested_s.pop(box, None)
