"""Works out each controller's settings from the feeder model and the radio survey, as an installer would.

It reads the scenario's tables and its opening state, never its weather or faults.
"""

from dataclasses import replace
from functools import partial

import numpy as np

from fairvolt.commissioning.alone import held_alone
from fairvolt.commissioning.areas import wire_maps
from fairvolt.commissioning.bottlenecks import commission_bottlenecks
from fairvolt.commissioning.curves import commission_curves
from fairvolt.commissioning.feeder_transfers import with_feeder_map
from fairvolt.commissioning.holding import LIGHT_LOAD, study_holding, study_spills
from fairvolt.commissioning.least_guard import least_guard_pu
from fairvolt.commissioning.mail import commission_mail
from fairvolt.commissioning.mistakes import as_recorded, miscount_hops
from fairvolt.commissioning.next_phase import commission_next_phases
from fairvolt.commissioning.radio import survey_radio
from fairvolt.commissioning.same_taps import guardians_behind_same_taps
from fairvolt.commissioning.sections import commission_sections
from fairvolt.commissioning.thin_zones import most_for_guard, unspilled_share
from fairvolt.commissioning.unboxed import unboxed_kvar
from fairvolt.commissioning.wires import study_care, study_swings
from fairvolt.control.sensing.reading import HIGH
from fairvolt.control.settings import TIMING, VOLT_WATT_POINTS, Fleet, blank_settings, padded
from fairvolt.grid import hardware
from fairvolt.grid.network import Network, build_network
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.scenario.links import relay_lanes
from fairvolt.scenario.model import Scenario
from fairvolt.units import SOLAR, STEPPER, Array


def commission(scenario: Scenario) -> Fleet:
    scenario = as_recorded(scenario)
    devices = scenario.devices
    settings = blank_settings(len(devices))
    for name in ("id", "zone", "kind", "kva", "kw", "kwh", "soc", "soc_min", "soc_max", "efficiency", "ramp_kw_s"):
        settings[name] = getattr(devices, name)
    settings["enrolled"], settings["mapped_as"] = scenario.enrolled_at_start, devices.id
    settings["lag_s"], settings["poll_s"] = hardware.lag_s(scenario), hardware.poll_s(scenario)
    settings["dead_s"] = hardware.dead_s(scenario)
    settings["step_pu"], settings["noise_pu"] = scenario.inverters.step_pu, scenario.inverters.noise_pu
    settings["band_pu"], settings["soc_target"] = scenario.band_pu, devices.soc_target
    for name in ("soc_reserve", "vars_only", "vars_first"):
        settings[name] = getattr(devices, name)
    settings["has_job"], settings["soc_min"] = scenario.has_job, devices.soc_floor
    settings["most_spill"] = np.where(devices.kind == SOLAR, hardware.most_spill(scenario), 1)
    settings["has_own_curve"] = scenario.own_curve > 0
    _note_volt_watt(scenario, settings)
    settings["most_kvar"] = np.c_[devices.kvar_inject, devices.kvar_absorb]
    ends = np.r_[scenario.links, scenario.links[:, ::-1]].astype(np.intp)
    relay_rows, relay_zones = relay_lanes(scenario)
    regulating = None
    if len(devices):
        network = build_network(scenario)
        _study_wires(scenario, network, settings)
        commission_curves(settings)
        _find_slowest(settings)
        commission_mail(scenario, settings)
        regulating = commission_sections(scenario, network)
        if isinstance(network, UnbalancedNetwork):
            commission_bottlenecks(scenario, network, settings)
        survey_radio(scenario, settings, ends, relay_rows, relay_zones)
        settings["hops"][devices.kind == STEPPER] = settings["hops"].max()  # a stepper may serve every zone
        miscount_hops(scenario, settings)
    neighbors = padded(len(devices), ends[:, 0], devices.id[ends[:, 1]])
    fleet = Fleet(settings, neighbors, padded(len(devices), relay_rows, relay_zones), regulating)
    if scenario.circuit is not None and len(scenario.line_switches) and len(devices):
        return with_feeder_map(fleet, scenario, commission)
    return replace(fleet, maps=wire_maps(scenario))


def _find_slowest(settings: Array) -> None:
    timing_s = np.column_stack([settings[name] * (settings["kva"] > 0) for name in TIMING])
    slowest_s = np.zeros((settings["zone"].max(initial=0) + 1, len(TIMING)))
    np.maximum.at(slowest_s, settings["zone"], timing_s)
    settings["slowest_s"] = slowest_s[settings["zone"]]


def _note_volt_watt(scenario: Scenario, settings: Array) -> None:
    for number, curve in enumerate(scenario.curves):
        if points := curve.volt_watt:
            rows = (scenario.own_curve == number) & (settings["most_spill"] < 1)
            settings["volt_watt"][rows] = points + points[-1:] * (VOLT_WATT_POINTS - len(points))
            settings["volt_watt_response_s"][rows] = curve.watt_response_s


def _study_wires(scenario: Scenario, network: Network, settings: Array) -> None:
    kw, kvar, _, unloaded, loaded, rise = responses = study_swings(scenario, network, settings)
    settings["regulated"] = len(network.steppers) > 0
    study_holding(scenario, network, settings, kw, kvar)
    if scenario.circuit is not None:
        commission_next_phases(scenario, network, settings, unloaded, np.array([loaded, loaded + rise]))
    part = scenario.devices.zone
    if isinstance(network, UnbalancedNetwork) and len(network.circuit.regulators):
        section = network.ideal_regulators.holder()[scenario.devices.bus]
        part = np.unique(np.c_[part, section], axis=0, return_inverse=True)[1].ravel()
    noon_pu = unloaded + LIGHT_LOAD * (loaded - unloaded) + rise
    curves_kvar = unboxed_kvar(scenario, network, noon_pu, part)
    curves_pu = network.response(0 * curves_kvar, curves_kvar)
    guardians = partial(guardians_behind_same_taps, scenario, network)
    worst_bus = study_care(scenario, network, settings, responses, part, guardians, curves_pu)
    study_spills(scenario, network, settings, responses, worst_bus[:, HIGH], curves_kvar)
    if isinstance(network, UnbalancedNetwork) and not scenario.devices.takes_part.all():
        settings["unspilled_share"] = unspilled_share(scenario, network, worst_bus[:, HIGH])
        settings["most_for_guard"] = most_for_guard(scenario, network, responses, noon_pu + curves_pu)
    settings["least_guard_pu"] = least_guard_pu(scenario, settings["zone_swing_pu"], part)
    settings["held_alone"] = held_alone(scenario, network, settings["behind_regulator"], worst_bus[:, HIGH])
