"""A roof's share of full output through a year, from a TMY3, NSRDB or EPW file."""

import io
import warnings
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.launch.year.series import Series, gaps_filled
from fairvolt.scenario.limits import MAX_CSV_BYTES
from fairvolt.scenario.timestamps import DAY_S
from fairvolt.scenario.year_clock import YEAR_S, seconds_of_year
from fairvolt.units import Array

TMY3, NSRDB, EPW = "TMY3", "NSRDB", "EPW"
NOON_H = (10, 15)  # on any place's own clock

_HEAD_BYTES = 4096
_POWER_PER_DEGREE = -0.0037  # of a usual silicon panel
_HALF_HOUR_S = 1800
_MOST_IRRADIANCE = 2000  # W/m²: anything above is a mark for no reading
_AIR = {"temp_air": (-90, 70, 20.0), "wind_speed": (0, 90, 1.0)}  # the range of a reading, and the value with none
_MOST_LATE_H = 1.5  # clouds at one end of the day move the light's middle by less


@dataclass(frozen=True)
class Roof:
    tilt: float = 25.0
    azimuth: float | None = None  # east of north; None faces the equator

    def __post_init__(self) -> None:
        if not 0 <= self.tilt <= 90:
            raise InputError(f"tilt: must be from 0 to 90 degrees, not {self.tilt:g}")
        if self.azimuth is not None and not 0 <= self.azimuth <= 360:
            raise InputError(f"azimuth: must be from 0 to 360 degrees, not {self.azimuth:g}")


def weather_format(path: Path) -> str | None:
    if not path.is_file():
        raise InputError(f"{path}: there is no such file")
    with path.open("rb") as file:
        head = file.read(_HEAD_BYTES).lower()
    signs = {TMY3: b"date (mm/dd/yyyy)", NSRDB: b"local time zone", EPW: b"design conditions,"}
    return next((name for name, sign in signs.items() if sign in head), None)


def brightest_h(t_s: Array, light: Array) -> float:
    """The time of day around which the light lies."""
    return float(np.angle(np.nansum(light * np.exp(2j * np.pi * t_s / DAY_S))) * 12 / np.pi % 24)


def read_sun(path: Path, kind: str, roof: Roof, utc_offset_h: float | None) -> tuple[Series, list[str]]:
    """By PVWatts's model of a panel, with no other losses: a device's `kw` is what it gives in full sun.

    The sentences say what the file lacked.
    """
    try:
        import pvlib
    except ImportError:
        raise InputError(f'{path}: a {kind} file needs pvlib: in the checkout, run pip install ".[year]"') from None
    if path.stat().st_size > MAX_CSV_BYTES:
        raise InputError(f"{path}: larger than the limit of {MAX_CSV_BYTES // 2**20} MiB")
    try:
        with warnings.catch_warnings(action="ignore"):
            return _from_weather(pvlib, path, kind, roof, utc_offset_h)
    except InputError:
        raise
    except (ValueError, KeyError, IndexError, TypeError, AttributeError, StopIteration) as error:
        why = f"it has no {error}" if isinstance(error, KeyError) else str(error).partition("\n")[0]
        cure = "it needs its header as downloaded, with the place and its time zone, and a column of GHI"
        raise InputError(f"{path}: cannot be read as {kind} ({why}); {cure}") from None


