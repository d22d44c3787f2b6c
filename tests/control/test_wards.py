"""A guardian answers for a neighbor that has gone, and spills nothing for one that only seems to have."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept, assert_mended, still_broken
from rigs.runs.zone_runs import device_at, needing, play, zone


@pytest.mark.parametrize(("devices", "seed"), [(14, 2), (20, 3)])
def test_no_sun_is_spilled_for_a_retired_neighbor_whose_panels_give_nothing(devices, seed):
    world = needing(-1.15, zone(devices, seed, battery_share=0))
    assert_kept(play(world, 70, [{"at_s": 5, "kind": "retire", "devices": [device_at(world, 1)]}]).summary)


CREEPS = still_broken("curves leave a bus so near the band that its zone is slow to spill for it")


@pytest.mark.parametrize(
    ("seed", "curves"),
    [(1, "no curves"), (2, "no curves"), pytest.param(1, "curves", marks=CREEPS), (2, "curves")],
    indirect=["curves"],
)
def test_the_buses_of_a_dead_third_come_back_with_time_to_spare(seed, curves):
    world = replace(needing(-1.05, zone(150, seed)), solar=0.3)
    events = [{"at_s": 2, "kind": "kill", "hosts": [0], "down_s": 40}, {"at_s": 8, "kind": "solar", "to": 1}]
    summary = play(world, 24, events, every_ticks=10).summary
    assert_kept(summary)
    assert_mended(summary["recovery_s"] < 6, summary["recovery_s"])


@pytest.mark.usefixtures("curves")
def test_a_wide_zone_that_spills_makes_up_for_a_dead_third_in_time():
    world = needing(-1.1168, zone(300, 517004))
    summary = play(world, 30, [{"at_s": 3, "kind": "kill", "hosts": [0], "down_s": 34}], every_ticks=50).summary
    assert_kept(summary)


@pytest.mark.parametrize("seed", [1, pytest.param(2, marks=still_broken("a survivor with few links hears too little"))])
def test_no_sun_is_spilled_for_dead_neighbors_whose_curves_hold_their_buses(seed):
    world = needing(-0.8, zone(150, seed))
    dead = world.devices.name[np.random.default_rng(seed).random(150) < 0.6].tolist()
    run = play(world, 65, [{"at_s": 15, "kind": "crash", "devices": dead, "down_s": 100}], every_ticks=10)
    assert not run[40:].curtailed_kw.any() and run.summary["excused"]["silent_share"] < 0.0022
    assert_kept(run.summary, "fairness: too often silent")
