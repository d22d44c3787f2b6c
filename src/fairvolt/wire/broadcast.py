"""Short signed datagrams for every box in range, with no chatter while no box has started.

Each names its sender's start, a random number, and has a stamp that only rises. A start is proven to be no recording
once it has echoed ours in a greeting. Until then its datagrams are at best recent, if the two boxes' clocks agree.
"""

import hashlib
import random
import secrets
import struct
import time
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from enum import IntEnum
from hmac import compare_digest
from typing import NamedTuple

from fairvolt.wire.generations import Generations
from fairvolt.wire.group import Group

_HEADER = struct.Struct("<BHI5s")  # kind, sender, start, and a stamp in the sender's wall time
_ECHO = struct.Struct("<HIB?")  # a box, its start, its latest generation, and whether it should echo ours
_MAC_BYTES = 8  # as in IEEE 802.15.4
_STAMPS_PER_S = 250
_RECENT_STAMPS = 30 * _STAMPS_PER_S
_ECHOES, _SAVED_GREETINGS = 12, 3
_LEAST_GREETING_GAP_S, _ANSWER_S = 0.3, 0.4
_DATAGRAMS_PER_TURN = 256
_UNPROVEN_STARTS = 4096


class Cargo(IntEnum):
    """Another layout of the header takes other numbers."""

    GREETING = 0x10
    FRAME = 0x11
    LETTER = 0x12


class Cast(NamedTuple):
    kind: int
    sender: int
    body: bytes
    is_proven: bool = False
    is_recent: bool = False


@dataclass
class _Start:
    stamp: int = -1  # the latest
    generation: int = -1  # once it is proven
    echoed_s: float = float("-inf")


def peek(data: bytes) -> Cast:
    """What anybody can read, without the key."""
    kind, sender, *_ = _HEADER.unpack_from(data)
    return Cast(kind, sender, data[_HEADER.size : -_MAC_BYTES])


class Broadcaster:
    def __init__(
        self,
        number: int,
        group: Group,
        key: bytes,
        generations: Generations,
        counts: Counter[str],
        neighbors: Collection[int],
        greeting_gap_s: float,
    ) -> None:
        self.has_twin = False  # another start of this box has spoken, or was spoken to. For the caller to clear
        self.heard_s = dict.fromkeys(neighbors, float("-inf"))
        self._number, self._group, self._generations, self._counts = number, group, generations, counts
        self._new_mac = hashlib.blake2b(key=key, digest_size=_MAC_BYTES).copy
        self._start, self._stamp = secrets.randbits(32), 0
        self._proven: dict[tuple[int, int], _Start] = {}  # for good, or a recording would prove it again
        self._unproven: dict[tuple[int, int], _Start] = {}
        self._owed: dict[tuple[int, int], _Start] = {}  # an echo
        self._greeting_gap_s, self._greeted_until_s = max(greeting_gap_s, _LEAST_GREETING_GAP_S), float("-inf")

    def send(self, kind: Cargo, body: bytes) -> None:
        self._stamp = max(self._stamp + 1, _present_stamp())
        text = _HEADER.pack(kind, self._number, self._start, self._stamp.to_bytes(5)) + body
        if self._group.send(text + self._mac(text)):
            self._counts.update(sent=1, sent_bytes=len(text) + _MAC_BYTES)
        else:
            self._counts["unsent"] += 1

    def receive(self) -> list[Cast]:
        """Other boxes' frames and letters, each once. Call it often: it also greets."""
        casts = [cast for data in self._group.receive(_DATAGRAMS_PER_TURN) if (cast := self._opened(data))]
        self._greet()
        return casts

    def _opened(self, data: bytes) -> Cast | None:
        if len(data) <= _HEADER.size + _MAC_BYTES:
            return self._drop("malformed")
        if not compare_digest(self._mac(data[:-_MAC_BYTES]), data[-_MAC_BYTES:]):
            return self._drop("forged")
        (kind, sender, nonce, stamp), cast = _HEADER.unpack_from(data), peek(data)
        if (name := (sender, nonce)) == (self._number, self._start):
            return None
        if kind not in tuple(Cargo):
            return self._drop("other_version")
        start, stamp = self._met(name), int.from_bytes(stamp)
        if stamp <= start.stamp:
            return self._drop("replayed")
        start.stamp = stamp
        if sender == self._number:
            self.has_twin = True
            return None
        if kind == Cargo.GREETING:
            self._hear_greeting(name, start, cast.body)
        is_proven = start.generation >= self._generations.of(sender)
        is_recent = is_proven or abs(stamp - _present_stamp()) < _RECENT_STAMPS
        if is_proven and sender in self.heard_s:
            self.heard_s[sender] = time.monotonic()
        elif sender in self.heard_s or (kind == Cargo.FRAME and not is_recent):
            self._owe(name, start)
        if kind == Cargo.GREETING:
            return None
        self._counts["received"] += 1
        return cast._replace(is_proven=is_proven, is_recent=is_recent)

    def _met(self, name: tuple[int, int]) -> _Start:
        if len(self._unproven) > _UNPROVEN_STARTS:
            self._owed.pop(oldest := next(iter(self._unproven)), None)
            del self._unproven[oldest]
        return self._proven.get(name) or self._unproven.setdefault(name, _Start())

    def _hear_greeting(self, name: tuple[int, int], start: _Start, body: bytes) -> None:
        if (len(body) - 1) % _ECHO.size:
            self._drop("malformed")
            return
        self._generations.learn(name[0], generation := body[0])
        for number, nonce, latest, wants_echo in _ECHO.iter_unpack(body[1:]):
            if number != self._number:
                continue
            self._generations.hear_of_successor(latest)
            self.has_twin |= nonce != self._start
            if nonce == self._start:
                start.generation, self._proven[name] = generation, self._unproven.pop(name, start)
                if wants_echo:
                    self._owe(name, start)

    def _owe(self, name: tuple[int, int], start: _Start) -> None:
        if time.monotonic() - start.echoed_s > _ANSWER_S:
            self._owed[name] = start

    def _greet(self) -> None:
        now_s, gap_s = time.monotonic(), self._greeting_gap_s
        if not self._owed or now_s < self._greeted_until_s:
            return
        paid_until_s = max(self._greeted_until_s, now_s - _SAVED_GREETINGS * gap_s)
        self._greeted_until_s, body = paid_until_s + gap_s * random.uniform(0.5, 1.5), bytes([self._generations.own])
        for name in sorted(self._owed, key=lambda name: name[0] not in self.heard_s)[:_ECHOES]:
            self._owed.pop(name).echoed_s = now_s
            body += _ECHO.pack(*name, self._generations.of(name[0]), name not in self._proven)
        self.send(Cargo.GREETING, body)

    def _drop(self, reason: str) -> Cast | None:
        self._counts[reason] += 1
        return None

    def _mac(self, text: bytes) -> bytes:
        mac = self._new_mac()
        mac.update(text)
        return mac.digest()


def _present_stamp() -> int:
    return int(time.time() * _STAMPS_PER_S)
