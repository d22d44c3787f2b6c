from dataclasses import replace

import numpy as np
import pytest

from fairvolt.commissioning.placement import place
from fairvolt.launch.compare.central import CentralControl
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.region_run import RegionRun
from fairvolt.units import SOLAR


def test_the_yardstick_answers_a_step_before_any_slow_meter_could_show_it():
    scenario = with_events(load_scenario("noon:60"), [{"at_s": 6, "kind": "solar", "to": 1.0}])
    scenario = replace(scenario, duration_s=14, inverters=replace(scenario.inverters, poll_s=5.0))
    blocks = []
    RegionRun(scenario, CentralControl(scenario, "central", place(scenario, 3), 3), blocks.append).run()
    ratio = np.concatenate([block.ratio for block in blocks]).min(axis=1)
    assert ratio[58] == pytest.approx(0, abs=0.1)
    assert ratio[62] == pytest.approx(ratio.min(), abs=0.01) and ratio[62] < -0.3


def test_the_yardstick_counts_the_sun_of_roofs_that_take_no_part():
    scenario = with_events(load_scenario("noon:60"), [{"at_s": 3, "kind": "solar", "to": 1.0}])
    left_out = np.flatnonzero(scenario.devices.kind == SOLAR)[::4]
    devices = replace(scenario.devices, takes_part=~np.isin(np.arange(len(scenario.devices)), left_out))
    scenario, blocks = replace(scenario, duration_s=25, devices=devices), []
    RegionRun(scenario, CentralControl(scenario, "central", place(scenario, 3), 3), blocks.append).run()
    assert blocks[-1].p_kw[-1, left_out].min() > 0
    assert 1.045 < blocks[-1].v_pu[-1].max() <= 1.05


def test_the_yardstick_counts_the_vars_of_roofs_on_their_own_curves():
    scenario = with_events(load_scenario("noon:60"), [{"at_s": 3, "kind": "solar", "to": 1.0}])
    alone = (scenario.devices.kind == SOLAR) & (np.arange(len(scenario.devices)) % 2 == 0)
    scenario = replace(scenario, devices=replace(scenario.devices, takes_part=~alone))
    scenario, blocks = replace(scenario, duration_s=60, inverters=replace(scenario.inverters, own_curve="ieee1547")), []
    RegionRun(scenario, CentralControl(scenario, "central", place(scenario, 3), 3), blocks.append).run()
    assert blocks[-1].q_kvar[-1, alone].min() < -0.5
    assert 1.047 < blocks[-1].v_pu[-1].max() <= 1.05
