"""The corridor's droop and fallback, for one controller whose voltage the test dictates."""

import numpy as np
import pytest
from rigs.runs.zone_runs import zone

from fairvolt.commissioning.commission import commission
from fairvolt.compiled import kernel
from fairvolt.control.rule import View
from fairvolt.control.rules import find_rule
from fairvolt.control.rules.corridor.act.droop import EASING, HOLDING, PUSHING, RESTING, Conduct, Droop
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import Reading
from fairvolt.errors import InputError

ONE, NO = np.ones(1, np.float32), np.zeros(1, bool)


@kernel
def step(droop, reading, voltage, view, conduct):
    voltage[0].take(reading[0])
    droop.step_tile(0, voltage, view, conduct)


class Bench:
    def __init__(self, **settings):
        fleet = commission(zone(10)).take(np.array([9]))
        for name, value in {"margin_pu": 0, **settings}.items():
            fleet.settings[name] = value
        self.reading, self.droop, self.silent_s = Reading(1), Droop(1), 0.0
        self.reading.start(fleet.settings)
        self.droop.start(fleet.settings, Terms(fleet.settings))
        self.rng = np.random.default_rng(0)

    def hold(self, v_pu, seconds, common=0.0, hearing=True, given_up=NO):
        """The last ratio and state."""
        conduct, voltage = Conduct(1), Voltage(1)
        conduct.start()
        conduct.common, conduct.given_up = common, given_up
        for _ in range(round(10 * seconds)):
            self.silent_s = 0.0 if hearing else self.silent_s + 0.1
            view = View(ONE, ONE * (v_pu + 1e-4 * self.rng.normal()), ~NO, ONE * self.silent_s, ONE, 0 * ONE, None)
            self.reading.step(view.lanes, self.droop.applied[:])
            step(self.droop, self.reading, voltage, view.lanes, conduct)
        return self.droop.ratio[0], self.droop.state[0]


@pytest.mark.parametrize("v_pu", [0.952, 1.0, 1.048])
def test_in_band_it_follows_its_group_exactly(v_pu):
    assert Bench().hold(v_pu, 10, common=0.25) == (0.25, RESTING)


@pytest.mark.parametrize(("v_pu", "limit"), [(0.94, 2), (1.06, -2)])
def test_out_of_band_it_pushes_to_its_limit_then_eases_and_rests(v_pu, limit):
    bench = Bench()
    assert bench.hold(v_pu, 8) == (limit, PUSHING)
    ratio, state = bench.hold(1.0, 1)
    assert 0 < ratio / limit < 1 and state == EASING
    assert bench.hold(1.0, 5) == (0, RESTING)


def test_alone_it_holds_a_push_over_a_little_slack():
    bench = Bench()
    bench.hold(0.948, 7, hearing=False)
    ratio, state = bench.hold(0.953, 5, hearing=False)
    assert ratio > 1 and state == HOLDING
    assert bench.hold(0.953, 20, hearing=False) == (pytest.approx(ratio, abs=0.01), HOLDING)


@pytest.mark.parametrize("v_pu", [0.96, 0.99, 1.035, 1.045])
def test_the_fallback_forgets_what_it_did_before(v_pu):
    ratios = []
    for before_pu, common in ((1.0, 0.0), (0.94, 1.5), (1.06, -1.5)):
        bench = Bench()
        bench.hold(before_pu, 5, common)
        ratios.append(bench.hold(v_pu, 20, common, hearing=False)[0])
    assert np.ptp(ratios) < 0.01 and (ratios[0] == 0) == (v_pu == 0.99) and ratios[0] * (1 - v_pu) >= 0


def test_once_settled_the_fallback_ignores_small_moves_but_not_large_ones():
    bench = Bench()
    settled = bench.hold(1.036, 20, hearing=False)[0]
    assert [bench.hold(v_pu, 5, hearing=False)[0] for v_pu in (1.04, 1.032)] == pytest.approx([settled] * 2, abs=0.01)
    assert bench.hold(1.0495, 5, hearing=False)[0] == pytest.approx(-1) and bench.hold(1.01, 10, hearing=False)[0] == 0


def test_among_paced_beacons_a_lapse_changes_nothing_unless_the_ratio_pushes_its_bus_away():
    for v_pu, expected in ((0.99, 0.8), (1.01, 0)):
        bench = Bench(beacon_gap_s=1)
        bench.hold(v_pu, 5, common=0.8)
        assert bench.hold(v_pu, 2.1, common=0.8, hearing=False)[0] == pytest.approx(expected)


@pytest.mark.parametrize(("v_pu", "common"), [(1.01, 0.8), (0.99, -0.8)])
def test_on_any_other_radio_too_a_ratio_that_pushes_its_bus_away_ends_after_2_s(v_pu, common):
    bench = Bench()
    bench.hold(v_pu, 5, common)
    assert bench.hold(v_pu, 2.1, common, hearing=False)[0] == 0


