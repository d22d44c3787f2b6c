"""Overvoltage protection and the return to service, as IEEE 1547-2018 has them. It acts on the true voltage."""

from enum import IntEnum

import numpy as np

from fairvolt.scenario.model import Scenario
from fairvolt.units import SENSOR, TICK_S, TICKS_PER_S, Array

_SEVERE_PU, _SEVERE_TICKS = 1.2, 2  # the standard's second stage, at 0.16 s
_LOWEST_TO_REENTER_PU = 0.917


class Service(IntEnum):
    IN_SERVICE = 0
    CEASED = 1  # gives nothing while the voltage is too high, and resumes at once
    TRIPPED = 2  # gives nothing until the voltage has been normal for a while
    REENTERING = 3  # its kW is capped by a ramp


class Trips:
    """Every array has a device on its last axis."""

    lasting = ("service", "power_share", "_high_ticks", "_severe_ticks", "_normal_ticks")

    def __init__(self, scenario: Scenario) -> None:
        count = len(scenario.devices)
        self.service = np.zeros(count, np.uint8)
        self.power_share = np.ones(count, np.float32)  # of its rating, that it may give
        self._settings = scenario.inverters
        self._highest_to_reenter_pu = min(scenario.band_pu[1], scenario.inverters.trip_pu)
        self._powered = scenario.devices.kind < SENSOR
        self._high_ticks, self._severe_ticks, self._normal_ticks = np.zeros((3, count), np.int32)

    @property
    def energized(self) -> Array:
        return (self.service == Service.IN_SERVICE) | (self.service == Service.REENTERING)

    def see(self, v_pu: Array, connected: Array) -> None:
        """This tick's voltage decides the next tick's service."""
        settings, exposed = self._settings, connected & self._powered
        high = (v_pu > settings.trip_pu) & exposed
        self._high_ticks = (self._high_ticks + 1) * high
        self._severe_ticks = (self._severe_ticks + 1) * (high & (v_pu > _SEVERE_PU))
        tripped = self.service == Service.TRIPPED
        normal = (v_pu >= _LOWEST_TO_REENTER_PU) & (v_pu <= self._highest_to_reenter_pu)
        self._normal_ticks = (self._normal_ticks + 1) * (normal & tripped)
        tripped &= self._normal_ticks < _ticks(settings.reenter_s)
        tripped |= (self._high_ticks >= _ticks(settings.trip_s)) | (self._severe_ticks >= _SEVERE_TICKS)
        rise = np.float32(TICK_S / max(settings.reenter_ramp_s, TICK_S))
        self.power_share = np.minimum(self.power_share + rise, 1) * ~tripped
        self.service = np.select(
            [tripped, high & settings.cease, self.power_share < 1],
            [Service.TRIPPED, Service.CEASED, Service.REENTERING],
            Service.IN_SERVICE,
        ).astype(np.uint8)


def _ticks(seconds: float) -> int:
    return max(round(seconds * TICKS_PER_S), 1)
