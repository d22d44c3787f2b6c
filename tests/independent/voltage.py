"""Promise 2. No verdict of uncorroborated is given here, so such a tick counts as broken."""

from itertools import pairwise

import numpy as np

from .fairness import EXCUSE_TICKS, GRACE_TICKS, being_changed, excuse_ticks, last_shock_by_zone, shocks
from .ratio import TOLERANCE
from .recording import SILENCE_TICKS, before, last_true, ticks_since
from .whatif import WhatIf
from .world import TICK_S

DEADLINE_TICKS, STAY_TICKS, COME_BACK_TICKS = 100, 20, 200
MINUTE_TICKS = 600
PROGRAM_EVERY_TICKS = 50
EASIEST_BUSES = 3
NEAR_EDGE_PU = 0.005
IN_TIME = "back in band within 10 s, where capacity suffices"
AT_LIMIT = "short of capacity, with every device at its limit"
BEST = "in conflict, as near the band as any dispatch"
NO_OTHER = "a hopeless bus excuses no other"
SOMEBODY = "somebody in the zone of a late bus is running"
NO_RESERVE = "held upstream, with no reserve spent on it"


def judge_voltage(s, ratios, eras, history, verdicts):
    verdicts.cases["voltage", "bus-ticks that needed control"] += int(np.count_nonzero(s.outside(s.uncontrolled_pu)))
    side, customer_pu = s.outside(s.bus_pu), s.bus_pu[:, s.world.customer]
    verdicts.note_most("v_max_pu", float(customer_pu.max()))
    verdicts.note_most("v_under_1_pu", float(1 - customer_pu.min()))
    verdicts.sums["out_of_band_bus_s"] += np.count_nonzero(s.outside(s.bus_pu, -s.wires.edge_pu)) * TICK_S
    verdicts.cases["voltage", IN_TIME] += int(np.count_nonzero(side))
    buses = np.flatnonzero(side.any(axis=0))
    out = side[:, buses] != 0
    begins = out & (before(ticks_since(out, never=-1000), 1000) >= STAY_TICKS)
    lasted = np.where(out, np.arange(1, len(out) + 1)[:, None] - last_true(begins), 0)
    verdicts.note_most("recovery_s", round(lasted.max(initial=0) * TICK_S, 1))
    late = np.zeros(side.shape, np.int8)
    late[:, buses] = side[:, buses] * ((lasted > DEADLINE_TICKS) | out_too_often(s, buses, out))
    if not late.any():
        return
    bound = had_their_time(s, eras, history)
    for era in (era for era in eras if late[era.start : era.end].any()):
        orphaned = late[era.start : era.end].any(axis=0) & (era.nearest_member(s.world) < 0)
        words = f"{s.world.buses.index[orphaned.argmax()]} after {s.tick[era.start] / 10} s"
        verdicts.expect("voltage", SOMEBODY, not orphaned.any(), words)
        for members in era.groups():
            LateGroup(s, ratios, era, members).judge(side, late, bound, verdicts)


def out_too_often(s, buses, out):
    """Short spells add up: over 10 s of a minute that begins 30 s or more after the last shock."""
    so_far, rows = np.pad(out.cumsum(axis=0, dtype=np.int32), ((1, 0), (0, 0))), np.arange(len(out))[:, None]
    if so_far[-1].max(initial=0) <= DEADLINE_TICKS:
        return False
    last_shock = last_shock_by_zone(s.world, s.unprovoked_pu, never=-GRACE_TICKS).T[:, s.world.bus_zone[buses]]
    first = np.clip(last_shock + GRACE_TICKS, np.maximum(rows + 1 - MINUTE_TICKS, 0), rows + 1)
    return out & (so_far[1:] - np.take_along_axis(so_far, first, axis=0) > DEADLINE_TICKS)


