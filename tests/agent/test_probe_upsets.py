"""Weather or an outage meets a probe."""

import pytest
from driver_box import SOLAR_ROW
from inverter_bench import Quirks, eventually

from fairvolt.agent import probe
from fairvolt.agent.controls import needs_edge
from fairvolt.agent.registers import Unanswered


@pytest.mark.parametrize("clears", ["never", "soon", "at the lapse"])
def test_a_cloud_does_not_pass_for_a_limit_that_is_obeyed_without_an_edge(box, monkeypatch, clears):
    monkeypatch.setattr(probe, "_FIRST_MOVE_S", 0)
    monkeypatch.setattr(probe, "_LONGEST_ANSWER_S", 8)
    box = box(SOLAR_ROW, Quirks(limit_on_edge=True))
    read, polls = box.driver._read, []

    def under_a_cloud(inverter):
        """Just as deep as the trial."""
        if limits := [percent for percent in box.written("WMaxLimPct") if percent < 71]:
            polls.append(box.server.get(704, "WMaxLimPctEna"))
            is_over = len(polls) > 3 if clears == "soon" else clears != "never" and 0 in polls
            box.bench.sun = 0.8 if is_over else limits[0] / 100 - 0.1 * (0 in polls)
        return read(inverter)

    box.driver._read = under_a_cloud
    refusal = box.engage()
    assert polls
    assert "if the sun has faded" in refusal or needs_edge("curtailment") in box.state.now.habits


def test_an_inverter_that_needs_no_edge_is_not_taken_to(box):
    box = box(SOLAR_ROW, Quirks())
    assert box.engage() == ""
    assert needs_edge("curtailment") not in box.state.now.habits


def test_an_engage_just_as_an_outage_begins_is_refused_and_the_driver_lives(box):
    box = box(SOLAR_ROW, Quirks())
    driver = box.driver
    eventually(lambda: driver.reading)
    engage = driver._engage

    def no_answer(*_):
        raise Unanswered("no answer")

    def engage_in_an_outage():
        driver.registers._read = no_answer
        engage()
        del driver.registers._read

    driver._engage = engage_in_an_outage
    assert "found no inverter" in box.engage()
    read_s = driver.read_s
    eventually(lambda: driver.read_s > read_s or not driver.alive)
    assert driver.alive
