"""A feeder's energized nodes, and the admittances and sources among them, in per unit."""

import re
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from fairvolt.errors import InputError
from fairvolt.grid.unbalanced.circuit import GROUND
from fairvolt.opendss.engine import Element
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.plain_loads import SHUNT_KINDS
from fairvolt.units import Array

PHASE_LEAST_PU = 0.3  # a node below this is a neutral
_PLAUSIBLE_PU = (0.6, 1.6)
_METERS = (0.0, 1609.344, 304.8, 1000.0, 1.0, 0.3048, 0.0254, 0.01, 0.001)  # none, mi, kft, km, m, ft, in, cm, mm
_USUAL_OHM_PER_M = 0.6e-3  # distribution lines have a third to three times this
_OPEN_SIEMENS = 1e-10
_ISLAND_LEAST_V = 1.0
_STRAY_A = 0.5  # a dead line's capacitance lets less through a load


@dataclass(frozen=True)
class Part:
    """A passive element or a source. `nodes` is (terminals, conductors), and `y` follows it in flat order."""

    name: str
    phases: int
    nodes: Array
    y: Array
    grounds: Array  # for each terminal: it ties the phases to a neutral
    length_m: float  # 0 if unknown


class Wires:
    def __init__(self, feeder: Feeder) -> None:
        self._feeder = feeder
        lengths_m, self.lengths_are_stated = _lengths_m(feeder)
        kinds = ["vsource", *feeder.classes("TPDClass")]
        found = [
            (part, feeder.siemens(), _grounds(feeder, part), lengths_m.get(part.name, 0.0))
            for part in feeder.elements(*kinds)
        ]
        names, volts = np.array(feeder.node_names(), object), feeder.volts()
        live = _energized(feeder, len(names), [(part, siemens) for part, siemens, *_ in found])
        self._renumber = np.append(np.where(live, np.cumsum(live) - 1, GROUND), GROUND)
        self._live = np.append(live, False)
        self.name = names[live]
        self.bus_name, self.bus = np.unique([name.rpartition(".")[0] for name in self.name], return_inverse=True)
        self._refuse_power_on_dead_nodes(names)
        self.has_island = _name_nodes_left_out(feeder, names[~live], volts[~live])

        given = {bus.Name().lower(): 1000 * bus.kVBase() for bus in feeder.buses()}
        base_v = np.array([given[name] for name in self.bus_name])
        highest_v = np.zeros(len(base_v))
        np.maximum.at(highest_v, self.bus, np.abs(volts[live]))
        if not (np.isfinite(highest_v).all() and highest_v.any()):
            raise InputError(f"{feeder.master}: OpenDSS finds no voltage anywhere in this circuit")
        # A bus far below its base is either a neutral alone or has a level that the feeder's list of bases lacks.
        fits = (highest_v > _PLAUSIBLE_PU[0] * base_v) & (highest_v < _PLAUSIBLE_PU[1] * base_v) | (highest_v < 60)
        feeder.note("Their voltage base does not fit, so a customer's is its load's: buses", list(self.bus_name[~fits]))
        self.base_is_given = ~np.isin(self.bus_name, list(feeder.buses_without_base))[self.bus]
        self.base_fits = fits[self.bus]
        self.base_v = np.where(fits, base_v, highest_v)[self.bus]
        self._own_base_v = np.append(self.base_v, 0)[self._renumber]  # by OpenDSS's numbers
        self.pu = volts[live] / self.base_v
        self.is_phase = np.abs(self.pu) > PHASE_LEAST_PU
        self.parts = [
            Part(part.name, part.phases, self.nodes(part), self.per_unit(part, siemens), grounds, length_m)
            for part, siemens, grounds, length_m in found
            if self._live[part.nodes].any()
        ]

    def _refuse_power_on_dead_nodes(self, names: Array) -> None:
        """Leaving out what OpenDSS feeds through other loads would give another feeder's voltages."""
        feeder = self._feeder
        for element in () if self._live[:-1].all() else feeder.elements(*SHUNT_KINDS):
            nodes = element.nodes[0]
            dead = nodes[(nodes >= 0) & ~self._live[nodes]]
            amps = np.abs(np.array(feeder.dss.CktElement.Currents()).view(complex))[: len(nodes)]
            if len(dead) and self._live[nodes].any() and amps[np.isin(nodes, dead)].max() > _STRAY_A:
                raise InputError(
                    f"{feeder.master}: {element.name} carries current through {names[dead[0]]}, which only loads join "
                    "to the feeder. Earth that node with a Reactor, or connect those loads between energized nodes"
                )

    def __len__(self) -> int:
        return len(self.name)

    def nodes(self, element: Element) -> Array:
        return self._renumber[element.nodes]

    def nodes_as_written(self) -> Array | None:
        """Of the active line, or None if any is dead. OpenDSS numbers no nodes for a disabled one."""
        active, ends = self._feeder.dss.CktElement, []
        count = active.NumConductors()
        for bus, *numbers in (written.lower().split(".") for written in active.BusNames()):
            numbers += map(str, range(len(numbers) + 1, count + 1))
            ends.append([GROUND if each == "0" else self._node_of.get(f"{bus}.{each}") for each in numbers[:count]])
        return None if None in ends[0] + ends[1] else np.array(ends)

    @cached_property
    def _node_of(self) -> dict[str, int]:
        return {name: node for node, name in enumerate(self.name.tolist())}

    def is_live(self, nodes: Array) -> bool:
        """Whether OpenDSS's own `nodes` are all energized or the ground, and not only the ground."""
        return bool((self._live[nodes] | (nodes < 0)).all() and (nodes >= 0).any())

    def per_unit(self, element: Element, siemens: Array) -> Array:
        base_v = self._bases(element)
        return siemens * (base_v[:, None] * base_v) / 1000

    def terminal_currents(self, element: Element) -> Array:
        """Into the element, in the feeder's solution."""
        self._feeder.element(element.name)
        return np.array(self._feeder.dss.CktElement.Currents()).view(complex) * self._bases(element) / 1000

    def neutrals(self) -> tuple[Array, Array]:
        """For each node: whether its system has a neutral, which a delta lacks, and whether that is the ground."""
        lines = [part for part in self.parts if not part.name.startswith(("transformer.", "vsource."))]
        ends = [self.bus[nodes[nodes != GROUND]] for nodes in (part.nodes.ravel() for part in lines)]
        pairs = np.array([(buses[0], buses[-1]) for buses in ends], int).reshape(-1, 2)
        area = pieces(pairs, len(self.bus_name))[self.bus]
        windings = [nodes for part in self.parts for nodes in part.nodes[part.grounds]]
        sources = [part.nodes.ravel() for part in self.parts if part.name.startswith("vsource.")]
        earthed = [nodes for nodes in windings + sources if GROUND in nodes]

        def fed_by(terminals: list[Array]) -> Array:
            anchors = np.concatenate([[GROUND], *terminals])
            return np.isin(area, area[anchors[anchors != GROUND]])

        return fed_by(windings), fed_by(earthed)

    def _bases(self, element: Element) -> Array:
        return self._own_base_v[element.nodes.ravel()]


