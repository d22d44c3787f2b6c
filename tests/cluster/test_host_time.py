"""A host's time through freezes and wrong clocks. Each step is (the host's clock, the measurement's tick)."""

import numpy as np
import pytest
from rigs.drills.hosts import village
from rigs.processes.newcomer import plan_join

from fairvolt.control.clocks.host_time import HostTime
from fairvolt.control.rule import Decision, Rule
from fairvolt.grid.simulator import Grid
from fairvolt.host.grid_clock import GridClock
from fairvolt.scenario.join import with_device
from fairvolt.simulation.region_run import VirtualCluster

STEADY = [(tick / 10, tick) for tick in range(-20, 1)]


def times_s(steps):
    time, times = HostTime(), []
    for clock_s, tick in [*STEADY, *steps]:
        time.step(clock_s, tick)
        times.append(time.now_s)
    return times[len(STEADY) :]


@pytest.mark.parametrize("frozen_s", [0.9, 1.3, 3.3, 20])
@pytest.mark.parametrize("backlog_ticks", [1, 5, 9])
def test_a_freeze_counts_at_once_and_only_once_however_late_its_gap_shows(frozen_s, backlog_ticks):
    now = round(10 * frozen_s)
    steps = [(frozen_s, backlog_ticks), (frozen_s + 0.1, now + 1), (frozen_s + 0.2, now + 2)]
    assert times_s(steps) == pytest.approx([clock_s for clock_s, _ in steps], abs=1e-4)


@pytest.mark.parametrize("leap_s", [-3600, 3600])
def test_a_leap_of_the_clock_is_ignored(leap_s):
    assert times_s([(leap_s + 0.1, 1), (leap_s + 0.2, 2)]) == pytest.approx([0.1, 0.2])


@pytest.mark.parametrize("clock_s", [0.1, 3600.0], ids=["the clock stood still", "the clock ran"])
def test_a_long_sleep_is_told_from_a_leap_by_the_ticks(clock_s):
    assert times_s([(clock_s, 36_000), (clock_s + 0.1, 36_001)]) == pytest.approx([3600, 3600.1], abs=0.01)


def test_a_grid_that_stalls_and_catches_up_does_not_move_the_time():
    steps = [(5.0, 1), (5.1, 5), (5.6, 25), (5.7, 29), (6.7, 67), (6.8, 68)]
    assert times_s(steps) == pytest.approx([clock_s for clock_s, _ in steps])


def test_a_host_whose_first_measurements_are_old_does_not_run_ahead():
    time = HostTime()
    for clock_s, tick in (100.0, 10), (100.1, 11), (100.2, 42):
        time.step(clock_s, tick)
    assert time.now_s == 100.2


def test_deadlines_count_whole_ticks_through_jitter():
    time, counted_s = HostTime(), []
    for clock_s, tick in [*STEADY, (0.13, 1), (0.19, 2), (0.42, 4)]:
        time.step(clock_s, tick)
        counted_s.append(time.counted_s)
    assert np.diff(counted_s[-4:]) == pytest.approx([0.1, 0.1, 0.2])


def test_a_device_installed_during_a_freeze_keeps_its_hosts_time():
    seen_s = []

    class Watch(Rule):
        def step(self, view, heard):
            seen_s.append(view.now_s)
            return Decision(np.zeros(len(view.now_s), np.float32), np.zeros(len(view.now_s), np.uint8))

    world, hosts = village(), np.zeros(24, int)
    node, grid = VirtualCluster(world, Watch, hosts, 1).node, Grid(world, lambda block: None)
    for tick in range(20):
        node.step(tick, tick / 10, grid.step())
    join = plan_join(world, hosts, 100, {"device": "new", "bus": world.buses.name[-1], "kind": "sensor"})
    grid.grow(with_device(world, join))
    backlog = [grid.step() for _ in range(32)]
    node.join(join)
    node.step(21, 5.0, backlog[1])
    node.step(51, 5.1, backlog[31])
    assert seen_s[-1].tolist() == [5.1] * 25


@pytest.mark.parametrize(("starts", "tick", "passed_s"), [(2, 1, 0.1), (2, 30, 3), (1, 1, 5)])
def test_only_a_restart_of_the_grid_process_stops_the_clock_and_only_while_ticks_stand_still(starts, tick, passed_s):
    clock = GridClock(100)
    assert [clock.at_step(0, 0, {7: 1}), clock.at_step(5, tick, {7: starts})] == pytest.approx([100, 100 + passed_s])
