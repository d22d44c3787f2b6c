"""An imported feeder, solved in OpenDSS from its own files. Of `circuit.npz` only the master's path and the names
of the switches are read."""

import shutil
import tempfile
from contextlib import chdir, suppress
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import opendssdirect
from dss import DSSException

FINE = 16  # an ideal regulator has this many times the taps
PROBE_KW = 1.0


def branches_of(name):
    """The bus and the pairs of nodes that a name in buses.csv stands for; node 0 is the neutral."""
    bus, _, nodes = name.partition(".")
    return bus, [(*map(int, part.split(".")), 0)[:2] for part in nodes.split("+")]


class Limits(NamedTuple):
    lowest: int
    highest: int
    step_s: float  # between two steps
    discharge_s: float
    own_delay_s: float


class Circuit:
    """One instance of OpenDSS, with a load of constant power wherever devices connect."""

    def __init__(self, world):
        self.world, self.dss = world, opendssdirect.NewContext()
        self._compile(world.master)
        self.load_multiplier = self.dss.Solution.LoadMult()
        self.sources_pu = {source.Name(): source.PU() for source in self.dss.Vsources}
        self._find_nodes()
        self._connect_devices()
        self._set = {}

    def run(self, command):
        self.dss.Text.Command(command)

    def _compile(self, master):
        self.dss.Basic.AllowEditor(False)
        self.dss.Basic.AllowForms(False)
        with tempfile.TemporaryDirectory() as folder, chdir(folder):
            shutil.copytree(master.parent, "feeder", copy_function=shutil.copyfile)
            with suppress(DSSException):  # a script's own solution may fail within its own limits
                self.run(f'Compile "{Path(folder) / "feeder" / master.name}"')
        self.run("Set Mode=Snapshot MaxIterations=200 MaxControlIter=300 Tolerance=1e-7 ControlMode=Off")
        self.run("Solve")
        self.controls = {f"regcontrol.{c.Name()}": f"transformer.{c.Transformer()}" for c in self.dss.RegControls}
        self.controls |= {f"capcontrol.{c.Name()}": f"capacitor.{c.Capacitor()}" for c in self.dss.CapControls}
        self._apply_standby_settings()
        for element in self.dss.Circuit.AllElementNames():
            if element.partition(".")[0].lower() in ("pvsystem", "storage", "invcontrol", "capcontrol", "monitor"):
                self.run(f"Disable {element}")

    def _apply_standby_settings(self):
        for control, element in self.controls.items():
            if left := self.world.standby.get(element):
                self.dss.RegControls.Name(control.partition(".")[2])
                r, x = (left[key] * self.dss.RegControls.CTPrimary() for key in ("r_v_per_a", "x_v_per_a"))
                timing = f"delay={left['delay_s']} reversible=no cogen=no"
                self.run(f"Edit {control} vreg={left['target_v']} r={r} x={x} ldc_z=0 {timing}")

    def _volts(self):
        return np.append(np.array(self.dss.Circuit.AllBusVolts()).view(complex), 0)

    def _find_nodes(self):
        self.run("Solve")
        self.node = {name: index for index, name in enumerate(self.dss.Circuit.AllNodeNames())}
        self.neutral = {}
        for load in self.dss.Loads:
            bus, nodes = self.dss.CktElement.BusNames()[0].partition(".")[0], self.dss.CktElement.NodeOrder()
            if not load.IsDelta() and nodes[-1] > 3:
                self.neutral[bus] = nodes[-1]
        self.opening_v = self._volts()
        self.customers = np.flatnonzero(self.world.customer)
        self.read_at = self._pairs([branches_of(name) for name in self.world.buses.index[self.customers]])

    def _pairs(self, places):
        """For the places' pairs of nodes, all in a row: the place and the two nodes."""
        pairs = [(place, bus, a, b) for place, (bus, some) in enumerate(places) for a, b in some]
        return np.array(
            [
                (place, self.node[f"{bus}.{a}"], self.node.get(f"{bus}.{b or self.neutral.get(bus)}", -1))
                for place, bus, a, b in pairs
            ]
        ).T

    def _is_split_phase(self, bus):
        if f"{bus}.1" not in self.node or f"{bus}.2" not in self.node:
            return False
        return abs(np.angle(-self.opening_v[self.node[f"{bus}.1"]] / self.opening_v[self.node[f"{bus}.2"]])) < 0.2

    def _connect_devices(self):
        names, self.place_of = np.unique(self.world.devices.bus, return_inverse=True)
        self.loads, read = [], []
        for place, name in enumerate(names):
            bus, pairs = branches_of(name)
            split = self._is_split_phase(bus)
            read.append((bus, [(1, 0), (2, 0)] if split else pairs))
            for a, b in [(1, 2)] if split else pairs:
                b = b or self.neutral.get(bus, 0)
                kv = (
                    abs(self.opening_v[self.node[f"{bus}.{a}"]] - self.opening_v[self.node.get(f"{bus}.{b}", -1)]) / 1e3
                )
                self.run(
                    f"New Load.checker{len(self.loads)} phases=1 bus1={bus}.{a}.{b} kv={kv} kw=0 kvar=0 model=1 "
                    "status=fixed vminpu=0.3 vlowpu=0.2 vmaxpu=3"
                )
                self.loads.append((self.dss.Loads.Count(), place, 1 if split else 1 / len(pairs)))
        self.run("Solve")
        assert list(self.node) == self.dss.Circuit.AllNodeNames()
        self.sensors = self._pairs(read)
        self.load_index, self.load_place, self.load_share = map(np.array, zip(*self.loads, strict=True))
        self._power = np.zeros(len(self.loads), complex)

    @cached_property
    def tap_changers(self):
        """By element name: the winding with the taps, the tap in the middle, and one step."""
        found = {}
        for control in self.dss.RegControls:
            transformer = self.dss.Transformers
            transformer.Name(control.Transformer())
            transformer.Wdg(control.TapWinding())
            low, high = transformer.MinTap(), transformer.MaxTap()
            found[f"transformer.{transformer.Name()}"] = (
                transformer.Wdg(),
                (low + high) / 2,
                (high - low) / transformer.NumTaps(),
            )
        return found

    def _number(self, element, name):
        self.run(f"? {element}.{name}")
        return float(self.dss.Text.Result())

    def limits_of(self, switch):
        control = next(control for control, name in self.controls.items() if name == switch)
        if switch in self.tap_changers:
            half = self._number(switch, "numtaps") // 2
            return Limits(-half, half, self._number(control, "tapdelay"), 0, self._number(control, "delay"))
        delay_s = max(self._number(control, "delay"), self._number(control, "delayoff"))
        return Limits(0, self._number(switch, "numsteps"), 0, self._number(control, "deadtime"), delay_s)

    def position_of(self, switch):
        if switch in self.tap_changers:
            winding, middle, step = self.tap_changers[switch]
            self.dss.Transformers.Name(switch.partition(".")[2])
            self.dss.Transformers.Wdg(winding)
            return round((self.dss.Transformers.Tap() - middle) / step)
        self.dss.Capacitors.Name(switch.partition(".")[2])
        return sum(self.dss.Capacitors.States()) * (not self.dss.CktElement.IsOpen(1, 0))

    def position_by_own_control(self, switch):
        """Where this switch goes next if it alone may move."""
        self.dss.Solution.Solve()
        for control, name in self.controls.items():
            self.run(f"{'Enable' if name == switch else 'Disable'} {control}")
        self.run("Set ControlMode=Static")
        self.dss.CtrlQueue.ClearQueue()
        self.dss.Solution.SolveNoControl()
        self.dss.Solution.SampleControlDevices()
        self.dss.CtrlQueue.DoAllQueue()
        self.run("Set ControlMode=Off")
        del self._set[switch]
        return self.position_of(switch)

    def _changed(self, key, value):
        changed, self._set[key] = self._set.get(key) != value, value
        return changed

    def set_switches(self, positions):
        for name, position in zip(self.world.switch_names, positions.tolist(), strict=True):
            if not self._changed(name, position):
                continue
            if name in self.tap_changers:
                winding, middle, step = self.tap_changers[name]
                self.run(f"Edit {name} wdg={winding} tap={middle + position * step}")
            else:
                self.run(f"{'Close' if position else 'Open'} {name} term=1")
                self.dss.Capacitors.Name(name.partition(".")[2])
                self.dss.Capacitors.States([int(step < position) for step in range(self.dss.Capacitors.NumSteps())])

    def set_weather(self, load, source_pu):
        if self._changed("load", load):
            self.dss.Solution.LoadMult(load * self.load_multiplier)
        if self._changed("source", source_pu):
            first_pu = next(iter(self.sources_pu.values()))
            for name, pu in self.sources_pu.items():
                self.run(f"Edit Vsource.{name} pu={pu * source_pu / first_pu}")

    def set_outputs(self, kw, kvar):
        at_place = np.bincount(self.place_of, kw) + 1j * np.bincount(self.place_of, kvar)
        power, loads = -at_place[self.load_place] * self.load_share, self.dss.Loads
        for index in np.flatnonzero(power != self._power):
            loads.Idx(int(self.load_index[index]))
            loads.kW(power[index].real)
            loads.kvar(power[index].imag)
        self._power = power

    def _mean_volts(self, pairs):
        volts, (place, a, b) = self._volts(), pairs
        return np.bincount(place, abs(volts[a] - volts[b])) / np.bincount(place)

    def solve(self):
        """Each customer's voltage. Other buses are given 1."""
        self.dss.Solution.Solve()
        pu = np.ones(len(self.world.buses), np.float32)
        pu[self.customers] = self._mean_volts(self.read_at) / (1e3 * self.world.buses.kv.to_numpy()[self.customers])
        return pu

    def sensors_pu(self):
        kv = self.world.buses.kv.to_numpy()[self.world.bus_of]
        return self._mean_volts(self.sensors)[self.place_of] / (1e3 * kv)

    def make_regulators_ideal(self):
        """No dead band to speak of, and fine steps."""
        for name, (winding, _, step) in self.tap_changers.items():
            self.run(f"Edit {name} wdg={winding}")
            self.dss.Transformers.Name(name.partition(".")[2])
            self.dss.Transformers.NumTaps(self.dss.Transformers.NumTaps() * FINE)
            for control in self.dss.RegControls:
                if f"transformer.{control.Transformer()}" == name:
                    control.ForwardBand(2 * step / FINE * control.ForwardVreg())
                    control.MaxTapChange(32 * FINE)

    def come_to_rest(self, steered):
        for control, name in self.controls.items():
            if name in self.tap_changers:
                self.run(f"{'Disable' if name in steered else 'Enable'} {control}")
        self.run("Set ControlMode=Static")
        with suppress(DSSException):  # regulators that hunt stay where they are
            self.dss.Solution.Solve()
        self.run("Set ControlMode=Off")
        self._set = {key: value for key, value in self._set.items() if key not in self.tap_changers}
        return self.solve()


