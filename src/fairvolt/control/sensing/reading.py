"""What a controller makes of its own voltage: how near the limits it and its unmetered neighbors are."""

from math import inf
from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import (
    F32,
    Flag,
    Floats,
    cells,
    clip,
    fmax,
    inlined,
    kernel,
    maximum,
    minimum,
    single,
    tiles,
    where,
    width,
)
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.inverter.displacement import Displacement
from fairvolt.control.settings import MOST_WARD_MARGIN_PU
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S, Array

LOW, HIGH = 0, 1
DIRECTION = (1, -1)  # of the ratio that relieves each side
BAND_PU = 0.05

SMOOTHING_S = 0.5
_LEAST_SUN = 0.2
_GUESSED_SUN = 0.8
_TELLING_PU, _TELLING_STEPS = 0.008, 4
_SLOWEST_POLL_S = 10.0
_COARSEST_STEP_PU = 0.0045  # a volt in 230
_MOST_LOW_WARD_PU, _MOST_HIGH_WARD_PU = MOST_WARD_MARGIN_PU

BySide = Annotated[Any, cells(np.float32, 2)]
FlagBySide = Annotated[Any, cells(bool, 2)]
_MarginTerms = Annotated[Any, cells(np.float32, 2, 5)]


@inlined
def direction_of(side: int) -> float:
    """`DIRECTION[side]` as a single, since a whole number would widen what it meets."""
    return single(where(side == LOW, 1.0, -1.0))


@inlined
def most_ward_margin_pu(side: int) -> float:
    return where(side == LOW, _MOST_LOW_WARD_PU, _MOST_HIGH_WARD_PU)


class Swing(LaneState):
    """How far a lane's voltage moves when its whole zone applies a ratio: a line with four segments."""

    curtail: F32
    absorb: F32
    inject: F32
    discharge: F32
    knee: F32  # the share of the reserve at which its zone's roofs have given all that their owners allow
    beyond_knee: F32  # the share of `curtail` that goes on from there
    displaced: F32  # the share of the sun that all the vars take anyway, so that a spill does nothing up to there
    free_push: F32  # see `Displacement`
    freed_pu: F32  # as in `LaneView`
    freed_from: F32
    freed_per_spill_pu: F32
    freed_own_share: F32

    @inlined
    def take(self, other: "Swing") -> None:
        self.curtail, self.absorb = other.curtail, other.absorb
        self.inject, self.discharge = other.inject, other.discharge
        self.knee, self.beyond_knee = other.knee, other.beyond_knee
        self.displaced, self.free_push = other.displaced, other.free_push
        self.freed_pu, self.freed_from = other.freed_pu, other.freed_from
        self.freed_per_spill_pu, self.freed_own_share = other.freed_per_spill_pu, other.freed_own_share

    @inlined
    def follow_sun(self, curtail_in_full_sun: float, sun: float) -> None:
        self.curtail = curtail_in_full_sun * maximum(where(np.isnan(sun), _GUESSED_SUN, sun), _LEAST_SUN)

    @inlined
    def take_bars(self, view: LaneView, least_share: float) -> None:
        """A full element moves the effect of the vars behind it from the headroom to a part of the spill."""
        self.absorb = fmax(self.absorb - view.lost_swing_pu, least_share * self.absorb)
        self.freed_pu, self.freed_from = view.freed_pu, view.freed_from
        self.freed_per_spill_pu, self.freed_own_share = view.freed_per_spill_pu, view.freed_own_share

    @inlined
    def derate_spill(self, share: float) -> None:
        self.curtail *= share

    @inlined
    def voltage_pu(self, u: float) -> float:
        head = clip(u, -1, 1)
        reserve = u - head + self._lost_to_knee(head - u)
        moved_pu = head * where(u > 0, self.inject, self.absorb) + reserve * where(u > 0, self.discharge, self.curtail)
        return moved_pu - clip((head - u - self.freed_from) * self.freed_per_spill_pu, 0, self.freed_pu)

    @inlined
    def ratio(self, moved_pu: float) -> float:
        headroom = where(moved_pu > 0, self.inject, self.absorb)
        head = clip(moved_pu / headroom, -1, 1)
        reserve_pu = moved_pu - head * headroom
        freed_share = self.freed_per_spill_pu / (self.freed_per_spill_pu + self.curtail)
        freed_pu = (-reserve_pu - self.freed_from * self.curtail) * freed_share
        reserve_pu += where(self.freed_pu > 0, clip(freed_pu, 0, self.freed_pu), 0)
        reserve = reserve_pu / where(moved_pu > 0, self.discharge, self.curtail)
        return head + (reserve - self._lost_to_knee(-reserve) / self.beyond_knee)

    @inlined
    def spent_push(self, push: float, sun: float) -> float:
        """As a margin counts it, whose last term is for all that the owners allow in full sun."""
        spill = maximum(push - 1, 0)
        spent = (spill - self._lost_to_knee(spill)) / (1 - self._lost_to_knee(single(1)))
        return minimum(push, 1) + spent * where(np.isnan(sun), single(1), sun)

    @inlined
    def _lost_to_knee(self, spill: float) -> float:
        return maximum(spill - self.knee, 0) * (1 - self.beyond_knee)


