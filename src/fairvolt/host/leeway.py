"""How much of each tick a host has to spare. Changes and installations wait for it, so that commands never do."""

from collections import deque

from fairvolt.units import TICK_S

_FULL_S = TICK_S / 2  # the rest is for the upsets that nobody can foresee
_REMEMBERED_TICKS = 100
_FADING = 0.3
_NEW_BEAT_S = 1.0  # the grid process has started again


class Leeway:
    """It counts from the grid's beat, so a wait for a core or for the grid process counts too."""

    def __init__(self) -> None:
        self._origins_s: deque[float] = deque(maxlen=_REMEMBERED_TICKS)
        self._busy_s = 0.0

    def note_step(self, tick: int, began_s: float, ended_s: float) -> None:
        origin_s = began_s - tick * TICK_S
        if self._origins_s and origin_s - self._origins_s[-1] > _NEW_BEAT_S:
            self._origins_s.clear()
        self._origins_s.append(origin_s)
        busy_s = min(ended_s - tick * TICK_S - min(self._origins_s), TICK_S)
        self._busy_s = max(busy_s, self._busy_s + (busy_s - self._busy_s) * _FADING)

    @property
    def share(self) -> float:
        """From 1 for an idle host, through 0 for one that should take on no more, to -1 for one that is late."""
        return 1 - self._busy_s / _FULL_S
