"""An agent's answers wait for its inverter's standby curve, which also stands in for a box without a majority."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import settled
from known_faults import assert_mended, still_broken

from fairvolt.agent.set_points import Allowed


def with_curve():
    """The stand-in driver never sets it."""
    street = settled(4, engage=True)
    state = street.serving[0].node._state
    street.run_until(state.begin_saving(to_restore=state.now.with_lasting({(705, "curve"): [[], []]})).done, 20)
    return street


@pytest.mark.parametrize(
    ("kind", "fields", "allowed"),
    [
        ("capacity", {"scale": 0.5}, Allowed(0.5, True)),
        ("retire", {}, Allowed(1, False)),
        ("enroll", {}, Allowed(1, True)),
    ],
)
def test_a_change_waits_until_the_curve_agrees(kind, fields, allowed):
    street = with_curve()
    answers = [street.attempt(0, kind, id="x", **fields) for _ in range(5)]
    assert {answer["status"] for answer in answers} == {"retry"}
    assert "standby curve" in answers[-1]["reason"]
    street.serving[0].driver.standby._curve_agrees = allowed
    assert street.insist(0, kind, id="x", **fields)["status"] == "acknowledged"


def test_but_an_enrollment_of_a_dead_inverter_is_acknowledged_as_not_in_force():
    street = with_curve()
    driver = street.serving[0].driver
    driver.poll, driver.has_lease, driver.writing, driver.commands_lapsed = lambda: None, False, False, True
    answer = street.insist(0, "enroll", id="x")
    assert (answer["status"], answer["in_force"]) == ("acknowledged", False)


@still_broken("only a majority can show that its record is current")
def test_a_deaf_box_that_restarts_droops_for_an_inverter_without_a_curve():
    street = settled(4, engage=True)
    street.kill(0)
    street.start(0)
    street.silent.add(street.serving[0])
    street.run(30)
    assert_mended(street.serving[0].writes > 0, street.status(0))


def test_a_box_that_restarts_on_a_full_disk_commands_inside_its_cut_and_acknowledges_nothing_until_there_is_room():
    street = settled(3, engage=True)
    street.ask(0, "capacity", id="cut", scale=0.5)
    street.disks[0].full.add(0)
    for _ in range(2):
        street.kill(0)
        box = street.start(0)
        street.run(20)
        assert box.writes and street.inverters[0].command
    assert "full" in street.attempt(0, "capacity", id="cut", scale=0.5)["reason"]
    street.disks[0].full.clear()
    street.settle()


def test_a_release_names_the_unit_that_keeps_an_agents_cap():
    street = settled(4, engage=True)
    debt = {"identity": "A17", "to_restore": [[702, "WMax", [5000, 2487]]], "revert_s": 2}
    street.run_until(street.serving[0].node._state.begin_saving(owed=[debt]).done, 20)
    assert "curve or power limits stay in 'A17'" in street.insist(0, "release", id="x")["reason"]


def test_the_answer_says_that_a_cut_without_caps_lapses_with_its_box():
    answer = settled(4, engage=True).insist(0, "capacity", id="x", scale=0.5)
    assert answer["in_force"] and "lapses" in answer["reason"]
