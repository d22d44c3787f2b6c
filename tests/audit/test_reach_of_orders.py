"""An order excuses only those who can have it, and a ramp toward neutral only at its full pace."""

import math
from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import audit, broken, doctored, feeder, judge, play, state, steps
from rigs.grids.tiny_grids import tiny

from fairvolt.scenario.events import with_events
from fairvolt.signals import Why


def ordered(world, *events):
    orders = [{"kind": "order", "zone": world.zones[0]} | each if "order" in each else each for each in events]
    return with_events(world, orders)


def test_a_band_that_one_silent_device_has_hides_no_swing_of_the_others():
    bands = [{"at_s": s, "order": "band", "band_pu": [0.951, 1.049], "via": "d0", "for_s": 15} for s in (15, 45)]
    world = ordered(feeder(duration_s=70), {"at_s": 0, "kind": "load", "to": 2}, {"at_s": 5, "kind": "silence"}, *bands)
    summary = audit(world, ratio=lambda t_s: 0.2 + 0.1 * math.sin(t_s), silent=steps((5, 1)))
    assert broken(summary, "fallback") == {"oscillates"}


def test_a_reserve_that_no_battery_can_have_excuses_no_idle_one():
    cut_off = {"at_s": 1, "kind": "partition", "devices": ["d3"]}
    reserve = {"at_s": 5, "order": "reserve", "soc": 0.2, "via": "d3"}
    summary = audit(ordered(feeder(), cut_off, reserve), ratio=steps((0, [0, 0.3, 0, 0.3])))
    assert broken(summary, "fairness") == {"unfair"}


@pytest.mark.parametrize(("falls_in_s", "breaches"), [(1, set()), (40, {"order not obeyed"})])
def test_a_paused_device_has_the_time_of_its_ramp_even_if_it_falls_silent(falls_in_s, breaches):
    world = ordered(feeder(ramp_kw_s=0.2), {"at_s": 30, "order": "pause"}, {"at_s": 35, "kind": "silence"})
    summary = audit(world, ratio=lambda t_s: min(max(1 - (t_s - 30) / falls_in_s, 0), 1), silent=steps((35, 1)))
    assert broken(summary, "durability") == breaches


UNCONFIRMED_RESERVE = {"at_s": 2, "order": "reserve", "soc": 0.45, "held_by": []}


@pytest.mark.parametrize(
    ("floor", "ratio", "breaches"), [(0.2, 0.6, set()), (0.45, 0.6, set()), (0.2, [0, 0.6, 0, 0.6], {"unfair"})]
)
def test_a_battery_that_may_have_a_reserve_answers_by_either_floor(floor, ratio, breaches):
    block = play(feeder(battery={"soc": 0.5, "soc_min": floor}), ratio=steps((0, ratio)))
    summary = judge(ordered(feeder(battery={"soc": 0.5, "soc_min": 0.2}), UNCONFIRMED_RESERVE), block)
    assert broken(summary, "fairness") == breaches


def test_such_batteries_are_no_new_group_for_good():
    world = tiny([-1, 0], [{"bus": 1}], duration_s=30, load_kw=[0, 70])
    assert broken(audit(ordered(world, UNCONFIRMED_RESERVE)), "voltage") == broken(audit(world), "voltage") != set()


@pytest.mark.parametrize(("falls_in_s", "breaches"), [(1, set()), (80, {"order not obeyed"})])
def test_a_battery_under_a_reserve_has_the_time_of_its_ramp_too(falls_in_s, breaches):
    reserve = {"at_s": 30, "order": "reserve", "soc": 0.9}
    world = ordered(feeder(ramp_kw_s=0.3), reserve, {"at_s": 35, "kind": "silence"})
    summary = audit(world, ratio=lambda t_s: 2 * min(max(1 - (t_s - 30) / falls_in_s, 0), 1), silent=steps((35, 1)))
    assert broken(summary, "durability") == breaches


@pytest.mark.parametrize(
    ("says", "holders", "verdict"), [(True, [], "unproven"), (True, ["d0"], "excused"), (False, [], "broken")]
)
def test_a_pause_that_only_controllers_speak_of_proves_nothing(says, holders, verdict):
    pause = {"at_s": 2, "order": "pause", "id": "crew", "held_by": []}
    sag = {"at_s": 1, "kind": "load", "to": 2.4}
    world = ordered(feeder(duration_s=40), sag, pause, pause | {"at_s": 30, "held_by": holders})
    assert state(judge(world, doctored(play(world), "why", 2, 40, ..., Why.PAUSED * says)), "voltage") == verdict


def test_one_that_returns_to_a_paused_group_gets_no_crossing_time():
    crash = {"at_s": 1, "kind": "crash", "devices": ["d3"], "down_s": 39}
    world = ordered(feeder(duration_s=55), crash, {"at_s": 2, "order": "pause"})
    world = replace(world, radio=replace(world.radio, delay_ms=(1500, 1500)))
    script = {"down": steps((1, [0, 0, 0, 1]), (40, 0)), "epoch": steps((40, [0, 0, 0, 1]))}
    found = [audit(world, ratio=steps((40, [0, 0, 0, 0.2]), (until_s, 0)), **script) for until_s in (43, 47)]
    assert [broken(summary, "durability") for summary in found] == [set(), {"order not obeyed"}]


def test_whole_steps_that_come_seldom_are_no_ramp():
    world = ordered(feeder(ramp_kw_s=1, duration_s=80), {"at_s": 30, "order": "pause"})
    summary = audit(world, ratio=steps((0, 1), (30, 0)), down=lambda t_s: t_s >= 30 and round(t_s * 10) % 19 != 0)
    assert "order not obeyed" in broken(summary, "durability")


def test_a_running_controller_answers_for_a_ramp_that_it_leaves_standing():
    world = ordered(feeder(ramp_kw_s=0.2), {"at_s": 30, "order": "pause"}, {"at_s": 35, "kind": "silence"})
    found = []
    for stands_s in (0.5, 1.8):
        block = play(
            world, ratio=steps((0, 1), (30, 0)), silent=steps((35, 1)), down=steps((42, 1), (42 + stands_s, 0))
        )
        found.append(broken(judge(world, doctored(block, "running", 41, 45, ..., True)), "durability"))
    assert found == [set(), {"order not obeyed"}]


@pytest.mark.parametrize(("lag_s", "rules"), [(0, {"order not obeyed"}), (4.5, set())])
def test_a_timed_pause_runs_out_by_the_clock_while_a_grid_process_replays(lag_s, rules):
    pause = {"at_s": 1, "order": "pause", "for_s": 19, "held_by": ["d0", "d1", "d2", "d3"]}
    block = play(world := ordered(feeder(duration_s=22), pause), ratio=steps((15.5, 0.3)))
    block = replace(block, lag_s=np.float32(lag_s) * (np.arange(len(block)) >= 150))
    assert broken(judge(world, block, mode="run"), "durability") == rules
