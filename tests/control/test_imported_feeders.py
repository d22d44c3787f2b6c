"""The default rule on imported feeders: customers on one leg, and steppers that a zone can wind up."""

from dataclasses import replace

import pytest
from known_faults import assert_kept, assert_mended, still_broken, still_broken_with
from rigs.grids.member_feeders import feeder, run

from fairvolt.launch.campaign.draw import draw_case
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.members import with_regulators

UNEQUAL_LEGS = """
new circuit.legs basekv=12.47 pu=1.0 bus1=head
new line.trunk bus1=head bus2=pole length=2 units=km r1=4 x1=6 r0=4 x0=6 c1=0 c0=0
new transformer.pole phases=1 windings=3 buses=[pole.1 drop.1.0 drop.0.2] kvs=[7.2 0.12 0.12] kvas=[25 25 25]
~ %rs=[0.6 1.2 1.2] xhl=2.04 xht=2.04 xlt=1.36
new linecode.triplex nphases=2 units=kft rmatrix=[0.41 0.118|0.118 0.41] xmatrix=[0.167 0.128|0.128 0.167]
new line.service phases=2 bus1=drop.1.2 bus2=home.1.2 linecode=triplex length=100 units=ft
new load.heavy phases=1 bus1=home.{heavy} kv=0.12 kw=12 pf=0.97 vminpu=0.7
new load.light phases=1 bus1=home.{light} kv=0.12 kw=0.5 pf=0.97 vminpu=0.7
set voltagebases=[12.47 0.208]
calcvoltagebases
"""


@pytest.fixture(autouse=True, scope="module")
def opendss():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")


@pytest.mark.parametrize("heavy", [1, 2])
def test_a_device_across_two_legs_minds_the_one_with_more_load(tmp_path, heavy):
    (master := tmp_path / "master.dss").write_text(UNEQUAL_LEGS.format(heavy=heavy, light=3 - heavy))
    world = replace(import_feeder(master, FleetOrder(solar=1, solar_kw=25)).scenario, solar=0.0, load=1.0)
    idle, found = run(world, 5, rule="none"), run(world, 40)
    assert idle.v_pu.min() > 0.965 and idle.summary["v_min_pu"] < 0.95
    assert found.summary["recovery_s"] < 10
    assert_kept(found.summary)


def excess_over_no_control_pu(world, seconds, events):
    """How much further out of band the default rule takes the highest or the lowest customer."""
    ours, none = (run(world, seconds, events, rule).summary for rule in ("corridor", "none"))
    return max(ours["v_max_pu"] - max(none["v_max_pu"], 1.05), min(none["v_min_pu"], 0.95) - ours["v_min_pu"])


@pytest.fixture(scope="module")
def ieee8500(shared):
    return import_feeder(shared / "feeders/ieee8500/Run.dss", FleetOrder(solar=2400, batteries=600)).scenario


@pytest.mark.usefixtures("curves")
def test_where_vars_backfire_a_crash_is_no_worse_than_no_control(ieee8500):
    events = [{"at_s": 2, "kind": "solar", "to": 1.0}, {"at_s": 35, "kind": "crash", "down_s": 5}]
    assert excess_over_no_control_pu(replace(ieee8500, solar=0.4, load=0.25), 40, events) < 0.01


@pytest.mark.usefixtures("curves")
def test_a_strong_zone_winds_up_no_taps_for_its_guard():
    world = draw_case(442019, "feeders", "own").scenario
    events = [{"at_s": 30.4, "kind": "solar", "to": 1.0}, {"at_s": 140, "kind": "crash", "down_s": 6}]
    assert excess_over_no_control_pu(world, 146, events) < 0.01


@still_broken_with(
    "no curves", "a zone that holds the band hides a slow cloud from the regulators, and a crash finds their taps low"
)
def test_after_a_slow_cloud_a_crash_is_no_worse_than_no_control():
    world = with_regulators(
        feeder(extra="edit regcontrol.reg vreg=118 band=3\nedit line.s1 length=30", solar=120), "own"
    )
    events = [{"at_s": 2, "kind": "solar", "to": 0.1, "over_s": 60}, {"at_s": 65, "kind": "crash", "down_s": 6}]
    excess_pu = excess_over_no_control_pu(replace(world, solar=0.8, load=1.0), 71, events)
    assert_mended(excess_pu < 0.01, excess_pu)


