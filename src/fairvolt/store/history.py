"""The digests of the earlier tables that a member's table contains, as a commit contains its ancestors.

A caller that has noted a digest outside the disk can thus tell whether the disk is current, with no quorum.
"""

import struct
from collections.abc import Iterable

MOST_DIGESTS = 256


class History:
    def __init__(self, found: Iterable[int]) -> None:
        self._latest = dict.fromkeys(found)  # the oldest first
        # A long catch-up might push these out before anybody has asked about them, so they are kept apart.
        self._found = frozenset(self._latest)
        self.latest = tuple(self._latest)

    def __contains__(self, digest: int) -> bool:
        return digest in self._latest or digest in self._found

    def add_own(self, digest: int) -> None:
        if self.latest[-1:] != (digest,):
            self._latest.pop(digest, None)
            self._latest[digest] = None
            self._trim()

    def add_inherited(self, digests: Iterable[int]) -> None:
        """Takes the digests of a member whose whole table this one contains.

        Its own digests are the last to be dropped.
        """
        theirs = [digest for digest in digests if digest not in self._latest]
        own = [*self._latest]
        recent = max(len(own) - MOST_DIGESTS // 2, 0)
        self._latest = dict.fromkeys([*own[:recent], *theirs, *own[recent:]])
        self._trim()

    def _trim(self) -> None:
        while len(self._latest) > MOST_DIGESTS:
            del self._latest[next(iter(self._latest))]
        self.latest = tuple(self._latest)


def packed_digests(digests: Iterable[int]) -> bytes:
    return b"".join(struct.pack("<I", digest) for digest in digests)


def unpacked_digests(data: bytes) -> tuple[int, ...]:
    return struct.unpack_from(f"<{len(data) // 4}I", data)
