"""The audit follows the live wires, whatever the controllers believe."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import audit, broken, findings_of, first_breach, judge, play, state, steps
from rigs.grids.switched_grids import closes, opens, outage, transfer, two_feeders

BY_THE_TABLES = np.array([0.3, 0.3, 0.3, 0.3, 0.1, 0.1])
BY_THE_WIRES = np.array([0.3, 0.3, 0.1, 0.1, 0.1, 0.1])
NIGHT = {"at_s": 0, "kind": "solar", "to": 0}


def test_moved_devices_must_be_fair_with_their_new_feeder():
    scenario = two_feeders(*transfer(10.3))
    breach = first_breach(audit(scenario, ratio=steps((0, BY_THE_TABLES))), "fairness")
    assert (breach["rule"], breach["t_s"], breach["zone"]) == ("unfair", 40.3, "z1")
    summary = audit(scenario, ratio=steps((0, BY_THE_TABLES), (30, BY_THE_WIRES)))
    assert state(summary, "fairness") == "kept" and summary["record"]["sound"]


def test_fairness_is_due_from_the_report_and_timed_from_the_switching():
    late, never = (
        audit(two_feeders(*transfer(10, reported_after_s=after_s)), ratio=steps((0, BY_THE_TABLES)))
        for after_s in (12, np.inf)
    )
    assert first_breach(late, "fairness")["t_s"] == 52
    assert not broken(never, "fairness") and never["time_to_fair_s"] == 50


def test_a_later_report_ends_the_wait_for_one_that_never_came():
    scenario = two_feeders(*transfer(5, reported_after_s=np.inf), opens(10, "tie"), closes(10, "S1"))
    assert first_breach(audit(scenario, ratio=steps((0, BY_THE_WIRES))), "fairness")["t_s"] == 40


@pytest.mark.parametrize("event", [opens(20, "S1"), opens(20, "tie")])
def test_a_switching_elsewhere_or_one_that_moves_nothing_excuses_nobody(event):
    summary = audit(two_feeders(event), ratio=steps((0, np.array([0, 0, 0, 0, 0.1, 0.3]))))
    assert first_breach(summary, "fairness")["t_s"] < 31


def test_voltage_is_due_on_the_new_wires_though_no_switch_reports():
    scenario = two_feeders(NIGHT, *transfer(0, reported_after_s=np.inf), load=4, duration_s=20)
    breach = first_breach(audit(scenario), "voltage")
    assert (breach["rule"], breach["t_s"], breach["zone"], breach["buses"][0]) == ("late", 10, "z1", "b3")
    assert state(audit(scenario, ratio=steps((0, np.array([0, 0, 1, 1, 1, 1])))), "voltage") == "kept"


def test_a_record_of_other_wires_is_not_sound():
    block = play(two_feeders(duration_s=5))
    assert "voltage disagrees" in judge(two_feeders(*transfer(2), duration_s=5), block)["record"]["counts"]


def test_a_dead_bus_is_not_out_of_band_and_ends_its_spell():
    summary = audit(two_feeders(NIGHT, opens(4, "S1"), load=4, duration_s=30))
    assert (summary["recovery_s"], summary["dead_bus_s"], summary["absent_device_s"]) == (4, 2 * 26, 0)
    assert state(summary, "voltage") == "kept" and summary["v_min_pu"] == pytest.approx(0.94)


def test_a_feeder_that_is_all_dead_has_no_voltage_in_the_series():
    scenario = two_feeders(*outage(1, 2), duration_s=3)
    scenario = replace(scenario, buses=replace(scenario.buses, feeder=np.array([*"AAACCBBB"], object)))
    assert np.argwhere(np.isnan(findings_of(scenario, play(scenario)).series.v_min_pu)).tolist() == [[1, 2]]


@pytest.mark.parametrize(("down", "due_s"), [(0, 24), (np.array([1, 1, 1, 1, 0, 0]), 21)])
def test_tripped_inverters_are_no_capacity_until_they_are_back(down, due_s):
    scenario = two_feeders(NIGHT, *outage(0, 1, "breaker"), load=4, duration_s=45, reenter_s=20, reenter_ramp_s=0)
    waiting = audit(replace(scenario, duration_s=20), down=steps((0, down)))
    assert set(waiting["verdict_group_ticks"]) == {"short of capacity"} and state(waiting, "voltage") == "excused"
    assert waiting["least"]["kvarh"] == waiting["trips"] == 0
    assert due_s <= first_breach(audit(scenario, down=steps((0, down))), "voltage")["t_s"] < due_s + 1


def test_a_cut_does_not_shorten_the_ramp_to_neutral_off_the_grid():
    scenario = two_feeders(opens(20, "S1"), duration_s=40)
    scenario = replace(scenario, devices=replace(scenario.devices, ramp_kw_s=0.03 * scenario.devices.kva))
    block = play(scenario, ratio=steps((0, 1), (20, 0)))
    block.scale[330:] = 0.05
    assert "commanded off the grid" not in broken(judge(scenario, block), "safety")


def test_a_command_off_the_grid_breaks_safety():
    scenario = two_feeders(opens(5, "S1"), duration_s=20)
    assert broken(audit(scenario, ratio=steps((0, 0.3))), "safety") == {"commanded off the grid"}
    assert not broken(audit(scenario, ratio=steps((0, 0.3), (6, 0))), "safety")


def test_a_spill_is_judged_on_the_wires_of_its_own_time():
    """The head spills for the tail's roof, which is then moved away. That need still counts for 30 s."""
    source = {"at_s": 0, "kind": "source", "to": 1.044, "buses": ["b0"]}
    scenario = two_feeders(source, *transfer(20), load=0, duration_s=55)
    scenario = replace(scenario, buses=replace(scenario.buses, x_ohm=np.zeros(8)))
    breach = first_breach(audit(scenario, ratio=steps((0, np.array([0, -1.5, 0, 0, 0, 0])))), "harm")
    assert (breach["rule"], breach["t_s"]) == ("needless curtailment", 49.9)


def test_a_moved_roofs_spill_counts_with_its_new_supply():
    """It spills 8% of its own sun, which is 4% of its new group's."""
    scenario = two_feeders(*transfer(0), duration_s=40)
    assert not broken(audit(scenario, ratio=steps((0, np.array([0, 0, 0, -1.08, 0, 0])))), "harm")
