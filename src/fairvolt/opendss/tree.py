"""A radial, per-phase sketch of the network for buses.csv: what is near what. The power flow does not use it."""

import heapq
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import permutations, product
from typing import NamedTuple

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
    conductors: list[tuple[int, int]]  # every pair of rows that a part joins, both ways, in the tree or not


class Step(NamedTuple):
    """Through one part, to the node that continues a conductor."""

    node: int
    size_pu: float
    r_pu: float
    x_pu: float
    length_m: float


class Wiring(NamedTuple):
    """How a part is connected. Tuples have a place for each conductor of each terminal."""

    width: int
    phases: int
    node: tuple[int, ...]  # the first place that has the same node
    other_leg: tuple[int, ...]  # the place of the other leg of a split-phase service
    is_phase: tuple[bool, ...]

    def continuations(self) -> Iterator[tuple[int, int]]:
        """Pairs of places: a phase, and one at another terminal that continues it."""
        width = self.width
        terminals = [[p for p in range(at, at + width) if self.is_phase[p]] for at in range(0, len(self.node), width)]
        for own, other in permutations(terminals, 2):
            in_step = self.phases > 1 or width == 1 or len(own) == len(other) == 2
            for start, end in product(own, other):
                if start % width == end % width if in_step else self.node[start] == self.node[own[0]]:
                    yield start, end

    def impedance(self, y: Array, terminal: int, place: int) -> Array:
        """What a device at `place` sees of each part when the voltage at `terminal` is held."""
        node = np.array(self.node)
        free = (np.arange(len(node)) // self.width != terminal) & (node != GROUND)
        distinct = np.unique(node[free])
        merge = 1.0 * ((node[:, None] == distinct) & free[:, None])
        current, is_phase = 1.0 * (distinct == node[place]), np.array(self.is_phase)[distinct]
        if self.other_leg[place] in distinct:
            current = (current - (distinct == self.other_leg[place])) / 2
        elif not is_phase.all():
            current[np.argmin(is_phase)] = -1
        return np.linalg.pinv(merge.T @ y @ merge, rcond=1e-5) @ current @ current


def grow_tree(wires: Wires, rows: Rows) -> Tree:
    """The paths of least impedance from the sources. The phases of a source meet behind a long branch."""
    count = len(rows.all)
    parent, z_pu, length_m = np.full(count, -1), np.zeros(count, complex), np.zeros(count)
    phase = np.full(count, "", object)
    steps = _steps_from_each_node(wires, rows)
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
        for step in steps.get(node, ()):
            if not phase[rows.of_node[step.node]]:
                heapq.heappush(heap, (distance + step.size_pu, step.node, node, step.r_pu, step.x_pu, step.length_m))

    for nodes in sources:
        for node in nodes[1:]:
            if parent[rows.of_node[node]] < 0:
                parent[rows.of_node[node]], z_pu[rows.of_node[node]] = rows.of_node[nodes[0]], 2j * farthest
    root = rows.of_node[sources[0][0]] if sources[0] else order[0]
    for index, beside in _unreached(wires, rows, steps, order, root).items():
        order.append(index)
        parent[index], z_pu[index], phase[index] = beside, 2j * farthest, _letter(rows.all[index].name)
    for index in np.flatnonzero(phase == "").tolist():
        left = rows.all[index]
        order.append(index)
        nodes = [node for member in left.members for node in rows.all[member].pair if node in rows.of_node]
        parent[index] = rows.of_node[left.node]
        phase[index] = "".join(sorted({phase[rows.of_node[node]] for node in nodes}))
    conductors = [(rows.of_node[node], rows.of_node[step.node]) for node, own in steps.items() for step in own]
    return Tree(parent, z_pu, phase, length_m, np.array(order), conductors)


def _unreached(wires: Wires, rows: Rows, steps: dict[int, list[Step]], reached: list[int], root: int) -> dict[int, int]:
    """A parent for each phase that only induction or a winding of another phase feeds, with parents first.

    It lives and dies with the other phases of its bus, or else with the rest of its own wire.
    """
    on_bus, fed = {wires.bus[rows.all[row].node]: row for row in reversed(reached)}, set(reached)
    left = [node for node, row in rows.of_node.items() if row not in fed]
    placed = [node for node in left if wires.bus[node] in on_bus]
    parents = {rows.of_node[node]: on_bus[wires.bus[node]] for node in placed}
    for node in placed:
        for step in steps.get(node, ()):
            if (row := rows.of_node[step.node]) not in parents and row not in fed:
                parents[row] = rows.of_node[node]
                placed.append(step.node)
    return parents | {rows.of_node[node]: root for node in left if rows.of_node[node] not in parents}


def _is_source(part: Part) -> bool:
    return part.name.startswith("vsource.")


def _letter(node_name: str) -> str:
    return _LETTERS[(int(node_name.rpartition(".")[2]) - 1) % 3]


def _steps_from_each_node(wires: Wires, rows: Rows) -> dict[int, list[Step]]:
    """Parts that are wired alike are worked out together, since a feeder has many parts but few ways to wire them."""
    alike: dict[Wiring, list[Part]] = {}
    for part in wires.parts:
        nodes = part.nodes.ravel().tolist()
        places = tuple(GROUND if node == GROUND else nodes.index(node) for node in nodes)
        legs = tuple(nodes.index(leg) if (leg := rows.other_leg.get(node)) in nodes else GROUND for node in nodes)
        is_phase = tuple(node in rows.of_node for node in nodes)
        alike.setdefault(Wiring(part.nodes.shape[1], part.phases, places, legs, is_phase), []).append(part)
    steps: dict[int, list[Step]] = {}
    for wiring, parts in alike.items():
        ends, y = np.array([part.nodes.ravel() for part in parts]), np.array([part.y for part in parts])
        length_m = np.array([part.length_m for part in parts])
        for start, end in wiring.continuations():
            joined = y[:, start, end] != 0
            z = wiring.impedance(y[joined], start // wiring.width, end)
            columns = ends[joined, start], ends[joined, end], np.abs(z), z.real, z.imag, length_m[joined]
            for node, *step in zip(*(column.tolist() for column in columns), strict=True):
                steps.setdefault(node, []).append(Step(*step))
    return steps
