"""What a box takes its inverter's stored power limit to be, by its orders and by its record."""

from dataclasses import replace

import pytest
from drill_agents import Street
from orders.test_order_facts import KEY
from rigs.drills.agent_links import LinkedStreet

from fairvolt.agent.controller import AgentNode
from fairvolt.agent.standby import Standby
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.host.order_desk import parse_orders
from fairvolt.operator.giving import Giving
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


def shares(box):
    allowed = box._driver.allowed
    return allowed and (box._driver.limit_wanted, allowed.lasting_share, allowed.cap_share)


def test_only_a_limit_with_no_end_is_stored_and_only_a_higher_one_moves_that(street):
    box = street.latest[0]
    give(street, "limit", id="brief", share=0.2, for_s=10)
    assert shares(box) == (0.2, 1, 1)
    give(street, "limit", id="usual", share=0.4, standing=True)
    assert street.run(10, lambda: shares(box) == (0.4, 0.4, 0.4))
    for share, stored in ((0.1, 0.4), (0.8, 0.8)):
        give(street, "limit", id=f"{share}", share=share, for_s=10)
        assert shares(box) == (share, 0.4, stored)
        assert street.run(15, lambda: shares(box) == (0.4, 0.4, 0.4))
    give(street, "resume", ends=["usual"])
    assert shares(box) == (1, 1, 1)


@pytest.mark.parametrize("has_ended", [False, True])
def test_on_a_lost_disk_it_keeps_to_its_records_limit_until_it_has_its_neighbors_orders(street, has_ended):
    give(street, "limit", id="usual", share=0.4, standing=True)
    noted = street.latest[0]._node._state.begin_saving(lasting_share=0.4)
    assert street.run(10, noted.done)
    if has_ended:
        give(street, "resume", ends=["usual"])
    street.latest[0].close()
    facts = (box := street.start(0, keeps_disk=False))._node.core.facts
    admits, facts.admits, seen = facts.admits, lambda fact: False, set()
    street.run(30, lambda: seen.add(shares(box)))
    assert seen == {None, (0.4, 0.4, 0.4)}
    facts.admits = admits
    street.run(30, lambda: seen.add(shares(box)))
    assert shares(box) == ((1, 1, 1) if has_ended else (0.4, 0.4, 0.4)) and len(seen) == 2 + has_ended


@pytest.mark.parametrize("can_cap", [False, True])
def test_a_box_that_is_yet_to_store_a_limit_is_not_said_to_keep_to_it(street, monkeypatch, can_cap):
    monkeypatch.setattr(AgentNode, "_drives", True)
    monkeypatch.setattr(Standby, "can_cap_a_limit", can_cap)
    street.latest[0]._driver.keeps_to = lambda share: share == 1
    answer = give(street, "limit", id="usual", share=0.4, standing=True)
    assert (answer["not_yet"], answer["cannot_limit"]) == ((["0"], []) if can_cap else ([], ["0"]))


def test_a_box_that_holds_no_limit_takes_a_shifted_one_only_if_it_is_passed_on(street):
    node = street.latest[0]._node
    limit = Order(int(node.fleet.settings["zone"][0]), 1, OrderKind.LIMIT, 0, 0)._replace(shift_s=3600)
    message = {"zone": limit.zone, "signed": [signed(limit.fact(), KEY).encode().hex()]}
    answers = [node.take_orders(parse_orders(message | more), {"0": 0}) for more in ({}, {"passed_on": True})]
    assert [answer.get("signed") for answer in answers] == [None, message["signed"]]
