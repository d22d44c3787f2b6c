"""An inverter's reading and its command disagree."""

from types import SimpleNamespace

import numpy as np
import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import KVA, KW, Street
from rigs.boxes.driver_box import BATTERY_ROW, SOLAR_ROW, settings_of
from rigs.drills.hosts import Slam

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint
from fairvolt.agent.terminal import Terminal
from fairvolt.control.rule import Decision
from fairvolt.units import KVAR_SHARE

ADDRESS = "127.0.0.1", 1  # never used


def engaged(offset_kw=0.0, offset_kvar=0.0):
    street = Street(loss=0)
    driver = street.serving[0].driver

    def poll(true_poll=driver.poll):
        true_poll()
        true = driver.reading
        driver.reading = true._replace(p_kw=true.p_kw + offset_kw, q_kvar=true.q_kvar + offset_kvar)

    driver.poll = poll
    street.ask(0, "engage")
    street.run_until(lambda: street.is_as_acknowledged(0), 30)
    return street


@pytest.mark.parametrize(("past_kw", "in_force"), [(0, True), (0.002, False), (0.009 * KVA, False)])
def test_a_cut_is_in_force_only_if_the_reading_is_inside_it(past_kw, in_force):
    street = engaged()
    street.inverters[0].step = lambda now_s: vars(street.inverters[0]).update(kw=KW / 2 + past_kw, kvar=0)
    assert street.ask(0, "capacity", scale=0.5)["in_force"] == in_force


@pytest.mark.parametrize(("kw", "kvar", "in_force"), [(0.002, 0, True), (-0.03, 0.02, True), (0.02 * KVA, 0, False)])
def test_a_cut_to_0_is_in_force_once_it_reads_no_more_than_an_inverter_at_rest(kw, kvar, in_force):
    assert engaged(kw, kvar).ask(0, "capacity", scale=0)["in_force"] == in_force


@pytest.mark.parametrize("offsets", [(0.35, 0), (0, 0.35)])
def test_a_meter_that_is_off_by_more_than_a_step_holds_up_no_first_command(offsets):
    street = engaged(*offsets)
    street.ask(0, "capacity", scale=0)
    lease, street.inverters[0].command = street.serving[0].driver.lease, None
    street.run(10)
    assert (street.serving[0].driver.lease, street.serving[0].node.commanding) == (lease + 1, True)
    assert street.ask(0, "capacity", scale=1)["status"] == "acknowledged"


def readings_under_a_cut(row, gain, offset_kw, wanted_kw=0, kvar=0):
    """The scale that each poll's reading needs, and whether it may be answered, with all asked that half allows."""
    settings = settings_of(row, ADDRESS, told={"poll_s": 1, "lag_s": 2.2})
    ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(*[None] * 6), make=""))
    values, output = ControlValues(settings), [5.0 * (row == SOLAR_ROW or bool(wanted_kw)), 2.464 * bool(kvar)]
    for second in range(90):
        reading = values.interpret(Reading(second, 1, *(gain * each + offset_kw for each in output), 5, 0.5))
        aim_kvar, aim_kw = values.of(SetPoint(wanted_kw, kvar, 0.5, True), reading, ratings, False).values()
        output = [each + 0.365 * (aim - each) for each, aim in zip(output, (aim_kw, aim_kvar), strict=True)]
        yield max(reading.p_kw / 5, reading.q_kvar / 2.464), values.are_final


@pytest.mark.parametrize(("gain", "offset_kw"), [(1, 0), (1, 0.03), (1.008, 0), (1.04, 0), (1, 0.2)])
@pytest.mark.parametrize(("row", "kw", "kvar"), [(BATTERY_ROW, 2.5, 0), (BATTERY_ROW, 0, 1.232), (SOLAR_ROW, 0, 0)])
def test_commands_go_as_far_inside_a_cut_as_its_meter_needs_and_no_further(row, kw, kvar, gain, offset_kw):
    shares, are_final = zip(*readings_under_a_cut(row, gain, offset_kw, kw, kvar), strict=True)
    assert shares[are_final.index(True)] <= 0.5 + 1e-4
    assert 0.47 < min(shares[45:]) <= max(shares[45:]) <= 0.5 + 1e-6


@pytest.mark.parametrize("past_kw", [0.001, 0.2, 2])
def test_a_reading_that_no_command_moves_is_answered_in_the_end(past_kw):
    assert [*readings_under_a_cut(BATTERY_ROW, 1e-9, 2.5 + past_kw, 2.5)][30][1]


@pytest.mark.parametrize(("p_kw", "scale", "first_kw"), [(3, 1, -1), (4, 1, 0), (3, 0.5, 0), (-0.02, 0.5, -2.5)])
def test_a_roof_that_is_below_its_sun_is_taken_over_from_there(p_kw, scale, first_kw):
    terminal, record = Terminal(settings_of(SOLAR_ROW, ADDRESS).controller), SimpleNamespace(scale=scale, enrolled=True)
    assert terminal.measure(1, Reading(0, 1, p_kw, 0, 4, None), True, record, 0)["cmd_kw"] == pytest.approx(first_kw)


def kvar_at(monkeypatch, ratio, offset_kvar):
    """That it truly gives."""
    monkeypatch.setattr(Slam, "step", lambda *_: Decision(np.float32([ratio]), np.zeros(1, np.uint8)))
    street = engaged(offset_kvar=offset_kvar)
    street.run(40)
    return street.inverters[0].kvar


@pytest.mark.parametrize(("ratio", "offset_kvar"), [(0.5, 0.05), (0.5, -0.3), (0.11, -0.35)])
def test_a_meter_of_vars_that_is_a_little_off_changes_no_command(monkeypatch, ratio, offset_kvar):
    assert kvar_at(monkeypatch, ratio, offset_kvar) == pytest.approx(ratio * KVAR_SHARE * KVA, abs=0.01)


def test_vars_that_are_short_by_more_than_a_meter_may_be_off_are_made_up_for(monkeypatch):
    assert kvar_at(monkeypatch, 0.5, -0.6) - 0.6 == pytest.approx(0.5 * KVAR_SHARE * KVA, abs=0.05 * KVA)