def _name_nodes_left_out(feeder: Feeder, names: Array, volts: Array) -> bool:
    """Returns whether a grid-forming inverter energizes any of them."""
    formers = [each.name for each in feeder.elements("storage", "pvsystem") if feeder.text("controlmode") == "gfm"]
    in_island = (np.abs(volts) > _ISLAND_LEAST_V) & bool(formers)
    feeder.note("Not energized, so left out: nodes", list(names[~in_island]))
    feeder.note("Energized only by a grid-forming inverter, so left out: nodes", list(names[in_island]))
    if formers:
        feeder.warnings.append(
            "Grid-forming inverters are not represented. An island that one carries is left out, with its customers, "
            f"and one on the feeder holds no voltage ({len(formers)}): {', '.join(formers)}"
        )
    return bool(in_island.any())


def _grounds(feeder: Feeder, element: Element) -> Array:
    if element.kind != "transformer":
        return np.full(len(element.nodes), element.kind == "vsource")
    # Conductors 1 to 3 are phases by convention, so a winding that touches any other has a neutral.
    numbers = np.reshape(feeder.dss.CktElement.NodeOrder(), element.nodes.shape)
    wye = np.array([conn.startswith("w") for conn in re.findall(r"\w+", feeder.text("conns"))])
    return (wye | (element.phases == 1)) & ((numbers == 0) | (numbers > 3)).any(axis=1)


