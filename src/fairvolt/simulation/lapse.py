"""Hours of weather in less virtual time, with the real controllers and grid.

A second of the run may stand for many. Batteries' counters and the timers of taps are then put forward to match.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from fairvolt.grid.simulator import Grid
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.scenario.model import Devices, Scenario
from fairvolt.simulation.region_run import RegionRun
from fairvolt.units import BATTERY, TICK_S, TICKS_PER_S, Array

_QUICK_RESPONSE_S = 0.8  # a quarter of the way in each tick, so that the curves of a weak feeder do not ring


def with_quick_inverters(scenario: Scenario) -> Scenario:
    """Their own curves come to rest within some ticks, so that a tick can stand for minutes. Only for no boxes."""
    devices, response_s = scenario.devices, _QUICK_RESPONSE_S
    no_s = np.zeros(len(devices))
    return replace(
        scenario,
        devices=replace(devices, ramp_kw_s=devices.kva / TICK_S, lag_s=no_s, dead_s=no_s),
        curves=tuple(
            replace(curve, var_response_s=response_s, watt_response_s=response_s) for curve in scenario.curves
        ),
    )


def lapse(run: RegionRun, speeds: Array, is_quasi_static: bool = False) -> Iterator[float]:
    """Yields how long each second stood for, as it ends. The run's weather must move at these speeds too.

    In a quasi-static run, taps get their time after each tick. Controllers could not keep up with that.
    """
    grid = run.grid
    for speed in speeds.tolist():
        before_kwh = counters_kwh(grid) if speed > 1 else None
        for _ in range(TICKS_PER_S):
            run.step()
            if is_quasi_static:
                _let_pass(grid, (speed - 1) * TICK_S)
        if before_kwh is not None:
            now_kwh = counters_kwh(grid)
            set_counters(grid, with_more(run.region.devices, now_kwh, (now_kwh - before_kwh) * (speed - 1)))
            if not is_quasi_static:
                _let_pass(grid, speed - 1)
        yield speed


def _let_pass(grid: Grid, seconds: float) -> None:
    if isinstance(grid.network, UnbalancedNetwork):
        grid.network.let_pass(seconds)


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
