"""Each customer's account: what control cost its device, how long its voltage was out of band, and its trips."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from fairvolt.audit.columns import Bytes, Reals, Truths, one_row_if_steady
from fairvolt.audit.plant import Plant, Ratings
from fairvolt.audit.purchases import Purchases
from fairvolt.audit.stretch import Stretch
from fairvolt.compiled import Floats, kernel, minimum, where
from fairvolt.grid.homes import buses_of_devices
from fairvolt.grid.trips import Service
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICK_S, Array

_TICK_H = TICK_S / 3600
_IN_SERVICE = Service.IN_SERVICE.value
_SUMS = (
    "sun_kwh",
    "curtailed_kwh",
    "tripped_kwh",
    "kvarh",
    "battery_kwh",
    "out_of_band_s",
    "driven_in_vain_s",
    "derated_kwh",
    "bought_kwh",
)


class Accounts:
    lasting = ("_was_enrolled",)

    def __init__(self, plant: Plant) -> None:
        self._plant, self._buses_of_device = plant, _buses_of_devices(plant.scenario)
        self._sums = {name: np.zeros(len(plant.kind)) for name in _SUMS}
        self._trips, self._trips_by_control = np.zeros((2, len(plant.kind)), int)
        self._purchases = Purchases(plant)
        self._was_enrolled = plant.scenario.enrolled_at_start.copy()

    def note_customers(self) -> None:
        self._buses_of_device = _buses_of_devices(self._plant.scenario)

    def feed(self, stretch: Stretch) -> None:
        plant, block, sums = self._plant, stretch.block, self._sums
        totals = _Totals(*np.zeros((len(_Totals._fields), len(plant.kind)), np.float32))
        outputs = block.p_kw, block.q_kvar, block.sun_kw, block.job_kw
        _add_up(plant.ratings, plant.has_jobs, block.scale, block.enrolled, block.service, *outputs, totals)
        if block.service.any():
            sums["tripped_kwh"] += totals.tripped_kw * _TICK_H
            self._count_trips(stretch)
        sums["sun_kwh"] += totals.sun_kw * _TICK_H
        sums["curtailed_kwh"] += totals.curtailed_kw * _TICK_H
        self._was_enrolled |= block.enrolled[0]
        if (stretch.scale < 1).any() or (self._was_enrolled & ~one_row_if_steady(block.enrolled)).any():
            derated_kw = plant.derated_kw(np.array([sky[0] for sky in stretch.skies]), block.scale, block.enrolled)
            sums["derated_kwh"] += derated_kw.sum(axis=0) * self._was_enrolled * _TICK_H
        sums["kvarh"] += totals.kvar * _TICK_H
        sums["battery_kwh"] += totals.moved_kw * plant.is_battery * _TICK_H
        means_kw = totals.curtailed_kw / len(block), totals.added_kw / len(block) * plant.is_battery
        sums["bought_kwh"] += self._purchases.feed(stretch, *means_kw) * len(block) * _TICK_H
        if plant.excess_pu(stretch.voltages.judged_pu) > 0:
            out = self._buses_of_device @ abs(plant.side_of(stretch.voltages.judged_pu)).T
            sums["out_of_band_s"] += np.count_nonzero(out.T * plant.connected(block.enrolled), axis=0) * TICK_S
        if (useless := plant.useful_kvar == 0).any():
            sums["driven_in_vain_s"] += np.count_nonzero(block.cmd_kvar, axis=0) * useless * TICK_S

    def columns(self) -> dict[str, Array]:
        """A value for each of the region's devices."""
        cycles = self._sums["battery_kwh"] / np.maximum(2 * self._plant.kwh, 1e-9)
        columns = self._sums | {
            "battery_cycles": cycles,
            "trips": self._trips,
            "trips_by_control": self._trips_by_control,
        }
        return {name: column.copy() for name, column in columns.items()}

    def _count_trips(self, stretch: Stretch) -> None:
        """A trip is control's doing if the inverter would have been under its setting with every inverter neutral."""
        was_off = np.isin(stretch.before("service"), (Service.TRIPPED, Service.DEAD_BUS, Service.BACKUP))
        tripped = (stretch.block.service == Service.TRIPPED) & ~was_off
        if tripped.any():
            self._trips += tripped.sum(axis=0)
            bare_pu = self._plant.network.at_devices(stretch.bare_before_pu)
            self._trips_by_control += (tripped & (bare_pu <= self._plant.scenario.inverters.trip_pu)).sum(axis=0)


class _Totals(NamedTuple):
    """Over a stretch's ticks."""

    sun_kw: Floats
    curtailed_kw: Floats
    tripped_kw: Floats
    kvar: Floats
    added_kw: Floats
    moved_kw: Floats


@kernel
def _add_up(
    ratings: Ratings,
    has_jobs: bool,
    scale: Reals,
    enrolled: Truths,
    service: Bytes,
    p_kw: Reals,
    q_kvar: Reals,
    sun_kw: Reals,
    job_kw: Reals,
    totals: _Totals,
) -> None:
    for at in range(len(p_kw)):
        for d in range(len(ratings.kva)):
            sun = sun_kw[at, d] * (enrolled[at, d] | ratings.always_connected[d])
            lost_kw = (minimum(sun, ratings.kva[d] * scale[at, d]) - p_kw[at, d]) * ratings.is_solar[d]
            added_kw, in_service = p_kw[at, d] - where(has_jobs, job_kw[at, d], 0), service[at, d] == _IN_SERVICE
            totals.sun_kw[d] += sun
            totals.curtailed_kw[d] += lost_kw * in_service
            totals.tripped_kw[d] += lost_kw * ~in_service
            totals.kvar[d] += abs(q_kvar[at, d])
            totals.added_kw[d] += added_kw
            totals.moved_kw[d] += abs(added_kw)


def _buses_of_devices(scenario: Scenario) -> csr_array:
    """(devices, buses): not 0 at each leg or phase on which its customer is judged."""
    return buses_of_devices(scenario).multiply(scenario.buses.watched | (scenario.circuit is None)).tocsr()
