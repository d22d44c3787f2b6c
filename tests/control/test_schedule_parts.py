"""Zone time, the timetable and the witness, each by itself."""

from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fairvolt.control.reading import HIGH, LOW
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.schedule.bounds import KNOTS, Bounds
from fairvolt.control.rules.schedule.corroboration import Corroboration
from fairvolt.control.rules.schedule.horizon import Horizon
from fairvolt.control.rules.schedule.tuning import Tuning
from fairvolt.control.settings import blank_settings
from fairvolt.control.zone_clock import Clock

LANE = np.array([0])


def lane(**values):
    settings = blank_settings(1)
    for name, value in values.items():
        settings[name] = value
    return Lanes(settings, np.ones((1, 1), np.uint32), np.ones(1, bool))


def clock_at(host_s):
    clock = Clock(1)
    clock.tick(np.array([host_s]))
    return clock


def test_a_clock_joins_a_neighbor_that_is_ahead_and_then_runs_at_its_own_rate():
    clock = clock_at(100.0)
    clock.follow(LANE, np.array([3700.0]))
    clock.tick(np.array([110.0]))
    assert clock.time_s[0] == pytest.approx(3710.1)


@given(st.lists(st.floats(), min_size=1, max_size=5))
def test_no_stamp_sets_a_clock_back_or_breaks_it(stamps_s):
    clock = clock_at(100.0)
    clock.follow(LANE.repeat(len(stamps_s)), np.array(stamps_s))
    assert 100 <= clock.time_s[0] < 2e12


def test_two_clocks_do_not_drive_each_other_forward():
    clock = Clock(2)
    for tick in range(1000):
        sent_s = clock.time_s
        clock.tick(np.array([0, 3600]) + tick / 10)
        clock.follow(np.array([0, 1]), sent_s[::-1])
    np.testing.assert_allclose(clock.time_s, 3699.9, atol=1e-6)


@given(st.integers(1, 150), st.floats(0.1, 1.1))
def test_the_knot_that_is_claimed_lies_beyond_the_crossing_time(hops, hop_s):
    horizon = Horizon(lane(hops=hops, hop_s=hop_s), Tuning())
    (far,) = horizon.far_knot(LANE)
    assert far < KNOTS and (far - 0.85) * horizon.period_s[0] >= hops * hop_s


def test_zones_do_not_flood_at_the_same_instants():
    places = [Horizon(lane(zone=zone, hops=30, hop_s=0.3), Tuning()).place(np.zeros(1), LANE) for zone in range(36)]
    assert np.histogram(np.mod(places, 1), bins=5, range=(0, 1))[0].max() <= 9


@pytest.mark.parametrize("usual_frames", range(24, 41))
def test_a_radio_that_is_slower_than_surveyed_lengthens_the_horizon(usual_frames):
    horizon, bounds = Horizon(lane(hops=20, hop_s=0.25), Tuning()), Bounds(1)
    for _ in range(usual_frames):
        horizon.time_flights(bounds, LANE, np.full(1, 0.25))
    assert not bounds.levels.any()
    for _ in range(30):
        horizon.time_flights(bounds, LANE, np.full(1, 1.0))
    horizon.follow(bounds, LANE)
    assert horizon.crossing_s[0] >= 20


def test_the_backlog_after_a_stall_is_no_slow_radio():
    horizon, bounds = Horizon(lane(hops=20, hop_s=0.25), Tuning()), Bounds(1)
    for lead_in in range(1, 9):
        for age_s in [0.25] * lead_in + [3.0, 2.0, 2.0, 1.0] + [0.25] * 10:
            horizon.time_flights(bounds, LANE.repeat(30), np.full(30, age_s))
    assert not bounds.levels.any()


class Stand:
    """A witness with an allowance of 0.02 pu, and one neighbor."""

    def __init__(self):
        self.corroboration, self.age_ticks, self.reading = (
            Corroboration(lane(allowance_pu=0.02)),
            np.zeros(1, np.int32),
            None,
        )

    def live(self, seconds, own_pu, neighbor_pu=None, neighbors_step_pu=0.0):
        for _ in range(round(10 * seconds)):
            own = np.float32([own_pu])
            step = own - self.reading.v_pu if self.reading else 0 * own
            self.reading, self.age_ticks = SimpleNamespace(v_pu=own, smooth_pu=own, step_pu=step), self.age_ticks + 1
            reported = np.float32([neighbor_pu] if neighbor_pu else [])
            heard = LANE[: len(reported)], reported, np.full_like(reported, neighbors_step_pu)
            self.corroboration.step(self.reading, self.age_ticks, np.zeros(1), *heard)
        return self

    def believed(self, side):
        return self.corroboration.bears_out(self.reading, LANE, side)[0]

    def suspect(self, side):
        return self.corroboration.is_suspect(LANE, side)[0]


def test_a_reading_is_borne_out_within_the_allowance_of_a_neighbors():
    assert Stand().live(1, 1.055, 1.04).believed(HIGH) and Stand().live(1, 0.945, 0.96).believed(LOW)
    assert not Stand().live(1, 1.065, 1.04).believed(HIGH) and not Stand().live(1, 0.935, 0.96).believed(LOW)


def test_an_old_report_bears_out_nothing():
    stand = Stand().live(1, 1.055, 1.05).live(5, 1.055)
    assert stand.believed(HIGH)
    assert not stand.live(10, 1.055).believed(HIGH) and stand.corroboration.is_absent(LANE)[0]


def test_a_jump_that_a_neighbor_shows_too_is_weather():
    stand = Stand().live(1, 1.03, 1.02).live(0.3, 1.06, 1.02)
    assert stand.suspect(HIGH)
    assert not stand.live(0.1, 1.06, 1.045).suspect(HIGH)


def test_a_neighbor_far_from_the_limit_bears_out_a_jump_by_telling_of_its_own():
    assert not Stand().live(1, 1.03, 1.02).live(0.3, 1.06, 1.02, neighbors_step_pu=0.02).suspect(HIGH)
    assert Stand().live(1, 1.03, 1.02).live(0.3, 1.06, 1.02, neighbors_step_pu=-0.02).suspect(HIGH)


def test_a_jump_that_nobody_shares_is_suspect_until_it_is_undone():
    stand = Stand().live(1, 1.03, 1.03).live(60, 1.048, 1.03)
    assert stand.suspect(HIGH) and not stand.suspect(LOW)
    stand.live(0.1, 1.03, 1.03)
    assert not stand.suspect(HIGH) and not stand.suspect(LOW)
