"""A capacitor's control reads a current through its branch's admittance, which a switch or a tap can change."""

from itertools import product

import numpy as np

from fairvolt.grid.unbalanced.circuit import BY_KVAR, GROUND, Circuit
from fairvolt.scenario.imported import Arrays
from fairvolt.units import Array


def probes_with_switches_moved(circuit: Arrays, moved: Array) -> Array:
    probe_y = circuit["probe_y"].copy()
    for switch, (bank, control) in product(np.flatnonzero(moved), enumerate(circuit["capacitors"])):
        nodes, was_closed = circuit["line_switch_nodes"][switch], circuit["line_switch_closed"][switch]
        watched, probes = circuit["probe_nodes"][3 * bank], slice(3 * bank, 3 * bank + 3)
        if _are_alike(watched, nodes):
            bus = np.char.rpartition(circuit["node_name"][np.r_[control["flow_nodes"].max(), watched]], ".")[:, 0]
            conducted = circuit["probe_y"][probes, bus[1:] != bus[0]].any()
            if conducted == was_closed:  # or else it watches a line beside the switch
                change_y = _as_probes(control, watched, nodes, circuit["line_switch_y"][switch])
                probe_y[probes] = 0 if was_closed else probe_y[probes] + change_y
    return probe_y


def probes_by_tap(circuit: Circuit) -> tuple[Array, Array, Array]:
    """Probes (sets, 3, conductors). For each bank: the regulator that it watches or -1, and its set at tap 0."""
    banks = len(circuit.capacitors)
    sets = circuit.probe_y.reshape(banks, 3, circuit.probe_y.shape[1])
    regulator, neutral_set = np.full(banks, -1), np.arange(banks)
    for stepper, (bank, control) in product(circuit.regulators["switch"], enumerate(circuit.capacitors)):
        if _are_alike(watched := circuit.probe_nodes[3 * bank], nodes := circuit.switch_nodes[stepper]):
            lowest, highest = circuit.switch_range[stepper]
            regulator[bank], neutral_set[bank] = stepper, len(sets) - lowest
            blocks = circuit.switch_y[circuit.neutral_block[stepper] + np.arange(lowest, highest + 1)]
            sets = np.concatenate([sets, [_as_probes(control, watched, nodes, y) for y in blocks]])
    return sets.astype(complex, "C"), regulator.astype(np.intp), neutral_set.astype(np.intp)


def _are_alike(watched: Array, nodes: Array) -> bool:
    return np.array_equal(watched[watched != GROUND], nodes[nodes != GROUND])


def _as_probes(control: np.void, watched: Array, nodes: Array, y: Array) -> Array:
    """From an admittance among `nodes`. A phase that fills several of the three counts once toward the kvar."""
    measured, probe_y = control["flow_nodes"], np.zeros((3, len(watched)), complex)
    probe_y[:, watched != GROUND] = y[(measured[:, None] == nodes).argmax(axis=1)][:, nodes != GROUND]
    return probe_y / ((measured[:, None] == measured).sum(axis=1, keepdims=True) if control["by"] == BY_KVAR else 1)
