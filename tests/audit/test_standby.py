"""Inverters on their standby curves: an honest record is kept, and each doctored one is caught."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.audits.runs import EVERY_DEVICE, broken, doctored, feeder, judge, load, state
from rigs.grids.tiny_grids import event, fitted, standby_curve

from fairvolt.audit.stream.stretch import cut
from fairvolt.commissioning.commission import commission
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

ALL_DIE = event(2, "crash", devices=EVERY_DEVICE, down_s=1000, disk="kept")
WORLD = feeder(ALL_DIE, load(10, 2.4), load(40, -1))
FAR = 2


def record(world, fleet=None):
    blocks = []
    RegionRun(world, VirtualCluster(world, "corridor", np.zeros(4, int), 1, fleet), blocks.append, world.ticks).run()
    return blocks[0]


@pytest.fixture(scope="module")
def honest():
    return record(WORLD)


def test_curves_alone_keep_the_promises_and_their_effort_counts(honest):
    summary = judge(WORLD, honest)
    assert_kept(summary)
    assert {state(summary, name) for name in ("safety", "fallback", "harm")} == {"kept"}
    assert summary["kvarh"] == pytest.approx(abs(honest.q_kvar).sum() / 36000, rel=0.01) and summary["kvarh"] > 0.05


@pytest.mark.parametrize("kvar", [0, 4.4])
def test_a_set_point_that_leaves_the_curve_is_unsafe(honest, kvar):
    assert "off its curve" in broken(judge(WORLD, doctored(honest, "cmd_kvar", 20, 39, FAR, kvar)), "safety")


@pytest.mark.parametrize("column", ["cmd_kvar", "q_kvar"])
def test_to_go_on_injecting_at_a_high_bus_pushes_it_away(honest, column):
    block = doctored(honest, column, 39, 60, FAR, getattr(honest, column)[390, FAR])
    assert "pushes away" in broken(judge(WORLD, block), "fallback")


def test_a_curve_excuses_no_power_and_no_jump(honest):
    assert "expiry" in broken(judge(WORLD, doctored(honest, "cmd_kw", 2, 60, FAR, 0.3)), "safety")
    assert "ramp" in broken(judge(WORLD, doctored(honest, "cmd_kvar", 10.1, 11, FAR, 2)), "safety")


def test_vars_without_a_curve_are_an_expired_command(honest):
    assert broken(judge(WORLD, replace(honest, curve=None)), "safety") == {"expiry"}


def test_a_curve_in_an_inverter_that_takes_none(honest):
    assert broken(judge(fitted(WORLD, {"takes_curve": [1, 1, 0, 1.0]}), honest), "safety") == {"wrong curve"}


@pytest.mark.parametrize(("from_s", "response_s"), [(20, 80), (0.2, 500)], ids=["by nobody", "too slow"])
def test_a_slower_curve_cannot_be_slipped_in(honest, from_s, response_s):
    block = doctored(honest, "curve", from_s, 60, FAR, standby_curve(response_s))
    assert broken(judge(WORLD, block), "safety") == {"wrong curve"}


def test_a_hole_in_the_record_breaks_nothing(honest):
    assert not broken(judge(WORLD, cut(honest, 0, 300), cut(honest, 403, 600)), "safety")


def test_curves_that_are_too_quick_for_their_wires_hunt():
    world = fitted(feeder(ALL_DIE, load(10, 2.0), ramp_kw_s=50, x_ohm=1.5), dead_s=1.0)
    (fleet := commission(world)).settings["curve_response_s"] = 1
    assert "oscillates" in broken(judge(world, record(world, fleet)), "fallback")
    assert_kept(judge(world, record(world)))


def test_harm_by_a_curve_is_harm():
    misled = event(5, "sensor", devices=EVERY_DEVICE, fault="stuck", pu=1.05)
    world = feeder(ALL_DIE, misled, duration_s=20, x_ohm=1.5)
    summary = judge(world, record(world))
    assert broken(summary, "harm") == {"pushed out of band", "more time out of band"} and not broken(
        summary, "fallback"
    )
