"""The verdict on a group whose buses are still out of band after 10 s."""

from dataclasses import dataclass

import numpy as np

from fairvolt.audit.groups import DEADLINE_TICKS, Grouping
from fairvolt.audit.plant import HIGH_PU, LOW_PU, Plant
from fairvolt.audit.shocks import SHOCK_PU
from fairvolt.audit.stretch import SILENT_TICKS, Stretch
from fairvolt.audit.whatif import WhatIf
from fairvolt.units import TICK_S, TICKS_PER_S, V_HIGH_PU, V_LOW_PU, Array

SHORT, CONFLICT, UNCORROBORATED, BROKEN = "short of capacity", "conflict", "uncorroborated", "broken promise"
NEW_GROUP = "new group"

_BEHIND_THE_BEST_S = 5.0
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

    @property
    def v_pu(self) -> Array:
        return self.stretch.voltages.judged_pu[self.at]

    @property
    def judged_s(self) -> float:
        """The time at which to ask what any design could have done: the deadline, or a little before now."""
        return max(DEADLINE_TICKS / TICKS_PER_S, self.elapsed_s - _BEHIND_THE_BEST_S)

    def is_out(self, v_pu: Array) -> Array:
        return v_pu < LOW_PU if self.side > 0 else v_pu > HIGH_PU


@dataclass(frozen=True)
class Verdict:
    name: str
    right: bool | None  # None: only if the buses come back
    detail: str = ""
    devices: Array | None = None
    out_of_reach: str | None = None


def buses_of(stretch: Stretch, group: int) -> Array:
    return np.flatnonzero((stretch.groups.of_bus == group) & stretch.plant.scenario.buses.watched)


class Judge:
    def __init__(self, plant: Plant, grouping: Grouping) -> None:
        self._plant, self._grouping = plant, grouping
        self._fixable: dict[int, bool] = {}  # by group: the linear program is solved once for each stretch
        self._solved: dict[int, WhatIf] = {}
        self._astray_until, self._rerated_until = np.full((2, len(plant.kind)), -1)

    def begin(self, stretch: Stretch) -> None:
        self._fixable, self._solved = {}, {}
        self._note_the_astray(stretch)

    def _note_the_astray(self, stretch: Stretch) -> None:
        """A silent controller must aim by its own voltage, and a misled one cannot know better.

        Silence counts only as a lapse, so that a rule that never talks gains nothing by it.
        """
        plant, silent_ticks, tick = self._plant, stretch.block.silent_ticks.max(axis=0), stretch.ticks[-1]
        lapse = (silent_ticks >= SILENT_TICKS) & (silent_ticks <= min(_LONGEST_LAPSE_TICKS, stretch.first_tick - 3))
        astray = stretch.faulty | (lapse & (stretch.groups.spread(stretch.groups.size, 0) > 1))
        back_by = tick + plant.settle_s(stretch.block.scale[-1]) * TICKS_PER_S
        rerated = stretch.changing | stretch.changed("scale")
        self._astray_until[astray], self._rerated_until[rerated] = back_by[astray], back_by[rerated]

    def verdict(self, case: Overdue) -> Verdict:
        stretch, at, side = case.stretch, case.at, case.side
        if case.group < 0:
            return self._without_group(case)
        members = stretch.groups.rows(case.group)
        # Each device has 10 s from when it joined the bus's group. One that is changing its rating is held as it is.
        bound = self._grouping.long_with(case.buses[0], stretch.ticks[at]) & (self._rerated_until < stretch.ticks[at])
        rows = members[bound[members]]
        if len(rows):
            knows = case.is_out(stretch.block.v_pu[at, rows]) & ~stretch.faulty[rows]
            heeding = rows[knows | (self._astray_until[rows] < stretch.ticks[at])]
            rows = heeding if len(heeding) else rows
        if not len(rows):
            return Verdict(NEW_GROUP, True)
        buses = buses_of(stretch, case.group)
        room_pu = V_HIGH_PU - case.v_pu[buses].max() if side > 0 else case.v_pu[buses].min() - V_LOW_PU
        if room_pu >= 0 and stretch.outputs.settled.at_limit(side)[at, rows].all():
            return Verdict(SHORT, True)

        what_if = self._what_if(case, rows, buses)
        behind = rows[~stretch.outputs.arriving.at_limit(side)[at, rows]]
        short = case.is_out(what_if.at_limit_pu(side)[np.searchsorted(buses, case.buses)])
        if what_if.conflict and (room_pu < SHOCK_PU or not short.all()):
            if not self._unequal_dispatch_fixes(case, what_if):
                return Verdict(CONFLICT, True)
            return Verdict(CONFLICT, None, "no common ratio fixes it, but an unequal dispatch would")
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

    def _what_if(self, case: Overdue, rows: Array, buses: Array) -> WhatIf:
        what_if, old = WhatIf(case.stretch, case.at, rows, buses), self._solved.get(case.group)
        if self._plant.scenario.circuit is not None and not (old and what_if.build_on(old)):
            self._solved[case.group] = what_if
        return what_if

    def _without_group(self, case: Overdue) -> Verdict:
        nearest = self._plant.nearest[case.buses]
        nearest = nearest[nearest >= 0]
        nearest = nearest[case.stretch.block.enrolled[case.at, nearest]]
        if not len(nearest):
            return Verdict(SHORT, True)
        reason = "unseen" if case.stretch.struck[nearest].all() else None
        return Verdict(BROKEN, False, "no controller is running on its wires", np.unique(nearest), reason)

    def _unequal_dispatch_fixes(self, case: Overdue, what_if: WhatIf) -> bool:
        if case.group not in self._fixable:
            self._fixable[case.group] = what_if.unequal_dispatch_fixes()
        return self._fixable[case.group]

    def _witnesses(self, case: Overdue, members: Array) -> Array:
        return members[case.is_out(case.stretch.block.v_pu[case.at, members])]

    def _lone_witness(self, case: Overdue, members: Array) -> Array | None:
        witnesses, links = self._witnesses(case, members), self._plant.scenario.links
        if len(witnesses) != 1 or (case.stretch.groups.nearest[case.buses] != witnesses[0]).any():
            return None
        (row,), v_pu = witnesses, case.stretch.block.v_pu[case.at]
        neighbors = np.intersect1d(links[links[:, ::-1] == row], members)
        apart = len(neighbors) and abs(v_pu[neighbors] - v_pu[row]).min() > self._plant.allowance_pu[row]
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
        if not stretch.faulty[self._witnesses(case, members)].all():
            return False
        load, watchers = stretch.skies[case.at][1], nearest[case.buses]
        uneven = np.zeros(len(stretch.faulty), bool)
        uneven[nearest[(load != load[self._plant.scenario.devices.bus[nearest]]) & (nearest >= 0)]] = True
        return bool((stretch.faulty | stretch.struck | uneven)[watchers].all())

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
        ramp, lag_s = np.maximum(self._plant.ramp_kw_s[rows], 1e-9), max(self._plant.lag_s, 1e-6)

        def endless(since_s: Array | float) -> Array:
            since_s = np.maximum(since_s, 0)
            return ramp * (since_s + lag_s * np.expm1(-since_s / lag_s))

        return start + np.sign(limit - start) * (endless(time_s) - endless(time_s - abs(limit - start) / ramp))
