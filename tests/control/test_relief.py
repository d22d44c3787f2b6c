"""The devices behind a full line or transformer give up equal shares, vars first, with a meter on it or without."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, still_broken
from rigs.runs.village import BATTERY, CAN, absorbed, loading, village
from rigs.runs.zone_runs import play

from fairvolt import chance
from fairvolt.commissioning.commission import commission
from fairvolt.control.relief.bars import ABSORBING, WIDEST
from fairvolt.control.relief.duties import Duties
from fairvolt.control.relief.estimate import Seen, estimated
from fairvolt.control.relief.flows import Flows
from fairvolt.control.relief.knots import Knots
from fairvolt.control.relief.leeway import Leeway
from fairvolt.control.relief.letters import Letter
from fairvolt.control.relief.need import needed_bars
from fairvolt.control.relief.turns import RENEWAL_ROUNDS, Turns
from fairvolt.control.settings import NOBODY, Duty
from fairvolt.scenario.earshot import with_channel

METER = f"meter.{CAN}"
EVERY = np.arange(500)  # duty of a trunk


def given(run, at_s):
    """The court's roofs' shares of their sun."""
    return run.p_kw[np.searchsorted(run.t_s, at_s), :2] / run.world.devices.kw[:2]


@pytest.mark.parametrize("meters", [(), [CAN]])
def test_the_court_gives_up_vars_and_the_hill_makes_up_for_them(tmp_path, meters):
    run = play(village(tmp_path, meters), 170)
    assert_kept(run.summary)
    barn, cottage, hill = absorbed(run, 165)
    assert abs(barn - cottage) < 0.01 and 0.2 < barn < hill - 0.2 and given(run, 165).min() > 0.995
    assert loading(run, 15 if meters else 90) > 1.01 and loading(run, 165) == pytest.approx(0.97, abs=0.015)
    assert run[10:].in_band


def test_settings_of_an_earlier_release_hold_nothing_back(tmp_path):
    fleet = commission(world := village(tmp_path))
    fleet.settings["bottleneck"] = NOBODY
    assert play(world, 160, fleet=fleet).summary["promises"]["harm"]["counts"].keys() == {"overloaded"}


@pytest.mark.parametrize(("kva", "told"), [(25.5, [True, True, False]), (30, [False] * 3)])
def test_only_those_behind_an_element_that_control_could_fill_are_told_of_it(tmp_path, kva, told):
    assert (commission(village(tmp_path, kva=kva)).settings["bottleneck"] != NOBODY).any(axis=1).tolist() == told


def test_the_vars_return_when_a_cloud_has_made_room(tmp_path):
    events = [{"at_s": 140, "kind": "solar", "to": 0.7}, {"at_s": 140, "kind": "source", "to": 1.04}]
    run = play(village(tmp_path), 180, events)
    assert_kept(run.summary)
    assert absorbed(run, 148).min() > absorbed(run, 138)[0] + 0.2


def test_a_battery_gives_the_same_share_as_the_roofs_whose_sun_it_hears(tmp_path):
    run = play(village(tmp_path, more=BATTERY.format(90)), 170)
    assert_kept(run.summary)
    assert np.ptp(absorbed(run, 165)[[0, 1, 3]]) < 0.01 and loading(run, 165) == pytest.approx(0.97, abs=0.02)


def test_a_battery_that_has_filled_since_it_was_commissioned_claims_for_the_room_that_is_gone(tmp_path):
    own = commission(village(tmp_path, more=BATTERY.format(50))).settings[[3, 3]]
    both, flows = np.ones(2), Flows.of(own["bottleneck_flows"][:, 0])
    seen = Seen(-0.8 * both, both > 0, both, both, 1.02 * both, 0 * both, 0 * both, absorb_kw=np.array([5.0, 0.0]))
    with_room, full = needed_bars(estimated(own, flows, seen))[:, ABSORBING]
    assert with_room == 0 and full > 0.5


def test_a_battery_that_is_filling_still_counts_its_whole_reserve(tmp_path):
    flows = Flows.of(commission(village(tmp_path, more=BATTERY.format(50))).settings["bottleneck_flows"][3, :1])
    one = np.ones(1)
    assert flows.with_room(0.2 * one).fed(0 * one, one, -2 * one, -one) == pytest.approx(
        flows.fed(0 * one, one, -2 * one, -one)
    )


def test_a_restarted_controller_takes_up_its_neighbors_bars(tmp_path):
    run = play(village(tmp_path), 160, [{"at_s": 140, "kind": "crash", "devices": ["pvsystem.barn"], "down_s": 2}])
    assert_kept(run.summary)
    assert absorbed(run, 157)[:2] == pytest.approx(absorbed(run, 138)[:2], abs=0.05)


def test_a_restart_of_the_whole_court_does_not_begin_the_150_seconds_anew(tmp_path):
    crash = {"at_s": 80, "kind": "crash", "devices": ["pvsystem.barn", "pvsystem.cottage"], "down_s": 0.5}
    run = play(village(tmp_path), 160, [crash])
    assert_kept(run.summary)
    assert loading(run, 140) < 1


def test_in_silence_each_holds_back_by_its_own_estimate(tmp_path):
    world, events = replace(village(tmp_path, kva=24.6), source_pu=1.04), [{"at_s": 1, "kind": "silence"}]
    run, unrelieved = play(world, 170, events), commission(world)
    assert "overloaded" not in run.summary["promises"]["harm"]["counts"]
    unrelieved.settings["bottleneck"] = NOBODY
    assert loading(play(world, 11, events, fleet=unrelieved), 10) > 1.01 > max(loading(run, 20), loading(run, 165))


def test_one_that_the_sun_fills_gets_a_small_spill_for_the_voltage_that_control_takes(tmp_path):
    """The source is so weak that the hill's vars lower the court too."""
    more = "edit line.spur length=20\nedit vsource.source pu=1.01"
    run = play(village(tmp_path, kva=20, ridge_km=5, more=more), 190)
    assert_kept(run.summary)
    assert absorbed(run, 185)[:2] == pytest.approx([0, 0], abs=0.01) and absorbed(run, 185)[2] > 0.5
    assert 0.9 < given(run, 185).min() < 0.99 and np.ptp(given(run, 185)) < 0.01


