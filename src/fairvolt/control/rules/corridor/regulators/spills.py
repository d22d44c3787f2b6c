"""Beside regulators a lane's swing says little about a spill. This bounds what sun is spilled for, and for how long."""

from fairvolt.compiled import F32, Flag, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, HELD_PU, SOLAR_SHARE, SPILLING
from fairvolt.control.sensing.reading import HIGH
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_FEEBLE_PU = 0.02  # of swing for all of the sun. Near a source, room is so dear that a lane keeps less
_FEEBLE_RELEASE = 0.6  # of its slack: in the sun while its zone is not, it overrates what a spill is doing
_COVERED_S = 30.0  # a ward that stays silent for longer may only be cut off
_ISLAND_SHARE = SOLAR_SHARE / 2  # of a spill's swing, what even a part of the zone surely has
_BELIED_S, _BELIED_SWINGS = 600.0, 3.0


class SpillBounds(LaneState):
    """`Limits` says what the public fields mean."""

    feeble: Flag
    aim_pu: F32
    unspilled_pu: F32
    least_release: F32
    swings: F32
    keeps_spill: Flag
    doubts_ward: Flag
    _regulated: Flag
    _has_members: Flag
    _own_taps: Flag
    _cares_for_held: Flag
    _covered_s: F32
    _belied_s: F32  # counts down

    def start(self, settings: Array) -> None:
        regulated, has_members = settings["regulated"], settings["has_members"]
        self._regulated, self._has_members = regulated, regulated & has_members
        self._own_taps, self.feeble = regulated & ~has_members, regulated & (settings["swing_pu"][:, 0] < _FEEBLE_PU)
        _, per_strain, _, per_head, per_reserve = settings["margin_pu"][:, HIGH].T
        lowered_pu = settings["swing_pu"][:, :2].sum(axis=1) * (1 + per_strain) - per_head - per_reserve
        self._cares_for_held, self.swings = ~settings["behind_regulator"] & (lowered_pu < HELD_PU), 1

    @inlined
    def weigh_spill(self, high_pu: float, prior: Prior, felt: float) -> None:
        # Beside members, a bus that goes out as its zone lets go of a spill has underrated what that spill does.
        belied = (prior.reached < -SPILLING) & (prior.reached > felt + SPARE_RATIO) & self._has_members
        self._belied_s = where(belied & (high_pu > PRESSED_PU), _BELIED_S, self._belied_s - TICK_S)
        self.swings = where(self._belied_s > 0, _BELIED_SWINGS, 1.0)
        # It lets go of twice its slack, or a spill that a tap or a cloud has made needless would outlast the promise.
        slack_pu = maximum(EDGE_PU - high_pu, 0) * (self._belied_s <= 0)
        spilling = self._regulated & (prior.reached < -1)
        self.aim_pu = (EDGE_PU + slack_pu) * spilling
        self.least_release = where(spilling & self.feeble & self._own_taps, _FEEBLE_RELEASE, 0.0)
        # Whoever once asked for everything seems to lead, although others may still be short of capacity.
        self.keeps_spill = self._own_taps & (prior.next_ratio < SPARE_RATIO - RATIO_LIMIT)

    @inlined
    def weigh_others(self, voltage: Voltage, covering: bool, felt: float, spares_care: bool) -> None:
        """Beside own taps, no sun goes for an unmetered bus that the source holds, or for a doubted ward alone."""
        self._covered_s = (self._covered_s + TICK_S) * (covering & self._own_taps)
        self.doubts_ward = self._covered_s > _COVERED_S
        own_pu, by_spill_pu = voltage.own_strain_pu[HIGH], _ISLAND_SHARE * voltage.spilled_pu(maximum(-felt, 1))
        in_vain = self._cares_for_held | spares_care | (self.doubts_ward & (own_pu + by_spill_pu < PRESSED_PU))
        self.unspilled_pu = maximum(voltage.strain_pu[HIGH] - own_pu, 0) * (self._own_taps & in_vain)
