"""Whether a lane's wards are alive, and the strain of their buses while they are not."""

from math import inf
from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.compiled import F32, Flag, cells, compiled, inlined, maximum, minimum, single, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.inverter.model import response_s
from fairvolt.control.mesh.airtime import all_speak
from fairvolt.control.rules.corridor.frame import Id, Said, name_of
from fairvolt.control.rules.corridor.sense.far_ward import FarWard
from fairvolt.control.rules.corridor.sense.raises import FIRST_PERMILLE
from fairvolt.control.rules.corridor.sense.reports import LEAD_PU
from fairvolt.control.rules.corridor.thresholds import LAPSE_S, QUICK_S
from fairvolt.control.sensing.reading import (
    BAND_PU,
    HIGH,
    LOW,
    BySide,
    Reading,
    direction_of,
    most_ward_margin_pu,
    pushed_pu,
)
from fairvolt.control.settings import BARE_WARDS, NOBODY
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S, Array

_LOW_APART_PU, _HIGH_APART_PU = 0.04, 0.015  # a ward so much better off has other weather, on another branch
_CALL_AFTER_S = 2.0  # of a ward's silence
_HASTY_DEAD_S, _DEAD_S = 3.5, 7.5  # the shorter just after urgent news, where everyone passes that on
_FIRST_TRY_S = 10.0  # after a shock
_HEARING_S = 0.85  # until the living have polled a shock too, even a whole zone sounds deserted
_ALARMING_PU = 0.047
_CALLS = 7  # that go unanswered, before the longer of those counts
_HASTY_CALLS = (3, 5)  # and before the shorter does in a crowd. To err on the low side costs no sun
_CALLS_ALONE, _ASKING_CALLS = 4, 16  # between these it asks around, and from then on now and again
_FIRST_BARE, _WARDS = 2, 2 + BARE_WARDS  # a lane's wards are numbered: one for each side, and then the bare roofs

_ByWard = Annotated[Any, cells(np.float32, _WARDS)]
_FlagByWard = Annotated[Any, cells(bool, _WARDS)]


class Around(NamedTuple):
    """What a lane knows of its zone."""

    calm_s: float
    since_shock_s: float
    deserted: bool  # it has heard few radios since that shock
    uneven: bool  # its branches have other weather, or other ratios


class Rerated(NamedTuple):
    """How a lane's high ward differs from what was commissioned."""

    raised_pu: float  # in full sun
    lacks: float  # this share of its help
    is_idle: bool  # it lacks all, and still feeds in


