"""What a box answers when it is given a limit."""

import math
from dataclasses import replace

import pytest
from drill_agents import Street
from orders.test_order_facts import KEY
from rigs.drills.agent_links import LinkedStreet

from fairvolt.agent.controller import AgentNode
from fairvolt.agent.engagement import Engager
from fairvolt.agent.power_cap import Roof
from fairvolt.agent.set_points import NO_SPILL
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.host.order_desk import parse_orders
from fairvolt.operator.giving import Giving
from fairvolt.operator.order_commands import answer_lines
from fairvolt.units import SOLAR
from fairvolt.wire.zones import Zone

BOXES = 5


@pytest.fixture
def street(tmp_path, monkeypatch):
    def of_a_roof(street, device, settings_of=Street._settings):
        (settings := settings_of(street, device)).controller["kind"] = SOLAR
        return replace(settings, operator_public_key=public_key_of(KEY))

    monkeypatch.setattr(Street, "_settings", of_a_roof)
    with LinkedStreet(BOXES, tmp_path, monkeypatch) as street:
        assert street.run(30, lambda: all(box._node.registry.is_current for box in street.boxes))
        yield street


def give(street, kind, **fields):
    boxes = street.latest
    number = int(boxes[0]._settings.controller["zone"][0])
    giving = Giving({"order": kind, **fields}, Zone(number, {f"{each}": each for each in boxes}, [*boxes]), KEY)
    for _ in range(4):
        giving.take([box._node.take_orders(parse_orders(giving.message), {f"{at}": at}) for at, box in boxes.items()])
        street.run(1.5)
    assert giving.answer["status"] == "acknowledged"
    return giving.answer


def test_a_box_that_only_watches_is_named_as_one_that_cannot_follow(street):
    answer = give(street, "limit", id="usual", share=0.4, standing=True)
    assert answer["cannot_limit"] == answer["only_watch"] == [f"{box}" for box in range(BOXES)]
    assert f"Held by 0 of {BOXES} controllers." in answer_lines("F", {"standing": True}, answer, "")


def test_nobody_expects_a_retired_roof_to_follow_though_its_box_is_engaged(street, monkeypatch):
    monkeypatch.setattr(AgentNode, "_drives", True)
    monkeypatch.setattr(Engager, "mode", "engaged")
    node = street.latest[0]._node
    limit = Order(int(node.fleet.settings["zone"][0]), 1, OrderKind.LIMIT, 0, 0)
    request = parse_orders({"zone": limit.zone, "signed": [signed(limit.fact(), KEY).encode().hex()]})
    for is_retired in (False, True):
        node._driver.allowed = node._driver.allowed._replace(enrolled=not is_retired)
        (state,) = node.take_orders(request, {"0": 0})["devices"]
        assert state["cannot_limit"] == state["only_watches"] == is_retired


def test_it_names_a_roof_that_does_not_store_a_limit_or_stays_below_it(street, monkeypatch):
    monkeypatch.setattr(AgentNode, "_drives", True)
    driver = street.latest[0]._driver
    driver.why_no_spill = NO_SPILL
    driver.standby.power_cap.next_w(Roof(5, 5000, 5000, 1, 0, 0, math.inf, False, 0))
    answer = give(street, "limit", id="usual", share=0.4, standing=True)
    assert (answer["cannot_limit"], answer["not_stored"]) == ([], ["1", "2", "3", "4"])
    driver.standby.power_cap.next_w(Roof(5, 5000, 2000, 1, 0, 0, math.inf, False, 1))
    higher, lower = (give(street, "limit", id=f"{share}", share=share, for_s=60) for share in (0.6, 0.2))
    assert (higher["cannot_limit"], higher["held_lower"], lower["cannot_limit"]) == ([], ["0"], ["0"])


def test_a_box_that_holds_no_limit_takes_a_shifted_one_only_if_it_is_passed_on(street):
    node = street.latest[0]._node
    limit = Order(int(node.fleet.settings["zone"][0]), 1, OrderKind.LIMIT, 0, 0)._replace(shift_s=3600)
    message = {"zone": limit.zone, "signed": [signed(limit.fact(), KEY).encode().hex()]}
    answers = [node.take_orders(parse_orders(message | more), {"0": 0}) for more in ({}, {"passed_on": True})]
    assert [answer.get("signed") for answer in answers] == [None, message["signed"]]


def test_the_limit_that_lasts_is_the_one_in_force_once_those_with_an_end_are_over(street):
    def shares():
        return street.latest[0]._driver.standby.power_cap.limited[:2]

    give(street, "limit", id="usual", share=0.4, standing=True)
    give(street, "limit", id="brief", share=0.8, for_s=10)
    assert shares() == (0.8, 0.4)
    give(street, "limit", id="ahead", share=0.1, in_s=600)
    assert street.run(15, lambda: shares() == (0.4, 0.4))
    give(street, "limit", id="endless", share=0.6)
    assert shares() == (0.6, 0.6)
    give(street, "resume", ends=["usual", "endless"])
    assert shares() == (1, 1)


def test_on_a_lost_disk_it_knows_the_limits_only_once_it_has_its_neighbors_orders(street):
    give(street, "limit", id="usual", share=0.4, standing=True)
    street.latest[0].close()
    box, seen = street.start(0, keeps_disk=False), set()
    (cap := box._driver.standby.power_cap).holds_limit = True
    street.run(0.1)
    street.run(30, lambda: seen.add(cap.limited))
    assert cap.limited == (0.4, 0.4, True) and (1, 1, True) not in seen
