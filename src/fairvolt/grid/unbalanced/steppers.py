"""Regulator and capacitor controls, which act as those of OpenDSS do in its time mode."""

import numpy as np

from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.grid.unbalanced.wishes import capacitor_wishes, placed, tap_wishes
from fairvolt.units import TICK_S, Array

_ROUNDING_S = 1e-6
_QUICKEST_STEP_S = 1.0


def step_wait_ticks(circuit: Circuit) -> Array:
    """(2, steppers): how long a stepper must have stood still before a step up, and before a step down."""
    wait_s = np.full((2, len(circuit.switch_name)), _QUICKEST_STEP_S)
    wait_s[:, circuit.regulators["switch"]] = circuit.regulators["tap_delay_s"]
    wait_s[0, circuit.capacitors["switch"]] = circuit.capacitors["dead_s"]
    return np.ceil(np.maximum(wait_s, _QUICKEST_STEP_S) / TICK_S - _ROUNDING_S).astype(np.int32)


class StepperControls:
    """Arrays have the regulators first, then the capacitors."""

    lasting = ("_left_s", "_open_s", "_unready_s", "_reversed", "_turning_s")

    def __init__(self, circuit: Circuit, place: Array) -> None:
        """`place` says where each of the circuit's nodes is in the solutions that it will be shown."""
        self._circuit = circuit
        self._regulators, self._capacitors = placed(circuit.regulators, place), placed(circuit.capacitors, place)
        self._stepper_nodes, self._probe_nodes = place[circuit.switch_nodes], place[circuit.probe_nodes]
        self._stepper = np.concatenate([self._regulators["switch"], self._capacitors["switch"]])
        self._lowest, self._highest = circuit.switch_range[self._stepper].T
        self._is_regulator = np.arange(len(self._stepper)) < len(circuit.regulators)
        self._left_s = np.full(len(self._stepper), np.inf)  # until it acts; inf while it is content
        self._open_s = np.full(len(circuit.capacitors), np.inf)  # since it last opened
        self._step_s = step_wait_ticks(circuit)[1, self._stepper] * TICK_S
        self._unready_s = np.zeros(len(self._stepper))  # what is left of that, after a step that a controller asked for
        self._reversed, self._turning = np.zeros((2, len(circuit.regulators)), bool)
        self._turning_s = np.zeros(len(circuit.regulators))  # how long the flow has been against its setting
        # OpenDSS gives a bank of several steps no time to discharge.
        self._dead_s = circuit.capacitors["dead_s"] * (self._highest[~self._is_regulator] == 1)

    def __len__(self) -> int:
        return len(self._stepper)

    def advance(self, v: Array, positions: Array, leased: Array | None = None, by: Array | None = None) -> Array:
        """The positions one tick later. Steppers that are `leased` move `by` that much, and their controls wait."""
        wish, delay_s = self._wishes(v, positions)
        if leased is not None and by is not None:
            wish *= ~leased[self._stepper]
            delay_s = np.maximum(delay_s, self._unready_s)
            self._unready_s = np.where(by[self._stepper] != 0, self._step_s, self._unready_s - TICK_S)
            self._open_s[by[self._capacitors["switch"]] < 0] = -TICK_S
            positions = (positions + by).astype(positions.dtype)
        waiting = np.where(np.isinf(self._left_s), delay_s, self._left_s - TICK_S)
        self._left_s = np.where(wish != 0, waiting, np.inf)
        self._open_s += TICK_S
        self._turning_s = (self._turning_s + TICK_S) * self._turning
        turned = self._turning_s > self._regulators["reverse_delay_s"] + TICK_S - _ROUNDING_S
        self._reversed ^= turned
        self._turning_s[turned] = 0
        due = self._left_s < _ROUNDING_S
        if not due.any():
            return positions
        again_s = np.concatenate([self._regulators["tap_delay_s"], np.full(len(self._open_s), np.inf)])
        self._left_s[due] = again_s[due]
        self._open_s[(due & (wish < 0))[~self._is_regulator]] = 0
        return self._moved(positions, np.sign(wish) * due)

    def settle(self, v: Array, positions: Array) -> Array:
        """The next positions on the way to rest, with no time passing. The quickest controls go first."""
        self._wishes(v, positions)
        self._reversed ^= self._turning
        wish, delay_s = self._wishes(v, positions)
        first = delay_s <= delay_s[wish != 0].min(initial=np.inf)
        # Regulators in series each see the error of those above them, so none takes its whole wish at once.
        return self._moved(positions, np.sign(wish) * np.maximum(np.abs(wish) // 2, 1) * first)

    def _moved(self, positions: Array, by: Array) -> Array:
        moved = positions.copy()
        acting = by != 0
        moved[self._stepper[acting]] = np.clip(positions[self._stepper] + by, self._lowest, self._highest)[acting]
        return moved

    def _wishes(self, v: Array, positions: Array) -> tuple[Array, Array]:
        """How many steps each control wants to move, and how long it waits first."""
        capacitors, blocks = self._capacitors, self._circuit.blocks(positions)
        taps, tap_delay_s, self._turning = tap_wishes(
            self._regulators, blocks, self._stepper_nodes, v, positions.astype(np.int16), self._reversed
        )
        banks = capacitor_wishes(capacitors, self._circuit.probe_y, self._probe_nodes, v)
        closing_s = capacitors["on_delay_s"] + np.maximum(self._dead_s - self._open_s, 0)
        delay_s = np.concatenate([tap_delay_s, np.where(banks > 0, closing_s, capacitors["off_delay_s"])])
        at = positions[self._stepper]
        return np.minimum(np.maximum(np.concatenate([taps, banks]), self._lowest - at), self._highest - at), delay_s
