"""A push for the customers above a member regulator drags those below it, whose taps must make room."""

from dataclasses import replace

import numpy as np
import pytest
from member_feeders import run

from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.act.withholding import Withholding
from fairvolt.control.rules.corridor.regulators.drag import Drag
from fairvolt.control.settings import NOBODY, blank_settings
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.units import TICK_S

ONE, NO_NEWS = np.array([0]), np.zeros((1, 2), np.float32)


def drag():
    settings = blank_settings(1)
    settings["swing_pu"] = 0.1
    return Drag(Lanes(settings, np.full((1, 1), NOBODY), np.ones(1, bool))), Withholding(settings)


def follow(lane, v_pu, commons, resuming=False, section_pu=NO_NEWS):
    """What it follows of each ratio, and whether it then still bears the push."""
    strain_pu = np.array([[1 - v_pu, v_pu - 1]], np.float32)
    dragged, withholding = lane
    leeway = dragged.leeway(ONE, strain_pu, section_pu, np.array([resuming]), brace=0 * strain_pu)
    steps = [(dragged.step(ONE, strain_pu)[0, 0], withholding.step(np.float32([u]), leeway)[0]) for u in commons]
    return [ratio for _, ratio in steps], steps[-1][0]


def test_without_room_it_follows_a_sudden_push_at_the_pace_of_its_taps():
    ratios, bearing = follow(drag(), 0.954, [-0.6] * 101)
    assert ratios[0] == 0
    assert ratios[-1] == pytest.approx(-10 * 0.003 / 0.1, abs=0.01)
    assert bearing


def test_it_follows_a_planned_push_and_one_that_helps_it_in_full():
    ramp = np.linspace(0, -0.3, 100)
    assert follow(drag(), 0.954, ramp)[0] == pytest.approx(ramp, abs=1e-6)
    assert follow(drag(), 0.954, [0.6])[0] == pytest.approx([0.6])


def test_it_is_back_with_its_group_before_fairness_is_due():
    assert follow(drag(), 0.954, [-2.0] * round(28 / TICK_S))[0][-1] == pytest.approx(-2, abs=0.02)


def test_after_a_restart_the_plan_is_no_sudden_push():
    assert follow(drag(), 0.954, [-0.6], resuming=True)[0] == pytest.approx([-0.6])


def test_out_of_band_it_takes_no_more_and_soon_stops_bearing():
    ratios, bearing = follow(drag(), 0.949, [-0.6] * round(4 / TICK_S))
    assert ratios[-1] == 0
    assert not bearing


def test_it_takes_no_more_while_another_customer_of_its_section_is_out_of_band():
    assert follow(drag(), 0.97, [-0.6] * 50, section_pu=np.float32([[0.06, 0]]))[0][-1] == 0


@pytest.mark.parametrize("seed", [120093, 120198])
def test_a_run_that_opens_with_customers_out_of_band_above_the_regulator_does_no_harm_below_it(seed):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    scenario = draw_case(seed, "feeders", "member").scenario
    found = run(replace(scenario, events=()), 35)
    assert found.broken == []
    assert found.summary["v_max_pu"] > 1.05
