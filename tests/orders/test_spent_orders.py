"""A tick's work depends on what binds now, and not on a zone's history. Work is counted in calls of functions."""

import sys
from contextlib import contextmanager

import pytest
from rigs.runs.ordered_zones import NAMES, NOON, sunny

from fairvolt.commissioning.placement import place
from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.holding import Holding, Offer
from fairvolt.control.orders.order import Order, OrderKind, packed
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.simulation.region_run import RegionRun, VirtualCluster

KEY = b"k" * 32


class Host:
    """One host with a whole zone."""

    def __init__(self, *orders):
        cluster = VirtualCluster(scenario := sunny(600), "corridor", place(NOON, 1), 1)
        self.node, self.core = cluster.node, cluster.node.core
        self._run = RegionRun(scenario, cluster, lambda block: None)
        cluster.node.open_store(public_key_of(KEY))
        self.wait(2)
        self.give(*orders)
        self.wait(3)

    def give(self, *orders):
        for order in orders:
            self.core.keeping.stores[0].file(Kept(signed(order.fact(), KEY), is_for_radio=False))

    def wait(self, seconds):
        for _ in range(round(10 * seconds)):
            self._run.step()

    def listed(self):
        return {(*(order.id for order in self.core.orders.listed(device)),) for device in self.core.ids.tolist()}


@contextmanager
def counting():
    calls = []
    sys.setprofile(lambda frame, event, _: event == "call" and calls.append(None))
    try:
        yield calls
    finally:
        sys.setprofile(None)


def spent(count):
    """Reserves and opt-outs that have run out, and bands that were resumed."""
    kinds = (OrderKind.RESERVE, packed(0.5)), (OrderKind.BAND, packed(0.96, 1.04)), (OrderKind.OPT_OUT, 10_000)
    orders = [Order(0, 100 + n, *kinds[n % 3], 0, 1) for n in range(count)]
    return [order.end(1) if order.kind == OrderKind.BAND else order for order in orders]


def limit(id_, given_s, **times):
    return Order(0, id_, OrderKind.LIMIT, packed(0.4), given_s, **times)


PAUSE = Order(0, 2, OrderKind.PAUSE, 0, 5)


def test_a_limit_a_pause_and_its_end_cost_the_same_beside_3000_spent_orders_as_beside_10():
    def calls_beside(count):
        host = Host(*spent(count))
        with counting() as calls:
            for order, listed in ((limit(1, 5), (1,)), (PAUSE, (2, 1)), (PAUSE.end(6), (1,))):
                host.give(order)
                host.wait(0.2)
                assert host.listed() == {listed}
        return len(calls)

    calls_beside(10)
    assert calls_beside(3000) < 1.2 * calls_beside(10)


@pytest.mark.parametrize(
    "orders", [spent(3000), [limit(n, 2, delay_ticks=3000 * n, length_ticks=3000 * n + 3000) for n in range(1, 289)]]
)
def test_more_controllers_that_start_do_not_go_through_their_zones_orders_again(orders):
    def calls_to_start(count):
        rows = host.core.ids.argsort()[:count]
        host.core.stop(rows)
        with counting() as calls:
            host.core.restart(rows, [], rows < 0)
            host.wait(0.1)
        assert {len(host.core.facts.held_by(device)) >= len(orders) for device in host.core.ids.tolist()} == {True}
        return len(calls)

    host = Host(*orders)
    assert calls_to_start(50) - calls_to_start(10) < 40 * 200


def test_a_day_of_limits_that_wait_costs_a_quiet_second_nothing():
    def calls_beside(count):
        host = Host(*(limit(n, 2, delay_ticks=3000 * n, length_ticks=3000 * n + 3000) for n in range(1, count + 1)))
        with counting() as calls:
            host.wait(1)
        return len(calls)

    assert calls_beside(288) < calls_beside(2) + 100


def test_limits_that_come_faster_than_they_are_handed_out_hold_up_neither_the_latest_nor_a_resume(monkeypatch):
    host = Host(PAUSE)
    monkeypatch.setattr("fairvolt.control.facts.backlog.COPIES_PER_TICK", len(NAMES) / 5)
    for n in range(40):
        host.give(limit(100 + n, 5, given_ms=n), *[PAUSE.end(6)] * (n == 10))
        host.wait(0.1)
        assert n < 20 or all(len(ids) == 1 and ids[0] > 90 + n for ids in host.listed())
    host.wait(0.8)
    assert host.listed() == {(139,)}


@pytest.mark.parametrize("order", [limit(1, 5), PAUSE, Order(0, 3, OrderKind.BAND, packed(0.96, 1.04), 5)])
def test_a_real_hosts_step_hands_an_order_to_few_controllers_and_spare_time_does_the_rest(order, monkeypatch):
    def holders():
        return sum(bool(host.core.orders.listed(device)) for device in host.core.ids.tolist())

    host = Host()
    monkeypatch.setattr("fairvolt.control.facts.backlog.COPIES_PER_TICK", 20)
    host.node.catch_up(lambda: False)
    host.give(order._replace(length_ticks=20))
    host.wait(0.2)
    assert 0 < holders() <= 10 < len(NAMES)
    host.node.catch_up(lambda: True)
    assert holders() == len(NAMES)
    host.wait(2)
    host.node.catch_up(lambda: True)
    assert holders() == 0


def test_a_relay_compares_a_limit_only_with_those_of_its_zone():
    def calls_for(zones):
        offer = Offer(signed(limit(zones, 5)._replace(zone=zone).fact(), KEY) for zone in range(zones))
        with counting() as calls:
            offer.change_to(Holding())
        return len(calls)

    assert calls_for(200) < 15 * calls_for(20)
