"""From set-points to what is written."""

from itertools import pairwise
from types import SimpleNamespace

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, settings_of

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.points import UNUSED
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint


def outputs(shares, suns_kw, steady_polls=10, **told):
    """Of a 5 kW inverter that takes 25 polls to rise from nothing to full, told each poll what share to curtail."""
    settings = settings_of(SOLAR_ROW, ("127.0.0.1", 1), told=told)
    values, kw = ControlValues(settings), suns_kw[0]
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(*[None] * 6), make=""))
    for _ in range(steady_polls):
        values.interpret(Reading(0, 1, kw, 0, None, None))
    for share, sun_kw in zip(shares, suns_kw, strict=True):
        reading = values.interpret(Reading(0, 1, kw, 0, None, None))
        limit_kw = values.of(SetPoint(-share * reading.sun_kw, 0, 1, True), reading, ratings, False)["curtailment"]
        yield (kw := min(limit_kw, sun_kw, kw + 0.2))


def test_less_curtailment_never_gives_less_output():
    kw = [*outputs([0.9] * 10 + [0.3] * 30, [4] * 40)]
    assert (kw[10:], kw[-1]) == (sorted(kw[10:]), pytest.approx(0.7 * 4))


@still_broken("with no steady sun to recall, its guess grows past the true one")
def test_a_spill_that_begins_with_its_first_reading_keeps_to_its_share():
    kw = [*outputs([0.9] * 10 + [0.3] * 30, [4] * 40, steady_polls=0)]
    assert kw[10:] == sorted(kw[10:])
    assert_mended(kw[-1] == pytest.approx(0.7 * 4), kw[-1])


def test_a_cloud_under_a_limit_is_seen():
    assert [*outputs([0.5] * 30, [4] * 10 + [1] * 20)][-1] == pytest.approx(0.5)


def after_a_shadow(seconds, shaded_kw):
    suns_kw = [4] * 20 + [shaded_kw] * seconds + [4] * 120
    return [*outputs([0.3] * len(suns_kw), suns_kw, poll_s=1, lag_s=2.2, dead_s=0.5)][10:]


@pytest.mark.parametrize(("seconds", "shaded_kw"), [(1, 0.5), (5, 1), (10, 2)])
def test_a_passing_shadow_does_not_deepen_a_curtailment(seconds, shaded_kw):
    kw = after_a_shadow(seconds, shaded_kw)
    assert kw[-100] == kw[-1] == max(kw) == pytest.approx(0.7 * 4)


def test_after_a_longer_one_it_comes_back_to_its_share():
    kw = after_a_shadow(40, 1)
    assert kw[-1] == max(kw) == pytest.approx(0.7 * 4)


def test_a_quick_batterys_lagging_value_ramps_into_a_cut():
    settings = settings_of(BATTERY_ROW, ("127.0.0.1", 1), told={"ramp_kw_s": 1, "poll_s": 1, "lag_s": 2.2})
    values, written = ControlValues(settings), []
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(*[None] * 6), make=""))
    for second in range(-5, 0):  # it has no job
        values.interpret(Reading(second, 1, 0, 0, 0, 0.5))
    for kw, scale in [(-5, 1), (-4, 1), (-3, 1), (-2, 1), *[(-1, 0.2)] * 4]:
        commands = values.of(SetPoint(kw, 0, scale, True), Reading(0, 1, -5, 0, 0, 0.5), ratings, True)
        written.append(commands["battery power"])
        assert (values.scale == scale) == (abs(written[-1]) <= 5 * scale)
    assert max(abs(b - a) for a, b in pairwise(written)) <= 1 + 1e-9
    assert written[-1] == -1


@pytest.mark.parametrize("takes_span", [False, True])
@pytest.mark.parametrize("asked_kw", [[3, 2, 1, 0, 0], [4] * 5], ids=["its controller follows", "or not"])
def test_a_discharge_ramps_down_to_a_new_reserve(takes_span, asked_kw):
    settings = settings_of(BATTERY_ROW, ("127.0.0.1", 1), told={"ramp_kw_s": 1, "poll_s": 1})
    values, written = ControlValues(settings), [0]
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(*[None] * 6), make=""))
    for second in range(-5, 0):
        values.interpret(Reading(second, 1, 0, 0, 0, 0.5))
    for poll, kw in enumerate([1, 2, 3, 4, *asked_kw]):
        ratings.reserve_soc, reading = 0.8 * (poll >= 4), Reading(0, 1, written[-1], 0, 0, 0.5)
        kw = values.of(SetPoint(kw, 0, 1, True), reading, ratings, False, takes_span=takes_span)["battery power"]
        written.append(0 if kw == UNUSED else kw)
    assert written == pytest.approx([0, 1, 2, 3, 4, 3, 2, 1, 0, 0])


@pytest.mark.parametrize("kw", [0.007, -0.007])
def test_a_quick_battery_gives_a_small_share_and_then_lets_go(kw):
    settings = settings_of(BATTERY_ROW, ("127.0.0.1", 1), told={"poll_s": 1, "lag_s": 2.2})
    values, resting = ControlValues(settings), Reading(0, 1, 0, 0, 0, 0.5)
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(*[None] * 6), make=""))
    for second in range(-5, 0):
        values.interpret(resting._replace(at_s=second))
    asked = [kw] * 12 + [0]
    written = [values.of(SetPoint(each, 0, 1, True), resting, ratings, True)["battery power"] for each in asked]
    assert written[-2:] == [pytest.approx(kw, rel=0.01), UNUSED]
