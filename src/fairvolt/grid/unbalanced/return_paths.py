"""Finds a device whose current has no way back, as from a phase to the ground of an unearthed delta."""

from collections.abc import Mapping

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from fairvolt.grid.unbalanced.circuit import GROUND, Circuit, across
from fairvolt.units import Array

NO_RETURN = "has no earth or neutral that could carry its current, as on an unearthed delta"

_MOST_SHIFT_PU = 1.0  # no voltage at all lets it give its power
_LEAK_KVA = 1e-6
_SUSPECTS = 8


class ReturnPaths:
    def __init__(self, arrays: Mapping[str, Array]) -> None:
        self._circuit = Circuit.from_arrays(arrays)
        self._row_of = {name: row for row, name in enumerate(self._circuit.row_name.tolist())}
        self._solve = splu(_admittance(self._circuit)).solve

    def lacking(self, buses: Array, kva: Array) -> list[int]:
        """Some of these devices, if any lacks one. `buses` are names."""
        circuit, rows = self._circuit, np.array([self._row_of.get(name, -1) for name in buses.tolist()], int)
        is_alone = np.bincount(circuit.wires[:, 0])[rows] == 1
        (own,) = np.nonzero((rows >= 0) & is_alone & (circuit.row_nodes[rows, 1] == GROUND) & (kva > 0))
        if not len(own):
            return []
        pairs = across(circuit.row_nodes[rows[own]], circuit.row_scale[rows[own]], len(circuit.node_name))
        # All at once, and then singly those that move most.
        together_pu = abs(pairs @ self._solve(pairs.T @ (kva[own] * np.exp(1j * np.arange(len(own))))))
        suspects = np.sort(together_pu.argsort()[-_SUSPECTS:])
        per_kva = (pairs[suspects] @ self._solve(pairs[suspects].T.toarray().astype(complex))).diagonal()
        return own[suspects][abs(per_kva) * kva[own[suspects]] > _MOST_SHIFT_PU].tolist()


def _admittance(circuit: Circuit) -> sparse.csc_array:
    nodes = len(circuit.node_name)
    ends = np.array(np.broadcast_arrays(circuit.switch_nodes[:, :, None], circuit.switch_nodes[:, None, :]))
    is_live = (ends != GROUND).all(axis=0)
    places = np.hstack([circuit.y_nodes.T, ends[:, is_live], np.diag_indices(nodes)])
    y_kva = np.r_[circuit.y_kva, circuit.blocks(circuit.switch_start)[is_live], np.full(nodes, _LEAK_KVA)]
    return sparse.csc_array((y_kva, tuple(places)), shape=(nodes, nodes))
