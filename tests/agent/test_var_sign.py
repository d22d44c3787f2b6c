"""Under an engagement that did not note its meter's sign, with a real inverter's lag."""

import math
import random

import pytest
from rigs.boxes.driver_box import SOLAR_ROW, settings_of

from fairvolt.agent.inverter import Reading
from fairvolt.agent.state import State
from fairvolt.agent.var_sign import MeterSign

LAG_S = 2.2


def seconds_until_doubt(commands_kvar, gain):
    sign = MeterSign(settings_of(SOLAR_ROW, ("127.0.0.1", 1), {"poll_s": 1, "lag_s": LAG_S, "dead_s": 0.5}))
    kvar = 0
    for second, commanded in enumerate(commands_kvar):
        sign.follow(Reading(second, 1, 4, kvar, 4, None), commanded)
        if sign.has_changed(State()):
            return second
        kvar += (gain * commanded - kvar) * -math.expm1(-1 / LAG_S)
    return math.inf


@pytest.mark.parametrize("kvar", [-2.4, 0.3])
def test_a_mirrored_output_ends_the_vars_within_seconds(kvar):
    assert seconds_until_doubt([kvar] * 30, gain=-1) <= 7


@pytest.mark.parametrize("gain", [1, 0.3, 0])
def test_reversals_and_a_weak_inverter_do_not(gain):
    chance = random.Random(0)
    commands = [kvar for _ in range(3000) for kvar in [chance.uniform(-2.4, 2.4)] * chance.randint(2, 9)]
    assert seconds_until_doubt(commands, gain) == math.inf
