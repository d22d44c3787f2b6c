"""Finds the lines and transformers that have a meter, or that control could overload, and tells the devices behind."""

from contextlib import suppress
from dataclasses import dataclass, fields, replace
from functools import cached_property

import numpy as np
from scipy.sparse.csgraph import shortest_path

from fairvolt.commissioning.holding import LIGHT_LOAD
from fairvolt.control.relief.flows import Flows
from fairvolt.control.relief.knots import SHORTEST_ROUND_S
from fairvolt.control.relief.need import FULL
from fairvolt.control.settings import NOBODY, Duty
from fairvolt.grid.network import build_network
from fairvolt.grid.solution import NoPowerFlow
from fairvolt.grid.unbalanced.element_meters import Loaders, to_feeding
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.scenario.earshot import has_radio
from fairvolt.scenario.graphs import simple_graph
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import Scenario
from fairvolt.table import reach
from fairvolt.units import KVAR_SHARE, SENSOR, SOLAR, STEPPER, Array

_ROUND_S, _HOP_S = (SHORTEST_ROUND_S, 36), 1.0  # a claim must cross its bottleneck's radios in a round
_FEW_DEVICES = 12  # the claims of more would fill the air, however few the hops between them
_TRUNK_ROUND_S, _METERED_TRUNK_ROUND_S = 15, 7  # at least
_TRIAL_VARS = 0.5
_LOW_PU, _HIGH_PU = 0.97, np.array(1.05)
# The sun, and the ratios of kW and of vars: no control, and the corners at which control loads an element most.
_TRIALS = np.array([(1, 0, 0), (1, 0, -1), (1, -1, -1), (1, -2, -1), (1, 1, 1), (0, -2, -1), (0, 2, 1)], float).T
_BY_CHANCE = 0.01  # of its rating: control that moves it by less is not what fills it


@dataclass(frozen=True)
class _Bottleneck:
    """An element, as one zone sees it."""

    element: int
    rows: Array  # that zone's inverters behind it that have a radio
    flows: Flows
    loadings: Array  # in `_TRIALS`
    vars_pu: Array  # for each of `rows`, as in the settings
    meter: int | None = None

    def covers(self, other: "_Bottleneck") -> bool:
        """Whatever keeps this one inside its rating does so for the other."""
        is_fuller = (self.loadings >= other.loadings) | (other.loadings < FULL)
        is_held = self.meter is not None or self.loadings[0] < FULL
        return bool(
            np.isin(other.rows, self.rows).all() and is_fuller.all() and (is_held or len(self.rows) == len(other.rows))
        )


def commission_bottlenecks(scenario: Scenario, network: UnbalancedNetwork, settings: Array) -> None:
    if network.equipment is None:
        return
    study, found, zone = _Study(scenario, network, settings), [], scenario.devices.zone
    if meters := network.element_meters:
        settings["metered_kva"][meters.rows] = meters.rated_kva
        for row, element in zip(meters.rows.tolist(), meters.element.tolist(), strict=True):
            found += [
                replace(each, meter=row) for each in study.bottlenecks(element) if zone[each.rows[0]] == zone[row]
            ]
    unmetered = [each for element in study.elements_at_risk().tolist() for each in study.bottlenecks(element)]
    found += sorted((each for each in unmetered if each.loadings.max() > FULL), key=lambda each: -each.loadings.max())
    _deal_duties(scenario, found, settings)
    # Or the quickest of an element's zones would give all the relief.
    dealt, round_s = settings["bottleneck"] != NOBODY, np.zeros(len(network.equipment.name), np.uint8)
    np.maximum.at(round_s, settings["bottleneck"][dealt], settings["bottleneck_round_s"][dealt])
    settings["bottleneck_round_s"][dealt] = round_s[settings["bottleneck"][dealt]]


