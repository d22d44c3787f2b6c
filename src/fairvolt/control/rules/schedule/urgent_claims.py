"""Claims on the present. They leave the group unfair while they cross it, but voltage comes first."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.schedule import bounds as b
from fairvolt.control.rules.schedule.corroboration import LONELY_PU
from fairvolt.control.rules.schedule.needs import TIGHT_PU, Needs
from fairvolt.control.rules.schedule.tuning import Tuning
from fairvolt.units import TICKS_PER_S, Array

_DROOP_TELLS_TICKS = 50  # droop that lasts this long shows that the group's ratio is too little
_ANSWERED_TICKS = 12
_MOST_MULTIPLE = 3
_FAR_OUT_PU = 0.02
_LATE_TICKS = 50
_RECLAIM_TICKS = 3
_SPELL_ENDS_TICKS = 25
_LONGEST_TICKS = 1000
_SLACK_RATIO = 0.3


class UrgentClaims(RowState):
    def __init__(self, lanes: Lanes, tuning: Tuning, crossing_s: Array) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._patience_ticks = (
            tuning.patience_s - 1.5 * settings["lag_s"] - np.minimum(crossing_s / 6, 3)
        ) * TICKS_PER_S
        self._droop_works_ticks = (1.2 + 0.5 * settings["lag_s"]) * TICKS_PER_S
        self._droop_share = np.where(settings["regulated"], tuning.regulated_droop_share, tuning.droop_share)
        self._spell_ticks = np.zeros((count, 2), np.int32, order="F")  # since this spell near the limit began
        self._droop_ticks = np.zeros((count, 2), np.int32, order="F")  # of those, with its own droop at work
        self._out_ticks = np.zeros((count, 2), np.int32, order="F")  # and with the bus out of band
        self._relieved_ticks = np.zeros((count, 2), np.int32, order="F")
        self._reclaim_ticks = np.zeros((count, 2), np.int32, order="F")
        self.patient = np.zeros(count, bool)  # it has drifted out, and waits for the plan to bring it back fairly

    def reclaim(self, at: Array, side: int) -> None:
        """These lanes' bounds may be gone, so they say at once what they need."""
        self._reclaim_ticks[at, side] = _RECLAIM_TICKS

    def is_reclaiming(self) -> Array:
        return (self._reclaim_ticks[:, LOW] | self._reclaim_ticks[:, HIGH]) > 0

    def step(self, needs: Needs) -> None:
        self.patient[:] = needs.aims.lonely[:] = False
        for side in (LOW, HIGH):
            pressed = (needs.droop.reading.strain_pu[:, side] > PRESSED_PU) | (
                DIRECTION[side] * needs.droop.push > 0.03
            )
            at = np.flatnonzero(pressed | (self._spell_ticks[:, side] > 0) | (self._reclaim_ticks[:, side] > 0))
            if len(at):
                self._watch(needs, at, side, pressed[at])
            if needs.tuning.resets and len(at := np.flatnonzero(needs.aims.leading[:, side] & needs.able)):
                self._let_go(needs, at, side)

    def _watch(self, needs: Needs, at: Array, side: int, pressed: Array) -> None:
        relieved_ticks = self._relieved_ticks[at, side] = (self._relieved_ticks[at, side] + 1) * ~pressed
        spell_ticks = np.minimum(self._spell_ticks[at, side] + 1, _LONGEST_TICKS)
        self._spell_ticks[at, side] = spell_ticks * (relieved_ticks < _SPELL_ENDS_TICKS)
        drooping = DIRECTION[side] * needs.droop.push[at] > 0
        going_on = (self._spell_ticks[at, side] > 0) & needs.able[at] & needs.trusted(at, side)
        self._droop_ticks[at, side] = (self._droop_ticks[at, side] + drooping) * going_on
        out = needs.droop.reading.strain_pu[at, side] > BAND_PU
        self._out_ticks[at, side] = (self._out_ticks[at, side] + out) * going_on
        reclaiming = self._reclaim_ticks[at, side] > 0
        self._reclaim_ticks[at, side] -= reclaiming
        # After a shock the promises allow time to become fair again. Without one, a short spell is the lesser harm.
        patient = (spell_ticks < self._patience_ticks[at]) & needs.trend.is_placid(needs.droop.reading, at)
        patient &= needs.able[at] & ~reclaiming
        self.patient[at[patient]] = True
        at = at[((pressed & ~patient) | reclaiming) & needs.able[at]]
        at = at[needs.credible(at, side)]
        if needs.tuning.corroborate:
            at = at[~self._can_cure_itself(needs, at, side)]
        if len(at):
            self._claim(needs, at, side)

    def _can_cure_itself(self, needs: Needs, at: Array, side: int) -> Array:
        """A strain that no neighbor shares may be a bad sensor, so its own droop and the plan get a try first."""
        reading, early = needs.droop.reading, self._spell_ticks[at, side] < self._patience_ticks[at]
        lonely = (needs.corroboration.lead_pu(reading, at, side) > LONELY_PU) & (self._reclaim_ticks[at, side] == 0)
        needs.aims.doubted[at[lonely & early]] = True
        needs.aims.lonely[at[lonely & (self._spell_ticks[at, side] > _ANSWERED_TICKS)]] = True
        return lonely & (early | (reading.strain_pu[at, side] < PRESSED_PU))

    def _claim(self, needs: Needs, at: Array, side: int) -> None:
        bounds, aims, trusted = needs.bounds, needs.aims, needs.trusted(at, side)
        if needs.tuning.resets:
            # After a shock, a plan that pushes the other way was made for weather that has passed.
            stale = at[(needs.opposed(at, side) < 0) & self._may_reset(needs, at, 1 - side)]
            stale = stale[needs.trend.is_relieved(needs.droop.reading, 1 - side, stale)]
            stale = stale[(needs.droop.reading.strain_pu[stale, side] > PRESSED_PU) & needs.trusted(stale, side)]
            bounds.reset(stale, 1 - side, needs.tick[stale])
        contested = needs.contested(at, side)
        base, extra_pu = self._escalated(needs, at, side)
        soft = np.minimum(needs.push(at, side, aims.soft_pu[at] - extra_pu, 0, base), 1)
        deep_pu = TIGHT_PU - needs.droop.deeper_pu[at] * (needs.droop.push[at] != 0)
        hard = needs.push(
            at, side, np.minimum(np.where(contested, TIGHT_PU, aims.hard_pu[at]), deep_pu) - extra_pu, 0, base
        )
        # A zone that is short of capacity must not be talked down by a forecast from the other side.
        short = (hard >= 2) & (self._out_ticks[at, side] > _LATE_TICKS)
        dire = trusted & (contested | short) & (needs.droop.reading.strain_pu[at, side] > TIGHT_PU)
        far = needs.horizon.far_knot(at)[:, None]
        for row, need, told, most in (
            (b.SOFT, soft, soft > 0, 1),
            (b.HARD, hard, trusted & (hard > 1), 2),
            (b.DIRE, hard, dire, 2),
        ):
            # Each raise is a flood, so it is made only when it matters, and then with something to spare.
            matters = told & (
                (b.level(need)[:, None] > bounds.levels[at, row + side]) & (far >= b.KNOT + (row == b.DIRE))
            ).any(axis=1)
            spare = needs.tuning.urgent_extra * np.where(contested, 0.2, abs(need) + 0.2)
            span = far + (row != b.DIRE) >= b.KNOT
            raised = at[bounds.claim(at, row + side, (b.level(clip(need + spare, -2, most)) * matters)[:, None] * span)]
            aims.leading[raised, side] = True
            aims.bid[raised, side] = np.maximum(aims.bid[raised, side], bounds.levels[raised, row + side, 1])

    def _escalated(self, needs: Needs, at: Array, side: int) -> tuple[Array, Array]:
        """The push that the zone is taken to be making, and how much further inside the limit to aim."""
        strain_pu, droop_ticks = needs.droop.reading.strain_pu[at, side], self._droop_ticks[at, side]
        # After a reset the zone has not yet let go, although this lane's own ratio has.
        base = np.where(strain_pu < TIGHT_PU, DIRECTION[side] * needs.trend.settled[at], needs.bases(at, side)[0])
        # A bus that stays out although droop has had time shows that the swing is overrated: ask for a multiple,
        # and for all that its own droop does if it is far out or the deadline is near.
        overdue = clip((droop_ticks - self._droop_works_ticks[at]) / TICKS_PER_S, 0, _MOST_MULTIPLE)
        in_conflict = needs.bounds.levels[at, b.DIRE + 1 - side, 1] > 0
        extra_pu = overdue * np.maximum(strain_pu - BAND_PU, 0) / (1 + in_conflict)
        share = self._droop_share[at] * np.minimum(droop_ticks / _DROOP_TELLS_TICKS, 1)
        share = np.maximum(share, np.minimum(extra_pu / _FAR_OUT_PU, overdue / _MOST_MULTIPLE))
        share = np.maximum(share, clip(self._out_ticks[at, side] / _LATE_TICKS * 2 - 2, 0, 1) * (strain_pu > BAND_PU))
        return base + share * np.maximum(DIRECTION[side] * needs.droop.push[at], 0), extra_pu

    def _may_reset(self, needs: Needs, at: Array, side: int) -> Array:
        """Not while the last reset is still spreading: its effects look like a shock too."""
        reset_tick = needs.bounds.reset_tick[at]
        since_s = np.where(reset_tick == b.NEVER, np.inf, (needs.tick[at, None] - reset_tick) / TICKS_PER_S)
        crossing_s = needs.horizon.crossing_s[at]
        return (since_s[:, side] > crossing_s + 4) & (since_s[:, 1 - side] > np.minimum(crossing_s + 4, 8))

    def _let_go(self, needs: Needs, at: Array, side: int) -> None:
        """A shock has relieved the bus that set the bound, so the zone need not wind down slowly."""
        at = at[needs.trend.is_shocked(1 - side, at) & (needs.trend.calm_ticks[at] > 2 * TICKS_PER_S)]
        if len(at) and len(at := at[needs.trend.is_relieved(needs.droop.reading, side, at)]):
            needs.aims.doubted[at] |= ~needs.trusted(at, 1 - side)
            held = DIRECTION[side] * needs.bounds.plan[at, 0]
            slack = np.maximum(needs.push(at, side, needs.aims.soft_pu[at], 0, held), 0) < held - _SLACK_RATIO
            at = at[slack & self._may_reset(needs, at, side) & needs.trusted(at, 1 - side)]
            needs.bounds.reset(at, side, needs.tick[at])
            needs.aims.leading[at, side] = False
            self.reclaim(at, side)
