"""Rows of a host's store and of a box's disk, as fdd8c023 wrote them."""

from pathlib import Path

import numpy as np
import pytest
from orders.test_order_facts import KEY, NOW_S, Bench

from fairvolt.control.facts.fact import stored_fact
from fairvolt.control.orders.order import Order, OrderKind, Sweep, order_in, packed, sweep_of
from fairvolt.control.orders.signatures import signed
from fairvolt.control.registry.records import Entry
from fairvolt.operator.limit_drafts import new_limit
from fairvolt.scenario.order_events import order_id

LINES = [line.split() for line in Path(__file__).with_name("stored_by_fdd8c023.txt").read_text().splitlines()]


def rows_of(machine):
    return [Entry(*map(int, place), bytes.fromhex(body)) for kind, *place, body in LINES if kind == machine]


def test_each_is_signed_again_byte_for_byte_so_that_its_end_finds_it():
    orders = {fact: order for fact in map(stored_fact, rows_of("box")) if (order := order_in(fact))}
    assert [order.fact() for order in orders.values()] == [fact._replace(value=fact.value[:-64]) for fact in orders]
    assert len(orders) == 6


@pytest.mark.parametrize("machine", ["host", "box"])
def test_they_are_in_force_and_end_by_their_ids(machine):
    def listed():
        return [order.id for order in bench.orders.listed(0)]

    bench = Bench()
    bench.set_clock(NOW_S)
    if machine == "host":
        bench.node.core.keeping.start(0, [0, 1, 2], rows_of(machine))
    bench.node.core.load(np.array([0]), rows_of(machine) * (machine == "box"), np.array([False]))
    bench.wait(1)
    assert sorted(listed()) == sorted(map(order_id, ["crew", "storm", "noon", "peak", "floor"]))
    assert bench.orders.export_limits.share(0) == 0.2
    assert bench.give("resume", ends=["crew", "storm", "noon", "peak"])["status"] == "acknowledged"
    assert (listed(), bench.orders.export_limits.share(0)) == ([order_id("floor")], 0.9)
    assert bench.give("limit", NOW_S + 5, id="next", share=0.6, standing=True)["status"] == "acknowledged"
    assert listed() == [order_id("next")]


def test_stored_terms_that_are_out_of_range_bind_nobody_and_end_no_limit():
    bench, terms = Bench(), {OrderKind.BAND: packed(1.2, 0.8), OrderKind.RESERVE: packed(3), OrderKind.LIMIT: packed(2)}
    bench.set_clock(NOW_S)
    wrong = [signed(Order(0, kind, kind, own, NOW_S).fact(), KEY).entry(0) for kind, own in terms.items()]
    bench.node.core.load(np.array([0]), rows_of("box") + wrong, np.array([False]))
    bench.wait(1)
    assert (len(bench.orders.listed(0)), bench.orders.export_limits.share(0)) == (5, 0.2)


def test_a_new_limit_is_kept_by_sweeps_and_ended_also_under_the_id_that_0_4_reads():
    assert new_limit({"id": "a", "share": 0.4, "in_s": 30, "for_s": 60}, 0, 100.25).id_on_0_4 == 314555758
    bench = Bench()
    bench.set_clock(NOW_S)
    bench.give("reserve", id="spent", soc=0.5, for_s=5)
    bench.give("limit", id="floor", share=0.2, standing=True)
    (floor,) = bench.orders.export_limits.pending(0)
    assert not Sweep(0, NOW_S + 9, frozenset({floor.id_on_0_4})).voids(floor)
    bench.set_clock(later_s := NOW_S + 8 * 86_400)
    bench.give("pause", later_s, id="crew")
    assert sweep_of(0, bench.facts.held_by(0)).kept == {floor.id, floor.id_on_0_4}
    assert bench.give("resume", later_s, ends=[f"{floor.id_on_0_4:08x}"])["status"] == "acknowledged"
    assert not bench.orders.export_limits.pending(0)
