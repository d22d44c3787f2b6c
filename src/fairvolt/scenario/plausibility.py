"""Numbers that are each in range, but together show that a column is in the wrong unit."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path

import numpy as np

from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import Problems, quoted
from fairvolt.scenario.tree import sums_along, sums_below
from fairvolt.units import BATTERY, KVAR_SHARE, SENSOR, SOLAR, Array

_MOST_SHIFT_PU = 0.5  # no feeder works beyond this, and the linear model means nothing there
_MOST_VAR_SWING_PU = 1.5
_MOST_KW_PER_KVA = 50
_TRANSMISSION_KV = 100
_LEAST_KW_ON_TRANSMISSION = 2_000
_MOST_BATTERY_HOURS = 200
_LEAST_KVA = 0.05
_LEAST_SHIFT_PU = 2e-4


def check_units(scenario: Scenario, tables: Path, problems: Problems) -> None:
    """Notes what cannot be meant."""
    buses, devices, before = scenario.buses, scenario.devices, problems.count
    problems.add_each(
        f"{tables / 'devices.csv'}, kw",
        np.flatnonzero(
            (np.minimum(devices.kw, devices.kw_max) > _MOST_KW_PER_KVA * devices.kva) & (devices.kva > 0)
        ).tolist(),
        lambda i: (
            f"{tables / 'devices.csv'}, {quoted(devices.name[i])}: kw is {devices.kw[i]:g} but kva only "
            f"{devices.kva[i]:g}; kw is in kilowatts, not watts, and kva in kVA, not MVA"
        ),
    )
    if scenario.circuit is None:
        size_kw = np.abs(buses.load_kw) + np.bincount(devices.bus, devices.kva, len(buses))
        odd = (size_kw > 0) & (size_kw < _LEAST_KW_ON_TRANSMISSION) | (buses.kv > 3 * buses.kv[buses.parent])
        problems.add_each(
            f"{tables / 'buses.csv'}, kv",
            np.flatnonzero((buses.kv >= _TRANSMISSION_KV) & odd & (buses.parent >= 0)).tolist(),
            lambda i: (
                f"{tables / 'buses.csv'}, {quoted(buses.name[i])}: kv is in kilovolts, not volts; "
                f"for {buses.kv[i]:g} V write {buses.kv[i] / 1000:g}"
            ),
        )
        if problems.count == before:
            _check_voltages(scenario, tables, problems)
    else:
        _check_return_paths(scenario, scenario.circuit, tables / "devices.csv", problems)


def doubts(scenario: Scenario) -> Iterator[tuple[str, str]]:
    """What could be meant but seldom is: where, and why."""
    devices = scenario.devices
    yield from scenario.doubts
    for i in np.flatnonzero((devices.kind == BATTERY) & (devices.kwh > _MOST_BATTERY_HOURS * devices.kva))[:1]:
        yield (
            "kwh",
            f"{quoted(devices.name[i])} has {devices.kwh[i]:g} for {devices.kva[i]:g} kVA; it is in kWh, not Wh",
        )
    for i in np.flatnonzero((devices.kw > 0) & (devices.kva > 100 * devices.kw))[:1]:
        yield (
            "kva",
            f"{quoted(devices.name[i])} has {devices.kva[i]:g} for {devices.kw[i]:g} kW; neither is in VA or MW",
        )
    for i in np.flatnonzero((devices.kva > 0) & (devices.ramp_kw_s > 200 * devices.kva))[:1]:
        yield (
            "ramp_kw_s",
            f"{quoted(devices.name[i])} has {devices.ramp_kw_s[i]:g}, which is no limit; it is in kW, not W",
        )
    if 0 < (load_kw := np.abs(scenario.buses.load_kw).sum()) < devices.kva.sum() / 300 and scenario.load:
        yield (
            "load_kw",
            f"it adds up to {load_kw:.3g} beside {devices.kva.sum():,.0f} kVA of devices; it is in kW, not MW",
        )
    if scenario.inverters.noise_pu > 0.01:
        yield "noise_pu", f"{scenario.inverters.noise_pu:g} is very noisy; it is per unit, not in volts"
    for key in ("lag_s", "poll_s", "dead_s"):
        if (longest_s := np.nanmax([getattr(scenario.inverters, key), *np.unique(getattr(devices, key))])) >= 50:
            yield key, f"{longest_s:g} is very slow; it is in seconds, not milliseconds"
    powered = devices.kva[devices.kind != SENSOR]
    if 0 < powered.max(initial=0) < _LEAST_KVA:
        yield "kva", f"the largest is {powered.max():g}; it is in kVA, not MVA"
    elif scenario.circuit is None and powered.any() and scenario.buses.r_ohm.any():
        shift_pu = max(np.abs(_shift_pu(scenario, *power)[0]).max() for power in _extremes(scenario).values())
        if shift_pu < _LEAST_SHIFT_PU:
            yield "r_ohm", f"nothing moves a bus by over {shift_pu:.1g} pu; it is in ohms, not per unit, and kv in kV"
    if 0 < scenario.radio.delay_ms[1] < 1:
        yield "delay_ms", f"the longest is {scenario.radio.delay_ms[1]:g}; it is in milliseconds, not seconds"
    for event in scenario.events:
        t_s, left_s = np.asarray(event.fields.get("profile", [[0, 0]]))[:, 0], scenario.duration_s - event.at_s
        where = f"{event.kind} profile at {event.at_s:g} s"
        if len(t_s) > 1 and left_s > 0 and (t_s[0] >= left_s or t_s[-1] <= 0 or t_s[1] - t_s[0] > 20 * left_s):
            yield where, f"its rows run from {t_s[0]:g} to {t_s[-1]:g} s, so it hardly moves in this run"
        elif len(t_s) >= 12 and 3600 <= left_s < np.inf and t_s[-1] < left_s / 50:
            yield where, f"it ends after {t_s[-1]:g} s; t_s is in seconds, not minutes or hours"


def _check_return_paths(scenario: Scenario, circuit: Mapping[str, Array], table: Path, problems: Problems) -> None:
    from fairvolt.scenario.return_paths import NO_RETURN, ReturnPaths

    devices, buses = scenario.devices, scenario.buses.name[scenario.devices.bus]
    with suppress(KeyError):  # the network refuses a circuit that is incomplete
        for row in ReturnPaths(circuit).lacking(buses, devices.kva):
            problems.add(f"{table}, {quoted(devices.name[row])}: bus {quoted(buses[row])} {NO_RETURN}")


def _check_voltages(scenario: Scenario, tables: Path, problems: Problems) -> None:
    buses = scenario.buses
    for cause, (kw, kvar) in _extremes(scenario).items():
        shift_pu, branch_pu = _shift_pu(scenario, kw, kvar)
        worst, branch = np.abs(shift_pu).argmax(), np.abs(branch_pu).argmax()
        if abs(shift_pu[worst]) > (_MOST_VAR_SWING_PU if "vars" in cause else _MOST_SHIFT_PU):
            problems.add(
                f"{tables / 'buses.csv'} with devices.csv: {cause} would move {quoted(buses.name[worst])} by "
                f"{shift_pu[worst]:+.3g} pu, "
                f"most of all on the branch to {quoted(buses.name[branch])}. Check the units: r_ohm and x_ohm are in "
                "ohms at the bus's own kv, not milliohms; loads and devices are in kW, kvar and kVA, not watts"
            )
            return


def _extremes(scenario: Scenario) -> dict[str, tuple[Array, Array]]:
    """The kW and kvar into each bus, at levels that the scenario reaches, but at most the tables' own."""
    buses, devices = scenario.buses, scenario.devices

    def most(kind: str) -> float:
        moves = [
            e.fields["to"] if "to" in e.fields else np.abs(np.asarray(e.fields["profile"])[:, 1]).max()
            for e in scenario.events
            if e.kind == kind
        ]
        return min(max(map(abs, [getattr(scenario, kind), *moves])), 1)

    def at_buses(values: Array) -> Array:
        return np.bincount(devices.bus, values, len(buses))

    nothing = np.zeros(len(buses))
    return {
        "the load": (-most("load") * buses.load_kw, -most("load") * buses.load_kvar),
        "the sun": (at_buses(np.minimum(most("solar") * devices.kw, devices.kva) * (devices.kind == SOLAR)), nothing),
        "the inverters' vars": (nothing, at_buses(KVAR_SHARE * devices.kva)),
    }


def _shift_pu(scenario: Scenario, kw: Array, kvar: Array) -> tuple[Array, Array]:
    """At each bus, and across its own branch."""
    buses = scenario.buses
    drop = buses.r_ohm * sums_below(buses.parent, kw) + buses.x_ohm * sums_below(buses.parent, kvar)
    branch_pu = np.where(buses.parent < 0, 0, drop / (1000 * buses.kv**2))
    return sums_along(buses.parent, branch_pu), branch_pu
