"""Beside regulators a lane's swing says little about a spill. This bounds what sun is spilled for, and for how long."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, SOLAR_SHARE, SPILLING
from fairvolt.control.selection import which
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_FEEBLE_PU = 0.02  # of swing for all of the sun. Near a source, room is so dear that a lane keeps less
_FEEBLE_RELEASE = 0.6  # of its slack: in the sun while its zone is not, it overrates what a spill is doing
_HELD_PU = 0.005  # as the promises define "held upstream"
_COVERED_S = 30.0  # a ward that stays silent for longer may only be cut off
_ISLAND_SHARE = SOLAR_SHARE / 2  # of a spill's swing, what even a part of the zone surely has
_BELIED_S, _BELIED_SWINGS = 600.0, 3.0


class SpillBounds(RowState):
    """`Limits` says what the public arrays mean."""

    def __init__(self, settings: Array) -> None:
        count = len(settings)
        self._regulated, self._has_members = settings["regulated"].copy(), settings["has_members"].copy()
        self._own_taps = self._regulated & ~self._has_members
        self.feeble = self._regulated & (settings["swing_pu"][:, 0] < _FEEBLE_PU)
        _, per_strain, _, per_head, per_reserve = settings["margin_pu"][:, HIGH].T
        lowered_pu = settings["swing_pu"][:, :2].sum(axis=1) * (1 + per_strain) - per_head - per_reserve
        self._cares_for_held = ~settings["behind_regulator"] & (lowered_pu < _HELD_PU)
        self._covered_s = np.zeros(count, np.float32)
        self._belied_s = np.zeros(count, np.float32)  # counts down
        self.aim_pu, self.unspilled_pu, self.least_release = np.zeros((3, count), np.float32)
        self.swings = np.ones(count)
        self.keeps_spill, self.doubts_ward = np.zeros((2, count), bool)

    def weigh_spill(self, high_pu: Array, prior: Prior, felt: Array) -> None:
        # Beside members, a bus that goes out as its zone lets go of a spill has underrated what that spill does.
        belied = (prior.reached < -SPILLING) & (prior.reached > felt + SPARE_RATIO) & self._has_members
        belied &= high_pu > PRESSED_PU
        self._belied_s = np.where(belied, np.float32(_BELIED_S), self._belied_s - np.float32(TICK_S))
        self.swings = np.where(self._belied_s > 0, _BELIED_SWINGS, 1)
        # It lets go of twice its slack, or a spill that a tap or a cloud has made needless would outlast the promise.
        slack_pu = np.maximum(EDGE_PU - high_pu, 0) * (self._belied_s <= 0)
        spilling = self._regulated & (prior.reached < -1)
        self.aim_pu = (EDGE_PU + slack_pu) * spilling
        self.least_release = np.float32(_FEEBLE_RELEASE) * (spilling & self.feeble & self._own_taps)
        # Whoever once asked for everything seems to lead, although others may still be short of capacity.
        self.keeps_spill = self._own_taps & (prior.next_ratio < SPARE_RATIO - RATIO_LIMIT)

    def weigh_others(self, voltage: Voltage, covering: Array, felt: Array) -> None:
        """Beside own taps, no sun goes for an unmetered bus that the source holds, or for a doubted ward alone."""
        self._covered_s = (self._covered_s + TICK_S) * covering
        self.doubts_ward = self._covered_s > _COVERED_S
        own_pu, in_vain = voltage.own_strain_pu[:, HIGH], self._cares_for_held.copy()
        if len(at := which(self.doubts_ward)):
            by_spill_pu = _ISLAND_SHARE * voltage.spilled_pu(at, np.maximum(-felt[at], 1))
            in_vain[at] |= own_pu[at] + by_spill_pu < PRESSED_PU
        self.unspilled_pu = np.maximum(voltage.strain_pu[:, HIGH] - own_pu, 0) * (self._own_taps & in_vain)
