"""For each bus of an imported feeder, the regulator or source that sets its voltage."""

import numpy as np

from fairvolt.grid.tree import Tree
from fairvolt.grid.unbalanced.bus_rows import circuit_rows
from fairvolt.grid.unbalanced.circuit import GROUND, Circuit
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

SOURCE = -1


class Holders:
    def __init__(self, scenario: Scenario) -> None:
        assert scenario.circuit is not None
        self._buses, self._tree = scenario.buses, Tree(scenario.buses.parent)
        self._circuit = circuit = Circuit.from_arrays(scenario.circuit)
        row_of_bus, parent = circuit_rows(circuit, scenario.buses), scenario.buses.parent
        node = circuit.row_nodes[row_of_bus, 0]
        self._is_source = np.isin(node, circuit.source_node) | (parent < 0)
        self.stepper_of = np.full(len(parent), SOURCE)  # at a regulator's outgoing terminals, its stepper
        for stepper in circuit.regulators["switch"]:
            on_it = np.isin(node, circuit.switch_nodes[stepper]) & (node != GROUND)
            self.stepper_of[on_it & on_it[parent] & (parent >= 0)] = stepper

    def terminals(self, steppers: Array) -> Array:
        """For each bus, the terminal bus of the nearest holder above. A regulator on its last tap holds nothing."""
        lowest, highest = self._circuit.switch_range.T
        holds = self._is_source | np.r_[(steppers > lowest) & (steppers < highest), False][self.stepper_of]
        tree, terminal = self._tree, np.zeros(len(holds), np.intp)
        for place in np.sort(tree.place[holds]):
            terminal[place : tree.end[place]] = tree.bus[place]
        return terminal[tree.place]

    def below(self, steppers: Array) -> Array:
        """For each bus, whether any of these regulators lies above it."""
        tree = self._tree
        return tree.above(np.r_[steppers, False][self.stepper_of][tree.bus])[tree.place] > 0

    def name(self, terminal: int) -> str:
        stepper = self.stepper_of[terminal]
        if stepper == SOURCE:
            return f"source {self._buses.name[terminal]}"
        return f"regulator {str(self._circuit.switch_name[stepper]).partition('.')[2]}"
