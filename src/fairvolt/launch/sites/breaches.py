"""When and where a feeder with no boxes leaves the band, and what a box on each inverter could do about it."""

from dataclasses import dataclass

import numpy as np

from fairvolt.grid import hardware
from fairvolt.grid.network import build_network
from fairvolt.launch.year.stretches import Stretches, counted_seconds
from fairvolt.launch.year.weather import YearWeather
from fairvolt.scenario.model import Scenario
from fairvolt.units import BATTERY, KVAR_SHARE, SENSOR, Array

_EVERY_S = 1800
_MOST_BREACHES = 3_000  # and as many customers who are near the edge
_PUSHED_PU = 0.015  # the vars of one phase can move another that far the wrong way
_BATTERY_LASTS_H = 4  # a spell out of band is of hours, and a battery that is full helps no more


@dataclass(frozen=True)
class Moments:
    """Those in which some customer is out of band. Each array has a row for each."""

    start_s: Array  # of the stretch that it is in
    v_pu: Array  # for each bus
    kw: Array  # these two are for each device
    kvar: Array

    @staticmethod
    def joined(parts: list["Moments"]) -> "Moments":
        return Moments(*(np.concatenate([getattr(each, name) for each in parts]) for name in vars(parts[0])))


@dataclass(frozen=True)
class Breaches:
    """Each is one bus at one moment. Those just inside the band count too, since help for others may push them out."""

    hours: Array  # of the year, that it stands for
    depth_pu: Array  # negative inside the band
    relief_pu: Array  # (devices, breaches): with a box that goes to its limit, once the regulators have answered


def moments_out(feeder: Scenario, weather: YearWeather, stretches: Stretches) -> Moments:
    grid, seconds = counted_seconds(feeder, False, weather, stretches)
    starts_s, found, since_s = np.array(stretches.starts_s), [], _EVERY_S / 2
    for counts_s, _, _ in seconds:
        if (since_s := since_s + counts_s) >= _EVERY_S:
            since_s -= _EVERY_S
            v_pu, kw, kvar, _ = (each.reshape(len(starts_s), -1) for each in (grid.bus_v_pu, *grid.true_powers))
            out = ((v_pu != v_pu.clip(*feeder.band_pu)) & feeder.buses.watched).any(axis=1)
            found.append(Moments(starts_s[out], v_pu[out].astype(np.float32), kw[out], kvar[out]))
    return Moments.joined(found)


def breaches_in(feeder: Scenario, moments: Moments, days_stood_for: Array) -> Breaches:
    """The last has a value for each moment. Of very many, an even draw is kept."""
    (low_pu, high_pu), random = feeder.band_pu, np.random.default_rng(feeder.seed)
    depths_pu = np.where(feeder.buses.watched, [moments.v_pu - high_pu, low_pu - moments.v_pu], -np.inf)
    is_out = depths_pu > 0
    is_near = ~is_out & (depths_pu > -_PUSHED_PU) & is_out.any(axis=2, keepdims=True)
    places, stands_for = map(np.concatenate, zip(*(_drawn(each, random) for each in (is_out, is_near)), strict=True))
    is_low, moment, bus = places.T
    hours, side = stands_for * days_stood_for[moment] * _EVERY_S / 3600, 2 * is_low - 1
    devices, network, spill = feeder.devices, build_network(feeder), hardware.most_spill(feeder)
    relief_pu, nothing = np.zeros((len(devices), len(bus)), np.float32), np.zeros(len(devices))
    for row in np.flatnonzero(devices.kind < SENSOR) if len(bus) else ():
        (one := nothing.copy())[row] = 1
        per_kw, per_kvar = network.held_response(np.array([one, nothing]), np.array([nothing, one]))[:, bus]
        own_limit = np.where(side > 0, devices.kvar_inject[row], devices.kvar_absorb[row])
        kvar = np.minimum(KVAR_SHARE * devices.kva[row], own_limit) - side * moments.kvar[moment, row]
        if devices.kind[row] == BATTERY:
            usable_kwh = devices.kwh[row] * (devices.soc_max[row] - devices.soc_floor[row]) / 2
            kw = min(devices.kw[row], usable_kwh / _BATTERY_LASTS_H) * (not devices.vars_only[row])
        else:
            kw = spill[row] * moments.kw[moment, row] * (side < 0)
        relief_pu[row] = per_kw * kw + per_kvar * kvar
    return Breaches(hours, depths_pu[is_low, moment, bus], relief_pu)


def _drawn(flags: Array, random: np.random.Generator) -> tuple[Array, Array]:
    """The places of some that are set, and how many each stands for."""
    places = np.argwhere(flags)
    kept = random.permutation(len(places))[:_MOST_BREACHES]
    return places[kept], np.full(len(kept), len(places) / max(len(kept), 1))
