"""A feeder's line switches: lines that are marked as such, that a control operates, or that are open or disabled."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from fairvolt.grid.unbalanced.circuit import GROUND
from fairvolt.opendss.engine import Element
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.rows import Rows
from fairvolt.opendss.tree import Tree
from fairvolt.opendss.wires import Wires
from fairvolt.scenario.tree import with_paths
from fairvolt.units import Array

_SAME_LEVEL = 0.1


class _Switch(NamedTuple):
    name: str
    nodes: Array  # (2, conductors)
    poles: Array  # (phases, 2) rows
    is_closed: bool


def read_line_switches(feeder: Feeder, wires: Wires, rows: Rows, tree: Tree) -> dict[str, Array]:
    """Optional arrays of circuit.npz. `line_switch_y` is what a switch adds to the admittances when it is moved."""
    operated = {feeder.text("switchedobj") for _ in feeder.elements("swtcontrol", "recloser", "relay")}
    found = {}
    for enabled in (True, False):
        for line in feeder.elements("line", enabled=enabled):
            is_open = not enabled or any(feeder.dss.CktElement.IsOpen(end, 0) for end in (1, 2))
            if is_open or line.name in operated or feeder.flag("switch"):
                found[line.name] = _switch(feeder, wires, rows, line, enabled)
    switches = list(filter(None, found.values()))
    feeder.note(
        "Switches that cannot be moved, since they are open on some phases only, lie on one leg of a service, "
        "or an end is dead or of another kV",
        [name for name, switch in found.items() if not switch],
    )
    if switches:
        switches = _radial(feeder, wires.bus[[row.node for row in rows.all]], tree, switches)
    if not switches:
        return {}
    width, names = max(each.nodes.size for each in switches), [each.name.partition(".")[2] for each in switches]
    nodes, y = np.full((len(names), width), GROUND), np.zeros((len(names), width, width), complex)
    for at, (switch, siemens) in enumerate(zip(switches, _changes_siemens(feeder, switches), strict=True)):
        size, base_v = switch.nodes.size, wires.base_v[switch.nodes.ravel()]
        nodes[at, :size], y[at, :size, :size] = switch.nodes.ravel(), siemens * (base_v[:, None] * base_v) / 1000
    closed = np.array([each.is_closed for each in switches])
    feeder.note("Closed switches, which events may open", np.array(names)[closed].tolist())
    feeder.note("Open ties, which events may close", np.array(names)[~closed].tolist())
    _suggest_ties(feeder, wires, switches)
    return {
        "line_switch_name": np.array(names),
        "line_switch_closed": closed,
        "line_switch_nodes": nodes,
        "line_switch_y": y,
        "line_switch_poles": np.array([(at, *pole) for at, each in enumerate(switches) for pole in each.poles]),
    }


def _switch(feeder: Feeder, wires: Wires, rows: Rows, line: Element, enabled: bool) -> _Switch | None:
    """The active line."""
    active, nodes = feeder.dss.CktElement, wires.nodes_as_written()
    conductors = range(1, active.NumConductors() + 1)
    states = {enabled and not (active.IsOpen(1, each) or active.IsOpen(2, each)) for each in conductors}
    if len(states) > 1 or nodes is None:
        return None
    pairs = [(a, b) for a, b in nodes.T.tolist() if a in rows.of_node and b in rows.of_node]
    if not pairs or any(abs(wires.base_v[a] / wires.base_v[b] - 1) > _SAME_LEVEL for a, b in pairs):
        return None
    # In the tree one leg hangs on the other, so both are fed or neither. A closed switch may lead off one of them.
    is_closed = states.pop()
    on_one_leg = [any(rows.other_leg.get(node, node) not in end for node in end) for end in nodes.tolist()]
    if all(on_one_leg) if is_closed else any(on_one_leg):
        return None
    if not is_closed and pairs[0][0] in rows.other_leg:
        pairs = pairs[:1]
    return _Switch(line.name, nodes, np.array([[rows.of_node[node] for node in pair] for pair in pairs]), is_closed)


def _radial(feeder: Feeder, bus_of_row: Array, tree: Tree, switches: list[_Switch]) -> list[_Switch]:
    """The tree tells what an open switch leaves dead only if there is no other way round it."""
    parent, in_mesh, kept, meshed = tree.parent, _meshed_branches(bus_of_row, tree), [], []
    for switch in switches:
        branches = switch.poles[parent[switch.poles] == switch.poles[:, ::-1]]
        if not switch.is_closed:
            kept.append(switch)
        elif len(branches) and not in_mesh[branches].any():
            kept.append(switch._replace(poles=np.c_[parent[branches], branches]))
        else:
            meshed.append(switch.name)
    feeder.note("Switches that stay closed, since they lie in a mesh", meshed)
    return kept


def _meshed_branches(bus_of_row: Array, tree: Tree) -> Array:
    """For each row, whether its branch is part of a loop, or of a path between sources."""
    parent, every_row = tree.parent, np.arange(len(tree.parent))
    adjoining = set(map(frozenset, np.c_[bus_of_row, bus_of_row[parent]][parent >= 0].tolist()))
    # A second leg or an idle wire. Between adjoining buses these close no loop, and nor do windings of other phases.
    hangs_beside = (parent >= 0) & (bus_of_row == bus_of_row[parent]) & (parent[parent] >= 0)
    in_mesh = np.zeros(len(parent), bool)
    for (a, b), count in Counter(tree.conductors).items():
        in_mesh[b] |= count > 1 and parent[b] == a
        if a >= b or parent[a] == b or parent[b] == a:
            continue
        is_one_phase = tree.phase[a] == tree.phase[b] and not (hangs_beside[a] or hangs_beside[b])
        if is_one_phase or frozenset(bus_of_row[[a, b]].tolist()) not in adjoining:
            in_mesh |= with_paths(parent, every_row == a) ^ with_paths(parent, every_row == b)
    return in_mesh


def _changes_siemens(feeder: Feeder, switches: list[_Switch]) -> list[Array]:
    """Closes the open ones in OpenDSS, and opens them again."""
    active = feeder.dss.CktElement

    def siemens(switch: _Switch) -> Array:
        feeder.activate(switch.name)
        return feeder.siemens()

    feeder.build_matrix(with_voltages=False)
    shipped, opened = [siemens(switch) * active.Enabled() for switch in switches], []
    for switch in switches:
        feeder.activate(switch.name)
        for end, conductor in np.ndindex(switch.nodes.shape):
            if active.IsOpen(end + 1, conductor + 1):
                opened.append((switch.name, end + 1, conductor + 1))
                active.Close(end + 1, conductor + 1)
    feeder.build_matrix(with_voltages=False)
    changes = [siemens(switch) * (not switch.is_closed) - was for switch, was in zip(switches, shipped, strict=True)]
    for name, end, conductor in opened:
        feeder.activate(name)
        active.Open(end, conductor)
    return changes


def _suggest_ties(feeder: Feeder, wires: Wires, switches: list[_Switch]) -> None:
    """The IEEE's files write an open tie to bus 300 as a closed switch to `300_open`."""
    options = [
        f"{switch.name.partition('.')[2]}={meant}"
        for switch in switches
        for bus in wires.bus_name[wires.bus[switch.nodes.max(axis=1)]].tolist()
        if (meant := bus.removesuffix("_open")) != bus and meant in wires.bus_name
    ]
    if options:
        feeder.notes.append(
            f"Some ties seem to end on dummy buses. To close them, import with --tie {' '.join(options)}"
        )
