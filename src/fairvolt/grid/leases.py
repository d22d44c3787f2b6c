"""A member regulator's or capacitor's side of the conversation with its controller.

An accepted command with `leased` set holds the stepper's own control off for as long as any command lives, and asks for
a position. The mechanism goes toward it a step at a time, and refuses a step that its range or its timing forbids.
"""

from collections import Counter

import numpy as np

from fairvolt.grid.network import Network
from fairvolt.grid.terminals import Terminals
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.grid.unbalanced.steppers import step_wait_ticks
from fairvolt.scenario.members import stepper_rows
from fairvolt.scenario.model import Scenario
from fairvolt.signals import LONG_STILL_TICKS
from fairvolt.units import COMMAND_LIFE_TICKS, Array


class Leases:
    """Arrays have a value for each of the circuit's steppers."""

    lasting = ("_still_ticks",)

    def __init__(self, scenario: Scenario, resumed: bool = False) -> None:
        """A simulator that has `resumed` takes it that its steppers just moved, unless it recalls when they did."""
        self._rows = stepper_rows(scenario)
        self._still_ticks = np.full(len(self._rows), 0 if resumed else LONG_STILL_TICKS)
        if scenario.circuit is not None and len(self._rows):
            circuit = Circuit.from_arrays(scenario.circuit)
            self._range, self._wait_ticks = circuit.switch_range.T, step_wait_ticks(circuit)

    def advance(self, network: Network, terminals: Terminals, age_ticks: Array) -> None:
        """Moves the steppers for one tick: by their controllers where leased, and elsewhere by their own controls."""
        rows, before = self._rows, network.steppers
        if not len(rows):
            network.advance()
            return
        self._still_ticks = np.minimum(self._still_ticks + 1, LONG_STILL_TICKS)
        leased = terminals.leased[rows] & terminals.in_force("enrolled")[rows] & (age_ticks[rows] <= COMMAND_LIFE_TICKS)
        wanted = np.where(leased, terminals.position[rows], before)
        beyond = (wanted < self._range[0]) | (wanted > self._range[1])
        early = (wanted != before) & (self._still_ticks < np.where(wanted > before, *self._wait_ticks))
        if beyond.any() or early.any():
            terminals.refused += Counter(out_of_range=int(beyond.sum()), too_soon=int(early.sum()))
        network.advance(leased, np.sign(wanted - before) * ~(beyond | early))
        self._still_ticks[network.steppers != before] = 0

    def show(self, network: Network, measured: Array) -> None:
        """Adds each stepper's position indicator to its row of the measurements."""
        if len(self._rows):
            measured["position"][self._rows], measured["still_ticks"][self._rows] = network.steppers, self._still_ticks
