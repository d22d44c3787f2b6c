"""What a stepper makes of its sections now, from entries that were read some seconds ago."""

import numpy as np

from fairvolt.control.reading import BAND_PU, HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.steppers.envelope import (
    COMING,
    DRAGGED,
    LEASED,
    NOTHING_PU,
    RAISES,
    READ,
    UNAIDED,
    is_flagged,
    is_known,
)
from fairvolt.control.steppers.settings import NO_SECTION
from fairvolt.units import TICK_S, Array

BINDING_PU = -0.013  # a rule that works for a section holds it nearer the limit than this

_LEAST_AID_PU = 0.002
_HISTORY_TICKS = 1024  # longer than an entry lives
_READING_LAG_TICKS = 2  # from a step's showing in the position until it shows in a reading
_EASING_PU = 0.012  # in a crossing: how fast it believes that a section has more room
_MOST_UNCONFIRMED_PU = 0.01
_JUMP_PU = 0.004
_JUMP_TICKS = 10
_TAPS_PU_S, _BELOW_MARGIN_PU = 0.003, 0.01  # of a member below
_FAR_S = 8.0  # of crossing. From a nearer section the news itself comes in time
_FROZEN_S = 1.0
_BRIEFED_BY_S = 3.0
_LEASE_RENEWED_S = 13.0
_TERMINAL, _POSITION = 0, 1


