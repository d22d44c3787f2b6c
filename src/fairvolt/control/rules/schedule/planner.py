"""Claims for instants so far ahead that the whole group moves together."""

import numpy as np

from fairvolt.control.reading import DIRECTION, HIGH, LOW, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.schedule import bounds as b
from fairvolt.control.rules.schedule.needs import TIGHT_PU, Needs
from fairvolt.units import TICK_S, Array

_LOOKOUT_RATIO = 0.25  # a bound this near a plan that pushes the other way is worth telling
_DIRE_PU = 0.046
_BRINK_PU = 0.0494
_BRINK_STEP = 0.15  # the least raise at the brink, where the swing has evidently been overrated
_FAIR_STEP = 2 / b.LEVELS_PER_RATIO  # a group stays fair while a raise this small crosses it


def _level_below(push: Array) -> Array:
    return b.level(push - 0.8 / b.LEVELS_PER_RATIO)


class Planner(RowState):
    def __init__(self, lanes: Lanes) -> None:
        count = len(lanes.settings)
        self._lag_s = lanes.settings["lag_s"].copy()
        self._turn = np.full(count, np.inf, np.float32)  # the phase at which it makes this slot's claim
        self.raised_tick = np.zeros(count, np.int64)  # when it last saw the next few instants change

    def open_slot(self, needs: Needs, at: Array) -> None:
        """Whoever came nearest the last bound speaks first, so that the rest find their need met and stay quiet."""
        aims, levels = needs.aims, needs.bounds.levels[at, : b.REST, needs.horizon.far_knot(at)]
        won = np.maximum(np.maximum(levels[:, : b.HARD], levels[:, b.HARD : b.DIRE]), levels[:, b.DIRE :])
        aims.leading[at] = (aims.bid[at] >= won) & (won > 0)
        behind = b.VALUE[np.where(won > 0, won, b.ZERO)] - b.VALUE[aims.bid[at]]
        wait_s = np.minimum(behind[:, LOW], behind[:, HIGH]) * needs.tuning.rank_s_per_ratio
        self._turn[at] = clip(wait_s / needs.horizon.period_s[at], 0, 0.85)

    def step(self, needs: Needs, planning: Array, charge_drift: Array) -> None:
        due = np.flatnonzero((needs.phase >= self._turn) & planning)
        self._turn[due] = np.inf
        for side in (LOW, HIGH):
            if len(due):
                self._claim_ahead(needs, due, side)
            if needs.tuning.rescue and len(at := np.flatnonzero(planning & self._is_drifting_out(needs, side))):
                self._rescue(needs, at[needs.credible(at, side)], side)
        if needs.tuning.recharge and len(due):
            self._claim_charge(needs.bounds, due, charge_drift[due])

    def _claim_ahead(self, needs: Needs, at: Array, side: int) -> None:
        aims, far = needs.aims, needs.horizon.far_knot(at)
        ahead_s = (far - needs.phase[at]) * needs.horizon.period_s[at] + self._lag_s[at]
        opposed = needs.opposed(at, side)
        base = needs.bases(at, side)[0]
        soft = needs.push(at, side, aims.soft_pu[at], ahead_s, base)
        aims.bid[at, side] = b.level(np.minimum(soft, 1))
        floor = np.where(opposed < 0, opposed - _LOOKOUT_RATIO, 0)
        holding = aims.leading[at, side] | (needs.droop.reading.strain_pu[at, side] > aims.soft_pu[at])
        concerned = np.flatnonzero(
            (np.maximum(soft, (soft + base) / 2 - (opposed < 0)) > floor) | (holding & (opposed == 0))
        )
        if not len(concerned):
            return
        credible = needs.credible(at[concerned], side)
        self._turn[at[concerned[~credible]]] = 0
        concerned = concerned[credible]
        at, far, ahead_s, floor, base = (values[concerned] for values in (at, far, ahead_s, floor, base))
        contested = needs.contested(at, side)
        self._bid(needs, at, side, b.SOFT, aims.soft_pu[at], ahead_s)
        hard_pu = np.where(contested, TIGHT_PU, aims.hard_pu[at])
        hard = needs.push(at, side, hard_pu, ahead_s, base)
        binds = (hard > np.where(contested, floor, 1)) | (hard + base > 2)
        binds |= aims.leading[at, side] & (needs.bounds.levels[at, b.HARD + side, far] > b.ZERO + b.LEVELS_PER_RATIO)
        binds &= needs.trusted(at, side)
        if binds.any():
            self._bid(needs, at[binds], side, b.HARD, hard_pu[binds], ahead_s[binds])
        dire = contested & (needs.droop.reading.strain_pu[at, side] > _DIRE_PU)
        dire |= contested & aims.leading[at, side] & (needs.bounds.levels[at, b.DIRE + side, far] > 0)
        dire &= needs.trusted(at, side)
        if dire.any():
            self._bid(needs, at[dire], side, b.DIRE, hard_pu[dire], 0)

    def _bid(self, needs: Needs, at: Array, side: int, row: int, target_pu: Array, ahead_s: Array | float) -> None:
        tuning, aims, far = needs.tuning, needs.aims, needs.horizon.far_knot(at)
        most, spare = (1, tuning.spare_ratio) if row == b.SOFT else (2, 0)
        least_base, most_base = needs.bases(at, side)
        need = np.minimum(needs.push(at, side, target_pu, ahead_s, least_base), most)
        hold_pu = np.where(target_pu < TIGHT_PU, tuning.hold_pu, tuning.hold_pu / 4)
        ample = needs.push(at, side, target_pu - hold_pu, ahead_s, most_base)
        held = needs.bounds.levels[at, row + side, far]
        last = b.VALUE[held]
        # Letting go takes only part of the slack, so that a wrong swing cannot make the zone ring. A raise has a
        # little to spare, so that near ties cause no second flood.
        share = tuning.split_release_share if row == b.DIRE else tuning.release_share
        need = np.minimum(np.where(need < least_base, least_base + share * (need - least_base), need), most)
        if row != b.DIRE:
            # With no slack now it cannot let go, whatever the estimate of a zone that is still settling says.
            taut = needs.droop.reading.strain_pu[at, side] > target_pu
            need = np.where(taut, np.maximum(need, b.VALUE[needs.bounds.levels[at, row + side, 1]]), need)
        short = need > last + spare * (need < 1)
        eased = np.minimum(last, np.maximum(most_base + share * (ample - most_base) - 0.008, need))
        bid = b.level(np.where(short, np.minimum(need + spare, most), eased))
        bidding = short | aims.leading[at, side] | ((row != b.SOFT) & (bid == held))
        bidding &= (bid > b.ZERO) | (needs.opposed(at, side) < 0)
        aims.bid[at, side] = np.maximum(aims.bid[at, side], np.where(bidding, bid, b.level(need)))
        # It holds for a knot more than it must, so that a late renewal is harmless, and for two in steady weather.
        bidding &= short | (bid > needs.bounds.levels[at, row + side, far + 1])
        span = (far[:, None] <= b.KNOT) & ((far + 1 + ((bid == held) & (row != b.DIRE)))[:, None] >= b.KNOT)
        wanted = (bid * bidding)[:, None] * span
        if row != b.DIRE:
            # When the horizon has grown, the knots in between have had no claim. They must not dip.
            between = (b.KNOT > 1) & (far[:, None] > b.KNOT) & bidding[:, None]
            wanted |= between * np.minimum(bid, needs.bounds.levels[at, row + side, 1])[:, None]
            planned = DIRECTION[side] * needs.bounds.plan[at]
            lateness = self._lateness(needs, at[:, None])
            fair = planned + self._room(needs, at[:, None], lateness, far[:, None] <= b.KNOT)
            wanted = np.minimum(wanted, _level_below(fair))
        needs.bounds.claim(at, row + side, wanted)

    def _lateness(self, needs: Needs, column: Array) -> Array:
        """For each knot: how far into the slot that leads up to it the last of the group would hear of a raise."""
        crossing = needs.horizon.crossing_s[column] / needs.horizon.period_s[column]
        return clip(crossing + needs.phase[column] + 1 - b.KNOT, 1e-3, 1)

    def _room(self, needs: Needs, column: Array, lateness: Array, ahead: Array | bool = False) -> Array:
        """How far each knot may rise with the group staying fair. Raises that cross the zone together add up."""
        crossed = (needs.tick[column] - self.raised_tick[column]) * TICK_S > needs.horizon.crossing_s[column] + 0.7
        return _FAIR_STEP / lateness * (crossed | ahead | (lateness < 0.1))

    def _is_drifting_out(self, needs: Needs, side: int) -> Array:
        reading, plan = needs.droop.reading, needs.bounds.plan
        letting_go = np.maximum(DIRECTION[side] * (needs.common - plan[:, 2]), 0)
        drift_pu = needs.trend.trend_pu_s[:, side] * (needs.horizon.crossing_s + 2 * needs.horizon.period_s)
        drifting = reading.strain_pu[:, side] + drift_pu + letting_go * reading.swing.inject > _BRINK_PU
        return drifting & ((needs.trend.calm_ticks > 0) | needs.aims.lonely)

    def _rescue(self, needs: Needs, at: Array, side: int) -> None:
        """The plan would let the voltage out. Raise each knot as far as it can be with the group staying fair."""
        horizon, column = needs.horizon, at[:, None]
        period_s = horizon.period_s[column]
        ahead_s = (b.KNOT - needs.phase[column]) * period_s
        planned = DIRECTION[side] * needs.bounds.plan[at]
        forecast_s = np.maximum(ahead_s, period_s / 2) + self._lag_s[column]
        base = needs.bases(column, side)[0]
        short = needs.push(column, side, _BRINK_PU, forecast_s, base) > planned + 0.01
        at_brink = needs.droop.reading.strain_pu[column, side] > _BRINK_PU
        short |= at_brink & (planned <= planned[:, :1] + _BRINK_STEP - _FAIR_STEP)
        short &= horizon.far_knot(column) >= b.KNOT
        short[:, 0] = short[:, 1] & (planned[:, 0] <= planned[:, 1] + _FAIR_STEP)
        lateness = self._lateness(needs, column)
        # Two knots share the slot between them, so a raise of the earlier leaves no room for more at the later.
        lateness[:, 1:] = np.where(
            short[:, :-1] & (lateness[:, :-1] == 1) & (lateness[:, 1:] > 0.1), 1, lateness[:, 1:]
        )
        most = planned + self._room(needs, column, lateness)
        soft = np.minimum(needs.push(column, side, needs.aims.soft_pu[column], forecast_s, base), 1)
        hard = needs.push(column, side, needs.aims.hard_pu[column], forecast_s, base)
        least = np.where(at_brink, np.maximum(planned[:, :1] + _BRINK_STEP, planned), planned + _FAIR_STEP)
        wanted = np.minimum(np.maximum(np.maximum(soft, hard), least), most)
        trusted = needs.trusted(column, side)
        wanted = _level_below(np.minimum(wanted, 1 + trusted))
        wanted *= short & (b.VALUE[wanted] > planned)
        needs.bounds.claim(at, b.HARD + side, wanted * trusted)
        needs.bounds.claim(at, b.SOFT + side, wanted * ~trusted)

    def _claim_charge(self, bounds: b.Bounds, at: Array, drift: Array) -> None:
        # Early in the long period only, so that the claim has crossed the zone well before it is used. Those who
        # were furthest off last time speak first, so that one flood serves all.
        slot = bounds.slot[at] % b.REST_SLOTS
        last = bounds.levels[at, b.REST, np.where(drift > 0, b.REST_KNOTS, b.KNOTS) - 2]
        furthest = (last > 0) & (abs(drift) >= last * b.DRIFT_PER_LEVEL)
        told = (abs(drift) > b.REST_DEADBAND) & ((slot == 0) & furthest | (slot == 5) | (slot == 6))
        if told.any():
            wanted = np.zeros((told.sum(), b.KNOTS), np.uint8)
            wanted[:, b.REST_KNOTS - 1] = clip(drift[told] / b.DRIFT_PER_LEVEL, 0, 255)
            wanted[:, b.KNOTS - 1] = clip(-drift[told] / b.DRIFT_PER_LEVEL, 0, 255)
            bounds.claim(at[told], b.REST, wanted)
