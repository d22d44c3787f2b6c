"""The year's sun and load, from the user's files or else from the feeder's own shapes."""

from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from fairvolt.errors import InputError
from fairvolt.launch.year.series import NO_ZONE, Series, read_series
from fairvolt.launch.year.weather_files import NOON_H, Roof, brightest_h, read_sun, weather_format
from fairvolt.scenario.day import HOME_LOAD_BY_HOUR
from fairvolt.scenario.keys import LEVEL_RANGES
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import quoted
from fairvolt.scenario.profiles import NIGHT_OFFSET
from fairvolt.scenario.year_clock import MIDDLES_S, STEP_S, STEPS_A_DAY, YEAR_S
from fairvolt.units import Array

_MOST_MULTIPLIER = 2.0  # a series that goes higher is in some unit
_LEAST_PEAK = 0.4  # times the tables' load, which is usually a peak too
_STRAY_PEAK = 4.0  # times what the load stays under for 99% of the year
_USUAL_NOON_H = 12.5
_LONGEST_DEAD_H = 12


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
    doubts: tuple[str, ...] = ()  # which the notes have too

    def at(self, t_s: Array) -> tuple[Array, Array]:
        sun, load = (np.interp(t_s, MIDDLES_S, each, period=YEAR_S) for each in (self.sun, self.load))
        return sun, load


def year_weather(scenario: Scenario, sources: Sources) -> YearWeather:
    sun, of_sun, suns = _sun(scenario, sources)
    load, of_load, doubts = _load(scenario, sources, bool(suns and suns.was_in_utc))
    of_each = (sources.sun, suns.doubts if suns else ()), (sources.load, doubts)
    sun_doubts, load_doubts = ([f"{path.name}: {doubt}" for doubt in own if path] for path, own in of_each)
    notes = (
        f"The sun is {of_sun}. PV could give {sun.sum() * STEP_S / 3600:,.0f} kWh a year for each kW."
        + "".join(f" Warning: {doubt}." for doubt in sun_doubts),
        f"The load is {of_load}. It runs from {load.min():.0%} to {load.max():.0%} of the tables' load."
        + "".join(f" Warning: {doubt}." for doubt in load_doubts),
    )
    return YearWeather(sun, load, notes, (*sun_doubts, *load_doubts))


def _sun(scenario: Scenario, sources: Sources) -> tuple[Array, str, Series | None]:
    """With its origin, and what its file has."""
    if (path := sources.sun) is None:
        if "year_sun" not in (scenario.circuit or {}):
            raise InputError(f"{scenario.name}: has no yearly shape of sun; give --sun a TMY3, NSRDB, EPW or CSV file")
        return (scenario.circuit or {})["year_sun"].astype(float).clip(min=0), "the feeder's own yearly shape", None
    if kind := weather_format(path):
        series, lacks = read_sun(path, kind, sources.roof, sources.utc_offset_h)
        origin = _origin(path, series, f"on panels with a tilt of {sources.roof.tilt:g}°", *lacks)
        return series.values.clip(min=0), origin, series
    series = read_series(path, "sun", sources.sun_column, sources.utc_offset_h)
    if series.clock == NO_ZONE and sources.utc_offset_h:  # the option may be meant for the load alone
        readings = series, series.from_utc(sources.utc_offset_h)
        series = min(readings, key=lambda each: abs(brightest_h(MIDDLES_S, each.values) - _USUAL_NOON_H))
    sun = series.values / (sources.full_sun or 1)
    if sun.max() > _MOST_MULTIPLIER:
        raise InputError(
            f"{path}: reaches {series.values.max():g}, where full sun is {sources.full_sun or 1:g}; say with "
            "--full-sun at which value a PV system gives its rated kW, such as 1000 for W/m²"
        )
    if sun.min() < -NIGHT_OFFSET:
        raise InputError(f"{path}: falls to {series.values.min():g}; output must be positive, and a missing one empty")
    hour = brightest_h(MIDDLES_S, sun)
    if sun.max() > 0 and not NOON_H[0] <= hour <= NOON_H[1]:
        raise InputError(f"{path}: its sun is highest at about {hour:.0f} h; give local times, or their time zone")
    return sun.clip(min=0), _origin(path, series, f"where {sources.full_sun or 1:g} is full sun"), series


