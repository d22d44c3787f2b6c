"""Grid process 0 gives the scenario's orders. A record that it does not write must still show when it could not."""

from collections.abc import Callable, Iterable

from fairvolt.units import TICKS_PER_S


class OperatorWatch:
    """It asks process 0 for its clock when an order falls due, and again until that clock has passed the order."""

    def __init__(
        self,
        due_ticks: Iterable[int],
        first_tick: int,
        its_clock_s: Callable[[], float | None],
        note: Callable[[int, int | None], object],
    ) -> None:
        """`note` is told the first tick of an absence, and later its end too."""
        self._due_ticks = sorted(tick for tick in due_ticks if tick >= first_tick)
        self._its_clock_s, self._note = its_clock_s, note
        self._absent_since: int | None = None

    def tend(self, tick: int) -> None:
        # It waits a second, by when a process that was running has given the order.
        if not (due := [each for each in self._due_ticks if each + TICKS_PER_S <= tick]):
            return
        if (self._its_clock_s() or 0) * TICKS_PER_S > due[-1]:
            del self._due_ticks[: len(due)]
            if self._absent_since is not None:
                self._note(self._absent_since, tick)
            self._absent_since = None
        elif self._absent_since is None:
            self._absent_since = due[0]
            self._note(due[0], None)
