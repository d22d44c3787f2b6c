"""Works out each controller's settings from the feeder model and the radio survey, as an installer would.

It reads the scenario's tables and its opening state, never its weather or faults.
"""

import numpy as np

from fairvolt.commissioning.alone import held_alone
from fairvolt.commissioning.curves import commission_curves
from fairvolt.commissioning.districts import commission_districts
from fairvolt.commissioning.holding import study_holding
from fairvolt.commissioning.mail import commission_mail
from fairvolt.commissioning.margins import commission_margins, commission_wards
from fairvolt.commissioning.mistakes import as_recorded, miscount_hops
from fairvolt.commissioning.next_phase import commission_next_phases
from fairvolt.commissioning.radio import survey_radio
from fairvolt.commissioning.sections import commission_sections
from fairvolt.control.reading import HIGH
from fairvolt.control.settings import NOBODY, Fleet, blank_settings
from fairvolt.grid import hardware
from fairvolt.grid.distance import allowance_pu
from fairvolt.grid.network import Network, build_network
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.scenario.links import relay_lanes
from fairvolt.scenario.model import Scenario
from fairvolt.table import reach
from fairvolt.units import STEPPER, Array

_LEAST_SWING_PU = 0.003
_CORNERS = np.array([-2.0, -1.0, 0.0, 1.0, 2.0])
# A strain's terms (1, load, sun, headroom, reserve) on the days when a device reads furthest from its neighbors.
_HARD_DAYS = np.array([[[1, 5, 0, 0, 0], [1, 5, 0.3, 1, 1]], [[1, 0, 1, 0, 0], [1, 0.5, 1, 1, 0.5]]])
_WITNESSES = 3  # so that two may be down


def commission(scenario: Scenario) -> Fleet:
    scenario = as_recorded(scenario)
    devices = scenario.devices
    settings = blank_settings(len(devices))
    for name in ("id", "zone", "kind", "kva", "kw", "kwh", "soc", "soc_min", "soc_max", "efficiency", "ramp_kw_s"):
        settings[name] = getattr(devices, name)
    settings["enrolled"] = scenario.enrolled_at_start
    settings["lag_s"], settings["poll_s"] = hardware.lag_s(scenario), hardware.poll_s(scenario)
    settings["dead_s"] = hardware.dead_s(scenario)
    settings["step_pu"], settings["noise_pu"] = scenario.inverters.step_pu, scenario.inverters.noise_pu
    settings["band_pu"], settings["soc_target"] = scenario.band_pu, devices.soc_target
    settings["soc_reserve"], settings["vars_only"] = devices.soc_reserve, devices.vars_only
    settings["has_job"] = scenario.has_job
    settings["most_kvar"] = np.c_[devices.kvar_inject, devices.kvar_absorb]
    ends = np.r_[scenario.links, scenario.links[:, ::-1]].astype(np.intp)
    relay_rows, relay_zones = relay_lanes(scenario)
    regulating = None
    if len(devices):
        network = build_network(scenario)
        settings["allowance_pu"] = allowance_pu(scenario)
        _study_wires(scenario, network, settings)
        commission_curves(settings)
        commission_mail(scenario, settings)
        regulating = commission_sections(scenario, network)
        survey_radio(scenario, settings, ends, relay_rows, relay_zones)
        settings["hops"][devices.kind == STEPPER] = settings["hops"].max()  # a stepper may serve every zone
        miscount_hops(scenario, settings)
    neighbors = _padded(len(devices), ends[:, 0], devices.id[ends[:, 1]])
    return Fleet(settings, neighbors, _padded(len(devices), relay_rows, relay_zones), regulating)


def _padded(count: int, rows: Array, values: Array) -> Array:
    order = np.lexsort((values, rows))
    rows, values = rows[order].astype(np.intp), values[order]
    place = np.arange(len(rows)) - np.searchsorted(rows, rows)
    table = np.full((count, place.max(initial=-1) + 1), NOBODY)
    table[rows, place] = values
    return table


