"""The rows of buses.csv: where voltage is read, where the band applies, and how a device there connects.

Each phase node has one, named as in OpenDSS (`671.2`). A load or inverter between two phases gets a row across
them (`701.1.2`), and an inverter on several phases one that joins theirs (`675.1+2+3`). A load across both legs of a
split-phase service stands for a home, and is judged on each leg.
"""

from dataclasses import dataclass, field

import numpy as np

from fairvolt.grid.unbalanced.circuit import GROUND
from fairvolt.opendss.engine import Element
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.wires import Wires

Pair = tuple[int, int]

_LOW_VOLTAGE_V = 1000.0
_SAME_NOMINAL = 0.01
_UTILIZATION = 0.06  # equipment is rated up to this much off its supply: 460 V on 480 V
_IEC_NOMINAL_V = (220.0, 230.0)  # to neutral these are a supply's voltage, not a rating under it
_OTHER_LEVEL = 0.12
_OPPOSED_PU = 0.3  # two legs of one winding add up to less than this


@dataclass
class Row:
    name: str
    node: int  # its place in the tree
    pair: Pair
    base_v: float
    members: list[int] = field(default_factory=list)  # a device here connects to these rows
    customer: bool = False
    rated_v: float = 0.0  # of its first load or inverter


def branches(feeder: Feeder, element: Element) -> tuple[list[Pair], float]:
    """The pairs of conductors across which the active load or inverter draws, and each pair's rated volts."""
    phases, conductors, rated_v = element.phases, element.nodes.shape[1], 1000 * feeder.number("kv")
    if feeder.text("conn").startswith("d"):
        return [(phase, (phase + 1) % conductors) for phase in range(phases)], rated_v
    return [(phase, conductors - 1) for phase in range(phases)], rated_v / (3**0.5 if phases in (2, 3) else 1)


