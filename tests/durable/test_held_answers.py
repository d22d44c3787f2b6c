"""An agent holds an answer for a while, and what it says stops being so."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import KW, copy_of, restart, settled


def holding_a_cut():
    """A neighbor has just fallen silent, so the answer waits for the roll call."""
    street, answers = settled(4, engage=True, loss=0), []
    street.ask(0, "capacity", id="cut", scale=0.5)
    street.silent.add(street.serving[3])
    street.run(0.5)
    street.send(street.serving[0], "capacity", {"id": "cut", "scale": 0.5}, answers.append)
    street.run_until(lambda: street.serving[0].node.registry._held, 0.3)
    return street, answers


def test_a_thawed_box_that_was_replaced_gives_no_acknowledgment_that_it_held():
    street, answers = holding_a_cut()
    old = street.replace_box(0)
    old.frozen = True
    street.run(8)
    old.frozen = False
    street.run_until(lambda: answers, 1)
    assert answers[0]["status"] == "retry"


@pytest.mark.parametrize("frozen", [False, True])
def test_a_cut_is_not_called_in_force_if_its_command_has_lapsed_while_the_answer_was_held(frozen):
    """The driver waits for its inverter, and has yet to see the lapse."""
    street, answers = holding_a_cut()
    box, inverter = street.serving[0], street.inverters[0]
    box.frozen, box.driver.poll = frozen, lambda: None
    box.node.registry.recovery.roll_call.expects = lambda since_tick: inverter.kw <= 0.6 * KW
    street.run_until(lambda: inverter.kw > 0.6 * KW or answers, 2.5)
    box.frozen, street.silent = False, set()
    street.run_until(lambda: answers, 2)
    assert inverter.kw > 0.6 * KW
    assert not answers[0].get("in_force")


def test_a_thawed_box_does_not_answer_engaged_for_an_inverter_that_was_released():
    street, answers = settled(5, loss=0), []
    old = street.serving[0]
    street.order(0, "engage")
    street.run_until(lambda: old.writes > 3, 5)
    street.send(old, *street.errands[0][0], answers.append)  # a repeat
    street.run_until(lambda: old.node._state.now.engaged and not old.node._state._saves, 2)
    old.frozen = True
    assert not answers
    street.replace_box(0)
    street.ask(0, "release")
    old.frozen = False
    old.driver.poll()  # which ends its probe
    street.run_until(lambda: answers, 4)
    assert answers[0]["status"] == "retry"


def test_a_refusal_waits_as_an_acknowledgment_does_for_a_twin_that_may_yet_return():
    """Or that twin, beside their one witness on an old disk, would carry out a late repeat of what was refused."""
    street = settled(2)
    old, twin = copy_of(street.disks[1], 1), street.replace_box(0, copy_of(street.disks[0], 0))
    twin.frozen = True
    street.run_until(lambda: "version" in street.status(0), 4)
    first = street.attempt(0, "capacity", id="raise", scale=1.5)
    street.kill(0)
    restart(street, 1, old)
    twin.frozen, street.serving[0] = False, twin
    street.ask(0, "capacity", scale=0.5)
    repeat = street.insist(0, "capacity", id="raise", scale=1.5)
    assert (first["status"], repeat["status"]) != ("refused", "acknowledged")
