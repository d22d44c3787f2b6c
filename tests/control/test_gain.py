"""What a controller learns of its inverter's gain, from a real meter."""

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.runs.one_part import as_lanes, started
from rigs.runs.zone_runs import zone

from fairvolt.commissioning.commission import commission
from fairvolt.compiled import kernel
from fairvolt.control.inverter.model import Gain
from fairvolt.control.registry.rating import METER_SHARE
from fairvolt.signals import MEASUREMENT
from fairvolt.units import KVAR_SHARE, TICK_S

LAG_S = 2.2
METERS = {
    "high": lambda share: share + 0.012,
    "low": lambda share: share - 0.012,
    "coarse": lambda share: round(share / 0.04) * 0.04,
}


@kernel
def made_up(gain, seen, kvar):
    gain[0].watch(seen[0])
    if gain[0].is_off(seen[0]):
        gain[0].learn(seen[0])
    return gain[0].made_up(kvar[0])


def given_after_a_step(meter, first, then, first_limit=1.0, meter_share=0.0, lift_tick=600, fades=False):
    """The share of its vars that a sound inverter gives at each tick, after a minute at `first`."""
    settings = commission(zone(4, poll_s=1.0, dead_s=0.5, lag_s=LAG_S)).settings[:1]
    gain = started(Gain, settings, meter_share)
    measured, most_kvar = np.zeros(1, MEASUREMENT), KVAR_SHARE * settings["kva"]
    measured["sun_kw"], written, given = settings["kw"], 0.0, [0.0]
    for tick in range(lift_tick + 300):
        if fades:
            measured["sun_kw"] = 0.2 * first_limit * settings["kva"] if tick < lift_tick else settings["kw"]
        kvar = made_up(gain, as_lanes(measured), most_kvar * np.float32(first if tick < lift_tick else then))
        measured["cmd_kvar"] = np.clip(kvar, -most_kvar, most_kvar)
        if tick % 10 == 0:
            written, measured["q_kvar"] = (measured["cmd_kvar"] / most_kvar).item(), most_kvar * meter(given[-1])
        aim = min(written, first_limit if tick < lift_tick else 1)
        given.append(given[-1] + (aim - given[-1]) * TICK_S / LAG_S)
    return np.array(given[lift_tick:])


@pytest.mark.parametrize("then", [0.4, 1, -1])
@pytest.mark.parametrize("meter", METERS)
def test_a_meter_that_is_a_little_off_at_a_small_command_does_not_spoil_a_large_one(meter, then):
    for first in 0.015, 0.025, 0.06:
        given = given_after_a_step(METERS[meter], first, then)
        assert abs(given[round(4 * LAG_S / TICK_S) :] - then).max() < 0.06


@pytest.mark.parametrize("meter_share", [0, METER_SHARE])
@pytest.mark.parametrize(
    ("first", "limit"),
    [(0.6, 0.3), (0.8, 0.7), (0.85, 0.25), (0.93, 0.25), (0.93, 0.7), (0.95, 0.5), (0.99, 0.5), (1, 0.3)],
)
def test_an_inverter_whose_own_limit_has_lifted_gives_no_more_than_is_wanted(first, limit, meter_share):
    wanted = limit + 0.1
    assert given_after_a_step(lambda share: share, first, wanted, limit, meter_share).max() < wanted + 0.02


@pytest.mark.parametrize(("first", "limit"), [(0.3, 0.09), (0.5, 0.15), (0.6, 0.15)])
def test_nor_does_one_whose_limit_was_so_low_that_it_seemed_off_once_asked_for_more(first, limit):
    assert given_after_a_step(lambda share: share, first, limit, limit).max() < limit + 0.02


@still_broken("until it has been asked for more, nothing tells the limit from a low gain")
def test_nor_does_one_whose_limit_lifts_just_as_it_is_asked_for_more():
    most = given_after_a_step(lambda share: share, 0.6, 0.4, 0.3, lift_tick=120).max()
    assert most <= 1
    assert_mended(most < 0.42, most)


@still_broken("a trial that such a meter can see is an overshoot")
def test_nor_does_it_with_an_agents_meter():
    most = given_after_a_step(lambda share: share, 0.6, 0.4, 0.3, METER_SHARE, lift_tick=120).max()
    assert most < 0.7
    assert_mended(most < 0.42, most)


@pytest.mark.parametrize("lift_tick", [120, 150, 180])
def test_vars_that_fade_in_a_low_sun_do_not_pass_for_a_weak_inverter(lift_tick):
    assert given_after_a_step(lambda share: share, 0.55, -0.5, 0.45, lift_tick=lift_tick, fades=True).min() > -0.52
