"""What a source, or a regulator that keeps its own settings, lets a zone do for each device in the long run."""

from copy import copy

import numpy as np

from fairvolt.commissioning.sections import guardians
from fairvolt.commissioning.wires import Responses
from fairvolt.control.sensing.reading import HIGH
from fairvolt.grid.hardware import takes_curve
from fairvolt.grid.network import Network
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE, RATIO_LIMIT, SOLAR, Array

_HELD_PU = 0.005  # as the promises define "held upstream"
_DOUBT_PU = 0.002
LIGHT_LOAD, _FULL_LOAD = 0.25, 1.0
_HIGHEST_SHARE = 0.05  # of its customers, if fewer would be out of band
_WEAK_PU = 0.03  # a zone's swing that is not much more than a regulator's band
_ROOM_PU, _LITTLE_HELP = 0.008, 0.5  # about the guard, for this share of the vars
_GUARD_AND_TAP_PU, _RATCHETING_SECTIONS = 0.016, 3  # with fewer, the guard gains more than the taps take back
_WOUND_PU = 0.1  # half of a usual regulator's range
_WORTH_A_FIGHT = 0.3  # of the zone's largest swing: a lasting swing this large is worth the taps that it sets off


def study_holding(scenario: Scenario, network: Network, settings: Array, kw: Array, kvar: Array) -> None:
    """Fills in `settings`. `kw` and `kvar` are each device's change over the table's four segments."""
    if not isinstance(network, UnbalancedNetwork):
        return
    devices = scenario.devices
    band_pu = network.at_devices(network.held_band_pu())
    behind = settings["behind_regulator"] = band_pu > 0
    settings["has_members"] = scenario.regulators.control == "member"
    lasting_pu = np.where(behind, network.at_devices(network.held_response(kw, kvar)), settings["swing_pu"].T)
    held = _lowered_at_limit_pu(scenario, network, kw, kvar) < _HELD_PU
    settings["most_absorbed"] = np.where(held, behind, RATIO_LIMIT)
    if not behind.any():
        return

    if scenario.regulators.control == "own":
        settings["taps_leave_room"] = is_roomy = _taps_leave_room(scenario, network)
        settings["vars_backfire"] = not is_roomy and _vars_backfire(scenario, network)
        settings["taps_ratchet"] = _taps_ratchet(scenario, network) & (not is_roomy)
    settings["keeps_vars"] = behind & takes_curve(scenario)

    # The least strain that the zone can give it without taps that take the gain back, or only by a fight worth having.
    nothing, every_bus = np.zeros(len(devices)), np.ones(len(scenario.buses))
    rise_pu = network.at_devices(network.held_response(devices.sun_kw(1.0), nothing))
    for side, (way, load, segment) in enumerate(((-1, _FULL_LOAD, 2), (1, LIGHT_LOAD, 1))):
        rest = network.at_set_points(nothing, nothing, load * every_bus, scenario.source_pu * every_bus)
        worth = np.maximum(lasting_pu[segment], 0) / (_WORTH_A_FIGHT * settings["zone_swing_pu"])
        strain_pu = way * (network.at_devices(rest.v_pu) - 1) - band_pu / 2 + _DOUBT_PU - worth * lasting_pu[segment]
        # A battery cannot see the sun, so it takes the worst.
        strain_pu += np.maximum(way * rise_pu, 0) * (devices.kind != SOLAR)
        if side == HIGH:  # a bus that is in band wherever its regulator rests is never held out of it
            top_pu = network.at_devices(rest.v_pu) + band_pu / 2 + np.maximum(rise_pu, 0) + _DOUBT_PU
            settings["most_absorbed"][behind & (top_pu < scenario.band_pu[1])] = RATIO_LIMIT
        terms = np.c_[strain_pu, way * rise_pu * (devices.kind == SOLAR)]
        settings["held_strain_pu"][:, side] = terms * (behind & (worth < 1))[:, None]