def _lengths_m(feeder: Feeder) -> tuple[dict[str, float], bool]:
    """Each line's length, and whether the feeder states them. If it gives no unit at all, impedances tell them."""
    code_unit = {code.Name().lower(): code.Units() for code in feeder.dss.LineCodes}
    lines = feeder.dss.Lines
    stated = {
        f"line.{line.Name().lower()}": line.Length()
        * _METERS[line.Units() or code_unit.get(line.LineCode().lower(), 0)]
        for line in lines
        if not line.IsSwitch()
    }
    if any(stated.values()):
        return stated, True
    return {
        f"line.{line.Name().lower()}": _ohm(line) / _USUAL_OHM_PER_M for line in lines if not line.IsSwitch()
    }, False


def _ohm(line: Any) -> float:
    """The size of a line's positive-sequence impedance."""
    z = np.array(line.RMatrix()) + 1j * np.array(line.XMatrix())
    return float(abs(z[0] - z[1:2].sum()) * line.Length())


def entries(parts: list[tuple[Array, Array]]) -> tuple[Array, Array]:
    """The pairs of nodes, and the values, of parts given as nodes and a matrix. The ground's are left out."""
    of_size: dict[int, list[tuple[Array, Array]]] = {}
    for nodes, y in parts:
        of_size.setdefault(nodes.size, []).append((nodes.ravel(), y))
    found = []
    for alike in of_size.values():
        nodes, y = map(np.array, zip(*alike, strict=True))
        ends = np.stack(np.broadcast_arrays(nodes[:, :, None], nodes[:, None, :]), axis=-1)
        live = (ends != GROUND).all(axis=-1) & (y != 0)
        found.append((ends[live], y[live]))
    ends, values = map(np.concatenate, zip(*found, strict=True))
    return ends, values


def _energized(feeder: Feeder, count: int, parts: list[tuple[Element, Array]]) -> Array:
    ends, siemens = entries([(element.nodes, siemens) for element, siemens in parts])
    piece = pieces(ends[np.abs(siemens) > _OPEN_SIEMENS], count)
    sources = np.concatenate([element.nodes.ravel() for element, _ in parts if element.kind == "vsource"])
    live = np.isin(piece, piece[sources[sources >= 0]])
    if live.all():
        return live
    # A load's star point that is earthed through an impedance is joined to the sources by that load alone.
    earthed = np.concatenate([element.nodes.ravel() for element, _ in parts if (element.nodes < 0).any()])
    star_points = [
        load.nodes[0, -1]
        for load in feeder.elements(*SHUNT_KINDS)
        if live[load.nodes[0, 0]] and feeder.dss.CktElement.NodeOrder()[-1] > 3
    ]
    # So is a phase behind a blown fuse by the loads between it and the others.
    fed_back = [
        node
        for load in feeder.elements("load")
        if feeder.text("conn") == "delta" and live[(nodes := load.nodes[load.nodes >= 0])].any()
        for node in nodes
    ]
    wired = np.concatenate([element.nodes.ravel() for element, _ in parts])
    fed = np.intersect1d(piece[star_points], piece[earthed[earthed >= 0]])
    return live | np.isin(piece, [*fed, *piece[np.intersect1d(fed_back, wired).astype(int)]])


def pieces(pairs: Array, count: int) -> Array:
    graph = sparse.coo_array((np.ones(len(pairs)), tuple(pairs.T)), shape=(count, count))
    return connected_components(graph, directed=False)[1]
