"""What a feeder's regulators and capacitors allow each lane, as far as that follows from its settings alone."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.rules.corridor.thresholds import FREE_SPILL
from fairvolt.units import Array

TAPS_PU_S = 0.003  # a tap every two seconds
STEPPERS_JUMP_PU = 0.026  # a capacitor, or regulators in series that step at once, make less of a jump
_TWO_TAPS_PU = 0.014
_NARROW_S, _SAG_PU_S, _MOST_SAG_PU = 3.3, 0.001, 0.01  # a sag too slow for a shock goes on while a plan crosses
_DROPPED_SPILL = 0.15  # by shares, a spill that taps have made needless would outlast the promise


@dataclass(frozen=True)
class Terms:
    # Taps would answer each of these, or take it over.
    guards_with_reserve: Array
    claims_for_drift: Array
    anticipates: Array  # where a jump or a slide will take its zone
    calls_roll: Array
    sets_caps: Array
    trades: Array
    claims_for_droop: Array  # for the shortfall that its own droop hides
    may_overshoot: Array  # it claims more than it sees a need for, where a second claim would come late
    # A weak lane above own taps soon asks for everything, and the whole zone's help would drag the far end out.
    helps_spent_side: Array
    judges_spill: Array  # its swing and its voltage tell whether a spill is needed
    floods_at_once: Array  # or else its zone's radios keep their gaps: see `sending`
    recalls_sun: Array  # it reckons its swing partly by the brightest sun of late
    left_to_push: Array  # its zone waits for the taps, and leaves its bus to its droop
    sag_guard_pu: Array  # more guard on the low side
    ratio_per_s: Array  # the fastest that a plan may rise
    free_spill: Array  # which it may ask for although the vars alone might do
    dropped_spill: Array  # so much of a needless spill goes at once
    sudden_pu: Array  # a move that may come at any moment, with no weather
    most_sudden_pu: Array  # a larger one is surely weather


def terms_for(settings: Array) -> Terms:
    regulated, behind, has_members = settings["regulated"], settings["behind_regulator"], settings["has_members"]
    no_taps, own_taps = ~regulated, regulated & ~has_members
    sag_pu = (_SAG_PU_S * (settings["hops"] * settings["hop_s"] - _NARROW_S)).clip(0, _MOST_SAG_PU)
    taps_ratio_per_s = TAPS_PU_S / settings["zone_swing_pu"].clip(1e-6)
    return Terms(
        guards_with_reserve=no_taps,
        claims_for_drift=no_taps,
        anticipates=no_taps,
        calls_roll=no_taps,
        sets_caps=no_taps,
        trades=no_taps,
        claims_for_droop=no_taps,
        may_overshoot=~behind,
        helps_spent_side=~own_taps,
        judges_spill=no_taps,
        floods_at_once=no_taps,
        recalls_sun=regulated,
        left_to_push=has_members,
        sag_guard_pu=(sag_pu * (behind & ~has_members)).astype(np.float32),
        ratio_per_s=np.where(regulated & has_members, taps_ratio_per_s, np.float32(np.inf)),
        # Own taps may make it needless before it arrives, and beside a held bus no reserve is free.
        free_spill=FREE_SPILL * ~own_taps,
        dropped_spill=np.where(regulated, _DROPPED_SPILL, FREE_SPILL),
        sudden_pu=np.float32(_TWO_TAPS_PU) * regulated,
        most_sudden_pu=np.float32(STEPPERS_JUMP_PU) * regulated,
    )
