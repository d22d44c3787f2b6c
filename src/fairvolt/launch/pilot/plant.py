"""The feeder in OpenDSS with an OpenDER inverter at each device. Only the weather comes from fairvolt."""

from collections.abc import Sequence

import numpy as np

from fairvolt.grid.weather import Weather
from fairvolt.launch.pilot.der import Der
from fairvolt.launch.pilot.quirks import Quirks
from fairvolt.launch.pilot.server import InverterServer
from fairvolt.opendss.twin import Twin
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array


class Plant:
    def __init__(self, scenario: Scenario, quirks: Sequence[Quirks]) -> None:
        self.servers = [
            InverterServer(Der(scenario, row), each, f"pilot-{row}", scenario.inverters.noise_pu)
            for row, each in enumerate(quirks)
        ]
        self._devices, self._twin, self._weather = scenario.devices, Twin(scenario), Weather(scenario)
        self._v_pu = np.ones(len(quirks))

    def step(self, tick: int) -> dict[str, Array]:
        """A tick in the weather of `tick`. Returns its columns of the record."""
        sun, load, source_pu = self._weather.at(tick)
        sun_kw, ders = self._devices.sun_kw(sun), [server.der for server in self.servers]
        for server, v_pu, own_kw in zip(self.servers, self._v_pu.tolist(), sun_kw.tolist(), strict=True):
            server.step(v_pu, own_kw * 1000)
        kw, kvar = np.array([(der.w, der.var) for der in ders]).T / 1000
        self._v_pu = self._twin.voltages(kw, kvar, load, source_pu, np.empty(0, int))[self._devices.bus]
        columns = {"v_pu": self._v_pu, "p_kw": kw, "q_kvar": kvar, "sun_kw": sun_kw, "soc": [der.soc for der in ders]}
        columns["read_pu"] = [server.read_pu for server in self.servers]
        return {name: np.array(values, np.float32) for name, values in columns.items()}
