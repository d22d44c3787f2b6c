"""No group curtails over 5% of its sun for 30 s while no bus needs that."""

from collections import deque
from dataclasses import replace
from typing import Any

import numpy as np

from fairvolt.array_types import FloatTable
from fairvolt.audit.groups.grouping import Groups, Partition
from fairvolt.audit.harm.fitting_vars import with_vars_that_fit
from fairvolt.audit.harm.waiting_taps import WaitingTaps
from fairvolt.audit.physics.own_curves import once_curves_rest_pu
from fairvolt.audit.physics.plant import WELL_INSIDE_PU, Plant, Point, Ratings
from fairvolt.audit.results.tally import Breach, Tally
from fairvolt.audit.stream.columns import Reals, Truths
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.upstream import Upstream
from fairvolt.compiled import Flags, inlined, kernel, minimum
from fairvolt.scenario.tree import tops, with_paths
from fairvolt.units import TICKS_PER_S, Array

SPILLED_SHARE = 0.05
SPILLED_TICKS = 30 * TICKS_PER_S

_RULE = "needless curtailment"
_HELPED_PU = 1e-6
_REACHED_PU = 1e-3  # a spill that moves a bus of another supply by less does nothing for it
_FEEBLE = 0.05  # of what a kW of the rest of its group does


