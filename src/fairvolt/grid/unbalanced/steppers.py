"""Regulator and capacitor controls, which act as those of OpenDSS do in its time mode."""

from copy import copy
from typing import NamedTuple

import numpy as np

from fairvolt.array_types import GivenComplexes, IndexTable, Int16s
from fairvolt.compiled import Doubles, Flags, Indices, clip, compiled, kernel
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.grid.unbalanced.probes import probes_by_tap
from fairvolt.grid.unbalanced.wishes import Blocks, Capacitors, Regulators, capacitor_wish, placed, tap_wish
from fairvolt.units import TICK_S, Array

_ROUNDING_S = 1e-6
_QUICKEST_STEP_S = 1.0
_NO_FLAGS, _NO_STEPS = np.empty(0, bool), np.empty(0, np.intp)


def step_wait_ticks(circuit: Circuit) -> Array:
    """(2, steppers): how long a stepper must have stood still before a step up, and before a step down."""
    wait_s = np.full((2, len(circuit.switch_name)), _QUICKEST_STEP_S)
    wait_s[:, circuit.regulators["switch"]] = circuit.regulators["tap_delay_s"]
    wait_s[0, circuit.capacitors["switch"]] = circuit.capacitors["dead_s"]
    return np.ceil(np.maximum(wait_s, _QUICKEST_STEP_S) / TICK_S - _ROUNDING_S).astype(np.int32)


class _Steppers(NamedTuple):
    regulators: Regulators
    capacitors: Capacitors
    blocks: Blocks
    neutral_block: Indices  # these three are for each of the circuit's steppers
    nodes: IndexTable
    step_s: Doubles
    probe_y: Blocks
    watched_regulator: Indices  # these two are for each capacitor
    neutral_probes: Indices
    probe_nodes: IndexTable
    stepper: Indices  # these three are for each control
    lowest: Indices
    highest: Indices


class _Timers(NamedTuple):
    left_s: Doubles  # until it acts; inf while it is content
    open_s: Doubles  # since a capacitor last opened
    unready_s: Doubles  # what is left of a step's time, after one that a controller asked for
    reversed: Flags
    turning_s: Doubles  # how long the flow has been against a regulator's setting


class StepperControls:
    """The controls are the regulators', and then the capacitors'."""

    lasting = _Timers._fields

    def __init__(self, circuit: Circuit, place: Array) -> None:
        """`place` says where each of the circuit's nodes is in the solutions that it will be shown."""
        stepper = np.concatenate([circuit.regulators["switch"], circuit.capacitors["switch"]]).astype(np.intp)
        self._steppers = _Steppers(
            placed(circuit.regulators, place),
            placed(circuit.capacitors, place),
            circuit.switch_y.astype(complex, "C"),
            circuit.neutral_block.astype(np.intp),
            place[circuit.switch_nodes],
            step_wait_ticks(circuit)[1] * TICK_S,
            *probes_by_tap(circuit),
            place[circuit.probe_nodes],
            stepper,
            *circuit.switch_range[stepper].T.astype(np.intp, "C"),
        )
        self._start()

    def __len__(self) -> int:
        return len(self._steppers.stepper)

    def anew(self) -> "StepperControls":
        """The same controls, with nothing in their timers."""
        (fresh := copy(self))._start()
        return fresh

    def advance(self, v: Array, positions: Array, leased: Array | None = None, by: Array | None = None) -> Array:
        """The positions one tick later. Steppers that are `leased` move `by` that much, and their controls wait."""
        leased, by = (_NO_FLAGS, _NO_STEPS) if leased is None or by is None else (leased, by)
        _advance(
            self._steppers, self._timers(), v, moved := positions.astype(np.int16), leased, by, np.empty(len(self))
        )
        return moved

    def settle(self, v: Array, positions: Array) -> Array:
        """The next positions on the way to rest, with no time passing. The quickest controls go first."""
        _settle(self._steppers, self._timers(), v, moved := positions.astype(np.int16), *np.empty((2, len(self))))
        return moved

    def let_pass(self, seconds: float) -> None:
        """Each timer that runs is that much further, as if the voltages had stood still meanwhile."""
        self.left_s -= seconds
        self.open_s += seconds
        self.turning_s += seconds * (self.turning_s > 0)

    def _start(self) -> None:
        regulators = len(self._steppers.regulators)
        self.left_s, self.open_s = np.full(len(self), np.inf), np.full(len(self) - regulators, np.inf)
        self.unready_s, self.turning_s = np.zeros(len(self)), np.zeros(regulators)
        self.reversed = np.zeros(regulators, bool)

    def _timers(self) -> _Timers:
        return _Timers(self.left_s, self.open_s, self.unready_s, self.reversed, self.turning_s)


