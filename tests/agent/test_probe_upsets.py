"""Weather or an outage meets a probe."""

import time

import pytest
from known_faults import assert_mended, still_broken
from rigs.boxes.driver_box import SOLAR_ROW, after
from rigs.boxes.inverter_bench import Quirks, eventually

from fairvolt.agent import probe
from fairvolt.agent.commander import Order
from fairvolt.agent.controls import VALUES_RENEW, needs_edge
from fairvolt.agent.inverter import Inverter
from fairvolt.agent.registers import Unanswered
from fairvolt.agent.set_points import Allowed, SetPoint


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


def test_nor_does_one_that_passes_while_the_probes_own_edge_has_freed_the_output(box, monkeypatch):
    monkeypatch.setattr(probe, "_FIRST_MOVE_S", 0)
    box = box(SOLAR_ROW, Quirks(limit_on_edge=True))
    read = box.driver._read

    def under_a_cloud(inverter):
        """It passes with the first off, and the output then needs a second to come back to its limit."""
        offs_s = [at_s for at_s, name, value in box.sent if (name, value) == ("WMaxLimPctEna", 0)]
        box.bench.sun = 0.7 if min(box.written("WMaxLimPct"), default=100) < 71 and not offs_s else 0.8
        reading = read(inverter)
        return reading._replace(p_kw=4) if offs_s and reading.at_s < offs_s[0] + 1 else reading

    box.driver._read = under_a_cloud
    assert box.engage() == ""
    assert needs_edge("curtailment") in box.state.now.habits


@pytest.mark.parametrize("from_percent", [71, 65], ids=["the trial", "the latched limit"])
def test_a_cloud_that_keeps_the_output_below_its_limit_teaches_no_edge(box, monkeypatch, from_percent):
    monkeypatch.setattr(probe, "_FIRST_MOVE_S", 0)
    box = box(SOLAR_ROW, Quirks())
    read, is_over = box.driver._read, []

    def under_a_cloud(inverter):
        if not is_over and min(box.written("WMaxLimPct"), default=100) < from_percent:
            is_over.append(after(12))
        box.bench.sun = 0.4 if is_over and not is_over[0]() else 0.8
        return read(inverter)

    box.driver._read = under_a_cloud
    assert box.engage() == ""
    assert is_over
    assert needs_edge("curtailment") not in box.state.now.habits


def test_nor_does_one_that_holds_it_just_at_the_latched_limit(box, monkeypatch):
    monkeypatch.setattr(probe, "_FIRST_MOVE_S", 0)
    box = box(SOLAR_ROW, Quirks())
    read = box.driver._read

    def under_a_cloud(inverter):
        percent = min(box.written("WMaxLimPct"), default=100)
        box.bench.sun = percent / 100 if percent < 65 and box.written("WMaxLimPctEna").count(0) < 2 else 0.8
        return read(inverter)

    box.driver._read = under_a_cloud
    assert box.engage() == ""
    assert needs_edge("curtailment") not in box.state.now.habits


def test_a_roof_that_goes_on_falling_while_it_injects_is_engaged(box, monkeypatch):
    """Its own curves absorb vars, so the trial injects them, and its volt-watt curve answers that slowly."""
    monkeypatch.setattr(probe, "_LONGEST_ANSWER_S", 8)
    box = box(SOLAR_ROW, Quirks())
    eventually(lambda: box.driver.reading)
    read, is_down = box.driver._read, []

    def on_its_curves(inverter):
        reading = read(inverter)
        is_down[:] = (is_down or [after(1.5)]) if reading.q_kvar > 0.5 else []
        box.bench.sun = 0.55 if is_down and is_down[0]() else 0.8
        return reading if box.server.get(704, "VarSetEna") else reading._replace(q_kvar=-1)

    box.driver._read = on_its_curves
    assert box.engage() == ""
    assert needs_edge("curtailment") not in box.state.now.habits


def test_a_roof_that_cannot_rise_over_its_trial_is_engaged(box):
    """As when the trial's vars lift it further onto its own volt-watt curve."""
    box = box(SOLAR_ROW, Quirks())
    read = box.driver._read

    def held_down(inverter):
        box.bench.sun = 0.73 if box.server.get(704, "VarSetEna") else 0.8
        return read(inverter)

    box.driver._read = held_down
    assert box.engage() == ""
    assert needs_edge("curtailment") not in box.state.now.habits


def test_an_edge_is_tried_once_the_output_has_fallen_to_a_deep_cut(box, monkeypatch):
    monkeypatch.setattr(probe, "_FIRST_MOVE_S", 0)
    box = box(SOLAR_ROW, Quirks(limit_on_edge=True))
    box.driver.allowed, step, hold = Allowed(0.3, True), box.server.der.step, probe.Probe._hold

    def falling_until_the_trial(v_pu, sun_w, var, limit_w, battery_w):
        step(v_pu, sun_w, var, limit_w and limit_w + late_w[0], battery_w)

    def noting(self, wanted, control, reached):
        if control == "curtailment" and late_w[0] and self._commands[control] == wanted[control]:
            late_w[0] = 0
        return hold(self, wanted, control, reached)

    late_w, box.server.der.step = [1000], falling_until_the_trial
    monkeypatch.setattr(probe.Probe, "_hold", noting)
    assert box.engage() == ""
    assert needs_edge("curtailment") in box.state.now.habits


