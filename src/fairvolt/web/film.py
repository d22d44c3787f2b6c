"""Frames: the state of every bus and device at one tick, rounded for display."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import numpy as np

from fairvolt.audit.durability.limits import within_limits
from fairvolt.audit.fairness.ratio_table import TOLERANCE
from fairvolt.audit.fairness.ratios import Outputs, nearest_zero, table_kw
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.physics.reentry import Reentry
from fairvolt.audit.stream.stretch import cut, on_standby
from fairvolt.grid.block import Block
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.grid.weather import Weather
from fairvolt.record.joined import is_installed
from fairvolt.scenario.model import Event, Scenario
from fairvolt.signals import Why
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.web.airtime import AirGauge
from fairvolt.web.orders import ordered_reserves
from fairvolt.web.packing import pack_counts, whole
from fairvolt.web.wiring import WIRING_PER_UNIT, wiring_counts

PER_PU = 10_000
_PER_UNIT = {
    "bus_v_pu": PER_PU,
    "v_pu": PER_PU,
    "sensor_error_pu": 500,  # coarser than the noise, which would not compress
    "p_of_kva": 1000,
    "q_of_kva": 1000,
    "sun_of_kva": 1000,
    "derated_of_kva": 1000,
    "withheld_of_kva": 1000,
    "limit_depth": 1000,
    "scale": 1000,
    "soc": 1000,
    "soc_floor": 1000,
    "job_of_kva": 1000,
    "ratio": 200,
    "why": 1,
    "running": 1,
    "enrolled": 1,
    "service": 1,
    "standby": 1,
    "silent_s": 1,
    "group": 1,
    "air_load": 200,
}
_ZONE_PER_UNIT = dict.fromkeys(("zone_ratio", "zone_ratio_low", "zone_ratio_high", "zone_spread"), 5000)
_LONGEST_SILENCE_S = 60
_FIRST_REPORT_TICKS = 5  # until then a controller that has not reported is starting, not down


@dataclass(frozen=True)
class Frame:
    tick: int
    counts: dict[str, Array]  # of 1/_PER_UNIT
    stress_pu: float  # the furthest that a bus which the band applies to lies from the band's middle


class Camera:
    """Takes frames of one region, at rising ticks. A record has no bus voltages, so it solves the wires for them."""

    def __init__(self, region: Scenario) -> None:
        self._weather = Weather(region)
        self._region, self._live, self._band_pu = region, LiveNetwork(region), region.band_pu
        self._plant, self._wiring = Plant(region, self._live.network), wiring_counts(region, self._live)
        self._watched, self.air = region.buses.watched, AirGauge(region)
        self._feeder = np.unique(region.buses.feeder[self._watched].astype(str), return_inverse=True)[1]
        self._kva = np.where(region.devices.kva > 0, region.devices.kva, 1)
        self._has_job, self._orders = region.has_job, [event for event in region.events if event.kind == "order"]

    def add(self, event: Event) -> None:
        self._weather.add(event)
        self._orders += [event] * (event.kind == "order")

    def bus_v_pu(self, block: Block, row: int) -> Array:
        """NaN at a dead bus."""
        live, (_, load, source_pu) = self._live, self._weather.at(block.first_tick + row)
        if live.follow(block.first_tick + row):
            self._wiring = wiring_counts(self._region, live)
        live.network.steppers = block.steppers[row].copy()
        v_pu = live.network.voltages(block.p_kw[row], block.q_kvar[row], load, source_pu)
        return np.where(live.wires.dead, np.nan, v_pu)

    def extremes(self, block: Block, row: int) -> Array:
        """The lowest and the highest customer of each feeder, in the order of their names."""
        v_pu, table = self.bus_v_pu(block, row)[self._watched], np.full((2, self._feeder.max(initial=-1) + 1), np.nan)
        np.fmin.at(table[0], self._feeder, v_pu)
        np.fmax.at(table[1], self._feeder, v_pu)
        return table

    def take(self, block: Block, row: int, group: Array) -> Frame:
        """`group` labels each device's group, as the audit sees it."""
        tick, bus_v_pu = block.first_tick + row, self.bus_v_pu(block, row)
        self._plant.note_enrollments(block, row)
        derated_kw = self._plant.derated_kw(self._weather.at(tick)[0], block.scale[row], block.enrolled[row])
        devices, reserve = self._region.devices, ordered_reserves(self._orders, self._region.zones, tick)
        soc_floor = np.maximum(devices.soc_floor, np.minimum(reserve[devices.zone], devices.soc_max))
        self._plant.soc_kept[:] = self._plant.soc_maybe_kept[:] = soc_floor
        instant, withheld_kw = within_limits(cut(block, row, row + 1), self._plant)
        values = {
            "bus_v_pu": rounded(bus_v_pu, self._band_pu),
            "v_pu": rounded(np.where(self._live.wires.off_grid, np.nan, block.v_pu[row]), self._band_pu),
            "sensor_error_pu": np.where(block.running[row], block.read_pu[row] - block.v_pu[row], np.nan),
            "p_of_kva": block.p_kw[row] / self._kva,
            "q_of_kva": block.q_kvar[row] / self._kva,
            "sun_of_kva": block.sun_kw[row] / self._kva,
            "derated_of_kva": derated_kw / self._kva,
            "withheld_of_kva": (0 if withheld_kw is None else withheld_kw[0]) / self._kva,
            "limit_depth": block.limit_depth[row],
            "scale": block.scale[row],
            "soc": np.where(is_installed(self._region, block, row), block.soc[row], np.nan),
            "soc_floor": soc_floor,
            "job_of_kva": np.where(self._has_job, block.job_kw[row] / self._kva, np.nan),
            "ratio": block.ratio[row],
            "why": np.where((block.epoch[row] == 0) & (block.why[row] == Why.IDLE), Why.WAITING, block.why[row]),
            "running": block.running[row] | (tick < _FIRST_REPORT_TICKS),
            "enrolled": block.enrolled[row],
            "service": block.service[row],
            "standby": on_standby(instant)[0],
            "silent_s": np.minimum(block.silent_ticks[row] // TICKS_PER_S, _LONGEST_SILENCE_S),
            "group": group,
            "air_load": self.air.load(block, row),
        }
        counts = {name: whole(values[name], per, size=4 if name == "group" else 2) for name, per in _PER_UNIT.items()}
        by_zone = zip(_ZONE_PER_UNIT.items(), self._zone_ratios(instant, group), strict=True)
        counts |= {name: whole(ratios, per, size=2) for (name, per), ratios in by_zone}
        stress_pu = np.fmax.reduce(abs(bus_v_pu[self._watched] - sum(self._band_pu) / 2), initial=0)
        return Frame(tick, counts | self._wiring, float(stress_pu))

    def _cap_kw(self, instant: Block) -> Array | None:
        """A frame does not show when a re-entry began. Its cap holds an inverter that is not where it was commanded."""
        if (cap_kw := Reentry(self._plant).feed(instant)) is not None:
            off_kw = abs(table_kw(self._plant, instant)[0] - instant.cmd_kw)
            cap_kw[(instant.cmd_kw != 0) & (off_kw <= TOLERANCE * self._plant.kw)] = np.inf
        return cap_kw

    def _zone_ratios(self, instant: Block, group: Array) -> Array:
        """As the audit's series has them: of the largest group, the lowest, the highest, and the widest spread."""
        scenario = self._live.wires.scenario
        span = Outputs(self._plant, instant, instant, cap_kw=self._cap_kw(instant)).exact
        members = np.flatnonzero(group >= 0)
        _, first, which, size = np.unique(group[members], True, True, True)
        low, high = np.full(len(size), -np.inf), np.full(len(size), np.inf)
        np.maximum.at(low, which, span.low[0, members])
        np.minimum.at(high, which, span.high[0, members])
        ratio, zone = nearest_zero(low, high), scenario.devices.zone[members[first]]
        table = np.full((len(_ZONE_PER_UNIT), len(scenario.zones)), np.nan)
        largest_last = np.argsort(-size, kind="stable")[::-1]
        table[0, zone[largest_last]] = ratio[largest_last]
        np.fmin.at(table[1], zone, ratio)
        np.fmax.at(table[2], zone, ratio)
        np.fmax.at(table[3], zone, np.maximum(low - high, 0))
        return table


def rounded(v_pu: Array, band_pu: tuple[float, float]) -> Array:
    """To the nearest step, but a voltage just outside the band is not shown inside it."""
    steps, low, high = (np.round(np.asarray(v, np.float64) * PER_PU, 3) for v in (v_pu, *band_pu))
    nearest = np.rint(steps)
    nearest = np.where(steps < low, np.minimum(nearest, np.ceil(low) - 1), nearest)
    return np.where(steps > high, np.maximum(nearest, np.floor(high) + 1), nearest) / PER_PU


def film_for_page(frames_by_region: Sequence[Sequence[Frame]], threads: int = 1) -> dict[str, Any]:
    instants = list(zip(*frames_by_region, strict=False))  # a run that was cut short may have left regions uneven

    def sheet(name: str) -> dict[str, Any]:
        # A zone lies in one region, and is missing, the lowest integer, in the others.
        join: Any = np.maximum.reduce if name in _ZONE_PER_UNIT else np.concatenate
        rows = [join([frame.counts[name] for frame in instant]) for instant in instants]
        return pack_counts(np.stack(rows), per_unit[name])

    per_unit = _PER_UNIT | _ZONE_PER_UNIT
    if instants and WIRING_PER_UNIT.keys() <= instants[0][0].counts.keys():
        per_unit |= WIRING_PER_UNIT
    with ThreadPoolExecutor(threads) as pool:
        sheets = dict(zip(per_unit, pool.map(sheet, per_unit), strict=True))
    return {"t_s": [min(frame.tick for frame in instant) / TICKS_PER_S for instant in instants], "sheets": sheets}
