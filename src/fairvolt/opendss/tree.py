"""A radial, per-phase sketch of the network for buses.csv: what is near what. The power flow does not use it."""

import heapq
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from fairvolt.grid.unbalanced.circuit import GROUND
from fairvolt.opendss.rows import Rows
from fairvolt.opendss.wires import Part, Wires
from fairvolt.units import Array

_LETTERS = "ABC"


@dataclass(frozen=True)
class Tree:
    """For each row."""

    parent: Array
    z_pu: Array  # for a kVA
    phase: Array  # letters
    length_m: Array  # of the line from the parent; 0 if unknown
    order: Array  # parents before children


def grow_tree(wires: Wires, rows: Rows) -> Tree:
    """The paths of least impedance from the sources. The phases of a source meet behind a long branch."""
    count = len(rows.all)
    parent, z_pu, length_m = np.full(count, -1), np.zeros(count, complex), np.zeros(count)
    phase = np.full(count, "", object)
    touching: dict[int, list[tuple[Part, int, int]]] = {}
    for part in wires.parts:
        for (terminal, conductor), node in np.ndenumerate(part.nodes):
            touching.setdefault(int(node), []).append((part, terminal, conductor))

    sources = [[int(n) for n in part.nodes[0] if n in rows.of_node] for part in wires.parts if _is_source(part)]
    heap = [(0.0, node, GROUND, 0.0, 0.0, 0.0) for nodes in sources for node in nodes]
    heapq.heapify(heap)
    order: list[int] = []
    farthest = 0.0
    while heap:
        distance, node, above, r, x, meters = heapq.heappop(heap)
        row = rows.of_node[node]
        if phase[row]:
            continue
        order.append(row)
        farthest = max(farthest, distance)
        parent[row], z_pu[row], length_m[row] = rows.of_node.get(above, -1), complex(max(r, 0), x), meters
        phase[row] = phase[parent[row]] if above != GROUND else _letter(wires.name[node])
        if node in rows.other_leg:  # one service, so the second leg hangs on the first
            heapq.heappush(heap, (distance - 1e-15, rows.other_leg[node], node, 0.0, 0.0, 0.0))
        for part, terminal, conductor in touching[node]:
            for child in _children(rows, part, terminal, conductor):
                if not phase[rows.of_node[child]]:
                    z = _impedance(wires, rows, part, terminal, child)
                    heapq.heappush(heap, (distance + abs(z), child, node, z.real, z.imag, part.length_m))

    for nodes in sources:
        for node in nodes[1:]:
            if parent[rows.of_node[node]] < 0:
                parent[rows.of_node[node]], z_pu[rows.of_node[node]] = rows.of_node[nodes[0]], 2j * farthest
    root = rows.of_node[sources[0][0]]
    for index in np.flatnonzero(phase == "").tolist():
        left = rows.all[index]
        order.append(index)
        if rows.of_node[left.node] == index:  # fed only by induction, or through a winding of another phase
            parent[index], z_pu[index], phase[index] = root, 2j * farthest, _letter(left.name)
            continue
        nodes = [node for member in left.members for node in rows.all[member].pair if node in rows.of_node]
        parent[index] = rows.of_node[left.node]
        phase[index] = "".join(sorted({phase[rows.of_node[node]] for node in nodes}))
    return Tree(parent, z_pu, phase, length_m, np.array(order))


def _is_source(part: Part) -> bool:
    return part.name.startswith("vsource.")


def _letter(node_name: str) -> str:
    return _LETTERS[(int(node_name.rpartition(".")[2]) - 1) % 3]


def _children(rows: Rows, part: Part, terminal: int, conductor: int) -> Iterator[int]:
    """The nodes at the part's other ends that continue this conductor."""
    width = part.nodes.shape[1]
    own = [node for node in part.nodes[terminal] if node in rows.of_node]
    for end, nodes in enumerate(part.nodes.tolist()):
        phases = [place for place, node in enumerate(nodes) if node in rows.of_node]
        in_step = part.phases > 1 or width == 1 or (len(phases) == len(own) == 2)
        for place in phases if end != terminal else ():
            continues = place == conductor if in_step else part.nodes[terminal, conductor] == own[0]
            if continues and part.y[terminal * width + conductor, end * width + place] != 0:
                yield nodes[place]


def _impedance(wires: Wires, rows: Rows, part: Part, terminal: int, child: int) -> complex:
    """What a device at `child` sees of the part when the voltage at `terminal` is held."""
    nodes = part.nodes.ravel()
    free = (np.arange(len(nodes)) // part.nodes.shape[1] != terminal) & (nodes != GROUND)
    distinct = np.unique(nodes[free])
    merge = 1.0 * (nodes[free][:, None] == distinct)
    y = merge.T @ part.y[np.ix_(free, free)] @ merge
    current = 1.0 * (distinct == child)
    if rows.other_leg.get(child) in distinct:
        current = (current - (distinct == rows.other_leg[child])) / 2
    elif not wires.is_phase[distinct].all():
        current[np.argmin(wires.is_phase[distinct])] = -1
    return complex(current @ np.linalg.lstsq(y, current, rcond=1e-5)[0])
