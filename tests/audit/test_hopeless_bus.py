"""A hopeless bus excuses no other."""

import numpy as np
import pytest
from rigs.audits.runs import audit, broken, first_breach, state, steps
from rigs.grids.tiny_grids import tiny


def pump_and_homes(trunk_ohm=0.05, export_kw=55, homes=2):
    """A pump far below the band, with no device, and homes above it. The homes' battery barely moves the pump."""
    parent = [-1, 0, 1, *range(2, 2 + homes)]
    parent[3] = 1
    ohm = np.array([0, trunk_ohm, 1, 1, *[0.01] * (homes - 1)])
    load_kw = [0, 0, 80, *[0] * (homes - 1), -export_kw]
    return tiny(parent, [{"bus": len(parent) - 1}], duration_s=20, r_ohm=ohm, x_ohm=2 * ohm, load_kw=load_kw)


def test_homes_that_could_come_back_must():
    summary = audit(pump_and_homes())
    assert broken(summary, "voltage") == {"conflict"}
    assert sorted(first_breach(summary, "voltage")["buses"]) == ["b3", "b4"]
    assert summary["recovery_with_capacity_s"] == 20


@pytest.mark.parametrize("ratio", [-0.5, -2])
def test_with_the_homes_back_the_pump_is_excused_however_much_room_they_have(ratio):
    summary = audit(pump_and_homes(), ratio=steps((0, ratio)))
    assert state(summary, "voltage") == "excused"
    assert [(verdict["verdict"], [*verdict["buses"]]) for verdict in summary["verdicts"]] == [("conflict", ["b2"])]


def see_saw(out_pu):
    """One battery on the trunk, and two buses that are equally far out on either side."""
    load_kw = 1000 * (0.05 + out_pu)
    return tiny([-1, 0, 1, 1], [{"bus": 1}], duration_s=20, load_kw=[0, 0, load_kw, -load_kw])


@pytest.mark.parametrize(("out_pu", "verdict"), [(0.004, "broken"), (0.006, "excused")])
def test_a_return_may_cost_another_bus_five_thousandths(out_pu, verdict):
    assert state(audit(see_saw(out_pu)), "voltage") == verdict


@pytest.mark.parametrize(("out_pu", "verdict"), [(0.004, "excused"), (0.008, "broken"), (0.0115, "broken")])
def test_the_worst_may_be_five_thousandths_from_the_best_even_to_keep_another_in(out_pu, verdict):
    ratio = (out_pu + 0.0002) / 0.0108  # a ratio of 1 moves both by 0.0108 pu
    assert state(audit(see_saw(out_pu), ratio=steps((0, min(ratio, 1.2)))), "voltage") == verdict
    assert state(audit(see_saw(0.02), ratio=steps((0, 0.6))), "voltage") == "broken"


def test_homes_that_cannot_come_back_either_are_excused():
    assert state(audit(pump_and_homes(export_kw=76)), "voltage") == "excused"
