"""What a lane may aim and ask for on a feeder with regulators, or where a source holds its voltage."""

from math import inf

import numpy as np

from fairvolt.compiled import F32, Flag, inlined, kernel, maximum, minimum, tiles, where, width
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.act.values import Effort
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.plan import GUARD, LIMIT
from fairvolt.control.rules.corridor.regulators import members, own_taps
from fairvolt.control.rules.corridor.regulators.bridging import Bridging
from fairvolt.control.rules.corridor.regulators.distant_care import DistantCare
from fairvolt.control.rules.corridor.regulators.false_jump import FalseJump
from fairvolt.control.rules.corridor.regulators.spills import SpillBounds
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.regulators.values import Limits
from fairvolt.control.rules.corridor.regulators.waiting import Waiting
from fairvolt.control.rules.corridor.sense.values import Sensed
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, BySide, Reading, direction_of
from fairvolt.control.view import LaneView
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_MOST_DRAG_PU = 0.025  # how much further than its own bus one raise may move the zone's far end
_FELT_S = 3.0  # for a raise to reach the far end, and its objection to come back


class Regulators(LaneState):
    voided_by = ("zone", "regulated", "behind_regulator", "has_members")

    _limits: Limits
    _members: members.BesideMembers
    _own_taps: own_taps.BesideOwnTaps
    _spills: SpillBounds
    _bridging: Bridging
    _distant_care: DistantCare
    _waiting: Waiting
    _false_jump: FalseJump
    _regulated: Flag
    _has_members: Flag
    _behind: Flag
    _held_by_source: Flag
    _most_if_held: F32
    _most_for_guard: F32
    _most_step: BySide
    _usual_aim_pu: BySide
    _least_aim_pu: BySide
    _felt: F32  # its zone's ratio, some seconds late

    def __init__(self, lanes: Lanes, terms: Terms, guard_pu: Array) -> None:
        super().__init__(len(settings := lanes.settings))
        for part in (self._members, self._spills, self._bridging, self._distant_care, self._waiting):
            part.start(settings)
        self._own_taps.start(settings, terms)
        regulated, behind, has_members = settings["regulated"], settings["behind_regulator"], settings["has_members"]
        self._regulated, self._behind, self._has_members = regulated, behind, has_members
        self._held_by_source, self._most_if_held = settings["most_absorbed"] == 0, settings["most_absorbed"]
        self._most_for_guard, self._any_distant = settings["most_for_guard"], bool(settings["unspilled_share"].any())
        self._any_regulated, self._any_own_taps = bool(regulated.any()), bool((regulated & ~has_members).any())

        drag_pu = np.maximum(settings["zone_swing_pu"][:, None] - settings["swing_pu"][:, [2, 1]], 1e-6)
        self._most_step = np.where(regulated[:, None], _MOST_DRAG_PU / drag_pu, inf)
        # A regulator gives back whatever takes it out of its own band, so to aim further in would wind both up.
        taps_guard_pu = np.where(has_members, members.GUARD_PU, own_taps.GUARD_PU)
        most_guard_pu = np.where(behind, taps_guard_pu, inf).astype(np.float32)[:, None].repeat(2, axis=1)
        most_guard_pu[:, LOW] += terms.sag_guard_pu[:]
        self._usual_aim_pu = BAND_PU - np.minimum(guard_pu, most_guard_pu)
        self._begin_unbound(settings, terms)

    def _begin_unbound(self, settings: Array, terms: Terms) -> None:
        """Where no regulator is near, the limits stay as they are here."""
        most = np.full((len(settings), 2, 2), RATIO_LIMIT)
        most[:, HIGH] = np.minimum(settings["most_absorbed"], RATIO_LIMIT)[:, None]
        most[:, HIGH, GUARD] = np.minimum(most[:, HIGH, GUARD], settings["most_for_guard"])
        self._limits.most, self._limits.most_absorbed = most, settings["most_absorbed"]
        self._limits.aim_pu = np.maximum(self._usual_aim_pu, 0)
        self._limits.ratio_per_s, self._limits.sudden_guard = terms.ratio_per_s, members.sudden_guard(settings)
        self._limits.has_leeway = settings["behind_regulator"] & settings["has_members"]
        self._limits.spill_swings = 1
        self._limits.may_wait, self._limits.least_pressed_pu, self._limits.since_waiting_s = True, PRESSED_PU, inf

    def step(self, view: LaneView, prior: Prior, effort: Effort, sensed: Sensed) -> Limits:
        self._step(view, prior, effort, sensed, self._any_regulated, self._any_own_taps)
        if self._any_distant:
            self._spare_sun(effort, sensed)
        return self._limits

    @kernel
    def _step(
        self, view: LaneView, prior: Prior, effort: Effort, sensed: Sensed, any_regulated: bool, any_own_taps: bool
    ) -> None:
        for tile in range(tiles(self)):
            lanes = range(width(self, tile))
            for i in lanes:
                self[tile, i]._heed(sensed[tile, i].measured)
            if not any_regulated:
                continue
            for i in lanes:
                self[tile, i]._weigh_spill(prior[tile, i])
            for i in lanes:
                if self[tile, i]._behind & self[tile, i]._has_members:
                    self[tile, i]._follow_members(view[tile, i], prior[tile, i])
            for i in lanes:
                if self[tile, i]._behind & ~self[tile, i]._has_members:
                    self[tile, i]._follow_own_taps(view[tile, i], prior[tile, i], effort[tile, i], sensed[tile, i])
            if any_own_taps:
                for i in lanes:
                    self[tile, i]._weigh_others(sensed[tile, i])
                    self[tile, i]._bridge(prior[tile, i], effort[tile, i])
            for i in lanes:
                self[tile, i]._bound(LOW, prior[tile, i].reached)
                self[tile, i]._bound(HIGH, prior[tile, i].reached)

    @kernel
    def _spare_sun(self, effort: Effort, sensed: Sensed) -> None:
        for tile in range(tiles(self)):
            for i in range(width(self, tile)):
                if self[tile, i]._distant_care.share > 0:
                    self[tile, i]._doubt_care(effort[tile, i].applied, sensed[tile, i].covering)

    @inlined
    def _doubt_care(self, applied: float, covering: bool) -> None:
        """On top of what the taps have set in this tick, if there are any."""
        care, heeded, beside_own = self._distant_care, self._limits.heeded, self._regulated & ~self._has_members
        self._limits.unspilled_pu = maximum(self._limits.unspilled_pu * beside_own, care.unspilled_pu(heeded, covering))
        most = where(beside_own | self._behind, self._limits.most_absorbed, self._most_if_held)
        self._limits.most_absorbed = minimum(most, care.most_absorbed(heeded, covering, applied))

    @inlined
    def _heed(self, measured: Reading) -> None:
        """Without a high strain that nothing in the zone can move, and with less of one that little can."""
        self._limits.heeded.take(measured)
        high_pu = where(self._held_by_source, -BAND_PU, measured.strain_pu[HIGH])
        self._limits.heeded.strain_pu[HIGH] = high_pu - where(self._spills.feeble, BAND_PU - PRESSED_PU, 0.0)

    @inlined
    def _weigh_spill(self, prior: Prior) -> None:
        spills, felt = self._spills, self._felt + (prior.reached - self._felt) * (TICK_S / _FELT_S)
        self._felt = felt * (abs(felt) > 1e-6)
        spills.weigh_spill(self._limits.heeded.strain_pu[HIGH], prior, self._felt)
        self._limits.spill_aim_pu, self._limits.spill_swings = spills.aim_pu, spills.swings
        self._limits.least_spill_release, self._limits.keeps_spill = spills.least_release, spills.keeps_spill

    @inlined
    def _follow_members(self, view: LaneView, prior: Prior) -> None:
        beside, limits = self._members, self._limits
        self._least_aim_pu[LOW], self._least_aim_pu[HIGH], self._limits.most_absorbed = beside.step(
            view, limits.heeded, prior.reached, limits.leeway
        )
        self._limits.counts_on_taps = beside.counts_on_taps
        for side in range(2):
            self._limits.braced[side] = beside.counts_on_taps & beside.is_bracing(side)
            self._limits.unbraced[side] = self._regulated & ~beside.is_bracing(side)

    @inlined
    def _follow_own_taps(self, view: LaneView, prior: Prior, effort: Effort, sensed: Sensed) -> None:
        beside, waiting, heeded = self._own_taps, self._waiting, self._limits.heeded
        self._least_aim_pu[LOW], self._least_aim_pu[HIGH], self._limits.most_absorbed = beside.step(
            view, heeded, prior, effort.applied, waiting.out_lately_s
        )
        waiting.step(heeded.worst_pu(), sensed.since_shock_s, ~beside.given_up)
        self._limits.given_up, self._limits.giving_up = beside.given_up, beside.giving_up
        self._limits.spills_first = beside.spills_first
        self._limits.may_wait, self._limits.since_waiting_s = waiting.may_wait, waiting.since_s
        self._limits.least_pressed_pu = waiting.least_pressed_pu

    @inlined
    def _weigh_others(self, sensed: Sensed) -> None:
        spills, heeded, beside_own = self._spills, self._limits.heeded, self._regulated & ~self._has_members
        self._false_jump.step(heeded, sensed.testimony.doubt_pu(HIGH).suspect_pu * beside_own)
        spills.weigh_others(heeded, sensed.covering, self._felt, self._bridging.spares_care())
        self._limits.unspilled_pu, self._limits.doubts_ward = spills.unspilled_pu, spills.doubts_ward

    @inlined
    def _bridge(self, prior: Prior, effort: Effort) -> None:
        self._bridging.step(minimum(prior.reached, effort.applied) * (self._regulated & ~self._has_members))
        most = where(self._behind, self._limits.most_absorbed, self._most_if_held)
        self._limits.most_absorbed = minimum(most, self._bridging.most_absorbed(self._limits.heeded, effort.applied))

    @inlined
    def _bound(self, side: int, reached: float) -> None:
        """Its aim and its pushes."""
        aim_pu = self._own_taps.yielded_pu(side, maximum(self._usual_aim_pu[side], self._least_aim_pu[side]))
        self._limits.aim_pu[side] = maximum(aim_pu, self._spills.aim_pu * (self._has_members & (side == HIGH)))

        # Above own taps a lane is weak, and would raise again before the far end could object to the last raise.
        helped, above_own = direction_of(side) * reached, ~self._behind & ~self._has_members
        felt = where(above_own & (helped < 0.98), minimum(helped, direction_of(side) * self._felt), helped)
        most = minimum(maximum(felt, 0) + self._most_step[side], RATIO_LIMIT)
        most = where(self._limits.braced[side], self._members.hedge(side, helped), most)
        for_guard, for_limit = self._own_taps.limit(side, most, helped)
        absorbed = minimum(self._limits.most_absorbed, where(self._false_jump.explains, 1.0, inf))
        guarded = minimum(absorbed, self._most_for_guard)
        self._limits.most[side, GUARD] = minimum(for_guard, where(side == HIGH, guarded, inf))
        self._limits.most[side, LIMIT] = minimum(for_limit, where(side == HIGH, absorbed, inf))
