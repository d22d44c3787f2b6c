"""The best that any unequal dispatch of a group could do for its buses: a linear program."""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from fairvolt.audit.plant import Plant
from fairvolt.audit.whatif import WhatIf
from fairvolt.units import TICKS_PER_S, Array

CLOSE_TO_BEST_PU = 0.005

_BUSES_ADDED = 6
_MOST_BUSES = 60  # past this, those that do not bind are dropped
_MAX_ROUNDS = 30
_STEP_SHARES = np.array([1, 0.5, 0.2, 0.05])
_FRUITLESS_TICKS, _SAME_QUESTION_PU = 10 * TICKS_PER_S, 5e-4
_SOLVED_PU = 2e-4
_WORST_PU = 1e6
_GRADIENTS_KEPT = 500


@dataclass(frozen=True)
class _Proof:
    """The program's dual: a weighted mean of some buses' excess. The worst is never less, at later ticks too."""

    buses: Array
    weight: Array  # positive for a high bus
    edge_pu: float
    gradient: Array  # (2, devices): of that mean, for a kW and a kvar

    def floor_pu(self, what_if: WhatIf) -> float:
        moves = self.gradient[:, what_if.rows] * (what_if.limits - what_if.recorded)
        return float(self.weight @ what_if.recorded_pu[self.buses] - self.edge_pu + moves.min(axis=0).sum())


def _furthest(v_pu: Array) -> Array:
    by_voltage = np.argsort(v_pu)
    return np.union1d(by_voltage[:_BUSES_ADDED], by_voltage[-_BUSES_ADDED:])


class BestDispatch:
    """Brackets the least excess, which is how far the worst bus lies outside the band; negative if all are inside.

    The program starts from the recorded outputs. It takes in buses as its solution pushes them out, and only for as
    long as a question is still open.
    """

    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self._gradient = lru_cache(_GRADIENTS_KEPT)(lambda bus: np.array(plant.network.sensitivity(bus), np.float32))
        self._proofs: dict[int, _Proof] = {}  # these two by the first of the devices
        self._fruitless: dict[int, tuple[int, float, bool | None]] = {}

    def reaches(self, what_if: WhatIf, excess_pu: float) -> bool | None:
        """Whether some dispatch leaves no more than this. None if the program cannot tell."""
        first = int(what_if.rows[0])
        if self._disproved(what_if, excess_pu):
            return False
        # A search that found nothing and proved nothing is the dearest, and would be the same a tick later.
        tick, asked_pu, answer = self._fruitless.get(first, (0, np.inf, None))
        if what_if.tick - tick < _FRUITLESS_TICKS and abs(excess_pu - asked_pu) < _SAME_QUESTION_PU:
            return answer
        answer = self._search(what_if, excess_pu)
        if not answer and not self._disproved(what_if, excess_pu):
            self._fruitless[first] = what_if.tick, excess_pu, answer
        return answer

    def _disproved(self, what_if: WhatIf, excess_pu: float) -> bool:
        proof = self._proofs.get(int(what_if.rows[0]))
        return bool(proof and np.isin(proof.buses, what_if.buses).all() and proof.floor_pu(what_if) > excess_pu)

    def _search(self, what_if: WhatIf, excess_pu: float) -> bool | None:
        commands, v_pu = what_if.recorded, what_if.recorded_pu[what_if.buses]
        places, reached_pu, floor_pu = _furthest(v_pu), self._plant.excess_pu(v_pu), -np.inf
        for _ in range(_MAX_ROUNDS):
            solved = self._solve(what_if, what_if.buses[places], commands, v_pu[places])
            if solved is None:
                return None
            aim, floor_pu, proof = solved
            self._proofs[int(what_if.rows[0])] = proof
            if floor_pu > excess_pu:
                return False
            # Real wires bend, so part of the way may be better than all of it.
            tried = commands + _STEP_SHARES[:, None, None] * (aim - commands)
            tried_pu = what_if.voltages(tried[:, 0], tried[:, 1])
            excesses_pu = [self._plant.excess_pu(each) for each in tried_pu]
            if len(places) > _MOST_BUSES:
                places = np.flatnonzero(np.isin(what_if.buses, proof.buses))
            known, best = places, int(np.argmin(excesses_pu))
            if gained := excesses_pu[best] < reached_pu:
                commands, v_pu, reached_pu = tried[best], tried_pu[best], excesses_pu[best]
            places = np.unique(np.r_[places, _furthest(tried_pu[0]), _furthest(v_pu)])
            if reached_pu <= excess_pu or reached_pu - floor_pu < _SOLVED_PU:
                return reached_pu <= excess_pu
            if not gained and len(places) == len(known):
                break
        return False if reached_pu - floor_pu < CLOSE_TO_BEST_PU else None

    def _solve(self, what_if: WhatIf, buses: Array, commands: Array, v_pu: Array) -> tuple[Array, float, _Proof] | None:
        from scipy.optimize import linprog

        (low_pu, high_pu), least, most = self._plant.scenario.band_pu, *what_if.limits
        gradients = np.array([self._gradient(bus) for bus in buses.tolist()])
        # In thousandths of a per unit, which suits the solver's tolerances.
        slopes = 1000 * gradients[..., what_if.rows].reshape(len(buses), -1).astype(float)
        at_neutral = 1000 * v_pu - slopes @ commands.ravel()
        best = linprog(
            np.r_[np.zeros(commands.size), 1],
            np.column_stack([np.vstack([-slopes, slopes]), np.full(2 * len(slopes), -1000)]),
            np.r_[at_neutral - 1000 * low_pu, 1000 * high_pu - at_neutral],
            bounds=np.column_stack([np.r_[least.ravel(), -1], np.r_[most.ravel(), _WORST_PU]]),
            options={"presolve": False},
        )
        if not best.success:
            return None
        low, high = -1000 * best.ineqlin.marginals.reshape(2, -1)
        weight, binding = high - low, low + high > 0
        edge_pu = float(high.sum() * high_pu - low.sum() * low_pu)
        proof = _Proof(buses[binding], weight[binding], edge_pu, np.tensordot(weight, gradients, 1))
        return best.x[:-1].reshape(2, -1), best.x[-1], proof
