"""A roof that takes a new limit only when enabled anew is freed by each, so under a cut it gets no needless one."""

import math
from types import SimpleNamespace
from typing import NamedTuple

import pytest
from rigs.boxes.driver_box import SOLAR_ROW, settings_of

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint
from fairvolt.units import KVAR_SHARE

KW = 5.0


class Poll(NamedTuple):
    limit_kw: float
    read_kw: float
    read_kvar: float
    is_final: bool
    problem: str


def polls(wanted, kva=5.6, gain=1.0, offset_kw=0.0, gives=1.0, sun=lambda second: KW, first_kw=KW, ramp_kw_s=0.25):
    """One a second. Each new limit lets the output leap to its sun."""
    told = {"poll_s": 1, "lag_s": 2.2, "kva": kva, "ramp_kw_s": ramp_kw_s}
    settings = settings_of(SOLAR_ROW, ("127.0.0.1", 1), told=told)
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(kva, KW, *[None] * 4), make="Fronius"))
    values, kw, kvar, shown = ControlValues(settings), first_kw, 0.0, []
    for second in range(300):
        reading = values.interpret(Reading(second, 1, gain * kw + offset_kw, gain * kvar, sun(second), None))
        aim_kvar, limit_kw = values.of(wanted(second), reading, ratings, False, limit_needs_edge=True).values()
        is_freed = shown and limit_kw != shown[-1].limit_kw
        kw = sun(second) if is_freed else kw + 0.365 * (min(gives * limit_kw, sun(second)) - kw)
        kvar += 0.365 * (aim_kvar - kvar)
        shown.append(Poll(limit_kw, reading.p_kw, reading.q_kvar, values.are_final, values.problem))
    return shown


def limits(shown):
    return {poll.limit_kw for poll in shown}


def cut_to(scale, kva=5.6):
    """Its vars come and go."""
    return lambda second: SetPoint(0, -KVAR_SHARE * kva * scale * (second // 60 % 2), scale, True)


@pytest.mark.parametrize("gain", [1, 1.015, 1.04])
@pytest.mark.parametrize("kva", [5, 5.6])
@pytest.mark.parametrize("scale", [0.2, 0.5, 0.9])
def test_a_meter_that_reads_high_needs_no_second_limit(scale, kva, gain):
    shown = polls(cut_to(scale, kva), kva, gain, sun=lambda second: 0.5 if 130 < second < 170 else KW)
    assert len(limits(shown)) == 1
    assert shown[0].limit_kw > 0.89 * scale * KW - 0.05 * kva
    for poll in shown[20:]:
        assert poll.read_kw <= scale * KW and math.hypot(poll.read_kw, poll.read_kvar) <= scale * kva
        assert not poll.problem


@pytest.mark.parametrize("scale", [0, 0.05, 0.1, 0.105, 0.115])
@pytest.mark.parametrize("kva", [5, 5.6])
def test_the_room_for_a_meter_sends_no_roof_to_standby_and_no_deep_cut_follows_the_vars(scale, kva):
    (limit_kw,) = limits(polls(cut_to(scale, kva), kva))
    room_kw = 0.995 * scale * min(KW, kva * math.sqrt(1 - KVAR_SHARE**2))
    assert limit_kw == pytest.approx(min(max(room_kw - 0.05 * kva, 0.1 * KW), room_kw))


@pytest.mark.parametrize("error", [{"offset_kw": 0.25}, {"gives": 1.12}])
def test_what_a_meter_could_explain_stays_inside_the_cut_with_no_second_limit(error):
    shown = polls(cut_to(0.5), **error)
    assert len(limits(shown)) == 1
    assert max(poll.read_kw for poll in shown[20:]) <= 0.5 * KW
    assert shown[-1].is_final and not shown[-1].problem


@pytest.mark.parametrize(("scale", "gives"), [(0.5, 1.15), (0.5, 1.2), (0.5, 1.35), (0.11, 1.2), (0.9, 1.1)])
def test_an_output_that_stays_past_the_cut_is_trimmed_once(scale, gives):
    shown = polls(cut_to(scale), gives=gives)
    assert len(limits(shown)) == 2
    assert max(poll.read_kw for poll in shown[80:]) <= scale * KW
    assert not shown[-1].problem


def test_one_that_no_trim_could_hold_is_reported():
    shown = polls(cut_to(0.5), gives=1.6)
    assert len(limits(shown)) == 1
    assert "reads past its rating" in shown[-1].problem


@pytest.mark.parametrize("ramp_kw_s", [0.25, 0.5, 2])
@pytest.mark.parametrize("sun_kw", [4.2, 4.5, 5])
def test_a_cut_that_ends_a_curtailment_is_final_only_once_its_last_leap_would_show(ramp_kw_s, sun_kw):
    shown = polls(
        lambda second: SetPoint(-4, 0, 1 if second < 40 else 0.8, True), sun=lambda _: sun_kw, ramp_kw_s=ramp_kw_s
    )
    final = next(second for second in range(40, 300) if shown[second].is_final)
    assert len(limits(shown[final - 2 :])) == 1
    assert shown[-1].limit_kw > 0.99 * 0.8 * KW - 0.05 * 5.6


def test_a_start_under_a_cut_does_not_climb_from_an_output_that_is_below_its_sun():
    assert len(limits(polls(cut_to(0.5), first_kw=1))) == 1


def test_each_change_of_a_cut_takes_one_new_limit():
    shown = polls(lambda second: SetPoint(0, 0, (0.5, 0.4, 0.8)[second // 100], True), gain=1.015)
    assert [len(limits(shown[first : first + 100])) for first in (0, 100, 200)] == [1, 1, 1]


@pytest.mark.parametrize("first", [SetPoint(0, 0, 0.4, True), SetPoint(-2, 0, 1, True)], ids=["a cut", "a spill"])
def test_no_limit_stays_once_nothing_needs_one(first):
    """Even one of 100% could lift the home's export limit."""
    shown = polls(lambda second: first if second < 60 else SetPoint(0, 0, 1, True), sun=lambda second: 4, first_kw=4)
    assert shown[59].limit_kw < 3 and limits(shown[80:]) == {math.inf}
    assert all(poll.limit_kw <= 4 or poll.limit_kw == math.inf for poll in shown)
