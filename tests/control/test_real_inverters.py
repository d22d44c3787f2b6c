"""Meters that are slow and coarse, and inverters that are late or do not obey."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import needing, play, zone

from fairvolt.commissioning.commission import commission
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.signals import Why
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.units import KVAR_SHARE

USUAL = {"step_pu": 0.1 / 240, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}
WORST = {"1 V steps": {"step_pu": 1 / 240}, "10 s polls": {"poll_s": 10.0}}


@pytest.mark.parametrize("need", [-0.5, 0.5])
def test_usual_hardware_keeps_every_promise(need):
    run = play(needing(need, zone(30, **USUAL)), 80)
    assert not run.broken and run.summary["promises"]["voltage"]["exercised"]
    assert run[15:].in_band


@pytest.mark.parametrize("declared", [True, False], ids=["declared", "undeclared"])
@pytest.mark.parametrize("meter", WORST)
def test_the_worst_meters_do_not_make_a_zone_hunt(meter, declared):
    world = needing(-0.5, zone(30, **WORST[meter]))
    fleet = commission(world if declared else needing(-0.5, zone(30)))
    run = play(world, 180, fleet=fleet)
    assert "safety" not in run.broken
    assert run[120:].in_band and run[120:].rebound < 0.05


@pytest.mark.parametrize("kvar_gain", [0, -1], ids=["dead", "reversed"])
def test_an_inverter_that_disobeys_is_asked_for_no_vars_and_says_so(kvar_gain):
    world = needing(-0.5, zone(20))
    world = replace(world, devices=replace(world.devices, kvar_gain=np.where(np.arange(20) == 7, kvar_gain, 1.0)))
    cluster = VirtualCluster(world, DEFAULT_RULE, np.zeros(20, int), 1)
    run = RegionRun(world, cluster, lambda block: None)
    for _ in range(200):
        measured = run.step()
    assert [row for row in range(20) if cluster.node.status(row)["why"] == "disobeyed"] == [7]
    assert measured["cmd_kvar"][7] == measured["cmd_kw"][7] == 0
    assert (np.delete(measured["q_kvar"], 7) < 0).all()


@pytest.mark.parametrize("hardware", [USUAL, USUAL | {"poll_s": 10.0}], ids=["1 s polls", "10 s polls"])
def test_a_polled_battery_never_passes_its_floor(hardware):
    world = zone(20, battery_share=0.5, **hardware)
    fleet = replace(world.devices, soc=world.devices.soc_min + np.linspace(0, 0.006, 20) * (world.devices.kwh > 0))
    run = play(needing(1.9, replace(world, devices=fleet)), 90)
    left, room = (run.soc - fleet.soc_min)[:, run.batteries], (fleet.soc - fleet.soc_min)[run.batteries]
    assert "safety" not in run.broken and left.min() >= -1e-6
    assert left[-1].sum() < room.sum() / 2


def with_gain(world, row, kvar_gain):
    gains = np.where(np.arange(len(world.devices)) == row, kvar_gain, 1.0)
    return replace(world, devices=replace(world.devices, kvar_gain=gains))


def test_a_battery_that_gives_no_vars_still_gives_its_share_of_power():
    world = needing(0.6, zone(20))
    row = np.flatnonzero(world.devices.kwh > 0)[0]
    run = play(with_gain(world, row, 0), 50)
    assert run.why[-1, row] == Why.DISOBEYED and run.p_kw[-1, row] > 0
    assert_kept(run.summary)


@pytest.mark.parametrize(
    ("kvar_gain", "need", "hardware"), [(0.9, 0.6, {}), (0.6, -0.2, {}), (1.2, -0.5, {}), (0.9, 0.5, USUAL)]
)
def test_an_inverter_with_an_error_of_gain_does_its_share(kvar_gain, need, hardware):
    assert_kept(play(with_gain(needing(need, zone(20, **hardware)), 7, kvar_gain), 40).summary)


def test_a_weak_inverter_is_made_up_for_while_the_ratio_rises_and_never_past_its_rating():
    world = with_gain(needing(1.0, zone(20)), 7, 0.9)
    run = play(replace(world, load=0.4), 130, [{"at_s": 1, "kind": "load", "to": 1.0, "over_s": 120}])
    assert run.common[10] < 0.5 and run.common[-1] >= 1
    assert run.q_kvar[-1, 7] == pytest.approx(0.9 * KVAR_SHARE * world.devices.kva[7], rel=1e-3)
    assert_kept(run.summary)
