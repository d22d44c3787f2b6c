"""The devices behind a full line or transformer give up equal shares, vars first, with a meter on it or without."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.runs.village import BATTERY, CAN, absorbed, loading, village
from rigs.runs.zone_runs import play

from fairvolt.commissioning.commission import commission
from fairvolt.control.relief.bars import ABSORBING, WIDEST
from fairvolt.control.relief.estimate import Seen, estimated
from fairvolt.control.relief.flows import Flows
from fairvolt.control.relief.letters import Letter
from fairvolt.control.relief.need import needed_bars
from fairvolt.control.settings import NOBODY, Duty
from fairvolt.scenario.earshot import with_channel

METER = f"meter.{CAN}"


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
    seen = Seen(-0.8 * both, both > 0, both, 1.02 * both, 0 * both, 0 * both, absorb_kw=np.array([5.0, 0.0]))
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
    world = village(tmp_path, kva=24.6)
    run = play(replace(world, source_pu=1.04), 170, [{"at_s": 1, "kind": "silence"}])
    assert "overloaded" not in run.summary["promises"]["harm"]["counts"]
    assert loading(run, 10) > 1.01 > loading(run, 165)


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


def test_a_radio_between_the_meter_and_its_court_passes_the_claims_on(tmp_path):
    world = replace(village(tmp_path, [CAN], kva=16, ridge_km=1), links=np.array([(0, 1), (1, 2), (2, 3)]))
    duties = commission(world).settings["bottleneck_duty"][:, 0].tolist()
    assert duties == [Duty.FOLLOWS_METER, Duty.FOLLOWS_METER, Duty.RELAYS, Duty.METERS]
    run = play(world, 60)
    assert_kept(run.summary)
    assert loading(run, 55) < 1 and run.p_kw[-1, 2] == pytest.approx(150, abs=0.5)


def test_a_letter_that_is_cut_short_is_none_and_one_that_asks_too_much_asks_for_everything():
    body = Letter(1, 2, 3, True, False, np.full((2, 4), 600.0)).body()
    assert Letter.read(body[:-1]) is None
    assert Letter.read(body + b"later").bars.tolist() == [WIDEST.tolist()] * 2
