"""The verdict on a group whose buses are still out of band after 10 s."""

from dataclasses import replace

import numpy as np

from fairvolt.audit.groups.grouping import Grouping
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.prospects import Precision, Prospects
from fairvolt.audit.physics.shocks import SHOCK_PU
from fairvolt.audit.physics.whatif import WhatIf
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.allowance import Allowance
from fairvolt.audit.voltage.answerable import Answerable
from fairvolt.audit.voltage.conflicts import Conflicts
from fairvolt.audit.voltage.futility import futility_verdict
from fairvolt.audit.voltage.held_buses import NONE_HELD_TICKS
from fairvolt.audit.voltage.held_verdicts import HeldVerdicts
from fairvolt.audit.voltage.out_of_reach import why_late, why_not_at_limit
from fairvolt.audit.voltage.overdue import (
    BROKEN,
    CONFLICT,
    NEW_GROUP,
    NOBODY,
    PAUSED,
    SHORT,
    UNCORROBORATED,
    Overdue,
    Verdict,
)
from fairvolt.units import Array


class Judge:
    def __init__(self, plant: Plant, grouping: Grouping, prospects: Prospects) -> None:
        self._plant, self._prospects = plant, prospects
        self._answerable, self._held = Answerable(plant, grouping), HeldVerdicts(plant, prospects.held.upstream)
        self._allowance, self._in_conflict = Allowance(plant.scenario), Conflicts(plant)
        self._waiting: set[tuple[int, int]] = set()  # groups and sides whose conflict stands through this stretch

    def note_wires(self) -> None:
        self._allowance, self._in_conflict = Allowance(self._plant.scenario), Conflicts(self._plant)

    def begin(self, stretch: Stretch, in_spell: Array) -> None:
        self._waiting = set()
        self._answerable.begin(stretch, in_spell)

    def verdicts(self, case: Overdue, broken: bool) -> list[tuple[Overdue, Verdict]]:
        """One for the buses that are held upstream, and one for the others.

        An estimate only confirms, until the promise is `broken` and only the counts are at stake.
        """
        if case.group < 0:
            return [(case, self._without_group(case))]
        precisions = self._prospects.precisions
        for precision in precisions[: 1 if broken else None]:
            found = self._verdicts(case, precision)
            if all(verdict.right or (verdict.right is None and part.must_come_back) for part, verdict in found):
                break
        return found

    def _verdicts(self, case: Overdue, precision: Precision) -> list[tuple[Overdue, Verdict]]:
        buses = case.stretch.groups.buses(case.group)
        oldest_ticks = 0 if precision == Precision.SOLVED else NONE_HELD_TICKS
        held = self._prospects.held.of(case.stretch, case.at, case.stretch.groups.rows(case.group), oldest_ticks)
        if held is None:
            return [(case, self._verdict(case, buses, precision))]
        is_held, found = held.side[case.buses] == case.side, []
        if count := np.count_nonzero(is_held):
            part = case if count == len(is_held) else replace(case, buses=case.buses[is_held])
            found.append((part, self._held.verdict(part, held)))
        if count < len(is_held):
            part = replace(case, buses=case.buses[~is_held])
            # One that is held only without control, and is now in band, still limits what the group may do.
            judged = buses[(held.side[buses] == 0) | (held.side[buses] != self._plant.side_of(case.v_pu[buses]))]
            found.append((part, self._verdict(part, judged, precision)))
        return found

    def _verdict(self, case: Overdue, buses: Array, precision: Precision) -> Verdict:
        stretch, at, side = case.stretch, case.at, case.side
        if case.must_come_back and (case.group, side) in self._waiting:
            return Verdict(CONFLICT, None)
        devices = stretch.groups.rows(case.group)
        rows = self._answerable.among(case, devices)
        if not len(rows):
            return Verdict(NEW_GROUP, True)
        room_pu = self._room_pu(case.v_pu[buses], side)
        if room_pu >= 0 and stretch.outputs.arrived.at_limit(side)[at, rows].all():
            return Verdict(SHORT, True)

        what_if = self._prospects.what_if(stretch, at, rows, buses, precision)
        behind = rows[~stretch.outputs.arriving.at_limit(side)[at, rows]]
        short = case.is_out(what_if.at_limit_pu(side)[np.searchsorted(buses, case.buses)])
        if self._conflicts(case, what_if, short, precision):
            verdict = self._in_conflict.verdict(case, what_if)
            # A group that is short, with no bus near the other edge, has had no conflict to wait for.
            near = min(room_pu, self._room_pu(what_if.bare_pu[buses], side)) < SHOCK_PU
            if near or not short.all() or verdict.right:
                if precision == Precision.STRETCH:
                    self._waiting.add((case.group, side))
                return verdict
        if len(behind) and (held := futility_verdict(case, what_if)):
            return held
        # A bus that the limit itself would bring in waits only for devices that a worse bus, or its own shortage,
        # has sent there. Outputs lag behind a limit that moves.
        if (short.any() or case.was_short) and not len(behind):
            return Verdict(SHORT, True)
        lone = self._lone_witness(case, devices)
        if lone is not None:
            right = bool(stretch.outputs.arriving.at_limit(side)[at, lone[0]])
            return Verdict(UNCORROBORATED, right, "the only device that sees it is not at its limit", lone)
        if short.any():
            return self._not_at_limit(case, devices, behind)
        best_pu = what_if.at_limit_pu(side)[np.searchsorted(buses, case.buses[0])]
        detail = f"the group's limit would give {best_pu:.4f} pu"
        return Verdict(BROKEN, False, detail, None, why_late(case, devices, what_if))

    def _conflicts(self, case: Overdue, what_if: WhatIf, short: Array, precision: Precision) -> bool:
        if what_if.conflict:
            return True
        # Devices that are excused are held as they are, and a conflict is the whole group's all the same.
        devices = case.stretch.groups.rows(case.group)
        if (
            len(what_if.rows) < len(devices)
            and self._prospects.what_if(case.stretch, case.at, devices, what_if.buses, precision).conflict
        ):
            return True
        # So is one with a bus that it cannot move at all, while its limit would leave another out on the far side.
        far_side_out = (self._plant.side_of(what_if.at_limit_pu(case.side)) == -case.side).any()
        return bool(precision == Precision.SOLVED and short.any() and far_side_out)

    def _room_pu(self, v_pu: Array, side: int) -> float:
        """How far all of these can move that way and stay in band."""
        return self._plant.high_pu - v_pu.max() if side > 0 else v_pu.min() - self._plant.low_pu

    def _without_group(self, case: Overdue) -> Verdict:
        plant = self._plant
        own = (plant.scenario.devices.zone == case.zone) & case.stretch.block.enrolled[case.at] & ~plant.is_stepper
        own &= ~plant.off_grid & ~plant.knocked_out(case.stretch.block.service[case.at])
        if not own.any():
            return Verdict(SHORT, True)
        if not (own & (case.stretch.groups.member | ~case.stretch.running)).any():  # only orders keep them out
            return Verdict(PAUSED if case.stretch.idled[own].all() else NEW_GROUP, True)
        return Verdict(NOBODY, False, "no controller of its zone is running on its circuit", np.flatnonzero(own))

    def _lone_witness(self, case: Overdue, devices: Array) -> Array | None:
        witnesses, links = case.witnesses(devices), self._plant.scenario.links
        if len(witnesses) != 1 or (case.stretch.groups.nearest[case.buses] != witnesses[0]).any():
            return None
        (row,), v_pu = witnesses, case.stretch.block.v_pu[case.at]
        neighbors = np.intersect1d(links[links[:, ::-1] == row], devices)
        apart = len(neighbors) and abs(v_pu[neighbors] - v_pu[row]).min() > self._allowance.of(row)
        return witnesses if apart else None

    def _not_at_limit(self, case: Overdue, devices: Array, behind: Array) -> Verdict:
        span = case.stretch.outputs.settled
        ratio = (span.high if case.side > 0 else span.low)[case.at]
        behind = behind[np.argsort(case.side * ratio[behind])]
        detail = (
            f"{len(behind)} of {len(devices)} devices are not at their limit, the furthest at {ratio[behind[0]]:.3f}"
        )
        return Verdict(SHORT, False, detail, behind, why_not_at_limit(case, devices, behind))
