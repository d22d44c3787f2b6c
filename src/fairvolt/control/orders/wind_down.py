"""Where vars backfire, a pause lets the vars go slowly.

Taps and capacitors have answered those vars, and would throw the voltage far out of band if they ended at once.
"""

import numpy as np

from fairvolt.signals import OFF_GRID, Action
from fairvolt.units import KVAR_SHARE, TICK_S, Array

_UNWINDS_PU_S = 0.0006  # own taps wait up to a minute before they follow
_LONGEST_S = 180.0
_ROOMY_PU, _ROOM_S = 0.02, 5.0  # a bus that is further inside the band has its spare room given back within this time


def has_vars_to_unwind(measured: Array, settings: Array) -> Array:
    return settings["vars_backfire"] & settings["keeps_vars"] & (measured["cmd_kvar"] != 0)


def wind_down(commands: Array, measured: Array, settings: Array, paused: Array, scale: Array) -> None:
    """In place. Holds back the kvar of `paused` rows on its way from the set-point in force to neutral."""
    winding = paused & has_vars_to_unwind(measured, settings)
    rows = np.flatnonzero(winding & (commands["action"] == Action.SET) & (measured["position"] != OFF_GRID))
    kvar, full_kvar = measured["cmd_kvar"][rows], KVAR_SHARE * settings["kva"][rows] * scale[rows]
    v_pu, (low_pu, high_pu) = measured["v_pu"][rows], settings["band_pu"][rows].T
    spare_pu = np.fmax(np.where(kvar < 0, high_pu - v_pu, v_pu - low_pu) - _ROOMY_PU, 0)
    per_s = np.maximum((_UNWINDS_PU_S + spare_pu / _ROOM_S) / settings["zone_swing_pu"][rows], 1 / _LONGEST_S)
    kept_kvar = np.clip(abs(kvar) - full_kvar * per_s * TICK_S, 0, full_kvar)
    is_held = kept_kvar > abs(commands["kvar"][rows])
    commands["kvar"][rows[is_held]] = (np.sign(kvar) * kept_kvar)[is_held]