class _Study:
    def __init__(self, scenario: Scenario, network: UnbalancedNetwork, settings: Array) -> None:
        devices, self._network, every_bus = scenario.devices, network, np.ones(len(scenario.buses))
        self._loaders = Loaders(scenario, network)
        self._zone, self._listens = devices.zone, has_radio(scenario) & (devices.kind < SENSOR)
        self._powers, nothing = _powers(scenario, settings), np.zeros(len(devices))
        weather, powers = (LIGHT_LOAD * every_bus, scenario.source_pu * every_bus), self._powers
        sun_kw = np.minimum(powers.roofs, powers.roofs_kva) + powers.unboxed_roofs
        self._dark = self._noon = self._solved(nothing, nothing, *weather)
        self._is_tried = False
        with suppress(NoPowerFlow):
            kw = np.minimum(sun_kw, devices.kva * np.sqrt(1 - (KVAR_SHARE * _TRIAL_VARS) ** 2))
            kw = np.where(powers.roofs > 0, kw, sun_kw)
            self._noon, self._is_tried = self._solved(kw, -_TRIAL_VARS * powers.all_vars, *weather), True
        self._scenario, self._sunny = scenario, (sun_kw, nothing, *weather)

    @cached_property
    def _unaided_pu(self) -> Array:
        """At a noon with no control, and so with the regulators on their own settings."""
        network, own = self._network, with_regulators(self._scenario, "own")
        if not len(network.steppers):
            return 0 * self._sunny[1]
        kw, kvar, *weather = self._sunny
        is_kept = self._scenario.devices.kind != STEPPER
        try:
            rest = (build_network(own) if network.sections else network).at_rest(kw[is_kept], kvar[is_kept], *weather)
        except NoPowerFlow:
            return 0 * kvar
        return network.at_devices(rest.v_pu)

    def _solved(self, *case: Array) -> tuple[Array, Array]:
        """The gauges, and each device's voltage."""
        return self._network.gauges(*case), self._network.at_devices(self._network.voltages(*case))

    def elements_at_risk(self) -> Array:
        """A cheap bound."""
        powers, response = self._powers, self._network.gauge_response
        fed = response(powers.roofs + powers.unboxed_roofs + powers.discharging + powers.discharging_reserve)
        drawn, by_vars = response(powers.charging + powers.charging_reserve), abs(response(powers.all_vars))
        all_vars = by_vars + abs(response(powers.unboxed_curves))
        at_most = abs(self._dark[0]) + np.hypot(np.maximum(abs(fed), abs(drawn)), all_vars)
        assert self._network.equipment is not None
        gauges = np.flatnonzero((at_most > FULL * _LOW_PU) & (by_vars > _BY_CHANCE))
        return np.unique(self._network.equipment.first_gauge.searchsorted(gauges, "right") - 1)

    def bottlenecks(self, element: int) -> list[_Bottleneck]:
        """Each zone goes by the fullest of the gauges that it loads."""
        (gauges, per_kw), found = self._loaders.per_kw(element), []
        for zone in np.unique(self._zone[per_kw.any(axis=0) & self._listens]):
            rows = np.flatnonzero(per_kw.any(axis=0) & self._listens & (self._zone == zone))
            loaded = [self._flows(*each, rows) for each in zip(gauges, per_kw, strict=True) if each[1][rows].any()]
            loadings = np.array([abs(each.fed(_TRIALS[0], _HIGH_PU, *_TRIALS[1:])) / _LOW_PU for each in loaded])
            fullest = int(loadings.max(axis=1).argmax())
            kvar = self._powers.all_vars * per_kw.any(axis=0)
            vars_pu = self._network.at_devices(self._network.response(0 * kvar, kvar))[rows]
            found.append(_Bottleneck(element, rows, loaded[fullest], loadings[fullest], vars_pu))
        return found

    def _flows(self, gauge: int, per_kw: Array, rows: Array) -> Flows:
        weight = (per_kw * to_feeding(per_kw)).real
        flows = Flows(*(getattr(self._powers, each.name) @ weight for each in fields(Flows)))
        load = -(self._dark[0][gauge] * to_feeding(per_kw)).conjugate() * self._dark[1][rows].mean()
        flows = replace(
            flows, load=load.real, load_vars=load.imag, most_spill=flows.most_spill / max(flows.roofs, 1e-9)
        )
        return replace(self._with_losses(flows, gauge, rows), unaided_pu=self._unaided_pu[rows].mean())

    def _with_losses(self, flows: Flows, gauge: int, rows: Array) -> Flows:
        """The wires behind it draw vars too. The terms are scaled to fit a power flow, at the lowest voltage there."""
        one, v_pu = np.array(1.0), self._noon[1][rows].min()
        modelled = abs(flows.fed(one, one, 0 * one, -_TRIAL_VARS * one)) / v_pu
        if not self._is_tried or modelled < FULL / 2:
            return flows
        scale = np.clip(abs(self._noon[0][gauge]) / modelled, 0.8, 1.2)
        return replace(
            Flows(*(getattr(flows, each.name) * scale for each in fields(Flows))), most_spill=flows.most_spill
        )


