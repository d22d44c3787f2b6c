"""The bound that `compare` holds the rules against: one controller that knows every wire, load and device.

It needs no radio and no estimate. Its ratios still pass through each device's guards, registry and inverter, so it
has the same ramp limits, lag and crashes as any rule. It knows the present exactly, and nothing of the future.
"""

from collections.abc import Callable
from dataclasses import dataclass, fields

import numpy as np

from fairvolt.audit.physics.least import LeastRatio
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.shocks import SHOCK_PU
from fairvolt.control.rule import Decision, Heard, Rule, View
from fairvolt.grid.addressing import rows_of
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.grid.simulator import Grid
from fairvolt.grid.trips import Trips
from fairvolt.grid.weather import Weather
from fairvolt.scenario.model import Devices, Scenario
from fairvolt.signals import Why
from fairvolt.simulation.region_run import VirtualCluster
from fairvolt.table import Reach
from fairvolt.units import KVAR_SHARE, SOLAR, TICK_S, TICKS_PER_S, Array

CENTRAL = "central"

# It aims inside the band by what a voltage moving this fast covers while the inverters lag: twice a shock's rate.
_DRIFT_PU_S = 0.002
_SPILL_PU = 0.001  # but it spills no sun for more than this
# After a shock it aims this far inside until the zone is back, or the lag would make the voltage creep up to the edge.
_HURRY_PU = 0.01
_HURRY_TICKS = 10 * TICKS_PER_S
_SHOCK_S = 10
# Voltage comes before fairness: however slow one device is, the ratio may reach its limit in 10 s.
_LEAST_STEP = 0.02


class _Told(Rule):
    decide: Callable[[View, Array], Array]

    def step(self, view: View, heard: Heard) -> Decision:
        ratio = self.decide(view, self.lanes.settings["zone"])
        return Decision(ratio, np.where(ratio == 0, Why.IDLE, Why.FOLLOWING).astype(np.uint8))


@dataclass(frozen=True)
class _BesideOwnCurves:
    """What a ratio gives, and what the inverters that follow their own curves give now at any ratio."""

    reach: Reach
    kw: Array
    kvar: Array

    def power(self, u: Array | float) -> tuple[Array, Array]:
        kw, kvar = self.reach.power(u)
        return kw + self.kw, kvar + self.kvar


