"""Which devices the fairness promise excuses: silent, misled, restarted or re-rated, until they are back."""

from dataclasses import dataclass

import numpy as np

from fairvolt.audit.plant import EXCUSE_TICKS, Plant
from fairvolt.audit.ratios import LATE_TICKS, TOLERANCE, Span
from fairvolt.audit.roster import NEVER, RequestExcuse
from fairvolt.audit.stretch import Stretch
from fairvolt.units import TICKS_PER_S, Array


@dataclass(frozen=True)
class Excused:
    """(ticks, devices)."""

    any_reason: Array
    silence: Array  # silent, or not yet back from it


class Excuses:
    def __init__(self, plant: Plant) -> None:
        count = len(plant.kind)
        self._caused_at = np.full(count, -NEVER)  # unless it has come back since
        self._last_away = np.full(count, -1)
        self._by_silence = np.zeros(count, bool)
        self._requests = RequestExcuse(count)
        self._joined_at = np.full(count, -NEVER)
        # A device that looks back may still be drifting out, through its inverter's lag.
        self._stay_ticks = LATE_TICKS + plant.delay_ticks + np.round(2 * plant.own_lag_s * TICKS_PER_S)

    def note_joined(self, joined: Array, tick: int) -> None:
        self._joined_at[joined] = tick

    def note_idle(self, stretch: Stretch, idle: Array | bool = True) -> None:
        """Their groups are neutral, so none has anywhere to come back from. But a false reading is answered later."""
        self._caused_at[idle & self._by_silence] = -NEVER
        misled = idle & stretch.misled
        self._caused_at[misled] = self._last_away[misled] = stretch.ticks[-1]
        self._by_silence[misled] = False

    def feed(self, stretch: Stretch, span: Span, doubted: Array) -> Excused | None:
        groups, scale, standing = stretch.groups, stretch.block.scale, stretch.standing
        silent = stretch.silent & stretch.talked_to
        cause = silent | (scale != stretch.before("scale")) | stretch.misled | doubted | ~stretch.able
        excuse_ticks = stretch.excuse_ticks
        asked = self._requests.pending(standing) & (self._requests.used_ticks < excuse_ticks)
        # A restarted device joins with its first command, but its excuse runs from its start.
        restarted = self._joined_at - standing.back_at <= EXCUSE_TICKS + 1
        restart_until = np.where(restarted, standing.back_at, self._joined_at) + excuse_ticks
        busy = groups.spread(groups.reduce(np.maximum, stretch.active), False)
        self.note_idle(stretch, ~busy)
        stopped = stretch.just_stopped
        running_on = np.maximum(self._caused_at + excuse_ticks, restart_until) >= stretch.first_tick
        rows = np.flatnonzero(busy & ((cause | stopped).any(axis=0) | asked | running_on))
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

        excuse_ticks, used_ticks = excuse_ticks[rows], self._requests.used_ticks[rows]
        caused_at, last_away, by_silence = self._caused_at[rows], self._last_away[rows], self._by_silence[rows]
        cause, silent, stay_ticks = cause[:, rows], silent[:, rows], self._stay_ticks[rows]
        excused, for_silence = np.zeros((2, len(stretch), len(rows)), bool)
        for at, tick in enumerate(stretch.ticks):
            caused_at = np.where(cause[at], tick, np.where(tick - last_away > stay_ticks, -NEVER, caused_at))
            excused[at] = tick <= caused_at + excuse_ticks
            away = cause[at] | (excused[at] & apart[at])
            last_away = np.where(away, tick, last_away)
            by_silence = np.where(cause[at], silent[at], by_silence)
            for_silence[at] = away & by_silence
            requested = asked[rows] & (used_ticks < excuse_ticks)
            used_ticks += requested & apart[at] & ~excused[at]
            excused[at] |= requested | stopped[at, rows] | (tick <= restart_until[rows])
        self._requests.used_ticks[rows] = used_ticks
        self._caused_at[rows], self._last_away[rows], self._by_silence[rows] = caused_at, last_away, by_silence
        result = Excused(*np.zeros((2, *cause.shape[:1], len(groups.label)), bool))
        result.any_reason[:, rows], result.silence[:, rows] = excused, for_silence
        return result
