"""A record knows that one limit ends another, also when it or the fleet goes on from a backup."""

import math
import random

import pytest
from rigs.runs.ordered_zones import NAMES, NOON, ZONE, Ordered, order, sunny

from fairvolt.audit.check import check
from fairvolt.cluster.grid_process.missed_orders import missed
from fairvolt.cluster.grid_process.undone_orders import note_undone_orders, standing_orders
from fairvolt.control.orders.order import Order, OrderKind, packed
from fairvolt.control.orders.signatures import KEY_BYTES, signed
from fairvolt.record.write import append_event
from fairvolt.scenario.events import parse_event
from fairvolt.scenario.order_events import order_id
from fairvolt.simulation.simulate import simulate


def by_hand(at_s, kind, **fields):
    return [order(at_s, kind, held_by=held_by, **fields) for held_by in ([], NAMES)]


def parsed(lines):
    return [parse_event(line, NOON, 0) for line in lines]


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("beside", [[], [order(3, "limit", share=0.2, id="brief", for_s=100)]])
def test_a_restore_brings_back_the_limits_that_a_later_one_had_ended(tmp_path, beside, is_resumed):
    """The fleet never had the later one, as it has not after the restore."""
    simulate(sunny(45, order(2, "limit", share=0.4, id="morning"), *beside), tmp_path, jobs=1)
    for line in by_hand(8, "limit", share=0.8, id="noon") + by_hand(9, "resume", ends=["noon"]) * is_resumed:
        append_event(tmp_path, line)
    assert "limit not kept" in check(tmp_path, 1)["promises"]["durability"]["counts"]
    note_undone_orders(tmp_path, [ZONE], 50, 150)
    assert not check(tmp_path, 1)["promises"]["durability"]["counts"]


@pytest.mark.parametrize("is_obeyed", [True, False])
def test_a_limit_that_is_resumed_at_once_has_ended_the_one_before(is_obeyed):
    first, second = order(2, "limit", share=0.4, id="first"), order(8, "limit", share=0.8, id="second")
    events = first, second, order(9, "resume", ends=["second"])
    claimed = sunny(40, *(each | {"held_by": NAMES if "ends" in each else NAMES[:2]} for each in events))
    run = Ordered(sunny(40, *events[: 3 if is_obeyed else 1]), claimed=claimed)
    assert {rule for rule, *_ in run.breaches} == (set() if is_obeyed else {"limit not kept"})


@pytest.mark.parametrize("seed", range(40))
def test_the_limits_that_stand_are_those_that_a_zone_would_keep(seed):
    """The zone forgets a limit when it is resumed, or when another begins that lasts as long."""
    draw, lines, kept, waiting = random.Random(seed), [], {}, {}
    for now in range(0, 300, 10):
        if draw.random() < 0.3 and (names := [*kept, *waiting]):
            lines += by_hand(now, "resume", ends=[name := draw.choice(names)])
            kept.pop(name, None), waiting.pop(name, None)
        else:
            terms = draw.choice([{}, {"standing": True}, {"for_s": draw.randrange(1, 400)}])
            terms |= {"in_s": (delay := draw.choice([0, 0, 1 + now / 100, 25 + now / 100]))}
            lines += by_hand(now, "limit", share=0.5, id=f"n{now}", **terms)
            waiting[f"n{now}"] = now + delay, now + delay + terms.get("for_s", math.inf), "standing" in terms
        for name, (begins, until, kind) in sorted(waiting.items(), key=lambda each: each[1]):
            if begins < now + 10:
                kept = {old: each for old, each in kept.items() if each[1] > until or each[2] != kind}
                kept[name] = waiting.pop(name)
        standing = standing_orders(parsed(lines), 10 * now + 99).values()
        assert [each.fields["id"] for each in standing] == [*kept, *sorted(waiting, key=waiting.get)]


@pytest.mark.parametrize(
    ("later", "ends_it"),
    [
        ({}, True),
        ({"given_s": 1}, False),  # then the hosts have lost it
        ({"length_ticks": 900}, False),
        ({"delay_ticks": 900}, False),
        ({"terms": packed(0.8, 1)}, False),
    ],
)
def test_the_end_of_a_later_limit_shows_that_a_recorded_one_is_over(later, ends_it):
    limit = Order(0, order_id("noon"), OrderKind.LIMIT, packed(0.8), given_s=5)._replace(**later)
    reply = {
        "signed": [signed(limit.end(7).fact(), bytes(KEY_BYTES)).encode().hex()],
        "devices": [{"device": NAMES[0], "id": 0, "running": True, "in_force": []}],
    }
    lines = missed(parsed(by_hand(3, "limit", share=0.4, id="morning")), ZONE, 0, reply, 100)
    assert [line["ends"] for line in lines] == [[f"{order_id('morning'):08x}"]] * ends_it
