"""What a stepper makes of its sections now, from entries that were read some seconds ago."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, I32, Flag, cells, clip, compiled, fmax, inlined, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.measured import I16, Measured
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, BySide
from fairvolt.control.steppers.envelope import (
    COMING,
    DRAGGED,
    ENTRIES,
    LEASED,
    NOTHING_PU,
    READ,
    UNAIDED,
    Envelope,
    is_known,
    raised,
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
_RUSH_PU, _RUSH_TICKS = 0.012, 20  # quicker than a regulator upstream can step
_FROZEN_S = 1.0
_BRIEFED_BY_S = 3.0
_LEASE_RENEWED_S = 13.0
_TERMINAL, _POSITION = 0, 1


def moved_sections(lanes: Array) -> Array:
    """(steppers, lanes): those that it heeds, but for the one that it stands in."""
    return lanes["heeded"] & (lanes["section"] != NO_SECTION) & ~lanes["upstream"]


class Outlook(LaneState):
    """A lane for each stepper."""

    able_s: F32
    calm_s: F32  # since its terminal last jumped
    briefed: Flag  # its sections have been talking since well before it was able to
    dragged: Flag  # as the entry DRAGGED
    dragged_from_above: Flag  # it knows so at first hand
    moved: I16  # between its last two updates
    news_below_s: F32
    poll_ticks: I32
    _still_before_s: F32  # its history's start
    _position: I16
    _terminal_step_pu: F32
    _history: Annotated[Any, cells(np.float32, _HISTORY_TICKS, 2, together=True)]  # a ring
    _head: I32

    def start(self, settings: Array) -> None:
        lanes = settings["lanes"]
        self.news_below_s = (lanes["crossing_s"].clip(TICK_S) * _below(lanes)).max(axis=1)
        self._terminal_step_pu = settings["terminal_step_pu"]
        self.poll_ticks = np.rint(settings["poll_s"] / TICK_S).astype(int).clip(1)

    @compiled
    def watch(self, passed_s: float, able: Any, terminal_pu: float, seen: Measured) -> None:
        """Every tick. After a start, a freeze or a silence it knows only the present."""
        anew, position = self.able_s == 0 or passed_s > _FROZEN_S, np.float32(seen.position)
        source_pu = terminal_pu - position * self._terminal_step_pu
        if anew:
            for tick in range(_HISTORY_TICKS):
                self._history[tick, _TERMINAL], self._history[tick, _POSITION] = source_pu, position
            self._position, self._still_before_s = seen.position, np.float64(seen.still_ticks) * TICK_S
        self._head = (self._head + 1) % _HISTORY_TICKS
        self._history[self._head, _TERMINAL], self._history[self._head, _POSITION] = source_pu, position
        jumped = abs(self.change(_TERMINAL, _JUMP_TICKS)) > _JUMP_PU
        self.able_s = (TICK_S if anew else self.able_s + passed_s) * able
        self.calm_s = (self.calm_s + passed_s) * (not (jumped or anew))

    @inlined
    def begin_update(self) -> None:
        """Then each of its sections is updated."""
        position = np.int16(self.now(_POSITION))
        self.moved, self._position = position - self._position, position
        self.dragged = self.dragged_from_above = False
        self.briefed &= self.able_s > _FROZEN_S

    @inlined
    def has_forgotten(self, age_s: float) -> bool:
        return age_s > self.able_s + self._still_before_s + _FROZEN_S

    @inlined
    def is_being_relieved(self, side: int) -> bool:
        """Its source side is rushing away from that limit, so what it has heard of that side is out of date."""
        return raised(side, self.change(_TERMINAL, _RUSH_TICKS)) < -_RUSH_PU

    @inlined
    def now(self, column: int) -> float:
        return self._history[self._head, column]

    @inlined
    def change(self, column: int, ago_ticks: int) -> float:
        then = (self._head - clip(ago_ticks, 0, _HISTORY_TICKS - 1)) % _HISTORY_TICKS
        return self.now(column) - self._history[then, column]


class SectionOutlook(LaneState):
    """A lane for each of a stepper's sections. Pairs are in pu beyond the band, and NOTHING_PU where unknown."""

    heeded: Flag
    served: Flag
    step_pu: F32
    measured: Flag
    leased: Flag
    surely_leased: Flag
    read_pu: BySide
    unaided_pu: BySide
    coming_pu: BySide
    feared_pu: BySide  # with the steps that the section's own regulator may have made unheard
    crowding_pu: BySide  # the worst of late: a new generation lacks far readings at first
    _upstream: Flag
    _below: Flag
    _crossing_s: F32
    _follows_terminal: Flag
    _highest_output_pu: F32
    _reach_pu: BySide

    def start(self, lanes: Array, used: Array) -> None:
        """`lanes` has a row for each stepper, of which those that are `used` are sections."""
        own, self._below = lanes[used], _below(lanes)[used]
        self.heeded, self._upstream = moved_sections(own), own["upstream"] & own["heeded"]
        self.served, self.step_pu = own["served"] & moved_sections(own), own["step_pu"].mean(axis=1)
        self.read_pu = self.unaided_pu = self.coming_pu = self.feared_pu = self.crowding_pu = NOTHING_PU
        self._crossing_s, self._follows_terminal = own["crossing_s"].clip(TICK_S), own["follows_terminal"]
        self._highest_output_pu = own["highest_output_pu"]
        self._reach_pu = np.where(own["reach_pu"] > 0, own["reach_pu"], np.inf)

    @compiled
    def is_outdated(self, stepper: Outlook, value_pu: float, age_s: float) -> bool:
        """Whether a reading is near a limit, but not to be acted on.

        It may have forgotten steps that followed. Or a step has long since followed, and the device, which would have
        taken its reading back by now, must have crashed.
        """
        age_ticks, answer_ticks = _ticks(age_s), _ticks(2 * self._crossing_s)
        has_stepped = stepper.change(_POSITION, age_ticks) != stepper.change(_POSITION, answer_ticks)
        is_doubtful = (age_ticks > answer_ticks and has_stepped) or stepper.has_forgotten(age_s)
        return is_doubtful and value_pu > BINDING_PU and self.heeded and stepper.able_s > 0

    @compiled
    def update(self, stepper: Outlook, held: Envelope, passed_s: float) -> None:
        read_pu = self._present_pu(stepper, held, READ + LOW), self._present_pu(stepper, held, READ + HIGH)
        both_known = is_known(held.value_pu[READ + LOW]) and is_known(held.value_pu[READ + HIGH])
        # One side of a section below still counts while the other, which it has voided, is on its way again.
        counts = self.heeded and (both_known or self._below) and not self._doubts(stepper, read_pu)
        known = counts and is_known(held.value_pu[READ + LOW]), counts and is_known(held.value_pu[READ + HIGH])
        self.measured, self.leased = known[LOW] or known[HIGH], held.is_flagged(LEASED, self._crossing_s)
        self.surely_leased = self.leased and held.age_s[LEASED] < _LEASE_RENEWED_S + self._crossing_s
        for side in range(2):
            self.read_pu[side] = read_pu[side] if known[side] else NOTHING_PU
            unaided_pu = self._present_pu(stepper, held, UNAIDED + side) if known[side] else NOTHING_PU
            self.unaided_pu[side] = maximum(unaided_pu, self.read_pu[side])
            self.coming_pu[side] = maximum(held.value_pu[COMING + side], 0)
        for side in range(2):
            unheard_pu = clip(self.unaided_pu[1 - side] + _BELOW_MARGIN_PU, 0, _TAPS_PU_S * held.age_s[READ + side])
            may_have_stepped = known[side] and self.leased and self._below and self._crossing_s > _FAR_S
            self.feared_pu[side] = self.read_pu[side] + unheard_pu * may_have_stepped
            stepped_pu = self.crowding_pu[side] + raised(side, np.float32(stepper.moved) * self.step_pu)
            self.crowding_pu[side] = maximum(
                stepped_pu - _EASING_PU * passed_s / self._crossing_s, self.feared_pu[side]
            )
        self._tell(stepper, held, both_known)

    @inlined
    def output_pu(self, stepper: Outlook) -> float:
        """About the voltage that a regulator gives this section; NaN if it cannot tell."""
        return stepper.now(_TERMINAL) + stepper.now(_POSITION) * self.step_pu if self._follows_terminal else np.nan

    @compiled
    def _present_pu(self, stepper: Outlook, held: Envelope, entry: int) -> float:
        """A reading, with the stepper's own steps and the change at its source side since it was taken.

        That change holds the steps of every stepper upstream, and much of what the weather and the inverters have done.
        """
        value_pu, age_ticks, side = held.value_pu[entry], _ticks(held.age_s[entry]), entry % 2
        stepped_pu = raised(side, stepper.change(_POSITION, age_ticks + _READING_LAG_TICKS - 1) * self.step_pu)
        terminal_pu = raised(side, stepper.change(_TERMINAL, age_ticks + 1 - stepper.poll_ticks))
        # A real change for the worse soon brings new entries, unless its own steps hide it. One that does not is its
        # sensor's fault.
        worse_pu = minimum(terminal_pu, maximum(_MOST_UNCONFIRMED_PU, -stepped_pu)) * self._follows_terminal
        if entry == READ + HIGH:
            # Under load its first customers are the highest, and the devices that answer for them may lie further out.
            unseen_pu = self.output_pu(stepper) - self._highest_output_pu - value_pu - stepped_pu
            worse_pu = fmax(worse_pu, minimum(unseen_pu, _MOST_UNCONFIRMED_PU))
        return value_pu + (worse_pu + stepped_pu)

    @inlined
    def _doubts(self, stepper: Outlook, read_pu: tuple[float, float]) -> bool:
        """Of a lone sensor and its own, it cannot tell which lies. Its own control has a third."""
        doubts = False
        for side in range(2):
            doubts |= read_pu[side] - (raised(side, self.output_pu(stepper) - 1) - BAND_PU) > self._reach_pu[side]
        return doubts

    @inlined
    def _tell(self, stepper: Outlook, held: Envelope, both_known: bool) -> None:
        """Whether it is briefed, and whether it is dragged."""
        for entry in range(ENTRIES if self.served and stepper.able_s > _FROZEN_S else 0):
            stepper.briefed |= is_known(held.value_pu[entry]) & (held.age_s[entry] > stepper.able_s + _BRIEFED_BY_S)
        is_beyond_taps = self._upstream and not self.leased and both_known
        for side in range(2 if is_beyond_taps else 0):
            read_pu, unaided_pu = held.value_pu[READ + side], held.value_pu[UNAIDED + side]
            stepper.dragged_from_above |= (read_pu > BINDING_PU) & (unaided_pu - read_pu > _LEAST_AID_PU)
        stepper.dragged |= stepper.dragged_from_above | self.served & held.is_flagged(DRAGGED, self._crossing_s)


@inlined
def _ticks(time_s: float) -> Any:
    return np.int64(np.rint(time_s / TICK_S))


def _below(lanes: Array) -> Array:
    served = lanes["served"] & moved_sections(lanes)
    return moved_sections(lanes) & ~served & served.any(axis=1, keepdims=True)
