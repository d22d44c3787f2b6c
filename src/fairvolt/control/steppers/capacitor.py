"""When a member capacitor switches. Where a side is named, the step is the one that relieves it.

Left to itself it would close on the inverters' absorption. As a member it switches only to relieve them, and waits
longer than the regulators do, so it is left with what taps cannot mend.
"""

import numpy as np

from fairvolt.compiled import F32, F64, Flag, compiled, inlined, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.reading import BySide, FlagBySide
from fairvolt.control.steppers.envelope import MOST_AID_PU
from fairvolt.control.steppers.outlook import Outlook, SectionOutlook
from fairvolt.control.steppers.regulator import AT_LIMIT_PU
from fairvolt.signals import Why
from fairvolt.units import Array

_WAIT_S = 60.0  # beyond the regulators' patience
_CALM_S = 15.0  # since any other stepper's step, which the sections' entries may not show yet
_TURN_S = 5.0
_NEEDY_PU = 0.003  # beyond the regulators' margin
_AID_SHARE = 0.4  # of its step, that the inverters must be giving


class Capacitor(LaneState):
    """A decision is `begin`, `see` for each of its sections, and `step` for each side."""

    _margin_pu: F32
    _patience_s: F32
    _turn_s: F64  # when it begins, in each round
    _round_s: F64
    _needed_s: BySide
    _needed: FlagBySide
    _crowded: FlagBySide
    _knows_all: Flag

    def start(self, settings: Array) -> None:
        place, count = settings["turn"].T
        self._margin_pu, self._patience_s = settings["margin_pu"], settings["patience_s"]
        self._turn_s, self._round_s = _TURN_S * place, _TURN_S * np.maximum(count, 1)

    @inlined
    def begin(self, outlook: Outlook) -> None:
        self._knows_all = outlook.moved == 0
        for side in range(2):
            self._needed[side] = self._crowded[side] = False

    @compiled
    def see(self, section: SectionOutlook, mainly: bool, crowded: tuple[bool, bool]) -> None:
        """It `mainly` moves a section if it does so by a good share of its largest step."""
        self._knows_all &= section.measured == section.heeded
        least_aid_pu = minimum(_AID_SHARE * abs(section.step_pu), 0.8 * MOST_AID_PU)
        for side in range(2):
            read_pu, unaided_pu = section.read_pu[side], section.unaided_pu[side]
            is_needy = mainly and unaided_pu > _NEEDY_PU - self._margin_pu
            self._needed[side] |= is_needy and (unaided_pu - read_pu > least_aid_pu or read_pu > AT_LIMIT_PU)
            self._crowded[side] |= crowded[side]

    @compiled
    def step(self, outlook: Outlook, side: int, passed_s: float, now_s: float) -> tuple[bool, int]:
        """Whether it means to switch soon, and why it should now, or 0."""
        is_needed = self._needed[side] and not self._needed[1 - side] and self._knows_all
        self._needed_s[side] = (self._needed_s[side] + passed_s) * is_needed
        wish = self._needed_s[side] > _WAIT_S + self._patience_s
        its_turn = 0 <= now_s % self._round_s - self._turn_s < 1
        return wish, Why.RELIEVING.value * (wish and not self._crowded[side] and its_turn and outlook.calm_s > _CALM_S)
