"""Boxes that take over from the inverters' own curves."""

import pytest
from known_faults import assert_kept
from rigs.runs.zone_runs import needing, play, zone

REAL_METERS = {"step_pu": 0.00042, "poll_s": 1.0, "dead_s": 0.5, "lag_s": 2.2}


@pytest.mark.parametrize("seed", [1, 2])
def test_the_first_plan_asks_for_the_spill_that_own_curves_were_giving(seed):
    run = play(needing(-1.8, zone(10, seed, battery_share=0, own_curve="ieee1547", **REAL_METERS)), 40)
    assert_kept(run.summary)
    assert run[:1].curtailed_kw.min() > 0 and (run.v_pu.max(axis=1) > 1.05).mean() * 40 < 8
