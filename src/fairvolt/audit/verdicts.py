"""The verdict on a group whose buses are still out of band after 10 s."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.audit.allowance import Allowance
from fairvolt.audit.dispatch import CLOSE_TO_BEST_PU, BestDispatch
from fairvolt.audit.groups import DEADLINE_TICKS, Grouping
from fairvolt.audit.plant import SILENT_TICKS, Plant
from fairvolt.audit.prospects import Precision, Prospects
from fairvolt.audit.ratios import TOLERANCE
from fairvolt.audit.roster import NEVER, RequestExcuse
from fairvolt.audit.shocks import SHOCK_PU
from fairvolt.audit.stretch import Stretch
from fairvolt.audit.upstream import HELD_PU, Held, Upstream
from fairvolt.audit.whatif import WhatIf
from fairvolt.units import TICK_S, TICKS_PER_S, Array

SHORT, CONFLICT, UNCORROBORATED, BROKEN = "short of capacity", "conflict", "uncorroborated", "broken promise"
HELD, NEW_GROUP, UNDECIDED = "held upstream", "new group", "undecided"

_BEHIND_THE_BEST_S = 5.0
_NONE_HELD_TICKS = 30 * TICKS_PER_S  # a verdict that might be wrong always asks afresh
_LONGEST_LAPSE_TICKS = 30 * TICKS_PER_S


@dataclass(frozen=True)
class Overdue:
    """One group's overdue buses on one side of the band, at one tick."""

    stretch: Stretch
    at: int
    group: int
    side: int  # the way that the voltage must go: +1 for low buses
    buses: Array  # worst first
    elapsed_s: float  # since the earliest of their deadlines began
    calm_s: float  # since the last shock at any of them, or the start of the run
    commands_then: tuple[Array, Array] | None  # every device's kW and kvar at that time, if still known
    must_come_back: bool  # the worst has been in a conflict that the group could have eased

    @property
    def v_pu(self) -> Array:
        return self.stretch.voltages.judged_pu[self.at]

    @property
    def tick(self) -> int:
        return self.stretch.first_tick + self.at

    @property
    def judged_s(self) -> float:
        """The time at which to ask what any design could have done: the deadline, or a little before now."""
        return max(DEADLINE_TICKS / TICKS_PER_S, self.elapsed_s - _BEHIND_THE_BEST_S)

    def is_out(self, v_pu: Array) -> Array:
        return v_pu < self.stretch.plant.low_pu if self.side > 0 else v_pu > self.stretch.plant.high_pu


@dataclass(frozen=True)
class Verdict:
    name: str
    right: bool | None  # None: only if the buses come back
    detail: str = ""
    devices: Array | None = None
    out_of_reach: str | None = None
    holder: str = ""  # the source or regulator, if it is held upstream


