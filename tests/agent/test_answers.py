"""What an agent answers while its inverter, or its own record, may not be as it last knew. In virtual time."""

import pytest

pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

import drill_inverter
from drill_agents import Street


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
