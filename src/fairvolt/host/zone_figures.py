"""One look at each device's latest reading, added up by zone. `metrics.OF_ZONES` says what each figure means."""

from typing import Annotated, Any, NamedTuple

import numpy as np

from fairvolt.compiled import Flags, Floats, Indices, array_of, clip, double, fmax, fmin, kernel
from fairvolt.control.settings import SETTINGS, USUAL_FRAME_BYTES
from fairvolt.signals import DISCONNECTED, MEASUREMENT, OFF_GRID, REPORT, Why
from fairvolt.units import BATTERY, KVAR_SHARE, SENSOR, SOLAR, STEPPER, Array

_COUNTS = ("devices", "measured", "dark", "alone", "paused", "opted_out", "out_of_band", "out_of_band_untimed")
_SUMS = ("ratios", "stored_kwh", "capacity_kwh", "sun_kw", "curtailed_kw", "roofs", "limit_depths")
_POWERS = ("kw", "kvar", "inject_headroom_kvar", "absorb_headroom_kvar")
_GAINS = ("out_of_band_seconds_total", "curtailed_kwh_total", "radio_bytes_total", "airtime_seconds_total")
_EXTREMES = ("voltage_min_pu", "voltage_max_pu", "spell_seconds")
FIGURES = np.dtype([(name, float) for name in (*_COUNTS, *_SUMS, *_POWERS, *_GAINS, *_EXTREMES)])
# Of a device, from look to look.
WATCHED = np.dtype(
    [(name, float) for name in ("sent_bytes", "frames", "out_since_s", "last_out_s", "spell_s", "was_inside")]
)

_STAY_S = 2.0
_ADDED_BYTES = 40  # to a frame, on most channels
_STEPS_PER_PU = 1e5


class Outputs(NamedTuple):
    """Of each inverter as it is, which on a box may not be as its controller sees it."""

    kw: Floats
    kvar: Floats
    scale: Floats
    limit_depth: Floats
    curtailed_kw: Floats


def blank_figures(zones: int) -> Array:
    figures = np.zeros(zones, FIGURES)
    figures["voltage_min_pu"] = figures["voltage_max_pu"] = np.nan
    return figures


def unwatched(devices: int) -> Array:
    watched = np.zeros(devices, WATCHED)
    watched["out_since_s"], watched["last_out_s"] = np.inf, -np.inf
    return watched


@kernel
def add_up(
    figures: Annotated[Array, array_of(FIGURES)],
    zone_places: Indices,
    watched: Annotated[Array, array_of(WATCHED)],
    settings: Annotated[Array, array_of(SETTINGS, order="A", read_only=True)],
    measured: Annotated[Array, array_of(MEASUREMENT, read_only=True)],
    reports: Annotated[Array, array_of(REPORT, read_only=True)],
    current: Flags,
    outputs: Outputs,
    now_s: float,
    passed_s: float,
    is_driving: bool,
) -> None:
    for row in range(len(settings)):
        zone: Any = figures[zone_places[row]]
        own, reading, report, past = settings[row], measured[row], reports[row], watched[row]
        expected = report.why != Why.RETIRED.value and own.kind != STEPPER
        fresh = current[row] and expected and report.why != Why.WAITING.value
        dark = expected and reading.position == OFF_GRID
        out = False
        if seeing := fresh and not dark:
            v_pu = np.rint(double(reading.v_pu) * _STEPS_PER_PU) / _STEPS_PER_PU
            doubt_pu = 2 * own.noise_pu + own.step_pu / 2
            out = v_pu < own.band_pu[0] - doubt_pu or v_pu > own.band_pu[1] + doubt_pu
            zone.voltage_min_pu, zone.voltage_max_pu = fmin(zone.voltage_min_pu, v_pu), fmax(zone.voltage_max_pu, v_pu)
            zone.measured += 1
            zone.alone += report.why == Why.FALLBACK.value
            is_left_alone = (report.why == Why.PAUSED.value) | (report.why == Why.OPTED_OUT.value)
            zone.paused += is_left_alone
            zone.opted_out += report.why == Why.OPTED_OUT.value
            zone.ratios += report.ratio
            zone.kw += outputs.kw[row]
            zone.kvar += outputs.kvar[row]
            if is_driving and own.kind < SENSOR and reading.position != DISCONNECTED and not is_left_alone:
                most_kvar = KVAR_SHARE * own.kva * outputs.scale[row]
                zone.inject_headroom_kvar += fmax(fmin(most_kvar, own.most_kvar[0]) - outputs.kvar[row], 0)
                zone.absorb_headroom_kvar += fmax(fmin(most_kvar, own.most_kvar[1]) + outputs.kvar[row], 0)
        zone.devices += expected
        zone.dark += dark

        past.was_inside = dark or (seeing and (not out or past.was_inside > 0))
        if out:
            past.out_since_s, past.last_out_s = min(past.out_since_s, now_s), now_s
            zone.out_of_band += 1
            zone.out_of_band_untimed += past.was_inside == 0
            zone.out_of_band_seconds_total += passed_s
        elif now_s - past.last_out_s >= _STAY_S:
            past.out_since_s = np.inf
        past.spell_s = fmax(past.last_out_s - past.out_since_s, 0)
        zone.spell_seconds = fmax(zone.spell_seconds, past.spell_s)

        if seeing and own.kind == SOLAR and not np.isnan(reading.sun_kw):
            curtailed_kw = double(clip(outputs.curtailed_kw[row], 0, reading.sun_kw)) * is_driving
            zone.roofs += 1
            zone.limit_depths += outputs.limit_depth[row]
            zone.sun_kw += reading.sun_kw
            zone.curtailed_kw += curtailed_kw
            zone.curtailed_kwh_total += curtailed_kw * passed_s / 3600
        if fresh and own.kind == BATTERY and np.isfinite(report.soc_estimate):
            zone.stored_kwh += report.soc_estimate * own.kwh
            zone.capacity_kwh += own.kwh

        usual_frames = (past.sent_bytes + _ADDED_BYTES * past.frames) / (USUAL_FRAME_BYTES + _ADDED_BYTES)
        zone.radio_bytes_total += past.sent_bytes
        zone.airtime_seconds_total += usual_frames * own.round_s
        past.sent_bytes = past.frames = 0.0
