"""An ordered band, a standby curve and a cut to nothing each excuse no more than they must."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import broken, doctored, feeder, judge, play, state, steps
from rigs.grids.tiny_grids import tiny

from fairvolt.scenario.events import with_events
from fairvolt.signals import Why

EVERY = slice(None)


@pytest.mark.parametrize(("far_load_kw", "verdict"), [(7, "broken"), (21, "excused")])
def test_under_an_ordered_band_only_a_true_conflict_excuses_unequal_shares(far_load_kw, verdict):
    devices = [{"bus": 1, "kind": "solar", "kw": 8}, {"bus": 2, "kw": 8}]
    world = tiny([-1, 0, 0], devices, links=[(0, 1)], duration_s=60, r_ohm=2, load_kw=[0, 0, far_load_kw])
    block = play(world, ratio=steps((0, [-0.05, 0.05])))
    band = {"at_s": 1, "kind": "order", "order": "band", "zone": world.zones[0], "band_pu": [0.98, 1.02]}
    assert block.v_pu[-1].min() < 0.99 and block.v_pu[-1].max() > 1.01
    assert state(judge(with_events(world, [band]), block), "fairness") == verdict
    assert broken(judge(world, block), "fairness") == {"unfair"}


@pytest.mark.parametrize(
    ("lag_s", "left_s", "in_time"), [(0.2, 3, True), (0.2, 8, False), (2, 8, True), (2, 13, False)]
)
def test_a_restarted_controller_leaves_its_inverter_to_the_curve_only_for_so_long(lag_s, left_s, in_time):
    world = feeder(duration_s=25, lag_s=lag_s)
    block = doctored(play(world), "command_age_ticks", 5, 5.5 + left_s, EVERY, 100)
    block = replace(doctored(block, "why", 5, 5.5, EVERY, Why.WAITING), curve=np.ones_like(block.curve))
    assert judge(world, block, mode="run")["real_time"]["kept"] == in_time


@pytest.mark.parametrize(("kvar", "breaches"), [(0.01, set()), (0.5, {"unfair"})])
def test_an_inverter_that_is_cut_to_nothing_is_forgiven_only_the_last_of_its_lag(kvar, breaches):
    world = feeder(duration_s=45)
    block = doctored(play(world, ratio=steps((0, [0, 0.5, 0.5, 0.5]))), "scale", 1, 45, 0, 0)
    assert broken(judge(world, doctored(block, "q_kvar", 1, 45, 0, kvar)), "fairness") == breaches
