"""What a lane may aim and ask for on a feeder with regulators, or where a source holds its voltage."""

from dataclasses import replace

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.regulators import members, own_taps
from fairvolt.control.rules.corridor.regulators.false_jump import FalseJump
from fairvolt.control.rules.corridor.regulators.spills import SpillBounds
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.regulators.values import Leeway, Limits
from fairvolt.control.rules.corridor.regulators.waiting import Waiting
from fairvolt.control.rules.corridor.sense.values import Sensed, Voltage
from fairvolt.control.selection import ALL, which
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_MOST_DRAG_PU = 0.025  # how much further than its own bus one raise may move the zone's far end
_FELT_S = 3.0  # for a raise to reach the far end, and its objection to come back


class Regulators(RowState):
    voided_by = ("zone", "regulated", "behind_regulator", "has_members")

    def __init__(self, lanes: Lanes, terms: Terms, guard_pu: Array) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._members, self._own_taps = members.BesideMembers(lanes), own_taps.BesideOwnTaps(lanes)
        self._spills, self._waiting, self._false_jump = SpillBounds(settings), Waiting(lanes), FalseJump(count)

        behind, self._has_members = settings["behind_regulator"], settings["has_members"].copy()
        self._regulated, self._bounded = settings["regulated"].copy(), settings["regulated"] | behind
        self._behind_members, self._behind_own = behind & self._has_members, behind & ~self._has_members
        self._beside_own, self._above_own = self._regulated & ~self._has_members, ~behind & ~self._has_members
        self._held_by_source = settings["most_absorbed"] == 0

        drag_pu = np.maximum(settings["zone_swing_pu"][:, None] - settings["swing_pu"][:, [2, 1]], 1e-6)
        self._most_step = np.where(self._regulated[:, None], _MOST_DRAG_PU / drag_pu, np.float32(np.inf))
        self._ratio_per_s = terms.ratio_per_s.copy()
        # A regulator gives back whatever takes it out of its own band, so to aim further in would wind both up.
        taps_guard_pu = np.where(self._has_members, members.GUARD_PU, own_taps.GUARD_PU)
        most_guard_pu = np.where(behind, taps_guard_pu, np.inf).astype(np.float32)[:, None].repeat(2, axis=1)
        most_guard_pu[:, LOW] += terms.sag_guard_pu
        self._usual_aim_pu = BAND_PU - np.minimum(guard_pu, most_guard_pu, order="F")

        self._felt = np.zeros(count, np.float32)  # its zone's ratio, some seconds late
        self._least_aim_pu = np.zeros((count, 2), np.float32, order="F")
        self._aim_pu = np.maximum(self._usual_aim_pu, self._least_aim_pu)
        self._most_absorbed = np.where(behind, np.float32(RATIO_LIMIT), settings["most_absorbed"])
        self._most = np.full((count, 2, 2), RATIO_LIMIT, np.float32, order="F")
        self._most[:, HIGH] = np.minimum(self._most_absorbed, RATIO_LIMIT)[:, None]

    def step(self, view: View, prior: Prior, sensed: Sensed) -> Limits:
        spills, waiting = self._spills, self._waiting
        movable = self._movable(sensed.measured)
        if np.count_nonzero(self._regulated):
            self._felt += (prior.reached - self._felt) * np.float32(TICK_S / _FELT_S)
            self._felt *= abs(self._felt) > 1e-6
            spills.weigh_spill(movable.strain_pu[:, HIGH], prior, self._felt)
        leeway = self._follow_members(view, movable, prior)
        heeded, giving_up = self._follow_own_taps(view, movable, prior, sensed)
        if np.count_nonzero(self._beside_own):
            self._false_jump.step(heeded, sensed.testimony.doubt_pu(ALL, HIGH).suspect_pu * self._beside_own)
            spills.weigh_others(heeded, sensed.covering, self._felt)
        if np.count_nonzero(self._bounded):
            self._bound_aims()
            self._bound_pushes(prior.reached)
        return Limits(
            heeded=heeded,
            aim_pu=self._aim_pu,
            spill_aim_pu=spills.aim_pu,
            unspilled_pu=spills.unspilled_pu,
            spill_swings=spills.swings,
            doubts_ward=spills.doubts_ward,
            most=self._most,
            may_wait=waiting.may_wait,
            least_pressed_pu=waiting.least_pressed_pu,
            since_waiting_s=waiting.since_s,
            counts_on_taps=self._members.counts_on_taps,
            ratio_per_s=self._ratio_per_s,
            sudden_guard=self._members.sudden_guard,
            braced=self._members.braced,
            unbraced=self._members.unbraced,
            least_spill_release=spills.least_release,
            keeps_spill=spills.keeps_spill,
            giving_up=giving_up,
            given_up=self._own_taps.given_up,
            spills_first=self._own_taps.spills_first,
            light=self._own_taps.light,
            most_absorbed=self._most_absorbed,
            leeway=leeway,
        )

    def _movable(self, measured: Voltage) -> Voltage:
        """Without a high strain that nothing in the zone can move, and with less of one that little can."""
        held, feeble = which(self._held_by_source), which(self._spills.feeble)
        if not len(held) and not len(feeble):
            return measured
        strain_pu, limit_strain_pu = measured.strain_pu.copy(order="F"), measured.limit_strain_pu.copy(order="F")
        strain_pu[held, HIGH] = limit_strain_pu[held, HIGH] = -BAND_PU
        strain_pu[feeble, HIGH] -= np.float32(BAND_PU - PRESSED_PU)
        return replace(measured, strain_pu=strain_pu, limit_strain_pu=limit_strain_pu)

    def _follow_members(self, view: View, voltage: Voltage, prior: Prior) -> Leeway | None:
        if not len(at := which(self._behind_members)):
            return None
        self._least_aim_pu[at], self._most_absorbed[at] = self._members.step(at, view, voltage, prior.reached[at])
        return self._members.leeway(view, voltage)

    def _follow_own_taps(self, view: View, voltage: Voltage, prior: Prior, sensed: Sensed) -> tuple[Voltage, Array]:
        """Returns the voltage to heed, and the lanes that tell their zone to give up."""
        if not len(at := which(self._behind_own)):
            return voltage, at
        out_s = self._waiting.out_lately_s[at]
        self._least_aim_pu[at], self._most_absorbed[at], giving_up = self._own_taps.step(
            at, view, voltage, prior, out_s
        )
        strain_pu = voltage.strain_pu.copy(order="F")
        strain_pu[at, HIGH] += self._own_taps.spill_guard_pu(at, view)
        self._waiting.step(strain_pu, sensed.since_shock_s, ~self._own_taps.given_up)
        return replace(voltage, strain_pu=strain_pu), giving_up

    def _bound_aims(self) -> None:
        self._aim_pu = self._own_taps.yielded_pu(np.maximum(self._usual_aim_pu, self._least_aim_pu))
        self._aim_pu[:, HIGH] = np.maximum(self._aim_pu[:, HIGH], self._spills.aim_pu * self._has_members)

    def _bound_pushes(self, reached: Array) -> None:
        for side, direction in enumerate(DIRECTION):
            # Above own taps a lane is weak, and would raise again before the far end could object to the last raise.
            helped = direction * reached
            felt = np.where(self._above_own & (helped < 0.98), np.minimum(helped, direction * self._felt), helped)
            most = np.minimum(np.maximum(felt, 0) + self._most_step[:, side], RATIO_LIMIT)
            self._most[:, side] = most[:, None]
            self._members.limit(self._most[:, side], side, helped)
            self._own_taps.limit(self._most[:, side], side, helped)
        most_absorbed = np.where(self._false_jump.explains, np.minimum(self._most_absorbed, 1), self._most_absorbed)
        self._most[:, HIGH] = np.minimum(self._most[:, HIGH], most_absorbed[:, None])
