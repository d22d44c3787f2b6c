"""What an agent makes of requests that it cannot store, and of readings that it cannot trust."""

import math

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import KVA, KW, Street

from fairvolt.control.registry import owner
from fairvolt.operator.commands import _describe


def engaged(**options):
    street = Street(loss=0, **options)
    street.ask(0, "engage")
    street.run_until(lambda: street.is_as_acknowledged(0), 30)
    return street


def repeat(street, kind, message):
    street.send(street.serving[0], kind, message, lambda answer: street.after(3, repeat, street, kind, message))


def read_as(street, **wrong):
    """Each is a function of the true value."""
    driver = street.serving[0].driver

    def poll(true_poll=driver.poll):
        true_poll()
        driver.reading = type(driver.reading)(
            **{name: wrong.get(name, lambda true: true)(getattr(driver.reading, name)) for name in READING}
        )

    driver.poll = poll


READING = ("at_s", "v_pu", "p_kw", "q_kvar", "sun_kw", "soc")


@pytest.mark.parametrize("heard", [False, True])
@pytest.mark.parametrize("healed_s", [0, 30])
def test_a_raise_that_was_given_up_does_not_come_back_at_a_start(heard, healed_s):
    """`heard`: one neighbor of three has stored it."""
    street = engaged()
    street.ask(0, "capacity", scale=0.1)
    street.broken_links = [{0, neighbor} for neighbor in range(1 + heard, 4)]
    assert street.attempt(0, "capacity", id="raise", scale=10)["status"] == "retry"
    street.run(5)
    street.broken_links = []
    street.run(healed_s)
    street.kill(0, "lost" if healed_s else "kept", down_ticks=1)
    street.run(0.2)
    street.run_until(lambda: street.is_as_acknowledged(0), 30)


def test_a_release_in_an_island_does_not_wait_its_turn():
    street = engaged()
    street.silent.add(street.serving[0])
    for ticks in (1, 12, 23):
        street.after(ticks, repeat, street, "capacity", {"id": "cut", "scale": 0.9})
    street.run(5)
    street.order(0, "release")
    street.run_until(lambda: street.inverters[0].command is None, 2)


def test_an_agent_that_is_never_idle_takes_new_epochs(monkeypatch):
    street, done = Street(loss=0), []

    def client(id):
        def then(answer):
            done.extend([answer["version"]] if "version" in answer else [])
            street.after(3, client, f"{id[0]}{len(done)}" if "version" in answer else id)

        street.send(street.serving[0], "capacity", {"id": id, "scale": 1}, then)

    street.run(5)
    street.serving[0].node.registry._owners[0]._proposed = 2 * owner.VERSIONS_PER_EPOCH - 6
    for number, name in enumerate("abc"):
        street.after(1 + 11 * number, client, name)
    street.run_until(lambda: max(done, default=0) > 2 * owner.VERSIONS_PER_EPOCH + 5, 30)


@pytest.mark.parametrize(
    ("offset_kw", "in_force"), [(0, True), (-0.015, True), (-0.011 * KVA, False), (0.03 * KVA, False)]
)
def test_a_meter_that_is_a_little_off_holds_up_no_cut(offset_kw, in_force):
    street = engaged()
    read_as(street, p_kw=lambda true: true + offset_kw)
    answer = street.ask(0, "capacity", scale=0)
    assert (answer["status"], answer["new_scale"], answer["in_force"]) == ("acknowledged", 0, in_force)


@pytest.mark.parametrize("scale", [0, 0.5, 0.94])
def test_a_cut_that_the_output_stays_a_little_past_is_not_called_in_force(scale):
    street = engaged()
    street.inverters[0].step = lambda now_s: vars(street.inverters[0]).update(kw=KW * scale + 0.3, kvar=0)
    answer = street.ask(0, "capacity", scale=scale)
    assert not answer["in_force"]
    assert "reads 0.3 kW or kvar past" in _describe(answer, "id")


def test_an_inverter_that_disobeys_a_cut_gets_no_acknowledgment_but_can_be_released():
    street = engaged()
    read_as(street, p_kw=lambda true: 0.6 * KW)
    street.order(0, "capacity", scale=0.5)
    street.run(30)
    ((_, cut),) = street.errands[0]
    street.errands[0].clear()
    for ticks in (1, 17):
        street.after(ticks, repeat, street, "capacity", cut)
    street.run(3)
    assert street.ask(0, "release")["status"] == "acknowledged"


