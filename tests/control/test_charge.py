"""Batteries share by size and charge, stop at floor and ceiling, and recover when the voltage has room.

Charge moves over hours: see benchmarks/control_recharge.py. Here batteries start near an edge, or a drift is given.
"""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.control.rules import DEFAULT_RULE, find_rule
from fairvolt.signals import Why


def after_a_day_that_left(drift):
    class Drifted(find_rule(DEFAULT_RULE)):
        def step(self, view, heard):
            earlier = np.float32(drift) * (self.lanes.settings["kwh"] > 0)
            return super().step(replace(view, charge_drift=view.charge_drift + earlier), heard)

    return Drifted


@pytest.mark.parametrize("need", [0.5, -0.5])
def test_batteries_of_any_size_and_charge_use_up_the_same_share_of_their_room(need):
    run = play(needing(need, zone(30, battery_share=0.4)), 60)
    fleet, batteries = run.world.devices, run.batteries
    edge = fleet.soc_min if need > 0 else fleet.soc_max
    used = (fleet.soc - run.soc[-1])[batteries] / (fleet.soc - edge)[batteries]
    assert np.ptp(fleet.kwh[batteries]) > 10 and np.ptp(fleet.soc[batteries]) > 0.4
    assert used.min() > 0.004 and np.ptp(used) < 0.05 * used.mean()
    assert not run.exchanged_kw.any()


@pytest.mark.parametrize("need", [1.9, -1.6])
def test_batteries_that_run_out_in_the_reserve_stop_at_the_edge_and_the_rest_carry_on(need):
    world = zone(30, battery_share=0.4)
    fleet, room = world.devices, np.linspace(0, 0.003, 30) * (world.devices.kwh > 0)
    fleet = replace(fleet, soc=fleet.soc_min + room if need > 0 else fleet.soc_max - room)
    run = play(needing(need, replace(world, devices=fleet)), 90)
    left = (run.soc - fleet.soc_min if need > 0 else fleet.soc_max - run.soc)[:, run.batteries]
    assert not run.broken
    assert left.min() >= -1e-6 and left[-1].max() < 0.0002
    if need > 0:
        assert run.common[-1] > need
    else:  # the source is the worst bus at `need`, so less than that holds the others
        assert run.common[-1] < run[30:].common[0] - 0.1 and run[10:].in_band
    assert run.exchanged_kw.max() < 0.01


@pytest.mark.parametrize("down_s", [0.2, 1.4])
def test_a_battery_that_is_running_out_goes_on_with_its_vars_after_a_pause(down_s):
    world = zone(30, battery_share=0.4)
    fleet = world.devices
    room = np.linspace(5, 25, 30) * fleet.kw / 3600 / np.maximum(fleet.kwh, 1) * (fleet.kwh > 0)
    world = needing(2, replace(world, devices=replace(fleet, soc=fleet.soc_min + room)))
    pause = {"at_s": 14, "kind": "pause", "devices": fleet.name[fleet.kwh > 0].tolist(), "down_s": down_s}
    run = play(replace(world, source_pu=world.source_pu - 0.1), 20, [pause])[13:]
    assert np.count_nonzero((run.cmd_kw[10] < run.cmd_kw[0] - 0.3)[run.batteries]) > 3
    assert (run.q_kvar / (0.44 * fleet.kva))[:, run.batteries].min() > 0.99
    assert "safety" not in run.broken


@pytest.mark.parametrize("drift", [-0.2, 0.2])
def test_a_zone_with_room_undoes_its_drift_together(drift):
    run = play(replace(zone(30, battery_share=0.4), source_pu=1.005), 190, rule=after_a_day_that_left(drift))
    late = run[170:]
    assert not run.broken and run.in_band
    assert (late.p_kw[:, run.batteries] * drift > 0).all() and not run.exchanged_kw.any()
    assert np.median(late.why) == Why.RECHARGING


def test_recharging_takes_only_the_room_that_the_voltage_has_and_yields_to_a_shock():
    world = replace(zone(30, battery_share=0.4), source_pu=0.985)
    run = play(world, 230, [{"at_s": 195, "kind": "load", "to": 1.0}], after_a_day_that_left(-0.2))
    assert not run.broken and run[:195].in_band and run[198:].in_band
    assert -0.4 < run[190:195].common.mean() < -0.05
    assert run.common[-1] > 0


def test_a_zone_whose_drifts_balance_stays_idle():
    world = zone(100, battery_share=0.4)
    run = play(world, 250, rule=after_a_day_that_left(0.07 * (-1) ** (world.devices.kwh > 0).cumsum()))
    assert not run.ratio.any()
    assert run[90:].message_share < 0.016


def test_batteries_at_their_floor_charge_toward_their_target():
    world = replace(zone(30, battery_share=0.4), source_pu=1.005)
    batteries = world.devices.kwh > 0
    fleet = replace(world.devices, soc=world.devices.soc_min, soc_target=np.where(batteries, 0.6, np.nan))
    run = play(replace(world, devices=fleet), 80)
    assert not run.broken and run.in_band
    assert (run[70:].p_kw[:, batteries] < 0).all()
