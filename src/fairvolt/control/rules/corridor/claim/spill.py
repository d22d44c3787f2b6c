"""Ends a spill that is no longer needed. In a wide zone the plan would take longer than the promises allow."""

import numpy as np

from fairvolt.compiled import F32, Flag, compiled, double, inlined, integer, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.inverter.model import response_s
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.plan import GUARD, LEASE, NEVER, RESET, level
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.regulators.values import Pushes
from fairvolt.control.rules.corridor.thresholds import (
    EDGE_PU,
    FREE_SPILL,
    LAPSE_S,
    LEAST_SWING_SHARE,
    QUICK_S,
    SPILL_NOTICE_TICKS,
    SPILLING,
)
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_WIDE_S = 3.0  # of crossing
_RELIEF_PU = 0.005  # a drop by this much more than a drift could make
_DRIFT_PU = 1e-4  # a tick
_UNSETTLED_S = 12.0  # after a claim on the present
_REST_S = 20.0  # between two tries, so that an underrated swing cannot make the zone ring
_UNFAIR_S, _CUT_TO = 18.0, 0.7  # after a shock; and the share of a spill under which a reset is worth its flood
_DROOP_RESPONSES = 1.5
_OVERRATED = 2.0
_LATEST_S = 26.0  # of the 30 s for which a needless spill is no harm; the rest is for the notice and the ramps
_LEASE_S, _RENEWAL_TICKS = 25.0, 40  # less for a slow inverter, which takes longer to let go
_SHRUNK_SHARE = 0.8  # of its swing: a zone that falls under this has lost its far end
_FAR_SHARE = 0.95  # of its zone's swing, from which a lane is at the far end
_SPILLING_LEVEL = level(SPILLING)


