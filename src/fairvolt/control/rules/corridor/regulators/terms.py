"""What a feeder's regulators and capacitors allow each lane, as far as that follows from its settings alone."""

import numpy as np

from fairvolt.compiled import F32, F64, Flag, Lane
from fairvolt.control.inverter.model import response_s, slowest
from fairvolt.control.rules.corridor.thresholds import FREE_SPILL, QUICK_S
from fairvolt.units import Array

TAP_RANGE_PU = 0.2  # from a usual regulator's lowest tap to its highest
TAPS_PU_S = 0.003  # a tap every two seconds
STEPPERS_JUMP_PU = 0.026  # a capacitor, or regulators in series that step at once, make less of a jump
_TWO_TAPS_PU = 0.014
_SLIDE_PU_S, _OVER_TAPS_PU_S = 0.0015, 0.0105
_NARROW_S, _SAG_PU_S, _MOST_SAG_PU = 3.3, 0.001, 0.01  # a sag too slow for a shock goes on while a plan crosses
_DROPPED_SPILL = 0.15  # by shares, a spill that taps have made needless would outlast the promise


class Terms(Lane):
    # Taps would answer each of these, or take it over.
    guards_with_reserve: Flag
    claims_for_drift: Flag
    anticipates: Flag  # where a jump or a slide will take its zone
    calls_roll: Flag
    sets_caps: Flag
    trades: Flag
    claims_for_droop: Flag  # for the shortfall that its own droop hides
    may_overshoot: Flag  # it claims more than it sees a need for, where a second claim would come late
    # A weak lane above own taps soon asks for everything, and the whole zone's help would drag the far end out.
    helps_spent_side: Flag
    judges_spill: Flag  # its swing and its voltage tell whether a spill is needed
    floods_at_once: Flag  # or else its zone's radios keep their gaps: see `sending`
    recalls_sun: Flag  # it reckons its swing partly by the brightest sun of late
    meets_sags_alone: Flag  # in a silence it acts for the far end, and leaps. Members would answer the same sag
    # Where vars backfire it is capacitors that overshoot. Beside members: see journal/bugs/lasting-ring.md.
    damps_rings: Flag
    resets_gently: Flag  # own taps have answered its zone's help, so a slow zone cannot do without that for seconds
    left_to_push: Flag  # its zone waits for the taps, and leaves its bus to its droop
    overpowers: Flag  # its zone's headroom moves the far end further than all of a regulator's taps
    sag_guard_pu: F32  # more guard on the low side
    ratio_per_s: F32  # the fastest that a plan may rise
    free_spill: F64  # which it may ask for although the vars alone might do
    dropped_spill: F64  # so much of a needless spill goes at once
    sudden_pu: F32  # a move that may come at any moment, with no weather
    most_sudden_pu: F32  # a larger one is surely weather
    slowest_slide_pu_s: F32  # a slower move is left to the guard and the plan

    def __init__(self, settings: Array) -> None:
        super().__init__(len(settings))
        regulated, behind, has_members = settings["regulated"], settings["behind_regulator"], settings["has_members"]
        no_taps, own_taps = ~regulated, regulated & ~has_members
        sag_pu = (_SAG_PU_S * (settings["hops"] * settings["hop_s"] - _NARROW_S)).clip(0, _MOST_SAG_PU)
        taps_ratio_per_s = TAPS_PU_S / settings["zone_swing_pu"].clip(1e-6)
        self.overpowers = overpowers = settings["zone_swing_pu"] > TAP_RANGE_PU
        # Own taps wait half a minute, so until then the zone is on its own. But some would only wind them up sooner.
        winds_up = (overpowers | settings["vars_backfire"]) & ~settings["taps_leave_room"]
        is_slow = response_s(slowest(settings)) > QUICK_S  # quick inverters need no lead
        self.anticipates = self.claims_for_drift = self.floods_at_once = no_taps | own_taps & is_slow & ~winds_up
        # A run of taps would pass for weather, and a strong zone's vars ahead of it would set off the next.
        ratchets = settings["taps_ratchet"] & (settings["zone_swing_pu"] > TAP_RANGE_PU / 2)
        self.slowest_slide_pu_s = np.where(ratchets, _OVER_TAPS_PU_S, _SLIDE_PU_S)
        self.claims_for_drift = self.claims_for_drift[:] & ~ratchets & (settings["most_for_guard"] >= 1)
        self.guards_with_reserve = self.calls_roll = no_taps
        self.sets_caps = self.trades = self.claims_for_droop = self.judges_spill = no_taps
        self.may_overshoot = ~behind | self.anticipates[:] & settings["taps_leave_room"]
        self.resets_gently = own_taps & is_slow
        self.helps_spent_side = ~own_taps
        self.recalls_sun, self.left_to_push = regulated, has_members
        self.meets_sags_alone, self.damps_rings = ~has_members, ~has_members & ~settings["vars_backfire"]
        self.sag_guard_pu = sag_pu * (behind & ~has_members)
        self.ratio_per_s = np.where(regulated & has_members, taps_ratio_per_s, np.inf)
        # Own taps may make it needless before it arrives, and beside a held bus no reserve is free.
        self.free_spill = FREE_SPILL * ~own_taps
        self.dropped_spill = np.where(regulated, _DROPPED_SPILL, FREE_SPILL)
        self.sudden_pu, self.most_sudden_pu = _TWO_TAPS_PU * regulated, STEPPERS_JUMP_PU * regulated
