"""Switches that never report, or report wrongly."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, still_broken
from rigs.grids.switched_grids import chain, closes, opens
from rigs.grids.tiny_grids import fitted

from fairvolt.grid.live_wires import live_wires
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.simulation.simulate import simulate

NEVER = {"reported_after_s": 1e5}
WORLD = replace(chain(2, roofs=80), solar=0.0, load=1.0, source_pu=1.03, duration_s=25)
HEAVY = {"at_s": 0, "kind": "load", "to": 4.0, "feeders": ["F02"]}
MOVED = live_wires(WORLD, WORLD.line_switches.normally_closed ^ np.isin(WORLD.line_switches.name, ["S1", "tie1"]))


def node_after(events, duration_s=WORLD.duration_s):
    scenario = with_events(replace(WORLD, duration_s=duration_s), events)
    cluster = VirtualCluster(scenario, "corridor", np.zeros(len(scenario.devices), int), 1)
    RegionRun(scenario, cluster, lambda block: None).run()
    assert cluster.node.counts()["malformed_mail"] == 0
    return cluster.node


def zones_after(*events):
    return node_after([HEAVY, *events]).fleet.settings["zone"].tolist()


def beliefs_after(*events, duration_s=WORLD.duration_s):
    """On two feeders that read alike."""
    return set(map(node_after(events, duration_s).core.following.moved, WORLD.devices.id.tolist()))


def witnesses_of_s1():
    wires = VirtualCluster(WORLD, "none", np.zeros(len(WORLD.devices), int), 1).node.fleet.maps[0]
    return wires.checks["witnesses"][wires.checks["switch"] == wires.switches.index("S1")][0]


@pytest.mark.parametrize(("switch", "tie"), [(NEVER, NEVER), (NEVER, {}), ({}, NEVER)])
def test_voltages_give_away_a_transfer_that_is_not_reported(switch, tie):
    assert zones_after(opens(3, "S1", **switch), closes(3, "tie1", **tie)) == MOVED.scenario.devices.zone.tolist()


def test_voltages_overrule_a_wrong_report():
    assert zones_after(opens(3, "S1", stuck=True), closes(3, "tie1", stuck=True)) == WORLD.devices.zone.tolist()


def test_a_later_report_outranks_what_was_concluded():
    away, back = (opens(1, "S1", **NEVER), closes(1, "tie1", **NEVER)), (closes(21, "S1"), opens(21, "tie1"))
    assert zones_after(*away, *back) == WORLD.devices.zone.tolist()


@pytest.mark.parametrize(("fault", "pu", "side"), [("bias", 0.03, 0), ("bias", -0.03, 1), ("stuck", 0.98, 1)])
def test_two_bad_sensors_on_one_side_open_no_switch(fault, pu, side):
    names = WORLD.devices.name[witnesses_of_s1()[side, :2]].tolist()
    lies = {"at_s": 1, "kind": "sensor", "fault": fault, "pu": pu, "devices": names}
    assert beliefs_after(lies, duration_s=15) == {frozenset()}


def test_a_back_feed_whose_tie_reports_late_does_not_overrule_the_switch_that_opened():
    events = opens(1, "S1"), closes(30, "tie1", reported_after_s=60)
    assert beliefs_after(*events, duration_s=100) == {frozenset({"S1", "tie1"})}


def test_a_tie_that_truly_reported_opening_is_believed_while_the_other_switch_is_late():
    events = opens(1, "S1"), closes(1, "tie1"), opens(8, "tie1"), closes(8, "S1", reported_after_s=15)
    assert beliefs_after(*events, duration_s=30) == {frozenset()}


def test_a_lying_witness_on_each_side_moves_nobody():
    witnesses = witnesses_of_s1()[:, 0]
    lies = [
        {"at_s": 3, "kind": "sensor", "fault": "bias", "pu": pu, "devices": [name]}
        for name, pu in zip(WORLD.devices.name[witnesses], (0.08, -0.08), strict=True)
    ]
    assert zones_after(*lies) == WORLD.devices.zone.tolist()


def test_a_box_that_was_dark_through_a_transfer_does_not_move_its_old_zone(tmp_path):
    wishes = Wishes(("back-feed",), ("mid-zone", "cut", "one-way-cut", "flapping-cut", "silent-zone", "crash", "pause"))
    assert_kept(simulate(draw_case(11, "brief", wishes=wishes).scenario, tmp_path, jobs=1, record="light"))


def test_a_silent_transfer_at_noon_breaks_no_promise(shared, tmp_path):
    scenario = load_scenario(shared / "scenarios" / "switching" / "transfer-bright")
    events = tuple(replace(e, fields=e.fields | NEVER) if "switch" in e.fields else e for e in scenario.events)
    summary = simulate(replace(scenario, events=events, duration_s=100), tmp_path, jobs=1, record="light")
    assert_kept(summary)


@still_broken("on so sparse a feeder no homes lie near the silent switch, so the new zone never hears of the tail")
def test_a_silent_transfer_on_a_sparse_feeder_costs_only_fairness(tmp_path):
    scenario = draw_case(18, "brief", wishes=Wishes(("silent-switch",))).scenario
    assert_kept(simulate(replace(scenario, duration_s=50), tmp_path, jobs=1, record="light"), "voltage: late")


@still_broken("too few homes lie near the silent switch, so the new zone lets go while the tail is low")
def test_a_silent_transfer_in_an_overload_costs_only_fairness(tmp_path):
    left_out = "big-zone mid-zone cut one-way-cut flapping-cut silent-zone crash pause opposed-branches"
    scenario = draw_case(8010, "brief", wishes=Wishes(("silent-switch",), (*left_out.split(),))).scenario
    scenario = fitted(replace(scenario, duration_s=40), lag_s=2.2, poll_s=1.0, dead_s=0.5, step_pu=0.00042)
    assert_kept(simulate(scenario, tmp_path, jobs=1, record="light"), "voltage: not at limit")


@still_broken("the tie's report is taken for a whole transfer, and the witnesses do not undo that")
def test_a_tie_that_wrongly_reports_closing_breaks_no_promise(shared, tmp_path):
    world = replace(load_scenario(shared / "scenarios/switching/there-and-back"), duration_s=60)
    summary = simulate(with_events(world, [closes(30, "tie", stuck=True)]), tmp_path, jobs=1, record="light")
    assert_kept(summary, "fairness: unfair", "fairness: too often silent")
