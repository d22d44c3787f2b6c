"""Orders in virtual time, through faults, and the audit's view of them."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.grids.member_feeders import feeder
from rigs.grids.switched_grids import HEAD, OTHER, TAIL, transfer, two_feeders
from rigs.runs.ordered_zones import EVENING, NAMES, NOON, SLOW, Ordered, crash, order, sunny

from fairvolt.scenario.events import with_events
from fairvolt.signals import Why
from fairvolt.units import BATTERY, COMMAND_LIFE_TICKS, STEPPER

BATTERIES = NOON.devices.kind == BATTERY


def test_a_pause_keeps_cuts_takes_curves_off_and_ends_only_by_name():
    cut = {"at_s": 20, "kind": "capacity", "devices": NAMES[:2], "scale": 0.5}
    pauses = order(10, "pause", id="north", via=NAMES[7]), order(12, "pause", id="south")
    run = Ordered(sunny(90, *pauses, cut, order(25, "resume", ends=["north"]), order(45, "resume", ends=["south"])))
    assert run.acting(9, 10).all()
    assert run.column("curve", 9, 10).all()
    assert not run.acting(18, 45).any()
    assert not run.column("curve", 15, 45).any()
    assert run.acting(50, 51).all()
    assert run.column("curve", 48, 90).all()
    assert (run.column("scale", 25, 90)[:, :2] == 0.5).all()
    assert [answer["status"] for answer in run.answers] == ["acknowledged"] * 4
    assert run.breaches == []
    assert run.summary["promises"]["voltage"]["state"] == "excused"
    assert run.summary["promises"]["fairness"]["exercised"]


@pytest.mark.parametrize("disk", ["kept", "old", "lost"])
def test_no_disk_lets_a_controller_command_through_a_pause_even_if_it_hears_nobody(disk):
    silence = {"at_s": 24, "kind": "silence", "devices": NAMES[-6:]}, {"at_s": 60, "kind": "heal"}
    run = Ordered(sunny(100, order(10, "pause", for_s=70), crash(25, NAMES[-25:], 1, disk), *silence))
    assert not run.acting(18, 80).any()
    assert not run.column("curve", 15, 80).any()
    assert run.acting(85, 86).all()
    assert run.breaches == []


def without_curves(*events):
    inverters = replace(NOON.inverters, takes_curve=False)
    return Ordered(sunny(45, order(10, "pause"), crash(25, NAMES[-3:], 1, "lost"), *events, inverters=inverters))


def test_an_inverter_without_curves_stays_paused_through_a_lost_disk():
    run = without_curves()
    assert not run.acting(18, 45).any()
    assert run.breaches == []


def test_controllers_that_were_commissioned_without_curves_take_none_for_the_sign_of_a_pause(monkeypatch):
    monkeypatch.setattr("fairvolt.commissioning.commission.commission_curves", lambda settings: None)
    silence = {"at_s": 24, "kind": "silence", "devices": NAMES[-3:]}
    run = Ordered(sunny(32, order(2, "reserve", soc=0.3), silence, crash(25, NAMES, 1)))
    assert not run.column("curve", 0, 32).any()
    assert run.acting(26.5, 27.5)[:-3].any() and not (run.column("why", 26, 32) == Why.WAITING)[25:].any()


def test_an_inverter_without_curves_stays_paused_through_a_lost_disk_while_it_hears_nobody():
    assert_kept(without_curves({"at_s": 24, "kind": "silence", "devices": NAMES[-3:]}).summary)


def test_slow_batteries_that_a_reserve_stops_in_a_sag_do_not_charge_and_are_at_their_limit():
    sag = {"at_s": 3, "kind": "source", "to": 0.9}
    run = Ordered(sunny(45, *EVENING, sag, order(20, "reserve", soc=1.0), inverters=SLOW))
    assert run.column("p_kw", 20, 45).min() > -0.01
    assert run.breaches == []


def test_a_pause_warns_of_no_curve_on_a_retired_device():
    retire = {"at_s": 4, "kind": "retire", "devices": NAMES[:2]}
    run = Ordered(sunny(20, retire, order(10, "pause")))
    assert not run.cluster.node.core.may_hold_curve.any() and not run.column("curve", 19, 20).any()
    assert abs(run.column("q_kvar", 10, 20)[:, :2]).max() < 1e-3


def test_those_that_were_down_are_named_and_take_the_pause_from_their_neighbors():
    run = Ordered(sunny(50, crash(8, NAMES[::3], 20), order(10, "pause")))
    assert run.answers[0]["no_answer"] == NAMES[::3]
    assert set(run.answers[0]["may_hold_curve"]) >= set(NAMES[::3])
    assert not run.acting(38, 50).any()
    assert not run.column("curve", 38, 50).any()
    assert run.breaches == []


@pytest.mark.parametrize(("duration_s", "status"), [(14, "retry"), (20, "acknowledged")])
def test_an_order_is_in_force_on_two_disks_but_acknowledged_only_on_three(duration_s, status):
    run = Ordered(sunny(duration_s, {"at_s": 3, "kind": "kill", "hosts": [0, 1], "down_s": 12}, order(5, "pause")))
    assert run.answers[0]["status"] == status
    assert len(run.answers[0]["in_force"]) >= len(NAMES) // 2


@pytest.mark.parametrize("zone", [0, 1])
def test_a_switch_moves_devices_into_a_pause_and_out_of_one(zone):
    run = Ordered(two_feeders(order(3, "pause", two_feeders().zones[zone]), *transfer(10)), hosts=3)
    before, after = (run.column("why", at_s, at_s + 1)[0] == Why.PAUSED for at_s in (9, 59))
    assert [before[part].tolist() for part in (HEAD, TAIL, OTHER)] == [[not zone] * 2] * 2 + [[bool(zone)] * 2]
    assert [after[part].tolist() for part in (HEAD, TAIL, OTHER)] == [[not zone] * 2] + [[bool(zone)] * 2] * 2
    assert run.breaches == []


def test_a_paused_regulator_is_under_its_own_control():
    world = feeder()
    pauses = [order(15, "pause", zone, for_s=60) for zone in world.zones]
    sag = {"at_s": 20, "kind": "source", "to": 0.92, "over_s": 40}
    run = Ordered(with_events(replace(world, duration_s=110), [*pauses, sag]), hosts=3)
    is_stepper = world.devices.kind == STEPPER
    assert (run.column("command_age_ticks", 19, 75)[:, is_stepper] > COMMAND_LIFE_TICKS).all()
    assert np.ptp(run.column("steppers", 20, 75)) > 0
    assert (run.column("command_age_ticks", 80, 110)[:, is_stepper] == 1).all()
    assert run.breaches == []


def test_a_narrower_band_is_held_for_its_time():
    run = Ordered(sunny(150, order(20, "band", band_pu=[0.97, 1.03], for_s=60)))
    assert run.column("v_pu", 30, 80).max() < 1.03 < run.column("v_pu", 140, 150).max() < 1.05
    assert run.breaches == []


def test_batteries_keep_a_reserve_and_still_give_vars():
    run = Ordered(sunny(90, *EVENING, order(15, "reserve", soc=1.0, for_s=60)))
    assert (run.column("cmd_kw", 14, 15)[:, BATTERIES] > 0).all()
    assert (run.column("cmd_kw", 21, 75)[:, BATTERIES] <= 0).all()
    assert (run.column("cmd_kvar", 25, 75)[:, BATTERIES] > 0).all()
    assert (run.column("cmd_kw", 85, 90)[:, BATTERIES] > 0).all()
    assert run.breaches == []


def test_batteries_charge_toward_a_reserve():
    run = Ordered(sunny(120, {"at_s": 1.1, "kind": "solar", "to": 0.3}, order(5, "reserve", soc=0.9)))
    assert (run.column("cmd_kw", 110, 120)[:, BATTERIES] < 0).all()
    assert run.breaches == []


def test_a_member_opts_out_for_a_time_and_the_others_hold_its_bus():
    run = Ordered(sunny(80, order(10, "opt_out", member=NAMES[-1], for_s=50)))
    assert np.flatnonzero(~run.acting(18, 60)).tolist() == [len(NAMES) - 1]
    assert run.acting(65, 66).all()
    assert run.column("v_pu", 25, 80).max() < 1.05
    assert run.answers[0]["in_force"] + run.answers[0]["not_yet"] == NAMES[-1:]
    assert run.breaches == []


@pytest.mark.parametrize(
    "events",
    [
        [order(10, "pause")],
        [order(10, "pause", held_by=NAMES[:3])],
        [order(10, "opt_out", member=NAMES[3])],
        [order(10, "band", band_pu=[0.97, 1.03])],
        [*EVENING, order(10, "reserve", soc=0.9)],
    ],
    ids=lambda events: events[-1]["order"],
)
def test_the_audit_finds_an_order_that_was_lost(events):
    run = Ordered(sunny(55, *events[:-1]), claimed=sunny(55, *events))
    assert "order not obeyed" in {rule for rule, *_ in run.breaches}
    assert not run.summary["promises"]["durability"]["kept"]


@pytest.mark.parametrize(
    "claimed", [[order(10, "pause", for_s=15)], [order(10, "pause", id="a"), order(25, "resume", ends=["a"])], []]
)
def test_a_pause_excuses_only_for_as_long_as_it_lasts(claimed):
    run = Ordered(sunny(50, order(10, "pause")), claimed=sunny(50, *claimed))
    first_s = min(t_s for rule, t_s, _ in run.breaches if rule == "late")
    assert (35 <= first_s < 40) if claimed else first_s < 25
