"""Boxes that a switch's own radio tells of a transfer, with no office to hand them their new zone's orders."""

from dataclasses import replace

import numpy as np
import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street
from known_faults import assert_mended, still_broken
from orders.test_order_facts import KEY
from rigs.drills.agent_links import LinkedStreet
from rigs.grids.switched_grids import two_feeders

from fairvolt.agent.settings import Neighbor
from fairvolt.commissioning.commission import commission
from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.control.settings import NOBODY

TAIL, ACROSS_THE_TIE = (2, 3), (3, 5)


def boxes_of(world, tmp_path, monkeypatch):
    def settings(street, device, plain=Street._settings):
        neighbors, relays = (each[device][each[device] != NOBODY].tolist() for each in (fleet.neighbors, fleet.relays))
        own = fleet.take(np.array([device]))
        return replace(
            plain(street, device),
            controller=own.settings,
            maps=own.maps,
            neighbors=[Neighbor(id_, ("127.0.0.1", 0)) for id_ in neighbors],
            relays=relays,
            operator_public_key=public_key_of(KEY),
        )

    fleet, model = commission(world), Street(len(world.devices))
    monkeypatch.setattr(Street, "_settings", settings)
    monkeypatch.setattr("rigs.drills.agent_links.Street", lambda size: model)
    return LinkedStreet(len(world.devices), tmp_path, monkeypatch)


@pytest.mark.parametrize(
    "has_radio", [True, pytest.param(False, marks=still_broken("only the radio could bring them the order"))]
)
def test_a_section_that_is_moved_onto_a_paused_feeder_is_paused(has_radio, tmp_path, monkeypatch):
    world = two_feeders(poll_s=0.3)
    world = replace(world, links=world.links[has_radio | (world.links != ACROSS_THE_TIE).any(axis=1)])
    with boxes_of(world, tmp_path, monkeypatch) as street:
        cores = [box._node.core for box in street.boxes]
        assert street.run(30, lambda: all(box._node.registry.is_current for box in street.boxes))
        for device in (4, 5):
            cores[device].facts.give([device], signed(Order(1, 7, OrderKind.PAUSE, 0, street.tick // 10).fact(), KEY))
        street.run(3)
        for device in TAIL:
            for switch, is_closed in (("tie", True), ("S1", False)):
                report = cores[device].following.map_of(device).report(switch, is_closed, 100 * street.tick)
                cores[device].facts.give([device], report)
        street.run(20)
        assert [street.boxes[device].status["moved_switches"] for device in TAIL] == [["S1", "tie"]] * 2
        assert_mended(all(cores[device].orders.why_idle(device) for device in TAIL), 1)
