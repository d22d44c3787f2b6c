"""One time for all the controllers of a host, kept through stalls, sleep and leaps of the host's clock."""

from fairvolt.units import TICK_S

_LONGEST_STALL_S = 30.0  # a clock that moves further than this in one step has leapt
_LONGEST_JITTER_S = 3 * TICK_S
_SHORTEST_SLEEP_S = 1.0
_SETTLING_TICKS = 10
_DRIFT_S = TICK_S / 100  # a tick, between this clock and the inverters'


class HostTime:
    """Believes the clock, unless it leaps or the inverters' ticks show that it stood still.

    Measurements can be late but never early. So sleep is a measurement that seems earlier than all before it did,
    and a gap between two of them proves nothing: the first may have lain in a backlog.
    """

    def __init__(self) -> None:
        self.now_s = 0.0  # it starts at the host's clock
        self.counted_s = 0.0  # for deadlines: it moves by whole ticks while the host only jitters
        self._clock_s: float | None = None
        self._correction_s = 0.0
        self._tick = -1
        self._unmeasured_s = 0.0
        self._uncounted_s = 0.0  # by the clock, in steps that were counted by ticks
        self._best_lead_s = -float("inf")  # of a measurement's tick over `now_s`
        self._ticks_seen = 0

    def step(self, clock_s: float, tick: int | None) -> None:
        """`tick` is that of the newest measurement, if any has come since the last step."""
        passed_s = TICK_S if self._clock_s is None else clock_s - self._clock_s
        if not 0 <= passed_s < _LONGEST_STALL_S:
            self._correction_s += TICK_S - passed_s
            passed_s = TICK_S
        self._clock_s = clock_s
        if tick is None:
            self._unmeasured_s += passed_s
        else:
            slept_s = self._slept_s(tick * TICK_S - (clock_s + self._correction_s))
            self._correction_s += slept_s
            passed_s += slept_s
            ticks_s = (tick - self._tick) * TICK_S - self._unmeasured_s
            owed_s = passed_s + self._uncounted_s
            if passed_s <= _LONGEST_JITTER_S and TICK_S / 2 < ticks_s < _SHORTEST_SLEEP_S:
                passed_s = ticks_s
            else:  # what both the clock and the ticks have shown has passed, however unevenly
                passed_s = max(passed_s, min(owed_s, ticks_s))
            self._uncounted_s = min(max(owed_s - passed_s, 0), _SHORTEST_SLEEP_S)
            self._tick, self._unmeasured_s = tick, 0.0
        self.now_s = clock_s + self._correction_s
        self.counted_s += passed_s

    def _slept_s(self, lead_s: float) -> float:
        early_s = lead_s - self._best_lead_s
        self._ticks_seen += 1
        if early_s > _SHORTEST_SLEEP_S and self._ticks_seen > _SETTLING_TICKS:
            return early_s
        self._best_lead_s = max(self._best_lead_s - _DRIFT_S, lead_s)
        return 0.0
