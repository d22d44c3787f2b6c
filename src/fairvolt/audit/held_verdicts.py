"""The verdict "held upstream": which of a group's buses are held, and whether it spends reserve on them."""

import numpy as np

from fairvolt.audit.groups import DEADLINE_TICKS
from fairvolt.audit.overdue import HELD, Overdue, Verdict
from fairvolt.audit.plant import Plant
from fairvolt.audit.ratios import TOLERANCE
from fairvolt.audit.roster import NEVER
from fairvolt.audit.stretch import Stretch
from fairvolt.audit.upstream import HELD_PU, Held, Upstream
from fairvolt.units import TICKS_PER_S, Array

_NONE_HELD_TICKS = 30 * TICKS_PER_S  # a verdict that might be wrong always asks afresh


class HeldVerdicts:
    def __init__(self, plant: Plant) -> None:
        self._plant, self._upstream = plant, Upstream(plant)
        self._held: dict[bytes, tuple[int, Array, Held]] = {}  # with the tick, and the voltage without control then
        self._reserve_needed_at = np.full(len(plant.kind), -NEVER)

    def begin(self, stretch: Stretch) -> None:
        self._held = {
            key: (tick, bare_pu, held)
            for key, (tick, bare_pu, held) in self._held.items()
            if stretch.first_tick - tick < (DEADLINE_TICKS if held.side.any() else _NONE_HELD_TICKS)
            and (abs(stretch.voltages.bare_pu[-1] - bare_pu)[held.side != 0] < HELD_PU / 2).all()
        }

    def of(self, case: Overdue, afresh: bool) -> Held | None:
        """None if no bus is held."""
        if not self._upstream.applies:
            return None
        plant, block, at = self._plant, case.stretch.block, case.at
        rows, by_controller = case.stretch.groups.rows(case.group), case.stretch.commanded_switches[at]
        key = rows.tobytes() + by_controller.tobytes()
        if key not in self._held or (afresh and self._held[key][0] != case.tick):
            point, solar = case.stretch.point(at), rows[(plant.is_solar & (block.service[at] == 0))[rows]]
            point.kw[solar] = plant.output_kw(0 * point.kw, point.kvar, block.sun_kw[at], block.scale[at])[solar]
            held = self._upstream.held(point, rows, by_controller)
            self._held[key] = case.tick, case.stretch.voltages.bare_pu[at].copy(), held
        held = self._held[key][2]
        return held if held.side.any() else None

    def verdict(self, case: Overdue, held: Held) -> Verdict:
        """Reserve is spent on a held bus if no other has needed it for 10 s."""
        stretch, at, side = case.stretch, case.at, case.side
        buses, holder = stretch.groups.buses(case.group), self._upstream.holders.name(held.terminal[case.buses[0]])
        free = buses[held.side[buses] == 0]
        rows, span = stretch.groups.rows(case.group), stretch.outputs.exact
        ratio = (span.low if side > 0 else -span.high)[at, rows]
        # Where kW and kvar disagree, the kW decides.
        headroom_kw = (stretch.outputs.table.inject_kw if side > 0 else stretch.outputs.table.absorb_kw)[at, rows]
        beyond_kw = side * stretch.outputs.kw[side < 0][at, rows] - headroom_kw
        spending = (ratio > 1 + TOLERANCE) & (beyond_kw > 0) & ~stretch.standing.faulty[rows]
        if not spending.any() or case.tick - self._reserve_needed_at[rows].max() < DEADLINE_TICKS:
            return Verdict(HELD, True, holder=holder)
        kw = np.zeros(len(self._plant.kind))
        kw[rows] = -side * np.maximum(beyond_kw, 0)
        without_pu = case.v_pu[free] + self._plant.network.response(kw, 0 * kw)[free]
        if case.is_out(without_pu - side * HELD_PU).any():
            self._reserve_needed_at[rows] = case.tick
            return Verdict(HELD, True, holder=holder)
        detail = f"{np.count_nonzero(spending)} of {len(rows)} devices spend reserve that no other bus needs"
        return Verdict(HELD, False, detail, rows[spending][np.argsort(-ratio[spending])], holder=holder)
