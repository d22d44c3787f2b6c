"""The solar that grows, and the cases in which each size is tried: other placements, resting taps and charge."""

from collections.abc import Iterable
from dataclasses import replace
from fnmatch import fnmatchcase

import numpy as np
from scipy.optimize import linear_sum_assignment

from fairvolt.errors import InputError
from fairvolt.grid.homes import Homes
from fairvolt.grid.network import build_network
from fairvolt.grid.unbalanced.circuit import Circuit
from fairvolt.operator.request_labels import REQUEST_KINDS
from fairvolt.scenario.model import SELF_CONSUMPTION, Devices, Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.units import BATTERY, SOLAR, Array

USUAL_CASES, MOST_CASES = 3, 50

_FEEDERS_OWN = ("pvsystem.", "generator.", "load.")  # how `import` names the solar that is in the feeder's files
_SIZED = ("kva", "kw", "ramp_kw_s", "kw_min", "kw_max", "kvar_inject", "kvar_absorb")
_TAPS_AWAY = 3  # further than a regulator's band is wide


def with_lasting_solar(scenario: Scenario) -> Scenario:
    """Each roof is from the start as the scenario's changes leave it, so the size that is tried is the one counted."""
    devices, is_solar = scenario.devices, scenario.devices.kind == SOLAR
    scale, is_enrolled, events = np.ones(len(devices)), scenario.enrolled_at_start.copy(), []
    for event in scenario.events:
        if event.kind not in REQUEST_KINDS:
            events.append(event)
            continue
        roofs = event.devices[is_solar[event.devices]] if event.tick < scenario.ticks else event.devices[:0]
        if event.kind == "capacity":
            scale[roofs] *= event.fields["scale"]
        else:
            is_enrolled[roofs] = event.kind == "enroll"
        if len(others := event.devices[~is_solar[event.devices]]):
            events.append(replace(event, devices=others))
    is_left_out = is_solar & devices.takes_part & ~is_enrolled
    scale[is_left_out & (scenario.own_curve == 0)] = 0  # its own curves would keep it on the grid
    rated = _scaled(devices, scale, [name for name in _SIZED if name != "ramp_kw_s"])
    return replace(scenario, devices=replace(rated, takes_part=devices.takes_part & ~is_left_out), events=tuple(events))


def lasting_solar_kw(scenario: Scenario) -> Array:
    """For each device."""
    devices = with_lasting_solar(scenario).devices
    return devices.kw * (devices.kind == SOLAR)


def _scaled(devices: Devices, factor: Array, names: Iterable[str]) -> Devices:
    columns = {name: getattr(devices, name) for name in names}
    return replace(devices, **{name: each * np.where(np.isfinite(each), factor, 1) for name, each in columns.items()})


def growing_solar(scenario: Scenario, pattern: str | None) -> Array:
    """For each device, whether it grows."""
    devices, solar = scenario.devices, lasting_solar_kw(scenario) > 0
    if not solar.any():
        raise InputError(f"{scenario.name}: has no solar to grow; `fairvolt import --solar N` places some")
    if pattern is None:
        placed = solar & ~_feeders_own(scenario)
        return placed if placed.any() else solar
    named = solar & np.array([fnmatchcase(name.lower(), pattern.lower()) for name in devices.name])
    if not named.any():
        raise InputError(f"grow: {quoted(pattern)} fits no solar device; the first is {quoted(devices.name[solar][0])}")
    return named


def as_case(scenario: Scenario, grow: str | None, added_kw: float, case: int) -> Scenario:
    """With that much solar on the growing devices. Case 0 changes nothing else.

    The others place those roofs anew. In odd ones the taps come to rest from above and the batteries are full,
    as after a sunny morning; in even ones the taps come from below.
    """
    growing = growing_solar(scenario := with_lasting_solar(scenario), grow)
    devices = scenario.devices
    factor = np.where(growing, added_kw / devices.kw[growing].sum(), 1)
    scenario = replace(scenario, devices=_scaled(devices, factor, _SIZED))
    if case == 0:
        return scenario
    scenario = _placed_anew(scenario, growing & ~_feeders_own(scenario), np.random.default_rng([scenario.seed, case]))
    if case % 2:
        full = np.where(devices.kind == BATTERY, np.maximum(devices.soc, devices.soc_max), devices.soc)
        scenario = replace(scenario, devices=replace(scenario.devices, soc=full))
    return _with_taps_from(scenario, _TAPS_AWAY if case % 2 else -_TAPS_AWAY)


def _feeders_own(scenario: Scenario) -> Array:
    return np.array([name.startswith(_FEEDERS_OWN) for name in scenario.devices.name])


def _placed_anew(scenario: Scenario, moving: Array, random: np.random.Generator) -> Scenario:
    """Deals the roofs and their sizes again by load, among customers like those who have them now.

    Each device takes the new roof nearest to its old one, so that its zone, radio links and weather still fit.
    """
    buses, devices = scenario.buses, scenario.devices
    place_m = buses.x_m + 1j * buses.y_m
    _, feeder = np.unique(buses.feeder.astype(str), return_inverse=True)
    _, sort = np.unique(feeder + 1j * buses.kv.round(2), return_inverse=True)  # a phase or feeder, at one voltage
    moved = {name: getattr(devices, name).copy() for name in ("bus", *_SIZED)}
    load_kw = _customer_load_kw(scenario)
    moving = moving & (load_kw[devices.bus] > 0) & (devices.recorded_bus < 0)
    moving &= Homes(scenario).total(devices.program == SELF_CONSUMPTION) == 0  # such a roof stays with its battery
    for each in np.unique(sort[devices.bus[moving]]):
        rows = np.flatnonzero(moving & (sort[devices.bus] == each))
        homes = np.flatnonzero((sort == each) & (load_kw > 0) & (load_kw <= load_kw[devices.bus[rows]].max()))
        ends = np.cumsum(load_kw[homes := random.permutation(homes)])
        roofs = homes[np.searchsorted(ends, (np.arange(len(rows)) + random.random()) / len(rows) * ends[-1])]
        distance_m = abs(place_m[devices.bus[rows], None] - place_m[roofs])
        moved["bus"][rows] = roofs[linear_sum_assignment(distance_m**2)[1]]
        shuffled = random.permutation(rows)
        for name in _SIZED:
            moved[name][rows] = moved[name][shuffled]
    return replace(scenario, devices=replace(devices, **moved))


def _customer_load_kw(scenario: Scenario) -> Array:
    """For each bus. Both legs of a split-phase service count at the first, where its inverters connect."""
    buses = scenario.buses
    load_kw = buses.load_kw.clip(min=0) * buses.watched
    if scenario.circuit is None:
        return load_kw
    from fairvolt.grid.unbalanced.bus_rows import circuit_rows

    circuit = Circuit.from_arrays(scenario.circuit)
    rows, (row, leg) = circuit_rows(circuit, buses), circuit.wires.T
    first_leg = leg[np.unique(row, return_index=True)[1]]
    return np.bincount(first_leg[rows], load_kw, len(buses))[rows]


def _with_taps_from(scenario: Scenario, steps: int) -> Scenario:
    """The regulators start that far from a resting place, and so come to rest at that end of their bands."""
    if scenario.circuit is None or not len(regulators := scenario.circuit["regulators"]):
        return scenario
    start = build_network(scenario).steppers.astype(scenario.circuit["switch_start"].dtype)
    start[regulators["switch"]] += steps * np.sign(regulators["step_v"]).astype(start.dtype)
    return replace(
        scenario, circuit={**scenario.circuit, "switch_start": start.clip(*scenario.circuit["switch_range"].T)}
    )
