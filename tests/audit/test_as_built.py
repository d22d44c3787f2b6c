"""Inverters with curves of their own, meters with a fixed error, and roofs that give up only so much of their sun."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.audits.runs import audit, broken, doctored, feeder, findings_of, judge, play, state, steps

import fairvolt
from fairvolt.scenario.events import with_events


def sunny(source_pu, duration_s=45, wires=(), **inverters):
    line = feeder(duration_s=duration_s, load_kw=0.0, **dict(wires))
    return replace(line, solar=1.0, source_pu=source_pu, inverters=replace(line.inverters, **inverters))


def simulated(scenario, control="corridor"):
    return fairvolt.simulate(scenario, control=control, jobs=1).summary


@pytest.fixture(scope="module")
def noon():
    world = fairvolt.load("noon:60")
    world = replace(world, duration_s=70, events=(), solar=1.0)
    return replace(world, inverters=replace(world.inverters, own_curve="ieee1547"))


def test_what_own_curves_do_is_no_control():
    summary = simulated(sunny(1.08, own_curve="ieee1547"), "none")
    assert summary["kvarh"] > 0.1 and summary["curtailed_kwh"] > 0.05 * summary["sun_kwh"]
    assert state(summary, "safety") == state(summary, "harm") == "not exercised"
    assert summary["no_control"]["out_of_band_bus_s"] == summary["out_of_band_bus_s"] and not summary["late_ticks"]


def test_neutral_commands_do_harm_where_own_curves_would_hold_the_band():
    assert not broken(audit(sunny(1.047, wires={"x_ohm": 1.5})), "harm")
    summary = audit(sunny(1.047, wires={"x_ohm": 1.5}, own_curve="ieee1547"))
    assert broken(summary, "harm") == {"pushed out of band", "more time out of band"}


@pytest.mark.parametrize("change", ["opt-out", "retire", "crash", "pause"])
def test_an_inverter_may_go_back_to_its_own_curves(noon, change):
    roof, zone = noon.devices.name[-1], noon.zones[noon.devices.zone[-1]]
    event = {
        "pause": {"kind": "order", "order": "pause", "zone": zone},
        "opt-out": {"kind": "order", "order": "opt_out", "zone": zone, "member": roof},
        "retire": {"kind": "retire", "devices": [roof]},
        "crash": {"kind": "crash", "devices": [roof], "down_s": 20},
    }[change]
    no_standby = replace(noon, inverters=replace(noon.inverters, takes_curve=False))
    run = fairvolt.simulate(with_events(no_standby, [event | {"at_s": 20}]), jobs=1)
    rows = run.devices().query("device == @roof and t_s == 38")
    assert rows.q_kvar.item() < -0.01 and rows.p_kw.item() > 0
    assert run.summary["derated_kwh"] == 0
    assert_kept(run.summary)


def test_a_pause_may_not_hold_it_at_neutral():
    pause = [{"at_s": 2, "kind": "order", "order": "pause", "zone": sunny(1.0).zones[0], "held_by": ["d0"]}]
    assert not broken(audit(with_events(sunny(1.0), pause)), "durability")
    assert broken(audit(with_events(sunny(1.0, own_curve="ieee1547"), pause)), "durability") == {"order not obeyed"}


def spilling(share):
    """Batteries at their limit, and roofs that give up this share."""
    return steps((0, [-2, -1 - share, -2, -1 - share]))


@pytest.mark.parametrize(
    ("share", "rules"),
    [(0.1, {"unfair", "not at limit"}), (0.2, set()), (0.21, {"curtailed past its limit"})],
)
def test_a_roof_at_its_most_spill_is_at_its_limit(share, rules):
    summary = audit(sunny(1.16, most_spill=0.2), ratio=spilling(share))
    assert set().union(*(broken(summary, name) for name in summary["promises"])) == rules
    assert summary["least"]["curtailed_kwh"] <= 0.201 * summary["sun_kwh"]


def test_a_shortage_counts_only_the_sun_that_roofs_may_give_up():
    weak = {"r_ohm": 2.0, "x_ohm": 0.1, "battery": {"kw": 0.1}}
    scenario = sunny(1.02, 15, weak, most_spill=0.2)
    assert broken(audit(sunny(1.02, 15, weak), ratio=spilling(0.2)), "voltage") == {"late"}
    assert list(audit(scenario, ratio=spilling(0.2))["verdict_group_ticks"]) == ["short of capacity"]


@pytest.mark.parametrize(("error_pu", "rules"), [(0.002, {"needless curtailment"}), (0.01, set())])
def test_a_spill_is_needless_only_if_every_bus_would_be_a_meters_error_inside(error_pu, rules):
    spill = steps((0, [0, -1.3, 0, -1.3]))
    without_pu = play(sunny(1.0), ratio=steps((0, [0, -1, 0, -1]))).v_pu[-1].max()
    assert broken(audit(sunny(2.045 - without_pu, meter_error_pu=error_pu), ratio=spill), "harm") == rules


@pytest.mark.parametrize(("row", "rules"), [(0, {"needless curtailment"}), (3, set())])
def test_a_meters_error_counts_only_for_the_buses_that_it_reads(row, rules):
    """Without the spill the far end is 0.005 pu inside the band, and the first device's bus over 0.01 pu."""
    wires = {"r_ohm": 1.0, "x_ohm": 0.1}
    without_pu = play(sunny(1.0, wires=wires), ratio=steps((0, [0, -1, 0, -1]))).v_pu[-1].max()
    line = sunny(2.045 - without_pu, wires=wires)
    line = replace(line, devices=replace(line.devices, meter_error_pu=0.01 * (np.arange(4) == row)))
    assert broken(audit(line, ratio=steps((0, [0, -1.3, 0, -1.3]))), "harm") == rules


