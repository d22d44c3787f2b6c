"""What a lane does differently behind a regulator that keeps its own settings, and so gives back what the zone does.

A common ratio moves the voltage that the regulator holds. Where that would wind its taps far up, the zone *gives up*:
each lane holds its own bus, which acts mostly at the far roofs, where the regulator does not look.
"""

from math import inf
from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, F64, Flag, cells, clip, fmax, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.plan import SPARE_RATIO
from fairvolt.control.rules.corridor.regulators.terms import TAP_RANGE_PU, Terms
from fairvolt.control.rules.corridor.regulators.waiting import can_wait
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, GIVEN_UP_S, LAPSE_S
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, BySide, direction_of
from fairvolt.control.view import LaneView
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

GUARD_PU = 0.01  # the most that own taps can move a bus without its being a shock
_NEEDY_PU = 0.012  # this near the limit, a bus needs its zone
_OWN_BAND_PU = 0.02  # of a usual control
_LEAST_TAP_PU, _MOST_TAP_PU = 0.0025, 0.015
_LOST_PU, _RECALL_S = 0.034, 120.0  # six usual taps, within this long of its bus needing the zone to absorb
_STUCK, _STUCK_S = 0.6, 150.0  # taps that have not relieved such a ratio in this long never will
_RATCHET_PU = 0.01  # two usual taps against it show that it is no steady need
_LAST_AIM_PU = 0.047  # what is left of the guard where the taps would take the rest back
_AMPLE_SHARE = 0.4  # of the ratio at which the guard is down to that: with less, a zone keeps all of it
_LASTING_S = 60.0  # longer than a regulator's delay
_PROMPT_PU, _PROMPT_S = (0.04, 0.015), 6.0  # a strong zone that can wait for its plan yields it for this much help
_LAST_HIGH_AIM_PU = 0.0485  # for a zone whose taps ratchet, and that is too weak to give up
_FAILED_S, _DESPERATE_S = 3.0, 2.0  # of the last minute, out of band: before, and after, its zone gave up
_OVERDUE_S = 9.0  # of the last minute too. A shorter spell is not worth a shared spill, or vars that backfire
_DESPERATE_FOR_S, _SPENT = 300.0, 1.9
_WINDING = 0.3  # a common ratio that may have set off taps and capacitors
_SPILL_STEP_PU = 0.01  # one phase's spill moves the others, so in larger steps they ring
_DARK_SUN = 0.2  # with less, a roof has too little to spill
_FAR_SHARE = 0.8  # of its zone's swing
_RESPITE_S = (9.0, 15.0)  # after giving up: the others' vars have arrived, and no tap has answered them yet


