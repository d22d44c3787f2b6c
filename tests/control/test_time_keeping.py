"""A controller's time through freezes and wrong clocks. Each step is (the host's clock, the measurement's tick)."""

import numpy as np
import pytest

from fairvolt.control.controllers import _Memory


def times_s(steps):
    memory, times = _Memory(1), []
    for host_s, tick in steps:
        memory.keep_time(np.array([host_s]), np.array([tick]), np.ones(1, bool))
        memory.unmeasured_s[:] = 0
        times.append(memory.time_s[0])
    return times


@pytest.mark.parametrize("frozen_s", [0.9, 1.3, 3.3, 20])
@pytest.mark.parametrize("backlog_ticks", [1, 5, 9])
def test_a_freeze_counts_at_once_and_only_once_however_late_its_gap_shows(frozen_s, backlog_ticks):
    now = round(10 * frozen_s)
    steps = [(0.0, 0), (frozen_s, backlog_ticks), (frozen_s + 0.1, now + 1), (frozen_s + 0.2, now + 2)]
    assert times_s(steps) == pytest.approx([host_s for host_s, _ in steps], abs=1e-4)


@pytest.mark.parametrize("leap_s", [-3600, 3600])
def test_a_leap_of_the_clock_is_ignored(leap_s):
    assert times_s([(0.0, 0), (leap_s + 0.1, 1), (leap_s + 0.2, 2)]) == pytest.approx([0, 0.1, 0.2])


def test_a_long_freeze_is_told_from_a_leap_by_its_gap():
    assert times_s([(0.0, 0), (3600.0, 36_000)]) == pytest.approx([0, 3600], abs=1e-3)