class Meter(LaneState):
    """How often and how finely a lane's meter reports: as commissioned, or worse if that is all that it has shown."""

    poll_s: F32
    resolution_pu: F32
    fresh: Flag  # this tick's reading is a new one
    _told_poll_s: F32
    _told_step_pu: F32
    _least_gap_s: F32
    _least_step_pu: F32
    _unchanged_s: F32
    _age_s: F32
    _has_changed: Flag

    def start(self, settings: Array) -> None:
        self.poll_s = self._told_poll_s = told_poll_s = np.maximum(settings["poll_s"], TICK_S)
        self.resolution_pu = self._told_step_pu = settings["step_pu"]
        # A coarse meter repeats itself however often it is polled.
        self._least_gap_s = np.where(settings["step_pu"] > 0, told_poll_s, _SLOWEST_POLL_S)
        self._least_step_pu, self.fresh = _COARSEST_STEP_PU, True

    @inlined
    def _watch_meter(self, change_pu: float) -> None:
        changed, unchanged_s, age_s = change_pu != 0, self._unchanged_s + TICK_S, self._age_s + TICK_S
        self._least_gap_s = minimum(self._least_gap_s, where(changed & self._has_changed, unchanged_s, inf))
        self._least_step_pu = minimum(self._least_step_pu, where(changed, abs(change_pu), inf))
        self._has_changed |= changed
        self.poll_s = maximum(minimum(self._least_gap_s, maximum(self.poll_s, unchanged_s)), self._told_poll_s)
        self.resolution_pu = maximum(self._told_step_pu, self._least_step_pu * self._has_changed)
        self.fresh = changed | (age_s > self.poll_s - TICK_S / 2)
        self._unchanged_s, self._age_s = where(changed, 0.0, unchanged_s), where(self.fresh, 0.0, age_s)