class Outlook(RowState):
    """Arrays are (steppers, lanes, side) unless noted, in pu beyond the band, and NOTHING_PU where unknown."""

    def __init__(self, settings: Array) -> None:
        count, lanes = len(settings), settings["lanes"]
        self.heeded = lanes["heeded"] & (lanes["section"] != NO_SECTION)  # (steppers, lanes), as are the next ones
        self._upstream = lanes["upstream"] & self.heeded
        self.heeded &= ~self._upstream
        self.served = lanes["served"] & self.heeded
        self._below = self.heeded & ~self.served & self.served.any(axis=1, keepdims=True)
        self.step_pu = lanes["step_pu"].mean(axis=2)
        self.measured, self.leased, self.surely_leased = np.zeros((3, *self.heeded.shape), bool)
        self.read_pu, self.unaided_pu, self.coming_pu = np.full((3, *self.heeded.shape, 2), NOTHING_PU)
        self.feared_pu = self.read_pu.copy()  # with the steps that the section's own regulator may have made unheard
        self.crowding_pu = self.read_pu.copy()  # the worst of late: a new generation lacks far readings at first
        self.able_s, self.calm_s = np.zeros((2, count), np.float32)  # the latter since its terminal last jumped
        self.briefed = np.zeros(count, bool)  # its sections have been talking since well before it was able to
        self.dragged = np.zeros(count, bool)  # as the entry DRAGGED
        self.dragged_from_above = self.dragged.copy()  # it knows so at first hand
        self.moved = np.zeros(count, np.int16)  # between the last two calls of `update`
        self._still_before_s = np.zeros(count, np.float32)  # its history's start
        self._position = np.zeros(count, np.int16)
        self._crossing_s = lanes["crossing_s"].clip(TICK_S)
        self.news_below_s = (self._crossing_s * self._below).max(axis=1, keepdims=True)
        self._far_below = self._below & (self._crossing_s > _FAR_S)
        self._follows_terminal = lanes["follows_terminal"].copy()
        self._highest_output_pu = lanes["highest_output_pu"].copy()
        self._reach_pu = np.where(lanes["reach_pu"] > 0, lanes["reach_pu"], np.float32(np.inf))
        self._terminal_step_pu = settings["terminal_step_pu"].copy()
        self._poll_ticks = np.rint(settings["poll_s"] / TICK_S).astype(int).clip(1)
        self._history = np.zeros((count, _HISTORY_TICKS, 2), np.float32)  # a ring
        self._head = np.zeros(count, np.int64)

    def watch(self, passed_s: Array, able: Array, terminal_pu: Array, position: Array, still_ticks: Array) -> None:
        """Every tick. After a start, a freeze or a silence it knows only the present."""
        rows, anew = np.arange(len(able)), (self.able_s == 0) | (passed_s > _FROZEN_S)
        present = np.stack([terminal_pu - position * self._terminal_step_pu, position], axis=1)
        if anew.any():
            self._history[anew], self._position[anew] = present[anew, None], position[anew]
            self._still_before_s[anew] = still_ticks[anew] * TICK_S
        self._head = (self._head + 1) % _HISTORY_TICKS
        self._history[rows, self._head] = present
        jumped = abs(present[:, _TERMINAL] - self._history[rows, self._head - _JUMP_TICKS, _TERMINAL]) > _JUMP_PU
        self.able_s = np.where(anew, TICK_S, self.able_s + passed_s) * able
        self.calm_s = (self.calm_s + passed_s) * ~(jumped | anew)

    def outdated(self, value_pu: Array, age_s: Array) -> Array:
        """(steppers, lanes, READ and UNAIDED): entries near a limit that it should not act on.

        It may have forgotten steps that followed them. Or a step has long since followed, and their device, which
        would have taken them back by now, must have crashed.
        """
        value_pu, age_s = value_pu[..., : UNAIDED.stop], age_s[..., : UNAIDED.stop]
        age_ticks, answer_ticks = (np.rint(s / TICK_S).astype(int) for s in (age_s, 2 * self._crossing_s[..., None]))
        unanswered = (age_ticks > answer_ticks) & (
            self._change(_POSITION, age_ticks) != self._change(_POSITION, answer_ticks)
        )
        forgotten = age_s > (self.able_s + self._still_before_s)[:, None, None] + _FROZEN_S
        return (
            (unanswered | forgotten) & (value_pu > BINDING_PU) & (self.heeded & (self.able_s > 0)[:, None])[..., None]
        )

    def update(self, passed_s: Array, value_pu: Array, age_s: Array) -> None:
        """From its lanes' entries, with its own steps and the change at its source side since each was read.

        That change holds the steps of every stepper upstream, and much of what the weather and the inverters have done.
        """
        age_ticks = np.rint(age_s[..., : UNAIDED.stop] / TICK_S).astype(int)
        steps = self._change(_POSITION, age_ticks + _READING_LAG_TICKS - 1)
        terminal_pu = self._change(_TERMINAL, age_ticks + 1 - self._poll_ticks[:, None, None])
        sides = np.tile(RAISES, 2)
        stepped_pu = steps * self.step_pu[..., None] * sides
        # A real change for the worse soon brings new entries, unless its own steps hide it. One that does not is its
        # sensor's fault.
        believed_pu = np.maximum(_MOST_UNCONFIRMED_PU, -stepped_pu)
        worse_pu = np.minimum(terminal_pu * sides, believed_pu) * self._follows_terminal[..., None]
        # Under load its first customers are the highest, and the devices that answer for them may lie further out.
        unseen_pu = self.output_pu() - self._highest_output_pu - value_pu[..., HIGH] - stepped_pu[..., HIGH]
        worse_pu[..., HIGH] = np.fmax(worse_pu[..., HIGH], np.minimum(unseen_pu, _MOST_UNCONFIRMED_PU))
        worse_pu += stepped_pu
        known = is_known(value_pu[..., READ])
        believed = ~self._doubts(value_pu[..., READ] + worse_pu[..., READ])
        # One side of a section below still counts while the other, which it has voided, is on its way again.
        known &= (self.heeded & believed & (known.all(axis=2) | self._below))[..., None]
        self.measured = known.any(axis=2)
        self.read_pu, self.unaided_pu = (
            np.where(known, value_pu[..., part] + worse_pu[..., part], NOTHING_PU) for part in (READ, UNAIDED)
        )
        self.unaided_pu = np.maximum(self.unaided_pu, self.read_pu)
        self.leased = is_flagged(LEASED, value_pu, age_s, self._crossing_s)
        self.surely_leased = self.leased & (age_s[..., LEASED] < _LEASE_RENEWED_S + self._crossing_s)
        older = is_known(value_pu) & (age_s > self.able_s[:, None, None] + _BRIEFED_BY_S) & self.served[..., None]
        self.briefed = (self.briefed | older.any(axis=(1, 2))) & (self.able_s > _FROZEN_S)
        self._note_drag(value_pu, age_s)
        self.coming_pu = value_pu[..., COMING].clip(0)

        position = self._history[np.arange(len(self._head)), self._head, _POSITION].astype(np.int16)
        self.moved, self._position = position - self._position, position
        stepped_pu = (self.moved[:, None] * self.step_pu)[..., None] * RAISES
        eased_pu = self.crowding_pu + stepped_pu - (_EASING_PU * passed_s[:, None] / self._crossing_s)[..., None]
        unheard_pu = (self.unaided_pu[..., ::-1] + _BELOW_MARGIN_PU).clip(0, _TAPS_PU_S * age_s[..., READ])
        self.feared_pu = self.read_pu + unheard_pu * (known & (self.leased & self._far_below)[..., None])
        self.crowding_pu = np.maximum(eased_pu, self.feared_pu).astype(np.float32)

    def output_pu(self) -> Array:
        """(steppers, lanes): about the voltage that a regulator gives each of its sections; NaN if it cannot tell."""
        terminal_pu, position = self._history[np.arange(len(self._head)), self._head].T[..., None]
        return np.where(self._follows_terminal, terminal_pu + position * self.step_pu, np.nan)

    def _doubts(self, read_pu: Array) -> Array:
        """(steppers, lanes): of a lone sensor and its own, it cannot tell which lies. Its own control has a third."""
        output_pu = (self.output_pu()[..., None] - 1) * RAISES - BAND_PU
        return (read_pu - output_pu > self._reach_pu).any(axis=2)

    def _note_drag(self, value_pu: Array, age_s: Array) -> None:
        beyond_taps = (self._upstream & ~self.leased & is_known(value_pu[..., READ]).all(axis=2))[..., None]
        aided = (value_pu[..., READ] > BINDING_PU) & (value_pu[..., UNAIDED] - value_pu[..., READ] > _LEAST_AID_PU)
        self.dragged_from_above = (beyond_taps & aided).sum(axis=(1, 2)) > 0
        told = is_flagged(DRAGGED, value_pu, age_s, self._crossing_s) & self.served
        self.dragged = self.dragged_from_above | told.any(axis=1)

    def _change(self, column: int, ago_ticks: Array) -> Array:
        rows, head = np.arange(len(self._head))[:, None, None], self._head[:, None, None]
        then = (head - ago_ticks.clip(0, _HISTORY_TICKS - 1)) % _HISTORY_TICKS
        return self._history[rows, head, column] - self._history[rows, then, column]


def highest(values_pu: Array, lanes: Array) -> Array:
    """(steppers, side): over the chosen lanes."""
    return np.where(lanes[..., None], values_pu, NOTHING_PU).max(axis=1)
