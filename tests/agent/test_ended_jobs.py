"""A fixed power hides the end of the job that it stands for, so it rests only inside the agent's own bounds."""

import random
from itertools import pairwise

import pytest
from agent.test_last_check import FREE, STEP_KW, Home
from rigs.boxes.driver_box import BATTERY_ROW


def below_a_reserve():
    home = Home(BATTERY_ROW, own_kw=5, soc=0.6)
    home.ratings.reserve_soc = 0.8
    return home


def test_no_command_discharges_below_a_reserve_once_the_job_has_ended():
    home = below_a_reserve()
    home.run(20, kw=-1.5)
    home.own_kw = 0
    assert sum(max(kw, 0) for kw in home.run(900, kw=-1.5)) / 3600 < 0.02


@pytest.mark.parametrize(("way", "soc", "reserve_soc"), [(1, 0.6, 0.8), (1, 0.15, 0), (-1, 0.95, 0)])
def test_whatever_its_zone_asks_no_fixed_power_rests_beyond_a_bound(way, soc, reserve_soc):
    for seed in range(30):
        dice, home = random.Random(seed), Home(BATTERY_ROW, own_kw=4 * way, soc=soc)
        home.ratings.reserve_soc, told_kws = reserve_soc, []
        for _ in range(10):
            home.own_kw = dice.choice([home.own_kw, 0, way * dice.uniform(0, 5)])
            kw = dice.choice([0, dice.uniform(-5, 5)])
            for _ in range(dice.choice([1, 5, 30, 400])):
                home.poll(kw=kw)
                told_kws.append(0 if home.span == FREE else way * home.kw)
        assert not any(kw > 0.01 and len({kw, *told_kws[at : at + 3]}) == 1 for at, kw in enumerate(told_kws[:-2])), (
            seed
        )


def called_by_its_own_job(home, seconds):
    """The zone's call grows while the battery gives over 3.5 kW, and fades otherwise."""
    kws, call_kw = [], 0
    for _ in range(seconds):
        call_kw = min(max(call_kw + 0.1 * (home.kw - 3.5), 0), 10)
        kws += home.run(1, kw=-call_kw)
    return kws


def test_a_job_whose_return_brings_the_call_back_waits_for_the_next_look():
    kws = called_by_its_own_job(below_a_reserve(), 1800)
    assert sum(kw <= 3.5 < next_kw for kw, next_kw in pairwise(kws)) <= 7
    assert max(abs(next_kw - kw) for kw, next_kw in pairwise(kws)) <= STEP_KW + 0.01


@pytest.mark.parametrize(("seconds", "wanted"), [(12, {"idle": True}), (12, {"kw": 1}), (380, {})])
def test_it_runs_again_at_a_pause_at_a_call_for_more_or_at_that_look(seconds, wanted):
    home = below_a_reserve()
    assert called_by_its_own_job(home, 100)[-1] == 0
    assert (home.run(seconds, **wanted)[-1], home.span) == (5, FREE)


def test_nor_does_a_call_that_comes_and_goes_keep_a_command_beyond_the_bound():
    called_by_its_own_job(home := below_a_reserve(), 20)
    home.own_kw = 0
    assert sum(max(kw, 0) for kw in called_by_its_own_job(home, 900)) / 3600 < 0.02
