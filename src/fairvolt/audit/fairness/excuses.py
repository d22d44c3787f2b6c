"""Which devices fairness excuses: silent, misled, restarted, re-rated or freed by their wires, until they are back."""

from typing import NamedTuple

import numpy as np

from fairvolt.array_types import FlagTable
from fairvolt.audit.fairness.ratio_table import TOLERANCE
from fairvolt.audit.fairness.ratios import LATE_TICKS, Span
from fairvolt.audit.groups.roster import NEVER, RequestExcuse
from fairvolt.audit.physics.plant import EXCUSE_TICKS, Plant
from fairvolt.audit.stream.columns import Truths
from fairvolt.audit.stream.stretch import NO_COMMAND_AGE, Stretch
from fairvolt.compiled import Doubles, Flags, Indices, inlined, kernel, maximum, where
from fairvolt.units import TICKS_PER_S, Array


class Excused(NamedTuple):
    any_reason: FlagTable
    silence: FlagTable  # silent, or not yet back from it


class _Terms(NamedTuple):
    excuse_ticks: Indices
    stay_ticks: Doubles
    joined_at: Indices
    back_at: Indices
    asked: Flags

    @inlined
    def restart_until(self, d: int) -> int:
        """A restarted device joins with its first command, but its excuse runs from its start."""
        restarted = self.joined_at[d] - self.back_at[d] <= EXCUSE_TICKS + 1
        return where(restarted, self.back_at[d], self.joined_at[d]) + self.excuse_ticks[d]


class _Clocks(NamedTuple):
    caused_at: Indices
    last_away: Indices
    by_silence: Flags
    used_ticks: Indices


class Excuses:
    def __init__(self, plant: Plant) -> None:
        count = len(plant.kind)
        self._caused_at = np.full(count, -NEVER)  # unless it has come back since
        self._last_away = np.full(count, -1)
        self._by_silence = np.zeros(count, bool)
        self.is_held = np.zeros(count, bool)  # by its wires, so that its output shows no ratio
        self._requests = RequestExcuse(count)
        self._joined_at = np.full(count, -NEVER)
        # A device that looks back may still be drifting out, through its inverter's lag.
        self._stay_ticks = LATE_TICKS + plant.delay_ticks + np.round(2 * plant.own_lag_s * TICKS_PER_S).astype(float)

    def note_joined(self, joined: Array, tick: int) -> None:
        self._joined_at[joined] = tick

    def note_idle(self, stretch: Stretch, idle: Array | bool = True) -> None:
        """Their groups are neutral, so none has anywhere to come back from. But a false reading is answered later."""
        self._caused_at[idle & self._by_silence] = -NEVER
        misled = idle & stretch.misled
        self._caused_at[misled] = self._last_away[misled] = stretch.ticks[-1]
        self._by_silence[misled] = False

    def feed(self, stretch: Stretch, span: Span, doubted: Array, is_unfair: bool) -> Excused | None:
        groups, scale, standing = stretch.groups, stretch.block.scale, stretch.standing
        silent = stretch.silent & stretch.talking.lately if stretch.any_silent else stretch.silent
        cause = silent | (stretch.misled | doubted) | ~stretch.able
        if stretch.oldest_command_ticks == NO_COMMAND_AGE:
            cause |= stretch.grid_restarts[:, None]
        if "scale" in stretch.changes:
            cause |= scale != stretch.before("scale")
        if self.is_held.any() or is_unfair:
            withheld = stretch.outputs.withheld
            is_held = withheld.is_held if withheld else np.zeros(len(self.is_held), bool)
            cause, self.is_held = cause | (self.is_held & ~is_held), is_held
        busy, stopped = groups.spread(groups.reduce(np.maximum, stretch.active), False), stretch.just_stopped
        if not busy.all():
            self.note_idle(stretch, ~busy)
        clocks = _Clocks(self._caused_at, self._last_away, self._by_silence, self._requests.used_ticks)
        terms = _Terms(
            stretch.excuse_ticks, self._stay_ticks, self._joined_at, standing.back_at, self._requests.pending(standing)
        )
        _find_candidates(stretch.first_tick, cause, stopped, terms, clocks, may_be_excused := np.empty(len(busy), bool))
        if not len(rows := (busy & may_be_excused).nonzero()[0]):
            return None
        group = groups.label[rows]
        low, high = span.low.copy(), span.high.copy()
        own_low, own_high = low[:, rows], high[:, rows]
        low[:, rows], high[:, rows] = -2, 2
        others_low, others_high = groups.reduce(np.maximum, low)[:, group], groups.reduce(np.minimum, high)[:, group]
        apart = (own_low > others_high + 2 * TOLERANCE) | (own_high < others_low - 2 * TOLERANCE)
        # Where all are excused there is no ratio to compare with, so each gets the time that its ramp needs.
        apart |= (others_low == -2) & (others_high == 2) & ((own_low > 0) | (own_high < 0))

        excused = Excused(*np.zeros((2, *cause.shape), bool))
        _follow(rows, stretch.first_tick, cause, silent, stopped, np.ascontiguousarray(apart), terms, clocks, excused)
        return excused


@kernel
def _find_candidates(
    first_tick: int, cause: Truths, stopped: Truths, terms: _Terms, clocks: _Clocks, found: Flags
) -> None:
    for d in range(len(found)):
        running_on = maximum(clocks.caused_at[d] + terms.excuse_ticks[d], terms.restart_until(d)) >= first_tick
        found[d] = running_on | terms.asked[d] & (clocks.used_ticks[d] < terms.excuse_ticks[d])
    for at in range(len(cause)):
        for d in range(len(found)):
            found[d] |= cause[at, d] | stopped[at, d]


@kernel
def _follow(
    rows: Indices,
    first_tick: int,
    cause: Truths,
    silent: Truths,
    stopped: Truths,
    apart: Truths,
    terms: _Terms,
    clocks: _Clocks,
    out: Excused,
) -> None:
    """`apart` has a column for each of `rows`."""
    for column, d in enumerate(rows):
        for at in range(len(cause)):
            tick = first_tick + at
            if cause[at, d]:
                clocks.caused_at[d], clocks.by_silence[d] = tick, silent[at, d]
            elif tick - clocks.last_away[d] > terms.stay_ticks[d]:
                clocks.caused_at[d] = -NEVER
            excused = tick <= clocks.caused_at[d] + terms.excuse_ticks[d]
            if cause[at, d] or (excused and apart[at, column]):
                clocks.last_away[d], out.silence[at, d] = tick, clocks.by_silence[d]
            requested = terms.asked[d] and clocks.used_ticks[d] < terms.excuse_ticks[d]
            clocks.used_ticks[d] += requested and apart[at, column] and not excused
            out.any_reason[at, d] = excused or requested or stopped[at, d] or tick <= terms.restart_until(d)
