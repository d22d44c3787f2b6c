"""The jobs that owners give their batteries: self-consumption or a schedule, between the reserve and the ceiling."""

from typing import Any, NamedTuple

import numpy as np

from fairvolt.array_types import DoubleTable, GivenDoubles, Uint32s
from fairvolt.compiled import Doubles, Flags, clip, inlined, kernel, maximum, minimum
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


class Tapers(NamedTuple):
    floor: Doubles
    ceiling: Doubles
    in_kw_per_soc: Doubles
    out_kw_per_soc: Doubles

    @inlined
    def within(self, rows: Any, wanted_kw: Any, soc: Any, added_kw: Any) -> Any:
        """The job makes way for what a command adds. It does not hold that command back."""
        out_kw = (soc - self.floor[rows]) * self.out_kw_per_soc[rows]
        in_kw = (self.ceiling[rows] - soc) * self.in_kw_per_soc[rows]
        out_kw = maximum(out_kw * (out_kw > _TRICKLE_KW) - maximum(added_kw, 0), 0)
        in_kw = maximum(in_kw * (in_kw > _TRICKLE_KW) + minimum(added_kw, 0), 0)
        return clip(wanted_kw, -in_kw, out_kw)


class _Owners(NamedTuple):
    rows: Uint32s  # the devices of the homes that have a job
    home: Uint32s
    kw: Doubles
    kva: Doubles
    consumes: Flags

    @kernel
    def want(
        self,
        load_kw: GivenDoubles,
        sun_kw: GivenDoubles,
        scale: GivenDoubles,
        share: GivenDoubles,
        scheduled: GivenDoubles,
        home_kw: DoubleTable,
        wanted_kw: Doubles,
    ) -> None:
        """The last two come as zeros. `home_kw` is room for each home's sun, and its consuming batteries' ratings."""
        for row in self.rows:
            home_kw[self.home[row], 0] += minimum(sun_kw[row], self.kva[row] * scale[row])
            home_kw[self.home[row], 1] += minimum(self.kw[row], self.kva[row]) * scale[row] * self.consumes[row]
        for row in self.rows:
            home, rated_kw = self.home[row], minimum(self.kw[row], self.kva[row]) * scale[row]
            own_kw = (
                (load_kw[row] - home_kw[home, 0]) * (rated_kw * self.consumes[row]) / maximum(home_kw[home, 1], 1e-9)
            )
            both_kw = own_kw * (1 - scheduled[row]) + share[row] * self.kw[row] * scale[row]
            wanted_kw[row] = clip(both_kw, -rated_kw, rated_kw)


class Programs:
    """A job follows from the present weather and charge alone, so there is nothing to store. Ticks must not fall."""

    def __init__(self, scenario: Scenario) -> None:
        devices, has_job = scenario.devices, scenario.has_job
        self._scenario, self._homes, self._schedules = scenario, Homes(scenario), Schedules(scenario)
        rows, home = (
            np.flatnonzero(self._homes.total(has_job)).astype(np.uint32),
            self._homes.of_device.astype(np.uint32),
        )
        kw, kva = np.array([devices.kw * has_job, devices.kva], float)
        self._owners = _Owners(rows, home, kw, kva, devices.program == SELF_CONSUMPTION)
        kw_per_soc = devices.kwh * 3600 / taper_s(scenario) * has_job
        efficiency = np.where(has_job, devices.efficiency, 1)
        tapers = devices.soc_floor, devices.soc_max, kw_per_soc / efficiency, kw_per_soc * efficiency
        self.tapers = Tapers(*np.array(tapers, float))

    def wanted_kw(self, tick: int, sun_kw: Array, load: Array, scale: Array) -> Array:
        """Whatever the charge. `sun_kw` is before any curtailment, and `scale` is 0 off the grid."""
        given = self._homes.load_kw(load), np.ascontiguousarray(sun_kw, float), np.ascontiguousarray(scale, float)
        home_kw, wanted_kw = np.zeros((len(scale), 2)), np.zeros(len(scale))
        self._owners.want(*given, *self._schedules.at(tick), home_kw, wanted_kw)
        return wanted_kw

    def within_charge(self, wanted_kw: Array, soc: Array, added_kw: Array | float = 0.0) -> Array:
        return self.tapers.within(slice(None), wanted_kw, soc, added_kw)

    def at_first_charge_kw(self, tick: int, sun: Array, load: Array) -> Array:
        """With the table's devices as they start."""
        devices = self._scenario.devices
        return self.within_charge(self.wanted_kw(tick, devices.sun_kw(sun), load, self._scenario.in_table), devices.soc)


def opening_job_kw(scenario: Scenario) -> Array:
    """What the batteries were doing before the run began."""
    if not scenario.has_job.any():
        return np.zeros(len(scenario.devices))
    return Programs(with_only_profiles(scenario)).at_first_charge_kw(0, *opening_weather(scenario)[:2])