def test_a_meters_error_is_no_fault_and_excuses_nobody():
    fault = [{"at_s": 1, "kind": "sensor", "devices": ["d0"], "fault": "bias", "pu": 1e-5}]
    block = play(
        scenario := with_events(sunny(1.0, meter_error_pu=0.01), fault), ratio=steps((0, [0.1, 0.3, 0.3, 0.3]))
    )
    assert np.abs(block.read_pu - block.v_pu)[:, 0].mean() > 0.002
    assert broken(judge(scenario, block), "fairness") == {"unfair"}
    assert not broken(judge(scenario, doctored(block, "read_pu", 1, 45, 0, 0.9)), "fairness")


def test_a_standby_curve_goes_by_its_meter(noon):
    world = replace(noon, inverters=replace(noon.inverters, own_curve="none", meter_error_pu=0.01, poll_s=1.0))
    summary = simulated(with_events(world, [{"at_s": 20, "kind": "crash", "down_s": 40}]))
    assert state(summary, "safety") == state(summary, "fallback") == "kept"


def test_a_standby_curve_goes_on_from_where_the_inverters_own_has_got(noon):
    """Behind a lag the set-point is far ahead of the output when the controller sets its curve."""
    world = replace(noon, duration_s=3, inverters=replace(noon.inverters, lag_s=2.2, poll_s=1.0, dead_s=0.5))
    assert "off its curve" not in broken(simulated(world), "safety")


@pytest.mark.parametrize(
    "event",
    [
        {"at_s": 2, "kind": "crash", "down_s": 2, "disk": "lost"},
        {"at_s": 45, "kind": "retire"},
        {"at_s": 45, "kind": "capacity", "scale": 0.2},
    ],
    ids=["a lost disk", "a retirement", "a cut"],
)
def test_a_paused_controller_may_leave_its_inverter_to_its_own_curves_beside(noon, event):
    pause = {"at_s": 20, "kind": "order", "order": "pause", "zone": noon.zones[noon.devices.zone[-1]]}
    summary = simulated(with_events(noon, [event | {"devices": [noon.devices.name[-1]]}, pause]))
    assert state(summary, "durability") == state(summary, "safety") == "kept"


