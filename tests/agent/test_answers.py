"""What an agent answers while its inverter, or its own record, may not be as it last knew. In virtual time."""

import math
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street
from rigs.drills import inverter as drill_inverter

from fairvolt.agent.process import AgentProcess
from fairvolt.agent.set_points import SetPoint
from fairvolt.host.zone_watch import ZoneWatch


@pytest.mark.parametrize(("kind", "fields"), [("retire", {}), ("capacity", {"scale": 0.5})])
def test_a_change_is_not_acknowledged_while_a_probe_may_still_command(monkeypatch, kind, fields):
    monkeypatch.setattr(drill_inverter, "PROBE_POLLS", 50)
    street = Street()
    street.run_until(lambda: street.status(0)["mode"] == "watching", 20)
    street.order(0, "engage")
    street.run_until(lambda: street.status(0)["mode"] == "probing", 10)
    answers = []
    street.send(street.serving[0], kind, {"id": "1", **fields}, answers.append)
    street.run_until(lambda: answers, 5)
    assert (street.status(0)["mode"], answers[0]["status"]) == ("probing", "retry")
    assert "the probe of its inverter has not ended" in answers[0]["reason"]


def test_an_enrollment_is_not_in_force_before_its_curve_and_caps_are():
    street = Street()
    street.ask(0, "engage")
    street.ask(0, "retire")
    standby = street.serving[0].driver.standby
    standby.delay = lambda *_, **__: "its caps are still off"
    street.order(0, "enroll")
    street.run(20)
    assert street.errands[0]
    del standby.delay
    street.run_until(lambda: not street.errands[0], 20)
    assert street.settled[-1][-1]["in_force"]


def test_a_thawed_box_does_not_say_that_it_is_engaged():
    street = Street()
    street.ask(0, "engage")
    street.serving[0].frozen = True
    old = street.replace_box(0)
    street.ask(0, "release")
    old.frozen = False
    for _ in range(10):
        street.step()
        assert old.node.status(0)["mode"] == "recovering"


def test_a_retirement_is_acknowledged_though_the_set_point_was_taken_over_just_before_it(monkeypatch):
    """The driver then writes nothing, so the inverter's own output never comes near a set-point."""
    street = Street()
    street.ask(0, "engage")
    street.ask(0, "retire")
    street.run(5)
    node, inverter = street.serving[0].node, street.inverters[0]
    monkeypatch.setattr(drill_inverter.Driver, "_write", lambda *_, **registers: False)
    node.core.restart_control(np.array([0]))
    node.terminal.set_point = SetPoint(0, 0, 1, True)
    assert (inverter.command, street.ask(0, "retire")["status"]) == (None, "acknowledged")


def test_the_charge_is_the_batterys_own_after_the_table_has_changed():
    street = Street()
    street.ask(0, "capacity", scale=0.5)
    settings = street._settings(0)
    settings.controller["soc"], street._settings = 0.9, lambda device: settings
    street.kill(0, down_ticks=1)
    street.settle()
    street.run(1)
    assert street.status(0)["soc"] == pytest.approx(street.serving[0].driver.reading.soc, abs=0.001)


def test_no_charge_is_shown_that_the_battery_does_not_show():
    street = Street()
    street.settle()
    driver = street.serving[0].driver
    driver.poll, driver.reading = lambda: None, driver.reading._replace(soc=None)
    street.step()
    assert street.status(0)["soc"] is None


def test_no_reading_is_shown_once_the_next_is_a_second_overdue():
    street = Street()
    street.settle()
    driver = street.serving[0].driver
    driver.poll = lambda: None
    street.run_until(lambda: "p_kw" not in street.status(0), 10)
    assert street.status(0)["state"] == "unmeasured"
    assert street.tick / 10 - driver.read_s == pytest.approx(drill_inverter.POLL_TICKS / 10 + 1, abs=0.11)


def test_nor_does_it_count_in_its_zones_figures():
    street, process = Street(), Mock(_clock_offset_s=0, _has_inheritance=False)
    street.settle()
    box = street.serving[0]
    process._node, process._settings = box.node, box.node._settings
    process._zones, box.driver.poll, measured = ZoneWatch(box.node, ["zone"], {}), lambda: None, {}
    box.node._settings = replace(process._settings, inverter=replace(process._settings.inverter, revert_s=120))
    for tick in range(street.tick + 1, street.tick + 50):
        AgentProcess._step(process, tick)
        process._zones._looked_s = -math.inf
        measured[box.node.is_reading_overdue] = process._zones.zones["zone"]["measured"]
    assert measured == {False: 1, True: 0}
