"""What a lane asks of its zone, and for when."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.inverter_model import response_s
from fairvolt.control.reading import BAND_PU, DIRECTION, HIGH, LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.droop import Droop
from fairvolt.control.rules.corridor.forecast import Forecast
from fairvolt.control.rules.corridor.neighbors import Neighbors
from fairvolt.control.rules.corridor.plan import CHARGE, GUARD, KNOT, LIMIT, NEVER, RECRUIT, RESET, VALUE, Plan, level
from fairvolt.control.rules.corridor.timetable import Timetable
from fairvolt.control.rules.corridor.tuning import Tuning
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_SPELL_ENDS_S = 2.0  # as the promises define a spell


@dataclass(frozen=True)
class Parts:
    """What claims are made from."""

    reading: Reading
    neighbors: Neighbors
    forecast: Forecast
    timetable: Timetable
    plan: Plan
    droop: Droop


class Claims(RowState):
    def __init__(self, lanes: Lanes, tuning: Tuning, parts: Parts) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._tuning, self._parts = tuning, parts
        self._response_s = response_s(settings)
        swing_pu, lasting_pu = settings["swing_pu"][:, [2, 1]], settings["lasting_swing_pu"][:, [2, 1]]
        # Where the zone hardly moves its voltage a lane asks by small steps, which the others have time to refuse.
        self._caution = np.minimum(swing_pu / (tuning.weakest_swing_share * settings["zone_swing_pu"][:, None]), 1)
        self._most_guard_pu = np.minimum(
            tuning.guard_per_swing * swing_pu,
            np.where(settings["regulated"], tuning.regulated_guard_pu, np.inf)[:, None],
        )
        # A regulator gives back whatever takes it out of its own band, so asking for more would only wind both up.
        held = (settings["regulator_band_pu"][:, None] > 0) & (lasting_pu < tuning.held_share * swing_pu)
        self._most = np.where(
            held, np.minimum(tuning.held_push * settings["regulator_band_pu"][:, None] / swing_pu, 1), RATIO_LIMIT
        )
        fixed = settings["regulated"] & (settings["lasting_swing_pu"][:, 0] < tuning.held_upstream_pu)
        self._most[:, HIGH] = np.minimum(self._most[:, HIGH], np.where(fixed, 1, RATIO_LIMIT))
        self.leading = np.zeros((count, 2), bool, order="F")
        self.doubted = np.zeros(count, bool)
        self.patient = np.zeros(count, bool)  # it has drifted out, and waits for the plan to bring it back fairly
        self._spell_s, self._relieved_s, self._droop_s = (np.zeros((count, 2), np.float32, order="F") for _ in range(3))
        self._known_reset = np.full((count, 2), NEVER, order="F")

    def _needs(self, at: Array, side: int, ahead_s: Array | float, extra: Array | float = 0) -> tuple[Array, Array]:
        """(lanes, rank): the pushes that its bus will need, and the same with only part of any slack given up.

        `extra` is what droop is taken to add to the zone's push.
        """
        tuning, parts, direction = self._tuning, self._parts, DIRECTION[side]
        swing, step_pu = parts.reading.swing, parts.reading.meter.step_pu[at]
        base_pu = direction * swing.voltage_pu(parts.forecast.reached[at] + direction * extra, at)
        unusual_pu, dismissed_pu = parts.neighbors.doubt_pu(parts.reading, at, side)
        drift_pu = np.minimum(
            tuning.trend_share * parts.forecast.trend_pu_s[at, side] * ahead_s, tuning.most_forecast_pu
        )
        coming_pu = parts.reading.strain_pu[at, side] + step_pu / 2 + drift_pu
        guard_pu = tuning.guard_pu + tuning.guard_pu_per_s * (parts.timetable.crossing_s[at] + self._response_s[at])
        guard_pu = np.maximum(guard_pu - tuning.drift_guard_share * drift_pu, tuning.least_guard_pu)
        aim_pu = BAND_PU - np.minimum(guard_pu, self._most_guard_pu[at, side])
        self.doubted[at] |= (unusual_pu > 0) & (coming_pu > aim_pu)
        borne_out_pu = coming_pu - unusual_pu
        excess_pu = np.stack(
            [
                coming_pu - dismissed_pu - aim_pu,
                borne_out_pu - np.maximum(aim_pu, tuning.reserve_pu),
                borne_out_pu - np.maximum(aim_pu, tuning.limit_pu),
            ]
        )
        short_pu, slack_pu = np.maximum(excess_pu, 0) * self._caution[at, side], np.minimum(excess_pu, 0)
        # Letting go takes only part of the slack, so that a wrong swing cannot make the zone ring.
        eased_pu = tuning.release_share * np.minimum(slack_pu + tuning.keep_pu + step_pu, 0)
        moved_pu = base_pu + short_pu + np.stack([slack_pu, eased_pu], axis=1).swapaxes(0, 1)
        guard, reserve, limit = direction * swing.ratio(direction * moved_pu, at).swapaxes(0, 1)
        most = self._most[at, side]
        if side == HIGH:
            # No solar is spilled for a bus that would be in band without that.
            uncurtailed_pu = borne_out_pu + base_pu + swing.voltage_pu(-np.ones(len(at), np.float32), at)
            most = np.minimum(most, np.where(uncurtailed_pu > tuning.pressed_pu, 2, 1 + tuning.free_curtailment))
        guard = np.maximum(np.minimum(guard, np.maximum(reserve, 1)), limit)
        exact, eased = np.minimum(np.stack([guard, limit], axis=-1), most[:, None])
        return exact, eased

    def plan_ahead(self, at: Array, charge_drift: Array) -> None:
        """Claims for the first knot that the whole group can move toward together."""
        plan, timetable = self._parts.plan, self._parts.timetable
        self.doubted[at] = False
        reachable = timetable.reachable(at)
        far, period_s = np.ceil(reachable).astype(np.intp), timetable.period_s[at]
        ahead_s = (far - timetable.phase[at]) * period_s + self._response_s[at]
        waited_s = (reachable + 1 - far) * period_s
        for side, direction in enumerate(DIRECTION):
            exact, eased = self._needs(at, side, ahead_s)
            planned = direction * plan.ratio[at, far]
            recharge = self._recharge(at, side, charge_drift[at], far)
            exact[:, GUARD], eased[:, GUARD] = (
                np.maximum(exact[:, GUARD], recharge),
                np.maximum(eased[:, GUARD], recharge),
            )
            # A bus that can bear the other side's push stays quiet until that push comes near what it can bear.
            floor = np.where(planned < 0, planned - self._tuning.lookout_ratio, 0)
            self.leading[at, side] = False
            rows = np.flatnonzero(np.where(planned < 0, exact[:, GUARD], eased[:, GUARD]) > floor)
            self._bid(at[rows], side, exact[rows], eased[rows], far[rows], waited_s[rows])

    def _bid(self, at: Array, side: int, exact: Array, eased: Array, far: Array, waited_s: Array) -> None:
        tuning, plan = self._tuning, self._parts.plan
        held, after = (VALUE.take(plan.levels[at, side, :, knot]) for knot in (far, far + 1))
        binds = np.c_[np.ones(len(at), bool), plan.levels[at, 1 - side, GUARD, far] > 0]
        short = (binds & (exact > held + 1e-4)).any(axis=1)
        # A raise has a little to spare, so that near ties cause no second flood.
        spare = np.minimum(tuning.spare_ratio, tuning.keep_pu / self._parts.reading.swing.inject[at])[:, None]
        needs = np.where(short[:, None], np.minimum(eased + spare, np.maximum(eased, 1)), np.minimum(eased, held))
        needs[:, GUARD] = needs.max(axis=1)
        # Whoever needs most renews first, so that the others find their need met.
        gap = held[:, GUARD] - exact[:, GUARD]
        self.leading[at, side] = held[:, GUARD] - eased[:, GUARD] < 2 * tuning.spare_ratio
        renews = (binds & (needs > after + 1e-4)).any(axis=1) & (
            waited_s
            > tuning.turn_s_per_ratio * gap * tuning.turn_by_gap
            + tuning.turn_s_per_ratio * (held[:, GUARD] - needs[:, GUARD])
        )
        # It holds for a knot more than it must, so that a late renewal is harmless, and for two in steady weather.
        last = far + 1 + (~short & (needs[:, GUARD] >= held[:, GUARD]))
        span = (far[:, None] <= KNOT) & (last[:, None] >= KNOT) & (short | renews)[:, None]
        plan.claim(at, side, level(needs)[..., None] * span[:, None])

    def _recharge(self, at: Array, side: int, charge_drift: Array, far: Array) -> Array:
        """The battery furthest from its target asks for a gentle push, while the opposite ones are nearer theirs."""
        tuning, plan, timetable = self._tuning, self._parts.plan, self._parts.timetable
        wanted = np.full(len(at), -np.inf, np.float32)
        drift = DIRECTION[side] * charge_drift
        rows = np.flatnonzero(drift > tuning.recharge_deadband)
        lanes, drift, fade = at[rows], drift[rows], tuning.charge_fade_per_s
        news = drift > timetable.left(plan, lanes, CHARGE + side, fade)
        timetable.raise_to(plan, lanes[news], CHARGE + side, fade, drift[news] + tuning.recharge_deadband / 4)
        lead = drift - timetable.left(plan, lanes, CHARGE + 1 - side, fade) - tuning.recharge_deadband
        push = np.minimum(tuning.recharge_gain * lead, tuning.most_recharge)
        push = np.minimum(push, DIRECTION[side] * self._parts.forecast.reached[lanes] + tuning.lookout_ratio / 2)
        free = (push > 2 * tuning.spare_ratio) & (plan.levels[lanes, 1 - side, GUARD, far[rows]] == 0)
        wanted[rows[free]] = push[free]
        return wanted

    def watch(self, able: Array, shock: Array) -> None:
        """Claims on the present. They leave the group unfair while they cross it, but voltage comes first."""
        parts, tuning = self._parts, self._tuning
        self.patient[:] = False
        for side in (LOW, HIGH):
            self._reset(np.flatnonzero(shock[:, side] & able), side)
        for side, direction in enumerate(DIRECTION):
            pressed = parts.reading.strain_pu[:, side] > tuning.pressed_pu
            busy = pressed | (direction * parts.droop.push > 0)
            if len(at := np.flatnonzero(busy | (self._spell_s[:, side] > 0))):
                self._watch(at, side, busy[at], able[at])
            reset = parts.plan.marks[:, RESET + side]
            at = np.flatnonzero((reset > self._known_reset[:, side]) & able)
            self._known_reset[:, side] = reset
            if len(at):
                self._claim_now(at, side, np.mean(self._needs(at, side, 0), axis=0), np.inf)

    def _watch(self, at: Array, side: int, busy: Array, able: Array) -> None:
        tuning, parts, direction = self._tuning, self._parts, DIRECTION[side]
        strain_pu, crossing_s = parts.reading.strain_pu[at, side], parts.timetable.crossing_s[at]
        relieved_s = self._relieved_s[at, side] = (self._relieved_s[at, side] + TICK_S) * ~busy
        going_on = relieved_s < _SPELL_ENDS_S
        spell_s = self._spell_s[at, side] = (self._spell_s[at, side] + TICK_S) * going_on
        push = np.maximum(direction * parts.droop.push[at], 0)
        droop_s = self._droop_s[at, side] = (self._droop_s[at, side] + TICK_S * (push > 0)) * going_on
        # After a shock the promises allow time to become fair again. Without one, a short spell is the lesser harm.
        response_s = self._response_s[at] + parts.reading.meter.poll_s[at] / 2
        patient = (
            (spell_s < tuning.patience_s - 1.5 * response_s) & (strain_pu < tuning.far_out_pu) & able & (push == 0)
        )
        patient &= parts.forecast.since_shock_s[at] > np.maximum(tuning.settle_s - crossing_s, tuning.settle_s / 3)
        self.patient[at[patient]] = True
        # Droop that lasts shows that the swing is overrated, and more of the zone is taken to be drooping too.
        extra = push * tuning.droop_share * clip((droop_s - 2 * response_s) / tuning.droop_tells_s, 0, 1)
        step = np.where(patient, tuning.fair_step * (parts.forecast.calm_s[at] > crossing_s), np.inf)
        rows = np.flatnonzero(busy & able & (step > 0))
        at, strain_pu = at[rows], strain_pu[rows]
        self._claim_now(at, side, self._needs(at, side, 0, extra[rows] * self._caution[at, side])[0], step[rows])
        # A bus that the other side's bound leaves out of band gets help from those whose voltage is nearest its own.
        opposed = parts.plan.levels[at, 1 - side, LIMIT, 0] > 0
        stuck = opposed & (strain_pu > BAND_PU) & (droop_s[rows] > tuning.recruit_after_s + response_s[rows])
        at = at[stuck & (parts.neighbors.doubt_pu(parts.reading, at, side)[0] == 0) & (self._most[at, side] > 1)]
        at = at[parts.timetable.tick[at] % 10 == 0]
        recruit_pu = (
            parts.timetable.left(parts.plan, at, RECRUIT + side, tuning.recruit_fade_pu_s) + tuning.recruit_pu_s
        )
        parts.timetable.raise_to(
            parts.plan, at, RECRUIT + side, tuning.recruit_fade_pu_s, np.minimum(recruit_pu, tuning.most_recruit_pu)
        )

    def _claim_now(self, at: Array, side: int, needs: Array, step: Array | float) -> None:
        """Each raise is a flood, so it is made only when it matters, and then with something to spare."""
        tuning, plan = self._tuning, self._parts.plan
        far = np.ceil(self._parts.timetable.reachable(at))[:, None]
        planned, held = DIRECTION[side] * plan.ratio[at], VALUE.take(plan.levels[at, side, :, :2].min(axis=2))
        opposed = plan.levels[at, 1 - side, GUARD, 1] > 0
        short = (needs[:, GUARD] > held[:, GUARD]) | (opposed & (needs[:, LIMIT] > held[:, LIMIT]))
        short &= needs[:, GUARD] > np.minimum(planned[:, 0], 0)
        spare = (
            tuning.urgent_extra
            * (abs(needs) + tuning.urgent_extra)
            * ~opposed[:, None]
            * (self._most[at, side] > 1)[:, None]
        )
        needs = np.minimum(needs + spare, np.where((needs > 1) & (side == LOW), RATIO_LIMIT, np.maximum(needs, 1)))
        most = VALUE.searchsorted(planned + np.reshape(step, (-1, 1)), "right").astype(np.int16) - 1
        plan.claim(
            at,
            side,
            np.minimum(level(needs)[..., None], most[:, None]).astype(np.uint8)
            * ((far + 1 >= KNOT) & short[:, None])[:, None],
        )
        self.leading[at[short], side] = True

    def _reset(self, at: Array, side: int) -> None:
        """A shock toward `side` has left the other side's needs behind. Everyone then says anew what they need."""
        tuning, parts, other = self._tuning, self._parts, 1 - side
        at = at[parts.plan.levels[at, other, GUARD, 1] > 0]
        if not len(at):
            return
        wait_s = parts.timetable.crossing_s[at] + tuning.lapse_s
        since_s = (parts.timetable.tick[at, None] - parts.plan.marks[at, RESET : RESET + 2]) * TICK_S
        pressed = parts.reading.strain_pu[at, side] > tuning.pressed_pu
        relieved = self.leading[at, other] & (
            parts.reading.strain_pu[at, other] < BAND_PU - tuning.relief_pu - tuning.guard_pu
        )
        relieved &= parts.forecast.calm_s[at] > wait_s
        at = at[(pressed | relieved) & (since_s[:, other] > wait_s) & (since_s[:, side] > tuning.lapse_s)]
        witnessed = parts.neighbors.since_shock_s[at, side] < tuning.lapse_s
        self.doubted[at[~witnessed]] = True
        parts.plan.mark(at[witnessed], RESET + other, parts.timetable.tick[at[witnessed]])
