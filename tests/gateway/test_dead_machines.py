"""A zone of hundreds of boxes always has some that are dead, and those do not even refuse a call."""

from types import SimpleNamespace

import pytest
from rigs.runs.ordered_zones import ZONE

from fairvolt.gateway import desk, set_points
from fairvolt.gateway.desk import Desk
from fairvolt.operator import client
from fairvolt.operator.client import Client

SILENCE = {"status": "retry", "reason": "no answer"}


@pytest.fixture
def opened(site):
    return Desk(site.folder, site.folder.path / "operator-key")


def test_a_machine_that_hangs_is_waited_for_in_one_round_and_one_that_refuses_is_asked_in_all(
    site, opened, monkeypatch
):
    clock, called = SimpleNamespace(s=1.0), []

    def call(address, *_):
        called.append(host := site.folder.addresses().hosts.index(address))
        clock.s += 1.5 * (host == 0)
        return 0, SILENCE

    monkeypatch.setattr(client, "call", call)
    monkeypatch.setattr(client, "time", SimpleNamespace(monotonic=lambda: clock.s))
    for after_s in (0, 0.3, 0.3, 0.3, 4):
        clock.s += after_s
        assert [opened.client.tell(host, "", {}) for host in (0, 1)] == [SILENCE] * 2
    assert called == [0, 1, 1, 1, 1, 0, 1]


@pytest.mark.parametrize(("has_agents", "is_mostly_heard"), [(True, True), (True, False), (False, True)])
def test_a_schedule_is_followed_while_most_boxes_answer(opened, three_looks, monkeypatch, has_agents, is_mostly_heard):
    view = SimpleNamespace(
        held={},
        signed=[],
        replies=[],
        clock_s=0,
        last_clock_s=0,
        why_partial="no answer",
        refusal="",
        heard_share=0.5 + is_mostly_heard / 10,
    )
    monkeypatch.setattr(desk, "view_zones", lambda _, zones, *__: dict.fromkeys(zones, view))
    monkeypatch.setattr(Client, "has_agents", has_agents)
    is_sure = has_agents and is_mostly_heard
    assert (not opened.look(ZONE).why_partial) == is_sure
    latch_off = opened.carry_out(set_points.SOURCE, [(ZONE, set_points.resume)], 30)
    assert (latch_off == [desk.Outcome.ACKNOWLEDGED]) == is_sure
