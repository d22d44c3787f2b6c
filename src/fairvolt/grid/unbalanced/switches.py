"""Regulator and capacitor controls, which act as those of OpenDSS do in its time mode."""

import numpy as np

from fairvolt.grid.unbalanced.circuit import (
    BY_CURRENT,
    BY_KVAR,
    BY_VOLTAGE,
    HIGHEST,
    LOWEST,
    MEAN,
    NEUTRAL,
    OTHER_SIDE,
    Circuit,
)
from fairvolt.units import TICK_S, Array

_BY_FLOW = ("drop", "drop_abs", "target_v", "band_v")
_ROUNDING_S = 1e-6
_QUICKEST_STEP_S = 1.0


def step_wait_ticks(circuit: Circuit) -> Array:
    """(2, switches): how long a switch must have stood still before a step up, and before a step down."""
    wait_s = np.full((2, len(circuit.switch_name)), _QUICKEST_STEP_S)
    wait_s[:, circuit.regulators["switch"]] = circuit.regulators["tap_delay_s"]
    wait_s[0, circuit.capacitors["switch"]] = circuit.capacitors["dead_s"]
    return np.ceil(np.maximum(wait_s, _QUICKEST_STEP_S) / TICK_S - _ROUNDING_S).astype(np.int32)


class SwitchControls:
    """Arrays have the regulators first, then the capacitors."""

    def __init__(self, circuit: Circuit, place: Array) -> None:
        """`place` says where each of the circuit's nodes is in the solutions that it will be shown."""
        self._circuit = circuit
        self._regulators, self._capacitors = _columns(circuit.regulators, place), _columns(circuit.capacitors, place)
        self._switch_nodes, self._probe_nodes = place[circuit.switch_nodes], place[circuit.probe_nodes]
        self._switch = np.concatenate([self._regulators["switch"], self._capacitors["switch"]])
        self._lowest, self._highest = circuit.switch_range[self._switch].T
        self._is_regulator = np.arange(len(self._switch)) < len(circuit.regulators)
        self._left_s = np.full(len(self._switch), np.inf)  # until it acts; inf while it is content
        self._open_s = np.full(len(circuit.capacitors), np.inf)  # since it last opened
        self._step_s = step_wait_ticks(circuit)[1, self._switch] * TICK_S
        self._unready_s = np.zeros(len(self._switch))  # what is left of that, after a step that a controller asked for
        self._reversed, self._turning = np.zeros((2, len(circuit.regulators)), bool)
        self._turning_s = np.zeros(len(circuit.regulators))  # how long the flow has been against its setting
        conductor, (first, end) = np.arange(circuit.switch_nodes.shape[1]), circuit.regulators["terminal"].T
        self._terminal = (conductor >= first[:, None]) & (conductor < end[:, None])

    def __len__(self) -> int:
        return len(self._switch)

    def advance(self, v: Array, positions: Array, leased: Array | None = None, by: Array | None = None) -> Array:
        """The positions one tick later. Switches that are `leased` move `by` that much, and their controls wait."""
        wish, delay_s = self._wishes(v, positions)
        if leased is not None and by is not None:
            wish *= ~leased[self._switch]
            delay_s = np.maximum(delay_s, self._unready_s)
            self._unready_s = np.where(by[self._switch] != 0, self._step_s, self._unready_s - TICK_S)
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
        moved[self._switch[acting]] = np.clip(positions[self._switch] + by, self._lowest, self._highest)[acting]
        return moved

    def _wishes(self, v: Array, positions: Array) -> tuple[Array, Array]:
        """How many steps each control wants to move, and how long it waits first."""
        v = np.append(v, 0)  # so that the ground can be indexed
        parts = self._tap_wishes(v, positions), self._capacitor_wishes(v)
        wish, delay_s = (np.concatenate(part) for part in zip(*parts, strict=True))
        at = positions[self._switch]
        return np.clip(wish, self._lowest - at, self._highest - at), delay_s

    def _tap_wishes(self, v: Array, positions: Array) -> tuple[Array, Array]:
        control, each, way = self._regulators, np.arange(len(self._reversed)), self._reversed.astype(int)
        switch, volts = control["switch"], _sensed(control, v)
        phase = np.where(control["volt_pick"] == LOWEST, np.abs(volts).argmin(axis=1), np.abs(volts).argmax(axis=1))
        own_v = v[self._switch_nodes[switch]]
        currents = (self._circuit.blocks(positions)[switch] * own_v[:, None, :]).sum(axis=2)
        back_kw = ((own_v * currents.conj()).real * self._terminal).sum(axis=1)
        self._turning = np.where(self._reversed, -back_kw, back_kw) > control["reverse_kw"]

        current = currents[each, control["conductors"][each, phase]]
        drop, drop_abs, target_v, band_v = (control[name][each, way] for name in _BY_FLOW)
        seen_v = np.abs(volts[each, phase] + drop * current) - drop_abs * np.abs(current)
        facing_back = self._reversed & (control["in_reverse"] == OTHER_SIDE)
        error_v = target_v - seen_v / (1 + facing_back * positions[switch] * control["step_pu"])
        own_bus = (control["limit_nodes"] == control["volt_nodes"][:, 0]).all(
            axis=1
        )  # then it watches the chosen phase
        terminal_v = np.abs(np.diff(v[control["limit_nodes"]])[:, 0]) * control["limit_scale"]
        room_v = control["limit_v"] - np.where(own_bus, np.abs(volts[each, phase]), terminal_v)
        boost_v = np.where(room_v < 0, room_v, error_v * (np.abs(error_v) > band_v / 2))
        wish = np.round(boost_v / control["step_v"]) * np.where(facing_back, -1, 1)
        haste = np.where(control["inverse_time"], np.clip(2 * np.abs(error_v) / band_v, 1, 10), 1)
        resting = self._reversed & (control["in_reverse"] == NEUTRAL)
        delay_s = np.where(resting, control["tap_delay_s"], control["delay_s"] / haste)
        return np.where(resting, -positions[switch], wish), delay_s

    def _capacitor_wishes(self, v: Array) -> tuple[Array, Array]:
        control = self._capacitors
        volts = _pick(np.abs(_sensed(control, v)), control["volt_pick"])
        current = (self._circuit.probe_y * v[self._probe_nodes]).sum(axis=1).reshape(-1, 3)
        kvar = (v[control["flow_nodes"]] * current.conj()).imag.sum(axis=1)
        amps = _pick(np.abs(current), control["amp_pick"]) * control["amp_scale"]
        by = control["by"]
        value = volts * (by == BY_VOLTAGE) + amps * (by == BY_CURRENT) + kvar * (by == BY_KVAR)
        sense = np.where(by == BY_VOLTAGE, -1, 1)
        wish = 1.0 * (sense * (value - control["on"]) > 0) - (sense * (value - control["off"]) < 0)
        wish = np.where(volts < control["low_v"], 1, np.where(volts > control["high_v"], -1, wish))
        dead_s = control["dead_s"] * (self._highest[~self._is_regulator] == 1)  # OpenDSS gives a bank of steps none
        closing_s = control["on_delay_s"] + np.maximum(dead_s - self._open_s, 0)
        return wish, np.where(wish > 0, closing_s, control["off_delay_s"])


def _columns(table: Array, place: Array) -> dict[str, Array]:
    return {
        name: place[table[name]] if name.endswith("_nodes") else table[name].copy() for name in table.dtype.names or ()
    }


def _sensed(control: dict[str, Array], v: Array) -> Array:
    ends = v[control["volt_nodes"]]
    return (ends[..., 0] - ends[..., 1]) * control["volt_scale"][:, None]


def _pick(phases: Array, how: Array) -> Array:
    others = np.where(how == MEAN, phases.mean(axis=1), phases.min(axis=1))
    return np.where(how == HIGHEST, phases.max(axis=1), others)
