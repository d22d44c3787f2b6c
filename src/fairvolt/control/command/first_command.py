"""Under a new epoch the ramp counts from the inverter's actual output, until a command is known to have been taken."""

import numpy as np

from fairvolt.compiled import F32, Flag, compiled, inlined, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command import guards
from fairvolt.control.sensing.measured import U16, U32, Measured
from fairvolt.signals import BETWEEN_POLLS, DISCONNECTED, ON_STANDBY, ON_STANDBY_SINCE_START
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, Array

# A set-point that stays this long, beyond the hardware's delay, is being renewed, or is neutral and has been reached.
_STEADY_TICKS = COMMAND_LIFE_TICKS + 5
_LAGS_TO_FOLLOW = 3
_REACHED_KW = 1e-6
_SAME_STEP = 1e-3
_MARK_STEP = 2 * _SAME_STEP


class FirstCommand(LaneState):
    """Any command may be lost, so the second one sent may be the first that the inverter sees."""

    taken: Flag
    has_sent_only_neutral: Flag  # so whichever was taken, neutral is within a step of that
    _epoch: U32
    _step: F32
    _sent_kw: F32  # the last command whose echo would prove it taken
    _sent_kvar: F32
    _steady_ticks: U16
    _enough_ticks: F32
    _apart_ticks: U32
    _following_ticks: F32

    def start(self, settings: Array) -> None:
        self._step, self._sent_kw, self._sent_kvar = settings["ramp_kw_s"] * np.float32(TICK_S), np.nan, np.nan
        delay_ticks = (settings["poll_s"] + settings["dead_s"]) / TICK_S
        self._enough_ticks = _STEADY_TICKS + delay_ticks
        self._following_ticks = delay_ticks + _LAGS_TO_FOLLOW * settings["lag_s"] / TICK_S

    @inlined
    def is_settled(self, seen: Measured) -> bool:
        """If so, nothing here has anything to do."""
        return self.taken & (seen.epoch == self._epoch) & (seen.position < ON_STANDBY_SINCE_START)

    @inlined
    def is_awaited(self, seen: Measured) -> bool:
        """Whether its inverter may not have taken one yet."""
        if seen.epoch != self._epoch:
            self._epoch, self.taken, self._steady_ticks = seen.epoch, False, 0
            self.has_sent_only_neutral = True
            self._sent_kw = self._sent_kvar = np.nan
        # A curve may chance on what was sent, so only the inverter's word counts. That also outranks an earlier guess.
        if seen.position >= ON_STANDBY:
            self.taken = seen.position == ON_STANDBY
        elif not self.taken:
            echoed = self._sent_kw == seen.cmd_kw and self._sent_kvar == seen.cmd_kvar
            self.taken = echoed or self._steady_ticks > self._enough_ticks
        return not self.taken

    @inlined
    def is_stranded(self, seen: Measured) -> bool:
        """Whether its output stays so far from a curve's set-point that no command is near both."""
        gap_kvar = abs(seen.cmd_kvar - seen.q_kvar)
        self._apart_ticks = self._apart_ticks + 1 if gap_kvar > self._step and seen.position >= ON_STANDBY else 0
        return gap_kvar > 2 * self._step and self._apart_ticks > maximum(self._following_ticks, self._enough_ticks)

    @inlined
    def gives_none_of(self, set_point: float, output: float) -> bool:
        """Whether only neutral is a safe command on that axis, as in the dark: none is near both of these."""
        return self.has_sent_only_neutral and abs(output) <= self._step and abs(set_point - output) > 2 * self._step

    @inlined
    def doubt_steadiness(self) -> None:
        self._steady_ticks = 0

    @inlined
    def knows_output(self, seen: Measured) -> bool:
        """Between polls, a trip or the sun can make it jump. Before the first epoch nothing of ours has moved it."""
        has_tripped_since = seen.position == DISCONNECTED and (seen.read_kw != 0 or seen.q_kvar != 0)
        return seen.epoch <= 1 or not (seen.position & BETWEEN_POLLS != 0 or has_tripped_since)

    @compiled
    def marked(self, kw: float, kvar: float, seen: Measured) -> tuple[float, float]:
        """Moves by a hair a command whose echo would prove nothing, to between the set-point and expiry's next."""
        if self._is_telling(kw, kvar, seen):
            return kw, kvar
        return self._nudged(kw, seen.cmd_kw), self._nudged(kvar, seen.cmd_kvar)

    @compiled
    def note(self, kw: float, kvar: float, sent: bool, seen: Measured, actual_kw: float) -> None:
        if sent and self._is_telling(kw, kvar, seen):
            self._sent_kw, self._sent_kvar = kw, kvar
        self.has_sent_only_neutral &= not sent or (kw == 0 and kvar == 0)
        reached = abs(actual_kw) <= _REACHED_KW and abs(seen.q_kvar) <= _REACHED_KW
        steady = sent and kw == seen.cmd_kw and kvar == seen.cmd_kvar and (kw != 0 or kvar != 0 or reached)
        self._steady_ticks = self._steady_ticks + 1 if steady else 0

    @inlined
    def _nudged(self, command: float, in_force: float) -> float:
        expired = guards.expiring(in_force, self._step)
        return command + _MARK_STEP * ((expired if command == in_force else in_force) - command) * (expired != 0)

    @inlined
    def _is_telling(self, kw: float, kvar: float, seen: Measured) -> bool:
        """Whether a command is unlike both the set-point and where expiry would take that."""
        unlike_expiry = self._is_unlike_expiry(kw, seen.cmd_kw) or self._is_unlike_expiry(kvar, seen.cmd_kvar)
        return (kw != seen.cmd_kw or kvar != seen.cmd_kvar) and unlike_expiry

    @inlined
    def _is_unlike_expiry(self, command: float, in_force: float) -> bool:
        return abs(command - guards.expiring(in_force, self._step)) > _SAME_STEP * minimum(self._step, abs(in_force))