def test_a_timer_that_is_longer_than_the_wait_for_an_answer_is_probed(box, monkeypatch):
    monkeypatch.setattr(probe, "_LONGEST_ANSWER_S", 5)
    assert box(SOLAR_ROW, Quirks(), revert_s=6).engage() == ""


def cut_and_in_need_of_an_edge(box):
    box = box(SOLAR_ROW, Quirks(limit_on_edge=True, answer_s=0.01), told={"kva": 5})
    box.assume_probed(VALUES_RENEW, needs_edge("curtailment"))
    box.drive(0, 0, lambda: box.driver.writing and box.server.der.w < 2000, scale=0.4)
    box.drive(0, 0, after(2), scale=0.4)
    return box


def test_no_edge_lifts_a_cut(box):
    box = cut_and_in_need_of_an_edge(box)
    offs = box.written("WMaxLimPctEna").count(0)
    for kw, kvar in (-1, 0), (0, -0.8), (-0.5, 0.5):
        box.drive(kw, kvar, lambda kvar=kvar: abs(box.server.der.var / 1000 - kvar) < 0.02, scale=0.4)
        box.drive(kw, kvar, after(1), scale=0.4)
    assert box.written("WMaxLimPctEna").count(0) == offs
    box.drive(0, 0, lambda: box.server.der.w < 2000, scale=0.4)


@pytest.mark.parametrize("listed", [{"kva": 2, "kw": 2}, {"kva": 5, "kw": 3}, {"kva": 3, "kw": 5}], ids=str)
def test_nor_a_rating_that_is_only_listed_below_the_nameplate(box, listed):
    box = box(SOLAR_ROW, Quirks(limit_on_edge=True, answer_s=0.01), told=listed)
    box.assume_probed(VALUES_RENEW, needs_edge("curtailment"))

    def is_inside():
        return box.driver.writing and box.server.der.w < 1000 * min(listed.values())

    box.drive(0, 0, is_inside)
    box.drive(0, 0, after(2))
    offs = box.written("WMaxLimPctEna").count(0)
    for kw, kvar in (-1, 0), (0, -0.8), (-0.5, 0.5):
        box.drive(kw, kvar, lambda kvar=kvar: abs(box.server.der.var / 1000 - kvar) < 0.02)
        box.drive(kw, kvar, after(1))
    assert box.written("WMaxLimPctEna").count(0) == offs
    assert is_inside()


def test_such_a_roof_curtails_if_it_is_listed_at_its_nameplate(box):
    box = box(SOLAR_ROW, Quirks(limit_on_edge=True))
    box.assume_probed(VALUES_RENEW, needs_edge("curtailment"))
    box.drive(0, 0, box.gives(4, 0))
    box.drive(-1, -1, box.gives(3, -1))


def test_a_cut_that_ends_a_curtailment_counts_as_written_only_after_the_last_edge(box):
    box = box(SOLAR_ROW, Quirks(limit_on_edge=True), told={"ramp_kw_s": 1})
    box.assume_probed(VALUES_RENEW, needs_edge("curtailment"))
    box.drive(0, 0, box.gives(4, 0))
    box.drive(-3, 0, box.gives(1, 0))

    def is_written():
        box.driver.order = Order(box.driver.lease, time.monotonic(), SetPoint(-3, 0, 0.8, True, version=1))
        return box.driver.first_written[1] == 1

    eventually(is_written)
    offs = box.written("WMaxLimPctEna").count(0)
    box.drive(-3, 0, after(2), scale=0.8)
    assert box.written("WMaxLimPctEna").count(0) == offs


@still_broken("it takes no lower limit without an edge")
def test_no_edge_lifts_a_cut_for_a_further_one(box):
    box = cut_and_in_need_of_an_edge(box)
    offs = box.written("WMaxLimPctEna").count(0)
    box.drive(0, 0, lambda: box.server.der.w < 1500, scale=0.3)
    assert_mended(box.written("WMaxLimPctEna").count(0) == offs, box.written("WMaxLimPctEna"))


def test_no_edge_lifts_a_cut_for_a_meter_that_reads_high(box, monkeypatch):
    read = Inverter.read
    monkeypatch.setattr(Inverter, "read", lambda self: (seen := read(self))._replace(p_kw=1.015 * seen.p_kw))
    box = cut_and_in_need_of_an_edge(box)
    offs = box.written("WMaxLimPctEna").count(0)
    box.drive(0, -0.88, after(8), scale=0.4)
    assert box.written("WMaxLimPctEna").count(0) == offs


@still_broken("each new limit would lift its cut for a moment")
def test_such_a_roof_curtails_below_its_cut(box):
    box = cut_and_in_need_of_an_edge(box)
    box.drive(-1, 0, after(4), scale=0.4)
    assert_mended(box.server.der.w < 1100, box.server.der.w)


@still_broken("each new limit would let it pass its listed rating for a moment")
def test_or_below_a_rating_that_is_listed_under_its_nameplate(box):
    box = box(SOLAR_ROW, Quirks(limit_on_edge=True), told={"kva": 2, "kw": 2})
    box.assume_probed(VALUES_RENEW, needs_edge("curtailment"))
    box.drive(0, 0, lambda: box.driver.writing and box.server.der.w < 2000)
    box.drive(-1, 0, after(4))
    assert_mended(box.server.der.w < 1100, box.server.der.w)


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
