"""Zones whose swing was commissioned at about half of the truth, with real meters."""

import numpy as np
import pytest
from rigs.grids.member_feeders import SLOW
from rigs.runs.zone_runs import play, zone

from fairvolt.commissioning.commission import commission
from fairvolt.compiled import kernel
from fairvolt.control.rule import View
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.ringing import Ringing
from fairvolt.control.sensing.reading import Reading
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.launch.campaign.traits import Wishes

ONE, YES = np.ones(1, np.float32), np.ones(1, bool)
T_S = np.arange(600) / 10
SWING_PU, WAVE_PU = 0.05, 0.03 * np.sin(T_S / 2)


@kernel
def step(ringing, reading):
    ringing[0].step(reading[0])


def multiple_after(v_pu, helped_pu):
    """Of a controller at the far end. The test dictates its voltage, and what its ratio should do to that."""
    settings = commission(zone(10)).settings
    settings = settings[[settings["swing_pu"][:, 1].argmax()]]
    settings["swing_pu"] = settings["zone_swing_pu"] = SWING_PU
    reading, ringing = Reading(1), Ringing(1)
    reading.start(settings)
    ringing.start(settings, Terms(settings))
    for now_pu, applied in zip(v_pu.tolist(), (helped_pu / SWING_PU).tolist(), strict=True):
        reading.step(View(ONE, ONE * now_pu, YES, 0 * ONE, ONE, 0 * ONE, None).lanes, ONE * applied)
        step(ringing, reading)
    return ringing.multiple[0]


@pytest.mark.parametrize(("times", "multiple"), [(1, 1), (2, 1.7), (5, 3)])
def test_a_ring_raises_its_swing_until_that_explains_its_moves(times, multiple):
    assert multiple_after(1.03 + WAVE_PU, WAVE_PU / times) == pytest.approx(multiple)


def test_one_overshoot_and_its_rebound_raise_nothing():
    wave_pu = WAVE_PU * (4 * np.pi > T_S)
    assert multiple_after(1.03 + wave_pu, wave_pu / 2) == 1


def test_clouds_that_it_only_answers_raise_nothing():
    assert multiple_after(1.03 + WAVE_PU, -WAVE_PU / 2) == 1


def test_steps_of_the_weather_that_it_corrects_raise_nothing():
    way, corrected = np.where(T_S % 16 < 8, 1, -1), np.minimum(T_S % 8 / 3, 1)
    assert multiple_after(1 + way * (0.07 - 0.03 * corrected), way * 0.03 * (0.5 - corrected)) == 1


def test_a_quiet_quarter_of_an_hour_takes_a_part_back():
    wave_pu = np.r_[WAVE_PU, np.full(9100, WAVE_PU[-1])]
    assert multiple_after(1.03 + wave_pu, wave_pu / 5) == pytest.approx(2.5)


def test_a_feeder_that_rang_from_a_sun_step_on_comes_to_rest():
    pytest.importorskip("dss")
    world = draw_case(7720138, "feeders", "own", Wishes(("real-meters",))).scenario
    assert world.inverters.swing_error < 0.6 and world.inverters.poll_s == SLOW["poll_s"]
    run = play(world, 150)
    assert np.ptp(run[35:60].v_pu, axis=0).max() > 0.2 and np.ptp(run[110:].v_pu, axis=0).max() < 0.03
    assert run[110:].in_band and 0.95 < run[50:].v_pu.min() < run[50:].v_pu.max() < 1.06