@pytest.mark.parametrize(
    ("v_pu", "common", "way"), [(0.99, 0.8, -1), (0.955, 0.3, 1), (1.02, -1.5, 1), (0.98, 1.5, -1)]
)
def test_from_2_s_into_a_silence_it_heads_for_its_curve_but_is_fair_after_a_brief_one(v_pu, common, way):
    bench = Bench()
    bench.hold(v_pu, 5, common)
    moved = [way * (bench.hold(v_pu, seconds, common, hearing=False)[0] - common) for seconds in (1.9, 0.2, 0.2, 1.2)]
    assert abs(moved[0]) < 1e-6 < moved[1] < moved[2] < 0.04 and moved[3] > 0.1


def test_a_brief_silence_of_an_idle_zone_moves_nothing_but_a_pressed_bus():
    assert Bench().hold(1.04, 3.5, hearing=False)[0] == 0 > Bench().hold(1.052, 3, hearing=False)[0]


@pytest.mark.parametrize("option", ["guard_pu=-5", "release_share=2", "period_s=0", "sure_shock_pu=1"])
def test_an_option_that_makes_no_sense_is_refused_by_name(option):
    with pytest.raises(InputError, match=option.partition("=")[0]):
        find_rule(f"corridor:{option}")


def test_once_given_up_a_ratio_of_the_other_sign_does_not_replace_its_push():
    own, _ = Bench().hold(1.04, 20, given_up=~NO)
    assert own < -0.3
    assert Bench().hold(1.04, 20, common=0.01, given_up=~NO)[0] == pytest.approx(own, abs=0.01)


def test_when_a_silence_ends_it_eases_from_its_curve_to_a_stale_plan():
    bench = Bench()
    on_curve, _ = bench.hold(0.96, 10, hearing=False)
    assert on_curve > 0.5 and bench.hold(0.96, 0.2)[0] == pytest.approx(on_curve, abs=0.1)
    assert bench.hold(0.96, 20) == (0, RESTING)


def test_once_given_up_its_vars_answer_slack_and_its_spill_trails_them():
    bench = Bench()
    assert bench.hold(1.06, 10, given_up=~NO)[0] == -2 and bench.droop.local.spill[0] == 1
    ratio, _ = bench.hold(1.02, 2, given_up=~NO)
    assert 0 < 1 - bench.droop.local.spill[0] < (2 + ratio) / 5
    assert bench.hold(1.0, 20, given_up=~NO) == (0, RESTING) and bench.droop.local.spill[0] == 0


def test_once_settled_the_fallback_follows_no_drift_until_its_bus_is_at_the_limit():
    bench = Bench()
    settled = bench.hold(0.985, 20, hearing=False)[0]
    drifted = [bench.hold(v_pu, 1, hearing=False)[0] for v_pu in np.arange(0.985, 0.9485, -0.001)]
    assert drifted[34] == settled and drifted[-1] > 0.5


def test_a_settled_silent_controller_holds_its_reserve_when_taps_relieve_its_bus():
    bench = Bench()
    pushed, _ = bench.hold(0.948, 20, hearing=False)
    relieved = [bench.hold(v_pu, 5, hearing=False)[0] for v_pu in (0.954, 0.961, 0.967)]
    assert pushed == 2 and relieved == [2, 2, 2]
    assert bench.hold(0.99, 14, hearing=False)[0] == 0  # so great a jump is weather


def test_it_falls_only_for_as_long_as_it_would_push_its_bus_away():
    bench = Bench()
    bench.hold(0.954, 20, hearing=False)
    for v_pu in np.arange(0.96, 0.998, 0.006):
        held, _ = bench.hold(v_pu, 1, hearing=False)
    assert bench.hold(1.002, 0.2, hearing=False)[0] == 0
    assert held / 2 < bench.hold(0.996, 10, hearing=False)[0] < held


def test_beside_members_a_push_that_was_needed_again_at_once_keeps_some_slack():
    bench = Bench(has_members=True)
    for v_pu, seconds in ((0.948, 2), (0.953, 0.5), (0.948, 1)):
        bench.hold(v_pu, seconds)
    held, _ = bench.hold(0.953, 1)
    assert held > 0 and bench.hold(0.953, 20)[0] == pytest.approx(held)
    assert bench.hold(0.96, 20)[0] == 0


def test_a_settled_silent_controller_does_not_take_a_capacitor_for_weather():
    bench = Bench(regulated=True)
    settled, _ = bench.hold(1.036, 20, hearing=False)
    switched = [bench.hold(v_pu, 3, hearing=False)[0] for v_pu in (1.03, 1.023, 1.035, 1.028, 1.021, 1.014)]
    assert settled < -0.3 and switched == [settled] * 6


def test_a_lane_that_has_given_up_keeps_its_vars_when_the_common_ratio_is_reset():
    bench = Bench()
    assert bench.hold(1.04, 3, common=-0.9, given_up=~NO)[0] == pytest.approx(-0.9)
    assert bench.hold(1.04, 0.2, common=0.1, given_up=~NO)[0] < -0.85
    assert bench.hold(1.0, 30, common=0.1, given_up=~NO)[0] == pytest.approx(0.1)
