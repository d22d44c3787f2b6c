"""A battery's own job beside its zone's needs, in virtual time."""

import math
from types import SimpleNamespace

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import BATTERY_ROW, settings_of
from rigs.drills.hosts import Slam

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.points import UNUSED, Span
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint

either_control = pytest.mark.parametrize("takes_span", [False, True], ids=["WSet", "model 124"])


def outputs(jobs_kw, added_kw, takes_span, scale=1, soc=0.6, v_pu=lambda kw: 1.0, first_kw=None, excess_kw=0):
    """Each second, of a 5 kW battery that lags by 2.2 s. It gives `excess_kw` more under any command."""
    settings = settings_of(BATTERY_ROW, ("127.0.0.1", 1), told={"poll_s": 1, "lag_s": 2.2})
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(*[None] * 6), make=""))
    values, kw, shown = ControlValues(settings), jobs_kw[0] if first_kw is None else first_kw, []
    for second, job_kw in enumerate(jobs_kw):
        reading = values.interpret(Reading(second, v_pu(kw), kw, 0, None, soc))
        commands = values.of(SetPoint(added_kw, 0, scale, True), reading, ratings, False, takes_span=takes_span)
        if (told_kw := commands["battery power"]) != UNUSED:
            job_kw = (values.span or Span(told_kw, told_kw)).nearest(job_kw) + excess_kw
        shown.append(kw := job_kw + (kw - job_kw) * math.exp(-1 / 2.2))
    return shown


@either_control
@pytest.mark.parametrize(("job_kw", "added_kw", "kw"), [(3, 1.5, 4.5), (4, 3, 5), (-3, 1, -2), (3, -4, -1), (0, 2, 2)])
def test_the_zones_kw_are_added_to_the_job(job_kw, added_kw, kw, takes_span):
    shown = outputs([job_kw] * 40, added_kw, takes_span)
    assert shown[-1] == pytest.approx(kw, abs=0.01)
    assert shown == sorted(shown, reverse=added_kw < 0)


@either_control
@pytest.mark.parametrize(("job_kw", "added_kw", "soc"), [(3, 1.5, 0.15), (-3, -1.5, 0.95)])
def test_a_job_beyond_the_agents_charge_range_is_not_stopped_by_a_call_for_more(job_kw, added_kw, soc, takes_span):
    assert set(outputs([job_kw] * 20, added_kw, takes_span, soc=soc)) == {job_kw}


@either_control
def test_what_is_left_of_an_earlier_starts_command_is_no_job(takes_span):
    assert outputs([0] * 40, 2, takes_span, first_kw=2)[-1] == pytest.approx(2, abs=0.01)


@either_control
def test_a_job_that_ends_under_a_command_is_noticed_within_minutes(takes_span):
    assert outputs([3] * 30 + [0] * 370, 1, takes_span)[-1] == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("takes_span", [True, pytest.param(False, marks=still_broken("a fixed power hides the job"))])
def test_a_job_that_outgrows_the_help_is_not_held_back(takes_span):
    shown = outputs([0] * 30 + [3] * 370, 1.5, takes_span)
    assert shown[-1] == pytest.approx(4.5, abs=0.1)
    assert_mended(min(shown[40:]) > 2.9, min(shown[40:]))


@still_broken("only by letting go can it see whether a job has begun")
def test_a_battery_gives_its_share_without_a_break():
    short_s = sum(kw < 0.98 * 4 for kw in outputs([0] * 400, 4, takes_span=False)[30:])
    assert short_s <= 30
    assert_mended(short_s == 0, short_s)


@either_control
def test_no_look_puts_the_customer_out_of_band(takes_span):
    shown = outputs([0] * 1200, 4, takes_span, v_pu=lambda kw: 0.935 + 0.005 * kw)
    assert 3 < min(shown[100:]) < 3.9


@either_control
def test_a_look_that_does_so_unforeseen_ends_at_once(takes_span):
    shown = outputs([0] * 400, 4, takes_span, v_pu=lambda kw: 0.94 if kw < 1 else 0.96)
    assert 0 < sum(kw < 1 for kw in shown[100:]) <= 6


@either_control
def test_and_none_begins_while_the_customer_is_out(takes_span):
    assert min(outputs([0] * 400, 4, takes_span, v_pu=lambda kw: 0.93)[30:]) > 3.99


@either_control
def test_a_cut_binds_the_job_at_all_times(takes_span):
    shown = outputs([1] * 30 + [5] * 400 + [-5] * 400, 0, takes_span, scale=0.4)
    assert max(map(abs, shown)) <= 2


@pytest.mark.parametrize("takes_span", [True, pytest.param(False, marks=still_broken("only a fixed power bounds it"))])
def test_inside_a_cut_the_job_goes_on(takes_span):
    kw = outputs([1] * 30 + [-1.5] * 400, 0, takes_span, scale=0.4)[-1]
    assert_mended(kw == pytest.approx(-1.5), kw)


def test_a_battery_that_gives_more_than_it_is_asked_is_not_asked_for_ever_more():
    assert max(outputs([0] * 200, 1, True, excess_kw=1)) < 2.1


def last_view(monkeypatch, soc_target, has_job):
    settings, step, views = Street._settings, Slam.step, []

    def with_target(street, device):
        (told := settings(street, device)).controller["soc_target"] = soc_target
        return told

    monkeypatch.setattr(Street, "_settings", with_target)
    monkeypatch.setattr(Slam, "step", lambda rule, view, heard: views.append(view) or step(rule, view, heard))
    monkeypatch.setattr("rigs.drills.inverter.Reading", lambda *shown: Reading(*shown[:5], 0.8, 0, has_job, (0.6, 1)))
    Street(loss=0).settle()
    return views[-1]


@pytest.mark.parametrize(("soc_target", "has_job", "drift"), [(math.nan, False, 0), (0.6, True, 0), (0.6, False, 0.2)])
def test_the_rule_sees_the_owners_reserve_and_no_target_that_nobody_asked_for(monkeypatch, soc_target, has_job, drift):
    view = last_view(monkeypatch, soc_target, has_job)
    assert view.charge_drift == pytest.approx(drift, abs=1e-3)
    assert view.reach.inject_kw == pytest.approx(0 if has_job else (0.8 - 0.6) * 13.5 / 2, abs=1e-3)
    assert view.reach.inject_limit_kw > 4


@still_broken("a command of kW would hide the job, so it is kept for the reserve")
def test_a_battery_with_a_job_offers_kw_as_headroom_too(monkeypatch):
    kw = last_view(monkeypatch, 0.6, has_job=True).reach.inject_kw
    assert_mended(kw > 0, kw)