def test_a_resume_lifts_no_bus_out_of_the_band_that_own_curves_held():
    street = sunny(1.047, 50, {"x_ohm": 1.5}, own_curve="ieee1547")
    pause = {"at_s": 10, "kind": "order", "order": "pause", "zone": street.zones[0], "id": "p"}
    resume = {"at_s": 35, "kind": "order", "order": "resume", "zone": street.zones[0], "ends": ["p"]}
    paused, resumed = (simulated(with_events(street, orders)) for orders in ([pause], [pause, resume]))
    assert_kept(paused)
    assert paused["out_of_band_bus_s"] == resumed["no_control"]["out_of_band_bus_s"] == 0
    assert resumed["out_of_band_bus_s"] == 0
    assert_kept(resumed)


@pytest.mark.parametrize("trip_pu", [0, 1.07])
def test_no_account_blames_control_for_what_own_curves_do(trip_pu):
    world = sunny(1.11, 20, own_curve="ieee1547", trip_pu=trip_pu, trip_s=10)
    world = replace(world, buses=replace(world.buses, load_kw=np.r_[0, np.full(5, 7.0)]))
    run = fairvolt.simulate(world, control="none", jobs=1)
    accounts = run.accounts()
    assert not accounts[["bought_kwh", "curtailed_kwh", "trips_by_control"]].abs().gt(1e-6).any(axis=None)
    assert accounts.own_curve_kwh.sum() == pytest.approx(run.summary["curtailed_kwh"], abs=1e-5)
    assert run.summary["curtailed_kwh"] > 0.01 and accounts.trips.any() == bool(trip_pu)


def test_an_account_has_what_control_adds_to_an_own_curve_or_spares_it():
    world = sunny(1.115, 20, own_curve="ieee1547")
    world = replace(world, buses=replace(world.buses, load_kw=np.r_[0, np.full(5, 10.0)]))
    alone = fairvolt.simulate(world, control="none", jobs=1).accounts().own_curve_kwh.to_numpy()
    accounts = findings_of(world, play(world, ratio=steps((0, [0, -2, 0, 0])))).accounts
    assert alone[[1, 3]].min() > 0.001 and accounts["own_curve_kwh"][1] == pytest.approx(alone[1], rel=0.02)
    assert accounts["bought_kwh"][1] == pytest.approx(accounts["curtailed_kwh"][1], rel=0.01)
    lost_kwh = accounts["own_curve_kwh"][3] + accounts["curtailed_kwh"][3]
    assert lost_kwh < alone[3] / 10 and accounts["bought_kwh"][3] == pytest.approx(lost_kwh - alone[3], rel=0.001)


@pytest.mark.parametrize(("own_curve", "rules"), [("none", set()), ("ieee1547", {"unfair"})])
def test_a_move_that_own_curves_would_damp_is_no_shock(own_curve, rules):
    """The sun lifts the far end by 0.014 pu in 10 s, or by about half of that beside the curves."""
    world = replace(sunny(1.03, 40, {"x_ohm": 2.0}, own_curve=own_curve), solar=0.0)
    world = with_events(world, [{"at_s": 15, "kind": "solar", "to": 1, "over_s": 10}])
    assert broken(audit(world, ratio=steps((0, [-0.1, -0.2, -0.2, -0.2]))), "fairness") == rules


@pytest.mark.parametrize(("without_pu", "is_needless"), [(1.049, True), (1.051, False)])
def test_a_spill_is_needless_if_other_inverters_own_curves_would_hold_the_band(without_pu, is_needless):
    def run(source_pu, roofs):
        world = sunny(source_pu, 40, {"r_ohm": 1.0}, own_curve="ieee1547")
        world = replace(world, links=np.array([(1, 3)], world.links.dtype))
        return world, play(world, ratio=steps((0, [0, roofs, 0, roofs])), down=steps((0, [1, 0, 1, 0])))

    source_pu = 1.02
    for _ in range(4):
        source_pu += without_pu - run(source_pu, -1)[1].v_pu[-1].max()
    assert ("needless curtailment" in broken(judge(*run(source_pu, -1.5)), "harm")) == is_needless
