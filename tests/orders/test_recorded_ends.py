"""What the record is told of a resume."""

import json
from dataclasses import replace
from types import SimpleNamespace

from orders.test_order_facts import KEY
from rigs.audits.runs import broken, doctored, feeder, judge, play

from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import signed
from fairvolt.host.api_server import BODY_LIMIT_BYTES
from fairvolt.operator.giving import Giving
from fairvolt.operator.ordering import give_by_hand
from fairvolt.operator.roster import Roster
from fairvolt.scenario.events import with_events
from fairvolt.scenario.order_events import order_id
from fairvolt.signals import Why
from fairvolt.wire.zones import Zone


def recorded_resume(zone, names, clock_s):
    pause, events = signed(Order(0, order_id("crew"), OrderKind.PAUSE, 0, 2).fact(), KEY), []
    state = {"host": 0, "in_zone": True, "running": True, "saved": True, "in_force": []}
    devices = [state | {"device": name, "id": id_} for id_, name in enumerate(names)]
    reply = {"status": "heard", "clock_s": clock_s, "signed": [pause.encode().hex()], "obeys": ["pause"]}
    client = SimpleNamespace(
        mesh_rounds=lambda is_urgent: None,
        hosts_around=lambda _: [0],
        has_agents=False,
        roster=Roster(),
        tell=lambda *_, **__: reply | {"devices": devices},
        record_order=lambda messages, _: events.extend(messages),
    )
    ids = {name: id_ for id_, name in enumerate(names)}
    give_by_hand(client, Giving({"order": "resume", "zone": zone, "ends": ["crew"]}, Zone(0, ids, [0]), KEY), 60)
    return events


def test_it_names_all_who_have_it_in_requests_that_fit():
    events = recorded_resume("F01", names := [f"Müller's roof {number}" for number in range(1000)], 15)
    assert sorted(name for event in events for name in event["held_by"]) == sorted(names)
    assert max(len(json.dumps(event)) for event in events) <= BODY_LIMIT_BYTES


def test_saying_that_it_is_paused_gains_a_controller_no_time_after_a_resume():
    zone = (world := feeder(duration_s=50)).zones[0]
    pause = {"at_s": 2, "kind": "order", "order": "pause", "zone": zone, "id": "crew"}
    resume = recorded_resume(zone, world.devices.name.tolist(), 15)
    world = with_events(world, [{"at_s": 1, "kind": "load", "to": 2.4}, pause, *resume])
    block = play(world := replace(world, radio=replace(world.radio, delay_ms=(1500, 1500))))

    def late_at_s(says_until_s):
        summary = judge(world, doctored(block, "why", 2, says_until_s, ..., Why.PAUSED))
        assert broken(summary, "voltage") == {"late"}
        return summary["promises"]["voltage"]["breaches"][0]["t_s"]

    assert late_at_s(50) == late_at_s(15)
