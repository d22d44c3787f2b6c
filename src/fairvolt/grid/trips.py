"""Trips on overvoltage or a dead bus, and the return to service, as in IEEE 1547-2018. They go by the true voltage."""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from fairvolt.array_types import Int32s, Uint8s
from fairvolt.compiled import Doubles, Flags, Floats, kernel, minimum
from fairvolt.grid.live_network import NEVER_DEAD
from fairvolt.scenario.model import Scenario
from fairvolt.units import SENSOR, TICK_S, TICKS_PER_S, Array

_SEVERE_PU, _SEVERE_TICKS = 1.2, 2  # the standard's second stage, at 0.16 s
LOWEST_TO_REENTER_PU = 0.917


class Service(IntEnum):
    IN_SERVICE = 0
    CEASED = 1  # gives nothing while the voltage is too high, and resumes at once
    TRIPPED = 2  # gives nothing until the voltage has been normal for a while
    REENTERING = 3  # its kW is capped by a ramp
    DEAD_BUS = 4  # gives nothing, and has tripped once its bus is back
    BACKUP = 5  # the same, but its battery carries its home


_IN_SERVICE, _CEASED, _TRIPPED, _REENTERING, _DEAD_BUS, _BACKUP = map(int, Service)


class _Relays(NamedTuple):
    service: Uint8s
    power_share: Floats
    high_ticks: Int32s
    severe_ticks: Int32s
    normal_ticks: Int32s


class _Settings(NamedTuple):
    trip_pu: float
    severe_pu: float
    lowest_normal_pu: float
    highest_normal_pu: float
    trip_ticks: int
    reenter_ticks: int
    rise: float  # of its share, in a tick
    cease: bool


class Trips:
    """Every array has a device on its last axis."""

    lasting = ("service", "power_share", "_high_ticks", "_severe_ticks", "_normal_ticks", "_restored_tick")

    def __init__(self, scenario: Scenario) -> None:
        count = len(scenario.devices)
        self.service = np.zeros(count, np.uint8)
        self.power_share = np.ones(count, np.float32)  # of its rating, that it may give
        self._settings = scenario.inverters
        self._trip_pu = scenario.inverters.trip_pu or np.inf
        self._highest_to_reenter_pu = min(scenario.band_pu[1], self._trip_pu)
        self._powered = scenario.devices.kind < SENSOR
        self._high_ticks, self._severe_ticks, self._normal_ticks = np.zeros((3, count), np.int32)
        self._restored_tick = np.full(count, NEVER_DEAD)  # the end of the last outage that it has seen

    @property
    def energized(self) -> Array:
        return (self.service == _IN_SERVICE) | (self.service == _REENTERING)

    def follow_outages(self, tick: int, off_grid: Array, restored_tick: Array) -> None:
        """Before this tick's step. Since an outage that ended unseen, the voltage is taken to have been normal."""
        settings, off_grid = self._settings, off_grid & self._powered
        was_off = (restored_tick != self._restored_tick) | (self.service == Service.DEAD_BUS)
        back = was_off & self._powered & ~off_grid
        live_ticks = np.where(restored_tick == NEVER_DEAD, np.iinfo(np.int32).max, tick - restored_tick)[back]
        ramped_s = (live_ticks - _ticks(settings.reenter_s) + 1) * TICK_S
        share = np.clip(ramped_s / max(settings.reenter_ramp_s, TICK_S), 0, 1)
        self.power_share[back], self._normal_ticks[back] = share, live_ticks * (share == 0)
        self.service[back] = np.select([share == 0, share < 1], [Service.TRIPPED, Service.REENTERING])
        self.service[off_grid], self.power_share[off_grid] = Service.DEAD_BUS, 0
        self._restored_tick = restored_tick

    def see(self, v_pu: Array, connected: Array) -> None:
        """This tick's voltage decides the next tick's service."""
        own, levels_pu = self._settings, (self._trip_pu, _SEVERE_PU, LOWEST_TO_REENTER_PU, self._highest_to_reenter_pu)
        rounded_pu = np.array(levels_pu, v_pu.dtype).tolist()
        timing = _ticks(own.trip_s), _ticks(own.reenter_s), TICK_S / max(own.reenter_ramp_s, TICK_S), bool(own.cease)
        relays = _Relays(self.service, self.power_share, self._high_ticks, self._severe_ticks, self._normal_ticks)
        _see(relays, _Settings._make([*rounded_pu, *timing]), v_pu.astype(float), connected & self._powered)


@kernel
def _see(relays: _Relays, settings: _Settings, v_pu: Doubles, exposed: Flags) -> None:
    for row in range(len(v_pu)):
        high, tripped = exposed[row] & (v_pu[row] > settings.trip_pu), relays.service[row] == _TRIPPED
        normal = (settings.lowest_normal_pu <= v_pu[row]) & (v_pu[row] <= settings.highest_normal_pu)
        relays.high_ticks[row] = (relays.high_ticks[row] + 1) * high
        relays.severe_ticks[row] = (relays.severe_ticks[row] + 1) * (high & (v_pu[row] > settings.severe_pu))
        relays.normal_ticks[row] = (relays.normal_ticks[row] + 1) * (normal & tripped)
        tripped &= relays.normal_ticks[row] < settings.reenter_ticks
        tripped |= (relays.high_ticks[row] >= settings.trip_ticks) | (relays.severe_ticks[row] >= _SEVERE_TICKS)
        share = minimum(relays.power_share[row] + np.float32(settings.rise), 1.0)
        if relays.service[row] == _DEAD_BUS:
            share = 0.0
        elif tripped:
            relays.service[row], share = _TRIPPED, 0.0
        else:
            relays.service[row] = _CEASED if high & settings.cease else _REENTERING if share < 1 else _IN_SERVICE
        relays.power_share[row] = share


def _ticks(seconds: float) -> int:
    return max(round(seconds * TICKS_PER_S), 1)
