"""A whole view has every acknowledged order, whatever state each machine is in."""

from itertools import combinations, product

import pytest

from fairvolt.control.orders.order import Order, OrderKind
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.operator.counting import MACHINE, StoreVotes
from fairvolt.operator.roster import Roster
from fairvolt.operator.zone_view import Standing, ZoneView
from fairvolt.store.quorums import copies, quorum
from fairvolt.wire.zones import Zone

KEY, FORMER_KEY = b"k" * 32, b"f" * 32
KEYS = [public_key_of(KEY)]
PAUSE = signed(Order(0, 7, OrderKind.PAUSE, 0, 100).fact(), KEY)
FORMER = signed(Order(0, 8, OrderKind.PAUSE, 0, 100).fact(), FORMER_KEY)


def reply_of(host, standing, has_it=False, cell=None, has_devices=True):
    """Without a `cell` it is a box's, which has no store, and stands for one whose controller is not running."""
    if standing in (Standing.SILENT, Standing.REFUSING):
        return {MACHINE: host, "status": "retry" if standing == Standing.SILENT else "refused", "reason": standing}
    held = [PAUSE] * has_it + [FORMER] * (standing == Standing.UNVERIFIABLE)
    reply = {MACHINE: host, "signed": [fact.encode().hex() for fact in held]}
    if cell:
        reply |= {"cell": [*cell], "stores": [{"host": host, "boot": 1, "saved": True, "counts": True}]}
    if standing == Standing.STORE_ONLY and cell:
        return reply | {"status": "retry", "reason": "no clock"}
    is_running = standing != Standing.STORE_ONLY
    state = {"device": f"d{host}", "id": host, "host": host, "running": is_running, "saved": True, "in_force": []}
    reply |= {} if is_running else {"signed": []}
    return reply | {"status": "heard", "clock_s": 200, "devices": [state] * has_devices}


@pytest.mark.parametrize("has_stores", [True, False])
@pytest.mark.parametrize("count", range(1, 6))
def test_a_whole_view_has_every_acknowledged_order_even_after_a_lost_disk(count, has_stores):
    hosts, whole = [*range(count)], 0
    zone, cell, needed = Zone(0, {}, hosts), hosts * has_stores, (quorum if has_stores else copies)(count)
    holdings = [*combinations(hosts, max(needed - 1, 1))]
    for standings, holders in product(product(Standing, repeat=count), holdings):
        view = ZoneView(zone, [reply_of(*each, each[0] in holders, cell) for each in enumerate(standings)], KEYS)
        if has_stores:
            assert tuple(view.standings.values()) == standings
        assert FORMER.key not in view.held and view.is_whole != bool(view.why_partial)
        if view.is_whole:
            assert PAUSE.key in view.held and view.clock_s == 200
        elif {*standings} == {Standing.HEARD}:
            pytest.fail("every machine has answered")
        whole += view.is_whole
    assert whole >= len(holdings)


@pytest.mark.parametrize("cell", [None, [0, 1, 2]])
def test_an_order_that_cannot_be_verified_keeps_a_view_partial(cell):
    replies, zone = [reply_of(host, Standing.UNVERIFIABLE, cell=cell) for host in range(3)], Zone(0, {}, [0, 1, 2])
    assert "operator-keys.pub" in ZoneView(zone, replies, KEYS).why_partial
    view = ZoneView(zone, replies, [public_key_of(FORMER_KEY), *KEYS])
    assert view.is_whole and FORMER.key in view.held


def test_a_text_that_is_no_order_costs_only_its_machines_word():
    replies = [reply_of(host, Standing.HEARD, True, [0, 1, 2]) for host in range(3)]
    view = ZoneView(Zone(0, {}, [0, 1, 2]), [replies[0] | {"signed": ["zz"]}, *replies[1:]], KEYS)
    assert (view.standings[0], view.is_whole, [*view.held.values()]) == (Standing.UNVERIFIABLE, True, [PAUSE])


@pytest.mark.parametrize(("other", "is_sure"), [(Standing.HEARD, True), (Standing.SILENT, False)])
def test_a_zone_with_no_devices_takes_the_word_of_every_cell(other, is_sure):
    replies = [reply_of(host, Standing.HEARD, cell=[0, 1, 2], has_devices=False) for host in range(3)]
    replies += [reply_of(host, other, cell=[3, 4, 5], has_devices=False) for host in range(3, 6)]
    votes = StoreVotes()
    votes.take(replies, [])
    votes.take(replies[:3] if other == Standing.SILENT else replies, [])
    assert ZoneView(Zone(0, {}, []), replies, KEYS).is_whole == (votes.answer["status"] == "acknowledged") == is_sure


def test_a_silent_box_is_unreached_unless_a_chain_of_radios_joins_it_to_a_running_one():
    links = {1: [0, 2], 2: [1], 4: [5], 5: [4], 6: None, 7: [8], 8: [0]}
    roster = Roster({f"d{box}": box for box in range(9)}, links.get)
    assert roster.unreached([f"d{box}" for box in links], ["d0"], refusing=[8]) == ["d4", "d5", "d7", "d8"]
