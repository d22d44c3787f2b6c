"""The bound that `compare` holds the rules against: one controller that knows every wire, load and device.

It needs no radio and no estimate. Its ratios still pass through each device's guards, registry and inverter, so it
has the same ramp limits, lag and crashes as any rule. It knows the present exactly, and nothing of the future.
"""

from dataclasses import fields

import numpy as np

from fairvolt.audit.least import LeastRatio
from fairvolt.control.rule import Decision, Heard, Rule, View
from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.launch.region_run import VirtualCluster
from fairvolt.scenario.model import Scenario
from fairvolt.signals import Why
from fairvolt.table import Reach
from fairvolt.units import KVAR_SHARE, TICK_S, Array

CENTRAL = "central"

# It aims inside the band by what a voltage moving this fast covers while the inverters lag: twice a shock's rate.
_DRIFT_PU_S = 0.002


class CentralControl(VirtualCluster):
    def __init__(self, region: Scenario, control: str, hosts: Array, host_count: int) -> None:
        self._devices = region.devices
        self._weather, self._network = Weather(region), build_network(region)
        self._least = LeastRatio(region, self._network, _DRIFT_PU_S * (region.inverters.lag_s + TICK_S))
        self._enrolled = np.ones(len(region.devices), bool)
        self._obeying = np.zeros(len(region.devices), bool)
        decide = self._ratios

        class Told(Rule):
            def step(self, view: View, heard: Heard) -> Decision:
                ratio = decide(view)[self.lanes.settings["zone"]]
                return Decision(ratio, np.where(ratio == 0, Why.IDLE, Why.FOLLOWING).astype(np.uint8))

        super().__init__(region, Told, hosts, host_count)

    def step(self, tick: int, measurements: Array) -> tuple[Array, Array]:
        _, self._load, self._source_pu = self._weather.at(tick)
        self._sun_kw = measurements["sun_kw"]
        if len(self._network.switches):  # its copy of the regulators must move as the real ones do
            self._network.voltages(measurements["p_kw"], measurements["q_kvar"], self._load, self._source_pu)
            self._network.advance()
        commands, reports = super().step(tick, measurements)
        reports["silent_ticks"] = 0  # its line to each device never fails
        known = reports[reports["why"] != Why.WAITING]
        rows = np.searchsorted(self._devices.id, known["device"])
        self._enrolled[rows] = known["why"] != Why.RETIRED
        self._obeying[:] = False
        self._obeying[rows] = self._enrolled[rows]
        return commands, reports

    def _ratios(self, view: View) -> Array:
        """A ratio for each zone."""
        own = slice(len(self._devices))  # the lanes after these only relay
        reach = Reach(*(getattr(view.reach, corner.name)[own] * self._obeying for corner in fields(Reach)))
        scale = view.reach.kvar[own] / np.maximum(KVAR_SHARE * self._devices.kva, 1e-9) * self._enrolled
        return self._least.solve(reach, self._sun_kw * self._enrolled, self._load, self._source_pu, scale)
