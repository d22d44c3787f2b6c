"""Ends a spill that is no longer needed. In a wide zone the plan would take longer than the promises allow."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, HIGH
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.plan import GUARD, LEASE, LIMIT, NEVER, RESET, level
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.thresholds import (
    EDGE_PU,
    FREE_SPILL,
    LAPSE_S,
    QUICK_S,
    SPILL_NOTICE_TICKS,
    SPILLING,
)
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_WIDE_S = 3.0  # of crossing
_RELIEF_PU = 0.005  # a drop by this much more than a drift could make
_DRIFT_PU = 1e-4  # a tick
_UNSETTLED_S = 12.0  # after a claim on the present
_REST_S = 20.0  # between two tries, so that an underrated swing cannot make the zone ring
_UNFAIR_S, _CUT_TO = 18.0, 0.7  # after a shock; and the share of a spill under which a reset is worth its flood
_OVERRATED = 2.0
_LATEST_S = 26.0  # of the 30 s for which a needless spill is no harm; the rest is for the notice and the ramps
_LEASE_S, _RENEWAL_TICKS = 25.0, 40  # less for a slow inverter, which takes longer to let go
_SHRUNK_SHARE = 0.8  # of its swing: a zone that falls under this has lost its far end
_FAR_SHARE = 0.95  # of its zone's swing, from which a lane is at the far end
_SPILLING_LEVEL = level(np.array(SPILLING))


class Spill(RowState):
    def __init__(self, lanes: Lanes, terms: Terms) -> None:
        self._peak_pu = np.zeros(len(lanes.settings), np.float32)
        self._lease_s = np.ceil(_LEASE_S - 2 * response_s(lanes.settings))
        self._leased = terms.judges_spill.copy()
        self._zone_swing_pu = lanes.settings["zone_swing_pu"].copy()
        self._far = self._leased & (lanes.settings["swing_pu"][:, 2] > _FAR_SHARE * self._zone_swing_pu)
        self._widest_pu, self._shrunk_s = np.zeros((2, len(lanes.settings)), np.float32)  # its zone, in this spill

    def step(self, claims: Claims) -> None:
        able = claims.needs.able
        self._withdraw(claims, able & ~claims.needs.limits.keeps_spill)
        self._lease(claims, able)
        self._end_overdue(claims, able)
        self._end_orphaned(claims, able)

    def _lease(self, claims: Claims, able: Array) -> None:
        """A spill lasts only while some bus keeps saying that it needs it. All know its end, so that is fair."""
        needs, plan = claims.needs, claims.plan
        at = which((plan.levels[:, HIGH, GUARD, 1] >= _SPILLING_LEVEL) & self._leased)
        if not len(at):
            return
        tick, end = claims.timetable.tick[at], plan.marks[at, LEASE]
        needed = able[at] & ~needs.could_do_without_spill(at)
        ended = (tick >= end) & (tick < end + SPILL_NOTICE_TICKS) & ~needed
        lease_s = np.maximum(self._lease_s[at], _renewal_s(claims, at))
        # In whole steps, so that all who need it say the same, and one flood renews it.
        renewed = tick // _RENEWAL_TICKS * _RENEWAL_TICKS + (lease_s * TICKS_PER_S).astype(np.int64)
        due = needed | (tick >= end + SPILL_NOTICE_TICKS)
        plan.mark(at[due], LEASE, renewed[due])
        ended &= plan.marks[at, RESET + HIGH] < end
        plan.mark(at[ended], RESET + HIGH, end[ended])
        _keep_what_is_harmless(claims, at[ended])

    def _withdraw(self, claims: Claims, able: Array) -> None:
        needs, strain_pu = claims.needs, claims.needs.voltage.strain_pu[:, HIGH]
        peak_pu = self._peak_pu = np.maximum(self._peak_pu - _DRIFT_PU, np.minimum(strain_pu, BAND_PU))
        if len(at := which((claims.plan.ratio[:, 1] < -SPILLING) & (claims.timetable.crossing_s > _WIDE_S) & able)):
            # Either shows that the group need not be fair just now.
            relieved = (peak_pu[at] - strain_pu[at] > _RELIEF_PU) | (needs.prior.calm_s[at] < _UNSETTLED_S)
            relieved &= peak_pu[at] > EDGE_PU - 3 * _RELIEF_PU
            at = at[relieved & claims.is_leading(at, HIGH) & (needs.prior.calm_s[at] > LAPSE_S)]
            needless = needs.pushes(at, HIGH, needs.helped(at, HIGH), 1, 1)[:, LIMIT] < SPILLING
            _cut_back(claims, at[~needless])
            at = at[needless]
            # A reset from before a shock or a ward's return tried another spill. A slow lane takes a trial for a shock.
            changed_s = np.minimum(needs.sensed.since_shock_s[at], needs.sensed.since_return_s[at])
            reset_s = (claims.timetable.tick[at] - claims.plan.marks[at, RESET + HIGH]) * TICK_S
            untried = at[(reset_s > changed_s + LAPSE_S) & (needs.response_s[at] < QUICK_S)]
            claims.plan.mark(untried, RESET + HIGH, claims.timetable.tick[untried])
            _keep_what_is_harmless(claims, np.r_[untried, claims.reset(at, HIGH, _REST_S)])

    def _end_orphaned(self, claims: Claims, able: Array) -> None:
        """A section that is switched away cannot take back its spill. So the new far end does, if it needs none."""
        needs, spilling = claims.needs, claims.plan.ratio[:, 1] < -SPILLING
        self._widest_pu *= spilling
        if not len(at := which(spilling)):
            return
        self._widest_pu[at] = np.maximum(self._widest_pu[at], self._zone_swing_pu[at])
        shrunk = self._zone_swing_pu[at] < _SHRUNK_SHARE * self._widest_pu[at]
        self._shrunk_s[at] = (self._shrunk_s[at] + TICK_S) * shrunk
        if len(at := at[self._shrunk_s[at] > LAPSE_S + needs.response_s[at]]):
            self._widest_pu[at] = 0  # one try
            at = at[self._far[at] & able[at] & needs.could_do_without_spill(at)]
            _keep_what_is_harmless(claims, claims.reset(at, HIGH))

    def _end_overdue(self, claims: Claims, able: Array) -> None:
        """Where no lease ends it in time, whoever asked for a spill takes it back at the last moment, fair or not."""
        needs, crossing_s = claims.needs, claims.timetable.crossing_s
        if len(at := which((needs.idle_spill_s > np.maximum(_LATEST_S - crossing_s, LAPSE_S)) & able)):
            at = at[~self._leased[at] | (_renewal_s(claims, at) > self._lease_s[at])]
            at = at[claims.is_leading(at, HIGH) & (claims.plan.ratio[at, 1] < -SPILLING)]
            # One that has seemed needless ever since it came may only show an underrated swing.
            at = at[needs.prior.calm_s[at] > needs.idle_spill_s[at] + 2 * LAPSE_S]
            # A spill that has come back after a reset was needed after all, so its swing may be twice what it seems.
            swings = 1 + (claims.plan.marks[at, RESET + HIGH] != NEVER)
            by_spill_pu = needs.voltage.spilled_pu(at, needs.helped(at, HIGH))
            without_pu = needs.voltage.strain_pu[at, HIGH] + swings * by_spill_pu
            _keep_what_is_harmless(claims, claims.reset(at[without_pu < PRESSED_PU], HIGH))


def _cut_back(claims: Claims, at: Array) -> None:
    """After a shock, to what still seems needed. If that leaves much room, the swing is overrated."""
    needs = claims.needs
    at = at[(needs.sensed.since_shock_s[at] < _UNFAIR_S) & (needs.response_s[at] < QUICK_S)]
    at = at[needs.terms.judges_spill[at] & needs.has_room(at)]
    reset_s = (claims.timetable.tick[at] - claims.plan.marks[at, RESET + HIGH]) * TICK_S
    release = np.where(reset_s < needs.sensed.since_shock_s[at], _OVERRATED, 1)
    pushes = needs.pushes(at, HIGH, needs.helped(at, HIGH), 1, release)
    due = np.isin(at, claims.reset(at[pushes[:, GUARD] - 1 < _CUT_TO * (-needs.prior.lasting[at] - 1)], HIGH))
    claims.make_now(at[due], HIGH, pushes[due])


def _renewal_s(claims: Claims, at: Array) -> Array:
    """The longest that a renewal may take to come."""
    return np.ceil(claims.timetable.crossing_s[at] + _RENEWAL_TICKS * TICK_S)


def _keep_what_is_harmless(claims: Claims, at: Array) -> None:
    claims.make_now(at, HIGH, np.tile([1 + FREE_SPILL, 0], (len(at), 1)))
