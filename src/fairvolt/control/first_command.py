"""Under a new epoch the ramp counts from the inverter's actual output, until a command is known to have been taken."""

import numpy as np

from fairvolt.control import guards
from fairvolt.control.rows import RowState, every
from fairvolt.signals import ON_STANDBY
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, Array

# A set-point that stays this long, beyond the hardware's delay, is being renewed, or is neutral and has been reached.
_STEADY_TICKS = COMMAND_LIFE_TICKS + 5
_LAGS_TO_FOLLOW = 3
_REACHED_KW = 1e-6
_SAME_STEP = 1e-3
_MARK_STEP = 2 * _SAME_STEP


class FirstCommand(RowState):
    """Any command may be lost, so the second one sent may be the first that the inverter sees."""

    def __init__(self, settings: Array) -> None:
        rows, self._step = len(settings), settings["ramp_kw_s"] * np.float32(TICK_S)
        self._taken = np.zeros(rows, bool)
        self._epoch = np.zeros(rows, np.uint32)
        self._sent = np.full((rows, 2), np.nan, np.float32)  # the last command whose echo would prove it taken
        self._steady_ticks = np.zeros(rows, np.uint16)
        self._enough_ticks = _STEADY_TICKS + (settings["poll_s"] + settings["dead_s"]) / TICK_S
        self._apart_ticks = np.zeros(rows, np.uint32)
        self._following_ticks = self._enough_ticks + _LAGS_TO_FOLLOW * settings["lag_s"] / TICK_S

    def awaited(self, measured: Array) -> Array:
        """The rows whose inverters may not have taken one yet."""
        if not every(same := measured["epoch"] == self._epoch):
            self._epoch[:] = measured["epoch"]
            self._taken[~same], self._sent[~same], self._steady_ticks[~same] = False, np.nan, 0
        if len(at := (~self._taken).nonzero()[0]):
            echoed = (self._sent[at] == _in_force(measured, at)).all(axis=1)
            self._taken[at] = echoed | (self._steady_ticks[at] > self._enough_ticks[at])
            # A curve may chance on what was sent, so then only the inverter's word counts.
            state = measured["position"][at]
            self._taken[at] = np.where(state >= ON_STANDBY, state == ON_STANDBY, self._taken[at])
            at = at[~self._taken[at]]
        return at

    def stranded(self, at: Array, measured: Array) -> Array:
        """Those of the rows whose output stays so far from a curve's set-point that no command is near both."""
        apart = abs(measured["cmd_kvar"][at] - measured["q_kvar"][at]) > 2 * self._step[at]
        self._apart_ticks[at] = (self._apart_ticks[at] + 1) * (apart & (measured["position"][at] >= ON_STANDBY))
        return at[self._apart_ticks[at] > self._following_ticks[at]]

    def note_taken(self, rows: Array) -> None:
        self._taken[rows] = True

    def mark(self, at: Array, kw: Array, kvar: Array, measured: Array) -> None:
        """Moves by a hair the commands whose echo would prove nothing, to between the set-point and expiry's next."""
        command, in_force, expired, telling = self._compared(at, kw, kvar, measured)
        inward = np.where(command == in_force, expired, in_force) - command
        kw[at], kvar[at] = (command + _MARK_STEP * inward * (expired != 0) * ~telling[:, None]).T

    def note(self, at: Array, kw: Array, kvar: Array, sent: Array, measured: Array, actual_kw: Array) -> None:
        """`at` is what `awaited` gave, and `actual_kw` their output; the other arrays have every row."""
        command, in_force, _, telling = self._compared(at, kw, kvar, measured)
        telling &= sent[at]
        self._sent[at[telling]] = command[telling]
        reached = (abs(actual_kw) <= _REACHED_KW) & (abs(measured["q_kvar"][at]) <= _REACHED_KW)
        steady = sent[at] & (command == in_force).all(axis=1) & (in_force.any(axis=1) | reached)
        self._steady_ticks[at] = (self._steady_ticks[at] + 1) * steady

    def _compared(self, at: Array, kw: Array, kvar: Array, measured: Array) -> tuple[Array, Array, Array, Array]:
        """The command, the set-point, where expiry would take that, and whether the command is unlike both."""
        command = np.stack([kw[at], kvar[at]], axis=1).astype(np.float32)
        in_force, step = _in_force(measured, at), self._step[at, None]
        expired = guards.ramped(np.zeros_like(in_force), in_force, step)
        unlike_expiry = abs(command - expired) > _SAME_STEP * np.minimum(step, abs(in_force))
        return command, in_force, expired, (command != in_force).any(axis=1) & unlike_expiry.any(axis=1)


def _in_force(measured: Array, at: Array) -> Array:
    return np.stack([measured["cmd_kw"][at], measured["cmd_kvar"][at]], axis=1)