def _load(scenario: Scenario, sources: Sources, sun_was_in_utc: bool) -> tuple[Array, str, list[str]]:
    """With its origin, and each way in which its file may have been misread."""
    doubts = list[str]()
    if path := sources.load:
        series = read_series(path, "load", sources.load_column, sources.utc_offset_h)
        doubts += [*series.doubts, *_dead_readings(series.values)]
        if series.clock == NO_ZONE and sources.utc_offset_h:
            if sun_was_in_utc:
                doubts.append(
                    "--utc-offset-h was taken for the sun alone. If the load's times are in UTC too, "
                    "put UTC in the name of their column"
                )
            else:
                series = series.from_utc(sources.utc_offset_h)
        load, unit = _as_multiplier(scenario, path, series, sources.peak_load is not None)
        origin = _origin(path, series, unit)
        if load.max() < _LEAST_PEAK and sources.peak_load is None:
            doubts.append(
                f"read {unit}, its peak is only {100 * load.max():.2g}% of the tables' load. If it has another unit, "
                "put that in its column's name. If it is of a part of the feeder, scale it with --peak-load"
            )
    elif "year_load" in (scenario.circuit or {}):
        load, origin = (scenario.circuit or {})["year_load"].astype(float), "the mean of the feeder's own yearly shapes"
    else:
        load = np.interp(MIDDLES_S / 3600 % 24, list(HOME_LOAD_BY_HOUR), list(HOME_LOAD_BY_HOUR.values()))
        origin = "made up, since --load was not given: every day is one of homes with a peak in the evening"
    if sources.peak_load is not None and load.max() > 0:
        load = load * sources.peak_load / load.max()
    return load, origin, doubts


def _dead_readings(load: Array) -> list[str]:
    """Exports fill a gap with 0, or with the last reading."""
    is_flat = np.ptp(days := load.reshape(-1, STEPS_A_DAY), axis=1) == 0
    hours = ((days == 0) | (is_flat & (is_flat.mean() < 0.5))[:, None]).sum() * STEP_S / 3600
    doubt = f"it is 0 or stands still for {hours:,g} hours, which were taken as true. Leave a missing reading empty"
    return [doubt] * bool(hours > _LONGEST_DEAD_H)


def _as_multiplier(scenario: Scenario, path: Path, series: Series, will_be_scaled: bool) -> tuple[Array, str]:
    """With the unit in which it was read."""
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
    rising, falling = (np.mean(sign * np.diff(series.values) > 0) for sign in (1, -1))
    if max(rising, falling) > 0.2 and min(rising, falling) < 0.01:
        raise InputError(
            f"{path}: its values only {'rise' if rising > falling else 'fall'}, as those of a meter's register or "
            "of a sorted list do; give each interval's own load, in order of time"
        )
    load, read_as = series.values, "scaled by --peak-load" if will_be_scaled else "as a multiple of the tables' load"
    if unit := series.unit:
        whole = load * unit.kw / (series.row_h if unit.is_energy else 1)
        fixed, moving = (each if unit.is_apparent else complex(each.real) for each in _fixed_and_moving_kva(scenario))
        # The multiplier at which the two add up to the file's value.
        size, along = max(abs(moving), 1e-9), fixed * np.exp(-1j * np.angle(moving))
        load = (np.sqrt((whole**2 - along.imag**2).clip(min=0)) - along.real) / size
        read_as = f"as the whole feeder's {unit.name}" + ", scaled by --peak-load" * will_be_scaled
        if fixed:
            read_as += f", of which {fixed.real:,.0f} kW are fixed loads"
        if below_h := (load < -1e-6).sum() * STEP_S / 3600:
            read_as += f" that alone draw more than the file has in {below_h:,g} hours"
        load = load.clip(min=0)
    if load.max() > _MOST_MULTIPLIER and not will_be_scaled:
        raise InputError(
            f"{path}: would be {load.max():,.1f} times the tables' load at its peak; have kW or MW in the name of a "
            "column of the whole feeder's load, or scale it with --peak-load, such as 1 for the tables' load"
        )
    return load, read_as


def _fixed_and_moving_kva(scenario: Scenario) -> tuple[complex, complex]:
    """The customers' load that ignores the multiplier, and that which follows it."""
    if scenario.circuit is None:
        return 0j, complex(scenario.buses.load_kw.sum(), scenario.buses.load_kvar.sum())
    loads = scenario.circuit["loads"]
    kva = np.where(loads["kva"].real >= 0, loads["kva"], 0)  # the rest are generators
    return complex(kva[~loads["follows"]].sum()), complex(kva[loads["follows"]].sum())


def _origin(path: Path, series: Series, unit: str, *more: str) -> str:
    column = f", from the column {quoted(series.column)}" if series.column else ""
    filled = f", with {series.filled_h:g} hours that it lacks taken from the nearest days" if series.filled_h else ""
    return ". ".join([f"that of {path.name}{column}, {unit}{filled}", series.clock, *more])
