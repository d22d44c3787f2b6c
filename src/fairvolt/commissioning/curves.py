"""The standby curve: all the vars before the band's edge, as quickly as a whole zone can give them without hunting."""

import numpy as np

from fairvolt.control.inverter.displacement import KEPT_SUN, filled_share
from fairvolt.control.sensing.reading import HIGH
from fairvolt.units import KVAR_SHARE, SENSOR, TICK_S, Array

# What IEEE 1547-2018, 5.3.3, lets a curve be.
_WIDEST_DEAD_BAND_PU, _NARROWEST_SLOPE_PU, _FURTHEST_PU = 0.03, 0.02, 0.18
_RESPONSE_RANGE_S = (1.0, 90.0)

_SPARE_PU = 0.01  # inside the band, for customers who lie further out than any inverter
_LAGS_TO_90_PERCENT = np.log(10)
# Gain times delay over the time constant. A zone hunts from 1.57, so this leaves room for twice the swing.
_LOOP_PHASE = 0.65


def commission_curves(settings: Array) -> None:
    """Fills in `settings`, which have the swings already."""
    is_inverter = settings["kind"] < SENSOR
    own = settings[is_inverter]
    full_pu = ((own["band_pu"] - 1) * [-1, 1] - _SPARE_PU).clip(_NARROWEST_SLOPE_PU, _FURTHEST_PU)
    dead_band_pu = np.minimum(full_pu - _NARROWEST_SLOPE_PU, _WIDEST_DEAD_BAND_PU)
    slope_pu = full_pu - dead_band_pu
    gain = own["zone_swing_pu"] / slope_pu.min(axis=1)
    response_s = _LAGS_TO_90_PERCENT * gain * (own["dead_s"] + TICK_S) / _LOOP_PHASE
    settings["curve_dead_band_pu"][is_inverter] = dead_band_pu
    settings["curve_slope_pu"][is_inverter] = slope_pu
    # Both ways, even where a zone would not absorb: those near a regulator must offset what the far end injects.
    settings["curve_kva_share"][is_inverter] = KVAR_SHARE
    settings["curve_kva_share"][is_inverter, HIGH] = absorbed_kva_share(own)
    settings["curve_response_s"][is_inverter] = response_s.clip(*_RESPONSE_RANGE_S)


def absorbed_kva_share(settings: Array) -> Array:
    """Vars displace the sun of a roof that fills its rating, and a curve cannot tell whether any bus needs that."""
    kept_share = KEPT_SUN * filled_share(settings).astype(float)
    return np.minimum(np.floor(100 * np.sqrt(1 - kept_share**2)) / 100, KVAR_SHARE)
