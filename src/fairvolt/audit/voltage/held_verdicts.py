"""The verdict "held upstream": whether a group spends reserve on such a bus."""

import numpy as np

from fairvolt.audit.fairness.ratio_table import TOLERANCE
from fairvolt.audit.groups.grouping import DEADLINE_TICKS
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.shocks import SHOCK_PU
from fairvolt.audit.voltage.overdue import BROKEN, HELD, Overdue, Verdict
from fairvolt.audit.voltage.upstream import HELD_PU, Held, Upstream
from fairvolt.units import TICKS_PER_S


class HeldVerdicts:
    def __init__(self, plant: Plant, upstream: Upstream) -> None:
        self._plant, self._upstream = plant, upstream
        self._reserve_needed_at = np.full(len(plant.kind), -NEVER)

    def verdict(self, case: Overdue, held: Held) -> Verdict:
        """Reserve is spent on a held bus if no other has needed it for 10 s."""
        stretch, at, side = case.stretch, case.at, case.side
        buses, holder = stretch.groups.buses(case.group), self._upstream.name(held.terminal[case.buses[0]])
        if self._set_badly(case, held):
            return Verdict(BROKEN, False, "it is on the standby settings that fairvolt left in it", holder=holder)
        rows, span = stretch.groups.rows(case.group), stretch.outputs.exact
        ratio = span.low[at, rows] if side > 0 else -span.high[at, rows]
        if ratio.max(initial=0) <= 1 + TOLERANCE:
            return Verdict(HELD, True, holder=holder)
        # Where kW and kvar disagree, the kW decides.
        headroom_kw = (stretch.outputs.table.inject_kw if side > 0 else stretch.outputs.table.absorb_kw)[at, rows]
        beyond_kw = side * stretch.outputs.kw[side < 0][at, rows] - headroom_kw
        spending = (ratio > 1 + TOLERANCE) & (beyond_kw > 0) & ~stretch.misled_toward(side)[rows]
        needless_ticks = case.tick - self._reserve_needed_at[rows].max()
        if not spending.any() or needless_ticks < TICKS_PER_S:
            return Verdict(HELD, True, holder=holder)
        kw, free = np.zeros(len(self._plant.kind)), buses[held.side[buses] == 0]
        kw[rows] = -side * np.maximum(beyond_kw, 0)
        without_pu = case.v_pu[free] + self._plant.network.response(kw, 0 * kw)[free]
        if case.is_out(without_pu - side * (HELD_PU + self._plant.territory.meter_error_pu[free])).any():
            self._reserve_needed_at[rows], needless_ticks = case.tick, 0
        if needless_ticks < DEADLINE_TICKS:
            return Verdict(HELD, True, holder=holder)
        detail = f"{np.count_nonzero(spending)} of {len(rows)} devices spend reserve that no other bus needs"
        return Verdict(HELD, False, detail, rows[spending][np.argsort(-ratio[spending])], holder=holder)

    def _set_badly(self, case: Overdue, held: Held) -> bool:
        """The product's own settings are no excuse, unless the regulator's other customers leave no room for better."""
        for terminal in filter(self._upstream.on_standby, set(held.terminal[case.buses].tolist())):
            section_pu = case.v_pu[(held.terminal == terminal) & self._plant.scenario.buses.watched]
            if not (self._plant.side_of(section_pu + case.side * SHOCK_PU) == -case.side).any():
                return True
        return False
