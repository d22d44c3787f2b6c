"""The settings that follow from the wires. Controllers run this too when switches move, so it needs only NumPy."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fairvolt.commissioning.bare_roofs import commission_bare_wards
from fairvolt.commissioning.costly_vars import costly_vars
from fairvolt.commissioning.districts import commission_districts
from fairvolt.commissioning.margins import commission_far_ends, commission_margins, commission_wards
from fairvolt.control.settings import NOBODY
from fairvolt.grid.distance import allowance_pu, nth_least
from fairvolt.grid.network import Network
from fairvolt.scenario.model import Scenario, enrolled_later
from fairvolt.table import reach
from fairvolt.units import SOLAR, Array

LUMP_ID = NOBODY - 1

_LEAST_SWING_PU = 0.003
_LEAST_BEYOND_KNEE = 0.03
_CORNERS = np.array([-2.0, -1.0, 0.0, 1.0, 2.0])
# A strain's terms (1, load, sun, headroom, reserve) on the days when a device reads furthest from its neighbors.
_HARD_DAYS = np.array([[[1, 5, 0, 0, 0], [1, 5, 0.3, 1, 1]], [[1, 0, 1, 0, 0], [1, 0.5, 1, 1, 0.5]]])
_WITNESSES = 3  # so that two may be down


class Responses(NamedTuple):
    kw: Array  # each device's change over the table's four segments
    kvar: Array
    segments_pu: Array  # and each bus's
    unloaded_pu: Array
    loaded_pu: Array
    sun_pu: Array  # what full sun adds


def study_swings(scenario: Scenario, network: Network, settings: Array) -> Responses:
    """Fills in `settings`."""
    devices = scenario.devices
    sun_kw = devices.sun_kw(1.0)
    above, below = (devices.soc - devices.soc_floor) * devices.kwh, (devices.soc_max - devices.soc) * devices.kwh
    lent_kw = devices.kw * ~devices.vars_only
    table = reach(devices.kind, devices.kva, lent_kw, above, below, sun_kw).with_vars_first(devices.vars_first)
    kw, kvar = table.power(_CORNERS[:, None])
    kw, kvar = np.diff(kw, axis=0), np.diff(kvar.clip(-devices.kvar_absorb, devices.kvar_inject), axis=0)
    # A roof that takes no part helps nobody. On a box's map, the lumps of other zones are not enrolled, but do.
    helps = devices.takes_part | enrolled_later(scenario.events, len(devices)) | (devices.id == LUMP_ID)
    kw, kvar = kw * helps, kvar * helps
    at_first, at_last = costly_vars(devices, settings["enrolled"]), costly_vars(devices, helps)
    costly = np.where(at_first[:, :1] > at_last[:, :1], at_first, at_last)
    settings["costly_vars"] = costly * (costly[:, :1] > 0)
    segments = network.response(kw, kvar)
    alone = _own_zone_swing(scenario, network, kw, kvar)
    swing = np.maximum(network.at_devices(segments), alone)
    if scenario.circuit is not None:
        settings["others_spill_share"] = 1 - (alone[0] / np.maximum(swing[0], 1e-9)).clip(0.2, 1)
    settings["swing_pu"] = np.maximum(swing, _LEAST_SWING_PU).T * scenario.inverters.swing_error
    widest = np.zeros(len(scenario.zones))
    np.maximum.at(widest, devices.zone, settings["swing_pu"][:, 1:3].max(axis=1))
    settings["zone_swing_pu"] = widest[devices.zone]

    # A swing is the slope at which a spill begins. A margin has to be right where the owners end it.
    if (settings["most_spill"] < 1).any():
        whole_pu, offered_kw = network.at_devices(segments[0]), kw[0] * (devices.kind == SOLAR)
        kw[0] *= settings["most_spill"]
        segments = network.response(kw, kvar)
        settings["spill_knee"] = _spill_knees(settings, offered_kw, network.at_devices(segments[0]), whole_pu)
    nothing, every_bus = np.zeros(len(devices)), np.ones(len(scenario.buses))
    loaded = network.voltages(nothing, nothing, every_bus, scenario.source_pu * every_bus)
    unloaded = network.voltages(nothing, nothing, 0 * every_bus, scenario.source_pu * every_bus)
    return Responses(kw, kvar, segments, unloaded, loaded, network.response(sun_kw, nothing))


def _spill_knees(settings: Array, sun_kw: Array, capped_pu: Array, whole_pu: Array) -> Array:
    """The last two are each device's rise over the whole reserve, with the owners' limits and without."""
    zone = settings["zone"]
    allowed_kw, zone_kw = np.bincount(zone, sun_kw * settings["most_spill"]), np.bincount(zone, sun_kw)
    knee = np.where(zone_kw > 0, allowed_kw / np.maximum(zone_kw, 1e-9), 1)[zone]
    beyond = (capped_pu / np.maximum(whole_pu, 1e-9) - knee) / np.maximum(1 - knee, 1e-9)
    return np.c_[knee, beyond.clip(_LEAST_BEYOND_KNEE, 1)]


def study_care(
    scenario: Scenario,
    network: Network,
    settings: Array,
    responses: Responses,
    part: Array,
    guardians: Callable[[Array], Array],
    curves_pu: Array | float = 0.0,
) -> Array:
    """Fills in what each device knows of the buses and devices around it. Returns its worst bus on each side.

    Devices share a number in `part` if they are of one zone, and no regulator lies between them.
    `curves_pu` is what inverters with no box do to a high voltage.
    """
    kw, kvar, segments, unloaded, loaded, rise = responses
    sag = unloaded - loaded
    low = np.array([-unloaded, sag, -rise, -segments[2], -segments[3]])
    high = np.array([unloaded + curves_pu, -sag, rise, -segments[1], -segments[0]])
    terms = np.array([low, high])
    own, by_bus = np.moveaxis(network.at_devices(terms), -1, 0), np.moveaxis(terms, -1, 0)
    links = scenario.links[np.equal(*part[scenario.links.T])]
    settings["allowance_pu"] = allowance_pu(scenario)
    settings["lead_pu"] = _leads(links, own)
    worst_bus = commission_margins(scenario, settings, by_bus, own, kw, kvar, guardians)
    commission_far_ends(settings, by_bus, own, worst_bus, part)
    commission_wards(scenario, settings, links, own, kw, kvar, by_bus, worst_bus)
    commission_bare_wards(scenario, network, settings, links, own, kw, kvar)
    commission_districts(scenario, settings, worst_bus)
    return worst_bus


def _leads(links: Array, own: Array) -> Array:
    """For each device and side, the most by which it leads its third-nearest neighbor in voltage, on the hard days."""
    row, other = np.r_[links, links[:, ::-1]].T
    count = np.bincount(row, minlength=len(own))
    leads = np.where(count[:, None] > 0, 0, [np.inf, np.inf])  # a neighbor beyond a regulator bears out nothing
    for side, days in enumerate(_HARD_DAYS):
        for strain in days @ own[:, side].T:
            lead = strain[row] - strain[other]
            leads[:, side] = np.maximum(leads[:, side], nth_least(lead, row, len(own), _WITNESSES))
    return leads


def _own_zone_swing(scenario: Scenario, network: Network, kw: Array, kvar: Array) -> Array:
    """Phases push against each other, so on an unbalanced feeder a zone can swing further alone than with the rest."""
    swing = np.zeros_like(kw)
    if scenario.circuit is not None:
        for zone in np.unique(scenario.devices.zone):
            inside = scenario.devices.zone == zone
            swing[:, inside] = network.at_devices(network.response(kw * inside, kvar * inside))[:, inside]
    return swing
