"""Whether a lane's wards are alive, and the strain of their buses while they are not."""

from math import inf
from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, Flag, cells, clip, inlined, maximum, minimum, where
from fairvolt.control.airtime import is_crowded
from fairvolt.control.reading import BAND_PU, HIGH, LOW, BySide, FlagBySide, Reading, direction_of, most_ward_margin_pu
from fairvolt.control.rows import LaneState
from fairvolt.control.rules.corridor.frame import Id, Said, name_of
from fairvolt.control.rules.corridor.sense.reports import LEAD_PU
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.settings import NOBODY
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S, Array

_LOW_APART_PU, _HIGH_APART_PU = 0.04, 0.015  # a ward so much better off has other weather, on another branch
_CALL_AFTER_S = 2.0  # of a ward's silence
_HASTY_DEAD_S, _DEAD_S = 3.5, 7.5  # the shorter just after urgent news, where everyone passes that on
_ALARMING_PU = 0.047
_CALLS = 7  # that go unanswered, before the longer of those counts
_HASTY_CALLS = (3, 5)  # and before the shorter does in a crowd. To err on the low side costs no sun
_CALLS_ALONE, _ASKING_CALLS = 4, 16  # between these it asks around, and from then on now and again


class Wards(LaneState):
    """`Sensed` says what the public fields mean."""

    voided_by = ("ward",)

    called: Id
    covering: Flag
    checking: Flag
    alarmed: Flag
    asks_around: Flag
    since_return_s: F32
    _ward: Annotated[Any, cells(np.uint32, 2)]
    _name: Annotated[Any, cells(np.uint16, 2)]
    _aim_pu: BySide
    _housemate_help_pu: Annotated[Any, cells(np.float32, 2)]  # for the headroom, and for the reserve
    _all_speak: Flag
    _calls: Annotated[Any, cells(np.int32, 2)]  # by anyone, since the ward was last heard of
    _apart: FlagBySide  # when it was last heard, unless a shock came since
    _silent_s: BySide
    # What this tick's frames say of each ward.
    _is_called: FlagBySide
    _is_alive: FlagBySide
    _told_pu: BySide  # or 0

    def start(self, settings: Array, guard_pu: Array) -> None:
        self.called, self.since_return_s = NOBODY, inf
        self._ward, self._name = settings["ward"], name_of(settings["ward"])
        self._aim_pu = BAND_PU - guard_pu - LEAD_PU
        self._housemate_help_pu, self._all_speak = settings["housemate_help_pu"], ~is_crowded(settings)
        self._silent_s = np.where(settings["ward"] == NOBODY, -inf, 0)

    @inlined
    def is_ward(self, side: int, said: Said) -> bool:
        return self._ward[side] == said.sender

    @inlined
    def hear(self, said: Said) -> None:
        if not (self.is_ward(LOW, said) | self.is_ward(HIGH, said) | (said.called | said.name != 0)):
            return
        for side in range(2):
            if self.is_ward(side, said) and said.v_pu > 0:
                self._told_pu[side] = said.v_pu
            if said.called and said.called == self._name[side]:
                self._is_called[side] = True
            if said.name and self._name[side] in (said.sender_name, where(said.called, said.sender_name, said.name)):
                self._is_alive[side] = True  # it names another, or is vouched for
        # A retired ward's sun lifts no bus any more. Its low buses still need a guardian. A housemate is missed.
        if said.retired and self.is_ward(HIGH, said) and not self._is_housemate(HIGH):
            self._is_alive[HIGH] = True

    @inlined
    def step(self, own_pu: float, shocked: bool, called: int) -> None:
        """`called` is whom it has just called itself."""
        is_back = (self._told_pu[HIGH] > 0) & (self._silent_s[HIGH] + TICK_S > _DEAD_S)
        self.since_return_s = where(is_back, 0.0, self.since_return_s + TICK_S)
        for side in range(2):
            has_told = self._told_pu[side] > 0
            is_called = self._is_called[side] | ((called != NOBODY) & (name_of(called) == self._name[side]))
            is_alive = has_told | self._is_alive[side]
            self._calls[side] = where(is_alive, 0, self._calls[side] + is_called)
            self._silent_s[side] = where(is_alive, 0.0, self._silent_s[side] + TICK_S)
            better_pu = direction_of(side) * (self._told_pu[side] - own_pu)
            apart = where(has_told, better_pu > where(side == LOW, _LOW_APART_PU, _HIGH_APART_PU), self._apart[side])
            self._apart[side] = apart & ~shocked
            self._told_pu[side], self._is_called[side], self._is_alive[side] = 0.0, False, False
        self.called = NOBODY
        self.covering = self.checking = self.alarmed = self.asks_around = False

    @inlined
    def cover(
        self, side: int, reading: Reading, view: LaneView, applied: float, calm_s: float, blind: bool, raised_pu: float
    ) -> float:
        """The reading's strain with the buses of a silent ward, unless it is `blind` to those."""
        strain_pu, ward_pu = reading.strain_pu[side], reading.ward_strain_pu(side, view.sun, raised_pu)
        silent_s, aim_pu, calls = self._silent_s[side], self._aim_pu[side], self._calls[side]
        calling = (strain_pu > aim_pu - most_ward_margin_pu(side)) & ~self._apart[side] & ~blind
        calling &= (silent_s > _CALL_AFTER_S) & view.member & (view.silent_s < LAPSE_S)
        calling &= where(self._is_housemate(side), strain_pu, ward_pu) > aim_pu
        self.called = where(calling, self._ward[side], self.called)
        self._silent_s[side] = where(calling, silent_s, minimum(silent_s, LAPSE_S))  # longer only if it was called

        dead = (silent_s > _DEAD_S) & (calls >= _CALLS)
        had_cause = (calm_s < _DEAD_S) & (self._all_speak | (calls >= _HASTY_CALLS[side]))
        dead |= had_cause & (silent_s > maximum(calm_s * self._all_speak, _HASTY_DEAD_S))
        asks_around = (calls >= _CALLS_ALONE) & ((calls < _ASKING_CALLS) | (calls % _CALLS_ALONE == 0))
        self.asks_around = where(calling, asks_around, self.asks_around)
        self.checking = where(calling, (calls > 0) & (~dead | (calls < _CALLS)), self.checking)
        self.alarmed = where(calling, (ward_pu > _ALARMING_PU) & (calls < _ASKING_CALLS), self.alarmed)
        self.covering |= calling & dead
        return where(calling & dead, maximum(strain_pu - self._missed_pu(applied) * (side == HIGH), ward_pu), strain_pu)

    @inlined
    def _is_housemate(self, side: int) -> bool:
        return (side == HIGH) & (self._housemate_help_pu[0] > 0)

    @inlined
    def _missed_pu(self, applied: float) -> float:
        """By how much its high margin overrates while its housemate gives no help."""
        per_head, per_reserve = self._housemate_help_pu[0], self._housemate_help_pu[1]
        return per_head * clip(-applied, -1, 1) + per_reserve * maximum(-applied - 1, 0)
