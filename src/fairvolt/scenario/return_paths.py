"""Finds a device whose current has no way back, as from a phase to the ground of an unearthed delta."""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from fairvolt.scenario.imported import Arrays
from fairvolt.scenario.tables import rows_by_name
from fairvolt.units import Array

NO_RETURN = "has no earth or neutral that could carry its current, as on an unearthed delta"

_MOST_SHIFT_PU = 1.0  # no voltage at all lets it give its power
_LEAK_KVA = 1e-6
_SUSPECTS = 8


class ReturnPaths:
    def __init__(self, circuit: Arrays) -> None:
        self._row_of, self._scale = rows_by_name(circuit["row_name"]), circuit["row_scale"]
        self._node, other_end = circuit["row_nodes"].T
        self._is_to_ground = (other_end < 0) & (self._node >= 0) & (np.bincount(circuit["wires"][:, 0]) == 1)
        self._factors = splu(_admittance(circuit))

    def lacking(self, buses: Array, kva: Array) -> list[int]:
        """Some of these devices, if any lacks one. `buses` are names."""
        rows = np.array([self._row_of.get(name, -1) for name in buses.tolist()], int)
        if not len(own := np.flatnonzero((rows >= 0) & self._is_to_ground[rows] & (kva > 0))):
            return []
        each, rows, solve = np.arange(len(own)), rows[own], self._factors.solve
        meters = sparse.csr_array((self._scale[rows], (each, self._node[rows])), (len(own), self._factors.shape[0]))
        # All at once, and then singly those that move most.
        together_pu = abs(meters @ solve(meters.T @ (kva[own] * np.exp(1j * each))))
        suspects = np.sort(together_pu.argsort()[-_SUSPECTS:])
        per_kva = (meters[suspects] @ solve(meters[suspects].T.toarray().astype(complex))).diagonal()
        return own[suspects][abs(per_kva) * kva[own[suspects]] > _MOST_SHIFT_PU].tolist()


def _admittance(circuit: Arrays) -> sparse.csc_array:
    """With every stepper at its lowest position."""
    nodes, switched, positions = (
        len(circuit["node_name"]),
        circuit["switch_nodes"],
        np.ptp(circuit["switch_range"], 1) + 1,
    )
    ends = np.array(np.broadcast_arrays(switched[:, :, None], switched[:, None, :]))
    is_live, blocks = (ends >= 0).all(axis=0), circuit["switch_y"][np.cumsum(positions) - positions]
    places = np.hstack([circuit["y_nodes"].T, ends[:, is_live], np.diag_indices(nodes)])
    y_kva = np.r_[circuit["y_kva"], blocks[is_live], np.full(nodes, _LEAK_KVA)]
    return sparse.csc_array((y_kva, tuple(places)), shape=(nodes, nodes))
