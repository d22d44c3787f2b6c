"""What the members of a thin fleet would lose: their few roofs are asked to hold the voltage of all the others."""

from collections.abc import Iterator

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.commissioning.preflight.concern import LOST_SUN, Concern
from fairvolt.commissioning.preflight.weather import ends_of_a_day, moments_of
from fairvolt.commissioning.unboxed import unboxed_kvar
from fairvolt.control.rules.corridor.thresholds import HELD_PU, LASTING_SPILL_PU
from fairvolt.grid import hardware
from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.problems import quoted
from fairvolt.units import KVAR_SHARE, Array

_WORTH_A_WORD = 0.02  # of their sun


def lost_sun(plant: Plant) -> Iterator[Concern]:
    """At the highest voltage, once the taps have come to rest and all vars are spent.

    Boxes stay while the weather changes, so on a real feeder a light noon counts whatever the scenario shows.
    """
    scenario, network, devices = plant.scenario, plant.network, plant.scenario.devices
    members = plant.is_solar & has_radio(scenario)
    if not len(thin_zones := np.intersect1d(devices.zone[members], devices.zone[plant.is_solar & ~members])):
        return
    moments = moments_of(plant) + (ends_of_a_day(plant) if scenario.circuit is not None else [])
    moment = max(moments, key=lambda each: each.voltages(0.0)[scenario.buses.watched].max())
    v_pu, nothing = network.at_rest(*moment.case(-1.0)).v_pu, np.zeros(len(devices))
    v_pu = v_pu + network.held_response(nothing, unboxed_kvar(scenario, network, v_pu, devices.zone))
    sun_kw, most_spill = devices.sun_kw(moment.sky[0]) * members, hardware.most_spill(scenario)
    for zone in thin_zones:
        is_high = (plant.zone_of_bus == zone) & scenario.buses.watched & (v_pu > plant.high_pu)
        customers = np.flatnonzero(is_high & ~_held_by_source(plant, sun_kw, zone))
        if not len(customers) or not (own_kw := sun_kw * (devices.zone == zone)).any():
            continue
        bus, spill_kw = customers[v_pu[customers].argmax()], own_kw * most_spill
        lowered_pu = max(network.held_response(spill_kw, nothing)[bus], 1e-9)
        excess_pu = v_pu[bus] - plant.high_pu
        if (share := min(excess_pu / lowered_pu, 1) * spill_kw.sum() / own_kw.sum()) < _WORTH_A_WORD:
            continue
        name, after_pu = scenario.buses.name[bus], v_pu[bus] - min(lowered_pu, excess_pu)
        text = f"{moment.when}, the PV systems with a box ({np.count_nonzero(own_kw):,}) would give up {share:.0%} "
        text += f"of their output, which lowers {quoted(name)} from {v_pu[bus]:.4f} to {after_pu:.4f} pu"
        if lowered_pu < LASTING_SPILL_PU and network.held_band_pu()[bus] and scenario.regulators.control == "own":
            text += ". As that is so little, they stop after a minute, and later tries cost them a fortieth as much"
            share /= 40
        elif (most_spill[own_kw > 0] == 1).all():
            text += "; set `most_spill` to limit that"
        yield Concern(LOST_SUN, f"zone {quoted(scenario.zones[zone])}", text, share, name)


def _held_by_source(plant: Plant, sun_kw: Array, zone: int) -> Array:
    """For each bus. Above own regulators, no sun goes for one that the zone's vars and spill hardly move."""
    scenario, network, devices = plant.scenario, plant.network, plant.scenario.devices
    inside = (devices.zone == zone) & has_radio(scenario)
    moved_pu = network.response(sun_kw * inside, KVAR_SHARE * devices.kva * inside)
    has_own_taps = len(network.steppers) > 0 and scenario.regulators.control == "own"
    return (moved_pu < HELD_PU) & (network.held_band_pu() == 0) & has_own_taps