def study_spills(
    scenario: Scenario, network: Network, settings: Array, responses: Responses, worst: Array, unboxed_kvar: Array
) -> None:
    """Fills in `lasting_spill_pu` and `needs_taps`. `worst` is the highest bus in each device's care."""
    if not (isinstance(network, UnbalancedNetwork) and settings["behind_regulator"].any()):
        return
    devices, every_bus, (kw, kvar) = scenario.devices, np.ones(len(scenario.buses)), responses[:2]
    dark_pu = network.at_set_points(0 * kw[0], 0 * kw[0], LIGHT_LOAD * every_bus, scenario.source_pu * every_bus).v_pu
    noon_pu = dark_pu + network.held_response(devices.sun_kw(1.0) - kw[1], unboxed_kvar - kvar[1])
    noon_pu += network.held_band_pu() / 2
    nearest, is_held = guardians(scenario, settings["enrolled"]), network.held_band_pu() > 0
    for inside in devices.zone == np.unique(devices.zone)[:, None]:
        # Above the regulators, a bus is owed a spill unless the vars and the spill together cannot move it.
        spill_pu, headroom_pu = network.held_response(kw[:2] * inside, kvar[:2] * inside)
        lowered_pu = spill_pu + headroom_pu * ~is_held
        if len(customers := np.flatnonzero(scenario.buses.watched & is_held & inside[nearest] & (nearest >= 0))):
            # A few boxes can lower their own homes while all others stay out, so the middle one of those counts.
            high_pu = np.quantile(noon_pu[customers], 1 - _HIGHEST_SHARE)
            highest = customers[noon_pu[customers] >= min(high_pu, scenario.band_pu[1])]
            lowered_pu[is_held] = lowered_pu[is_held].clip(max=np.median(spill_pu[highest]))
            # To be neutral is to do what no control does only if its inverters have no curves of their own.
            is_weak = (settings["zone_swing_pu"] < _WEAK_PU) & ~settings["has_own_curve"][inside].any()
            settings["needs_taps"][inside] = is_weak[inside] & (high_pu > scenario.band_pu[1])
        own_pu = network.at_devices(lowered_pu)
        in_care_pu = np.where(worst == devices.bus, own_pu, lowered_pu[worst])
        settings["lasting_spill_pu"][inside] = np.c_[own_pu, in_care_pu][inside]


def _lowered_at_limit_pu(scenario: Scenario, network: UnbalancedNetwork, kw: Array, kvar: Array) -> Array:
    """How far each device's own zone can lower it for good, with its vars and its reserve together."""
    zone, lowered_pu = scenario.devices.zone, np.zeros(len(scenario.devices))
    for inside in zone == np.unique(zone)[:, None]:
        response_pu = network.held_response(kw[:2].sum(axis=0) * inside, kvar[:2].sum(axis=0) * inside)
        lowered_pu[inside] = network.at_devices(response_pu)[inside]
    return lowered_pu


def _taps_leave_room(scenario: Scenario, network: UnbalancedNetwork) -> bool:
    """At light load, wherever in its band each regulator rests. The taps then relieve a zone, and never fight it."""
    devices, every_bus = scenario.devices, np.ones(len(scenario.buses))
    weather, band_pu = (LIGHT_LOAD * every_bus, scenario.source_pu * every_bus), network.held_band_pu()
    sun_kw = np.minimum(devices.sun_kw(1.0), devices.kva)
    kvar = np.minimum(KVAR_SHARE * devices.kva, devices.kvar_absorb) * devices.takes_part

    def has_room(sun: float, absorbed: float) -> bool:
        top_pu = network.at_set_points(sun * sun_kw, -absorbed * kvar, *weather).v_pu + band_pu / 2
        return bool(top_pu[scenario.buses.watched].max(initial=0) < scenario.band_pu[1] - _ROOM_PU)

    return has_room(0, 0) and (has_room(1, 0) or has_room(1, _LITTLE_HELP))


def _taps_ratchet(scenario: Scenario, network: UnbalancedNetwork) -> Array:
    """For each device. Vars for one section then tap another up, and a guard keeps that one from ever tapping down."""
    devices, every_bus, nothing = scenario.devices, np.ones(len(scenario.buses)), np.zeros(len(scenario.devices))
    dark_pu = network.at_set_points(nothing, nothing, LIGHT_LOAD * every_bus, scenario.source_pu * every_bus).v_pu
    top_pu, holder = dark_pu + network.held_band_pu() / 2, network.ideal_regulators.holder()
    is_high = scenario.buses.watched & (holder >= 0) & (top_pu > scenario.band_pu[1] - _GUARD_AND_TAP_PU)
    sections = np.unique(np.c_[devices.zone, holder[devices.bus]], axis=0)
    high_zones = sections[np.isin(sections[:, 1], holder[is_high]), 0]
    return (np.bincount(high_zones, minlength=len(scenario.zones)) >= _RATCHETING_SECTIONS)[devices.zone]


def _vars_backfire(scenario: Scenario, network: UnbalancedNetwork) -> bool:
    """At a light noon, all the vars leave customers high, and wind the steppers up to where a crash is far worse."""
    devices, customers, every_bus = scenario.devices, scenario.buses.watched, np.ones(len(scenario.buses))
    weather = LIGHT_LOAD * every_bus, scenario.source_pu * every_bus
    sun_kw = np.minimum(devices.sun_kw(1.0), devices.kva)
    kvar = np.minimum(KVAR_SHARE * devices.kva, devices.kvar_absorb)
    idle = network.at_rest(sun_kw, 0 * kvar, *weather)
    absorbing, crashed = network.at_rest(sun_kw, -kvar, *weather, idle.steppers), copy(network)
    crashed.steppers = absorbing.steppers
    wound_pu = crashed.voltages(sun_kw, 0 * kvar, *weather)[customers].max() - idle.v_pu[customers].max()
    closes = (absorbing.steppers > idle.steppers)[network.circuit.capacitors["switch"]].any()
    return bool(closes and wound_pu > _WOUND_PU and absorbing.v_pu[customers].max() > scenario.band_pu[1])
