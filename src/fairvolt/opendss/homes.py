"""Which loads stand for homes, and so get the roofs and batteries that `import` places."""

import numpy as np

from fairvolt.grid.unbalanced.circuit import GROUND
from fairvolt.opendss.wires import Wires, pieces
from fairvolt.units import Array

_LOW_VOLTAGE_V = 1000.0
_LARGEST_HOME_KW = 150.0  # one load may stand for all the homes on a service transformer
_APART = 10  # times the next smaller load
_SWITCH_KVA = 1e6  # a line that admits this much at 1 pu drops 0.001 pu for a MVA: it is a switch or a bus bar


def lumped(wires: Wires, node: Array, kw: Array) -> Array:
    """For each load, by its node and size: whether it stands for other feeders or for a plant.

    A feeder that is modelled down to its homes has them at low voltage. On one that is not, each spot load on the
    primary stands for many homes, but for those at the substation and those far larger than all the rest.
    """
    primary = wires.base_v[node] > _LOW_VOLTAGE_V
    found = (primary & _at_substation(wires)[node]) | _far_larger(kw)
    homes = ~primary & (kw <= _LARGEST_HOME_KW)
    if homes.sum() > len(kw) / 2:
        found = ~homes
    return found if not found.all() else np.zeros(len(kw), bool)


def _at_substation(wires: Wires) -> Array:
    """For each node, whether a source reaches it without passing a span of line."""
    pairs, sources = [], []
    for part in wires.parts:
        buses = wires.bus[part.nodes[part.nodes != GROUND]].tolist()
        if part.name.startswith("vsource."):
            sources += buses
        elif not part.name.startswith("line.") or np.abs(part.y).max() > _SWITCH_KVA:
            pairs += [(buses[0], bus) for bus in buses]
    piece = pieces(np.array(pairs, int).reshape(-1, 2), len(wires.bus_name))
    return np.isin(piece, piece[sources])[wires.bus]


def _far_larger(kw: Array) -> Array:
    """The largest few, if a wide gap parts them from the rest."""
    size = np.sort(kw[kw > 0])[::-1]
    few = size[: len(size) // 3]
    apart = few[(few > _APART * size[1 : len(few) + 1]) & (few > _LARGEST_HOME_KW)]
    return kw >= apart.min(initial=np.inf)
