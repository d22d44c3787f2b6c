"""How much of each tick a host has to spare. The operator's work waits for it, so that commands never do."""

from collections import deque

from fairvolt.units import TICK_S

_FULL_S = TICK_S / 2  # the rest is for the upsets that nobody can foresee
_REMEMBERED_TICKS = 100
_FADING = 0.3
_ANSWERING_UNTIL_S, _LEAST_ANSWERING_S = 0.7 * TICK_S, 0.15 * TICK_S
_IDLE_S = 2 * TICK_S
_NEW_BEAT_S = 1.0  # the grid process has started again


class Leeway:
    """It counts from the grid's beat, so a wait for a core or for the grid process counts too."""

    def __init__(self) -> None:
        self._origins_s: deque[float] = deque(maxlen=_REMEMBERED_TICKS)
        self._busy_s = self._beat_s = self._ended_s = 0.0

    def note_step(self, tick: int, began_s: float, ended_s: float) -> None:
        origin_s = began_s - tick * TICK_S
        if self._origins_s and origin_s - self._origins_s[-1] > _NEW_BEAT_S:
            self._origins_s.clear()
        self._origins_s.append(origin_s)
        self._beat_s, self._ended_s = tick * TICK_S + min(self._origins_s), ended_s
        busy_s = min(ended_s - self._beat_s, TICK_S)
        self._busy_s = max(busy_s, self._busy_s + (busy_s - self._busy_s) * _FADING)

    @property
    def share(self) -> float:
        """From 1 for an idle host, through 0 for one that should take on no more, to -1 for one that is late."""
        return 1 - self._busy_s / _FULL_S

    def spare_s(self, now_s: float) -> float:
        """For work that can stop at any moment, such as a long answer."""
        is_idle = now_s - self._ended_s > _IDLE_S
        return _FULL_S if is_idle else max(self._beat_s + _ANSWERING_UNTIL_S - now_s, _LEAST_ANSWERING_S)

    def has_time(self, now_s: float) -> bool:
        """For handing out orders, which goes before answering about them."""
        return now_s < self._beat_s + _ANSWERING_UNTIL_S - _LEAST_ANSWERING_S
