"""Each customer's account: what control cost its device, how long its voltage was out of band, and its trips."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from fairvolt.array_types import Uint16s, Uint32s
from fairvolt.audit.costs.purchases import Purchases
from fairvolt.audit.physics.plant import Plant, Ratings
from fairvolt.audit.stream.columns import Bytes, Reals, Truths
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.compiled import Doubles, Floats, Indices, kernel, minimum, single, where
from fairvolt.grid.homes import buses_of_devices
from fairvolt.grid.trips import Service
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICK_S, Array

_TICK_H = TICK_S / 3600
_IN_SERVICE = Service.IN_SERVICE.value
_ENERGIES = ("sun_kwh", "curtailed_kwh", "tripped_kwh", "kvarh", "battery_kwh")  # as in _Totals
_SUMS = (*_ENERGIES, "out_of_band_s", "driven_in_vain_s", "derated_kwh", "bought_kwh", "limited_kwh", "own_curve_kwh")


class Accounts:
    lasting = ("_was_enrolled", "purchases")

    def __init__(self, plant: Plant) -> None:
        self._plant = plant
        self.note_customers()
        self._sums = {name: np.zeros(len(plant.kind)) for name in _SUMS}
        self._trips, self._trips_by_control = np.zeros((2, len(plant.kind)), int)
        self.purchases = Purchases(plant)
        self._was_enrolled = plant.scenario.enrolled_at_start.copy()

    def note_customers(self) -> None:
        device, bus = _buses_of_devices(self._plant.scenario).nonzero()
        self._buses_of_device = device.searchsorted(np.arange(len(self._plant.kind) + 1)), bus.astype(np.uint32)

    def feed(self, stretch: Stretch, limited_kw: Array | None = None) -> None:
        """`limited_kw` is the sun that export limits take off each roof."""
        plant, block, sums = self._plant, stretch.block, self._sums
        totals = _Totals(*np.zeros((len(_Totals._fields), len(plant.kind)), np.float32))
        outputs = block.p_kw, block.q_kvar, block.sun_kw, block.job_kw
        _add_up(plant.ratings, plant.has_jobs, block.scale, block.enrolled, block.service, *outputs, totals)
        if stretch.cap_kw is not None:
            could_kw = stretch.capped(plant.neutral_kw(block.sun_kw, block.scale)) * plant.connected(block.enrolled)
            taken_kw = ((could_kw - block.p_kw) * np.isfinite(stretch.cap_kw)).sum(axis=0) * plant.is_solar
            totals.curtailed_kw[:] += taken_kw
            totals.tripped_kw[:] -= taken_kw
        if "service" in stretch.changes:
            self._count_trips(stretch)
        means_kw = self._by_control_kw(stretch, totals)
        if stretch.unaided and plant.has_own_curves:
            own_kw = np.clip(totals.curtailed_kw - means_kw[0] * len(block), 0, totals.curtailed_kw.clip(min=0))
            totals.curtailed_kw[:] -= own_kw * plant.has_own_curve
            sums["own_curve_kwh"] += own_kw * plant.has_own_curve * _TICK_H
        for name, total_kw in zip(_ENERGIES, totals, strict=False):
            _add_energy(total_kw, sums[name])
        self._was_enrolled |= plant.enrollment.has_begun(block)
        self._was_enrolled &= block.enrolled[0] | (block.version[0] > 0)  # or a restore has undone its installation
        if np.count_nonzero((stretch.scale < 1) | self._was_enrolled & ~stretch.changes.rows("enrolled")):
            derated_kw = plant.derated_kw(np.array([sky[0] for sky in stretch.skies]), block.scale, block.enrolled)
            sums["derated_kwh"] += derated_kw.sum(axis=0) * self._was_enrolled * _TICK_H
        if limited_kw is not None:
            sums["limited_kwh"] += (limited_kw * plant.connected(block.enrolled)).sum(axis=0) * _TICK_H
        sums["bought_kwh"] += self.purchases.feed(stretch, *means_kw) * len(block) * _TICK_H
        if stretch.voltages.any_out or (plant.scenario.circuit is None and not plant.scenario.buses.watched.all()):
            band_pu, room = (plant.low_pu, plant.high_pu), np.zeros(len(plant.dead), np.uint16)
            shown = stretch.voltages.judged_pu, plant.connected(block.enrolled) | self._was_enrolled
            _add_time_out(*self._buses_of_device, *shown, *band_pu, room, sums["out_of_band_s"])
        if np.count_nonzero(useless := plant.useful_kvar == 0):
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

    def _by_control_kw(self, stretch: Stretch, totals: "_Totals") -> tuple[Array, Array]:
        """The mean that each roof gives less than with no control, and that each battery gives more."""
        plant, added_kw = self._plant, totals.added_kw / len(stretch)
        if not stretch.unaided:
            return totals.curtailed_kw / len(stretch), added_kw * plant.is_battery
        added_kw = added_kw - stretch.unaided.added_kw
        added_kw *= abs(added_kw) > plant.rounding_kw
        return -added_kw * plant.is_solar, added_kw * plant.is_battery

    def _count_trips(self, stretch: Stretch) -> None:
        """A trip is control's doing if the inverter would have been on and under its setting with no control."""
        was_off = np.isin(stretch.before("service"), (Service.TRIPPED, Service.DEAD_BUS, Service.BACKUP))
        tripped = (stretch.block.service == Service.TRIPPED) & ~was_off
        if tripped.any():
            self._trips += tripped.sum(axis=0)
            unaided = stretch.unaided
            bare_pu = self._plant.network.at_devices(unaided.v_pu if unaided else stretch.bare_before_pu)
            tripped &= ~unaided.is_tripped if unaided else True
            self._trips_by_control += (tripped & (bare_pu <= self._plant.scenario.inverters.trip_pu)).sum(axis=0)


class _Totals(NamedTuple):
    """Over a stretch's ticks."""

    sun_kw: Floats
    curtailed_kw: Floats
    tripped_kw: Floats
    kvar: Floats
    battery_kw: Floats  # either way
    added_kw: Floats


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
            totals.battery_kw[d] += abs(added_kw) * ratings.is_battery[d]


@kernel
def _add_energy(total_kw: Floats, kwh: Doubles) -> None:
    for d in range(len(kwh)):
        kwh[d] += total_kw[d] * _TICK_H


@kernel
def _add_time_out(
    first: Indices,
    buses: Uint32s,
    v_pu: Reals,
    connected: Truths,
    low_pu: float,
    high_pu: float,
    out_at: Uint16s,
    out_s: Doubles,
) -> None:
    """`first` says where each device's `buses` begin. `out_at` comes as zeros, and gets a bit for each tick."""
    for at in range(len(v_pu)):
        for bus in range(len(out_at)):
            out_at[bus] |= ((v_pu[at, bus] < single(low_pu)) | (v_pu[at, bus] > single(high_pu))) << at
    for d in range(len(out_s)):
        own_at = ticks = 0
        for bus in buses[first[d] : first[d + 1]]:
            own_at |= out_at[bus]
        for at in range(len(v_pu) if own_at else 0):
            ticks += own_at >> at & connected[at, d]
        out_s[d] += ticks * TICK_S


def _buses_of_devices(scenario: Scenario) -> csr_array:
    """(devices, buses): not 0 at each leg or phase on which its customer is judged."""
    return buses_of_devices(scenario).multiply(scenario.buses.watched | (scenario.circuit is None)).tocsr()