@pytest.mark.parametrize("channel", ["none", "fsk50"])
def test_a_meter_has_the_sun_spilled_that_its_transformer_cannot_carry(tmp_path, channel):
    run = play(with_channel(village(tmp_path, [CAN], kva=12), channel), 100)
    assert_kept(run.summary)
    assert loading(run, 5) > 1.8 and loading(run, 65) < 1 and loading(run, 95) == pytest.approx(0.97, abs=0.015)
    assert np.ptp(given(run, 95)) < 0.01 and absorbed(run, 95)[:2] == pytest.approx([0, 0], abs=0.01)
    assert run.p_kw[-1, 2] == pytest.approx(150, abs=0.5)


def test_that_spill_ends_when_a_load_takes_the_sun(tmp_path):
    run = play(village(tmp_path, [CAN], kva=16, ridge_km=1, load_kw=16), 80, [{"at_s": 45, "kind": "load", "to": 1}])
    assert_kept(run.summary)
    assert given(run, 44).max() < 0.85 and given(run, 70).min() > 0.995


def test_a_meter_has_a_battery_carry_the_load_that_its_transformer_cannot(tmp_path):
    world = village(tmp_path, [CAN], ridge_km=1, load_kw=29, more=BATTERY.format(80))
    run = play(replace(world, solar=0.0, load=1.0), 70)
    assert_kept(run.summary)
    assert loading(run, 2) > 1.15 and loading(run, 65) == pytest.approx(0.97, abs=0.02)


