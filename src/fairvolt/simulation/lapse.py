"""Hours of weather in less virtual time, with the real controllers and grid.

A second of the run may stand for many. Batteries' counters and the timers of taps are then put forward to match.
"""

from collections.abc import Iterator

import numpy as np

from fairvolt.grid.simulator import Grid
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.scenario.model import Devices
from fairvolt.simulation.region_run import RegionRun
from fairvolt.units import BATTERY, TICKS_PER_S, Array


def lapse(run: RegionRun, speeds: Array) -> Iterator[float]:
    """Yields how long each second stood for, as it ends. The run's weather must move at these speeds too."""
    grid = run.grid
    for speed in speeds.tolist():
        before_kwh = counters_kwh(grid) if speed > 1 else None
        for _ in range(TICKS_PER_S):
            run.step()
        if before_kwh is not None:
            now_kwh = counters_kwh(grid)
            set_counters(grid, with_more(run.region.devices, now_kwh, (now_kwh - before_kwh) * (speed - 1)))
            if isinstance(grid.network, UnbalancedNetwork):
                grid.network.let_pass(speed - 1)
        yield speed


def counters_kwh(grid: Grid) -> Array:
    """What each battery has taken in, and given out."""
    plates = grid.nameplates()
    return np.array([plates["in_kwh"], plates["out_kwh"]])


def set_counters(grid: Grid, kwh: Array) -> None:
    plates = grid.nameplates()
    plates["in_kwh"], plates["out_kwh"] = kwh
    grid.restore(plates)


def with_more(devices: Devices, kwh: Array, more_kwh: Array) -> Array:
    """Those counters after that much more, as far as each battery has room."""
    soc, change = devices.soc + soc_gained(devices, kwh), soc_gained(devices, more_kwh)
    room = np.where(change > 0, devices.soc_max - soc, soc - devices.soc_floor).clip(min=0)
    return kwh + more_kwh * np.minimum(room / np.maximum(abs(change), 1e-12), 1)


def soc_gained(devices: Devices, kwh: Array) -> Array:
    efficiency = np.maximum(devices.efficiency, 1e-9)
    return (kwh[0] * efficiency - kwh[1] / efficiency) * (devices.kind == BATTERY) / np.maximum(devices.kwh, 1e-9)
