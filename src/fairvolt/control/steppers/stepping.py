"""A member stepper's lease and position: what its regulator's or capacitor's rule wants, within its limits."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.steppers.capacitor import Capacitor
from fairvolt.control.steppers.envelope import NOTHING_PU, RAISES, resolution_pu
from fairvolt.control.steppers.outlook import Outlook, highest
from fairvolt.control.steppers.regulator import Regulator
from fairvolt.signals import Why
from fairvolt.units import TICKS_PER_S, Array

_ROOM_PU = -0.005  # no step that can wait takes a bus nearer to a limit
_SPARE_PU = 0.008  # what regulators need in order to make room: they move in steps too
_MAIN_SHARE = 0.3
_ASKING_S = 1.0  # for a position, since a command may be lost
_HEARING_S = 2.0  # every radio has spoken by then
_SHOWING_S = 10.0  # why it stepped
_NOTICE_TICKS = 5 * TICKS_PER_S


class Stepping(RowState):
    """A row for each stepper. Where an array has a side, it is for the step that relieves that side."""

    def __init__(self, settings: Array) -> None:
        self._settings = settings
        self.outlook = outlook = Outlook(settings)
        largest_pu = np.take_along_axis(outlook.step_pu, abs(outlook.step_pu).argmax(axis=1)[:, None], axis=1)
        self._ways = (np.where(largest_pu < 0, 1, -1) * RAISES).astype(np.int16)
        mainly = outlook.heeded & (outlook.step_pu * largest_pu > _MAIN_SHARE * largest_pu**2)
        self._own = np.where(outlook.served.any(axis=1)[:, None], outlook.served, mainly)
        # (steppers, side, lanes, side): the most that each step adds to each side of each section.
        raises_pu = self._ways[:, :, None, None] * (settings["lanes"]["step_pu"] * outlook.heeded[..., None])[:, None]
        self._adds_pu = np.stack([-raises_pu.min(axis=3), raises_pu.max(axis=3)], axis=3).clip(0)
        self._wait_ticks = np.where(self._ways > 0, *settings["wait_ticks"].T[..., None])
        self._regulator, self._capacitor = (
            Regulator(settings, outlook, self._ways),
            Capacitor(settings, outlook, mainly),
        )
        self._target = np.zeros(len(settings), np.int16)
        self._asking_s, self._uninformed_s, self._showing_s = np.zeros((3, len(settings)), np.float32)
        self.why = np.full(len(settings), Why.FOLLOWING, np.uint8)  # while it is leased

    def step(self, now_s: Array, passed_s: Array, position: Array, still_ticks: Array) -> tuple[Array, Array, Array]:
        """After `outlook.update`: whether each is leased, the position that it wants, and its lanes' COMING entries."""
        settings, outlook = self._settings, self.outlook
        is_capacitor = settings["is_capacitor"][:, None]
        # Until news from its farthest device can have arrived, it steps only for a customer who is out of band.
        starting = (outlook.able_s < settings["crossing_s"]) & ~outlook.briefed
        self._uninformed_s = (self._uninformed_s + passed_s) * ~(outlook.measured & self._own).any(axis=1)
        informed = self._uninformed_s < settings["crossing_s"]
        # Each lease restarts its own control's delay, so one that keeps crashing before it can step must take none.
        leased = ((outlook.able_s > _HEARING_S) | outlook.briefed) & settings["takes_lease"] & (informed | starting)

        # An entry far inside the band is coarse, which matters only to a large step.
        unsure_pu = (resolution_pu(outlook.crowding_pu) + _ROOM_PU).clip(0) * is_capacitor[..., None]
        after_pu = (outlook.crowding_pu + unsure_pu)[:, None] + self._adds_pu
        crowded = ((after_pu > _ROOM_PU) & (self._adds_pu > 0)).any(axis=3) & outlook.measured[:, None]
        by_taps = self._regulator.step(outlook, passed_s, crowded, starting)
        wish, why = np.where(is_capacitor, self._capacitor.step(outlook, passed_s, crowded, now_s), by_taps)

        goal = position[:, None] + self._ways
        possible = (goal >= settings["range"][:, :1]) & (goal <= settings["range"][:, 1:])
        out = (why == Why.AT_LIMIT) & (highest(outlook.read_pu, self._own) > 0)
        possible &= leased[:, None] & (~starting[:, None] | out)
        due = (why > 0) & possible & (still_ticks[:, None] >= self._wait_ticks)
        self._asking_s = (self._asking_s - passed_s) * (leased & (self._target != position) & (outlook.moved == 0))
        at = np.flatnonzero(due.any(axis=1) & (self._asking_s <= 0))
        side = due[at].argmax(axis=1)
        self._target[at], self._asking_s[at] = goal[at, side], _ASKING_S
        self._showing_s -= passed_s
        self.why[self._showing_s <= 0] = Why.FOLLOWING
        self.why[at], self._showing_s[at] = why[at, side], _SHOWING_S
        wish = (wish > 0) & possible & (still_ticks[:, None] >= self._wait_ticks - _NOTICE_TICKS)
        return leased, np.where(self._asking_s > 0, self._target, position), self._announced(wish)

    def _announced(self, wish: Array) -> Array:
        """The step that it wishes for, told to the sections that others regulate, if they can all make room for it."""
        outlook = self.outlook
        adds_pu = self._adds_pu * ~outlook.served[:, None, :, None]
        spare_pu = 2 * _ROOM_PU - outlook.read_pu.sum(axis=2)[:, None] - adds_pu.max(axis=3)
        fits = (spare_pu > _SPARE_PU).all(axis=2) | ~self._settings["is_capacitor"][:, None]
        coming_pu = (adds_pu * (wish & fits)[..., None, None]).max(axis=1)
        return np.where(coming_pu > 0, coming_pu, NOTHING_PU)
