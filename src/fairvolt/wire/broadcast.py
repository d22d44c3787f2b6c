"""Short tagged datagrams for every box in range, with no chatter while no box has started.

Each names its sender's start, a random number, and has a stamp that only rises. A start is proven to be no recording
once it has echoed ours in a greeting. Until then its datagrams count only if stamped lately, and since our start
even if its clock is ahead. Any box can make a tag under the frame key.
So letters and greetings also have one for each neighbor that they are for.
"""

import random
import secrets
import struct
import time
from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from enum import IntEnum
from functools import partial
from hmac import compare_digest
from typing import NamedTuple

from fairvolt.keys.keyring import Keyring
from fairvolt.keys.links import Void
from fairvolt.wire.cast_keys import TAG_BYTES, CastKeys, tag
from fairvolt.wire.generations import Generations
from fairvolt.wire.group import Group

TO_ALL = 0xFFFF

_HEADER = struct.Struct("<BHI5s")  # kind and number of tags, sender, start, and a stamp in the sender's wall time
_ECHO = struct.Struct("<HIB?")  # a box, its start, its latest generation, and whether it should echo ours
_KINDS, _MOST_TAGS = 8, 30  # each further tag adds the first to the kind
_STAMPS_PER_S = 250
_RECENT_S = 30
_ECHOES, _SAVED_GREETINGS = 12, 3
_LEAST_GREETING_GAP_S, _ANSWER_S = 0.3, 0.4
_DATAGRAMS_PER_TURN = 256
_UNPROVEN_STARTS = 4096
_QUIET_S, _DEAF_S = 15.0, 30.0  # of hearing nobody, after which a box asks its neighbors, and reports itself
_ASKING_GAPS_S, _ASKING_SHARE = (2.0, 60.0), 1 / 8  # of the silence so far


class Cargo(IntEnum):
    GREETING = 0x10
    FRAME = 0x11
    LETTER = 0x12
    NEWS = 0x13  # a letter for any box in range
    INTRODUCTION = 0x14
    RELAYED = 0x15  # see `relay`


class Cast(NamedTuple):
    kind: int
    sender: int
    body: bytes
    is_proven: bool = False
    is_recent: bool = False


@dataclass
class _Start:
    stamps: dict[bytes, int] = field(default_factory=dict)  # the latest under each key, since a forger has only some
    generation: int = -1  # once it is proven
    proving_stamp: int = 0  # what is older may be a recording
    echoed_s: float = float("-inf")
    is_asked: bool = False  # the next echo asks for one in return


def peek(data: bytes) -> Cast:
    """What anybody can read, without the key."""
    first, sender, *_ = _HEADER.unpack_from(data)
    further = max(first - Cargo.GREETING, 0) // _KINDS
    return Cast(first - _KINDS * further, sender, data[_HEADER.size : -TAG_BYTES * (1 + further)])


def addressee_in(letter: bytes) -> int:
    return int.from_bytes(letter[:2])


