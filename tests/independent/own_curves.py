"""No control where inverters follow IEEE 1547 by themselves, as `docs/hardware.md` gives its curves."""

import numpy as np

from .world import TICK_S

VOLT_VAR = [0.92, 0.98, 1.02, 1.08], [0.44, 0, 0, -0.44]
VOLT_WATT = [1.06, 1.10], [1, 0]
VAR_STEP, WATT_STEP = (1 - 0.1 ** (TICK_S / response_s) for response_s in (5, 10))
SETTLING_TICKS = 600  # a run begins with the curves settled


def on_own_curves_pu(s):
    """Every tick's voltages. A curve answers the voltage of the tick before."""
    follows, bus_pu = s.world.has_own_curve & s.connected, np.empty((len(s.tick), len(s.world.buses)), np.float32)
    kvar, cap, v_pu = np.zeros(len(s.solar)), np.ones(len(s.solar)), np.ones(len(s.solar))
    for row in [0] * SETTLING_TICKS + [*range(len(s.tick))]:
        kvar += VAR_STEP * (np.interp(v_pu, *VOLT_VAR) * s.kva[row] * follows[row] - kvar)
        cap += WATT_STEP * (np.interp(v_pu, *VOLT_WATT) - cap)
        kw = np.minimum(s.neutral_kw[row], np.sqrt(np.maximum(s.kva[row] ** 2 - kvar**2, 0)))
        kw = np.where(follows[row] & (cap < 0.9999), np.minimum(kw, cap * s.kw[row]), kw)
        bus_pu[row] = s.wires.voltages([row], kw[None], kvar[None])[0]
        v_pu = bus_pu[row, s.world.bus_of]
    return bus_pu


def is_beyond_own_curves(s):
    """More vars than any voltage so far has asked for. A pilot's inverters have curves of their own make."""
    asked_kvar = abs(np.interp(s.v_pu, *VOLT_VAR)) * s.world.column("kva")
    asked_kvar[0] = np.maximum(asked_kvar[0], abs(s.cmd_kvar[0]))
    return (abs(s.cmd_kvar) > np.maximum.accumulate(asked_kvar) + 10 * s.rounding_kw) & (not s.world.is_pilot)
