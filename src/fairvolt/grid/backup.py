"""Batteries that carry their homes while the bus is dead."""

from functools import cached_property

import numpy as np

from fairvolt.grid import hardware
from fairvolt.grid.homes import Homes
from fairvolt.scenario.model import Scenario
from fairvolt.units import BATTERY, COMMAND_LIFE_TICKS, TICK_S, Array

_TICK_H = TICK_S / 3600
_EMPTY_KWH = 1e-9


class Backup:
    """A home's batteries share its load by their ratings. That is the inverters' own doing, so they guard the floor."""

    def __init__(self, scenario: Scenario) -> None:
        self._scenario, self._devices = scenario, scenario.devices
        self._rated_kw = np.minimum(self._devices.kw, self._devices.kva)
        self._batteries = np.flatnonzero(self._devices.kind == BATTERY)
        delay_s = hardware.poll_s(scenario) + hardware.dead_s(scenario) + hardware.lag_s(scenario)
        self._command_s = COMMAND_LIFE_TICKS * TICK_S + delay_s

    def drawn_kwh(self, islanded: Array, load: Array, scale: Array, soc: Array) -> Array:
        """What each device gives its home in one tick."""
        devices, rows = self._devices, self._batteries[islanded[self._batteries]]
        rated_kw, ramp_kw_s = self._rated_kw[rows] * scale[rows], devices.ramp_kw_s[rows]
        # After a blink a command from before it may still be in force, and must find the charge that it counted on.
        ramp_s = np.divide(rated_kw, ramp_kw_s, out=np.zeros(len(rows)), where=ramp_kw_s > 0)
        kept_kwh = rated_kw * (self._command_s[rows] + ramp_s / 2) / 3600
        stored_kwh = (soc[rows] - devices.soc_min[rows]) * devices.kwh[rows] * devices.efficiency[rows]
        left_kwh, (able_kw, drawn_kwh) = np.maximum(stored_kwh - kept_kwh, 0), np.zeros((2, len(devices)))
        able_kw[rows] = rated_kw * (left_kwh > _EMPTY_KWH)
        share = np.clip(self._homes.load_kw(load)[rows] / np.maximum(self._homes.total(able_kw)[rows], 1e-9), 0, 1)
        drawn_kwh[rows] = np.minimum(able_kw[rows] * share * _TICK_H, left_kwh)
        return drawn_kwh

    @cached_property
    def _homes(self) -> Homes:
        return Homes(self._scenario)
