"""Who else would have had enough for a bus that its group cannot bring back: the rest of its zone, or other zones."""

from dataclasses import astuple, dataclass

import numpy as np

from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.whatif import WhatIf
from fairvolt.audit.voltage.overdue import Overdue
from fairvolt.units import TICKS_PER_S

_KEPT_TICKS = 10 * TICKS_PER_S


@dataclass(frozen=True)
class Enough:
    cut_off: bool = False  # its whole zone would have had enough
    enough_with: tuple[str, ...] = ()  # or else its zone and these, the strongest first


class Elsewhere:
    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self._known: dict[tuple[int, int, int], tuple[int, Enough]] = {}

    def enough(self, case: Overdue) -> Enough:
        """For the worst of the buses."""
        key = case.zone, case.group, case.side
        if self._known.get(key, (-NEVER,))[0] < max(case.tick - _KEPT_TICKS, case.stretch.groups.tick):
            self._known[key] = case.tick, self._solve(case)
        return self._known[key][1]

    def _solve(self, case: Overdue) -> Enough:
        plant, stretch, bus, zone_of = self._plant, case.stretch, case.buses[0], self._plant.scenario.devices.zone
        enrolled = np.flatnonzero(stretch.block.enrolled[case.at] & ~plant.is_stepper)
        outside = (stretch.groups.label[enrolled] != case.group) | (case.group < 0)
        if case.zone < 0 or not outside.any():
            return Enough()
        what_if, point = WhatIf(stretch, case.at, enrolled, case.buses), stretch.point(case.at)
        limit = what_if.at_ratio(2 * case.side, point, enrolled)
        per_kw, per_kvar = plant.network.sensitivity(bus)
        gains_pu = case.side * (per_kw * (limit.kw - point.kw) + per_kvar * (limit.kvar - point.kvar))
        gain_pu = np.bincount(zone_of, gains_pu, len(plant.scenario.zones))
        zones = np.argsort(np.where(np.arange(len(gain_pu)) == case.zone, -np.inf, -gain_pu))
        still_out = case.is_out(case.v_pu[bus] + case.side * np.cumsum(gain_pu[zones]))
        zones = zones[: still_out.argmin() + 1]
        helping = np.isin(zone_of[enrolled], zones)
        if still_out.all() or not (helping & outside).any():
            return Enough()
        # Regulators may take back what the linear response promises.
        helped = what_if.at_ratio(2 * case.side, point, enrolled[helping])
        if case.is_out(plant.network.at_rest(*astuple(helped)).v_pu[bus]):
            return Enough()
        return Enough(len(zones) == 1, tuple(plant.scenario.zones[zone] for zone in zones[1:]))
