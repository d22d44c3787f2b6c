"""The feeder with an OpenDER inverter at each device that has a box. The other roofs give what the sun gives."""

import numpy as np

from fairvolt.grid.inverters import Inverters
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.grid.weather import Weather
from fairvolt.launch.pilot.der import Der
from fairvolt.launch.pilot.owners import Owners
from fairvolt.launch.pilot.server import InverterServer
from fairvolt.launch.pilot.street import Case
from fairvolt.opendss.twin import Twin
from fairvolt.units import Array


class Plant:
    def __init__(self, case: Case) -> None:
        scenario, devices = case.scenario, case.scenario.devices
        self.servers = {
            row: InverterServer(Der(scenario, row), each, f"pilot-{row}", scenario.inverters.noise_pu)
            for row, each in case.boxes.items()
        }
        self._others, self._weather, self._live = Inverters(scenario), Weather(scenario), LiveNetwork(scenario)
        self._owners = Owners(scenario, self.servers) if scenario.has_job.any() else None
        self._twin = Twin(scenario) if case.in_opendss else None
        self._bus, self._v_pu = devices.bus, np.ones(len(devices))
        self.ticks_on_curves = 0
        self._has_no_box = ~np.isin(np.arange(len(devices)), list(case.boxes))
        # What shines on each box: its own panels, or for a hybrid's battery the roof at its bus.
        self._roofs = {
            row: np.flatnonzero(self._has_no_box & (devices.bus == devices.bus[row])) if each.der.is_battery else [row]
            for row, each in self.servers.items()
        }

    def step(self, tick: int, due_s: float | None = None) -> dict[str, Array]:
        """A tick in the weather of `tick`, which in real time was due at `due_s`. Returns its columns of the record."""
        (sun, load, source_pu), others, count = self._weather.at(tick), self._others, len(self._bus)
        others.step(np.zeros((2, count), np.float32), sun, np.ones(count, np.float32), self._has_no_box)
        kw, kvar, soc = (column.astype(float) for column in (others.p_kw, others.q_kvar, others.soc))
        job_kw = self._owners.step(tick, others.sun_kw, load, kw, soc) if self._owners else np.zeros(count)
        for row, server in self.servers.items():
            server.step(float(self._v_pu[row]), float(others.sun_kw[self._roofs[row]].sum()) * 1000, due_s)
            kw[row], kvar[row], soc[row] = server.der.w / 1000, server.der.var / 1000, server.der.soc
        network = self._live.at(tick)
        steppers, curves = network.steppers.copy(), self._curves()
        if self._twin:
            self._v_pu = self._twin.voltages(kw, kvar, load, source_pu, steppers)[self._bus]
        else:
            self._v_pu = network.at_devices(network.voltages(kw, kvar, load, source_pu))
            network.advance()
        read_pu = self._v_pu.copy()
        read_pu[list(self.servers)] = [server.read_pu for server in self.servers.values()]
        columns = {"v_pu": self._v_pu, "read_pu": read_pu, "p_kw": kw, "q_kvar": kvar, "soc": soc, "job_kw": job_kw}
        columns["sun_kw"] = others.sun_kw
        return {name: np.array(values, np.float32) for name, values in columns.items()} | {
            "steppers": steppers,
            **curves,
        }

    def _curves(self) -> dict[str, Array]:
        """The standby curves as the registers hold them, and what each asks for."""
        held, kvar = np.zeros(len(self._bus), np.uint64), np.zeros(len(self._bus), np.float32)
        for row, server in self.servers.items():
            if server.curves and (curve := server.curves.clients):
                held[row] = curve.recorded()
                self.ticks_on_curves += not server.commands_vars
                kvar[row] = np.interp(self._v_pu[row], curve.v_pu, curve.shares) * server.der.most_var / 1000
        return {"curve": held, "curve_kvar": kvar}