class CentralControl(VirtualCluster):
    def __init__(self, region: Scenario, control: str, hosts: Array, host_count: int) -> None:
        self._live, self._weather, self._band_pu = LiveNetwork(region), Weather(region), region.band_pu
        self._note_wires()
        self._trips = Trips(region) if self._live.switchgear.coming else None  # its copy of the inverters' relays
        self._ratio = np.zeros(len(region.zones), np.float32)
        self._enrolled = np.ones(len(region.devices), bool)
        self._obeying = np.zeros(len(region.devices), bool)
        super().__init__(region, type("Told", (_Told,), {"decide": self._decide}), hosts, host_count)

    def _note_wires(self) -> None:
        region, self._network = self._live.wires.scenario, self._live.network
        plant, self._devices = Plant(region, self._network), region.devices
        self._connected, self._has_own_curve = plant.connected, plant.has_own_curve
        response_s = plant.lag_s + (1 + plant.delay_ticks.max(initial=0)) * TICK_S
        self._least = LeastRatio(region, plant.network, min(_DRIFT_PU_S * response_s, _HURRY_PU))
        self._spilling = LeastRatio(region, plant.network, min(_DRIFT_PU_S * response_s, _SPILL_PU))
        self._hurried = LeastRatio(region, plant.network, _HURRY_PU)
        self._buses = np.flatnonzero(region.buses.watched & (plant.zone_of_bus >= 0))
        self._bus_zone = plant.zone_of_bus[self._buses]
        self._v_pu, self._fair_step = np.ones(len(self._buses)), _fair_step(plant)
        self._lately_pu = np.tile(self._v_pu, (_SHOCK_S, 1))  # a ring, by seconds
        self._hurry_ticks = np.full(len(region.zones), _HURRY_TICKS)

    def step(self, tick: int, measurements: Array) -> tuple[Array, Array]:
        self._see(tick)
        commands, reports = super().step(tick, measurements)
        reports["silent_ticks"] = 0  # its line to each device never fails
        self._count_members(reports["device"].copy(), reports["why"].copy())
        return commands, reports

    def attach(self, grid: Grid) -> None:
        self._grid = grid

    def _see(self, tick: int) -> None:
        if self._trips and self._live.follow(tick):
            self._note_wires()
            self._trips.follow_outages(tick, self._live.wires.off_grid, self._live.restored_tick[self._devices.bus])
        _, self._load, self._source_pu = self._weather.at(tick)
        p_kw, q_kvar, self._sun_kw = self._grid.true_powers
        self._network.steppers = self._grid.steppers.copy()
        v_pu = self._network.voltages(p_kw, q_kvar, self._load, self._source_pu)
        if self._trips:
            self._trips.see(self._network.at_devices(v_pu), self._connected(self._enrolled))
        self._lately_pu[tick // TICKS_PER_S % _SHOCK_S], self._v_pu = self._v_pu, v_pu[self._buses]
        self._hurry_ticks -= 1
        self._hurry_ticks[self._bus_zone[abs(self._v_pu - self._lately_pu).max(axis=0) > SHOCK_PU]] = _HURRY_TICKS

    def _count_members(self, devices: Array, why: Array) -> None:
        rows = rows_of(self._devices.id, devices[ready := why != Why.WAITING])
        self._enrolled[rows] = why[ready] != Why.RETIRED
        before, self._obeying = self._obeying, np.zeros_like(self._obeying)
        self._obeying[rows] = self._enrolled[rows]
        self._hurry_ticks[self._devices.zone[self._obeying != before]] = _HURRY_TICKS

    def _decide(self, view: View, lane_zone: Array) -> Array:
        """A ratio for each lane: that of the zone in which its device is now."""
        own = slice(len(self._devices))  # the lanes after these only relay
        reach = Reach(*(getattr(view.reach, corner.name)[own] * self._obeying for corner in fields(Reach)))
        connected, rated_kvar = self._connected(self._enrolled), np.maximum(KVAR_SHARE * self._devices.kva, 1e-9)
        scale = np.where(self._enrolled, view.reach.kvar[own] / rated_kvar, connected)
        sun_kw = self._sun_kw * connected
        if self._trips:
            reach, sun_kw = _in_service(self._trips, self._devices, reach, sun_kw)
        (p_kw, q_kvar, _), alone = self._grid.true_powers, self._has_own_curve & ~self._obeying
        curtailed_kw = np.maximum(sun_kw - p_kw, 0) * (self._devices.kind == SOLAR)
        powers = _BesideOwnCurves(reach, -curtailed_kw * alone, q_kvar * alone)
        present = powers, sun_kw, self._load, self._source_pu, scale, None, self._grid.job_kw
        wanted, hurrying = self._least.solve(*present), self._hurry_ticks > 0
        if (spills := wanted < -1).any():
            wanted = np.where(spills, np.minimum(self._spilling.solve(*present), -1), wanted)
        out = self._bus_zone[(self._v_pu < self._band_pu[0]) | (self._v_pu > self._band_pu[1])]
        if len(out := out[hurrying[out]]):
            wanted[out] = self._hurried.solve(*present)[out]
        paced = wanted.clip(self._ratio - self._fair_step, self._ratio + self._fair_step)
        self._ratio = np.where(hurrying, wanted, paced)
        return self._ratio[np.r_[self._devices.zone, lane_zone[own.stop :]]]


def _in_service(trips: Trips, devices: Devices, reach: Reach, sun_kw: Array) -> tuple[Reach, Array]:
    """What is left of these to inverters that have tripped, or are on their way back."""
    most_kw = np.where(trips.power_share < 1, trips.power_share * np.minimum(devices.kw, devices.kva), np.inf)
    corners_kw = (np.minimum(getattr(reach, corner.name), most_kw) for corner in fields(Reach)[1:])
    return Reach(reach.kvar * trips.energized, *corners_kw), np.minimum(sun_kw, most_kw)


def _fair_step(plant: Plant) -> Array:
    """The largest change of each zone's ratio in a tick that its slowest device can follow."""
    powered = plant.kva > 0
    own_step = plant.step_kw[powered] / np.maximum(KVAR_SHARE * plant.kva, plant.kw)[powered]
    step = np.ones(len(plant.scenario.zones), np.float32)
    np.minimum.at(step, plant.scenario.devices.zone[powered], own_step)
    return np.maximum(step, _LEAST_STEP)