@kernel
def _advance(
    own: _Steppers, timers: _Timers, v: GivenComplexes, positions: Int16s, leased: Flags, by: Indices, steps: Doubles
) -> None:
    """`leased` and `by` are empty where no stepper has a controller. `steps` is room, for each control."""
    for control in range(len(own.stepper)):
        stepper, bank = own.stepper[control], control - len(own.regulators)
        wish, delay_s, turning = _wish(own, timers, v, positions, control)
        if len(leased):
            wish, delay_s = 0.0 if leased[stepper] else wish, max(delay_s, timers.unready_s[control])
            timers.unready_s[control] = own.step_s[stepper] if by[stepper] else timers.unready_s[control] - TICK_S
            if bank >= 0 and by[stepper] < 0:
                timers.open_s[bank] = -TICK_S
        waiting_s = delay_s if np.isinf(timers.left_s[control]) else timers.left_s[control] - TICK_S
        timers.left_s[control] = waiting_s if wish else np.inf
        if bank >= 0:
            timers.open_s[bank] += TICK_S
        else:
            timers.turning_s[control] = (timers.turning_s[control] + TICK_S) * turning
            if timers.turning_s[control] > own.regulators[control]["reverse_delay_s"] + TICK_S - _ROUNDING_S:
                timers.reversed[control], timers.turning_s[control] = not timers.reversed[control], 0.0
        steps[control] = 0
        if timers.left_s[control] < _ROUNDING_S:
            timers.left_s[control] = np.inf if bank >= 0 else own.regulators[control]["tap_delay_s"]
            steps[control] = np.sign(wish)
            if bank >= 0 and wish < 0:
                timers.open_s[bank] = 0.0
    for stepper in range(len(by)):
        positions[stepper] += by[stepper]
    _move(own, positions, steps)


@kernel
def _settle(
    own: _Steppers, timers: _Timers, v: GivenComplexes, positions: Int16s, steps: Doubles, delay_s: Doubles
) -> None:
    first_s = np.float64(np.inf)
    for control in range(len(steps)):
        if _wish(own, timers, v, positions, control)[2]:
            timers.reversed[control] = not timers.reversed[control]
        steps[control], delay_s[control], _ = _wish(own, timers, v, positions, control)
        first_s = min(first_s, delay_s[control]) if steps[control] else first_s
    for control in range(len(steps)):
        # Regulators in series each see the error of those above them, so none takes its whole wish at once.
        steps[control] = np.sign(steps[control]) * max(abs(steps[control]) // 2, 1.0) * (delay_s[control] <= first_s)
    _move(own, positions, steps)


@compiled
def _move(own: _Steppers, positions: Array, steps: Array) -> None:
    """Of several controls that move one stepper, the last has its way."""
    for control in range(len(steps)):
        wanted = clip(positions[own.stepper[control]] + steps[control], own.lowest[control], own.highest[control])
        steps[control] = wanted if steps[control] else np.nan
    for control in range(len(steps)):
        if not np.isnan(steps[control]):
            positions[own.stepper[control]] = steps[control]


@compiled
def _wish(own: _Steppers, timers: _Timers, v: Array, positions: Array, control: int) -> tuple[float, float, bool]:
    """How many steps a control wants to move, how long it waits first, and whether the flow is against a regulator."""
    stepper, bank = own.stepper[control], control - len(own.regulators)
    at = positions[stepper]
    if bank < 0:
        block, nodes = own.blocks[own.neutral_block[stepper] + at], own.nodes[stepper]
        wish, delay_s, turning = tap_wish(own.regulators[control], block, nodes, v, at, timers.reversed[control])
    else:
        capacitor, probes = own.capacitors[bank], slice(3 * bank, 3 * bank + 3)
        watched = own.watched_regulator[bank]
        probe_y = own.probe_y[own.neutral_probes[bank] + (positions[watched] if watched >= 0 else 0)]
        wish, turning = float(capacitor_wish(capacitor, probe_y, own.probe_nodes[probes], v)), False
        dead_s = capacitor["dead_s"] * (own.highest[control] == 1)  # OpenDSS gives a bank of several steps none
        closing_s = capacitor["on_delay_s"] + max(dead_s - timers.open_s[bank], 0.0)
        delay_s = closing_s if wish > 0 else capacitor["off_delay_s"]
    return clip(wish, own.lowest[control] - at, own.highest[control] - at), delay_s, turning