class Reading(Meter):
    """`strain_pu[side]` is how far below (LOW) or above (HIGH) 1.0 pu the worst bus in a lane's care is.

    In a band of another width it is shifted, so that the limit is always at `BAND_PU`.
    """

    swing: Swing
    v_pu: F32
    step_pu: F32  # since the last tick
    smooth_pu: F32
    strain_pu: BySide
    own_strain_pu: BySide  # of its own bus alone
    shift_pu: BySide
    stuck: Flag
    seeing: Flag
    rerated: F32  # the multiple of its commissioned swings that the ratings around it give
    swing_multiple: F32  # and the one that it goes by
    _commissioned: Swing  # in full sun
    _last_pu: F32
    _before_pu: F32
    _last_applied: F32
    _shown: F32
    _most_vars: F32  # the share that it may absorb. Margins go by what is given, and not by what its zone asks
    _helped_pu: F32  # by its zone, when its reading last changed
    _unmoved_s: F32  # since the reading should have
    _delay_s: F32
    _showing_rate: F32
    _noisy: Flag
    _displacement: Displacement
    _margin_terms_pu: _MarginTerms  # all 0 for a lane with no unmetered buses in its care
    _ward_terms_pu: _MarginTerms
    _own_lift_pu: Annotated[Any, cells(np.float32, 5)]
    _overrated_pu: F32  # by its high margin
    _lightest_terms_pu: Annotated[Any, cells(np.float32, 4)]

    def start(self, settings: Array) -> None:
        super().start(settings)
        for swing in self.swing, self._commissioned:
            swing.curtail, swing.absorb, swing.inject, swing.discharge = settings["swing_pu"].T
            swing.knee, swing.beyond_knee = settings["spill_knee"].T
        self.rerated = self.swing_multiple = self.v_pu = self.smooth_pu = self._last_pu = self._before_pu = 1
        self._most_vars = 1
        self._delay_s = delay_s = settings["lag_s"] + settings["dead_s"]
        self._showing_rate = TICK_S / (delay_s + TICK_S)
        self._displacement.start(settings)
        self._noisy = settings["noise_pu"] > 0
        self._margin_terms_pu, self._ward_terms_pu = settings["margin_pu"], settings["ward_margin_pu"]
        self._own_lift_pu = settings["own_lift_pu"]
        self._lightest_terms_pu = settings["lightest_strain_pu"]
        self.take_limits(slice(None), settings)

    def take_limits(self, rows: Array | slice, settings: Array) -> None:
        self.shift_pu[rows] = np.round(BAND_PU - abs(settings["band_pu"] - 1), 6)

    @kernel
    def step(self, view: LaneView, applied: Floats) -> None:
        for tile in range(tiles(self)):
            for i in range(width(self, tile)):
                lane = self[tile, i]
                lane.read(view[tile, i], applied[lane.row], view[tile, i].member)
            for i in range(width(self, tile)):
                lane = self[tile, i]
                lane.add_margins(view[tile, i].sun, applied[lane.row])

    @inlined
    def read(self, view: LaneView, applied: float, counts: bool) -> None:
        """`applied` is the ratio that this lane's inverter has reached. `add_margins` must follow."""
        v_pu = view.v_pu
        read_pu, opening = where(counts & np.isfinite(v_pu), clip(v_pu, 0, 2), 1.0), counts & ~self.seeing
        last_pu, before_pu = where(opening, read_pu, self._last_pu), where(opening, read_pu, self._before_pu)
        smooth_pu, self.seeing = where(opening, read_pu, self.smooth_pu), counts
        self._watch_meter(read_pu - last_pu)
        self._find_stuck((read_pu == last_pu) & ~opening, applied)
        # The median of three readings ignores a spike, and costs one tick.
        median_pu = clip(read_pu, minimum(last_pu, before_pu), maximum(last_pu, before_pu))
        self.v_pu, self.step_pu = median_pu, (median_pu - self.v_pu) * (counts & ~opening)
        self._before_pu, self._last_pu, self._last_applied = last_pu, read_pu, applied
        # Noise is smoothed; a change too large to be noise passes at once.
        change_pu = median_pu - smooth_pu
        self.smooth_pu = smooth_pu + (change_pu - clip(change_pu, -0.002, 0.002) * (1 - TICK_S / SMOOTHING_S))
        self.follow_sun(view.sun)

    @inlined
    def follow_sun(self, sun: float) -> None:
        swing, first, times = self.swing, self._commissioned, self.swing_multiple
        swing.absorb, swing.inject = first.absorb * times, first.inject * times
        swing.discharge = first.discharge * times
        swing.follow_sun(first.curtail * times, sun)
        swing.displaced, swing.free_push = self._displacement.share(sun, single(1)), self._displacement.free_push(sun)

    @inlined
    def take_bars(self, view: LaneView, least_share: float) -> None:
        self._most_vars = 1 - view.barred_vars
        self.swing.take_bars(view, least_share)

    @inlined
    def add_margins(self, sun: float, applied: float, lone_pu: float = 0) -> None:
        """`lone_pu` is the part of its reading that no neighbor shares, and so tells nothing of the load."""
        for side in range(2):
            direction, shift_pu = direction_of(side), self.shift_pu[side]
            strain_pu = direction * (1 - self.smooth_pu) * self.seeing
            shared_pu = strain_pu - maximum(-direction * lone_pu, 0)
            push = direction * applied
            if side == HIGH:
                push = self.swing.spent_push(push, sun)
                shared_pu = minimum(shared_pu, self._lightest_strain_pu(sun, push))
            margin_pu = self._margin_pu(side, self._margin_terms_pu[side], shared_pu, sun, push)
            margin_pu -= self._overrated_pu * (side == HIGH)
            self.own_strain_pu[side] = strain_pu + shift_pu
            self.strain_pu[side] = single(strain_pu + maximum(margin_pu, 0) * self.seeing) + shift_pu

    @inlined
    def weigh_output(self, view: LaneView) -> None:
        """A margin counts on what its own inverter does to its meter. That may be cut, full, dim or re-entering."""
        terms_pu, push = self._own_lift_pu, self.swing.spent_push(-self._shown, view.sun)
        foreseen_pu = terms_pu[2] * fmax(view.sun, 0) + self._pushed_pu(HIGH, terms_pu[3], terms_pu[4], push)
        lifted_pu = terms_pu[0] * view.p_kw + terms_pu[1] * view.q_kvar
        overrated_pu = (lifted_pu - foreseen_pu) * (1 + self._margin_terms_pu[HIGH, 1])
        self._overrated_pu = where(np.isfinite(overrated_pu), overrated_pu, 0.0)

    @inlined
    def derate_spill_for_margin(self, push: float, least_share: float) -> None:
        """To what the end of a spill would do to its strain: its own bus would rise further, but from lower down."""
        margin_pu, spill = self.strain_pu[HIGH] - self.own_strain_pu[HIGH], push - 1
        own_share = -self._own_lift_pu[4] / self._commissioned.curtail
        hidden_share = clip(
            minimum(own_share, margin_pu / maximum(spill * self.swing.curtail, 1e-6)), 0, 1 - least_share
        )
        self.swing.derate_spill(1 - hidden_share * (spill > 0))

    @inlined
    def _lightest_strain_pu(self, sun: float, push: float) -> float:
        terms_pu = self._lightest_terms_pu
        return terms_pu[0] + terms_pu[1] * fmax(sun, 0) + self._pushed_pu(HIGH, terms_pu[2], terms_pu[3], push)

    @inlined
    def _find_stuck(self, repeated: bool, applied: float) -> None:
        """A quick, fine meter has no honest reason to repeat itself. Any other has none once its zone has moved far."""
        # A reading shows what slow inverters have done by now, which may be far less than they have been asked.
        shown = self._shown + (applied - self._shown) * self._showing_rate
        self._shown = shown * (abs(shown) > 1e-6)  # subnormal numbers are slow
        helped_pu = self.swing.voltage_pu(self._shown)
        fine = (self.poll_s < 1.5 * TICK_S) & (self.resolution_pu < 1e-4)
        is_given = maximum(applied, -1) >= -self._most_vars  # or else its ratio may move with nothing to show
        is_moving = (abs(applied - self._last_applied) > 0.01) & is_given
        stuck = repeated & fine & (self.stuck | self._noisy | is_moving)
        self._helped_pu = where(repeated & is_given, self._helped_pu, helped_pu)
        moved = abs(helped_pu - self._helped_pu) > _TELLING_PU + _TELLING_STEPS * self.resolution_pu
        self._unmoved_s = (self._unmoved_s + TICK_S) * (repeated & self.seeing & (moved | (self._unmoved_s > 0)))
        self.stuck = stuck | (self._unmoved_s > 2 * (self._delay_s + self.poll_s))

    @inlined
    def ward_strain_pu(self, side: int, sun: float, raised_pu: float) -> float:
        """The strain of the worst bus in the care of its ward, if the ward is dead.

        `raised_pu` is what a raise of the ward's rating adds to its high one in full sun.
        """
        own_pu, push = direction_of(side) * (1 - self.smooth_pu), direction_of(side) * self._shown
        margin_pu = self._margin_pu(side, self._ward_terms_pu[side], own_pu, sun, push)
        if side == HIGH:
            margin_pu += raised_pu * fmax(sun, 0) + self._ward_terms_pu[HIGH, 4] * self._unasked_spill(sun)
        return self.own_strain_pu[side] + minimum(margin_pu, most_ward_margin_pu(side))

    @inlined
    def helped_pu(self) -> float:
        """How far it would have been moved by now, as commissioned, if its whole zone did as it does."""
        return self._commissioned.voltage_pu(self._shown)

    @inlined
    def low_margin_pu(self, terms_pu: Array, sun: float) -> float:
        """How far below its own bus the one with these terms is."""
        return self._margin_pu(LOW, terms_pu, 1 - self.smooth_pu, sun, self._shown)

    @inlined
    def ward_per_reserve_pu(self) -> float:
        return self._ward_terms_pu[HIGH, 4]

    @inlined
    def far_strain_pu(self, terms_pu: Array, sun: float) -> float:
        """The strain of a dead roof whose high margin has these terms."""
        margin_pu = self._margin_pu(HIGH, terms_pu, self.smooth_pu - 1, sun, -self._shown)
        margin_pu += terms_pu[4] * self._unasked_spill(sun)
        return self.own_strain_pu[HIGH] + minimum(margin_pu, _MOST_HIGH_WARD_PU)

    @inlined
    def _unasked_spill(self, sun: float) -> float:
        """The share of its sun that its vars take, beyond what its ratio spills."""
        return maximum(self._displacement.share(sun, -self._shown) - maximum(-self._shown - 1, 0), 0)

    @inlined
    def bare_strain_pu(self, terms_pu: Array, sun: float, has_housemate: bool, raised: float) -> float:
        """The strain of a dead roof with no curve, whose `bare_margin_pu` those are."""
        margin_pu = self._margin_pu(HIGH, terms_pu, self.smooth_pu - 1, sun, -self._shown)
        margin_pu += self._pushed_pu(HIGH, terms_pu[5], terms_pu[6], -self._shown) * has_housemate
        # Its own panels lift it by its lead in the sun, and by what this lane's lift this one, which a spill undoes.
        margin_pu += raised * maximum(terms_pu[2] + terms_pu[4], 0) * fmax(sun, 0)
        return self.own_strain_pu[HIGH] + minimum(margin_pu, _MOST_HIGH_WARD_PU)

    @inlined
    def _margin_pu(self, side: int, terms_pu: Array, strain_pu: float, sun: float, push: float) -> float:
        """What a commissioned margin comes to at this push."""
        base, per_strain, per_sun = terms_pu[0], terms_pu[1], terms_pu[2]
        by_push_pu = self._pushed_pu(side, terms_pu[3], terms_pu[4], push)
        return base + per_strain * strain_pu + per_sun * fmax(sun, 0) + by_push_pu

    @inlined
    def _pushed_pu(self, side: int, per_head: float, per_reserve: float, push: float) -> float:
        head = clip(push, -1, 1)
        given = where(side == HIGH, minimum(head, self._most_vars), maximum(head, -self._most_vars))
        return pushed_pu(per_head, per_reserve, push) + per_head * (given - head)


@inlined
def pushed_pu(per_head: float, per_reserve: float, push: float) -> float:
    return per_head * clip(push, -1, 1) + per_reserve * maximum(push - 1, 0)
