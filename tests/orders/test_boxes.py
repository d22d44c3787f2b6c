"""A box's orders outlast its disk and its clock."""

import json
import zlib

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street

from fairvolt.agent.state import State
from fairvolt.control.facts.letters import is_about_facts
from fairvolt.control.orders.order import Order, OrderKind, order_in, packed
from fairvolt.control.orders.restraints import is_idle, presumed_orders
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.control.registry.records import Engagement
from fairvolt.host.order_desk import OrderRequest, fact_from_text, parse_orders

KEY, NOW_S, DAY_S = b"k" * 32, 1_800_000_000, 86_400


class OrderedStreet(Street):
    """Box 0 is engaged. Its rule sends no frames."""

    def __init__(self, count=4):
        self.clock_errors_s, self.unheard = {}, set()  # box 0 hears nothing about facts from those
        super().__init__(count)
        self.ask(0, "engage")
        self.settle()

    def start(self, device):
        orders = (box := super().start(device)).node.core.orders
        orders.public_key = public_key_of(KEY)
        orders.set_clock(NOW_S + self.clock_errors_s.get(device, 0))
        return box

    def give(self, kind, terms=0, for_s=0, to=None, **more):
        order = Order(0, 1, kind, terms, NOW_S + self.tick // 10, 10 * for_s, **more)
        for device in to or self.serving:
            self.serving[device].node.core.facts.give([device], signed(order.fact(), KEY))
        self.run(2)
        self.note_mark()

    def note_mark(self):
        if (box := self.serving.get(0)) and box not in self.silent:  # as the real driver does
            self.run_until(box.node._state.begin_saving(order_mark=box.driver.allowed.order_mark).done, 20)

    def restart(self, disk="kept"):
        self.kill(0, disk)
        self.start(0)

    def allowed_during(self, seconds):
        """All that box 0 tells its driver."""
        told = []
        for _ in range(10 * seconds):
            self.step()
            told += filter(None, [self.serving[0].driver.allowed])
        assert told
        return told

    def idles_during(self, seconds):
        return {each.idle for each in self.allowed_during(seconds)}

    def _deliver(self, device, letter):
        if not (is_about_facts(letter.body) and self.unheard & {device, letter.sender}):
            super()._deliver(device, letter)


def test_a_reserve_and_a_band_hold_on_an_empty_disk_until_its_neighbors_have_told_their_orders():
    street = OrderedStreet()
    street.give(OrderKind.RESERVE, packed(0.7))
    street.give(OrderKind.BAND, packed(0.97, 1.03))
    street.unheard = {1, 2, 3}
    street.restart("lost")
    assert {(each.idle, each.reserve_soc) for each in street.allowed_during(60)} == {(False, 0.7)}
    assert (box := street.serving[0]).writes
    assert box.node.fleet.settings["soc_reserve"] == pytest.approx([0.7])
    assert box.node.fleet.settings["band_pu"][0] == pytest.approx([0.97, 1.03])


def test_neighbors_that_missed_a_pause_cannot_talk_an_empty_disk_out_of_it():
    street = OrderedStreet(5)
    street.kill(3)
    street.give(OrderKind.PAUSE)
    street.unheard = {1, 2, 4}
    street.restart("lost")
    street.start(3)
    assert street.idles_during(90) == {True}


def test_nor_can_most_of_its_neighbors():
    street = OrderedStreet(6)
    street.unheard = {3, 4, 5}
    street.give(OrderKind.PAUSE, to=[0, 1, 2])
    street.unheard = {1, 2}
    street.restart("lost")
    assert street.idles_during(30) == {True}
    street.give(OrderKind.PAUSE, ended=True, to=[3])
    street.run(5)
    assert street.idles_during(1) == {False}


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_it_learns_of_the_resume_that_it_missed_with_a_neighbor_down(disk):
    street = OrderedStreet(5)
    street.give(OrderKind.PAUSE)
    street.kill(0, disk)
    street.give(OrderKind.PAUSE, ended=True)
    street.unheard = {4}
    street.start(0)
    street.run(20)
    assert street.idles_during(5) == {False}


@pytest.mark.parametrize("unheard", [set(), {1, 2, 3}])
def test_a_box_that_new_tables_have_moved_keeps_its_pause_on_an_empty_disk_and_can_be_resumed(unheard):
    street = OrderedStreet()
    street.give(OrderKind.PAUSE)
    moved, street.unheard = street._settings(0), unheard
    moved.controller["zone"], street._settings = 1, lambda _: moved
    street.restart("lost")
    assert street.idles_during(20) == {True}
    end = signed(Order(0, 1, OrderKind.PAUSE, 0, NOW_S + 900, ended=True).fact(), KEY)
    street.serving[0].node.take_orders(OrderRequest(0, (end,), None), {"box": 0})
    street.unheard = set()
    street.run(20)
    assert street.idles_during(1) == {False}


def test_a_box_without_frames_gets_the_pause_that_it_was_cut_off_from():
    street = OrderedStreet()
    street.run(20)
    street.silent.add(street.serving[0])
    street.give(OrderKind.PAUSE, to=[1, 2, 3])
    street.run(5)
    street.silent.clear()
    street.run(7)
    assert street.idles_during(1) == {True}


@pytest.mark.parametrize("disk", ["kept", "lost"])
@pytest.mark.parametrize("error_s", [DAY_S, 40, -25, -NOW_S])
def test_a_restart_with_a_wrong_clock_neither_shortens_a_pause_nor_prolongs_it(error_s, disk):
    street = OrderedStreet()
    end_tick = street.tick + 600
    street.give(OrderKind.PAUSE, for_s=60)
    street.run(25)
    street.clock_errors_s[0] = error_s
    street.restart(disk)
    assert street.idles_during((end_tick - street.tick) // 10 - 1) == {True}
    street.run(3)
    assert street.idles_during(5) == {False}


@pytest.mark.parametrize("wrong", [0, 1])
@pytest.mark.parametrize("error_s", [DAY_S, -DAY_S])
def test_one_wrong_clock_is_outvoted(wrong, error_s):
    street = OrderedStreet()
    street.serving[wrong].node.core.orders.set_clock(NOW_S + error_s)
    end_tick = street.tick + 300
    street.give(OrderKind.PAUSE, for_s=30)
    assert street.idles_during((end_tick - street.tick) // 10 - 1) == {True}
    street.run(3)
    assert street.idles_during(5) == {False}


def test_a_clock_that_is_set_late_and_wrong_is_outvoted_too():
    street = OrderedStreet()
    street.give(OrderKind.PAUSE, for_s=60)
    street.clock_errors_s[0] = -NOW_S
    street.restart()
    street.run(15)
    street.serving[0].node.core.orders.set_clock(NOW_S + DAY_S)
    assert street.idles_during(20) == {True}


def test_a_power_cut_that_leaves_no_clock_revives_no_pause():
    street = OrderedStreet()
    street.give(OrderKind.PAUSE, for_s=30)
    street.run(32)
    street.note_mark()
    street.clock_errors_s = dict.fromkeys(street.devices, -NOW_S)
    for device in street.devices:
        street.kill(device)
        street.start(device)
    assert street.idles_during(20) == {False}


def test_what_the_first_release_noted_of_its_orders_is_still_read():
    def mark(**noted):
        return State.of(Engagement(b"x", True, zlib.compress(json.dumps(noted).encode()))).order_mark

    assert is_idle(mark(was_idle=True, reserve_soc=0.5))
    assert [each.soc for each in presumed_orders(mark(reserve_soc=0.555))] == [0.56]


def test_a_box_tells_a_giver_none_of_the_orders_that_are_spent():
    node = (street := OrderedStreet()).serving[0].node
    standing, *spent = (Order(0, id_, OrderKind.RESERVE, packed(0.1), NOW_S) for id_ in range(20))
    for order in (standing, *(each.end(NOW_S) for each in spent)):
        node.core.facts.give([0], signed(order.fact(), KEY))
    street.run(2)
    answer = node.take_orders(parse_orders({"zone": 0, "signed": [], "about": [7]}), {"box": 0})
    assert {order_in(fact_from_text(text)).id for text in answer["signed"]} == {0, 7} and answer["spent"] == 18
