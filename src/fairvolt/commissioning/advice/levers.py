"""The settings that take any value: the source, then each regulator's set-point, then each one's compensation R.

Each change is counted in the pu by which it moves its customers, for a compensation at the largest current.
"""

import numpy as np

from fairvolt.commissioning.preflight.held import AtRest
from fairvolt.scenario.overrides import Override, amps_per_kva, senses_its_terminal
from fairvolt.units import Array

_LARGEST_CHANGE_PU = 0.06
_MOST_DROP_PU = 0.05
_COST_OF_DROP = 15.0  # against a set-point. Compensation makes the taps follow each cloud
_COST_OF_SOURCE = 30.0  # it feeds others too, and may belong to somebody else
_SOURCE_STEP_PU, _STEP_V = 0.005, 0.5
_LEAST_A = 1.0


class Levers:
    def __init__(self, start: AtRest) -> None:
        scenario, circuit = start.scenario, start.network.circuit
        self._source_pu, self._controls = scenario.source_pu, circuit.regulators
        self._names = circuit.switch_name[self._controls["switch"]].tolist()
        self._amps_per_kva = amps_per_kva(circuit.node_base_v, self._controls)
        self._volts = self._controls["target_v"][:, 0]
        most_kva = abs(start.per_resistance_v).max(axis=0)
        self._drop_per_pu = self._volts / np.maximum(most_kva, _LEAST_A / self._amps_per_kva)
        self._steps_pu = np.r_[_SOURCE_STEP_PU, np.tile(_STEP_V / self._volts, 2)]

        is_own = np.full(len(self._volts), scenario.regulators.control == "own")
        compensates = is_own & senses_its_terminal(self._controls) & ~start.network.ideal_regulators.faces_back
        compensates &= ~self._controls["drop_abs"].any(axis=1) & np.equal(*self._controls["drop"].real.T)
        drop_pu = self._controls["drop"][:, 0].real / self._drop_per_pu
        source_room_pu = np.clip((np.array(scenario.band_pu) - self._source_pu) * [-1, 1], 0, _LARGEST_CHANGE_PU)
        fall_pu, rise_pu = (source_room_pu + 1e-9) // _SOURCE_STEP_PU * _SOURCE_STEP_PU
        rises_pu = np.r_[rise_pu, _LARGEST_CHANGE_PU * is_own, (_MOST_DROP_PU - drop_pu).clip(0) * compensates]
        falls_pu = np.r_[fall_pu, _LARGEST_CHANGE_PU * is_own, drop_pu.clip(0) * compensates]
        # These two are for each lever's rise, and then for each one's fall.
        self.room_pu, ones = np.r_[rises_pu, falls_pu], np.ones(len(is_own))
        self.costs = np.r_[_COST_OF_SOURCE, ones, _COST_OF_DROP * ones, _COST_OF_SOURCE, ones, ones]

    def __len__(self) -> int:
        return len(self._steps_pu)

    def cost(self, change_pu: Array) -> float:
        return float(self.costs @ np.r_[change_pu, -change_pu].clip(0))

    def effects(self, rest: AtRest, moment: int, customers: Array) -> Array:
        """(customers, levers): how far each moves for 1 pu."""
        buses = rest.buses[customers]
        follows = (rest.moments[moment].sky[2] == rest.scenario.source_pu).all()
        pu_per_v = rest.network.ideal_regulators.pu_per_v[buses]
        lifted_v = -rest.per_resistance_v[moment] * self._drop_per_pu
        return np.column_stack([rest.source_response[buses] * follows, pu_per_v * self._volts, pu_per_v * lifted_v])

    def rounded(self, change_pu: Array) -> Array:
        """To what a crew can key in."""
        return np.maximum((change_pu / self._steps_pu).round() * self._steps_pu, -self.room_pu[len(self) :])

    def source_pu(self, change_pu: Array) -> float:
        return round(self._source_pu + float(change_pu[0]), 6)

    def overrides(self, change_pu: Array) -> list[Override]:
        target_pu, drop_pu = change_pu[1:].reshape(2, -1)
        found: list[Override] = []
        for row, control in enumerate(self._controls):
            settings = {}
            if target_pu[row]:
                settings = both_ways(control, "target_v", control["target_v"] + target_pu[row] * self._volts[row])
            if drop_pu[row]:
                drop = control["drop"][0].real + drop_pu[row] * self._drop_per_pu[row]
                settings["r_v_per_a"] = float(f"{round(drop / self._amps_per_kva[row], 9):.3g}") + 0.0
            if settings:
                found.append({"element": self._names[row], **settings})
        return found


def both_ways(control: Array, key: str, volts: Array) -> dict[str, float]:
    """A regulator's setting for forward flow, and for reverse flow if it has one."""
    forward_v, reverse_v = volts.round(2).tolist()
    return {key: forward_v, f"reverse_{key}": reverse_v} if np.isfinite(control["reverse_kw"]) else {key: forward_v}
