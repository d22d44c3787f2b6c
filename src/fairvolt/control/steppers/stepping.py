"""A member stepper's lease and position: what its regulator's or capacitor's rule wants, within its limits."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, U8, Flag, cells, compiled, inlined, maximum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.measured import I16, Measured
from fairvolt.control.sensing.reading import HIGH, LOW, FlagBySide
from fairvolt.control.steppers.capacitor import Capacitor
from fairvolt.control.steppers.envelope import NOTHING_PU, resolution_pu
from fairvolt.control.steppers.outlook import Outlook, SectionOutlook, moved_sections
from fairvolt.control.steppers.regulator import Regulator, Strain
from fairvolt.control.steppers.settings import NO_SECTION
from fairvolt.signals import Why
from fairvolt.units import TICKS_PER_S, Array

_ROOM_PU = -0.005  # no step that can wait takes a bus nearer to a limit
_SPARE_PU = 0.008  # what regulators need in order to make room: they move in steps too
_MAIN_SHARE = 0.3
_ASKING_S = 1.0  # for a position, since a command may be lost
_HEARING_S = 2.0  # every radio has spoken by then
_SHOWING_S = 10.0  # why it stepped
_NOTICE_TICKS = 5 * TICKS_PER_S

_Wholes = Annotated[Any, cells(np.int32, 2)]


class Section(LaneState):
    """A lane for each section of each stepper."""

    outlook: SectionOutlook
    strain: Strain
    mainly: Flag  # the stepper moves it by a good share of its largest step
    own: Flag  # it serves this section, or serves none and mainly moves this one
    _adds_pu: Annotated[Any, cells(np.float32, 2, 2)]  # the most that each side's step adds to each side

    def __init__(self, settings: Array) -> None:
        lanes = settings["lanes"]
        used, heeded = lanes["section"] != NO_SECTION, moved_sections(lanes)
        super().__init__(int(used.sum()))
        self.outlook.start(lanes, used)
        self.strain.start()
        served, largest_pu = lanes["served"] & heeded, _largest_step_pu(lanes)
        mainly = heeded & (lanes["step_pu"].mean(axis=2) * largest_pu > _MAIN_SHARE * largest_pu**2)
        self.mainly, self.own = mainly[used], np.where(served.any(axis=1)[:, None], served, mainly)[used]
        raises_pu = _ways(lanes)[:, None, :, None] * (lanes["step_pu"] * heeded[..., None])[:, :, None]
        self._adds_pu = np.stack([-raises_pu.min(axis=3), raises_pu.max(axis=3)], axis=3).clip(0)[used]

    @inlined
    def is_crowded(self, step: int, is_capacitor: bool) -> bool:
        crowded = False
        for side in range(2):
            crowding_pu, adds_pu = self.outlook.crowding_pu[side], self._adds_pu[step, side]
            # An entry far inside the band is coarse, which matters only to a large step.
            unsure_pu = maximum(resolution_pu(crowding_pu) + _ROOM_PU, 0) * is_capacitor
            crowded |= (crowding_pu + unsure_pu + adds_pu > _ROOM_PU) & (adds_pu > 0)
        return crowded & self.outlook.measured

    @inlined
    def can_make_room(self, step: int) -> bool:
        read_pu, adds_pu = self.outlook.read_pu, maximum(self._adds_pu[step, LOW], self._adds_pu[step, HIGH])
        return 2 * _ROOM_PU - (read_pu[LOW] + read_pu[HIGH]) - adds_pu * (not self.outlook.served) > _SPARE_PU

    @inlined
    def coming_pu(self, side: int, announced: Any) -> float:
        """Its entry COMING. A step is told only to the sections that others regulate."""
        adds_pu = maximum(self._adds_pu[LOW, side] * announced[LOW], self._adds_pu[HIGH, side] * announced[HIGH])
        return adds_pu if adds_pu > 0 and not self.outlook.served else NOTHING_PU


class Stepping(LaneState):
    """A lane for each stepper. Where a field has a side, it is for the step that relieves that side."""

    outlook: Outlook
    leased: Flag
    position: I16  # that it wants
    why: U8  # while it is leased
    announced: FlagBySide  # it wishes for that step, and all sections can make room for it
    takes_lease: Flag
    _regulator: Regulator
    _capacitor: Capacitor
    _is_capacitor: Flag
    _crossing_s: F32
    _range: _Wholes
    _ways: _Wholes  # the change of position
    _wait_ticks: _Wholes
    _target: I16
    _asking_s: F32
    _uninformed_s: F32
    _showing_s: F32

    def __init__(self, settings: Array) -> None:
        super().__init__(len(settings))
        for part in (self.outlook, self._regulator, self._capacitor):
            part.start(settings)
        self.takes_lease, self._is_capacitor = settings["takes_lease"], settings["is_capacitor"]
        self._crossing_s, self._range, self.why = settings["crossing_s"], settings["range"], Why.FOLLOWING
        self._ways = ways = _ways(settings["lanes"])
        self._wait_ticks = np.where(ways > 0, *settings["wait_ticks"].T[..., None])

    @compiled
    def step(self, sections: Section, own: range, now_s: float, passed_s: float, seen: Measured) -> None:
        """After its outlook's update. Its `own` lanes of `sections` are those in that range."""
        outlook = self.outlook
        # Until news from its farthest device can have arrived, it steps only for a customer who is out of band.
        starting = outlook.able_s < self._crossing_s and not outlook.briefed
        is_measured, is_out = self._survey(sections, own, passed_s)
        self._uninformed_s = (self._uninformed_s + passed_s) * (not is_measured)
        informed = self._uninformed_s < self._crossing_s
        # Each lease restarts its own control's delay, so one that keeps crashing before it can step must take none.
        self.leased = (outlook.able_s > _HEARING_S or outlook.briefed) and self.takes_lease and (informed or starting)
        still_asking = self.leased and self._target != seen.position and outlook.moved == 0
        self._asking_s, self._showing_s = (self._asking_s - passed_s) * still_asking, self._showing_s - passed_s
        if self._showing_s <= 0:
            self.why = Why.FOLLOWING.value

        for side in range(2):
            if self._is_capacitor:
                wish, why = self._capacitor.step(outlook, side, passed_s, now_s)
            else:
                wish, why = self._regulator.step(outlook, side, self._ways[side] * outlook.moved, passed_s, starting)
            goal, wait_ticks = seen.position + self._ways[side], self._wait_ticks[side] - seen.still_ticks
            possible = self._range[0] <= goal <= self._range[1] and self.leased
            possible &= not starting or (why == Why.AT_LIMIT.value and is_out[side])
            if why and possible and wait_ticks <= 0 and self._asking_s <= 0:
                self._target, self._asking_s, self.why, self._showing_s = goal, _ASKING_S, why, _SHOWING_S
            self.announced[side] = wish and possible and wait_ticks <= _NOTICE_TICKS
            for at in own:
                self.announced[side] &= sections[at].can_make_room(side) | ~self._is_capacitor
        self.position = self._target if self._asking_s > 0 else seen.position

    @inlined
    def _survey(self, sections: Section, own: range, passed_s: float) -> tuple[bool, tuple[bool, bool]]:
        """Shows its rule each section. Says whether any of its own is measured, and out of band on each side."""
        self._regulator.begin()
        self._capacitor.begin(self.outlook)
        is_measured = is_low = is_high = False
        for at in own:
            section, seen = sections[at], sections[at].outlook
            crowded = section.is_crowded(LOW, self._is_capacitor), section.is_crowded(HIGH, self._is_capacitor)
            if self._is_capacitor:
                self._capacitor.see(seen, section.mainly, crowded)
            else:
                self._regulator.see(self.outlook, seen, section.strain, crowded, passed_s)
            if section.own and seen.measured:
                is_measured, is_low, is_high = True, is_low or seen.read_pu[LOW] > 0, is_high or seen.read_pu[HIGH] > 0
        return is_measured, (is_low, is_high)


def _largest_step_pu(lanes: Array) -> Array:
    step_pu = lanes["step_pu"].mean(axis=2)
    return np.take_along_axis(step_pu, abs(step_pu).argmax(axis=1)[:, None], axis=1)


def _ways(lanes: Array) -> Array:
    return np.where(_largest_step_pu(lanes) < 0, [-1, 1], [1, -1]).astype(np.int16)