def had_their_time(s, eras, history):
    """A device that returns or is changed has its excuse. One that joins a larger group has the 10 s."""
    fresh = ~(s.running & s.enrolled) | (s.epoch != before(s.epoch)) | being_changed(s, history)
    fresh |= s.command_age_ticks > SILENCE_TICKS
    if s.world.has_radio:  # promise 5 binds a silent device
        fresh |= (s.silent_ticks >= SILENCE_TICKS) & (s.outside(s.bus_pu)[:, s.world.bus_of] == 0)
    joins = np.zeros_like(fresh)
    for earlier, era in pairwise(eras):
        for members in era.groups():
            old = earlier.label[members]
            stays = 2 * np.bincount(old + 1)[old + 1] > len(members)
            joins[era.start, members] = (old >= 0) & ~stays
    return (ticks_since(fresh, never=-(10**6)) > excuse_ticks(s)) & (
        ticks_since(joins, never=-(10**6)) > DEADLINE_TICKS
    )


class LateGroup(WhatIf):
    """Gives each late tick of a group its verdict, until one is wrong."""

    def judge(self, side, late, bound, verdicts):
        self.side, self.bound, self._best, self._reserve_since = side, bound, {}, None
        self._asked_of_each = set()
        rows = self.era.start + np.flatnonzero(late[self.era.start : self.era.end, self.buses].any(axis=1))
        stride = self.s.wires.stride_ticks
        for done, row in enumerate(rows[::stride]):
            needy = late[row] * self.buses
            needy[list(self.with_new_deadline(row, needy))] = 0
            if not needy.any():
                verdicts.excused["thrown across the band"] += stride
                continue
            verdict, rule, right = self.verdict(row, needy)
            verdicts.cases["voltage", rule] += 1
            if not right:
                verdicts.breach("voltage", rule, len(rows) - done * stride, self._describe(row, needy, rule))
                return
            verdicts.excused[verdict] += stride

    def with_new_deadline(self, row, needy):
        """Under 10 s ago a shock threw them across the band, from a side on which the group did all that it could."""
        opposite = (self.side[max(row - DEADLINE_TICKS, 1) : row] == -needy) & (needy != 0)
        for bus in np.flatnonzero(opposite.any(axis=0)):
            left = row - 1 - opposite[::-1, bus].argmax()
            thrown = left + np.argmax(self.side[left:, bus] == needy[bus])
            shocked = shocks(self.s.unprovoked_pu[: thrown + 1, [bus]])[-STAY_TICKS:].any()
            if shocked and self._did_all_it_could(bus, left, needy[bus]):
                yield bus

    def _did_all_it_could(self, bus, left, sign):
        """Its outputs were at their limit in the end, or it had been on its way there from 3 s into the spell."""
        began = last_true(ticks_since(self.side[: left + 1, bus] != 0, never=-1000) >= STAY_TICKS)[-1] + 1
        prompt = np.logical_and.reduce(
            [self._at_limit(row, sign) for row in range(min(began + EXCUSE_TICKS, left), left + 1)]
        )
        return (prompt | (sign * self.ratios.actual[int(sign > 0)][left] >= 2 - TOLERANCE))[self.members].all()

    def verdict(self, row, needy):
        held = self.held(row) & (needy != 0)
        if not (needy * ~held).any():
            return "held upstream", NO_RESERVE, not self.spends_reserve_in_vain(row)
        needy[held] = 0
        sides = np.unique(needy[needy != 0]).tolist()
        short = len(sides) == 1 and self.is_short(row, -sides[0], needy != 0)
        if short and self.are_at_limit(row, -sides[0]).all():
            return "short of capacity", AT_LIMIT, True
        if self.in_conflict(row):
            if not (self.come_back(row, needy != 0) or self.best_possible(row)):
                return "conflict", BEST, False
            return "conflict", NO_OTHER, not self.leaves_one_out(row, needy)
        return "broken promise", AT_LIMIT if short else IN_TIME, False

    def is_short(self, row, sign, needy):
        """Whether a late bus stays out with the group at its limit, but for those that still have time."""
        s, moved, (kw, kvar) = self.s, self.inside & self.bound[row], self.ratios.at_limit(row, sign)
        kw, kvar = np.where(moved, kw, s.p_kw[row]), np.where(moved, kvar, s.q_kvar[row])
        return (s.outside(s.wires.voltages([row], kw[None], kvar[None])[0])[needy] == -sign).any()

    def are_at_limit(self, row, sign):
        return self._at_limit(row, sign) | ~(self.inside & self.bound[row])

    def _at_limit(self, row, sign):
        s = self.s
        reach = sign * (self.ratios.high if sign > 0 else self.ratios.low)[row]
        moves = (sign * (command[row] - command[row - 1]) for command in (s.cmd_kw, s.cmd_kvar))
        held_by_ramp = np.maximum(*moves) >= s.step_kw - s.rounding_kw
        kw, kvar = self.ratios.at_limit(row, sign)
        kw = np.where(s.solar, s.sun_kw[row] * min(sign, 0), kw)  # as a command
        commanded = (sign * s.cmd_kvar[row] >= sign * kvar - s.rounding_kw) & (
            sign * s.cmd_kw[row] >= (1 - TOLERANCE) * sign * kw - s.rounding_kw
        )
        return (reach >= 2 - TOLERANCE) | held_by_ramp | commanded

    def _describe(self, row, needy, rule):
        s, ratio = self.s, self.ratios.point[row]
        worst = np.argmax(abs(s.bus_pu[row] - 1) * (needy != 0))
        where = f"{s.world.buses.index[worst]} at {s.tick[row] / 10} s, {s.bus_pu[row, worst]:.4f} pu"
        if rule != AT_LIMIT:
            return f"{where}, its group at {np.median(ratio[self.members]):.3f}"
        device = self.are_at_limit(row, -int(needy[worst])).argmin()
        return f"{where}, {s.world.devices.index[device]} at {ratio[device]:.3f}"

    def come_back(self, row, needy):
        """Within 20 s, or later while the conflict still stands."""
        back = np.flatnonzero(ticks_since(self.side[row:, needy].any(axis=1)) >= STAY_TICKS) - STAY_TICKS
        return len(back) > 0 and (back[0] <= COME_BACK_TICKS or self.in_conflict(row + back[0]))

    def leaves_one_out(self, row, needy):
        """Whether one of the late buses nearest to the band could come back at no other's cost, and does not.
        It is then left alone in `needy`."""
        if row // PROGRAM_EVERY_TICKS in self._asked_of_each:
            return False
        self._asked_of_each.add(row // PROGRAM_EVERY_TICKS)
        for side in -1, 1:
            buses = np.flatnonzero(needy == side)
            for bus in buses[np.argsort(abs(self.s.bus_pu[row, buses] - 1))[:EASIEST_BUSES]]:
                if not self.come_back(row, [bus]) and self.could_come_back(row, bus):
                    needy[np.arange(len(needy)) != bus] = 0
                    return True
        return False

    def best_possible(self, row):
        if row // PROGRAM_EVERY_TICKS not in self._best:
            self._best[row // PROGRAM_EVERY_TICKS] = self.is_best_possible(row)
        return self._best[row // PROGRAM_EVERY_TICKS]

    def spends_reserve_in_vain(self, row):
        """For over 10 s, although with headroom alone no bus but the held ones would be near that edge of the band."""
        low, high = self.ratios.low[row, self.members].max(), self.ratios.high[row, self.members].min()
        spends = sign = int(low > 1 + TOLERANCE) - int(high < -1 - TOLERANCE)
        if sign:
            others = self.buses & ~self.held(row, surely=True)
            spends = not (self.s.outside(self.at_ratio(row, sign), -NEAR_EDGE_PU)[others] == -sign).any()
        self._reserve_since = (self._reserve_since or row) if spends else None
        return spends and row - self._reserve_since > DEADLINE_TICKS
