"""The year's sun and load, from the user's files or else from the feeder's own shapes."""

import re
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from fairvolt.errors import InputError
from fairvolt.launch.year.series import Series, read_series
from fairvolt.launch.year.weather_files import Roof, read_sun, weather_format
from fairvolt.scenario.day import HOME_LOAD_BY_HOUR
from fairvolt.scenario.keys import LEVEL_RANGES
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.profiles import NIGHT_OFFSET
from fairvolt.scenario.year_clock import MIDDLES_S, STEP_S, STEPS_A_DAY, YEAR_S
from fairvolt.units import Array

_MOST_MULTIPLIER = 2.0  # a series that goes higher is in some unit
_UNIT = re.compile(r"(?P<size>[km])(?P<kind>w|va)(?P<energy>h?)(?![a-z])")
_STRAY_PEAK = 4.0  # times what the load stays under for 99% of the year
_NOON_H = (10, 15)


@dataclass(frozen=True)
class Sources:
    sun: Path | None = None
    load: Path | None = None
    sun_column: str | None = None
    load_column: str | None = None
    full_sun: float | None = None  # the value in the sun's file at which a roof gives its `kw`
    peak_load: float | None = None  # as a multiple of the tables' load
    utc_offset_h: float | None = None
    roof: Roof = field(default_factory=Roof)

    def __post_init__(self) -> None:
        if self.full_sun is not None and not 0 < self.full_sun < np.inf:
            raise InputError(f"full-sun: must be above 0, not {self.full_sun:g}")
        if self.peak_load is not None and not 0 < self.peak_load <= LEVEL_RANGES["load"][1]:
            raise InputError(f"peak-load: must be above 0 and at most {LEVEL_RANGES['load'][1]:g}")
        if self.utc_offset_h is not None and not -12 <= self.utc_offset_h <= 14:
            raise InputError(f"utc-offset-h: must be from -12 to 14, not {self.utc_offset_h:g}")


@dataclass(frozen=True)
class YearWeather:
    """A value for each quarter hour. All roofs have the same sun, and all loads the same multiplier."""

    sun: Array
    load: Array
    notes: tuple[str, ...] = ()

    def at(self, t_s: Array) -> tuple[Array, Array]:
        sun, load = (np.interp(t_s, MIDDLES_S, each, period=YEAR_S) for each in (self.sun, self.load))
        return sun, load


def year_weather(scenario: Scenario, sources: Sources) -> YearWeather:
    (sun, of_sun), (load, of_load) = _sun(scenario, sources), _load(scenario, sources)
    notes = (
        f"The sun is {of_sun}. PV could give {sun.sum() * STEP_S / 3600:,.0f} kWh a year for each kW.",
        f"The load is {of_load}. It runs from {load.min():.0%} to {load.max():.0%} of the tables' load.",
    )
    return YearWeather(sun, load, notes)


def _sun(scenario: Scenario, sources: Sources) -> tuple[Array, str]:
    if (path := sources.sun) is None:
        if "year_sun" not in (scenario.circuit or {}):
            raise InputError(f"{scenario.name}: has no yearly shape of sun; give --sun a TMY3, NSRDB, EPW or CSV file")
        return (scenario.circuit or {})["year_sun"].astype(float).clip(min=0), "the feeder's own yearly shape"
    if kind := weather_format(path):
        series = read_sun(path, kind, sources.roof)
        return series.values.clip(min=0), _origin(path, series) + f", on panels with a tilt of {sources.roof.tilt:g}°"
    series = read_series(path, "sun", sources.sun_column, sources.utc_offset_h)
    sun = series.values / (sources.full_sun or 1)
    if sun.max() > _MOST_MULTIPLIER:
        raise InputError(
            f"{path}: reaches {series.values.max():g}, where full sun is {sources.full_sun or 1:g}; say with "
            "--full-sun at which value a PV system gives its rated kW, such as 1000 for W/m²"
        )
    if sun.min() < -NIGHT_OFFSET:
        raise InputError(f"{path}: falls to {series.values.min():g}; output must be positive, and a missing one empty")
    hour = np.angle((sun * np.exp(2j * np.pi * MIDDLES_S / 86_400)).sum()) * 12 / np.pi % 24
    if sun.max() > 0 and not _NOON_H[0] <= hour <= _NOON_H[1]:
        raise InputError(f"{path}: its sun is highest at about {hour:.0f} h; give local times, or their time zone")
    return sun.clip(min=0), _origin(path, series)


def _load(scenario: Scenario, sources: Sources) -> tuple[Array, str]:
    if path := sources.load:
        series = read_series(path, "load", sources.load_column, sources.utc_offset_h)
        load, origin = _as_multiplier(scenario, path, series, sources.peak_load is not None), _origin(path, series)
    elif "year_load" in (scenario.circuit or {}):
        load, origin = (scenario.circuit or {})["year_load"].astype(float), "the mean of the feeder's own yearly shapes"
    else:
        load = np.interp(MIDDLES_S / 3600 % 24, list(HOME_LOAD_BY_HOUR), list(HOME_LOAD_BY_HOUR.values()))
        origin = "made up, since --load was not given: every day is one of homes with a peak in the evening"
    if sources.peak_load is not None and load.max() > 0:
        load = load * sources.peak_load / load.max()
    return load, origin


def _as_multiplier(scenario: Scenario, path: Path, series: Series, will_be_scaled: bool) -> Array:
    if series.values.min() < 0 or series.values.max() == 0:
        raise InputError(
            f"{path}: falls to {series.values.min():g}; give the customers' load without their solar's output, "
            "and leave a missing reading empty"
        )
    if series.values.max() > _STRAY_PEAK * np.quantile(series.values, 0.99) > 0:
        raise InputError(
            f"{path}: has a stray peak on day {series.values.argmax() // STEPS_A_DAY + 1} of the year, far above its "
            "other readings; leave a false reading empty"
        )
    load = series.values
    if unit := _UNIT.search(series.column):
        whole = np.hypot(scenario.buses.load_kw.sum(), scenario.buses.load_kvar.sum() * (unit["kind"] == "va"))
        load = load * (1000 if unit["size"] == "m" else 1) / (series.row_h if unit["energy"] else 1) / max(whole, 1e-9)
    if load.max() > _MOST_MULTIPLIER and not will_be_scaled:
        raise InputError(
            f"{path}: would be {load.max():,.1f} times the tables' load at its peak; have kW or MW in the name of a "
            "column of the whole feeder's load, or scale it with --peak-load, such as 1 for the tables' load"
        )
    return load


def _origin(path: Path, series: Series) -> str:
    filled = f", with {series.filled_h:g} hours that it lacks taken from the nearest days" if series.filled_h else ""
    return f"that of {path.name}{filled}"