def _from_weather(
    pvlib: Any, path: Path, kind: str, roof: Roof, utc_offset_h: float | None
) -> tuple[Series, list[str]]:
    # Names of places come in any encoding, and nothing is read from them.
    text = io.StringIO(path.read_text(encoding="utf-8-sig", errors="replace"))
    reader = {TMY3: pvlib.iotools.read_tmy3, NSRDB: pvlib.iotools.read_nsrdb_psm4, EPW: pvlib.iotools.read_epw}[kind]
    data, site = reader(text)
    # TMY3 stamps an hour's end, pvlib stamps an EPW hour's start, and NSRDB has instants.
    times = data.index + np.timedelta64({TMY3: -_HALF_HOUR_S, NSRDB: 0, EPW: _HALF_HOUR_S}[kind], "s")
    sky = {name: data[name].to_numpy(float) for name in ("dni", "ghi", "dhi") if name in data}
    sky = {name: np.where((each >= 0) & (each < _MOST_IRRADIANCE), each, np.nan) for name, each in sky.items()}
    utc_s = (times.tz_convert("UTC").tz_localize(None).to_numpy() - np.datetime64(0, "s")) / np.timedelta64(1, "s")
    zone_h, noon_utc_h = float(site["Local Time Zone" if kind == NSRDB else "TZ"]), 12 - site["longitude"] / 15
    late_s = _rows_late_s(path, brightest_h(utc_s, sky["ghi"]) - noon_utc_h, zone_h) if np.nansum(sky["ghi"]) else 0
    times, utc_s = times - np.timedelta64(late_s, "s"), utc_s - late_s
    was_in_utc, zone_h = not zone_h or late_s != 0, zone_h or utc_offset_h or 0
    if not NOON_H[0] <= (noon_h := (noon_utc_h + zone_h) % 24) <= NOON_H[1]:
        raise InputError(
            f"{path}: its sun is highest at about {noon_h:.0f} h in the zone UTC{zone_h:+g}; "
            "for a file in UTC, say with --utc-offset-h how far the feeder's clock is ahead"
        )
    t_s, lacks = seconds_of_year(utc_s + 3600 * zone_h), []
    sun = pvlib.solarposition.get_solarposition(times, site["latitude"], site["longitude"])
    if len(sky) < 3:
        parts = pvlib.irradiance.erbs(sky["ghi"], sun["zenith"].to_numpy(), times.dayofyear.to_numpy())
        sky |= {name: np.asarray(parts[name]) for name in ("dni", "dhi")}
        lacks.append("It lacks DNI or DHI, so both were worked out from its GHI")
    azimuth = 180.0 * (site["latitude"] >= 0) if roof.azimuth is None else roof.azimuth
    angles = roof.tilt, azimuth, sun["apparent_zenith"].to_numpy(), sun["azimuth"].to_numpy()
    on_roof = pvlib.irradiance.get_total_irradiance(*angles, **sky)["poa_global"]
    air = {}
    for name, (least, most, usual) in _AIR.items():
        values = data[name].to_numpy(float) if name in data else np.full(len(t_s), np.nan)
        is_read = (values >= least) & (values <= most)
        air[name] = _from_nearest_days(t_s, values, is_read, usual)
        if not is_read.all():
            what, taken = name.replace("temp_air", "temperature").replace("_", " "), "that of the nearest days"
            lacks.append(
                f"It has no {what} in {(~is_read).sum():,} rows, which take {taken if is_read.any() else usual}"
            )
    share = pvlib.pvsystem.pvwatts_dc(on_roof, pvlib.temperature.faiman(on_roof, **air), 1.0, _POWER_PER_DEGREE)
    clock = f"Its times were put on the clock of UTC{zone_h:+g}"
    clock += ". Its sun shows that they are in UTC, whatever its header says" * (late_s != 0)
    return replace(gaps_filled(path, "", t_s, np.asarray(share, float)), clock=clock, was_in_utc=was_in_utc), lacks


def _rows_late_s(path: Path, light_late_h: float, zone_h: float) -> int:
    """How far the rows' clock is ahead of the one that the header names. Converters leave rows in UTC."""
    as_named_h, as_utc_h = (abs((light_late_h + each + 12) % 24 - 12) for each in (0, zone_h))
    if as_named_h <= _MOST_LATE_H:
        return 0
    if as_utc_h <= _MOST_LATE_H:
        return round(-3600 * zone_h)
    raise InputError(
        f"{path}: its sun is highest about {as_named_h:.0f} h from the noon of its place; "
        "correct the longitude or the time zone in its header"
    )


def _from_nearest_days(t_s: Array, values: Array, is_read: Array, usual: float) -> Array:
    """Each gap takes the same hour of other days."""
    filled, hours = np.where(is_read, values, usual), t_s % DAY_S // 3600
    for hour in np.unique(hours[~is_read]):
        if (known := (hours == hour) & is_read).any():
            gaps = (hours == hour) & ~is_read
            filled[gaps] = np.interp(t_s[gaps], t_s[known], values[known], period=YEAR_S)
    return filled
