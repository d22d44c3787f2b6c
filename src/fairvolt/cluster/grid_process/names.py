"""Gives a name to one device only, among grid processes that share no disk.

A process holds a name back from the moment that it asks the others about it until it has stored or given up the
installation. So of two that ask at once, at least one hears that the name is not free.
Another cell that cannot answer holds up no installation: the device gets a name that only this cell can give.
benchmarks/models/cell_names.m
"""

import hashlib
import secrets
import threading
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from enum import Enum, IntEnum, auto

import numpy as np

from fairvolt.cluster.grid_process.backing import Send
from fairvolt.wire.cell_names import CellNames
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.endpoint import rows_of

_DIGEST_BYTES = 16
NAME = np.dtype([("question", "<u8"), ("digest", f"V{_DIGEST_BYTES}"), ("verdict", "u1")])
_ASKING_GAP_S = 0.1
_MISSES_OF_THE_SLOW = 3  # another cell that lets more questions in a row run out cannot hear them


class Verdict(IntEnum):
    ASKED = 0
    FREE = 1
    UNSURE = 2
    TAKEN = 3


class Finding(Enum):
    """What all the others' verdicts on a name add up to."""

    FREE = auto()
    FREE_IN_THIS_CELL = auto()
    UNSURE = auto()
    TAKEN = auto()


@dataclass(frozen=True)
class OtherCells:
    names: CellNames = field(default_factory=CellNames)
    grids: Collection[int] = ()  # by their numbers on the wire
    missing: Callable[[], Collection[int]] = tuple  # the peers that do not even answer greetings


@dataclass
class _Question:
    digests: set[bytes]
    asked: list[int]  # of the other processes
    verdicts: dict[tuple[int, bytes], int] = field(default_factory=dict)  # by process and digest
    answered: threading.Event = field(default_factory=threading.Event)
    asked_s: float = -np.inf


class Names:
    def __init__(
        self,
        others: Sequence[int],
        own: Callable[[bytes], Verdict],
        send: Send,
        wake: Callable[[], None],
        outside: OtherCells,
    ) -> None:
        """`own` judges the digest of a name by this process's installations."""
        self._others, self._own, self._send, self._wake = others, own, send, wake
        self._outside = outside
        self._questions: dict[int, _Question] = {}
        self._misses = Counter[int]()  # by process: the questions in a row that it has not wholly answered

    @contextmanager
    def holding(self, names: Sequence[str], timeout_s: float) -> Iterator[list[Finding]]:
        """Holds these names back, and gives what the others say of each. For any thread but the simulator's."""
        digests = list(map(digest, names))
        dark = set(self._outside.missing()).intersection(self._outside.grids)
        asked = [other for other in self._others if other not in dark]
        number, question = secrets.randbits(64), _Question(set(digests), asked)
        self._questions[number] = question
        try:
            if asked and names:
                self._wake()
                question.answered.wait(timeout_s)
                for other in asked:
                    has_missed = any((other, name) not in question.verdicts for name in digests)
                    self._misses[other] = (self._misses[other] + 1) * has_missed
            yield [self._finding(question, name) for name in digests]
        finally:
            del self._questions[number]

    def holds(self, name: bytes) -> bool:
        return any(name in question.digests for question in list(self._questions.values()))

    def tend(self, now_s: float) -> None:
        for number, question in list(self._questions.items()):
            if not question.answered.is_set() and now_s - question.asked_s >= _ASKING_GAP_S:
                question.asked_s = now_s
                for other in question.asked:
                    unanswered = (name for name in question.digests if (other, name) not in question.verdicts)
                    self._tell(other, [(number, name, Verdict.ASKED) for name in unanswered])

    def hear(self, datagram: Datagram) -> None:
        answers = []
        for number, name, verdict in rows_of([datagram], NAME).tolist():
            if verdict == Verdict.ASKED:
                # A name is stored before it is let go. In the other order, both looks could miss it.
                wanted = self.holds(name)
                answers.append((number, name, max(self._own(name), Verdict.UNSURE * wanted)))
            elif question := self._questions.get(number):
                question.verdicts[datagram.sender, name] = verdict
                if len(question.verdicts) == len(question.asked) * len(question.digests):
                    question.answered.set()
        self._tell(datagram.sender, answers)

    def _finding(self, question: _Question, name: bytes) -> Finding:
        """A cell that is there, but slow, makes the finding unsure, so that it is asked again a few times."""
        said = {other: question.verdicts.get((other, name)) for other in question.asked}
        if Verdict.TAKEN in said.values():
            return Finding.TAKEN
        free = {other for other, verdict in said.items() if verdict == Verdict.FREE}
        is_awaited = any(said[other] is None and self._misses[other] <= _MISSES_OF_THE_SLOW for other in said)
        if is_awaited or not free.union(self._outside.grids).issuperset(self._others):
            return Finding.UNSURE
        return Finding.FREE if len(free) == len(self._others) else Finding.FREE_IN_THIS_CELL

    def _tell(self, other: int, rows: list[tuple[int, bytes, int]]) -> None:
        if rows:
            self._send(other, Kind.NAME, 0, np.array(rows, NAME))


def digest(name: str) -> bytes:
    return hashlib.blake2b(name.encode(), digest_size=_DIGEST_BYTES).digest()
