"""A summer day for any feeder: the sun's arc, clouds that drift over the map, and the load of homes."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.scenario.links import rows_of_each
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import SOLAR, Array

SKIES = ("broken", "clear")
_SUNRISE_H, _SUNSET_H = 6.0, 19.0
HOME_LOAD_BY_HOUR = {0: 0.38, 4: 0.3, 6: 0.42, 7.5: 0.6, 10: 0.36, 13: 0.3, 16: 0.5, 19: 1.0, 22: 0.62, 24: 0.38}
_SUN_IN_SHADE = 0.3
_CLOUD_SIZE_M = 850.0  # the distance over which the cover stays alike; a cloud is about twice as wide
_CLEAR_BIAS = 0.3  # in standard deviations: about 38% of the sky is covered
_EDGE_STEEPNESS = 6.0
_WIND_M_S = 12.0  # toward the east
_WAVES = 96
_EVERY_S = 10.0
_CELL_M, _MOST_CELLS = 1000.0, 150


@dataclass(frozen=True)
class Day:
    from_h: float = 6.0
    to_h: float = 20.0
    sky: str = "broken"
    # Lets loads follow shapes that their shipped sizes cannot; no gain was measured. Off because it needs the arrays of
    # such an import, and `import` turns it on where it wrote them. journal/bugs/day-shape-cut-at-20.md
    shaped_loads: bool = False

    @property
    def duration_s(self) -> float:
        return round(3600 * (self.to_h - self.from_h), 1)


def with_day(scenario: Scenario, day: Day) -> Scenario:
    """The day's weather comes first, so the scenario's own events take over wherever they apply."""
    buses, devices = scenario.buses, scenario.devices
    t_s = np.arange(0, day.duration_s + _EVERY_S, _EVERY_S)
    hour = (day.from_h + t_s / 3600) % 24
    arc = np.sin(np.pi * np.clip((hour - _SUNRISE_H) / (_SUNSET_H - _SUNRISE_H), 0, 1))
    load = np.interp(hour, list(HOME_LOAD_BY_HOUR), list(HOME_LOAD_BY_HOUR.values())).round(4)
    everything = np.arange(len(buses)), np.arange(len(devices))
    events = [Event(0.0, "load", *everything, {"profile": np.column_stack([t_s, load])})]
    opening = np.zeros(len(devices))
    for rows in _cells(scenario) if day.sky == "broken" else everything[:1]:
        center_m = complex(buses.x_m[rows].mean(), buses.y_m[rows].mean())
        upwind_m = center_m - _WIND_M_S * (3600 * day.from_h + t_s)
        sun = (arc * (_through_clouds(upwind_m, scenario.seed) if day.sky == "broken" else 1)).round(3)
        there = np.flatnonzero(np.isin(devices.bus, rows))
        events.append(Event(0.0, "solar", rows, there, {"profile": np.column_stack([t_s, sun])}))
        opening[there] = sun[0]
    panel_kw = devices.kw * (devices.kind == SOLAR)
    numbered = tuple(replace(event, number=number) for number, event in enumerate([*events, *scenario.events]))
    solar = round(float(opening @ panel_kw / max(panel_kw.sum(), 1e-9)), 3)
    return replace(scenario, duration_s=day.duration_s, solar=solar, load=float(load[0]), events=numbered)


def _cells(scenario: Scenario) -> list[Array]:
    """The buses of each square of the map that holds a device. Squares grow until there are few enough."""
    buses, side_m = scenario.buses, _CELL_M
    while True:
        _, cell = np.unique(buses.x_m // side_m + 1j * (buses.y_m // side_m), return_inverse=True)
        used = np.unique(cell[scenario.devices.bus])
        if len(used) <= _MOST_CELLS:
            rows = rows_of_each(cell)
            return [rows[number] for number in used]
        side_m *= 1.5


def _through_clouds(places_m: Array, seed: int) -> Array:
    """The share of the sun that gets through. The cover is a sum of random waves, so it never repeats."""
    rng = np.random.default_rng([seed, 24])
    east, north = rng.normal(0, 1 / _CLOUD_SIZE_M, (2, _WAVES, 1))
    phases = east * places_m.real + north * places_m.imag + rng.uniform(0, 2 * np.pi, (_WAVES, 1))
    clearness = np.cos(phases).sum(axis=0) * (2 / _WAVES) ** 0.5 + _CLEAR_BIAS
    return _SUN_IN_SHADE + (1 - _SUN_IN_SHADE) * (1 + np.tanh(_EDGE_STEEPNESS * clearness)) / 2
