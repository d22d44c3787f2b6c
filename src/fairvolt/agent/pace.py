"""The waits of the driver's thread. Each ends at once when the agent stops."""

import threading
import time
from collections.abc import Callable

from fairvolt.agent.settings import AgentSettings

LAPSE_MARGIN_S = 0.5


def lapse_s(settings: AgentSettings) -> float:
    """By then a command that is not renewed has ended."""
    return settings.inverter.revert_s + LAPSE_MARGIN_S


class Closed(Exception):
    """Ends the cycle with nothing handed back."""


class Pace:
    def __init__(self, settings: AgentSettings, earlier_timer_s: Callable[[], int]) -> None:
        self.closed = threading.Event()
        self._own_lapse_s, self._earlier_timer_s = lapse_s(settings), earlier_timer_s
        self._poll_s, self._beat_s = settings.poll_s, time.monotonic()

    @property
    def lapse_s(self) -> float:
        """Also of an earlier start's command, whose `revert_s` may have been longer."""
        return max(self._own_lapse_s, self._earlier_timer_s() + LAPSE_MARGIN_S)

    def await_beat(self, after_s: float | None = None) -> None:
        """A poll after the last one, or `after_s`."""
        self._beat_s = max(self._beat_s + (after_s or self._poll_s), time.monotonic())
        self.closed.wait(self._beat_s - time.monotonic())

    def await_lapse(self) -> None:
        self.wait(self.lapse_s)

    def wait(self, seconds: float) -> None:
        if self.closed.wait(seconds):
            raise Closed
