"""Half of the roofs of a weak street are tripled at once, at a high noon and with real meters."""

from dataclasses import replace

import pytest
from control.test_changed_devices import REAL_METERS, rerate, street  # noqa: F401
from known_faults import assert_kept
from rigs.runs.zone_runs import play


@pytest.mark.parametrize("seed", [None, 10, 11])
def test_a_spilling_zone_stays_fair_after_raises(street, seed):  # noqa: F811
    world = street(12, 18, [3, 6, 9, 12], REAL_METERS, source_pu=1.04, solar=1, load=0.25)
    world = replace(world, seed=seed or world.seed)
    run = play(world, 90, [rerate(f"roof{n}", 3, 20) for n in (2, 4, 7, 9, 10, 11)], every_ticks=10)
    assert_kept(run.summary)