class Rows:
    def __init__(self, wires: Wires) -> None:
        self._wires = wires
        self._pu, (self._has_neutral, self._earthed) = np.append(wires.pu, 0), wires.neutrals()
        self._neutral = {wires.bus[node]: node for node in np.flatnonzero(~wires.is_phase).tolist()}
        self._is_phase = np.append(wires.is_phase, False)
        self.all: list[Row] = []
        self._by_name: dict[str, int] = {}
        self.rebased: list[str] = []
        self.rated_otherwise: list[str] = []
        self.of_node: dict[int, int] = {}
        on_bus: dict[int, list[int]] = {}
        for node in np.flatnonzero(wires.is_phase).tolist():
            self.of_node[node] = self._add(Row(wires.name[node], node, (node, GROUND), wires.base_v[node]))
            on_bus.setdefault(wires.bus[node], []).append(node)
        self.other_leg: dict[int, int] = {}  # of split-phase secondaries
        for nodes in on_bus.values():
            has_center = self._earthed[nodes[0]] or wires.bus[nodes[0]] in self._neutral
            if len(nodes) == 2 and abs(self._pu[nodes].sum()) < _OPPOSED_PU and has_center:
                self.other_leg |= {nodes[0]: nodes[1], nodes[1]: nodes[0]}
                for node in nodes:
                    self.all[self.of_node[node]].members = [self.of_node[leg] for leg in nodes]

    def is_powered(self, pair: Pair) -> bool:
        return bool(self._is_phase[list(pair)].any())

    def floats(self, pair: Pair) -> bool:
        """Whether it runs to the ground from a system that has none."""
        return pair[1] == GROUND and not self._has_neutral[pair[0]]

    def as_supplied(self, pairs: list[Pair], rated_v: float) -> tuple[list[Pair], float]:
        """Where a load's customer is connected. OpenDSS grounds a three-phase load that names no neutral.

        That is harmless while it is balanced, but without a solid earth one roof to ground would displace all phases.
        """
        if len(pairs) != 3 or not all(b == GROUND and self._is_phase[a] and not self._earthed[a] for a, b in pairs):
            return pairs, rated_v
        phases = [a for a, _ in pairs]
        if (neutral := self._neutral.get(self._wires.bus[phases[0]])) is not None:
            return [(a, neutral) for a in phases], rated_v
        return list(zip(phases, phases[1:] + phases[:1], strict=True)), rated_v * 3**0.5

    def serve(self, pair: Pair, rated_v: float, customer: bool = True) -> int:
        """Apply the band to a load across `pair`. Returns the row that carries it."""
        a, b = pair
        if self.other_leg.get(a) == b:
            center = self._neutral.get(self._wires.bus[a], GROUND)
            rows = [self._across((leg, center), rated_v / 2) for leg in pair]
        else:
            rows = [self._across(pair, rated_v)]
        for row in rows:
            self.all[row].customer |= customer
        return rows[0]

    def connect(self, pairs: list[Pair], rated_v: float) -> int:
        """The row for an inverter across all of `pairs`."""
        for pair in pairs:
            self.serve(pair, rated_v)
        members = sorted({self._across(pair, rated_v) for pair in pairs})
        first = self.all[members[0]]
        if first.members == members:
            return members[0]
        bus = self._wires.bus_name[self._wires.bus[first.node]]
        name = f"{bus}." + "+".join(self.all[row].name.removeprefix(f"{bus}.") for row in members)
        name += "+" * (len(members) == 1)  # one leg of a split-phase service, whose own row stands for both
        return self._add(Row(name, first.node, (GROUND, GROUND), first.base_v, members))

    def _across(self, pair: Pair, rated_v: float) -> int:
        a, b = pair if self._is_phase[pair[0]] else pair[::-1]
        if not self._is_phase[b]:
            row = self.all[self.of_node[a]]
            row.pair = (a, b) if row.pair[1] == GROUND else row.pair
            return self._rated(self.of_node[a], rated_v)
        numbers = [int(self._wires.name[node].rpartition(".")[2]) for node in (a, b)]
        if numbers[1] != numbers[0] % 3 + 1:  # 1.2, 2.3 and 3.1, so that each pair hangs on a phase of its own
            a, b, numbers = b, a, numbers[::-1]
        base_v = self._wires.base_v[a] * (2 if abs(self._pu[a] + self._pu[b]) < _OPPOSED_PU else 3**0.5)
        return self._rated(self._add(Row(f"{self._wires.name[a]}.{numbers[1]}", a, (a, b), base_v)), rated_v)

    def _rated(self, index: int, rated_v: float) -> int:
        """Where the bus's base is clearly not the customer's nominal voltage, the customer's rating is."""
        row = self.all[index]
        volts = abs(self._pu[row.pair[0]] - self._pu[row.pair[1]]) * self._wires.base_v[row.node]
        off = abs(rated_v / row.base_v - 1)
        if off > _OTHER_LEVEL:
            # OpenDSS gives a bus the nearest base in the feeder's list, which may be 277 V for a home at 259 V.
            if abs(volts - rated_v) < max(abs(volts - row.base_v), _OTHER_LEVEL * rated_v):
                row.base_v = rated_v
        elif not self._wires.base_fits[row.node]:
            row.base_v = rated_v
        elif not row.rated_v and rated_v < _LOW_VOLTAGE_V and off > _SAME_NOMINAL:
            # A transformer's secondary is often rated above the nominal voltage: 433 V for 400 V.
            to_neutral_v = rated_v / 3**0.5 if self._is_phase[row.pair[1]] else rated_v
            is_nominal = any(abs(to_neutral_v / v - 1) < _SAME_NOMINAL for v in _IEC_NOMINAL_V)
            if is_nominal or off > _UTILIZATION or not self._wires.base_is_given[row.node]:
                row.base_v = rated_v
                self.rebased.append(row.name)
            else:
                self.rated_otherwise.append(row.name)
        row.rated_v = row.rated_v or rated_v
        return index

    def _add(self, row: Row) -> int:
        if row.name not in self._by_name:
            self._by_name[row.name] = len(self.all)
            row.members = row.members or [len(self.all)]
            self.all.append(row)
        return self._by_name[row.name]