def _study_wires(scenario: Scenario, network: Network, settings: Array) -> None:
    devices = scenario.devices
    sun_kw, nothing = devices.sun_kw(1.0), np.zeros(len(devices))
    above, below = (devices.soc - devices.soc_floor) * devices.kwh, (devices.soc_max - devices.soc) * devices.kwh
    lent_kw = devices.kw * ~devices.vars_only
    kw, kvar = reach(devices.kind, devices.kva, lent_kw, above, below, sun_kw).power(_CORNERS[:, None])
    kw, kvar = np.diff(kw, axis=0), np.diff(kvar.clip(-devices.kvar_absorb, devices.kvar_inject), axis=0)
    segments = network.response(kw, kvar)
    alone = _own_zone_swing(scenario, network, kw, kvar)
    swing = np.maximum(network.at_devices(segments), alone)
    if scenario.circuit is not None:
        settings["others_spill_share"] = 1 - (alone[0] / np.maximum(swing[0], 1e-9)).clip(0.2, 1)
    settings["swing_pu"] = np.maximum(swing, _LEAST_SWING_PU).T * scenario.inverters.swing_error
    widest = np.zeros(len(scenario.zones))
    np.maximum.at(widest, devices.zone, settings["swing_pu"][:, 1:3].max(axis=1))
    settings["zone_swing_pu"] = widest[devices.zone]

    settings["regulated"] = len(network.steppers) > 0
    study_holding(scenario, network, settings, kw, kvar)

    every_bus = np.ones(len(scenario.buses))
    loaded = network.voltages(nothing, nothing, every_bus, scenario.source_pu * every_bus)
    unloaded = network.voltages(nothing, nothing, 0 * every_bus, scenario.source_pu * every_bus)
    sag, rise = unloaded - loaded, network.response(sun_kw, nothing)
    if scenario.circuit is not None:
        commission_next_phases(scenario, network, settings, unloaded, np.array([loaded, loaded + rise]))
    low = np.array([-unloaded, sag, -rise, -segments[2], -segments[3]])
    high = np.array([unloaded, -sag, rise, -segments[1], -segments[0]])
    terms = np.array([low, high])
    own, by_bus = np.moveaxis(network.at_devices(terms), -1, 0), np.moveaxis(terms, -1, 0)
    section = np.zeros(len(devices), int)
    if isinstance(network, UnbalancedNetwork) and len(network.circuit.regulators):
        section = network.ideal_regulators.holder()[devices.bus]
    zone, (a, b) = devices.zone, scenario.links.T
    links = scenario.links[(zone[a] == zone[b]) & (section[a] == section[b])]
    settings["lead_pu"] = _leads(links, own)
    worst_bus = commission_margins(scenario, settings, by_bus, own)
    commission_wards(scenario, settings, links, own, kw, kvar, by_bus, worst_bus)
    commission_districts(scenario, settings, worst_bus)
    settings["held_alone"] = held_alone(scenario, network, settings["behind_regulator"], worst_bus[:, HIGH])


def _leads(links: Array, own: Array) -> Array:
    """For each device and side, the most by which it leads its third-nearest neighbor in voltage, on the hard days."""
    row, other = np.r_[links, links[:, ::-1]].T
    count = np.bincount(row, minlength=len(own))
    chosen = (np.cumsum(count) - count + np.minimum(count, _WITNESSES) - 1)[count > 0]
    leads = np.where(count[:, None] > 0, 0, [np.inf, np.inf])  # a neighbor beyond a regulator bears out nothing
    for side, days in enumerate(_HARD_DAYS):
        for strain in days @ own[:, side].T:
            lead = strain[row] - strain[other]
            leads[count > 0, side] = np.maximum(leads[count > 0, side], lead[np.lexsort((lead, row))][chosen])
    return leads


def _own_zone_swing(scenario: Scenario, network: Network, kw: Array, kvar: Array) -> Array:
    """Phases push against each other, so on an unbalanced feeder a zone can swing further alone than with the rest."""
    swing = np.zeros_like(kw)
    if scenario.circuit is not None:
        for zone in np.unique(scenario.devices.zone):
            inside = scenario.devices.zone == zone
            swing[:, inside] = network.at_devices(network.response(kw * inside, kvar * inside))[:, inside]
    return swing
