"""Trips on overvoltage or a dead bus, and the return to service, as in IEEE 1547-2018. They go by the true voltage."""

from enum import IntEnum

import numpy as np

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
        return (self.service == Service.IN_SERVICE) | (self.service == Service.REENTERING)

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
        settings, exposed = self._settings, connected & self._powered
        high = (v_pu > self._trip_pu) & exposed
        self._high_ticks = (self._high_ticks + 1) * high
        self._severe_ticks = (self._severe_ticks + 1) * (high & (v_pu > _SEVERE_PU))
        tripped = self.service == Service.TRIPPED
        normal = (v_pu >= LOWEST_TO_REENTER_PU) & (v_pu <= self._highest_to_reenter_pu)
        self._normal_ticks = (self._normal_ticks + 1) * (normal & tripped)
        tripped &= self._normal_ticks < _ticks(settings.reenter_s)
        tripped |= (self._high_ticks >= _ticks(settings.trip_s)) | (self._severe_ticks >= _SEVERE_TICKS)
        rise = np.float32(TICK_S / max(settings.reenter_ramp_s, TICK_S))
        off_grid = self.service == Service.DEAD_BUS
        self.power_share = np.minimum(self.power_share + rise, 1) * ~(tripped | off_grid)
        self.service = np.select(
            [off_grid, tripped, high & settings.cease, self.power_share < 1],
            [Service.DEAD_BUS, Service.TRIPPED, Service.CEASED, Service.REENTERING],
            Service.IN_SERVICE,
        ).astype(np.uint8)


def _ticks(seconds: float) -> int:
    return max(round(seconds * TICKS_PER_S), 1)
