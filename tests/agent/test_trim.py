"""Commands that go further inside a cut, for the sake of a meter, give up no more than that meter needs."""

import math
import random
from types import SimpleNamespace

import pytest
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, settings_of

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint

KW, KVA, KVAR = 5.0, 5.6, 2.464


def lagging(gap):
    return 0.365 * gap


def outputs(row, wanted, follow=lagging, meter=lambda kw, kvar: (kw, kvar), sun=lambda second: KW, nameplate_kw=None):
    """Its true kW and kvar at each of 300 polls, from all of its power."""
    settings = settings_of(row, ("127.0.0.1", 1), told={"poll_s": 1, "lag_s": 2.2})
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(nameplate_kw, nameplate_kw, *[None] * 4), make=""))
    values, kw, kvar, shown = ControlValues(settings), KW, 0.0, []
    for second in range(300):
        reading = values.interpret(Reading(second, 1, *meter(kw, kvar), sun(second), 0.5))
        aim_kvar, aim_kw = values.of(wanted, reading, ratings, False).values()
        assert abs(aim_kvar) <= wanted.scale * KVAR + 1e-6 and aim_kw <= wanted.scale * KW
        assert math.hypot(aim_kw, aim_kvar) <= wanted.scale * KVA + 1e-6
        kw, kvar = kw + follow(min(aim_kw, sun(second)) - kw), kvar + follow(aim_kvar - kvar)
        shown.append((kw, kvar))
    return shown


@pytest.mark.parametrize(("scale", "nameplate_kw"), [(0.5, None), (0.1, None), (1, 7)])
def test_a_meter_of_vars_that_is_off_costs_no_sun(scale, nameplate_kw):
    wanted = SetPoint(0, -scale * KVAR, scale, True)
    kw, kvar = outputs(SOLAR_ROW, wanted, meter=lambda kw, kvar: (kw, kvar - 0.2), nameplate_kw=nameplate_kw)[-1]
    assert kw > 0.98 * scale * KW
    assert 0.2 - kvar <= scale * KVAR


@pytest.mark.parametrize(
    "follow", [lambda gap: 0.1 * gap, lambda gap: min(max(gap, -0.05), 0.05)], ids=["a longer lag", "its own ramp"]
)
@pytest.mark.parametrize(("row", "kw"), [(SOLAR_ROW, 0), (BATTERY_ROW, 2.5)])
def test_an_inverter_that_is_slower_than_recorded_gets_its_share_back(row, kw, follow):
    shares = [kw / KW for kw, _ in outputs(row, SetPoint(kw, 0, 0.5, True), follow)[150:]]
    assert 0.48 < min(shares) <= max(shares) <= 0.5


def test_a_few_bad_readings_cost_no_sun_for_long():
    errors = iter([0] * 40 + [0.4] * 10 + [0] * 250)
    shown = outputs(SOLAR_ROW, SetPoint(0, 0, 0.5, True), meter=lambda kw, kvar: (kw + next(errors), kvar))
    assert min(kw for kw, _ in shown[100:]) > 0.48 * KW


def test_a_cloud_does_not_undo_what_a_meter_needs():
    def sun(second):
        return 1.0 if 100 < second < 200 else KW

    shown = outputs(SOLAR_ROW, SetPoint(0, 0, 0.5, True), meter=lambda kw, kvar: (kw + 0.2, kvar), sun=sun)
    assert max(kw for kw, _ in shown[45:]) + 0.2 <= 0.5 * KW


@pytest.mark.parametrize("seed", range(5))
def test_a_noisy_meter_costs_no_more_than_its_noise(seed):
    noise = random.Random(seed).uniform
    shown = outputs(SOLAR_ROW, SetPoint(0, 0, 0.5, True), meter=lambda kw, kvar: (kw + noise(-0.05, 0.05), kvar))
    assert min(kw for kw, _ in shown) > 0.47 * KW
