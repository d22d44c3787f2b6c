"""Frames: the state of every bus and device at one tick, rounded for display."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import numpy as np

from fairvolt.grid.block import Block
from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.scenario.model import Event, Scenario
from fairvolt.signals import Why
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.web.packing import pack_counts, whole

_PER_UNIT = {
    "bus_v_pu": 10_000,
    "v_pu": 10_000,
    "sensor_error_pu": 500,  # coarser than the noise, which would not compress
    "p_of_kva": 1000,
    "q_of_kva": 1000,
    "sun_of_kva": 1000,
    "soc": 1000,
    "ratio": 200,
    "why": 1,
    "running": 1,
    "silent_s": 1,
    "group": 1,
}
_LONGEST_SILENCE_S = 60


@dataclass(frozen=True)
class Frame:
    tick: int
    counts: dict[str, Array]  # of 1/_PER_UNIT
    stress_pu: float  # the furthest that a bus which the band applies to lies from 1.0


class Camera:
    """Takes frames of one region, at rising ticks. A record has no bus voltages, so it solves the wires for them."""

    def __init__(self, region: Scenario) -> None:
        self._weather = Weather(region)
        self._network = build_network(region)
        self._watched = region.buses.watched
        self._kva = np.where(region.devices.kva > 0, region.devices.kva, 1)

    def add(self, event: Event) -> None:
        self._weather.add(event)

    def take(self, block: Block, row: int, group: Array) -> Frame:
        """`group` labels each device's group, as the audit sees it."""
        tick = block.first_tick + row
        _, load, source_pu = self._weather.at(tick)
        self._network.switches = block.switches[row].copy()
        bus_v_pu = self._network.voltages(block.p_kw[row], block.q_kvar[row], load, source_pu)
        values = {
            "bus_v_pu": rounded_outward(bus_v_pu),
            "v_pu": rounded_outward(block.v_pu[row]),
            "sensor_error_pu": block.read_pu[row] - block.v_pu[row],
            "p_of_kva": block.p_kw[row] / self._kva,
            "q_of_kva": block.q_kvar[row] / self._kva,
            "sun_of_kva": block.sun_kw[row] / self._kva,
            "soc": block.soc[row],
            "ratio": block.ratio[row],
            "why": np.where((block.epoch[row] == 0) & (block.why[row] == Why.IDLE), Why.WAITING, block.why[row]),
            "running": block.running[row],
            "silent_s": np.minimum(block.silent_ticks[row] // TICKS_PER_S, _LONGEST_SILENCE_S),
            "group": group,
        }
        counts = {name: whole(values[name], per, size=4 if name == "group" else 2) for name, per in _PER_UNIT.items()}
        return Frame(tick, counts, float(abs(bus_v_pu[self._watched] - 1).max(initial=0)))


def rounded_outward(v_pu: Array) -> Array:
    """Rounded away from 1.0 pu, so that a voltage just outside the band is not shown inside it."""
    steps = np.round((v_pu.astype(np.float64) - 1) * _PER_UNIT["v_pu"], 3)
    return 1 + np.copysign(np.ceil(abs(steps)), steps) / _PER_UNIT["v_pu"]


def film_for_page(frames_by_region: Sequence[Sequence[Frame]], threads: int = 1) -> dict[str, Any]:
    instants = list(zip(*frames_by_region, strict=False))  # a run that was cut short may have left regions uneven

    def sheet(name: str) -> dict[str, Any]:
        rows = [np.concatenate([frame.counts[name] for frame in instant]) for instant in instants]
        return pack_counts(np.stack(rows), _PER_UNIT[name])

    with ThreadPoolExecutor(threads) as pool:
        sheets = dict(zip(_PER_UNIT, pool.map(sheet, _PER_UNIT), strict=True))
    return {"t_s": [min(frame.tick for frame in instant) / TICKS_PER_S for instant in instants], "sheets": sheets}
