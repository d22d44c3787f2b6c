"""`most_spill` bounds what control adds, and not what an inverter's own volt-watt curve would curtail."""

from dataclasses import replace

import pytest
from known_faults import assert_mended, still_broken
from rigs.drills.ramp_trials import REAL_METERS, order, roof, street
from rigs.runs.ordered_zones import Ordered
from rigs.runs.zone_runs import play

from fairvolt.control.command.volt_watt import VoltWatt
from fairvolt.control.settings import VOLT_WATT_POINTS
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.scenario.own_curves import BUILT_IN, IEEE_1547, MAX_POINTS

EARLY = replace(IEEE_1547, name="early", volt_watt=((1.05, 1), (1.06, 0.7), (1.09, 0.2)), watt_response_s=20)


def weak_street(*events, **inverters):
    inverters = {"own_curve": "ieee1547", "most_spill": 0.1, "trip_pu": 1.1, "lag_s": 0.2} | inverters
    world = street([roof(ramp_kw_s=2.8)] * 8, events, 1.035, 0.45, 90, **inverters)
    return replace(world, curves=(*BUILT_IN, EARLY))


@pytest.mark.parametrize("hardware", [{}, REAL_METERS], ids=["quick", "real"])
@pytest.mark.parametrize("curve", ["ieee1547", "early"])
@pytest.mark.parametrize("events", [[], [order(20, "limit", share=0.9), order(40, "pause", for_s=10)]])
def test_control_leaves_no_higher_voltage_than_the_curves_alone(hardware, curve, events):
    world = weak_street(*events, own_curve=curve, **hardware)
    run, alone = Ordered(world, 3), Ordered(world, 3, control="none")
    assert run.summary["v_max_pu"] < alone.summary["v_max_pu"] + 0.01 and run.summary["trips"] == 0
    assert run.column("v_pu", 80, 90).max() < alone.column("v_pu", 80, 90).max()
    assert run.column("cmd_kw", 80, 90)[:, 0].min() > -0.71  # its own curve asks for nothing there
    assert run.breaches == []


@pytest.mark.parametrize(("times", "rule"), [(0, "curtailed less than by itself"), (3, "curtailed past its limit")])
def test_the_audit_finds_a_controller_that_strays_from_the_curve(monkeypatch, times, rule):
    floor_kw = VoltWatt.floor_kw
    monkeypatch.setattr(VoltWatt, "floor_kw", lambda *given: times * floor_kw(*given))
    assert rule in {rule for rule, *_ in Ordered(weak_street(trip_pu=0), 3).breaches}


@pytest.mark.parametrize("seed", [7710019, 7710072])
def test_what_the_curve_would_curtail_is_neither_unfair_nor_futile(seed):
    pytest.importorskip("opendssdirect")
    wishes = Wishes(("own-curves", "capped-spill"), ("hours", "large-feeder"))
    assert not play(draw_case(seed, "as-built", wishes=wishes).scenario).broken


def test_a_controller_has_room_for_any_curve():
    assert VOLT_WATT_POINTS == MAX_POINTS


@still_broken("a simulated inverter on its standby curve has no volt-watt")
def test_nor_do_controllers_that_have_died():
    world = weak_street({"at_s": 20, "kind": "crash", "down_s": 100}, trip_pu=0)
    run, alone = Ordered(world, 3), Ordered(world, 3, control="none")
    above_pu = run.summary["v_max_pu"] - alone.summary["v_max_pu"]
    assert_mended(above_pu < 0.01, round(above_pu, 3))
