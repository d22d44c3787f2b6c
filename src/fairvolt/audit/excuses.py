"""Which devices the fairness promise excuses: the silent, the misled and the re-rated, until they have ramped back."""

from dataclasses import dataclass

import numpy as np

from fairvolt.audit.plant import Plant
from fairvolt.audit.ratios import LATE_TICKS, TOLERANCE, Span
from fairvolt.audit.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array


@dataclass(frozen=True)
class Excused:
    """(ticks, devices)."""

    any_reason: Array
    silence: Array  # silent, or not yet back from it


class Excuses:
    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        count = len(plant.kind)
        self._until = np.full(count, -1)  # the latest that its ramp could take to bring it back
        self._last_away = np.full(count, -1)
        self._by_silence = np.zeros(count, bool)
        # A device that looks back may still be drifting out, through its inverter's lag.
        self._stay_ticks = LATE_TICKS + round(2 * plant.lag_s * TICKS_PER_S)

    def clear(self) -> None:
        """Every output is neutral, so nobody has anywhere to come back from."""
        self._until[:] = -1

    def feed(self, stretch: Stretch, span: Span, doubted: Array) -> Excused | None:
        groups, scale = stretch.groups, stretch.block.scale
        other = (scale != stretch.before("scale")) | stretch.faulty | stretch.changing | doubted
        cause = stretch.silent | other
        busy = groups.spread(groups.reduce(np.maximum, stretch.active), False)
        self._until[~busy] = -1
        rows = np.flatnonzero(busy & (cause.any(axis=0) | (self._until >= stretch.first_tick)))
        if not len(rows):
            return None
        group = groups.label[rows]
        low, high = span.low.copy(), span.high.copy()
        own_low, own_high = low[:, rows], high[:, rows]
        low[:, rows], high[:, rows] = -2, 2
        others_low, others_high = groups.reduce(np.maximum, low)[:, group], groups.reduce(np.minimum, high)[:, group]
        apart = (own_low > others_high + 2 * TOLERANCE) | (own_high < others_low - 2 * TOLERANCE)
        # Where all are excused there is no ratio to compare with, so each gets the time that its ramp needs.
        apart |= (others_low == -2) & (others_high == 2) & ((own_low > 0) | (own_high < 0))

        settle_ticks = LATE_TICKS + np.ceil(self._plant.settle_s(np.maximum(scale[-1], 1))[rows] * TICKS_PER_S)
        until, last_away, by_silence = self._until[rows], self._last_away[rows], self._by_silence[rows]
        cause, silent = cause[:, rows], stretch.silent[:, rows]
        excused, for_silence = np.zeros((2, len(stretch), len(rows)), bool)
        for at, tick in enumerate(stretch.ticks):
            until = np.where(cause[at], tick + settle_ticks, np.where(tick - last_away > self._stay_ticks, -1, until))
            excused[at] = tick <= until
            away = cause[at] | (excused[at] & apart[at])
            last_away = np.where(away, tick, last_away)
            by_silence = np.where(cause[at], silent[at], by_silence)
            for_silence[at] = away & by_silence
        self._until[rows], self._last_away[rows], self._by_silence[rows] = until, last_away, by_silence
        result = Excused(*np.zeros((2, *cause.shape[:1], len(groups.label)), bool))
        result.any_reason[:, rows], result.silence[:, rows] = excused, for_silence
        return result