def test_when_its_meter_dies_control_still_adds_nothing_to_it(tmp_path):
    run = play(village(tmp_path, [CAN]), 200, [{"at_s": 10, "kind": "crash", "devices": [METER], "down_s": 600}])
    assert_kept(run.summary)
    assert loading(run, 195) == pytest.approx(0.97, abs=0.015)


def test_a_meter_that_has_lost_its_disk_is_back_in_its_group(tmp_path):
    crash = {"at_s": 20, "kind": "crash", "devices": [METER], "down_s": 5, "disk": "lost"}
    assert_kept(play(village(tmp_path, [CAN], kva=18, more=BATTERY.format(90)), 70, [crash]).summary)


def test_a_radio_between_the_meter_and_its_court_passes_the_claims_on(tmp_path):
    world = replace(village(tmp_path, [CAN], kva=16, ridge_km=1), links=np.array([(0, 1), (1, 2), (2, 3)]))
    duties = commission(world).settings["bottleneck_duty"][:, 0].tolist()
    assert duties == [Duty.FOLLOWS_METER, Duty.FOLLOWS_METER, Duty.RELAYS, Duty.METERS]
    run = play(world, 60)
    assert_kept(run.summary)
    assert loading(run, 55) < 1 and run.p_kw[-1, 2] == pytest.approx(150, abs=0.5)


def test_a_bus_that_stays_out_has_its_vars_back_for_twenty_seconds_and_no_longer(tmp_path):
    table, duty, one = Duties(commission(village(tmp_path)).settings), np.array([0]), np.ones(1)
    seen = Seen(-one, one > 0, one, one, 1.06 * one, 0 * one, 0 * one, 0 * one)
    leeway, lent = Leeway(2), []
    for _ in range(200):
        leeway.pass_time(0.5)
        lent.append(leeway.lend(table, duty, seen, np.array([[0.7, 0, 0, 0]]), 0.5).item())
    assert lent[4] == 0.7 and max(lent[42:]) < 0.03


def test_vars_that_a_cloud_gave_back_do_not_go_again_in_a_step():
    leeway, duty, ratio = Leeway(1), np.array([0]), np.array([-0.9])
    given = []
    for bar in [0.0] + [1.0] * 70:
        leeway.pass_time(0.5)
        given.append(1 - leeway.eased(duty, np.array([[bar, 0, 3.1 * bar, 0]]), ratio)[0, ABSORBING])
    assert given[1] == pytest.approx(0.9) and np.diff(given[1:]).min() > -0.015 and given[-1] == 0


def test_a_zone_that_injects_does_not_count_on_the_leading_vars_of_a_light_load(tmp_path):
    own = commission(village(tmp_path, more="new capacitor.bank bus1=court.1 phases=1 kv=0.24 kvar=14")).settings[:1]
    one, flows = np.ones(1), Flows.of(own["bottleneck_flows"][:, 0])
    seen = Seen(one, one > 0, 0.6 * one, 0.6 * one, 0.95 * one, 0 * one, 0 * one, 0 * one)
    assert abs(flows.fed(seen.sun, seen.v_pu, one, one)) > 1.1 and not needed_bars(estimated(own, flows, seen)).any()


def test_a_meter_keeps_the_bars_that_a_device_holds_over_its_own_spill():
    device, meter, duty = Knots(1), Knots(1), np.array([0])
    for round_ in range(3):
        for knots in device, meter:
            knots.roll(duty, np.array([round_]))
            knots.claim(duty, np.array([[1, 1, 3.2, 0]]) * (round_ < 2), by_meter=True)
    assert not meter.is_held(duty)
    device.hold(duty)
    assert meter.merge(0, Letter.read(device.letter(0, 0, 0).body())) == (True, True)
    assert meter.is_held(duty) and meter.claimed(duty).tolist() == [[1, 1, 3.2, 0]]