class BesideOwnTaps(LaneState):
    """`Limits` says what the public fields mean."""

    given_up: Flag
    giving_up: Flag
    spills_first: Flag
    _can_wind: Flag
    _overpowers: Flag
    _vars_backfire: Flag
    _ratchets: Flag
    _keeps_vars: Flag
    _owes_respite: Flag
    _given_up_for_s: F32
    _most_shared: F32
    _spill_step: F32
    _most_if_held: F32
    _held_terms_pu: Annotated[Any, cells(np.float32, 2, 2)]
    _held_low: Flag
    _climbed_pu: F32
    _drift_pu: F32
    _stuck_s: F32
    _recall_s: F32
    _was_fresh: Flag
    _yielding_ratio: BySide
    _last_aim_pu: BySide
    _lasting: F32  # its zone's mean ratio
    _lasting_s: F64
    _overdue: Flag  # meanwhile, its bus has been out for too long
    _desperate_s: F32  # counts down, since local control failed its bus

    def start(self, settings: Array, terms: Terms) -> None:
        swing_pu = settings["zone_swing_pu"]
        # A weaker zone runs out of headroom before the taps are far up, so it can afford to stay fair.
        is_strong, fights = swing_pu > TAP_RANGE_PU / 2, ~settings["taps_leave_room"]
        self._can_wind, self._overpowers = is_strong & fights, terms.overpowers[:] & fights
        # Overpowering phases that shared a spill would fight each other.
        self._most_shared = np.where(terms.overpowers[:], 1, RATIO_LIMIT)
        # Where vars backfire it is buses near the source that ask, and a step moves the far end many times as far.
        stepped_pu = np.maximum(settings["swing_pu"][:, 0], swing_pu * settings["vars_backfire"])
        self._spill_step = _SPILL_STEP_PU / np.maximum(stepped_pu, 1e-6)
        self._most_if_held, self._held_terms_pu = settings["most_absorbed"], settings["held_strain_pu"]
        prompt = is_strong & can_wait(settings)
        prompt_ratio = (_PROMPT_PU / settings["swing_pu"][:, [2, 1]].clip(1e-6)).clip(0, 1)
        yielding_ratio, ratchets = np.where(prompt[:, None], prompt_ratio, 1), settings["taps_ratchet"]
        # Vars that move the far end by a regulator's band set off taps, which a guard then keeps from returning.
        yielding_ratio[ratchets, HIGH] = (_PROMPT_PU[HIGH] / swing_pu[ratchets].clip(1e-6)).clip(0, 1)
        self._yielding_ratio, self._lasting_s = yielding_ratio, np.where(prompt | ratchets, _PROMPT_S, _LASTING_S)
        last_aim_pu = np.where((ratchets & ~is_strong)[:, None], (_LAST_AIM_PU, _LAST_HIGH_AIM_PU), _LAST_AIM_PU)
        self._last_aim_pu = np.minimum(last_aim_pu, BAND_PU - settings["least_guard_pu"][:, None])
        self._ratchets = ratchets
        self._vars_backfire, self._keeps_vars = settings["vars_backfire"], settings["keeps_vars"]
        is_far = settings["swing_pu"][:, 1] > _FAR_SHARE * swing_pu
        self._owes_respite = settings["vars_backfire"] & settings["keeps_vars"] & is_far

    @inlined
    def step(
        self, view: LaneView, voltage: Voltage, prior: Prior, applied: float, out_s: float
    ) -> tuple[float, float, float]:
        """Returns the least strain that it aims for on each side, and the most ratio that it absorbs.

        `applied` is its own ratio, and `out_s` how long its bus has lately been out.
        """
        reached, strain_pu = prior.reached, voltage.strain_pu[HIGH]
        low_pu, high_pu = self._held_pu(LOW, view, voltage), self._held_pu(HIGH, view, voltage)
        self._held_low = low_pu > EDGE_PU
        lasting = self._lasting + (reached - self._lasting) * (TICK_S / self._lasting_s)
        self._lasting = lasting * (abs(lasting) > 1e-6)

        outmatched = (self._overpowers | (self._can_wind & (reached < -1))) & (high_pu > EDGE_PU)
        lost = outmatched & (np.float64(strain_pu) > _LAST_AIM_PU)
        climbed_pu = self._count_climbs(voltage, reached)
        lost |= self._can_wind & (climbed_pu > _LOST_PU)
        # Where standby curves would oppose wound-up taps after a crash, it stays fair while its vars hold the band.
        lost &= ~self._keeps_vars | (out_s > _FAILED_S) | (reached < -1)
        # One ratio cannot keep several regulators inside their bands, so they ratchet up in turn, a few taps at a time.
        self._stuck_s = clip(self._stuck_s + where(reached < -_STUCK, TICK_S, -TICK_S), 0, 2 * _STUCK_S)
        lost |= self._can_wind & (self._stuck_s > _STUCK_S) & (climbed_pu > _RATCHET_PU)
        # It renews the mark while it may be pushing.
        hopeless = self._vars_backfire & (outmatched | (self._overpowers & (strain_pu > BAND_PU)))
        lost |= (self.given_up | hopeless) & (strain_pu > BAND_PU - _OWN_BAND_PU)
        lost |= self.given_up & (view.silent_s > LAPSE_S)
        self.given_up, self.giving_up = lost | (prior.given_up_s > 0), lost & (prior.given_up_s < GIVEN_UP_S / 2)
        self.spills_first = self.given_up & self._vars_backfire & ~self._keeps_vars & ~(view.sun < _DARK_SUN)

        failing = (out_s > _DESPERATE_S) & (strain_pu > EDGE_PU) & self.given_up & ~self.spills_first
        self._overdue = (out_s > _OVERDUE_S) | (self._overdue & (self._desperate_s > 0))
        # Local control spills only for its own bus, so for an unmetered one it would never be spent.
        has_no_more = self._overdue & (voltage.own_strain_pu[HIGH] < EDGE_PU)
        has_no_more |= (applied < -_SPENT) | (view.sun < _DARK_SUN)
        failing &= ~self._vars_backfire | has_no_more
        self._desperate_s = where(failing, _DESPERATE_FOR_S, self._desperate_s - TICK_S)
        last_pu = where((self._desperate_s > 0) & (self._most_if_held == RATIO_LIMIT), _LAST_AIM_PU, inf)
        most_absorbed = where(high_pu > EDGE_PU - _OWN_BAND_PU, self._most_if_held, RATIO_LIMIT)
        most_absorbed *= ~self._gives_respite(view, reached)
        return minimum(low_pu * self.given_up, last_pu), minimum(high_pu * self.given_up, last_pu), most_absorbed

    @inlined
    def _held_pu(self, side: int, view: LaneView, voltage: Voltage) -> float:
        terms_pu = self._held_terms_pu[side]
        return terms_pu[0] + terms_pu[1] * fmax(view.sun, 0) + voltage.shift_pu[side]

    @inlined
    def _gives_respite(self, view: LaneView, reached: float) -> bool:
        """The far end lets go once, which restarts the timers of capacitors there.

        Otherwise all that its zone's first vars have set off would close in the same second.
        """
        self._given_up_for_s = (self._given_up_for_s + TICK_S) * self.given_up
        may_be_wound = (view.resuming & (view.held_ratio < 0)) | (~self.given_up & (reached < -_WINDING))
        self._owes_respite &= ~may_be_wound
        return self._owes_respite & (self._given_up_for_s > _RESPITE_S[0]) & (self._given_up_for_s < _RESPITE_S[1])

    @inlined
    def yielded_pu(self, side: int, aim_pu: float) -> float:
        """The guard shrinks as its zone helps more. The taps answer that help, and a crash would leave them there."""
        share = direction_of(side) * self._lasting / self._yielding_ratio[side]
        spent = (share - _AMPLE_SHARE) / (1 - _AMPLE_SHARE)
        return aim_pu + maximum(self._last_aim_pu[side] - aim_pu, 0) * clip(spent, 0, 1)

    @inlined
    def _count_climbs(self, voltage: Voltage, reached: float) -> float:
        """How far taps have lifted it against its zone. Under a cloud they count double: they would never come down."""
        absorbing = reached < -SPARE_RATIO
        needy = absorbing & (voltage.strain_pu[HIGH] > BAND_PU - _NEEDY_PU)
        self._recall_s = where(needy, _RECALL_S, self._recall_s - TICK_S)
        climbed_pu = self._climbed_pu + self._tap_pu(voltage) * where(absorbing, 1.0, 2.0)
        self._climbed_pu = maximum(climbed_pu, 0) * (self._recall_s > 0)
        return self._climbed_pu

    @inlined
    def _tap_pu(self, voltage: Voltage) -> float:
        """This tick's jump if it is a tap. A polled drift has jumps of that size too, but one after another."""
        jump_pu, drift_pu = voltage.step_pu, self._drift_pu
        is_tap = (abs(jump_pu) > _LEAST_TAP_PU) & (abs(jump_pu) < _MOST_TAP_PU) & (abs(drift_pu) < abs(jump_pu) / 3)
        self._drift_pu = where(self._was_fresh, jump_pu * ~is_tap, drift_pu)
        self._was_fresh = voltage.fresh  # a new reading shows in `step_pu` one tick later
        return jump_pu * is_tap

    @inlined
    def limit(self, side: int, most: float, helped: float) -> tuple[float, float]:
        """What is left of `most` for each rank. No battery's reserve goes to a bus that the taps hold low.

        A zone that has given up keeps no guard. It shares little else either, unless local control has failed a bus.
        """
        most = where((side == LOW) & self._held_low, minimum(most, 1), most)
        stepped = helped + self._spill_step
        stepped = where(self._vars_backfire, maximum(stepped * self._overdue, _WINDING), stepped)
        # Where taps ratchet, shared vars keep those of another section up. A spill for the seconds after each tap
        # would drag the far end out, be reset, and ring.
        most_shared = where(self._overdue | ~self._ratchets, self._most_shared, 1.0)
        shared = minimum(stepped, most_shared) * (self._desperate_s > 0)
        shared = minimum(most, maximum(shared, where(self._overpowers | self._ratchets, 0.0, 1.0)))
        given_up = (side == HIGH) & self.given_up
        return where(given_up, 0.0, most), where(given_up, shared, most)
