"""All that moves an inverter's output shares one ramp: commands, export limits and its own curves."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.drills.ramp_trials import REAL_METERS, drawn_street, judged, order, roof, street
from rigs.grids.switched_grids import outage
from rigs.grids.tiny_grids import Driver
from rigs.runs.ordered_zones import Ordered

from fairvolt.grid.power_limits import PowerLimits
from fairvolt.scenario.regions import take

ROOFS = [roof()] * 8


def sun(at_s, to, over_s=0):
    return {"at_s": at_s, "kind": "solar", "to": to, "over_s": over_s}


def crash(at_s, down_s):
    return {"at_s": at_s, "kind": "crash", "down_s": down_s}


def rerated(at_s, scale):
    return {"at_s": at_s, "kind": "capacity", "scale": scale}


@pytest.mark.parametrize("seed", [*range(8), 100345, 100521])
def test_a_drawn_street_keeps_it(seed):
    assert judged(drawn_street(seed), late_share=0.1 * (seed % 2))[0] == []


@pytest.mark.parametrize("hardware", [{"lag_s": 0.0}, REAL_METERS], ids=["quick", "real"])
@pytest.mark.parametrize(
    "events",
    [
        [order(2, "limit", share=0.7), crash(30, 15)],
        [{"at_s": 10, "kind": "source", "to": 1.08}, order(15, "limit", share=0.1)],
        [rerated(1, 2), order(10, "limit", share=0.1, for_s=15)],
        [order(2, "limit", share=0), rerated(5, 3)],
        [sun(0, 1.1), order(5, "limit", share=0.8, for_s=10), order(30, "limit", share=0.9, for_s=5), sun(34, 1.3, 8)],
    ],
    ids=["both lapse", "both deepen", "raised", "raised on the way", "a sun of over 1"],
)
def test_a_limit_takes_what_the_curtailment_leaves_of_each_step(events, hardware):
    source_pu = 1.0 if events[0]["kind"] in ("capacity", "solar") else 1.04
    found, seen = judged(street(ROOFS, events, source_pu, r_ohm=0.2, duration_s=50, **hardware))
    assert found == [] and seen["under a limit"]


def test_a_limit_that_ends_in_a_sun_of_over_1_leaves_nothing_behind():
    run = Ordered(street(ROOFS, [sun(0, 1.1), order(2, "limit", share=0.8, for_s=10)], 1.0, 0.01, 30, lag_s=1.0), 3)
    assert run.column("p_kw", 11, 12) == pytest.approx(5.6, abs=0.01)
    assert not run.column("limit_depth", 25, 30).any() and run.breaches == []


def test_a_derated_roof_reaches_a_limit_at_its_whole_ramp():
    run = Ordered(street([roof(ramp_kw_s=0.14)] * 8, [rerated(1, 0.2), order(8, "limit", share=0)], 1.0, 0.01, 45), 3)
    assert np.diff(run.column("p_kw", 12, 17), axis=0) == pytest.approx(-0.014, abs=1e-5)
    assert run.breaches == []


def test_a_limit_goes_on_along_its_ramp_while_a_device_is_installed():
    wide = street(ROOFS, source_pu=1.0, r_ohm=0.01)
    driver = Driver(replace(wide, devices=take(wide.devices, np.arange(7)), links=wide.links[:6]))
    driver.hold(10, limit_depth=0.5)
    driver.grid.grow(wide)
    assert driver.hold(10, limit_depth=0.5)["p_kw"] == pytest.approx([5.6] * 7 + [7], abs=1e-4)


@pytest.mark.parametrize("resumes_s", [33, 35])
def test_a_box_that_boots_in_a_pause_begins_from_the_output_when_that_ends(resumes_s):
    events = [order(5, "pause", for_s=resumes_s - 5), *outage(12, 17, "S")]
    inverters = REAL_METERS | {"own_curve": "ieee1547", "boot_s": 3, "reenter_s": 15, "reenter_ramp_s": 0}
    found, seen = judged(street([roof(ramp_kw_s=2)] * 8, events, 1.04, 0.05, 45, **inverters))
    assert found == [] and seen["first commands"] == 12


@pytest.mark.parametrize("orders", [[], [order(15, "limit", share=0.9)]], ids=["no order", "an order"])
def test_a_box_takes_over_at_once_from_a_curve_that_curtails_more_than_it_may(orders):
    inverters = REAL_METERS | {"own_curve": "ieee1547", "most_spill": 0.1}
    world = street([roof(ramp_kw_s=3)] * 8, [crash(0, 6), sun(0, 0.3, 120), *orders], 1.04, 0.3, 20, **inverters)
    assert judged(world)[0] == []
    assert Ordered(world, 3).column("epoch", 9, 10).all()


def test_the_audit_finds_a_limit_that_moves_beside_a_full_step(monkeypatch):
    ramp = PowerLimits._ramp
    monkeypatch.setattr(PowerLimits, "_ramp", lambda limits, aim, raised_kw: ramp(limits, aim, 0 * raised_kw))
    world = street(ROOFS, [order(2, "limit", share=0.7), crash(30, 15)], r_ohm=0.3, duration_s=40)
    assert "output past ramp" in {rule for rule, *_ in Ordered(world, 3).breaches}


@pytest.mark.parametrize(("column", "rule"), [("ramp_kw_s", "ramp"), ("kva", "rating")])
def test_the_audit_holds_own_curves_to_the_ramp_and_the_rating(column, rule):
    world = street(ROOFS, [{"at_s": 5, "kind": "source", "to": 1.09}], 1.0, 0.01, 20, own_curve="ieee1547")
    claimed = replace(world, devices=replace(world.devices, **{column: getattr(world.devices, column) / 2}))
    assert rule in {rule for rule, *_ in Ordered(world, 3, claimed, control="none").breaches}