def trunk_at_rest():
    turns, last = Turns(chance.keys(1, "test", EVERY)), np.tile([0.5, 0, 0, 0], (len(EVERY), 1))
    turns.wait(EVERY, last, last, 0.0 * EVERY)
    turns.take(np.ones(len(EVERY)), EVERY < 0)
    return turns, last


@pytest.mark.parametrize(("round_", "change", "is_told"), [(1, 0.02, 0), (2, -0.1, 0), (2, 0.1, 1), (3, 0, 1)])
def test_between_renewals_a_trunks_devices_only_widen_its_bars_or_answer(round_, change, is_told):
    turns, last = trunk_at_rest()
    turns.wait(EVERY, last + np.array([change, 0, 0, 0]), last, round_ + 0.0 * EVERY)
    assert len(turns.take(round_ + 0.6 + 0 * EVERY, EVERY < 0)) == is_told * len(EVERY)
    assert len(turns.take(round_ + 0.9 + 0 * EVERY, EVERY >= 0)) == (not is_told) * len(EVERY)


def test_a_few_of_a_trunks_devices_claim_first_and_those_that_need_less_last():
    turns, last = trunk_at_rest()
    turns.wait(EVERY, last * (EVERY < 400)[:, None], last, RENEWAL_ROUNDS + 0.0 * EVERY)
    first, keeping, lowering = (turns.take(RENEWAL_ROUNDS + by + 0 * EVERY, EVERY < 0) for by in (0.1, 0.25, 0.5))
    assert 0 < len(first) < 30 and len(first) + len(keeping) == 400 and lowering.tolist() == [*range(400, 500)]


@pytest.mark.parametrize(
    "is_on_record", [True, pytest.param(False, marks=still_broken("no box knows what is behind its transformer"))]
)
def test_a_roof_behind_a_full_transformer_overloads_nothing(tmp_path, is_on_record):
    world = village(tmp_path)
    recorded_bus = np.array([-1, -1 if is_on_record else world.devices.bus[2], -1])
    run = play(replace(world, devices=replace(world.devices, recorded_bus=recorded_bus)), 165)
    assert_kept(run.summary, "harm: overloaded", most=150)


@still_broken("the estimate still counts the roof that has retired")
def test_the_vars_return_when_a_retirement_has_made_room(tmp_path):
    run = play(village(tmp_path), 180, [{"at_s": 135, "kind": "retire", "devices": ["pvsystem.cottage"]}])
    assert_kept(run.summary, "fairness: unfair", most=160)


@still_broken("with no meter, the estimate assumes a quarter of the load")
def test_no_vars_are_withheld_where_a_heavy_load_leaves_the_transformer_room(tmp_path):
    run = play(replace(village(tmp_path, kva=25, load_kw=12), load=1.0), 150)
    assert loading(run, 40) < 0.9  # with all the vars that the zone asks for
    assert_kept(run.summary, "fairness: unfair", most=450)


def test_a_meters_bars_outlast_a_silence(tmp_path):
    run = play(village(tmp_path, [CAN], kva=18, more=BATTERY.format(90)), 120, [{"at_s": 64, "kind": "silence"}])
    assert_kept(run.summary)
    assert loading(run, 119) == pytest.approx(0.97, abs=0.03)


def test_a_letter_that_is_cut_short_is_none_and_one_that_asks_too_much_asks_for_everything():
    body = Letter(1, 2, 3, True, False, False, np.full((2, 4), 600.0)).body()
    assert Letter.read(body[:-1]) is None
    assert Letter.read(body + b"later").bars.tolist() == [WIDEST.tolist()] * 2


def test_a_meter_is_retired_whatever_it_reads(tmp_path):
    run = play(village(tmp_path, [CAN]), 15, [{"at_s": 5, "kind": "retire", "devices": [METER]}])
    assert run.summary["requests"]["acknowledged"] == 1
