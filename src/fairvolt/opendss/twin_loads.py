"""A feeder's loads in OpenDSS, at the multipliers that a scenario gives their buses."""

from dataclasses import dataclass

import numpy as np

from fairvolt.grid.unbalanced.circuit import KVAR_ROWS, Circuit
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.rows import branches
from fairvolt.opendss.syntax import quoted
from fairvolt.opendss.wires import Wires
from fairvolt.units import Array


@dataclass
class _Load:
    name: str
    kva: complex
    buses: list[int]  # for each of its branches
    shares: list[float]  # of its kva, as last set
    has_fixed_kvar: bool = False

    def power(self, share: float, parts: int = 1) -> str:
        return _power(complex(self.kva.real * share, self.kva.imag * (1 if self.has_fixed_kvar else share)) / parts)


class TwinLoads:
    def __init__(self, feeder: Feeder, wires: Wires, circuit: Circuit, bus_of_row: Array) -> None:
        self._feeder, self._shipped_multiplier = feeder, feeder.dss.Solution.LoadMult()
        if circuit.resized_load_name is not None and circuit.resized_load_kva is not None:
            for name, kva in zip(circuit.resized_load_name.tolist(), circuit.resized_load_kva, strict=True):
                feeder.command(f"edit {feeder.in_command(name)} kw={kva.real} kvar={kva.imag} status=variable")
        ours, theirs = np.append(circuit.node_name, ""), np.append(wires.name, "")
        # Backwards, since rows for kvar come after the loads' own.
        bus_of_pair = {tuple(ours[nodes]): bus_of_row[row] for nodes, row in circuit.loads[["nodes", "row"]][::-1]}
        self._loads = []
        for load in feeder.elements("load"):
            pairs = (tuple(theirs[wires.nodes(load)[0, pair]]) for pair in branches(feeder, load)[0])
            buses = [bus_of_pair.get(pair) for pair in pairs]
            live = [bus for bus in buses if bus is not None]
            if feeder.text("status") == "variable" and live:
                kva = complex(feeder.number("kw"), feeder.number("kvar"))
                each = [live[0] if bus is None else bus for bus in buses]
                self._loads.append(_Load(load.name, kva, each, [1.0], feeder.number("model") in (6, 7)))
        if circuit.resized_load_own_kvar is not None:
            self._add_own_kvar(circuit, bus_of_row)
        self._last = np.empty(0)

    def _add_own_kvar(self, circuit: Circuit, bus_of_row: Array) -> None:
        """A load in OpenDSS for each one's lagging and leading kvar, where those have multipliers of their own."""
        assert circuit.resized_load_name is not None and circuit.resized_load_own_kvar is not None
        feeder, by_name, commands = self._feeder, {load.name: load for load in self._loads}, []
        bus_names = circuit.row_name[np.argsort(bus_of_row)].tolist()
        bus_of = {name: bus for bus, name in enumerate(bus_names)}
        for (number, way), kvar in np.ndenumerate(circuit.resized_load_own_kvar):
            if kvar:
                load, name = by_name[str(circuit.resized_load_name[number])], f"load.fairvolt_kvar_{number}_{way}"
                feeder.activate(load.name)
                like, bus = feeder.dss.CktElement.Name().partition(".")[2], feeder.dss.CktElement.BusNames()[0]
                commands.append(f"new {name} like={quoted(like)} bus1={quoted(bus)} {_power(1j * kvar)}")
                buses = [bus_of[bus_names[bus] + KVAR_ROWS[way]] for bus in load.buses]
                self._loads.append(_Load(name, 1j * kvar, buses, [1.0]))
        for command in (*commands, "makebuslist"):
            feeder.command(command)

    def set_multipliers(self, multiplier: Array) -> bool:
        """Returns whether elements were added, after which OpenDSS may number its nodes anew."""
        most = float(np.abs(multiplier).max())
        self._feeder.dss.Solution.LoadMult(self._shipped_multiplier * most)
        if not most or np.array_equal(shares := multiplier / most, self._last):
            return False
        self._last, share_of_bus = shares, shares.tolist()
        commands = []  # sent last, since each new element makes the list of them stale
        for number, load in enumerate(self._loads):
            wanted = [share_of_bus[bus] for bus in load.buses]
            if len(load.shares) == 1 and len(set(wanted)) == 1:
                if wanted[:1] != load.shares:
                    load.shares = wanted[:1]
                    commands.append(f"edit {self._feeder.in_command(load.name)} {load.power(wanted[0])}")
            elif wanted != load.shares:
                commands += self._split(load.name, number) if len(load.shares) == 1 else []
                load.shares = wanted
                for branch, share in enumerate(wanted):
                    commands.append(f"edit load.fairvolt_{number}_{branch} {load.power(share, len(wanted))}")
        for command in commands:
            self._feeder.command(command)
        return any(command.startswith("new") for command in commands)

    def _split(self, name: str, number: int) -> list[str]:
        """A load in OpenDSS is the same on all of its phases, so each gets one of its own."""
        feeder = self._feeder
        pairs, rated_v = branches(feeder, feeder.element(name))
        bus, nodes = feeder.dss.CktElement.BusNames()[0].partition(".")[0], feeder.dss.CktElement.NodeOrder()
        like = quoted(feeder.dss.CktElement.Name().partition(".")[2])
        return [
            *(
                f"new load.fairvolt_{number}_{branch} like={like} phases=1 conn=wye kv={rated_v / 1000} "
                f"bus1={quoted(f'{bus}.{nodes[a]}.{nodes[b]}')}"
                for branch, (a, b) in enumerate(pairs)
            ),
            f"disable {feeder.in_command(name)}",
        ]


def _power(kva: complex) -> str:
    return f"kw={kva.real} kvar={kva.imag}"