class Broadcaster:
    def __init__(
        self,
        number: int,
        group: Group,
        keys: Keyring,
        generations: Generations,
        counts: Counter[str],
        neighbors: Collection[int],
        greeting_gap_s: float,
    ) -> None:
        self.has_twin = False  # another start of this box has spoken, or was spoken to. For the caller to clear
        self.heard_s = dict.fromkeys(neighbors, float("-inf"))
        self.expected: set[int] = set()  # those of them that may not have been installed
        self.any_heard_s: dict[int, float] = {}  # also of boxes that are no neighbors
        self._number, self._group, self._generations, self._counts = number, group, generations, counts
        self._keys = CastKeys(keys, neighbors)
        self._start, self._started_s, self._stamp = secrets.randbits(32), time.monotonic(), 0
        self._proven: dict[tuple[int, int], _Start] = {}  # for good, or a recording would prove it again
        self._unproven: dict[tuple[int, int], _Start] = {}
        self._owed: dict[tuple[int, int], _Start] = {}  # an echo
        self._has_introduced = False  # in its last turn
        self._heard_any_s = self._asked_s = self._started_s
        self._greeting_gap_s, self._greeted_until_s = max(greeting_gap_s, _LEAST_GREETING_GAP_S), float("-inf")

    @property
    def is_deaf(self) -> bool:
        """It has neighbors, and hears no box although it has asked them."""
        return bool(self.heard_s.keys() - self.expected) and time.monotonic() - self._heard_any_s > _DEAF_S

    def ask_if_quiet(self) -> None:
        """Call it often. Boxes at rest may say nothing for minutes, which a dead antenna must not pass for."""
        now_s, (least_s, most_s) = time.monotonic(), _ASKING_GAPS_S
        quiet_s = now_s - self._heard_any_s
        if quiet_s > _QUIET_S and now_s - self._asked_s > min(max(quiet_s * _ASKING_SHARE, least_s), most_s):
            self._asked_s = now_s
            for name in self._latest_starts(self.heard_s):
                self._owe(name, self._proven[name])

    def ask(self, boxes: Collection[int]) -> None:
        """For a greeting from each."""
        for name in self._latest_starts(boxes):
            self._proven[name].is_asked = True
            self._owe(name, self._proven[name])

    def send(self, kind: Cargo, body: bytes) -> None:
        """The body of a letter or of news begins with its addressee."""
        if kind != Cargo.LETTER:
            self._cast(kind, body, ())
        elif (to := addressee_in(body)) != TO_ALL:
            if key := self._keys.of(to):
                self._emit(kind, body, [key])
        else:
            neighbors = [*self.heard_s]
            for first in range(0, len(neighbors) or 1, _MOST_TAGS - 1):
                self._cast(kind, body, neighbors[first : first + _MOST_TAGS - 1])

    def receive(self) -> list[Cast]:
        """Other boxes' frames, letters and news, each once. Call it often: it also greets."""
        self._keys.tend()
        arrived = self._group.receive(_DATAGRAMS_PER_TURN)
        casts = [cast for data in arrived if (cast := self._opened(data))]
        if len(arrived) < _DATAGRAMS_PER_TURN:
            self._keys.ask_if_it_stood_still()
        self._greet()
        if self._keys.catch_up(self.heard_s):
            return casts
        return [cast._replace(is_proven=cast.is_proven and cast.kind != Cargo.LETTER) for cast in casts]

    def _latest_starts(self, boxes: Collection[int]) -> Iterable[tuple[int, int]]:
        return {name[0]: name for name in self._proven if name[0] in boxes}.values()

    def _cast(self, kind: Cargo, body: bytes, boxes: Iterable[int]) -> None:
        """All in range can check it, and these boxes can be sure of its sender."""
        self._emit(kind, body, [*dict.fromkeys([self._keys.for_frames, *filter(None, map(self._keys.of, boxes))])])

    def _emit(self, kind: Cargo, body: bytes, keys: list[bytes]) -> None:
        self._stamp = max(self._stamp + 1, _present_stamp())
        text = _HEADER.pack(kind + _KINDS * (len(keys) - 1), self._number, self._start, self._stamp.to_bytes(5)) + body
        if self._group.send(data := text + b"".join(tag(key, text) for key in keys)):
            self._counts.update(sent=1, sent_bytes=len(data))
        else:
            self._counts["unsent"] += 1

    def _opened(self, data: bytes) -> Cast | None:
        if len(data) <= _HEADER.size + TAG_BYTES or not (cast := peek(data)).body:
            return self._drop("malformed")
        (_, sender, nonce, stamp), kind = _HEADER.unpack_from(data), cast.kind
        if (name := (sender, nonce)) == (self._number, self._start):
            return None
        if kind not in tuple(Cargo):
            return self._drop("other_version")
        if kind == Cargo.INTRODUCTION:
            return self._hear_introduction(cast)
        if kind == Cargo.LETTER and addressee_in(cast.body) not in (TO_ALL, self._number):
            return None
        if kind in (Cargo.NEWS, Cargo.RELAYED) and self._keys.is_revoked(sender):
            return self._drop("revoked")
        if not (key := self._key_that_fits(data, cast)):
            self._keys.note_trouble(sender)
            is_early = kind == Cargo.LETTER and sender in self.heard_s and not self._keys.of(sender)
            return None if is_early else self._drop("forged")
        start, stamp, is_sure = self._met(name), int.from_bytes(stamp), key == self._keys.of(sender)
        if stamp <= start.stamps.get(key, -1):
            return self._drop("replayed")
        start.stamps[key] = stamp
        self._keys.note_heard(sender, key)
        if sender == self._number:
            self.has_twin = True
            return None
        self._heard_any_s = self.any_heard_s[sender] = time.monotonic()
        if kind == Cargo.GREETING:
            if name not in self._proven:
                start.proving_stamp = stamp
            self._hear_greeting(name, start, cast.body, is_sure)
        elif kind == Cargo.LETTER and not is_sure and sender in self.heard_s:
            self._keys.note_trouble(sender)
        is_proven = start.generation >= self._generations.of(sender) and stamp >= start.proving_stamp
        age_s = (_present_stamp() - stamp) / _STAMPS_PER_S
        is_recent = is_proven or (abs(age_s) < _RECENT_S and age_s + _RECENT_S <= time.monotonic() - self._started_s)
        if is_proven and sender in self.heard_s:
            self.heard_s[sender] = time.monotonic()
        elif sender in self.heard_s or (kind in (Cargo.FRAME, Cargo.RELAYED) and not is_recent):
            self._owe(name, start)
        if kind == Cargo.GREETING:
            return None
        self._counts["received"] += 1
        return cast._replace(is_proven=is_proven and (is_sure or kind != Cargo.LETTER), is_recent=is_recent)

    def _key_that_fits(self, data: bytes, cast: Cast) -> bytes | None:
        """The one that only its sender has, if that does."""
        end = _HEADER.size + len(cast.body)
        tags = [data[at : at + TAG_BYTES] for at in range(end, len(data), TAG_BYTES)]
        own = self._keys.of(cast.sender) if cast.kind in (Cargo.GREETING, Cargo.LETTER) else None
        for key in filter(None, (own, *self._keys.frame_keys())):
            if any(map(partial(compare_digest, tag(key, data[:end])), tags)):
                return key
        return None

    def _hear_introduction(self, cast: Cast) -> Cast | None:
        try:
            if cast.sender != self._number:
                self._keys.hear(cast.sender, cast.body, self.heard_s.get(cast.sender, float("-inf")))
        except ValueError as error:
            self._drop("revoked" if isinstance(error, Void) else "forged")
        return None

    def _met(self, name: tuple[int, int]) -> _Start:
        if len(self._unproven) > _UNPROVEN_STARTS:
            self._owed.pop(oldest := next(iter(self._unproven)), None)
            del self._unproven[oldest]
        return self._proven.get(name) or self._unproven.setdefault(name, _Start())

    def _hear_greeting(self, name: tuple[int, int], start: _Start, body: bytes, is_sure: bool) -> None:
        if (len(body) - 1) % _ECHO.size:
            self._drop("malformed")
            return
        generation, is_neighbor = body[0], name[0] in self.heard_s
        if is_sure:
            self._generations.learn(name[0], generation)
        for number, nonce, latest, wants_echo in _ECHO.iter_unpack(body[1:]):
            if number != self._number:
                continue
            if is_neighbor and not is_sure:
                self._keys.note_trouble(name[0])
                return
            if is_neighbor:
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
        owed = [name for name in self._owed if name[0] not in self.heard_s or self._keys.of(name[0])]
        if not (owed or self._keys.owes_introduction) or now_s < self._greeted_until_s:
            return
        paid_until_s = max(self._greeted_until_s, now_s - _SAVED_GREETINGS * gap_s)
        self._greeted_until_s, body = paid_until_s + gap_s * random.uniform(0.5, 1.5), bytes([self._generations.own])
        # By turns, so that neither starves the other.
        self._has_introduced = self._keys.owes_introduction and not (owed and self._has_introduced)
        if self._has_introduced:
            self._cast(Cargo.INTRODUCTION, self._keys.introduction(), ())
            return
        for name in (owed := sorted(owed, key=lambda name: name[0] not in self.heard_s)[:_ECHOES]):
            start = self._owed.pop(name)
            wants_echo = start.is_asked or name not in self._proven or now_s - self._heard_any_s > _QUIET_S
            start.echoed_s, start.is_asked = now_s, False
            body += _ECHO.pack(*name, self._generations.of(name[0]), wants_echo)
        self._cast(Cargo.GREETING, body, (number for number, _ in owed))

    def _drop(self, reason: str) -> Cast | None:
        self._counts[reason] += 1
        return None


def _present_stamp() -> int:
    return int(time.time() * _STAMPS_PER_S)
