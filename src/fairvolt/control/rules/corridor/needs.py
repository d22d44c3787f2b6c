"""Turns a lane's voltage into the push that it needs from its zone, and puts that into the plan."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, Reading
from fairvolt.control.rules.corridor.aims import Aims
from fairvolt.control.rules.corridor.forecast import Forecast
from fairvolt.control.rules.corridor.neighbors import Neighbors
from fairvolt.control.rules.corridor.plan import GUARD, KNOT, LIMIT, RESET, VALUE, Plan, level
from fairvolt.control.rules.corridor.timetable import Timetable
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.control.selection import Selection
from fairvolt.units import RATIO_LIMIT, TICK_S, Array


@dataclass(frozen=True)
class Needs:
    tuning: Tuning
    aims: Aims
    reading: Reading
    neighbors: Neighbors
    forecast: Forecast
    timetable: Timetable
    plan: Plan

    def pushes(
        self, at: Array, side: int, base: Array, ahead_s: Array | float, gain: Array | float, release: Array | float
    ) -> Array:
        """(lanes, rank): what its bus will need in `ahead_s`, if the zone's push is `base` now.

        A shortfall counts `gain` times, and slack `release` times.
        """
        tuning, aims, reading, direction = self.tuning, self.aims, self.reading, DIRECTION[side]
        base_pu, step_pu = direction * reading.swing.voltage_pu(direction * base, at), reading.meter.step_pu[at]
        unusual_pu, dismissed_pu = self.neighbors.doubt_pu(reading, at, side)
        # Taps and the other phases move a regulated feeder more than its weather does, so there no trend is believed.
        # A narrow zone with members may believe one: its taps can reach their end, and it has little time to ring.
        believed = ~aims.regulated[at] | (
            aims.tapped[at] & (self.timetable.crossing_s[at] < tuning.tapped_trend_crossing_s)
        )
        drift_pu = np.minimum(self.forecast.trend_pu_s[at, side] * ahead_s, tuning.most_forecast_pu) * believed
        coming_pu = reading.strain_pu[at, side] + step_pu / 2 + drift_pu
        # The guard is for a drift that has yet to show, so one that has shown takes the place of some of it.
        unseen_pu = tuning.guard_pu_per_s * (self.timetable.crossing_s[at] + aims.response_s[at])
        aim_pu = aims.strain_pu(
            at, side, tuning.guard_pu + np.maximum(unseen_pu - tuning.drift_guard_share * drift_pu, 0)
        )
        borne_out_pu, edge_pu = coming_pu - unusual_pu, aims.edge_pu[at]
        reserve_pu = BAND_PU - (BAND_PU - edge_pu) * (tuning.battery_edges, tuning.solar_edges)[side]
        aimed_pu = np.maximum(np.array([aim_pu, reserve_pu, edge_pu]), aim_pu)
        excess_pu = np.array([coming_pu - dismissed_pu, borne_out_pu, borne_out_pu]) - aimed_pu
        # Slack as small as the meter's doubt is kept, so that noise moves nothing, but no solar is spilled for it.
        slack_pu = np.minimum(excess_pu + (tuning.keep_pu + step_pu) * ((side == LOW) | (base <= 1)), 0)
        moved_pu = base_pu + np.maximum(excess_pu, 0) * gain + slack_pu * release
        guard, reserve, limit = direction * reading.swing.ratio(direction * moved_pu, at)
        most = np.maximum(direction * self.forecast.reached[at], 0) + aims.most_step[at, side]
        if side == HIGH:
            # No solar is spilled for a bus that the vars alone might keep in band.
            vars_pu = -reading.swing.voltage_pu(-np.ones(len(at), np.float32), at) - base_pu
            uncurtailed_pu = borne_out_pu - vars_pu * np.where(vars_pu > 0, tuning.swing_doubt, aims.spill_credit[at])
            # What is being spilled goes by shares, like any slack, since the swing may be underrated.
            least_spill = 1 + np.maximum(tuning.free_curtailment, (base - 1) * (1 - release))
            most = np.where(uncurtailed_pu > BAND_PU, most, np.minimum(most, least_spill))
        pushes = np.array([np.minimum(guard, np.maximum(reserve, 1)), limit]).T
        pushes = np.minimum(pushes, np.minimum(aims.most(at, side), most[:, None]))
        pushes[:, GUARD] = np.maximum(pushes[:, GUARD], pushes[:, LIMIT])
        return pushes

    def claim(self, at: Array, side: int, levels: Array, first: Array | int, last: Array) -> None:
        """`levels` is (lanes, rank, knots or 1)."""
        if len(at):
            span = (np.reshape(first, (-1, 1)) <= KNOT) & (last[:, None] >= KNOT)
            self.plan.claim(at, side, (levels * span[:, None]).astype(np.uint8))
            earlier = self.plan.led_level[at, side] * self.claimed_lately(at, side)
            self.plan.led_level[at, side] = np.maximum(levels[:, GUARD].max(axis=1), earlier)
            self.plan.led_tick[at, side] = self.timetable.tick[at]

    def claim_now(self, at: Array, side: int, pushes: Array) -> None:
        """Each raise is a flood, so it is made only when it matters, and then with something to spare."""
        if not len(at):
            return
        tuning, plan = self.tuning, self.plan
        held, opposite = (
            VALUE.take(plan.levels[at, side, :, :2].min(axis=2)),
            VALUE.take(plan.levels[at, 1 - side, GUARD]),
        )
        opposed = opposite[:, 1] >= -RATIO_LIMIT
        short = (pushes[:, GUARD] > held[:, GUARD]) | (opposed & (pushes[:, LIMIT] > held[:, LIMIT]))
        short &= pushes[:, GUARD] > -opposite.max(axis=1).clip(0)
        spare = (
            tuning.urgent_extra * (abs(pushes) + tuning.urgent_extra) * ~(opposed | self.aims.regulated[at])[:, None]
        )
        pushes = np.minimum(pushes + spare, np.where((pushes > 1) & (side == LOW), RATIO_LIMIT, np.maximum(pushes, 1)))
        # Member regulators take over within seconds, so beside them a claim starts to fade at once.
        last = np.where(
            self.aims.tapped[at] & (pushes[:, GUARD] > 0),
            tuning.tapped_knots,
            np.ceil(self.timetable.reachable(at)) + 1,
        )
        self.claim(at[short], side, level(pushes[short])[..., None], 0, last[short])

    def is_leading(self, at: Array, side: int) -> Array:
        """Its own claim may be the one in force."""
        return self.claimed_lately(at, side) & (self.plan.led_level[at, side] >= self.plan.levels[at, side, GUARD, 1])

    def claimed_lately(self, at: Selection, side: int) -> Array:
        timetable = self.timetable
        since_s = (timetable.tick[at] - self.plan.led_tick[:, side][at]) * TICK_S
        return since_s < timetable.crossing_s[at] + 3 * timetable.period_s[at]

    def since_reset_s(self, at: Array, side: int) -> Array:
        return (self.timetable.tick[at] - self.plan.marks[at, RESET + side]) * TICK_S
