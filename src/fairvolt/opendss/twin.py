"""An imported scenario rebuilt in OpenDSS from the feeder's own files, to check fairvolt's voltages against."""

from collections.abc import Sequence
from itertools import product
from pathlib import Path

import numpy as np

from fairvolt.errors import InputError
from fairvolt.grid.unbalanced.bus_rows import circuit_rows
from fairvolt.grid.unbalanced.circuit import GROUND, Circuit, across
from fairvolt.opendss.engine import NoSolution
from fairvolt.opendss.equipment import gauges
from fairvolt.opendss.feeder import Feeder
from fairvolt.opendss.steppers import Steppers
from fairvolt.opendss.twin_inverters import TwinInverters
from fairvolt.opendss.twin_loads import TwinLoads
from fairvolt.opendss.wires import Wires
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

Opened = tuple[Feeder, Wires, Steppers]

_SAME_SOLUTION_PU = 5e-4


class Twin:
    """The feeder with its controls off and the devices in it."""

    def __init__(
        self, scenario: Scenario, master: Path | None = None, opened: Opened | None = None, raised: Sequence[str] = ()
    ) -> None:
        """It takes over and changes a feeder that is already `opened`, or else reads the files.

        `raised` names the devices whose ratings operators have raised, which the scenario does not show.
        """
        if scenario.circuit is None:
            raise InputError(f"scenario {scenario.name!r} was not imported from OpenDSS")
        self.circuit = circuit = Circuit.from_arrays(scenario.circuit)
        as_solar = [] if circuit.as_solar is None else circuit.as_solar.tolist()
        ties = [] if circuit.ties is None else circuit.ties.tolist()
        if opened is None:
            feeder = Feeder(master or Path(str(circuit.master)), as_solar=as_solar, ties=ties)
            opened = feeder, (wires := Wires(feeder)), Steppers(feeder, wires)
        feeder, wires, steppers = opened
        self.feeder, self._steppers = feeder, steppers.all
        names = [stepper.element.name for stepper in self._steppers]
        if set(wires.name) != set(circuit.node_name) or names != circuit.switch_name.tolist():
            raise InputError(f"{feeder.master}: this is not the feeder from which the scenario was imported")
        self._positions: Array | None = None
        self._switches, self._closed = scenario.line_switches, scenario.line_switches.normally_closed
        self._openings: dict[str, list[str]] = {}
        self._rows = circuit_rows(circuit, scenario.buses)
        self._meters = across(circuit.row_nodes, circuit.row_scale, len(wires))
        self._wiring = circuit.wiring()
        self.device_wiring = self._wiring[self._rows[scenario.devices.bus]]
        self._place: Array | None = None

        bus_of_row = np.argsort(self._rows)
        node_of_name = {name: node for node, name in enumerate(circuit.node_name.tolist())}
        self._loads = TwinLoads(feeder, wires, circuit, bus_of_row)
        self._sources, self._source_pu, overridden_pu = [], [], {}
        if scenario.overrides and circuit.source_name is not None and circuit.source_pu is not None:
            overridden_pu = dict(zip(circuit.source_name.tolist(), circuit.source_pu.tolist(), strict=True))
        for source in feeder.sources():
            first = node_of_name[wires.name[wires.nodes(source).max()]]
            bus = bus_of_row[circuit.source_row[circuit.source_node == first][0]]
            self._source_pu.append(feeder.number("pu"))
            self._sources.append((source.name, bus, overridden_pu.get(source.name, self._source_pu[-1])))
        self.inverters = TwinInverters(scenario, feeder, wires, self.device_wiring, self.connection, raised)

    def connection(self, row: int) -> tuple[str, float]:
        """The bus, as OpenDSS spells it, and the kV across one of the circuit's rows."""
        a, b = self.circuit.row_nodes[row]
        other = "0" if b == GROUND else self.circuit.node_name[b].rpartition(".")[2]
        return f"{self.circuit.node_name[a]}.{other}", self.circuit.node_base_v[a] / self.circuit.row_scale[row] / 1000

    def voltages(
        self, kw: Array, kvar: Array, load: Array, source_pu: Array, steppers: Array, sun: Array | float = 1.0
    ) -> Array:
        """Each bus's voltage, as `Network.voltages` gives it."""
        self.inverters.set_outputs(kw, kvar, sun)
        self.set_weather(load, source_pu)
        self.set_steppers(steppers)
        self.feeder.solve()
        return self.read()

    def solution_near(self, v_pu: Array) -> Array:
        """Of OpenDSS's solutions of the last case, the one near these voltages of the buses.

        Where loads jump at `Vminpu` or `Vmaxpu` it has several, and its start decides in which one it ends.
        """
        first = self.read()
        if np.abs(v_pu - first).max() < _SAME_SOLUTION_PU:
            return first
        assert self._place is not None
        node = self.circuit.row_nodes[self._rows]
        single = (node[:, 0] != GROUND) & ~np.isin(node[:, 1], node[:, 0][node[:, 0] != GROUND]) & (first > 0)
        self.feeder.live_volts()[self._place[node[single, 0]]] *= v_pu[single] / first[single]
        try:
            self.feeder.solve()
        except NoSolution:
            return first
        return min(first, self.read(), key=lambda solution: np.abs(solution - v_pu).max())

    def read(self) -> Array:
        if self._place is None:
            place = {name: node for node, name in enumerate(self.feeder.node_names())}
            self._place = np.array([place[name] for name in self.circuit.node_name.tolist()])
        v_pu = np.abs(self._meters @ (self.feeder.volts()[self._place] / self.circuit.node_base_v))
        return np.where((self.circuit.row_nodes == GROUND).all(axis=1), self._wiring @ v_pu, v_pu)[self._rows]

    def loading(self, name: str) -> float:
        """A line's or transformer's, in the last case."""
        weights = gauges(self.feeder, name)
        return float(np.abs(weights @ np.array(self.feeder.dss.CktElement.Currents()).view(complex)).max())

    def set_steppers(self, positions: Array) -> None:
        for index, stepper in enumerate(self._steppers):
            if self._positions is None or positions[index] != self._positions[index]:
                stepper.move(self.feeder, int(positions[index]))
        self._positions = positions.copy()

    def set_switches(self, closed: Array) -> None:
        """A tie opens again where the files have it open, since its other end may charge it."""
        moved = closed != self._closed
        for name, closes in dict(zip(self._switches.name[moved], closed[moved], strict=True)).items():
            line, self._place = self.feeder.in_command(f"line.{name}"), None
            if name not in self._openings:
                self._openings[name] = self._opening(f"line.{name}") if closes else [f"open {line} 1", f"open {line} 2"]
            for command in (f"enable {line}", f"close {line} 1", f"close {line} 2") if closes else self._openings[name]:
                self.feeder.command(command)
        self._closed = closed.copy()

    def _opening(self, tie: str) -> list[str]:
        """The commands that leave it as it is now."""
        self.feeder.activate(tie)
        active, line = self.feeder.dss.CktElement, self.feeder.in_command(tie)
        if not active.Enabled():
            return [f"disable {line}"]
        poles = product((1, 2), range(1, active.NumConductors() + 1))
        return [f"open {line} {end} {conductor}" for end, conductor in poles if active.IsOpen(end, conductor)]

    def stepper_positions(self) -> Array:
        """Where OpenDSS's own controls have put them, if they are on."""
        return np.array([stepper.position(self.feeder) for stepper in self._steppers])

    def set_weather(self, load: Array, source_pu: Array) -> None:
        if self._loads.set_multipliers(load):
            self._place = None
        for index, (name, bus, shipped_pu) in enumerate(self._sources):
            wanted = shipped_pu * source_pu[bus] / self._sources[0][2]
            if abs(wanted - self._source_pu[index]) > 1e-12:
                self.feeder.command(f"edit {self.feeder.in_command(name)} pu={wanted}")
                self._source_pu[index] = wanted
