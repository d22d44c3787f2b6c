"""How far each box's probe moves the voltage at other homes."""

from collections.abc import Sequence

import numpy as np

from fairvolt.operator.probe_turns import Reach
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tree import sums_along
from fairvolt.units import KVAR_SHARE

_SECONDARY_KV = 1.0
# A probe steps by half of its vars and a tenth of its power. On the primary all of that may be on one phase.
_VAR_SHARE, _POWER_SHARE, _PHASES = KVAR_SHARE / 2, 0.1, 3


def probe_reaches(scenario: Scenario, rows: Sequence[int]) -> dict[str, Reach]:
    """By name, in the order of a walk along the wires."""
    buses, devices, parent = scenario.buses, scenario.devices, scenario.buses.parent.tolist()
    ohms = (_VAR_SHARE * np.abs(buses.x_ohm) + _POWER_SHARE * buses.r_ohm) * np.where(
        buses.kv > _SECONDARY_KV, _PHASES, 1
    )
    pu_per_kva = sums_along(buses.parent, np.nan_to_num(ohms / (1000 * buses.kv**2))).tolist()
    children, boxes = [list[int]() for _ in range(len(parent) + 1)], [list[int]() for _ in parent]
    for bus, above in enumerate(parent):
        children[above].append(bus)  # the sources are last
    for row in rows:
        boxes[devices.bus[row]].append(row)
    reaches, ahead, shared = dict[str, Reach](), children[-1], 0.0
    while ahead:
        bus = ahead.pop()
        shared = min(shared, pu_per_kva[parent[bus]] if parent[bus] >= 0 else 0)
        for row in boxes[bus]:
            reaches[devices.name[row]] = Reach(round(float(devices.kva[row]), 2), float(f"{shared:.3g}"))
            shared = pu_per_kva[bus]
        ahead += children[bus]
    return reaches
