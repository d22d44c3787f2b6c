"""Buses that are held upstream: a source or a regulator's setting keeps them out of band, whatever a group does."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from fairvolt.audit.physics.plant import Plant, Point
from fairvolt.audit.physics.whatif import CORNERS, WhatIf
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.holders import SOURCE, Holders
from fairvolt.grid.solution import Rest
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.units import Array

HELD_PU = 0.005

_BESIDE_PU = 0.01  # a bus no further out than this beyond its holder's terminal has that terminal's voltage to blame
_LINEAR_PU = 1e-3  # so small a change is taken from the linear response, with the steppers where they rested


@dataclass(frozen=True)
class Held:
    side: Array  # for each bus: -1 if it is held high, 1 if low, else 0
    terminal: Array  # for each bus, the bus where its holder is


class Resting:
    """Brings the steppers to rest, unless an earlier answer lies so near that it serves."""

    def __init__(self, plant: Plant) -> None:
        self._plant, self._network = plant, plant.network
        self._last: tuple[Point, Rest] | None = None

    def at(self, point: Point) -> Rest:
        if self._network is not self._plant.network:
            self._network, self._last = self._plant.network, None
        if self._last is not None:
            old, rest = self._last
            if all(np.array_equal(getattr(point, n), getattr(old, n)) for n in ("steppers", "load", "source_pu")):
                change_pu = self._network.response(point.kw - old.kw, point.kvar - old.kvar)
                if abs(change_pu).max() < _LINEAR_PU:
                    return rest._replace(v_pu=rest.v_pu + change_pu)
        rest = self._network.at_rest(point.kw, point.kvar, point.load, point.source_pu, point.steppers)
        self._last = point, rest
        return rest


class Upstream:
    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self._resting = {int(ratio): Resting(plant) for ratio in CORNERS}

    @property
    def holders(self) -> Holders:
        return self._plant.territory.holders

    def on_standby(self, terminal: int) -> bool:
        """Whether its holder is a regulator on settings that fairvolt has left in it."""
        return bool(self._standby_steppers) and self.holders.stepper_of[terminal] in self._standby_steppers

    @cached_property
    def _standby_steppers(self) -> set[int]:
        own, network = self._plant.scenario.circuit, self._plant.network
        if own is None or not isinstance(network, UnbalancedNetwork):
            return set()
        regulators = network.circuit.regulators
        return set(regulators["switch"][regulators != own["regulators"]].tolist())

    def name(self, terminal: int) -> str:
        scenario = self._plant.scenario
        return f"source {scenario.buses.name[terminal]}" if scenario.circuit is None else self.holders.name(terminal)

    def held(self, stretch: Stretch, at: int, rows: Array, point: Point, commanded: Array | None = None) -> Held:
        """As `rows` see it, with all else as at `point`. A `commanded` stepper's setting holds nothing."""
        plant, buses = stretch.plant, stretch.plant.scenario.buses
        if plant.scenario.circuit is None:  # only a source's own bus, which no device moves at all
            sides = plant.side_of(stretch.voltages.solved_pu[at]) * (buses.watched & (buses.parent < 0))
            return Held(sides, np.arange(len(buses)))
        what_if = WhatIf(stretch, at, rows, rows[:0])
        neutral = what_if.at_ratio(0, point, rows)
        neutral_pu, steppers, _ = self._resting[0].at(neutral)
        neutral, terminal = replace(neutral, steppers=steppers), self.holders.terminals(steppers)
        sides = plant.side_of(neutral_pu) * buses.watched
        if commanded is not None and commanded.any():
            sides *= ~self.holders.below(commanded)
        for side in np.unique(sides[sides != 0]).tolist():
            limit = what_if.at_ratio(2 * side, neutral, rows)
            limit_pu, limit_steppers, _ = self._resting[2 * side].at(limit)
            gain_pu, still_out = side * (limit_pu - neutral_pu), plant.side_of(limit_pu) == side
            # A regulator lets its terminal wander over its own band. That is no gain if the bus stays out all the same.
            wander_pu = np.maximum(gain_pu[terminal], 0) * (still_out & (self.holders.stepper_of[terminal] != SOURCE))
            # Feeble devices move nothing either, so the holder must be seen to be the cause.
            caused = side * (limit_pu[terminal] - limit_pu) < _BESIDE_PU
            if not np.array_equal(limit_steppers, steppers):  # they took back what the group gave
                caused |= side * plant.network.response(limit.kw - neutral.kw, limit.kvar - neutral.kvar) >= HELD_PU
            held = (sides == side) & caused & (gain_pu - wander_pu < HELD_PU)
            # A regulator may rest anywhere in its band, so its setting holds no bus that headroom brings in.
            if (freed := held & ~still_out & (self.holders.stepper_of[terminal] != SOURCE)).any():
                headroom_pu = self._resting[side].at(what_if.at_ratio(side, neutral, rows)).v_pu
                held &= ~freed | (plant.side_of(headroom_pu) == side)
            sides[(sides == side) & ~held] = 0
        return Held(sides, terminal)
