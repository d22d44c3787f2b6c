"""A push for the customers above a member regulator drags those below it, whose taps must make room."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.member_feeders import run

from fairvolt.compiled import kernel
from fairvolt.control.rules.corridor.act.withholding import Withholding
from fairvolt.control.rules.corridor.regulators.drag import Drag
from fairvolt.control.rules.corridor.regulators.values import Leeway
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.sensing.reading import LOW
from fairvolt.control.settings import blank_settings
from fairvolt.launch.campaign.draw import draw_case
from fairvolt.units import TICK_S


def drag():
    settings, parts = blank_settings(1), (Drag(1), Withholding(1))
    settings["swing_pu"] = 0.1
    for part in parts:
        part.start(settings)
    return parts


@kernel
def step(dragged, withholding, voltage, leeway, section_pu, resuming, common):
    for side in range(2):
        dragged[0].allow(leeway[0], side, voltage[0], section_pu[side], resuming, 0.0)
    return withholding[0].step(common, leeway[0]), dragged[0].step(LOW, voltage[0].strain_pu[LOW])


def follow(lane, v_pu, commons, resuming=False, section_pu=(0, 0)):
    """What it follows of each ratio, and whether it then still bears the push."""
    voltage, leeway = Voltage(1), Leeway(1)
    voltage.strain_pu = 1 - v_pu, v_pu - 1
    steps = [step(*lane, voltage, leeway, np.float32(section_pu), resuming, np.float32(u)) for u in commons]
    return [ratio for ratio, _ in steps], steps[-1][1]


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
    assert follow(drag(), 0.97, [-0.6] * 50, section_pu=(0.06, 0))[0][-1] == 0


@pytest.mark.parametrize("seed", [120093, 120198])
def test_a_run_that_opens_with_customers_out_of_band_above_the_regulator_does_no_harm_below_it(seed):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    scenario = draw_case(seed, "feeders", "member").scenario
    found = run(replace(scenario, events=()), 35)
    assert found.broken == []
    assert found.summary["v_max_pu"] > 1.05