@still_broken_with("no curves", "regulators tap up against a lasting spill too")
def test_in_a_steady_noon_a_crash_on_the_ieee_8500_is_no_worse_than_no_control(ieee8500):
    crash = {"at_s": 35, "kind": "crash", "down_s": 5}
    excess_pu = excess_over_no_control_pu(replace(ieee8500, solar=1.0, load=0.25), 40, [crash])
    assert_mended(excess_pu < 0.01, excess_pu)


@still_broken_with(
    "no curves", "a regulator taps up against the vars that hold the band, and a crash leaves those taps unopposed"
)
def test_behind_a_high_set_point_a_crash_is_no_worse_than_no_control():
    world = with_regulators(feeder(extra="edit regcontrol.reg vreg=125\nedit line.s1 length=30", solar=240), "own")
    crash = {"at_s": 40, "kind": "crash", "down_s": 6}
    excess_pu = excess_over_no_control_pu(replace(world, solar=0.8, load=0.3), 50, [crash])
    assert_mended(excess_pu < 0.01, excess_pu)


@still_broken("its zones give up their common ratio")
def test_with_real_meters_the_ieee_8500_answers_a_noon_step_in_time_and_mostly_by_vars(ieee8500):
    meters = replace(ieee8500.inverters, step_pu=0.00042, poll_s=1.0, dead_s=0.5, lag_s=2.0)
    world = replace(ieee8500, solar=0.4, load=0.5, inverters=meters)
    summary = run(world, 45, [{"at_s": 30.7, "kind": "solar", "to": 1.0}]).summary
    assert summary["v_max_pu"] > 1.08 and summary["recovery_s"] < 10
    assert summary["curtailed_kwh"] < 0.05 * summary["sun_kwh"]
    assert_kept(summary, "fairness: unfair")


@still_broken("each round of taps and capacitors against its vars puts customers out again")
def test_with_real_meters_the_ieee_8500_stays_in_band_through_a_light_noon(ieee8500):
    meters = replace(ieee8500.inverters, step_pu=0.00042, poll_s=1.0, dead_s=0.5, lag_s=2.0)
    world = replace(ieee8500, solar=0.4, load=0.25, inverters=meters)
    summary = run(world, 130, [{"at_s": 30.7, "kind": "solar", "to": 1.0}]).summary
    assert summary["recovery_s"] < 20 and summary["curtailed_kwh"] < 0.13 * summary["sun_kwh"]
    assert_kept(
        summary, "voltage: out too often", "fairness: unfair", "fallback: pushes away", "harm: pushed out of band"
    )


@still_broken("the zone's help comes in small steps, and it has given up its common ratio")
def test_customers_beside_the_substation_of_the_ieee_8500_come_back_once_its_capacitors_have_closed(shared):
    world = import_feeder(shared / "feeders/ieee8500/Run.dss", FleetOrder(2400, 600, seed=71)).scenario
    world = with_channel(replace(world, solar=0.4, load=0.25, seed=71), "fsk150")
    summary = run(world, 170, [{"at_s": 30.7, "kind": "solar", "to": 1.0}]).summary
    assert summary["recovery_s"] < 30 and summary["curtailed_kwh"] < 0.15 * summary["sun_kwh"]
    assert_kept(summary, "voltage: late", "voltage: out too often", "fairness: unfair", "harm: pushed out of band")


@still_broken("the taps have answered the vars, which end at once")
def test_retiring_all_of_the_ieee_8500_is_no_worse_than_no_control(ieee8500):
    retire = {"at_s": 80, "kind": "retire", "devices": ieee8500.devices.name.tolist()}
    world = replace(ieee8500, solar=1.0, load=0.4)
    excess_pu = run(world, 83, [retire]).summary["v_max_pu"] - run(world, 2, rule="none").summary["v_max_pu"]
    assert_mended(excess_pu < 0.01, excess_pu)