class Judge:
    def __init__(self, plant: Plant, grouping: Grouping, prospects: Prospects) -> None:
        self._plant, self._grouping, self._prospects, self._upstream = plant, grouping, prospects, Upstream(plant)
        self._allowance, self._best = Allowance(plant.scenario), BestDispatch(plant)
        self._held: dict[bytes, tuple[int, Array, Held]] = {}  # with the tick, and the voltage without control then
        self._waiting: set[tuple[int, int]] = set()  # groups and sides whose conflict stands through this stretch
        self._astray_until, self._rerated_until = np.full((2, len(plant.kind)), -1)
        self._requests = RequestExcuse(len(plant.kind))
        self._excuse_ticks = np.zeros(len(plant.kind), np.int64)
        self._reserve_needed_at = np.full(len(plant.kind), -NEVER)
        self._last_judged = np.full(len(plant.scenario.buses), -1)

    def begin(self, stretch: Stretch, in_spell: Array) -> None:
        self._held = {
            key: (tick, bare_pu, held)
            for key, (tick, bare_pu, held) in self._held.items()
            if stretch.first_tick - tick < (DEADLINE_TICKS if held.side.any() else _NONE_HELD_TICKS)
            and (abs(stretch.voltages.bare_pu[-1] - bare_pu)[held.side != 0] < HELD_PU / 2).all()
        }
        self._waiting = set()
        self._note_excuses(stretch, in_spell)

    def _note_excuses(self, stretch: Stretch, in_spell: Array) -> None:
        """A silent controller must aim by its own voltage, and a misled one cannot know better.

        Silence counts only as a lapse, so that a rule that never talks gains nothing by it.
        """
        groups, standing, tick = stretch.groups, stretch.standing, stretch.ticks[-1]
        silent_ticks = stretch.block.silent_ticks.max(axis=0)
        self._excuse_ticks = excuse_ticks = self._plant.excuse_ticks(stretch.block.scale[-1])
        lapse = (silent_ticks >= SILENT_TICKS) & (silent_ticks <= min(_LONGEST_LAPSE_TICKS, stretch.first_tick - 3))
        astray = standing.faulty | (lapse & stretch.talked_to & (groups.spread(groups.size, 0) > 1))
        rerated = stretch.changed("scale")
        # A stretch is up to a second, and the cause may have ended at its start.
        back_by = stretch.first_tick + excuse_ticks
        self._astray_until[astray], self._rerated_until[rerated] = back_by[astray], back_by[rerated]
        asked = self._requests.pending(standing) & (self._requests.used_ticks < excuse_ticks)
        if asked.any():
            lagging, bus_sides = (
                np.zeros((len(stretch), len(asked)), bool),
                self._plant.side_of(stretch.voltages.judged_pu),
            )
            for side in (1, -1):
                needed = asked & np.isin(
                    groups.label, groups.of_bus[in_spell[(bus_sides[:, in_spell] == side).any(axis=0)]]
                )
                lagging |= needed & ~stretch.outputs.settled.at_limit(side)
            self._rerated_until = np.maximum(self._rerated_until, np.where(lagging.any(axis=0), tick, -1))
            self._requests.used_ticks += lagging.sum(axis=0)

    def verdicts(self, case: Overdue, broken: bool) -> list[tuple[Overdue, Verdict]]:
        """One for the buses that are held upstream, and one for the others.

        An estimate only confirms, until the promise is `broken` and only the counts are at stake.
        """
        if case.group < 0:
            return [(case, self._without_group(case))]
        precisions = self._prospects.precisions
        for precision in precisions[: 1 if broken and case.at else None]:
            found = self._verdicts(case, precision)
            if all(verdict.right or (verdict.right is None and part.must_come_back) for part, verdict in found):
                break
        return found

    def _verdicts(self, case: Overdue, precision: Precision) -> list[tuple[Overdue, Verdict]]:
        buses = case.stretch.groups.buses(case.group)
        held = self._held_of(case, precision) if self._upstream.applies else None
        if held is None or not held.side.any():
            return [(case, self._verdict(case, buses, precision))]
        is_held, found = held.side[case.buses] == case.side, []
        if is_held.any():
            part = replace(case, buses=case.buses[is_held])
            holder = self._upstream.holders.name(held.terminal[part.buses[0]])
            found.append((part, replace(self._spares_reserve(part, buses[held.side[buses] == 0]), holder=holder)))
        if not is_held.all():
            part = replace(case, buses=case.buses[~is_held])
            # One that is held only without control, and is now in band, still limits what the group may do.
            judged = buses[(held.side[buses] == 0) | (held.side[buses] != self._plant.side_of(case.v_pu[buses]))]
            found.append((part, self._verdict(part, judged, precision)))
        return found

    def _held_of(self, case: Overdue, precision: Precision) -> Held:
        plant, block, at = self._plant, case.stretch.block, case.at
        rows, by_controller = case.stretch.groups.rows(case.group), case.stretch.commanded_switches[at]
        key = rows.tobytes() + by_controller.tobytes()
        if key not in self._held or (precision == Precision.SOLVED and self._held[key][0] != case.tick):
            point, solar = case.stretch.point(at), rows[(plant.is_solar & (block.service[at] == 0))[rows]]
            point.kw[solar] = plant.output_kw(0 * point.kw, point.kvar, block.sun_kw[at], block.scale[at])[solar]
            held = self._upstream.held(point, rows, by_controller)
            self._held[key] = case.tick, case.stretch.voltages.bare_pu[at].copy(), held
        return self._held[key][2]

    def _spares_reserve(self, case: Overdue, free: Array) -> Verdict:
        """Reserve is spent on a held bus if no other has needed it for 10 s."""
        stretch, at, side = case.stretch, case.at, case.side
        rows, span = stretch.groups.rows(case.group), stretch.outputs.exact
        ratio = (span.low if side > 0 else -span.high)[at, rows]
        # Where kW and kvar disagree, the kW decides.
        headroom_kw = (stretch.outputs.table.inject_kw if side > 0 else stretch.outputs.table.absorb_kw)[at, rows]
        beyond_kw = side * stretch.outputs.kw[side < 0][at, rows] - headroom_kw
        spending = (ratio > 1 + TOLERANCE) & (beyond_kw > 0) & ~stretch.standing.faulty[rows]
        if not spending.any() or case.tick - self._reserve_needed_at[rows].max() < DEADLINE_TICKS:
            return Verdict(HELD, True)
        kw = np.zeros(len(self._plant.kind))
        kw[rows] = -side * np.maximum(beyond_kw, 0)
        without_pu = case.v_pu[free] + self._plant.network.response(kw, 0 * kw)[free]
        if case.is_out(without_pu - side * HELD_PU).any():
            self._reserve_needed_at[rows] = case.tick
            return Verdict(HELD, True)
        detail = f"{np.count_nonzero(spending)} of {len(rows)} devices spend reserve that no other bus needs"
        return Verdict(HELD, False, detail, rows[spending][np.argsort(-ratio[spending])])

    def _bound(self, case: Overdue, members: Array) -> Array:
        """The members that nothing excuses. The others are held as they are, like another group."""
        stretch, tick = case.stretch, case.tick
        bound = self._grouping.long_with(case.buses[0], tick, self._excuse_ticks) & (self._rerated_until < tick)
        rows = members[(bound & (stretch.standing.back_at + self._excuse_ticks < tick))[members]]
        knows = case.is_out(stretch.block.v_pu[case.at, rows]) & ~stretch.standing.faulty[rows]
        heeding = rows[knows | (self._astray_until[rows] < tick)]
        if len(rows):
            self._last_judged[case.buses] = tick
            return heeding if len(heeding) else rows
        # Excuses that follow each other must not leave a bus with nobody to answer for it.
        overdue_since = tick - round(case.elapsed_s * TICKS_PER_S) + DEADLINE_TICKS
        unjudged_ticks = tick - max(self._last_judged[case.buses].min(), overdue_since)
        return members if unjudged_ticks > max(DEADLINE_TICKS, self._excuse_ticks[members].max()) else rows

    def _verdict(self, case: Overdue, buses: Array, precision: Precision) -> Verdict:
        stretch, at, side = case.stretch, case.at, case.side
        if case.must_come_back and (case.group, side) in self._waiting:
            self._last_judged[case.buses] = case.tick
            return Verdict(CONFLICT, None)
        members = stretch.groups.rows(case.group)
        rows = self._bound(case, members)
        if not len(rows):
            return Verdict(NEW_GROUP, True)
        v_pu = case.v_pu[buses]
        room_pu = self._plant.high_pu - v_pu.max() if side > 0 else v_pu.min() - self._plant.low_pu
        if room_pu >= 0 and stretch.outputs.settled.at_limit(side)[at, rows].all():
            return Verdict(SHORT, True)

        what_if = self._prospects.what_if(stretch, at, rows, buses, precision)
        behind = rows[~stretch.outputs.arriving.at_limit(side)[at, rows]]
        short = case.is_out(what_if.at_limit_pu(side)[np.searchsorted(buses, case.buses)])
        # Devices that are excused are held as they are, and a conflict is the whole group's all the same.
        whole = (
            what_if if len(rows) == len(members) else self._prospects.what_if(stretch, at, members, buses, precision)
        )
        # So is one with a bus that it cannot move at all, while its limit would leave another out on the far side.
        torn = (
            short.any()
            and (self._plant.side_of(what_if.at_limit_pu(side)) == -side).any()
            and precision == Precision.SOLVED
        )
        if (what_if.conflict or whole.conflict or torn) and (room_pu < SHOCK_PU or not short.all()):
            if precision == Precision.STRETCH:
                self._waiting.add((case.group, side))
            return self._in_conflict(case, what_if)
        # A bus that the limit itself would bring in waits only for devices that a worse bus has sent there.
        if short.any() and not len(behind):
            return Verdict(SHORT, True)
        lone = self._lone_witness(case, members)
        if lone is not None:
            right = bool(stretch.outputs.arriving.at_limit(side)[at, lone[0]])
            return Verdict(UNCORROBORATED, right, "the only device that sees it is not at its limit", lone)
        if short.any():
            return self._not_at_limit(case, members, behind)
        best_pu = what_if.at_limit_pu(side)[np.searchsorted(buses, case.buses[0])]
        detail = f"the group's limit would give {best_pu:.4f} pu"
        return Verdict(BROKEN, False, detail, None, self._beyond_any_design(case, members, what_if))

    def _without_group(self, case: Overdue) -> Verdict:
        nearest = self._plant.nearest[case.buses]
        nearest = nearest[nearest >= 0]
        nearest = nearest[case.stretch.block.enrolled[case.at, nearest]]
        if not len(nearest):
            return Verdict(SHORT, True)
        reason = "unseen" if case.stretch.standing.struck[nearest].all() else None
        return Verdict(BROKEN, False, "no controller is running on its wires", np.unique(nearest), reason)

    def _in_conflict(self, case: Overdue, what_if: WhatIf) -> Verdict:
        if case.must_come_back:
            return Verdict(CONFLICT, None)
        excess_pu = self._plant.excess_pu(case.v_pu[what_if.buses])
        better = self._best.reaches(what_if, max(-what_if.margin_pu, excess_pu - CLOSE_TO_BEST_PU))
        if better is None:
            return Verdict(UNDECIDED, True, "the linear program for its conflict has no solution")
        return Verdict(CONFLICT, None if better else True)

    def _witnesses(self, case: Overdue, members: Array) -> Array:
        return members[case.is_out(case.stretch.block.v_pu[case.at, members])]

    def _lone_witness(self, case: Overdue, members: Array) -> Array | None:
        witnesses, links = self._witnesses(case, members), self._plant.scenario.links
        if len(witnesses) != 1 or (case.stretch.groups.nearest[case.buses] != witnesses[0]).any():
            return None
        (row,), v_pu = witnesses, case.stretch.block.v_pu[case.at]
        neighbors = np.intersect1d(links[links[:, ::-1] == row], members)
        apart = len(neighbors) and abs(v_pu[neighbors] - v_pu[row]).min() > self._allowance.of(row)
        return witnesses if apart else None

    def _not_at_limit(self, case: Overdue, members: Array, behind: Array) -> Verdict:
        span = case.stretch.outputs.settled
        ratio = (span.high if case.side > 0 else span.low)[case.at]
        behind = behind[np.argsort(case.side * ratio[behind])]
        reason = None
        if self._unseen(case, members):
            reason = "unseen"
        elif (self._heard_s(case, members)[behind] > case.judged_s).all():
            reason = "crossing"
        detail = (
            f"{len(behind)} of {len(members)} devices are not at their limit, the furthest at {ratio[behind[0]]:.3f}"
        )
        return Verdict(SHORT, False, detail, behind, reason)

    def _heard_s(self, case: Overdue, members: Array) -> Array:
        """The soonest that each device could have a command in force, after the voltage left the band."""
        groups = case.stretch.groups
        return groups.flood.arrival_s(np.r_[self._witnesses(case, members), groups.nearest[case.buses]]) + 2 * TICK_S

    def _unseen(self, case: Overdue, members: Array) -> bool:
        """No sound sensor of the group is out of band, and the feeder's model could not have told either."""
        stretch, nearest = case.stretch, self._plant.nearest
        if not stretch.standing.faulty[self._witnesses(case, members)].all():
            return False
        load, watchers = stretch.skies[case.at][1], nearest[case.buses]
        uneven = np.zeros(len(self._plant.kind), bool)
        uneven[nearest[(load != load[self._plant.scenario.devices.bus[nearest]]) & (nearest >= 0)]] = True
        return bool((stretch.standing.faulty | stretch.standing.struck | uneven)[watchers].all())

    def _beyond_any_design(self, case: Overdue, members: Array, what_if: WhatIf) -> str | None:
        if self._unseen(case, members):
            return "unseen"
        # A slow drift can be seen coming, so only a shock can leave the radio and the inverters too little time.
        warning_s = case.calm_s - case.elapsed_s
        if case.commands_then is None or warning_s > case.stretch.groups.crossing_s[case.group]:
            return None
        places = np.searchsorted(what_if.buses, case.buses)
        for reason, heard_s in (("inverters", 2 * TICK_S), ("crossing", self._heard_s(case, members)[what_if.rows])):
            fastest = (
                self._ramped(
                    then[what_if.rows], corners[-1 if case.side > 0 else 0], what_if.rows, case.judged_s - heard_s
                )
                for then, corners in zip(case.commands_then, what_if.commands, strict=True)
            )
            if case.is_out(what_if.voltages(*fastest)[places]).any():
                return reason
        return None

    def _ramped(self, start: Array, limit: Array, rows: Array, time_s: Array | float) -> Array:
        """The output after a command has run toward its limit at full ramp, through the inverter's lag."""
        ramp, lag_s = np.maximum(self._plant.ramp_kw_s[rows], 1e-9), np.maximum(self._plant.own_lag_s[rows], 1e-6)
        time_s = time_s - self._plant.delay_ticks[rows] * TICK_S

        def endless(since_s: Array | float) -> Array:
            since_s = np.maximum(since_s, 0)
            return ramp * (since_s + lag_s * np.expm1(-since_s / lag_s))

        return start + np.sign(limit - start) * (endless(time_s) - endless(time_s - abs(limit - start) / ramp))