class Spills:
    """Looks back from the 30th second of a group's curtailing for a tick that needed it, which is mostly the latest.

    A group that spans supplies is judged in parts, one for each: what one of them needs excuses no other.
    A zone's devices that follow their standby curves count as one more group.
    """

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally, self._upstream = plant, tally, Upstream(plant)
        self._last_right = np.full(len(plant.kind), -1)  # for each device, so that a change of groups hides nothing
        self._recent: deque[Stretch] = deque()
        self._parted: tuple[Groups, Array, Partition] | None = None
        self._taps = WaitingTaps(plant, SPILLED_TICKS)
        self.latest_kw = np.zeros((2, len(plant.kind)))  # what each roof under control could give, and spills

    def feed(self, stretch: Stretch) -> None:
        groups, last_tick = self._parts(stretch), stretch.ticks[-1]
        spilling = np.zeros((1, len(groups)), bool)
        self.latest_kw[:] = 0
        if stretch.active.any():
            block, both_kw = stretch.block, np.empty((2, *stretch.block.p_kw.shape), np.float32)
            shown = stretch.capped(block.sun_kw), block.scale, block.enrolled, stretch.able, block.p_kw
            _fill_spills(self._plant.ratings, *shown, self._exempt(stretch), *both_kw)
            self.latest_kw[:] = both_kw[:, -1] * (groups.label >= 0)
            could_kw, spilled_kw = groups.reduce(np.add, both_kw)
            spilling = spilled_kw > SPILLED_SHARE * could_kw + 1e-3
        if not spilling.any():
            self._last_right[:] = last_tick
            self._recent.clear()
            return
        self._recent.append(replace(stretch))  # a copy has none of the arrays that other rules worked out
        while self._recent[0].first_tick + len(self._recent[0]) <= stretch.first_tick - SPILLED_TICKS:
            self._recent.popleft()
        last_right = np.maximum.accumulate(
            np.where(spilling, groups.reduce(np.minimum, self._last_right), stretch.ticks[:, None])
        )
        overdue = stretch.ticks[:, None] - last_right >= SPILLED_TICKS
        for group in np.flatnonzero(overdue.any(axis=0)).tolist():
            for at in np.flatnonzero(overdue[:, group]).tolist():
                if stretch.ticks[at] - last_right[at, group] >= SPILLED_TICKS:
                    right = self._judge(stretch, at, groups.rows(group))
                    last_right[:, group] = np.maximum(last_right[:, group], right)
        self._last_right = np.maximum(self._last_right, groups.spread(last_right[-1], last_tick))

    def _parts(self, stretch: Stretch) -> Partition:
        groups, devices = stretch.groups, self._plant.scenario.devices
        on_curve = stretch.on_standby.any(axis=0) & ~groups.member
        if self._parted is None or self._parted[0] is not groups or not np.array_equal(self._parted[1], on_curve):
            label = np.where(on_curve, len(groups) + devices.zone, groups.label).astype(np.int64)
            supply = self._plant.territory.supply_of_bus
            pair, judged = label * len(supply) + supply[devices.bus], label >= 0
            label[judged] = np.unique(pair[judged], return_inverse=True)[1]
            self._parted = groups, on_curve, Partition(label)
        return self._parted[2]

    def _judge(self, now: Stretch, at: int, rows: Array) -> int:
        """The tick from which the next 30 s count."""
        group, tick = int(now.groups.label[rows[0]]), int(now.ticks[at])
        scenario, whole_group = self._plant.scenario, now.groups.rows(group) if group >= 0 else rows
        # Once the promise is broken only the count is at stake. Bringing taps to rest costs as much as 100 ticks.
        steps = (TICKS_PER_S, 5 * TICKS_PER_S) if now.block.steppers.size else (1, TICKS_PER_S)
        step = steps[_RULE in self._tally.counts]
        for stretch in reversed(self._recent):
            ats = np.flatnonzero((stretch.ticks <= tick) & (stretch.ticks > tick - SPILLED_TICKS))
            for earlier in ats[(tick - stretch.ticks[ats]) % step == 0][::-1].tolist():
                if not self._needless(stretch, earlier, rows, whole_group):
                    return stretch.first_tick + earlier
        could_kw = self._could_kw(now)[at, rows]
        share = float(((could_kw - now.block.p_kw[at, rows]) * self._plant.is_solar[rows]).sum() / could_kw.sum())
        title = scenario.zones[scenario.devices.zone[rows[0]]], scenario.devices.name[whole_group[0]]
        who = "it has" if group >= 0 else "its standby curves have"
        detail = f"for 30 s {who} curtailed PV power though no bus needed that, now by {share:.0%}"
        self._tally.add(Breach(_RULE, tick / TICKS_PER_S, detail, *title))
        return tick

    def _could_kw(self, stretch: Stretch) -> Array:
        plant, block = self._plant, stretch.block
        sun_kw = stretch.capped(block.sun_kw)
        return _could_kw(sun_kw, plant.kva * stretch.scale, plant.is_solar, block.enrolled, stretch.able)

    def _exempt(self, stretch: Stretch) -> Array:
        """What an inverter's own curves curtail is no spill of control's, and what its wires cannot carry is needed."""
        exempt = self._misled(stretch) | self._plant.follows_volt_watt
        if withheld := stretch.outputs.withheld:
            exempt = exempt | (withheld.kw > 0)
        return exempt | stretch.on_own_settings.any(axis=0) if self._plant.has_own_curves else exempt

    def _misled(self, stretch: Stretch) -> Array:
        """One that would falsely read high without the spill must do as one that alone sees a high bus."""
        if not stretch.misled.any():
            return stretch.misled
        plant, block, could_kw = self._plant, stretch.block, self._could_kw(stretch)[-1]
        room_kvar, kvar = np.sqrt(np.maximum((plant.kva * block.scale[-1]) ** 2 - could_kw**2, 0)), block.q_kvar[-1]
        moves = (could_kw - block.p_kw[-1]) * (could_kw > 0), np.clip(kvar, -room_kvar, room_kvar) - kvar
        return stretch.misled_toward(
            -1, unaided_pu=block.v_pu + plant.network.at_devices(plant.network.response(*moves))
        )

    def _needless(self, stretch: Stretch, at: int, rows: Array, whole_group: Array) -> bool:
        """Solar curtails when told to, and when its rating needs room for kvar. Either may be needless."""
        plant, block = stretch.plant, stretch.block
        solar = plant.is_solar & block.enrolled[at] & stretch.able[at] & ~self._exempt(stretch)
        could_kw, kva, kvar = self._could_kw(stretch)[at], plant.kva * block.scale[at], block.q_kvar[at]
        beside_kvar_kw = np.minimum(could_kw, np.sqrt(np.maximum(kva**2 - kvar**2, 0)))
        room_kvar = np.sqrt(np.maximum(kva**2 - could_kw**2, 0))
        cases = [(beside_kvar_kw, kvar), (could_kw, np.clip(kvar, -room_kvar, room_kvar))]
        own = rows[solar[rows]]
        for kw, new_kvar in cases[: 1 + bool((beside_kvar_kw < could_kw)[own].any())]:
            if (kw - block.p_kw[at])[own].sum() <= SPILLED_SHARE * could_kw[rows].sum():
                continue
            point = stretch.point(at)
            point.kw[own], point.kvar[own] = kw[own], new_kvar[own]
            v_pu = plant.voltages(point := with_vars_that_fit(stretch, at, point, whole_group))
            sites, supply = plant.scenario.devices.bus, plant.territory.supply_of_bus
            reached = supply == supply[sites[rows[0]]]
            reached |= abs(v_pu - stretch.voltages.solved_pu[at]) >= _REACHED_PU
            v_pu = self._at_rest_pu(stretch, at, point, v_pu)
            if (helped := self._helped(stretch, at, point, v_pu, rows) & reached).any():
                spilled_kw = point.kw - block.p_kw[at]
                if _for_other_branches_kw(plant, spilled_kw, helped) > SPILLED_SHARE * could_kw[rows].sum():
                    return True
                continue
            # Islands that hold their buses near the edge together could each be spared alone, and cannot know it.
            nearest = stretch.groups.nearest if stretch.groups.member[rows].any() else plant.nearest
            own_buses = reached & np.isin(np.r_[sites, -1][nearest], sites[whole_group])
            at_edge = own_buses & (
                (v_pu > plant.spill_from_pu - WELL_INSIDE_PU) | (v_pu < plant.low_pu + WELL_INSIDE_PU)
            )
            if not (at_edge.any() and (solar & (kw > point.kw + 10 * plant.rounding_kw)).any()):
                return True
            point = replace(point, kw=np.where(solar, kw, point.kw), kvar=np.where(solar, new_kvar, point.kvar))
            v_pu = self._at_rest_pu(stretch, at, point, plant.voltages(point))
            if not self._helped(stretch, at, point, v_pu, rows)[at_edge].any():
                return True
        return False

    def _at_rest_pu(self, stretch: Stretch, at: int, point: Point, unmoved_pu: Array) -> Array:
        return once_curves_rest_pu(stretch, at, point, self._taps.at_rest_pu(stretch, at, point, unmoved_pu))

    def _helped(self, stretch: Stretch, at: int, uncurtailed: Point, v_pu: Array, rows: Array) -> Array:
        """The buses that would be out of band without the curtailment, and are not held upstream for these rows."""
        plant = stretch.plant
        is_low, is_high = v_pu < plant.low_pu + plant.territory.meter_error_pu, v_pu > plant.spill_from_pu
        side = (is_low.astype(int) - is_high) * plant.scenario.buses.watched
        helped = side * (stretch.voltages.solved_pu[at] - v_pu) > _HELPED_PU
        if helped.any():
            helped &= self._upstream.held(stretch, at, rows, uncurtailed, stretch.commanded_steppers[at]).side != side
        return helped


