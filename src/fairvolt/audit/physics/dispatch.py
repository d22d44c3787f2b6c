"""Whether any unequal dispatch of a group could keep each of its buses within given limits: a linear program."""

from dataclasses import dataclass

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.whatif import WhatIf
from fairvolt.units import TICKS_PER_S, Array

_BUSES_ADDED = 6
_MOST_BUSES = 60  # past this, those that do not bind are dropped
_MAX_ROUNDS = 30
_STEP_SHARES = np.array([1, 0.5, 0.2, 0.05])
_FRUITLESS_TICKS, _SAME_QUESTION_PU = 10 * TICKS_PER_S, 5e-4
_SOLVED_PU, _UNSOLVED_PU = 2e-4, 0.005  # between the program's bound and what real wires were seen to give
_WORST_PU = 1e6
_GRADIENTS_KEPT = 500


@dataclass(frozen=True)
class _Proof:
    """The program's dual: a weighted mean of some buses' overshoot. The worst is never less, at later ticks too."""

    buses: Array
    weight: Array  # (low and high limit, buses)
    gradient: Array  # (2, devices): of that mean, for a kW and a kvar

    def floor_pu(self, what_if: WhatIf, limits_pu: Array) -> float:
        if not np.isin(self.buses, what_if.buses).all():
            return -np.inf
        moves = self.gradient[:, what_if.rows] * (what_if.limits - what_if.recorded)
        past_pu = _past(what_if.recorded_pu[self.buses], limits_pu[:, what_if.buses.searchsorted(self.buses)])
        return float((self.weight * past_pu).sum() + moves.min(axis=0).sum())


def _past(v_pu: Array, limits_pu: Array) -> Array:
    """(low and high limit, buses): how far each voltage is past it."""
    return np.array([limits_pu[0] - v_pu, v_pu - limits_pu[1]])


def _furthest(v_pu: Array, limits_pu: Array) -> Array:
    return np.unique(np.argsort(_past(v_pu, limits_pu))[:, -_BUSES_ADDED:])


class Dispatch:
    """Brackets the least overshoot, which is how far the worst bus lies past its limits; negative if none does.

    The program starts from the recorded outputs. It takes in buses as its solution pushes them out, and only for as
    long as a question is still open. Each object serves one kind of question, since it keeps its proofs.
    """

    def __init__(self, plant: Plant) -> None:
        self._network = plant.network
        self._gradients: dict[int, Array] = {}
        self._proofs: dict[int, _Proof] = {}  # these two by the first of the devices
        self._fruitless: dict[int, tuple[int, Array, bool | None]] = {}

    def reaches(self, what_if: WhatIf, limits_pu: Array) -> bool | None:
        """`limits_pu` is (low and high, buses). None if the program cannot tell."""
        first = int(what_if.rows[0])
        if self.floor_pu(what_if, limits_pu) > 0:
            return False
        # A search that found nothing and proved nothing is the dearest, and would be the same a tick later.
        tick, asked_pu, answer = self._fruitless.get(first, (0, np.zeros(0), None))
        recent = what_if.tick - tick < _FRUITLESS_TICKS and asked_pu.shape == limits_pu.shape
        if recent and abs(limits_pu - asked_pu).max() < _SAME_QUESTION_PU:
            return answer
        answer = self._search(what_if, limits_pu)
        if not answer and self.floor_pu(what_if, limits_pu) <= 0:
            self._fruitless[first] = what_if.tick, limits_pu, answer
        return answer

    def floor_pu(self, what_if: WhatIf, limits_pu: Array) -> float:
        """An overshoot that no dispatch gets under, as far as earlier questions have shown."""
        proof = self._proofs.get(int(what_if.rows[0]))
        return proof.floor_pu(what_if, limits_pu) if proof else -np.inf

    def _search(self, what_if: WhatIf, limits_pu: Array) -> bool | None:
        commands, v_pu = what_if.recorded, what_if.recorded_pu[what_if.buses]
        places, reached_pu, floor_pu = _furthest(v_pu, limits_pu), _past(v_pu, limits_pu).max(), -np.inf
        for _ in range(_MAX_ROUNDS):
            solved = self._solve(what_if, what_if.buses[places], commands, _past(v_pu, limits_pu)[:, places])
            if solved is None:
                return None
            aim, floor_pu, proof = solved
            self._proofs[int(what_if.rows[0])] = proof
            if floor_pu > 0:
                return False
            # Real wires bend, so part of the way may be better than all of it.
            tried = commands + _STEP_SHARES[:, None, None] * (aim - commands)
            tried_pu = what_if.voltages(tried[:, 0], tried[:, 1])
            overshoots_pu = [_past(each, limits_pu).max() for each in tried_pu]
            if len(places) > _MOST_BUSES:
                places = np.flatnonzero(np.isin(what_if.buses, proof.buses))
            known, best = places, int(np.argmin(overshoots_pu))
            if gained := overshoots_pu[best] < reached_pu:
                commands, v_pu, reached_pu = tried[best], tried_pu[best], overshoots_pu[best]
            places = np.unique(np.r_[places, _furthest(tried_pu[0], limits_pu), _furthest(v_pu, limits_pu)])
            if reached_pu <= 0 or reached_pu - floor_pu < _SOLVED_PU:
                return bool(reached_pu <= 0)
            if not gained and len(places) == len(known):
                break
        return False if reached_pu - floor_pu < _UNSOLVED_PU else None

    def _solve(
        self, what_if: WhatIf, buses: Array, commands: Array, past_pu: Array
    ) -> tuple[Array, float, _Proof] | None:
        from scipy.optimize import linprog

        least, most = what_if.limits
        gradients = np.array([self._gradient(bus) for bus in buses.tolist()])
        # In thousandths of a per unit, which suits the solver's tolerances.
        slopes = 1000 * gradients[..., what_if.rows].reshape(len(buses), -1).astype(float)
        slopes = np.vstack([-slopes, slopes])
        best = linprog(
            np.r_[np.zeros(commands.size), 1],
            np.column_stack([slopes, np.full(len(slopes), -1000)]),
            slopes @ commands.ravel() - 1000 * past_pu.ravel(),
            bounds=np.column_stack([np.r_[least.ravel(), -1], np.r_[most.ravel(), _WORST_PU]]),
            options={"presolve": False},
        )
        if not best.success:
            return None
        weight = -1000 * best.ineqlin.marginals.reshape(2, -1)
        binding = weight.sum(axis=0) > 0
        proof = _Proof(buses[binding], weight[:, binding], np.tensordot(weight[1] - weight[0], gradients, 1))
        return best.x[:-1].reshape(2, -1), best.x[-1], proof

    def _gradient(self, bus: int) -> Array:
        if bus not in self._gradients:
            if len(self._gradients) >= _GRADIENTS_KEPT:
                self._gradients.clear()
            self._gradients[bus] = np.array(self._network.sensitivity(bus), np.float32)
        return self._gradients[bus]
