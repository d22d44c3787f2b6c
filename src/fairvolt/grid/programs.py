"""The jobs that owners give their batteries: self-consumption or a schedule, between the reserve and the ceiling."""

import numpy as np

from fairvolt.grid import hardware
from fairvolt.grid.homes import Homes
from fairvolt.grid.weather import Schedules, opening_weather, with_only_profiles
from fairvolt.scenario.model import SELF_CONSUMPTION, Scenario
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, Array

_LEAST_TAPER_S = 30.0
_STOPS_IN_A_TAPER = 3
_TRICKLE_KW = 1e-3  # where a taper ends


def taper_s(scenario: Scenario) -> Array:
    """Near an edge of its charge, a job uses no more power than would last this long.

    That is well over what a command needs to end, so a job never takes the room that one has counted on.
    """
    devices = scenario.devices
    ramp_s = np.divide(devices.kw, devices.ramp_kw_s, out=np.zeros(len(devices)), where=devices.ramp_kw_s > 0)
    delay_s = hardware.poll_s(scenario) + hardware.dead_s(scenario) + hardware.lag_s(scenario)
    return np.maximum(_STOPS_IN_A_TAPER * (COMMAND_LIFE_TICKS * TICK_S + delay_s + ramp_s / 2), _LEAST_TAPER_S)


class Programs:
    """A job follows from the present weather and charge alone, so there is nothing to store. Ticks must not fall."""

    def __init__(self, scenario: Scenario) -> None:
        devices, has_job = scenario.devices, scenario.has_job
        self._scenario, self._homes, self._schedules = scenario, Homes(scenario), Schedules(scenario)
        self._kw, self._kva = devices.kw * has_job, devices.kva
        self._rated_kw = np.minimum(self._kw, devices.kva)
        self._consumes = devices.program == SELF_CONSUMPTION
        self._floor, self._ceiling = devices.soc_floor, devices.soc_max
        kw_per_soc = devices.kwh * 3600 / taper_s(scenario) * has_job
        efficiency = np.where(has_job, devices.efficiency, 1)
        self._in_per_soc, self._out_per_soc = kw_per_soc / efficiency, kw_per_soc * efficiency

    def wanted_kw(self, tick: int, sun_kw: Array, load: Array, scale: Array) -> Array:
        """Whatever the charge. `sun_kw` is before any curtailment, and `scale` is 0 off the grid."""
        rated_kw = self._rated_kw * scale
        consuming_kw = rated_kw * self._consumes
        lacking_kw = self._homes.load_kw(load) - self._homes.total(np.minimum(sun_kw, self._kva * scale))
        own_kw = lacking_kw * consuming_kw / np.maximum(self._homes.total(consuming_kw), 1e-9)
        share, scheduled = self._schedules.at(tick)
        return np.clip(own_kw * (1 - scheduled) + share * self._kw * scale, -rated_kw, rated_kw)

    def within_charge(self, wanted_kw: Array, soc: Array, added_kw: Array | float = 0.0) -> Array:
        """The job makes way for what a command adds. It does not hold that command back."""
        out_kw, in_kw = (soc - self._floor) * self._out_per_soc, (self._ceiling - soc) * self._in_per_soc
        out_kw = np.maximum(out_kw * (out_kw > _TRICKLE_KW) - np.maximum(added_kw, 0), 0)
        in_kw = np.maximum(in_kw * (in_kw > _TRICKLE_KW) + np.minimum(added_kw, 0), 0)
        return np.clip(wanted_kw, -in_kw, out_kw)

    def at_first_charge_kw(self, tick: int, sun: Array, load: Array) -> Array:
        """With the table's devices as they start."""
        devices = self._scenario.devices
        return self.within_charge(self.wanted_kw(tick, devices.sun_kw(sun), load, self._scenario.in_table), devices.soc)


def opening_job_kw(scenario: Scenario) -> Array:
    """What the batteries were doing before the run began."""
    if not scenario.has_job.any():
        return np.zeros(len(scenario.devices))
    return Programs(with_only_profiles(scenario)).at_first_charge_kw(0, *opening_weather(scenario)[:2])
