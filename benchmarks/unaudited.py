"""The main figures of a run on an imported feeder, without the time that its audit would take.

For other benchmarks to import.
"""

from typing import Any

import numpy as np
import pandas as pd

from fairvolt.commissioning.placement import place
from fairvolt.grid.block import Block
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.grid.weather import Weather
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import SOLAR, TICK_S

_HOSTS = 3
_LOSSES_EVERY_TICKS = 100
_TICK_H = TICK_S / 3600


def unaudited(scenario: Scenario, control: str) -> tuple[dict[str, Any], pd.DataFrame]:
    """Those keys of a summary, and each device's `sun_kwh` and `curtailed_kwh`."""
    devices, (low_pu, high_pu) = scenario.devices, scenario.band_pu
    sun_kwh, given_kwh = np.zeros((2, len(devices)))
    steppers = []

    def count(block: Block) -> None:
        sun_kwh[:] += np.minimum(block.sun_kw, devices.kva).sum(axis=0) * _TICK_H
        given_kwh[:] += block.p_kw.sum(axis=0) * _TICK_H
        steppers.append(block.steppers)

    run = RegionRun(scenario, VirtualCluster(scenario, control, place(scenario, _HOSTS), _HOSTS), count)
    grid, weather, customers = run.grid, Weather(scenario), np.flatnonzero(scenario.buses.watched)
    spell_ticks, out_ticks, longest_ticks, highest_pu, losses_kwh = np.zeros(len(customers), int), 0, 0, 0.0, 0.0
    for tick in range(scenario.ticks):
        run.step()
        v_pu = grid.bus_v_pu[customers]
        is_out = (v_pu < low_pu) | (v_pu > high_pu)
        spell_ticks = (spell_ticks + 1) * is_out
        out_ticks, longest_ticks = out_ticks + np.count_nonzero(is_out), max(longest_ticks, spell_ticks.max())
        highest_pu = max(highest_pu, v_pu.max())
        if tick % _LOSSES_EVERY_TICKS == 0:
            assert isinstance(grid.network, UnbalancedNetwork)
            (kw, kvar, _), (_, load, source_pu) = grid.true_powers, weather.at(tick)
            losses_kwh += grid.network.stress(kw, kvar, load, source_pu).losses_kw * _LOSSES_EVERY_TICKS * _TICK_H
    grid.close()
    summary = {
        "out_of_band_bus_s": out_ticks * TICK_S,
        "recovery_s": longest_ticks * TICK_S,
        "v_max_pu": highest_pu,
        "losses_kwh": losses_kwh,
        "tap_operations": abs(np.diff(np.concatenate(steppers), axis=0)).sum(),
        "promises": {},
    }
    is_roof = devices.kind == SOLAR
    accounts = {"sun_kwh": sun_kwh * is_roof, "curtailed_kwh": (sun_kwh - given_kwh).clip(0) * is_roof}
    return summary, pd.DataFrame(accounts, devices.name)
