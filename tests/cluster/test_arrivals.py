"""Answers wait in their devices' rows."""

import numpy as np
import pytest

from fairvolt.cluster.grid_process.arrivals import Arrivals
from fairvolt.wire.answers import ANSWER


def answers(devices, first_mark):
    rows = np.zeros(len(devices), ANSWER)
    rows["command"]["device"] = rows["report"]["device"] = devices
    rows["command"]["tick"] = first_mark + np.arange(len(devices))
    return rows


@pytest.mark.parametrize("seed", range(20))
def test_each_device_gets_its_own_hosts_answers_in_order_though_the_part_grows(seed):
    rng = np.random.default_rng(seed)
    ids, hosts, count, mark = rng.permutation(60)[:40], rng.integers(0, 3, 40), 20, 0
    arrivals = Arrivals(ids[:count], hosts[:count])
    for _ in range(10):
        expected = {}
        for _ in range(rng.integers(6)):
            rows, host = answers(rng.integers(0, 70, rng.integers(50)), mark := mark + 100), int(rng.integers(3))
            rows["command"]["device"] += rng.random(len(rows)) < 0.1
            arrivals.add(rows, host)
            for row in rows[rows["command"]["device"] == rows["report"]["device"]]:
                if row["report"]["device"] in ids[:count][hosts[:count] == host]:
                    expected.setdefault(int(row["report"]["device"]), []).append(int(row["command"]["tick"]))
            if rng.random() < 0.2:
                count, earlier = count + 1, arrivals
                (arrivals := Arrivals(ids[:count], hosts[:count])).take_over(earlier)
        found = {}
        for early, late in arrivals.take(np.array([7])):
            assert set(early["report"]["device"]) <= set(ids[:7]) and set(late["report"]["device"]) <= set(ids[7:])
            for row in *early, *late:
                found.setdefault(int(row["report"]["device"]), []).append(int(row["command"]["tick"]))
        assert found == expected


def test_a_host_that_floods_displaces_only_its_own_answers():
    arrivals = Arrivals(np.arange(2), np.arange(2))
    arrivals.add(answers([0] * 1000, 0), 0)
    arrivals.add(answers([1], 0), 1)
    flood, other = zip(*arrivals.take(np.array([1])), strict=True)
    assert (sum(map(len, flood)), sum(map(len, other))) == (32, 1)
