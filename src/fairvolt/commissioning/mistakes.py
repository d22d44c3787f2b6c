"""What an installer gets wrong: lag, noise, the size of a zone, and the phase that a device is on."""

from dataclasses import replace

import numpy as np
import scipy

from fairvolt import chance
from fairvolt.scenario.links import installed_links
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_LARGEST_HOME_KVA = 60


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


def with_wrong_records(scenario: Scenario, share: float, by_street: bool = False) -> Scenario:
    """That share of the homes' devices is on record at the nearest home of another zone, and has its zone and links.

    The physics stay as they were. `by_street` draws one lot for all that share a place, as behind one transformer.
    """
    devices, places = scenario.devices, scenario.device_places_m
    is_home = (devices.kva > 0) & (devices.kva < _LARGEST_HOME_KVA)
    lots = np.unique(places, axis=0, return_inverse=True)[1].ravel() if by_street else devices.bus
    chosen = is_home & (chance.uniform(chance.keys(scenario.seed, "wrong record", lots), 0) < share)
    recorded_bus, zone = devices.recorded_bus.copy(), devices.zone.copy()
    for own in np.unique(devices.zone[chosen]):
        others, wrong = np.flatnonzero(is_home & (devices.zone != own)), chosen & (devices.zone == own)
        nearest = others[scipy.spatial.KDTree(places[others]).query(places[wrong])[1]]
        recorded_bus[wrong], zone[wrong] = devices.bus[nearest], devices.zone[nearest]
    devices = replace(devices, recorded_bus=recorded_bus, zone=zone)
    return replace(scenario, devices=devices, links=installed_links(scenario.buses, devices, scenario.radio))
