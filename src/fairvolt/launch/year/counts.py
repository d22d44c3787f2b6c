"""What a planner counts, for each of the copies of a feeder that run side by side."""

from dataclasses import dataclass, fields

import numpy as np

from fairvolt.grid.network import build_network
from fairvolt.grid.simulator import Grid
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.scenario.imported import services
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.lapse import counters_kwh
from fairvolt.units import SENSOR, SOLAR, Array

_STRESS_EVERY_S = 300  # it takes a power flow for each copy


@dataclass
class Counts:
    """The first axis of each array is the stretches of time that were counted."""

    customer_hours_out: Array  # for each customer
    sun_kwh: Array  # this and the next two are for each inverter
    lost_kwh: Array
    battery_kwh: Array  # in and out
    tap_moves: Array  # for each regulator and switched capacitor
    losses_kwh: Array
    overloaded_h: Array  # this and the next are for each line and transformer
    peak_loading: Array

    @staticmethod
    def joined(all_counts: list["Counts"]) -> "Counts":
        return Counts(*(np.concatenate([getattr(each, field.name) for each in all_counts]) for field in fields(Counts)))

    def of_rows(self, rows: Array) -> "Counts":
        return Counts(*(getattr(self, field.name)[rows] for field in fields(Counts)))


def customers(scenario: Scenario) -> tuple[Array, Array]:
    """The buses to which the band applies, customer by customer, and where each customer's begin."""
    buses = np.flatnonzero(scenario.buses.watched)
    customer = buses if scenario.circuit is None else services(scenario.buses)[buses]
    order = customer.argsort(kind="stable")
    return buses[order], np.flatnonzero(np.diff(customer[order], prepend=-1))


def rated_network(scenario: Scenario) -> UnbalancedNetwork | None:
    """None unless its losses and loading are known."""
    network = build_network(scenario)
    return network if isinstance(network, UnbalancedNetwork) and network.equipment else None


class Counter:
    def __init__(self, feeder: Scenario, copies: int, grid: Grid) -> None:
        self._feeder, self._copies, self._grid = feeder, copies, grid
        self._buses, self._firsts = customers(feeder)
        self._network, self._inverters = rated_network(feeder), np.flatnonzero(feeder.devices.kind < SENSOR)
        elements = len(self._network.equipment.name) if self._network and self._network.equipment else 0
        self._steppers, self._first_kwh = self._each(grid.steppers).copy(), self._moved_kwh()
        widths = len(self._firsts), *[len(self._inverters)] * 3, self._steppers.shape[1], 1, elements, elements
        self._counts = Counts(*(np.zeros((copies, width)) for width in widths))
        self._unweighed_s = 0.0

    def count(self, seconds: float, load: Array) -> None:
        """The grid's latest tick stands for that long. `load` is each copy's multiplier."""
        counts, devices, (low_pu, high_pu) = self._counts, self._feeder.devices, self._feeder.band_pu
        v_pu, hours = self._each(self._grid.bus_v_pu)[:, self._buses], seconds / 3600
        if (is_out := (v_pu < low_pu) | (v_pu > high_pu)).any():
            counts.customer_hours_out += np.logical_or.reduceat(is_out, self._firsts, axis=1) * hours
        kw, kvar, sun_kw = map(self._each, self._grid.true_powers)
        sun_kw = np.minimum(sun_kw, devices.kva)
        counts.sun_kwh += sun_kw[:, self._inverters] * hours
        counts.lost_kwh += ((sun_kw - kw).clip(min=0) * (devices.kind == SOLAR))[:, self._inverters] * hours
        steppers = self._each(self._grid.steppers)
        counts.tap_moves += abs(steppers - self._steppers)
        self._unweighed_s += seconds
        if self._network and self._unweighed_s >= _STRESS_EVERY_S:
            self._weigh(self._network, kw, kvar, load, steppers)
        self._steppers = steppers.copy()

    def counts(self) -> Counts:
        self._counts.battery_kwh = self._moved_kwh() - self._first_kwh
        return self._counts

    def _weigh(self, network: UnbalancedNetwork, kw: Array, kvar: Array, load: Array, steppers: Array) -> None:
        counts, hours, ones = self._counts, self._unweighed_s / 3600, np.ones(len(self._feeder.buses))
        for copy in range(self._copies):
            network.steppers = steppers[copy]
            stress = network.stress(kw[copy], kvar[copy], load[copy] * ones, self._feeder.source_pu * ones)
            counts.losses_kwh[copy] += stress.losses_kw * hours
            counts.overloaded_h[copy] += (stress.loading > 1) * hours
            np.maximum(counts.peak_loading[copy], stress.loading, out=counts.peak_loading[copy])
        self._unweighed_s = 0.0

    def _moved_kwh(self) -> Array:
        return self._each(counters_kwh(self._grid).sum(axis=0))[:, self._inverters]

    def _each(self, values: Array) -> Array:
        return values.reshape(self._copies, len(values) // self._copies)
