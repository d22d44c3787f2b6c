"""The time that a host counts for deadlines, when its steps come unevenly."""

import pytest

from fairvolt.control.clocks.host_time import HostTime


@pytest.mark.parametrize("steps", [[(0.29, 1), (0.41, 6)], [(0.25, 1), (0.25, 1), (0.5, 8)], [(0.05, 1), (0.15, 1)]])
def test_it_counts_all_the_time_that_both_its_clock_and_the_ticks_show(steps):
    time, clock_s, tick = HostTime(), 0.0, 0
    time.step(clock_s, tick)
    start_s = time.counted_s
    for passed_s, ticks in steps * 5:
        clock_s, tick = clock_s + passed_s, tick + ticks
        time.step(clock_s, tick)
    assert time.counted_s - start_s == pytest.approx(clock_s)