@pytest.mark.parametrize("kind", ["retire", "capacity"])
def test_an_agent_that_only_watches_a_sleeping_inverter_takes_changes(kind):
    street = Street(loss=0)
    street.serving[0].driver.poll = lambda: None
    answer = street.ask(0, kind, **{"scale": 0.5} if kind == "capacity" else {})
    assert answer["in_force"] == (kind == "retire")


@pytest.mark.parametrize("kind", ["retire", "capacity"])
def test_an_agent_whose_inverter_dies_takes_changes_once_its_command_has_lapsed(kind):
    street = engaged()
    driver = street.serving[0].driver
    driver.poll = lambda: None
    street.order(0, kind, **{"scale": 0.5} if kind == "capacity" else {})
    street.run(10)
    assert street.errands[0]
    driver.commands_lapsed = True
    street.run_until(lambda: not street.errands[0], 5)
    assert street.settled[-1][-1]["in_force"] == (kind == "retire")


def test_a_dead_inverter_that_cannot_be_handed_back_can_still_be_retired():
    street = engaged()
    driver = street.serving[0].driver
    driver.poll = lambda: None
    assert "still ending its commands, and cannot hand back" in street.attempt(0, "release", id="release")["reason"]
    assert street.attempt(0, "retire", id="retire")["status"] == "retry"
    driver.commands_lapsed = True
    assert street.attempt(0, "retire", id="retire").get("in_force")


@pytest.mark.parametrize("kind", ["retire", "capacity"])
def test_an_agent_that_stands_back_for_another_client_takes_changes_once_its_command_has_lapsed(kind):
    street, fields = engaged(), {"scale": 0.5} if kind == "capacity" else {}
    inverter = street.inverters[0]
    inverter.command, inverter.written_s = inverter.own, math.inf
    street.run(1)
    assert street.attempt(0, kind, id="a", **fields)["status"] == "retry"
    street.serving[0].driver.commands_lapsed = True
    assert street.attempt(0, kind, id="a", **fields).get("in_force") == (kind == "retire")


def test_a_start_that_cannot_reach_its_inverter_acknowledges_no_cut_that_an_earlier_box_drives_past():
    street = engaged()
    street.silent.add(old := street.replace_box(0))
    street.serving[0].driver.poll = lambda: None
    street.run(10)
    writes = old.writes
    for _ in range(5):
        answer = street.attempt(0, "capacity", id="cut", scale=0.1)
        assert (answer["status"], "cannot be read" in answer["reason"]) == ("retry", True)
    assert old.writes > writes
    assert street.serving[0].driver.allowed.scale == pytest.approx(0.1)


def test_an_agent_that_has_lost_every_copy_says_so_to_whoever_saw_a_later_version():
    street = Street(loss=0)
    seen = street.ask(0, "capacity", scale=0.1)["version"]
    for device in street.devices:
        street.kill(device, "lost", down_ticks=1)
    street._epochs, street._contents = [{0: None} for _ in street.devices], {}
    street.run(20)
    for kind in ("engage", "enroll"):
        answer = street.attempt(0, kind, id=kind, seen_version=seen)
        assert (answer["status"], "lost changes" in answer["reason"]) == ("retry", True)
    assert street.attempt(0, "capacity", id="again", scale=0.1, seen_version=seen, reseed=True)["new_scale"] < 0.11


def test_an_answer_that_was_made_before_a_lease_does_not_call_a_cut_in_force():
    street = engaged()
    box, inverter = street.serving[0], street.inverters[0]
    inverter.step = lambda now_s: vars(inverter).update(kw=KW, kvar=0)
    box.node.registry._delay = lambda since_tick: "" if box.driver.writing else "a neighbor is silent"
    box.driver.poll, poll = lambda: None, box.driver.poll
    box.driver.has_lease, box.driver.writing, box.driver.commands_lapsed = False, False, True
    answers, inverter.command = [], None
    street.send(box, "capacity", {"id": "cut", "scale": 0.5}, answers.append)
    street.run_until(lambda: box.node.registry._held, 2)
    box.driver.poll, box.driver.commands_lapsed = poll, False
    street.run_until(lambda: answers, 5)
    assert box.driver.writing
    assert not answers[0].get("in_force")


def test_a_box_catches_up_soon_though_changes_have_spent_a_neighbors_radio():
    street = engaged(count=5)

    def keep_changing():
        street.serving[0].node._state.begin_saving(no_curve=street.random.randbytes(400).hex())
        street.after(20, keep_changing)

    keep_changing()
    street.run(20)
    for device in (1, 2, 3, 4):
        street.kill(device)
        version = street.status(0)["version"]
        street.run_until(lambda version=version: street.status(0)["version"] > version, 30)
        street.start(device)
        street.step()
        street.run_until(lambda device=device: "version" in street.status(device), 3)
