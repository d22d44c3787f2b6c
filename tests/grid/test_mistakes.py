"""Commissioning that is wrong about the hardware and the wires."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import fitted, tiny

from fairvolt.commissioning.mistakes import as_recorded, miscount_hops, with_wrong_phases
from fairvolt.control.settings import SETTINGS
from fairvolt.grid import hardware


def test_the_record_is_wrong_by_the_stated_multiples():
    true = tiny([-1, 0], [{"bus": 1}] * 2, lag_s=2.0, noise_pu=0.001)
    true = fitted(true, {"lag_s": [np.nan, 1]}, lag_error=0.5, noise_error=3, hops_error=0.5)
    recorded, settings = as_recorded(true), np.zeros(3, SETTINGS)
    settings["hops"] = 1, 7, 10
    miscount_hops(true, settings)
    assert hardware.lag_s(recorded).tolist() == [1, 0.5]
    assert recorded.inverters.noise_pu == pytest.approx(0.003)
    assert settings["hops"].tolist() == [1, 4, 5]


def test_a_device_on_the_wrong_phase_is_at_the_nearest_home_of_another_and_its_record_stays():
    homes = np.arange(1, 201)
    scenario = tiny([-1] + [0] * 200, [{"bus": bus} for bus in homes], x_m=np.r_[0, (homes - 1) // 2 * 50])
    scenario = replace(scenario, buses=replace(scenario.buses, feeder=np.array(["", *"AB" * 100], object)))
    wrong = with_wrong_phases(scenario, 0.2)
    moved = wrong.devices.bus != homes
    assert 25 < moved.sum() < 55
    assert (wrong.devices.bus[moved] == ((homes[moved] - 1) ^ 1) + 1).all()
    assert (as_recorded(wrong).devices.bus == homes).all()