class Wards(LaneState):
    """`Sensed` says what the public fields mean."""

    voided_by = ("ward", "bare_wards")

    called: Id
    covering: Flag
    covering_bare: Flag
    checking: Flag
    alarmed: Flag
    asks_around: Flag
    since_return_s: F32
    has_bare: Flag
    unswung_pu: F32  # a whole spill lowers the highest bus in its care by so much less than its own
    far: FarWard
    _high_is_bare: Flag
    _ward: Annotated[Any, cells(np.uint32, _WARDS)]
    _name: Annotated[Any, cells(np.uint16, _WARDS)]
    _aim_pu: BySide
    _housemate_help_pu: Annotated[Any, cells(np.float32, 2)]  # for the headroom, and for the reserve
    _bare_terms_pu: Annotated[Any, cells(np.float32, BARE_WARDS, 7)]
    _all_speak: Flag
    _is_quick: Flag  # so it starts no trial spill
    _is_call_taken: Flag
    _heard_housemate: Flag  # since the last shock. To count on a dead one would spill sun
    _high_lead_pu: F32  # by how much its high ward last read above it
    _bare_pu: F32  # the worst strain of the bare roofs that are missed, or -inf
    _calls: Annotated[Any, cells(np.int32, _WARDS)]  # by anyone, since the ward was last heard of
    _apart: _FlagByWard  # when it was last heard, unless a shock came since
    _silent_s: _ByWard
    _raised: _ByWard  # by so many times its first rating
    _in_earshot: _FlagByWard
    _is_neglected: _FlagByWard
    _is_missed: _FlagByWard  # it seems dead, and that matters
    # What this tick's frames say of each ward.
    _is_called: _FlagByWard
    _is_alive: _FlagByWard
    _told_pu: _ByWard  # or 0

    def start(self, settings: Array, links: Array, guard_pu: Array) -> None:
        self.called, self.since_return_s, self._bare_pu = NOBODY, inf, -inf
        self._ward = wards = np.c_[settings["ward"], settings["bare_wards"]]
        self._name, self._silent_s = name_of(wards), np.where(wards == NOBODY, -inf, 0)
        self._in_earshot = (wards[..., None] == links[:, None]).any(axis=2) | (settings["peers"] > 0)[:, None]
        self.has_bare, self._high_is_bare = wards[:, _FIRST_BARE] != NOBODY, settings["ward_lacks_curve"]
        self._aim_pu, self._bare_terms_pu = BAND_PU - guard_pu - LEAD_PU, settings["bare_margin_pu"]
        self._housemate_help_pu, self._all_speak = settings["housemate_help_pu"], all_speak(settings)
        self.far.start(settings)
        self._is_quick = response_s(settings) <= QUICK_S

    @inlined
    def is_ward(self, ward: int, said: Said) -> bool:
        return self._ward[ward] == said.sender

    @inlined
    def hear(self, said: Said) -> None:
        if not (self.is_ward(LOW, said) | self.is_ward(HIGH, said) | (said.called | said.name != 0) | self.has_bare):
            return
        for ward in range(_WARDS if self.has_bare else _FIRST_BARE):
            if self.is_ward(ward, said) and said.v_pu > 0:
                self._told_pu[ward] = said.v_pu
            if self.is_ward(ward, said) and said.rating_permille > 0:
                self._raised[ward] = maximum(np.float32(said.rating_permille) / FIRST_PERMILLE - 1, 0)
            if said.called and said.called == self._name[ward]:
                self._is_called[ward] = True
            if said.name and self._name[ward] in (said.sender_name, where(said.called, said.sender_name, said.name)):
                self._is_alive[ward] = True  # it names another, or is vouched for
            # A retired ward's sun lifts no bus any more. Its low buses still need a guardian. A housemate is missed.
            if said.retired and ward != LOW and self.is_ward(ward, said) and not self._is_housemate(ward):
                self._is_alive[ward] = True

    @inlined
    def step(self, own_pu: float, shocked: bool, called: int) -> None:
        """`called` is whom it has just called itself."""
        self.since_return_s += TICK_S
        self._high_lead_pu = where(self._told_pu[HIGH] > 0, self._told_pu[HIGH] - own_pu, self._high_lead_pu)
        for ward in range(_FIRST_BARE):
            self._follow(ward, own_pu, shocked, called)
        self.called = NOBODY
        self.covering = self.checking = self.alarmed = self.asks_around = self._is_call_taken = False

    @inlined
    def _follow(self, ward: int, own_pu: float, shocked: bool, called: int) -> None:
        has_told = self._told_pu[ward] > 0
        is_back = has_told & (ward != LOW) & (self._silent_s[ward] + TICK_S > _DEAD_S)
        self.since_return_s = where(is_back, 0.0, self.since_return_s)
        is_called = self._is_called[ward] | ((called != NOBODY) & (name_of(called) == self._name[ward]))
        is_alive = has_told | self._is_alive[ward]
        self._calls[ward] = where(is_alive, 0, self._calls[ward] + is_called)
        self._silent_s[ward] = where(is_alive, 0.0, self._silent_s[ward] + TICK_S)
        better_pu = direction_of(ward) * (self._told_pu[ward] - own_pu)
        apart = where(has_told, better_pu > where(ward == LOW, _LOW_APART_PU, _HIGH_APART_PU), self._apart[ward])
        self._apart[ward] = apart & ~shocked
        self._told_pu[ward], self._is_called[ward], self._is_alive[ward] = 0.0, False, False

    @inlined
    def cover(
        self, side: int, reading: Reading, view: LaneView, applied: float, calm_s: float, blind: bool, ward: Rerated
    ) -> float:
        """The reading's strain with the buses of a silent ward, unless it is `blind` to those."""
        strain_pu, ward_pu = reading.strain_pu[side], reading.ward_strain_pu(side, view.sun, ward.raised_pu)
        matters = (strain_pu > self._aim_pu[side] - most_ward_margin_pu(side)) & ~blind
        matters &= where(self._is_housemate(side), strain_pu, ward_pu) > self._aim_pu[side]
        matters |= (side == HIGH) & (self._bare_pu > -inf)  # a housemate moves that estimate
        self._check(side, where(side == HIGH, maximum(ward_pu, self._bare_pu), ward_pu), matters, view, calm_s)
        is_surely_dead = self._is_missed[HIGH] & (self._silent_s[HIGH] > _DEAD_S)
        self.covering_bare = is_surely_dead & self._high_is_bare | (self._bare_pu > -inf)
        # Its high margin overrates by the help that its housemate does not give.
        overrated_pu = pushed_pu(self._housemate_help_pu[0], self._housemate_help_pu[1], -applied) * (side == HIGH)
        own_pu = reading.own_strain_pu[side]
        heard_pu = maximum(strain_pu - maximum(overrated_pu, 0) * ward.lacks, minimum(own_pu, strain_pu))
        strain_pu = where(self._is_missed[side], maximum(strain_pu - overrated_pu, ward_pu), heard_pu)
        is_worst = is_surely_dead & (strain_pu == ward_pu) & (ward_pu > self._bare_pu)
        self.unswung_pu = reading.ward_per_reserve_pu() * (is_worst & (side == HIGH))
        # A ward that gives no help has no fallback either.
        is_helpless = (ward.lacks >= 1) & (view.silent_s >= LAPSE_S) & view.member
        idle_pu = where(ward.is_idle & ~self._is_housemate(HIGH), ward_pu + self.far.by_curve_pu(), -inf)
        helpless_pu = maximum(own_pu + minimum(self._high_lead_pu, most_ward_margin_pu(HIGH)), idle_pu)
        helpless_pu = where(is_helpless, helpless_pu, -inf)
        return where(side == HIGH, maximum(strain_pu, maximum(self._bare_pu, single(helpless_pu))), strain_pu)

    @inlined
    def looks_further(self, view: LaneView) -> bool:
        """In a crowd most radios are quiet for long, so it cannot tell who else is dead."""
        is_bereaved = self._is_missed[HIGH] & (self._calls[HIGH] > _CALLS_ALONE) & self._all_speak
        return is_bereaved | self.far.is_helpless() & (view.silent_s >= LAPSE_S) & view.member

    @inlined
    def cover_far(self, reading: Reading, view: LaneView) -> float:
        """After `cover`, if it `looks_further`: the high strain with its far ward's."""
        far_pu = self.far.strain_pu(reading, view.sun, self._silent_s[HIGH] - _CALL_AFTER_S, view.silent_s >= LAPSE_S)
        self.unswung_pu = where(far_pu > reading.strain_pu[HIGH], self.far.per_reserve_pu(), self.unswung_pu)
        return maximum(reading.strain_pu[HIGH], far_pu)

    @compiled
    def check_bare(self, reading: Reading, view: LaneView, around: Around, called: int) -> None:
        """Between `step` and `cover`, if it `has_bare`."""
        # Among so many, a hasty verdict is often wrong, and one starts a trial spill. Only a shock is worth
        # that, and among the living their vars get the first try.
        shocked, wait_s = around.since_shock_s == 0, where(around.deserted, _HEARING_S, _HASTY_DEAD_S)
        has_waited = (around.since_shock_s > wait_s) | self._is_quick
        calm_s = where(has_waited & (around.since_shock_s < _DEAD_S), around.calm_s, inf)
        self._heard_housemate = (self._silent_s[HIGH] == 0) | self._heard_housemate & ~shocked
        worst_pu, has_housemate = single(-inf), self._heard_housemate & (self._calls[HIGH] < _CALLS_ALONE)
        for ward in range(_FIRST_BARE, _WARDS):
            self._follow(ward, reading.smooth_pu, shocked, called)
            terms_pu = self._bare_terms_pu[ward - _FIRST_BARE]
            ward_pu = reading.bare_strain_pu(terms_pu, view.sun, has_housemate, self._raised[ward])
            matters = (ward_pu > maximum(self._aim_pu[HIGH], worst_pu)) & ~around.uneven
            # Among so many dead, one that it cannot hear is likely dead too, unless somebody vouches for it.
            matters &= self._in_earshot[ward] | around.deserted
            self._check(ward, ward_pu, matters, view, calm_s)
            # But those who can hear it get the first try, or every island would spill for it.
            is_neglected = (ward_pu > PRESSED_PU) | self._is_neglected[ward] & (around.since_shock_s > _FIRST_TRY_S)
            self._is_neglected[ward] = is_neglected & self._is_missed[ward]
            worst_pu = where(self._is_missed[ward] & (self._in_earshot[ward] | is_neglected), ward_pu, worst_pu)
        self._bare_pu = worst_pu

    @inlined
    def _check(self, ward: int, ward_pu: float, matters: bool, view: LaneView, calm_s: float) -> None:
        """Calls a silent ward that `matters`, and decides whether it is missed."""
        silent_s, calls = self._silent_s[ward], self._calls[ward]
        calling = matters & ~self._apart[ward] & (silent_s > _CALL_AFTER_S) & view.member & (view.silent_s < LAPSE_S)
        self._silent_s[ward] = where(calling, silent_s, minimum(silent_s, LAPSE_S))  # longer only if it was called

        dead = (silent_s > _DEAD_S) & (calls >= _CALLS)
        had_cause = (calm_s < _DEAD_S) & (self._all_speak | (calls >= _HASTY_CALLS[min(ward, HIGH)]))
        dead |= had_cause & (silent_s > maximum(calm_s * self._all_speak, _HASTY_DEAD_S))
        self._is_missed[ward] = calling & dead
        self.covering |= calling & dead

        # A frame has room for one call. The worst bare roof that is still in doubt keeps it.
        calling &= ~self._is_call_taken
        self._is_call_taken |= calling & (ward >= _FIRST_BARE) & (calls < _CALLS)
        self.called = where(calling, self._ward[ward], self.called)
        asks_around = (calls >= _CALLS_ALONE) & ((calls < _ASKING_CALLS) | (calls % _CALLS_ALONE == 0))
        self.asks_around = where(calling, asks_around, self.asks_around)
        self.checking = where(calling, (calls > 0) & (~dead | (calls < _CALLS)), self.checking)
        self.alarmed = where(calling, (ward_pu > _ALARMING_PU) & (calls < _ASKING_CALLS), self.alarmed)

    @inlined
    def _is_housemate(self, ward: int) -> bool:
        return (ward == HIGH) & (self._housemate_help_pu[0] > 0)