class FeederWires:
    """The same questions as `BalancedWires` answers, with the switches as recorded."""

    stride_ticks = 10

    def __init__(self, s):
        self.s, self.circuit, self._probed = s, Circuit(s.world), {}
        # Some load models jump at their voltage limits. The product spreads that jump, and promises only 0.005 pu.
        jumps = any(load.Model() in (3, 4, 6, 7) for load in self.circuit.dss.Loads)
        self.error_pu, self.edge_pu = (5e-3, 2e-4) if jumps else (2e-4, 5e-5)
        load = s.world.weather("load", s.tick)
        if np.ptp(load, axis=1).any():
            raise NotImplementedError("on an imported feeder the independent check moves all loads together")
        self.load, self.source_pu = load[:, 0].tolist(), s.world.source_pu(s.tick).tolist()

    def _put(self, circuit, row, kw, kvar, switches=None):
        circuit.set_weather(self.load[row], self.source_pu[row])
        circuit.set_switches(self.s.switches[row] if switches is None else switches)
        circuit.set_outputs(kw, kvar)
        return circuit

    def voltages(self, rows, kw, kvar):
        rows = np.arange(len(self.load))[rows]
        return np.array([self._put(self.circuit, *each).solve() for each in zip(rows, kw, kvar, strict=True)])

    def loading(self, rows, kw, kvar):
        """The lines and transformers by name, and in each of these rows their percent of their normal ratings."""
        elements, percent = self.circuit.dss.PDElements, []
        for row in rows:
            self._put(self.circuit, row, kw[row], kvar[row]).solve()
            percent.append(elements.AllPctNorm())
        names = np.char.lower(elements.AllNames())
        is_wire = ~np.char.startswith(names, "capacitor.")
        return names[is_wire], np.array(percent)[:, is_wire]

    def as_recorded(self, s):
        """Every tick's voltages at the buses, and at the devices."""
        solved = []
        for row, outputs in enumerate(zip(s.p_kw, s.q_kvar, strict=True)):
            solved.append((self._put(self.circuit, row, *outputs).solve(), self.circuit.sensors_pu()))
        return tuple(map(np.array, zip(*solved, strict=True)))

    def weather_pu(self, uncontrolled_pu, kw, with_asked_steps=False):
        """The voltage without control, less the steps of switches: all, or those that the weather did not ask for."""
        switches, steps_pu = self.s.switches, np.zeros_like(uncontrolled_pu)
        left_alone = switches[0].copy()
        for row in np.flatnonzero((switches[1:] != switches[:-1]).any(axis=1)) + 1:
            steps, neutral = switches[row] - switches[row - 1], (kw[row], 0 * kw[row])
            asked = np.zeros_like(steps)
            for column in np.flatnonzero(steps * with_asked_steps):
                asked[column] = steps[column] * (self._wish(row, column, *neutral, left_alone) * steps[column] > 0)
            left_alone += asked
            kept_pu = self._put(self.circuit, row, *neutral, switches[row - 1] + asked).solve()
            steps_pu[row] = uncontrolled_pu[row] - kept_pu
        return uncontrolled_pu - steps_pu.cumsum(axis=0)

    def sensitivities(self, row, members):
        """By trying each place once, at the first tick that asks."""
        s, place_of = self.s, self.circuit.place_of
        base_pu = self._put(self.circuit, row, s.p_kw[row], s.q_kvar[row]).solve()
        for device in members:
            if place_of[device] not in self._probed:
                more = PROBE_KW * (np.arange(len(place_of)) == device)
                tries = (s.p_kw[row] + more, s.q_kvar[row]), (s.p_kw[row], s.q_kvar[row] + more)
                moved = [self._put(self.circuit, row, *outputs).solve() - base_pu for outputs in tries]
                self._probed[place_of[device]] = np.array(moved) / PROBE_KW
        return np.stack([self._probed[place] for place in place_of[members]], axis=1)

    @cached_property
    def _spare(self):
        return Circuit(self.s.world)

    def own_wish(self, row, column):
        """Which way a switch's own control would move it: +1, 0 or -1."""
        return self._wish(row, column, self.s.p_kw[row], self.s.q_kvar[row], self.s.switches[row])

    def _wish(self, row, column, kw, kvar, switches):
        circuit = self._put(self._spare, row, kw, kvar, switches)
        return np.sign(circuit.position_by_own_control(self.s.world.switch_names[column]) - switches[column])

    @cached_property
    def _ideal(self):
        circuit = Circuit(self.s.world)
        circuit.make_regulators_ideal()
        return circuit

    def at_rest(self, row, first, then):
        """The voltages at these two outputs once the regulators rest: with their dead bands, and without.
        A member holds no bus while it is in control, or on settings that the product chose. It stays as recorded."""
        s, rested = self.s, []
        steered = {name for name in s.world.switch_names if s.world.has_members and not s.has_lapsed(name)[row]}
        steered.update(s.world.standby)
        for circuit in self.circuit, self._ideal:
            first_pu = self._put(circuit, row, *first).come_to_rest(steered)
            circuit.set_outputs(*then)
            rested.append((first_pu, circuit.come_to_rest(steered)))
        return np.swapaxes(rested, 0, 1)
