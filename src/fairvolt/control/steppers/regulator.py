"""When a member regulator steps. Where a side is named, the step is the one that relieves it."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, I32, cells, clip, compiled, inlined, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.sensing.reading import HIGH, LOW, BySide, FlagBySide
from fairvolt.control.steppers.envelope import MOST_AID_PU, NOTHING_PU, is_known, raised
from fairvolt.control.steppers.outlook import BINDING_PU, Outlook, SectionOutlook, moved_sections
from fairvolt.signals import Why
from fairvolt.units import TICK_S, Array

AT_LIMIT_PU = -0.0015

_BALANCE_STEPS = 1.5  # by which one side must be worse than the other, so that no step calls for its own undoing
_URGENT_BALANCE_STEPS = 1.2
_TREND_S = 8.0
_LOOKAHEAD_S = 10.0
_USUAL_AHEAD_PU, _MOST_AHEAD_PU = 0.01, 0.03
_KEPT_PU, _KEPT_AFTER_A_JUMP_PU = 0.01, 0.035  # by the other side. A jump looks like a trend, but is over
_NEAR_PU, _NEAR_WEIGHT = -0.003, 4.0  # beyond this, the side nearer to it counts so many more times,
_OFF_CENTER_PU = 0.03  # if its output lies this far from its section's middle
_FORGETTING_S = 120.0
_CARRIED_SHARE = 0.8  # of its patience stays spent after a step, so that it follows a lasting drift
_EXPOSED_PU, _EXPOSED_HASTE = -0.009, 5.0  # a step of the load too small to be a shock would put this bus out
_MAKING_ROOM_S = 2.0
_LETTING_GO_S = 30.0  # a rule has given up help that nobody needs by then
_AMPLE_PU = 0.012  # beyond its margin
_DRAG_ROOM_PU = 0.025
_SHAKEN_S = 10.0
_INSIST_S = 5.0
_ABOVE_FIRST_S = 1.0
_COVER_S, _COVER_AT_LIMIT_S = 30.0, 12.0  # it hears of the steps below only once that section has read them
_COVER_OUT_S = 3.0  # for a customer who is out of band; by then the inverters have done what they can
_COVER_TURN = 0.12  # of its wait, more for each further section below: regulators in series must not all cover at once

_Doubles = Annotated[Any, cells(np.float64, 2)]


class Strain(LaneState):
    """What a regulator's steps are to mend in one of its sections.

    Help that a side has long had without needing it is for another section, and no step here would end it. If no step
    anywhere would, the inverters may have to drag it further, and it keeps its customers near the middle.
    """

    _unneeded_s: BySide

    def start(self) -> None:
        self._unneeded_s = 2 * _LETTING_GO_S

    @inlined
    def step(self, section: SectionOutlook, side: int, dragged: bool, passed_s: float) -> Any:
        read_pu = section.read_pu[side]
        self._unneeded_s[side] = (self._unneeded_s[side] + passed_s) * (read_pu < BINDING_PU)
        if dragged:
            return read_pu + np.float64(_DRAG_ROOM_PU) * section.served
        return np.float64(read_pu if self._unneeded_s[side] > _LETTING_GO_S else section.unaided_pu[side])


class _Worst(LaneState):
    """On each side, of some of its sections."""

    sections: I32
    read_pu: BySide
    unaided_pu: BySide
    coming_pu: BySide
    feared_pu: BySide
    crowding_pu: BySide
    strain_pu: _Doubles
    crowded: FlagBySide  # by that side's step

    @inlined
    def clear(self) -> None:
        self.sections = 0
        for side in range(2):
            self.read_pu[side] = self.unaided_pu[side] = self.feared_pu[side] = self.crowding_pu[side] = NOTHING_PU
            self.strain_pu[side], self.coming_pu[side], self.crowded[side] = NOTHING_PU, 0.0, False

    @compiled
    def add(self, section: SectionOutlook, strain_pu: tuple[float, float], crowded: tuple[bool, bool]) -> None:
        self.sections += 1
        for side in range(2):
            self.read_pu[side] = maximum(self.read_pu[side], section.read_pu[side])
            self.unaided_pu[side] = maximum(self.unaided_pu[side], section.unaided_pu[side])
            self.coming_pu[side] = maximum(self.coming_pu[side], section.coming_pu[side])
            self.feared_pu[side] = maximum(self.feared_pu[side], section.feared_pu[side])
            self.crowding_pu[side] = maximum(self.crowding_pu[side], section.crowding_pu[side])
            self.strain_pu[side] = maximum(self.strain_pu[side], strain_pu[side])
            self.crowded[side] |= crowded[side]


class Regulator(LaneState):
    """A decision is `begin`, `see` for each of its sections, and `step` for each side."""

    _size_pu: F32
    _margin_pu: F32
    _patience_s: F32
    _answer_s: F32
    _owed_s: _Doubles
    _owed_below_s: _Doubles
    _out_s: BySide
    _out_below_s: BySide
    _slow_pu: BySide

    _own: _Worst  # the sections that it serves,
    _below: _Worst  # the others,
    _members_below: _Worst  # and of those, the leased: a regulator under its own control undoes any step from above
    _surely_out_below: FlagBySide
    _off_center_pu: BySide  # how far its output lies to that side of its sections' middle

    def start(self, settings: Array) -> None:
        lanes = settings["lanes"]
        served = lanes["served"] & moved_sections(lanes)
        sizes_pu = np.maximum(abs(lanes["step_pu"].mean(axis=2)), lanes["shared_step_pu"] * served)
        own = np.where(served.any(axis=1)[:, None], served, moved_sections(lanes))
        self._size_pu = (sizes_pu * own).max(axis=1).clip(1e-4)
        self._margin_pu, self._patience_s = settings["margin_pu"], settings["patience_s"]
        news_s = (lanes["crossing_s"] * own).max(axis=1) + 2 * settings["poll_s"]
        self._answer_s = news_s + settings["wait_ticks"].max(axis=1) * TICK_S

    @inlined
    def begin(self) -> None:
        self._own.clear()
        self._below.clear()
        self._members_below.clear()
        for side in range(2):
            self._surely_out_below[side], self._off_center_pu[side] = False, 0.0

    @compiled
    def see(
        self, outlook: Outlook, section: SectionOutlook, strain: Strain, crowded: tuple[bool, bool], passed_s: float
    ) -> None:
        dragged = outlook.dragged
        strain_pu = strain.step(section, LOW, dragged, passed_s), strain.step(section, HIGH, dragged, passed_s)
        if section.measured and section.served:
            self._own.add(section, strain_pu, crowded)
            above_pu = section.output_pu(outlook) - (1 + (section.read_pu[HIGH] - section.read_pu[LOW]) / 2)
            for side in range(0 if np.isnan(above_pu) else 2):
                self._off_center_pu[side] = maximum(self._off_center_pu[side], raised(side, above_pu))
        elif section.measured:
            self._below.add(section, strain_pu, crowded)
            if section.leased:
                self._members_below.add(section, strain_pu, crowded)
            for side in range(2):
                self._surely_out_below[side] |= section.surely_leased & (section.read_pu[side] > 0)

    @compiled
    def step(self, outlook: Outlook, side: int, relieved: int, passed_s: float, starting: bool) -> tuple[bool, int]:
        """Whether it means to step soon, and why it should now, or 0. It has just `relieved` that side by so many."""
        own, below, other, size_pu, margin_pu = self._own, self._below, 1 - side, self._size_pu, self._margin_pu
        if relieved:
            self._owed_s[side] *= _CARRIED_SHARE if relieved > 0 else 0.0
            self._owed_below_s[side], self._out_s[side] = 0.0, 0.0
        read_pu, is_coming = own.read_pu[side], own.coming_pu[side] > 0
        ahead_pu = self._ahead_pu(side, relieved, passed_s, starting, outlook.calm_s)
        urgent = self._is_urgent(side, ahead_pu, passed_s, outlook.calm_s)

        worst_pu = self._worst_pu(side)
        need_steps = maximum((worst_pu + margin_pu) / size_pu, 0)
        wanted = need_steps > 0 and worst_pu - self._worst_pu(other) > _BALANCE_STEPS * size_pu
        haste = maximum(need_steps * maximum(need_steps, 1), is_coming * self._patience_s / _MAKING_ROOM_S)
        haste *= _EXPOSED_HASTE if read_pu > _EXPOSED_PU else 1.0
        owed_s = self._owed_s[side] * (1 - passed_s / _FORGETTING_S) + haste * wanted * passed_s
        self._owed_s[side] = self._patience_s if urgent else minimum(owed_s, self._patience_s)

        # Past the middle it leaves the other side ample room: more help from the inverters may be on its way.
        most_pu = maximum(read_pu - _BALANCE_STEPS * size_pu, -margin_pu - _AMPLE_PU - size_pu)
        wanted &= own.crowding_pu[other] < most_pu or is_coming
        wish = wanted and not own.crowded[side] and self._owed_s[side] >= self._patience_s / 2
        blocked = below.crowded[side] or (read_pu < BINDING_PU and below.crowding_pu[other] > most_pu)
        blocked |= below.strain_pu[other] + size_pu > maximum(worst_pu - 0.5 * size_pu, -margin_pu)
        covering = self._is_covering(side, outlook.news_below_s, passed_s)
        # A shock makes dragging inverters push harder, which will need the very room that a step with them would take.
        aided = own.unaided_pu[side] - read_pu > 0.8 * MOST_AID_PU
        if aided and outlook.dragged and outlook.calm_s < _SHAKEN_S and not self._out_s[side] > _INSIST_S:
            return False, 0
        if outlook.is_being_relieved(side):  # a step would land on top of that
            return False, 0
        if urgent:
            return wish, Why.AT_LIMIT.value
        if wish and not blocked and self._owed_s[side] >= self._patience_s:
            return wish, Why.MAKING_ROOM.value if is_coming or outlook.dragged else Why.RELIEVING.value
        return wish, Why.COVERING.value if covering and not (own.crowded[side] or below.crowded[side]) else 0

    @inlined
    def _worst_pu(self, side: int) -> float:
        return self._own.strain_pu[side] + self._own.coming_pu[side] - self._own.coming_pu[1 - side]

    @inlined
    def _is_urgent(self, side: int, ahead_pu: float, passed_s: float, calm_s: float) -> bool:
        """For a bus that is at the limit or soon will be, unless the step would put another further out."""
        read_pu, size_pu = self._own.read_pu[side], self._size_pu
        gain_pu = self._weighed_pu(side, read_pu) - self._weighed_pu(1 - side, self._own.read_pu[1 - side] + size_pu)
        urgent = read_pu + ahead_pu > AT_LIMIT_PU and gain_pu > (_URGENT_BALANCE_STEPS - 1) * size_pu
        # A section below may be too wide to make room. Then its regulator answers the step instead.
        self._out_s[side] = (self._out_s[side] + passed_s) * (urgent and read_pu > AT_LIMIT_PU)
        bearable_pu = maximum(read_pu, minimum(read_pu + ahead_pu, -size_pu))
        has_room = bearable_pu > self._members_below.feared_pu[1 - side] + 0.5 * size_pu
        # After a jump at its source side, those above may be about to answer the same one.
        urgent &= read_pu > _NEAR_PU or calm_s > _ABOVE_FIRST_S
        return urgent and (has_room or self._out_s[side] > _INSIST_S)

    @inlined
    def _weighed_pu(self, side: int, read_pu: float) -> float:
        """In a section as wide as the band, the side nearer to the regulator counts for more.

        The inverters can mend the far side, where they are strong, and only the taps can mend the near one.
        """
        weight = _NEAR_WEIGHT * clip(self._off_center_pu[side] / _OFF_CENTER_PU, 0, 1)
        return read_pu + weight * maximum(read_pu - _NEAR_PU, 0)

    @inlined
    def _is_covering(self, side: int, news_below_s: float, passed_s: float) -> bool:
        """For a member below that is slow or at the end of its range."""
        below, wait_s = self._members_below, _COVER_S + 2 * self._patience_s
        other_pu = maximum(self._worst_pu(1 - side), self._below.strain_pu[1 - side])
        need_steps = clip((below.strain_pu[side] + self._margin_pu) / self._size_pu - 0.5, 0, 2)
        wanted = need_steps > 0 and below.strain_pu[side] - other_pu > _BALANCE_STEPS * self._size_pu
        # An entry stands for a crossing, so only after that can it tell a lasting need from a shock's first peak.
        at_limit_s, out_s = maximum(_COVER_AT_LIMIT_S, 1.5 * news_below_s), maximum(_COVER_OUT_S, news_below_s - 1)
        haste = wait_s / at_limit_s if below.read_pu[side] > AT_LIMIT_PU else need_steps
        self._owed_below_s[side] = (self._owed_below_s[side] + haste * passed_s) * wanted
        self._out_below_s[side] = (self._out_below_s[side] + passed_s) * self._surely_out_below[side]
        turn = 1 + _COVER_TURN * np.float64(max(below.sections - 1, 0))
        return self._owed_below_s[side] > turn * wait_s or (wanted and self._out_below_s[side] > turn * out_s)

    @inlined
    def _ahead_pu(self, side: int, relieved: int, passed_s: float, starting: bool, calm_s: float) -> float:
        """How much worse a side will soon be, by its trend without this regulator's own steps."""
        read_pu, slow_pu = self._own.read_pu[side], self._slow_pu[side] - np.float32(relieved) * self._size_pu
        slow_pu += (read_pu - slow_pu) * minimum(passed_s / _TREND_S, 1)
        self._slow_pu[side] = read_pu if starting or not is_known(minimum(read_pu, self._slow_pu[side])) else slow_pu
        trend_pu_s = maximum((read_pu - self._slow_pu[side]) / _TREND_S, 0)
        usual_pu = minimum(trend_pu_s * _LOOKAHEAD_S, _USUAL_AHEAD_PU)
        # A drift as quick as its steps is never caught up with, so it starts early where the other side has room.
        kept_pu = np.float64(_KEPT_PU if calm_s > _TREND_S else _KEPT_AFTER_A_JUMP_PU)
        room_pu = minimum(-self._own.read_pu[1 - side] - kept_pu, _MOST_AHEAD_PU)
        return maximum(usual_pu, minimum(trend_pu_s * self._answer_s, room_pu))
