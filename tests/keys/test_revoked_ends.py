"""A stolen machine passes on what a revoked key has signed. That ends no order that was given after the revocation."""

import pytest
from keys.test_false_switches import BOXES, THIEF, Row
from keys.test_switches_on_hosts import Cell
from known_faults import assert_mended, still_broken
from orders.test_zone_view import reply_of
from rigs.processes.credentials import AUTHORITY

from fairvolt.control.facts.as_items import Kept
from fairvolt.control.orders.byline import parts_of
from fairvolt.control.orders.order import Order, OrderKind, Sweep, packed
from fairvolt.host.order_authors import admit_authors
from fairvolt.keys import signer
from fairvolt.keys.badge import Right
from fairvolt.keys.revocations import Revocations
from fairvolt.keys.scope import Scope
from fairvolt.keys.signer import Signer
from fairvolt.operator import order_list
from fairvolt.operator.zone_clock import ZoneClock
from fairvolt.operator.zone_view import Standing, ZoneView
from fairvolt.wire.zones import Zone

ANN, BO = (Signer.of(AUTHORITY.token(name, Right.CHANGE, 1, Scope.of(["all"]))) for name in ("ann", "bo"))
REVOKED_S = 1_900_000_000
LISTS = {
    "revoked": Revocations(REVOKED_S, exceptions={ANN.badge.holder: REVOKED_S}),
    "rotated out": Revocations(REVOKED_S, least_of_people=REVOKED_S - 500, exceptions={BO.badge.holder: 1}),
}
PAUSE, LIMIT = Order(0, 7, OrderKind.PAUSE, 0, 1), Order(0, 8, OrderKind.LIMIT, packed(0.2), 1)
UNDOINGS = {
    "end": (PAUSE, [PAUSE.end(2)]),
    "end of a timed one": (timed := PAUSE._replace(length_ticks=9000), [timed.end(2)]),
    "earlier signature, then end": (PAUSE, [PAUSE, PAUSE.end(2)]),
    "sweep": (PAUSE, [Sweep(0, 5)]),
    "later limit": (LIMIT, [LIMIT._replace(id=9, terms=packed(1), given_s=2)]),
}


class Boxes(Row):
    def __init__(self):
        super().__init__()
        self.reach, self.nodes = 2, {box: self.boxes[box][0] for box in BOXES}
        self.thief = self.nodes.pop(THIEF)

    def give(self, fact):
        for box, node in self.nodes.items():
            node.facts.give([box], fact)
        self.run()

    def plant(self, fact):
        self.thief.facts.admits = bool
        self.thief.facts.give([THIEF], fact)
        self.run()


class Hosts(Cell):
    def __init__(self):
        super().__init__()
        self.nodes = {host: self.hosts[host][0] for host in (0, 1)}

    def give(self, fact):
        self.store(0).file(Kept(fact, is_for_radio=False))
        self.run()


def holders(fleet, fact):
    own = [fact in node.facts.held_by(node.ids.item(0)).values() for node in fleet.nodes.values()]
    stores = (store for node in fleet.nodes.values() for store in node.keeping.stores.values())
    return {*own, *(fact in store.orders_of(0) for store in stores)}


@pytest.fixture
def sign(monkeypatch):
    def signed(key, order, at_s, **options):
        with monkeypatch.context() as patch:
            patch.setattr(signer.time, "time", lambda: at_s)
            return key.signed(order.fact(), **options)

    return signed


def without_ann(kind, how):
    fleet = kind()
    for number, node in fleet.nodes.items():
        node.orders.public_key = AUTHORITY.public_key
        admit_authors(node, fleet.keyrings[number])
        fleet.keyrings[number].take_revocations(AUTHORITY.signed(LISTS[how]))
    return fleet


@pytest.mark.parametrize("kind", [Boxes, Hosts])
@pytest.mark.parametrize("undoing", UNDOINGS)
def test_an_order_from_after_the_revocation_stands_until_a_valid_key_ends_it(kind, undoing, sign):
    fleet, (order, undoings) = without_ann(kind, "revoked"), UNDOINGS[undoing]
    fleet.give(fact := sign(BO, order, REVOKED_S + 11))
    for each in undoings:
        fleet.plant(sign(ANN, each, REVOKED_S - 100))
        assert holders(fleet, fact) == {True}
    fleet.give(sign(BO, undoings[-1], REVOKED_S + 20))
    assert holders(fleet, fact) == {False}


@pytest.mark.parametrize("kind", [Boxes, Hosts])
@pytest.mark.parametrize("how", LISTS)
@pytest.mark.parametrize(
    ("given_s", "stands"), [(REVOKED_S - 200, False), (REVOKED_S + 9, False), (REVOKED_S + 11, True)]
)
def test_a_machine_that_has_missed_a_true_resume_still_takes_it(kind, how, given_s, stands, sign):
    fleet = without_ann(kind, how)
    fleet.give(pause := sign(BO, PAUSE, given_s))
    fleet.plant(sign(ANN, PAUSE.end(2), parts_of(pause).byline.signed_s + 1))
    assert holders(fleet, pause) == {stands}


@pytest.mark.parametrize("kind", [Boxes, Hosts])
@pytest.mark.parametrize("order", [PAUSE, PAUSE.end(2)], ids=["pause", "end"])
def test_machines_still_agree_if_one_was_first_told_a_repeat_from_after_the_revocation(kind, order, sign):
    fleet, first = without_ann(kind, "revoked"), sign(ANN, order, REVOKED_S - 100)
    fleet.give(sign(BO, order, REVOKED_S + 100, after=None if order.ended else first))
    fleet.plant(first)
    assert holders(fleet, first) == {True}


@pytest.mark.parametrize(("is_void", "state"), [(True, order_list.IN_FORCE), (False, order_list.RESUMED)])
def test_the_list_shows_a_pause_that_is_still_obeyed_beside_a_revoked_keys_end(is_void, state, sign):
    pause, end = sign(BO, PAUSE, REVOKED_S + 11), sign(ANN, PAUSE.end(2), REVOKED_S - 100)
    replies = [
        reply_of(host, Standing.HEARD) | {"signed": [own.encode().hex()]} for host, own in enumerate((pause, end))
    ]
    replies[0]["devices"][0]["in_force"] = [f"{PAUSE.id:08x}"]
    view = ZoneView(Zone(0, {}, [0, 1]), replies)
    (row,) = order_list._described(view, ZoneClock(200, 200), lambda fact: is_void and fact == end)
    assert (row["state"], row["obeyed_by"]) == (state, 1)


@still_broken("only the dates tell whether an order was given after a revocation")
@pytest.mark.parametrize("kind", [Boxes, Hosts])
def test_a_machine_takes_a_missed_limit_although_a_fast_clock_has_signed_the_one_before(kind, sign):
    fleet, ahead_s = without_ann(kind, "revoked"), 120
    fleet.give(sign(BO, LIMIT._replace(terms=packed(0.9)), REVOKED_S - 30 + ahead_s))
    fleet.plant(lower := sign(ANN, LIMIT._replace(id=9, given_s=2), REVOKED_S - 20))
    assert_mended(holders(fleet, lower) == {True}, 1)
