"""Hosts that start with different clocks."""

from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from known_faults import assert_kept
from rigs.runs.zone_runs import device_at, needing, play, zone

from fairvolt.compiled import Doubles, Indices, kernel
from fairvolt.control.clocks import zone_clock
from fairvolt.scenario.model import RadioSettings

LANE = np.array([0])


class Clock(zone_clock.Clock):
    def __init__(self, count, least_hop_s=0):
        super().__init__(count)
        self.start(least_hop_s)

    @kernel
    def tick(self, host_s: Doubles) -> None:
        for row in range(len(self)):
            self[row].read(host_s[row])

    @kernel
    def follow(self, lane: Indices, stamp_s: Doubles) -> None:
        for delivery, row in enumerate(lane):
            self[row].hear(stamp_s[delivery])
        for row in lane:
            self[row].catch_up()


def ramp_with_one_clock_ahead(ahead_s, delay_ms):
    world = replace(needing(-0.8, zone(300)), solar=0.3, radio=RadioSettings(delay_ms=delay_ms))
    clock = {"at_s": 0, "kind": "clock", "by_s": ahead_s, "devices": [device_at(world, 0)]}
    return play(world, 70, [clock, {"at_s": 35, "kind": "solar", "to": 1.0, "over_s": 60}], hosts=300)


@pytest.mark.parametrize(
    ("ahead_s", "delay_ms"), [(0, (400, 400)), (3600, (400, 400)), (2.5, (400, 400)), (-3600, (300, 450))]
)
def test_a_zone_on_a_slow_radio_stays_fair_through_a_ramp(ahead_s, delay_ms):
    assert_kept(ramp_with_one_clock_ahead(ahead_s, delay_ms).summary)


def test_a_radio_that_is_quicker_than_commissioned_does_not_run_zone_time_away():
    clock, ring = Clock(12, least_hop_s=0.9), np.arange(12)
    host_s = np.where(ring == 0, 3600.0, 0.0)
    clock.tick(host_s)
    for tick in range(1, 300):
        stamp_s = clock.time_s[:]
        clock.tick(host_s + tick / 10)
        clock.follow(np.r_[ring, ring], np.r_[np.roll(stamp_s, 1), np.roll(stamp_s, -1)])
    assert np.ptp(clock.time_s[:]) < 0.2 and clock.time_s[:].max() < 3630 + 12 * 0.9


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
        sent_s = clock.time_s[:]
        clock.tick(np.array([0, 3600]) + tick / 10)
        clock.follow(np.array([0, 1]), sent_s[::-1].copy())
    np.testing.assert_allclose(clock.time_s[:], 3699.9, atol=1e-6)
