"""What an installer gets wrong: lag, noise, the size of a zone, and the phase that a device is on."""

from dataclasses import replace

import numpy as np
import scipy

from fairvolt import chance
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array


def as_recorded(scenario: Scenario) -> Scenario:
    """The scenario that the installer believes in."""
    devices, inverters = scenario.devices, scenario.inverters
    return replace(
        scenario,
        devices=replace(
            devices,
            bus=np.where(devices.recorded_bus < 0, devices.bus, devices.recorded_bus),
            lag_s=devices.lag_s * inverters.lag_error,
        ),
        inverters=replace(
            inverters, lag_s=inverters.lag_s * inverters.lag_error, noise_pu=inverters.noise_pu * inverters.noise_error
        ),
    )


def miscount_hops(scenario: Scenario, settings: Array) -> None:
    hops = np.ceil(settings["hops"] * scenario.inverters.hops_error - 1e-9)
    settings["hops"] = np.minimum(hops, np.iinfo(settings["hops"].dtype).max)


def with_wrong_phases(scenario: Scenario, share: float) -> Scenario:
    """That share of the devices is really at the nearest customer of another phase or feeder.

    Their zones, links and records stay as they were.
    """
    buses, devices = scenario.buses, scenario.devices
    chosen = chance.uniform(chance.keys(scenario.seed, "wrong phase", devices.id), 0) < share
    places, bus = np.column_stack([buses.x_m, buses.y_m]), devices.bus.copy()
    for feeder in np.unique(buses.feeder[devices.bus[chosen]]):
        others = np.unique(devices.bus[buses.feeder[devices.bus] != feeder])
        moved = chosen & (buses.feeder[devices.bus] == feeder)
        if len(others):
            bus[moved] = others[scipy.spatial.KDTree(places[others]).query(places[devices.bus[moved]])[1]]
    newly_wrong = (bus != devices.bus) & (devices.recorded_bus < 0)
    recorded_bus = np.where(newly_wrong, devices.bus, devices.recorded_bus)
    return replace(scenario, devices=replace(devices, bus=bus, recorded_bus=recorded_bus))
