"""A machine that has stood still may have missed a revocation, as one that was off may. So it asks its peers again."""

import math
import time
from collections.abc import Callable

from fairvolt.store.quorums import are_enough_informants

_STALL_S = 3.0
_ASKING_GAPS_S = 0.2, 30.0
_LOOK_GAP_S = 0.01
_WAIT_S = 1.0  # for peers that are in reach


def wait_for(is_sure: Callable[[], bool], most_s: float = _WAIT_S) -> bool:
    until_s = time.monotonic() + most_s
    while not is_sure() and time.monotonic() < until_s:
        time.sleep(_LOOK_GAP_S)
    return is_sure()


class Waking:
    """The thread that reads its peers keeps it, and any may look. The wall clock also counts a suspension."""

    def __init__(self) -> None:
        self.peers: set[int] = set()  # that it can ask
        self._due_s = math.inf
        self._answered: set[int] | None = None  # None unless it has stood still
        self._ask_s, self._gap_s = math.inf, 0.0
        self._first_urged_s = self._last_urged_s = -math.inf

    @property
    def is_sure(self) -> bool:
        return not self.peers or (time.time() <= self._due_s and self._answered is None)

    def patience_s(self) -> float:
        """How long a pause may yet wait for the peers. Its repeats share that time, unless a stall may lie between."""
        if not 0 <= (now_s := time.time()) - self._last_urged_s < _STALL_S:
            self._first_urged_s = now_s
        self._last_urged_s = now_s
        return max(self._first_urged_s + _WAIT_S - now_s, 0.0)

    def note_running(self, rest_s: float = 0.0) -> None:
        """It will be back within `rest_s`."""
        if (now_s := time.time()) > self._due_s and self.peers:
            self._answered, self._ask_s, self._gap_s = set(), math.inf, 0.0
        self._due_s = now_s + rest_s + _STALL_S

    def to_ask(self) -> set[int]:
        """Call it once nothing is left unread, since what has waited meanwhile may be out of date."""
        if self._answered is None or (self._gap_s and time.monotonic() < self._ask_s):
            return set()
        self._gap_s = min(max(2 * self._gap_s, _ASKING_GAPS_S[0]), _ASKING_GAPS_S[1])
        self._ask_s = time.monotonic() + self._gap_s
        return self.peers - self._answered

    def note_told(self, peer: int) -> None:
        """It has that peer's revocations."""
        if self._answered is not None and self._gap_s and peer in self.peers:
            self._answered.add(peer)
            if are_enough_informants(len(self._answered), len(self.peers)):
                self._answered = None
