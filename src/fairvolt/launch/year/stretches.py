"""Stretches of a year's weather, run side by side on copies of the feeder."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import islice
from typing import Any

import numpy as np

from fairvolt import progress
from fairvolt.commissioning.commission import commission
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.grid.simulator import Grid
from fairvolt.launch.year.counts import Counter, Counts
from fairvolt.launch.year.weather import YearWeather
from fairvolt.scenario.copies import copies
from fairvolt.scenario.model import Event, Scenario
from fairvolt.signals import COMMAND, REPORT
from fairvolt.simulation.lapse import lapse, with_quick_inverters
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import Array

_BATCH_SIZE = 2_400  # devices and buses: more no longer share a tick's fixed cost, and leave the cache
_BOXES_COST = 3  # against a tick of the grid alone


@dataclass(frozen=True)
class Stretches:
    """Each begins with taps and batteries as the hours before it leave them."""

    starts_s: tuple[int, ...]  # since the year began
    length_s: int
    speed: float  # how many seconds each second of the run stands for
    lead_in_s: int
    lead_in_speed: float
    is_quasi_static: bool = False  # only with no boxes

    @property
    def speeds(self) -> tuple[Array, Array]:
        """For each second of the lead-in, and of what is counted."""
        return _evenly(self.lead_in_s, self.lead_in_speed), _evenly(self.length_s, self.speed)

    def in_batches(self, feeder: Scenario) -> list["Stretches"]:
        """They never depend on the cores, so neither does any figure."""
        most = max(_BATCH_SIZE // (len(feeder.devices) + len(feeder.buses)), 1)
        shares = np.array_split(self.starts_s, -(-len(self.starts_s) // most)) if self.starts_s else []
        return [replace(self, starts_s=tuple(share.tolist())) for share in shares]

    def cost(self, has_boxes: bool) -> float:
        return sum(map(len, self.speeds)) * len(self.starts_s) * _BOXES_COST**has_boxes


def run_stretches(feeder: Scenario, has_boxes: bool, weather: YearWeather, stretches: Stretches) -> Counts:
    grid, seconds = counted_seconds(feeder, has_boxes, weather, stretches)
    counter = Counter(feeder, len(stretches.starts_s), grid)
    for counts_s, _, load in seconds:
        counter.count(counts_s, load)
    return counter.counts()


def counted_seconds(
    feeder: Scenario, has_boxes: bool, weather: YearWeather, stretches: Stretches
) -> tuple[Grid, Iterator[tuple[float, Array, Array]]]:
    """The copies' grid after the lead-in. Then, as each second ends: how long it stood for, and each sun and load."""
    lead_in, counted = stretches.speeds
    speeds = np.r_[lead_in, counted]
    sun, load = weather.at(np.add.outer(stretches.starts_s, np.r_[0, speeds.cumsum()] - stretches.lead_in_s))
    feeder = with_quick_inverters(feeder) if stretches.is_quasi_static else feeder
    world = replace(copies(feeder, len(sun)), duration_s=float(len(speeds)))
    fleet = commission(world) if has_boxes else None  # for the scenario's own opening, as on any day
    world = replace(world, events=tuple(_profiles(feeder, sun, load)))
    hosts = np.zeros(len(world.devices), int)
    run = RegionRun(
        world, VirtualCluster(world, DEFAULT_RULE, hosts, 1, fleet) if fleet else _NoBoxes(), _unrecorded, 1
    )

    def seconds() -> Iterator[tuple[float, Array, Array]]:
        for second, counts_s in enumerate(lapse(run, speeds, stretches.is_quasi_static), 1):
            progress.advance(len(sun) * _BOXES_COST**has_boxes)
            yield counts_s, sun[:, second], load[:, second]

    remaining = seconds()
    for _ in islice(remaining, len(lead_in)):
        pass
    return run.grid, remaining


def _profiles(feeder: Scenario, suns: Sequence[Array] | Array, loads: Sequence[Array] | Array) -> Iterator[Event]:
    buses, devices = np.arange(len(feeder.buses)), np.arange(len(feeder.devices))
    for copy, levels in enumerate(zip(suns, loads, strict=True)):
        rows = buses + copy * len(buses), devices + copy * len(devices)
        for number, (kind, level) in enumerate(zip(("solar", "load"), levels, strict=True), 2 * copy):
            yield Event(0.0, kind, *rows, {"profile": np.column_stack([np.arange(len(level)), level])}, number)


def _evenly(length_s: int, speed: float) -> Array:
    seconds = round(length_s / speed)
    return np.full(seconds, length_s / max(seconds, 1))


class _NoBoxes:
    """Every inverter goes by its own settings."""

    def step(self, tick: int, measurements: Array) -> tuple[Array, Array]:
        return np.zeros(0, COMMAND), np.zeros(0, REPORT)

    def requests(self) -> list[dict[str, Any]]:
        return []


def _unrecorded(_: object) -> None:
    """The counter reads the grid itself."""