class Spill(LaneState):
    _peak_pu: F32
    _lease_s: F32
    _leased: Flag
    _zone_swing_pu: F32
    _far: Flag
    _widest_pu: F32  # its zone, in this spill
    _shrunk_s: F32

    def start(self, settings: Array, terms: Terms) -> None:
        self._lease_s = np.ceil(_LEASE_S - 2 * response_s(settings))
        self._leased, self._zone_swing_pu = terms.judges_spill[:], settings["zone_swing_pu"]
        self._far = self._leased[:] & (settings["swing_pu"][:, 2] > _FAR_SHARE * settings["zone_swing_pu"])

    @inlined
    def watch(self, claims: Claims) -> bool:
        """Says whether its zone spills."""
        spilling = claims.plan.ratio[1] < -SPILLING
        self._peak_pu = maximum(self._peak_pu - _DRIFT_PU, minimum(claims.needs.voltage.strain_pu[HIGH], BAND_PU))
        self._widest_pu *= spilling
        return spilling

    @inlined
    def may_be_leased(self, claims: Claims) -> bool:
        """For a loop over all lanes."""
        return self._leased & ((claims.plan.next_guard[HIGH] >= _SPILLING_LEVEL) | claims.plan.is_unsettled())

    @inlined
    def is_leased(self, claims: Claims) -> bool:
        return self.may_be_leased(claims) and claims.plan.levels[HIGH, GUARD, 1] >= _SPILLING_LEVEL

    @inlined
    def step(self, claims: Claims) -> None:
        needs, crossing_s, spilling = claims.needs, claims.timetable.crossing_s, claims.plan.ratio[1] < -SPILLING
        if spilling and crossing_s > _WIDE_S and needs.own.able and not needs.limits.keeps_spill:
            self._withdraw(claims)
        if self.is_leased(claims):
            self._lease(claims)
        if not spilling:
            return
        if needs.own.idle_spill_s > maximum(_LATEST_S - crossing_s, LAPSE_S) and needs.own.able:
            self._end_overdue(claims)
        self._end_orphaned(claims)

    @inlined
    def _lease(self, claims: Claims) -> None:
        """A spill lasts only while some bus keeps saying that it needs it. All know its end, so that is fair."""
        plan, tick, end = claims.plan, claims.timetable.tick, claims.plan.marks[LEASE]
        needed = claims.needs.own.able and not claims.needs.could_do_without_spill()
        if needed or tick >= end + SPILL_NOTICE_TICKS:
            lease_s = maximum(self._lease_s, _renewal_s(claims))
            # A need that rests on the swing may be none, and then the 30 s are already running.
            if tick < end and claims.needs.would_stay_in(LEAST_SWING_SHARE):
                lease_s = minimum(lease_s, _renewal_s(claims) + LAPSE_S)
            lease_ticks = integer(lease_s * TICKS_PER_S)
            # In whole steps, so that all who need it say the same, and one flood renews it.
            plan.mark(LEASE, tick // _RENEWAL_TICKS * _RENEWAL_TICKS + lease_ticks)
        elif plan.marks[RESET + HIGH] < end <= tick:
            plan.mark(RESET + HIGH, end)
            _keep_what_is_harmless(claims)

    @inlined
    def _withdraw(self, claims: Claims) -> None:
        own, calm_s, peak_pu = claims.needs.own, claims.needs.prior.calm_s, self._peak_pu
        # Slow droop overshoots, and the room that it makes goes with it.
        is_lent = own.anticipates() and (own.drooping_s > 0 or calm_s <= LAPSE_S + _DROOP_RESPONSES * own.response_s)
        is_settled = calm_s > LAPSE_S and not is_lent
        # Either shows that the group need not be fair just now.
        relieved = peak_pu - claims.needs.voltage.strain_pu[HIGH] > _RELIEF_PU or calm_s < _UNSETTLED_S
        if relieved and peak_pu > EDGE_PU - 3 * _RELIEF_PU and is_settled and claims.is_leading(HIGH):
            _take_back(claims)

    @inlined
    def _end_orphaned(self, claims: Claims) -> None:
        """A section that is switched away cannot take back its spill. So the new far end does, if it needs none."""
        needs, self._widest_pu = claims.needs, maximum(self._widest_pu, self._zone_swing_pu)
        self._shrunk_s = self._shrunk_s + TICK_S if self._zone_swing_pu < _SHRUNK_SHARE * self._widest_pu else 0.0
        if self._shrunk_s > LAPSE_S + needs.own.response_s:
            self._widest_pu = 0.0  # one try
            if self._far and needs.own.able and needs.could_do_without_spill() and claims.reset(HIGH, LAPSE_S):
                _keep_what_is_harmless(claims)

    @compiled
    def _end_overdue(self, claims: Claims) -> None:
        """Where no lease ends it in time, whoever asked for a spill takes it back at the last moment, fair or not."""
        needs = claims.needs
        if (self._leased and _renewal_s(claims) <= self._lease_s) or not claims.is_leading(HIGH):
            return
        # One that has seemed needless ever since it came may only show an underrated swing.
        if needs.prior.calm_s > needs.own.idle_spill_s + 2 * LAPSE_S:
            # A spill that has come back after a reset was needed after all, so its swing may be twice what it seems.
            swings = 1 if claims.plan.marks[RESET + HIGH] == NEVER else 2
            without_pu = needs.voltage.strain_pu[HIGH] + swings * needs.voltage.spilled_pu(needs.helped(HIGH))
            if without_pu < PRESSED_PU and claims.reset(HIGH, LAPSE_S):
                _keep_what_is_harmless(claims)


@compiled
def _take_back(claims: Claims) -> None:
    """As much of its own spill as seems needless."""
    needs = claims.needs
    if not claims.need_now(HIGH, 1.0).limit < SPILLING:
        _cut_back(claims)
        return
    # That need may rest on a swing that has been belied, and a slow lane understates it while its zone moves.
    is_unsure = needs.terms.judges_spill and (needs.own.distrust_s > 0 or needs.own.anticipates())
    if is_unsure and not needs.could_do_without_spill():
        return
    # A reset from before a shock or a ward's return tried another spill. A slow lane takes a trial for a shock.
    changed_s = minimum(needs.sensed.since_shock_s, needs.sensed.since_return_s)
    untried = claims.since_reset_s(HIGH) > changed_s + LAPSE_S and needs.own.response_s < QUICK_S
    untried |= needs.own.anticipates() and claims.since_reset_s(LOW) < claims.since_reset_s(HIGH)  # a reversal
    if untried:
        claims.plan.mark(RESET + HIGH, claims.timetable.tick)
    if untried or claims.reset(HIGH, _REST_S):
        _keep_what_is_harmless(claims)


@inlined
def _cut_back(claims: Claims) -> None:
    """After a shock, to what still seems needed. If that leaves much room, the swing is overrated."""
    needs, shock_s = claims.needs, claims.needs.sensed.since_shock_s
    if shock_s < _UNFAIR_S and needs.own.response_s < QUICK_S and needs.terms.judges_spill and needs.has_room():
        pushes = claims.need_now(HIGH, _OVERRATED if claims.since_reset_s(HIGH) < shock_s else 1.0)
        if pushes.guard - 1 < _CUT_TO * (-needs.prior.lasting - 1) and claims.reset(HIGH, LAPSE_S):
            claims.make_now(HIGH, pushes)


@inlined
def _renewal_s(claims: Claims) -> float:
    """The longest that a renewal may take to come."""
    return np.ceil(claims.timetable.crossing_s + _RENEWAL_TICKS * TICK_S)


@inlined
def _keep_what_is_harmless(claims: Claims) -> None:
    claims.make_now(HIGH, Pushes(double(1 + FREE_SPILL), double(0)))