def _powers(scenario: Scenario, settings: Array) -> Flows:
    """What each device adds to the terms, in kW or kvar. `most_spill` is the sun that it may spill."""
    devices, boxed, nothing = scenario.devices, settings["enrolled"], np.zeros(len(settings))
    is_roof, unboxed = devices.kind == SOLAR, ~devices.takes_part & scenario.in_table
    sun_kw, lent_kw = devices.sun_kw(1.0), devices.kw * ~devices.vars_only
    charge_kwh = (devices.soc - devices.soc_floor) * devices.kwh, (devices.soc_max - devices.soc) * devices.kwh
    table = reach(devices.kind, devices.kva, lent_kw, *charge_kwh, nothing).with_vars_first(devices.vars_first)
    kvar = np.minimum(table.kvar, devices.kvar_absorb)
    has_curve = np.array([bool(curve.volt_var) for curve in scenario.curves])[scenario.own_curve]
    return Flows(
        load=nothing,
        load_vars=nothing,
        roofs=sun_kw * boxed,
        roofs_kva=devices.kva * is_roof * boxed,
        most_spill=sun_kw * settings["most_spill"] * boxed,
        unboxed_roofs=np.minimum(sun_kw, devices.kva) * unboxed,
        all_vars=kvar * boxed,
        charging=table.absorb_kw * boxed,
        charging_reserve=(table.absorb_limit_kw - table.absorb_kw) * boxed,
        discharging=table.inject_kw * boxed,
        discharging_reserve=(table.inject_limit_kw - table.inject_kw) * boxed,
        unboxed_curves=kvar * has_curve * unboxed,
        boxed_curves=kvar * has_curve * boxed,
        unaided_pu=nothing,
    )


def _deal_duties(scenario: Scenario, found: list[_Bottleneck], settings: Array) -> None:
    """A device has room for few, so the first come first."""
    zone, links = scenario.devices.zone, scenario.links
    mesh = simple_graph(links[zone[links[:, 0]] == zone[links[:, 1]]], len(zone)) if found else None
    dealt: dict[int, list[_Bottleneck]] = {}
    for new in found:
        above = dealt.get(int(new.rows[0]), [])
        if any(old.element == new.element or (new.meter is None and old.covers(new)) for old in above):
            continue
        ends = np.r_[new.rows if new.meter is None else [new.meter, *new.rows]]
        is_free = (settings["bottleneck"] == NOBODY).any(axis=1)
        if not is_free[ends].all():
            continue
        hops, parent = shortest_path(mesh, unweighted=True, indices=ends[0], return_predecessors=True)
        on_the_way = _on_the_way(parent, ends)
        rows = np.union1d(ends, on_the_way[is_free[on_the_way]])
        at = rows, (settings["bottleneck"][rows] == NOBODY).argmax(axis=1)
        estimates = Duty.ESTIMATES if len(ends) > 1 else Duty.ESTIMATES_ALONE
        duty = np.where(np.isin(rows, ends), estimates if new.meter is None else Duty.FOLLOWS_METER, Duty.RELAYS)
        settings["bottleneck"][at], settings["bottleneck_flows"][at] = new.element, new.flows.stored()
        settings["bottleneck_duty"][at] = np.where(rows == new.meter, Duty.METERS, duty)
        settings["bottleneck_vars_pu"][new.rows, at[1][rows.searchsorted(new.rows)]] = new.vars_pu
        settings["bottleneck_passes_on"][at] = np.isin(rows, on_the_way)
        crossing_s = _HOP_S * np.nan_to_num(hops[ends], posinf=0).max()
        least_s = _TRUNK_ROUND_S if new.meter is None else _METERED_TRUNK_ROUND_S
        round_s = max(crossing_s, least_s * (len(ends) > _FEW_DEVICES))
        settings["bottleneck_round_s"][at] = np.clip(round_s, *_ROUND_S)
        for row in new.rows.tolist():
            dealt.setdefault(row, []).append(new)


def _on_the_way(parent: Array, ends: Array) -> Array:
    """The radios that pass a claim on from the root of that tree to those ends."""
    found = np.empty(0, int)
    while len(ends := np.setdiff1d(parent[ends], found)):
        found, ends = np.r_[found, ends], ends[ends >= 0]
    return found[found >= 0]
