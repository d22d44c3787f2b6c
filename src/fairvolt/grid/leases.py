"""A member regulator's or capacitor's side of the conversation with its controller.

An accepted command with `leased` set holds the stepper's own control off for as long as any command lives, and asks for
a position. The mechanism goes toward it a step at a time, and refuses a step that its range or its timing forbids.
"""

import numpy as np

from fairvolt.array_types import IndexTable, Int16s, Uint8s
from fairvolt.compiled import Flags, Indices, kernel
from fairvolt.grid.network import Network
from fairvolt.grid.terminals import OUT_OF_RANGE, TOO_SOON, SetPoints, Terminals
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.grid.unbalanced.steppers import step_wait_ticks
from fairvolt.scenario.members import fed_from_behind, stepper_rows
from fairvolt.scenario.model import Scenario
from fairvolt.signals import FED_AS_USUAL, FED_FROM_BEHIND, LONG_STILL_TICKS
from fairvolt.units import COMMAND_LIFE_TICKS, Array

_FED = 4


class Leases:
    """Arrays have a value for each of the circuit's steppers."""

    lasting = ("_still_ticks",)

    def __init__(self, scenario: Scenario, resumed: bool = False) -> None:
        """A simulator that has `resumed` takes it that its steppers just moved, unless it recalls when they did."""
        self._rows, self._buses = stepper_rows(scenario).astype(np.intp), scenario.buses
        self._still_ticks = np.full(len(self._rows), 0 if resumed else LONG_STILL_TICKS)
        if scenario.circuit is not None and len(self._rows):
            circuit, fed = Circuit.from_arrays(scenario.circuit), np.full(len(self._rows), FED_AS_USUAL)
            self._limits = np.column_stack([circuit.switch_range, *step_wait_ticks(circuit), fed]).astype(np.intp, "C")

    def note_wires(self, live: Scenario) -> None:
        if live.circuit is not None and len(self._rows):
            is_turned = fed_from_behind(self._buses, live.buses, live.circuit)
            self._limits[:, _FED] = np.where(is_turned, FED_FROM_BEHIND, FED_AS_USUAL)

    def advance(self, network: Network, terminals: Terminals, enrolled: Array, age_ticks: Array) -> None:
        """Moves the steppers for one tick: by their controllers where leased, and elsewhere by their own controls."""
        rows, before = self._rows, network.steppers
        if not len(rows):
            network.advance()
            return
        leased, by = np.empty(len(rows), bool), np.empty(len(rows), np.intp)
        own = rows, self._limits, self._still_ticks, before
        _asked_steps(*own, terminals.held, enrolled, age_ticks, terminals.refusals, leased, by)
        network.advance(leased, by)
        self._still_ticks[network.steppers != before] = 0

    def show(self, network: Network, measured: Array) -> None:
        """Adds each stepper's position indicator to its row of the measurements."""
        if len(self._rows):
            measured["position"][self._rows], measured["still_ticks"][self._rows] = network.steppers, self._still_ticks


@kernel
def _asked_steps(
    rows: Indices,
    limits: IndexTable,
    still_ticks: Indices,
    positions: Int16s,
    held: SetPoints,
    enrolled: Flags,
    age_ticks: Uint8s,
    refusals: Indices,
    leased: Flags,
    by: Indices,
) -> None:
    """Fills the last two. `limits` has the range, the waits before a step up and down, and how it is fed."""
    for stepper in range(len(rows)):
        row, before = rows[stepper], positions[stepper]
        still_ticks[stepper] = min(still_ticks[stepper] + 1, LONG_STILL_TICKS)
        fits = held.leased[row] == limits[stepper, _FED]
        leased[stepper] = fits and enrolled[row] and age_ticks[row] <= COMMAND_LIFE_TICKS
        wanted = held.position[row] if leased[stepper] else before
        beyond = not limits[stepper, 0] <= wanted <= limits[stepper, 1]
        early = wanted != before and still_ticks[stepper] < limits[stepper, 2 if wanted > before else 3]
        refusals[OUT_OF_RANGE] += beyond
        refusals[TOO_SOON] += early
        by[stepper] = 0 if beyond or early else np.sign(wanted - before)
