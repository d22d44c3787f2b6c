"""What a zone with few boxes still gets wrong."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.grids.member_feeders import feeder, ganged
from rigs.grids.tiny_grids import fitted, tiny
from rigs.runs.zone_runs import play

import fairvolt
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.boxes import with_boxes
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators


@pytest.mark.parametrize(
    "error_pu", [0, pytest.param(0.01, marks=still_broken("curtailment does not allow for the meters' error"))]
)
def test_two_pv_systems_curtail_until_their_bus_is_in_band(error_pu):
    systems = [{"kind": "solar", "kva": 12, "kw": 10, "bus": 1}] * 2
    world = replace(tiny([-1, 0], systems, r_ohm=1.2, x_ohm=0.2), source_pu=1.04, seed=3)
    run = play(fitted(world, meter_error_pu=error_pu), 60)
    assert run.common[-1] < -1 and run.v_pu[-1].max() < 1.056
    assert_kept(run.summary, "voltage: late", most=500)


@still_broken("on the way to a lower voltage, fifty boxes push customers out who would be in band")
def test_fifty_boxes_on_epri_j1_do_no_harm_at_noon(shared):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    j1 = import_feeder(shared / "feeders/epri-j1/Master_withPV.dss", FleetOrder(620, 155)).scenario
    world = with_boxes(replace(j1, solar=0.4, load=0.25, events=(), duration_s=105), 50)
    world = fitted(world, step_pu=0.00042, poll_s=1.0, dead_s=0.5, lag_s=2.2)
    summary = fairvolt.simulate(with_events(world, [{"at_s": 10, "kind": "solar", "to": 1}]), jobs=1).summary
    harm = summary["promises"]["harm"]
    assert summary["promises"]["safety"]["kept"] and harm["counts"].keys() <= {"pushed out of band"}
    pushed = harm["counts"].get("pushed out of band", 0)
    assert pushed <= 3000
    assert_mended(harm["kept"], pushed)


def few_boxes_at_noon(boxes, volts):
    world = with_regulators(feeder(((ganged, "reg", 1),), f"edit regcontrol.reg vreg={volts}", 240), "own")
    return with_boxes(replace(world, solar=1.0, load=0.2), boxes)


@still_broken("it ends its vars for a tap that never comes")
def test_a_weak_zone_keeps_the_vars_that_hold_its_customers_in_band():
    run = play(few_boxes_at_noon(20, 122), 110, [], every_ticks=10)
    assert run.summary["tap_operations"] == 0 and run.summary["promises"]["harm"]["kept"]
    more_out = int(run.buses_out[-1] - run.buses_out[50])
    assert_mended(more_out <= 0, more_out)


@still_broken("by the model, the taps would undo that spill")
def test_a_weak_zone_tries_its_spill_before_it_leaves_customers_high():
    assert_kept(play(few_boxes_at_noon(9, 125), 30, [], every_ticks=10).summary, "voltage: not at limit")