def _for_other_branches_kw(plant: Plant, spilled_kw: Array, helped: Array) -> float:
    """The most that one branch spills for buses that lie elsewhere, and that it hardly moves."""
    parent, sites = plant.scenario.buses.parent, plant.scenario.devices.bus
    on_their_way = with_paths(parent, helped.copy())
    branch = tops(np.where(on_their_way[parent], -1, parent))[sites]
    branch_kw = np.bincount(branch, spilled_kw * ~on_their_way[sites], len(parent))
    most_kw = branch_kw.max()
    own_kw = spilled_kw * (branch == branch_kw.argmax())
    both_kw = np.array([own_kw, spilled_kw - own_kw])
    own_pu, others_pu = abs(plant.network.response(both_kw, 0 * both_kw)[:, helped]).max(axis=1)
    is_feeble = own_pu * both_kw[1].sum() < _FEEBLE * others_pu * most_kw
    return float(most_kw) if is_feeble and own_pu < _REACHED_PU else 0.0


@inlined
def _could_kw(sun_kw: Any, kva: Any, is_solar: Any, enrolled: Any, able: Any) -> Any:
    """What a solar inverter would give if it were neutral."""
    return minimum(sun_kw, kva) * (is_solar & enrolled & able)


@kernel
def _fill_spills(
    ratings: Ratings,
    sun_kw: Reals,
    scale: Reals,
    enrolled: Truths,
    able: Truths,
    p_kw: Reals,
    exempt: Flags,
    could_kw: FloatTable,
    spilled_kw: FloatTable,
) -> None:
    for at in range(len(p_kw)):
        for d in range(len(exempt)):
            kva, is_solar = ratings.kva[d] * scale[at, d], ratings.is_solar[d]
            could_kw[at, d] = kw = _could_kw(sun_kw[at, d], kva, is_solar, enrolled[at, d], able[at, d])
            spilled_kw[at, d] = (kw - p_kw[at, d]) * (is_solar & ~exempt[d] & able[at, d])
