"""A roof's share of full output through a year, from a TMY3, NSRDB or EPW file."""

import io
import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.launch.year.series import Series, gaps_filled
from fairvolt.scenario.limits import MAX_CSV_BYTES
from fairvolt.scenario.year_clock import seconds_of_year

TMY3, NSRDB, EPW = "TMY3", "NSRDB", "EPW"

_HEAD_BYTES = 4096
_POWER_PER_DEGREE = -0.0037  # of a usual silicon panel
_HALF_HOUR_S = 1800
_MOST_IRRADIANCE = 2000  # W/m²: anything above is a mark for no reading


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


def read_sun(path: Path, kind: str, roof: Roof) -> Series:
    """By PVWatts's model of a panel, with no other losses: a device's `kw` is what it gives in full sun."""
    try:
        import pvlib
    except ImportError:
        raise InputError(f'{path}: a {kind} file needs pvlib: in the checkout, run pip install ".[year]"') from None
    if path.stat().st_size > MAX_CSV_BYTES:
        raise InputError(f"{path}: larger than the limit of {MAX_CSV_BYTES // 2**20} MiB")
    try:
        with warnings.catch_warnings(action="ignore"):
            return _from_weather(pvlib, path, kind, roof)
    except (ValueError, KeyError, IndexError, TypeError, AttributeError, StopIteration) as error:
        why = f"it has no {error}" if isinstance(error, KeyError) else str(error).partition("\n")[0]
        raise InputError(f"{path}: cannot be read as {kind} ({why}); give the file as it was downloaded") from None


def _from_weather(pvlib: Any, path: Path, kind: str, roof: Roof) -> Series:
    # Names of places come in any encoding, and nothing is read from them.
    text = io.StringIO(path.read_text(encoding="utf-8-sig", errors="replace"))
    reader = {TMY3: pvlib.iotools.read_tmy3, NSRDB: pvlib.iotools.read_nsrdb_psm4, EPW: pvlib.iotools.read_epw}[kind]
    data, site = reader(text)
    # TMY3 stamps an hour's end, pvlib stamps an EPW hour's start, and NSRDB has instants.
    times = data.index + np.timedelta64({TMY3: -_HALF_HOUR_S, NSRDB: 0, EPW: _HALF_HOUR_S}[kind], "s")
    sky = {name: data[name].to_numpy(float) for name in ("dni", "ghi", "dhi")}
    sky = {name: np.where((each >= 0) & (each < _MOST_IRRADIANCE), each, np.nan) for name, each in sky.items()}
    sun = pvlib.solarposition.get_solarposition(times, site["latitude"], site["longitude"])
    azimuth = 180.0 * (site["latitude"] >= 0) if roof.azimuth is None else roof.azimuth
    angles = roof.tilt, azimuth, sun["apparent_zenith"].to_numpy(), sun["azimuth"].to_numpy()
    on_roof = pvlib.irradiance.get_total_irradiance(*angles, **sky)["poa_global"]
    air = {name: data[name].to_numpy(float) for name in ("temp_air", "wind_speed") if name in data}
    cell = pvlib.temperature.faiman(on_roof, **{"temp_air": 20.0} | air)
    share = pvlib.pvsystem.pvwatts_dc(on_roof, cell, 1.0, _POWER_PER_DEGREE)
    utc_s = (times.tz_convert("UTC").tz_localize(None).to_numpy() - np.datetime64(0, "s")) / np.timedelta64(1, "s")
    local_s = utc_s + 3600 * float(site["Local Time Zone" if kind == NSRDB else "TZ"])
    return gaps_filled(path, "", seconds_of_year(local_s), np.asarray(share, float))