@still_broken("the taps have answered the vars, which end at once")
def test_releasing_all_of_the_ieee_8500_is_no_worse_than_no_control(ieee8500, monkeypatch):
    """To the grid, a release is a pause that does not wind down: commands and standby curves end together."""
    monkeypatch.setattr("fairvolt.control.node.wind_down", lambda *_: None)
    pauses = [{"at_s": 80, "kind": "order", "order": "pause", "zone": zone} for zone in ieee8500.zones]
    world = replace(ieee8500, solar=1.0, load=0.4)
    excess_pu = run(world, 85, pauses).summary["v_max_pu"] - run(world, 2, rule="none").summary["v_max_pu"]
    assert excess_pu < 0.09
    assert_mended(excess_pu < 0.01, excess_pu)


@still_broken("an overpowering zone lets go of its vars gradually, or it would ring")
def test_a_sudden_loss_of_sun_on_the_ieee_8500_is_no_worse_than_no_control(ieee8500):
    cloud = {"at_s": 80, "kind": "solar", "to": 0.2}
    excess_pu = excess_over_no_control_pu(replace(ieee8500, solar=1.0, load=0.4), 86, [cloud])
    assert excess_pu < 0.07
    assert_mended(excess_pu < 0.01, excess_pu)


@still_broken("silent roofs let go of their vars gradually, or the zone would ring")
def test_silent_roofs_of_the_ieee_8500_do_not_push_away_under_a_cloud(ieee8500):
    events = [{"at_s": 14, "kind": "silence"}, {"at_s": 17, "kind": "solar", "to": 0.2}]
    fallback = run(replace(ieee8500, solar=1.0, load=0.4), 23, events).summary["promises"]["fallback"]
    assert_kept({"promises": {"fallback": fallback}}, "fallback: pushes away")


@still_broken("the vars that hold the band close a capacitor at the far end")
def test_on_a_mild_day_the_ieee_8500_never_peaks_higher_than_with_no_control(ieee8500):
    world = replace(ieee8500, solar=0.4, load=0.25)
    excess_pu = run(world, 125).summary["v_max_pu"] - run(world, 2, rule="none").summary["v_max_pu"]
    assert excess_pu < 0.025  # or those nearer the source have closed with it
    assert_mended(excess_pu < 0.01, excess_pu)


@still_broken("no common ratio holds the band there, and the zone gives up")
def test_the_ieee_8500_keeps_every_promise_at_noon_with_its_own_regulators(ieee8500):
    found = run(replace(ieee8500, solar=1.0, load=0.25), 35)
    assert_kept(found.summary, "voltage: late", "voltage: out too often", "fairness: unfair")


def test_a_zone_at_its_limit_pushes_no_customer_of_another_phase_out(shared):
    order = FleetOrder(solar=350, batteries=120, seed=7)
    world = import_feeder(shared / "feeders/epri-ckt7/Master_ckt7.dss", order).scenario
    assert_kept(run(world, 12).summary)


@still_broken("unequal legs leave so little room that buses claim the present")
def test_a_thin_fleet_with_unequal_legs_stays_fair_beside_members(shared):
    order = FleetOrder(solar=600, batteries=150, seed=8)
    world = import_feeder(shared / "feeders/ieee8500/Master-unbal.dss", order).scenario
    assert_kept(run(with_regulators(world, "member"), 35).summary, "fairness: unfair")


def test_members_send_less_than_the_naive_rate_in_their_worst_second(shared):
    world = import_feeder(shared / "feeders/ieee34/ieee34Mod1.dss", FleetOrder(solar=200, batteries=50)).scenario
    world = with_regulators(replace(world, solar=0.4, load=0.25), "member")
    summary = run(world, 45, [{"at_s": 30.7, "kind": "solar", "to": 1.0}]).summary
    assert_kept(summary)
    assert summary["messages_peak_share"] < 1
