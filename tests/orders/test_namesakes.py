"""Whoever may give some order can choose its id so that it has the subject of a crew's pause."""

import random

import pytest
from orders.test_order_facts import KEY, NOW_S, Bench

from fairvolt.control.facts.as_items import FactMeaning, Kept, kept_in, write_in
from fairvolt.control.facts.fact import stored_fact
from fairvolt.control.facts.holder import Holder
from fairvolt.control.facts.holding import Offer
from fairvolt.control.facts.keeping import HostStore, carried_to
from fairvolt.control.facts.statements import Notary
from fairvolt.control.orders.leaps import Leap, ticks_since
from fairvolt.control.orders.namesakes import replaces
from fairvolt.control.orders.order import Order, OrderKind, Sweep, order_in, packed
from fairvolt.control.orders.signatures import signed
from fairvolt.errors import InputError
from fairvolt.host.holdings import merge_into
from fairvolt.host.order_desk import parse_orders
from fairvolt.host.store_file import read_store
from fairvolt.store.replica import Replica

PAUSE = signed(Order(0, 7, OrderKind.PAUSE, 0, NOW_S).fact(), KEY)


def namesake(zone):
    band = Order(zone, 0, OrderKind.BAND, packed(0.95, 1.05), NOW_S + 1)
    fact = signed(band._replace(id=PAUSE.subject ^ band.fact().subject).fact(), KEY)
    assert fact.subject == PAUSE.subject and fact > PAUSE
    return fact


def test_an_order_cannot_slip_past_the_checks_of_its_zone_under_another():
    with pytest.raises(InputError, match="only orders for that `zone`"):
        parse_orders({"zone": 1, "signed": [namesake(0).encode().hex()]})


@pytest.mark.parametrize("offers", [[[PAUSE], [namesake(1)]], [[namesake(1)], [PAUSE]], [[PAUSE, namesake(1)]]])
def test_a_controller_that_follows_two_zones_keeps_the_orders_of_both(offers):
    holder = Holder(0)
    for facts in offers:
        holder.take(Offer(facts))
    assert {*holder.holding.binding.values()} == {PAUSE, namesake(1)}


def test_a_namesake_of_the_same_zone_that_one_machine_has_taken_displaces_no_pause():
    holder = Holder(0)
    for fact in (PAUSE, namesake(0)):
        holder.take(Offer([fact]))
    assert PAUSE in holder.holding.binding.values()


@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("crafted", ["dated ahead", "another kind", "another kind's end"])
def test_a_timed_pause_lasts_on_every_controller_whichever_comes_first(crafted, is_first):
    pause, bench = Order(0, 7, OrderKind.PAUSE, 0, NOW_S, 200), Bench()
    band = Order(0, 0, OrderKind.BAND, packed(0.95, 1.05), NOW_S, ended=crafted.endswith("end"))
    other = pause._replace(given_s=NOW_S + 50, length_ticks=1) if crafted == "dated ahead" else band
    facts = [signed(each.fact()._replace(subject=PAUSE.subject), KEY) for each in (pause, other)]
    bench.set_clock(NOW_S)
    zone = bench.node.core.ids[bench.node.fleet.settings["zone"] == 0].tolist()
    for device, fact in zip((zone[0], zone[-1]), facts[:: -1 if is_first else 1], strict=True):
        bench.facts.give([device], fact)
        bench.wait(4)
    assert all(pause in bench.orders.in_force(device) for device in zone)
    assert bench.give("resume", NOW_S + 8, ends=[])["status"] == "acknowledged"
    assert not any(each.idles for device in zone for each in bench.orders.in_force(device))


def history(dice):
    """Orders of every sort that share two subjects, and perhaps a sweep."""
    facts = [signed(Sweep(0, NOW_S + 3).fact(), KEY)] * (dice.random() < 0.2)
    for _ in range(dice.randrange(2, 14)):
        kind, terms = dice.choice([(OrderKind.PAUSE, 0)] * 3 + [(OrderKind.RESERVE, 10), (OrderKind.RESERVE, 20)])
        order = Order(0, 0, kind, terms, NOW_S + dice.randrange(0, 200, 7), dice.choice([0, *range(50, 900, 50)]))
        order = order.end(NOW_S + 300) if dice.random() < 0.1 else order
        facts.append(signed(order.fact()._replace(subject=dice.randrange(2)), KEY))
    return facts


def needed(facts):
    """The model. An order goes only for a sweep, its own end, or one like it that ends no sooner by any clock."""

    def outlasts(one, other):
        if one[:4] != other[:4] or other.ended:
            return False
        if one.ended or not one.length_ticks:
            return True
        return bool(other.length_ticks) and one.length_ticks >= other.length_ticks and one.until_s >= other.until_s

    swept_s = max((fact.version for fact in facts if not order_in(fact)), default=0)
    orders = {fact: order for fact in facts if (order := order_in(fact)) and order.given_s >= swept_s}
    return orders, lambda held: all(
        fact in held
        or any(orders[fact][:4] == orders[each][:4] and orders[each].ended for each in held & {*orders})
        or any(outlasts(orders[each], orders[fact]) for each in held & {*orders})
        for fact in orders
    )


def write(disk, entries):
    disk |= {entry[:3]: entry for entry in entries}
    for row in [row for row, entry in disk.items() if entry.body is None]:
        del disk[row]


def on_a_box(facts, dice):
    holder, disk = Holder(0), {}
    while facts:
        count = dice.randrange(1, 4)
        if change := holder.take(Offer(facts[:count])):
            write(disk, holder.writes(change.taken, change.dropped))
        if not (facts := facts[count:]) or dice.random() < 0.3:
            found, holder = [(entry, stored_fact(entry)) for entry in disk.values()], Holder(0)
            holder.take(Offer(fact for _, fact in found))
            assert not holder.note_found(found)
    return {*holder.facts.values()}


def on_a_host(facts, dice, disk):
    def started():
        return HostStore(0, [0], 0, FactMeaning(bool), Notary(), [*disk.values()])

    store = started()
    for fact in facts:
        store.file(Kept(fact, is_for_radio=False))
        for _ in range(3):
            write(disk, rows := store.take_writes())
            for row in rows:
                store.replica.note_written(write_in(row), True)
        assert store.has_synced(fact)
        store = started() if dice.random() < 0.3 else store
    held = started().on_shelf(0)
    assert len(disk) <= 1 + len(held)
    assert {*store.orders_at(0, store.lives_in(0))} == {*held}
    return {*held}


def check(seed):
    facts = history(dice := random.Random(seed))
    orders, suffices = needed(facts)
    kept = []
    for _ in range(3):
        # What an order has replaced comes again once that is swept, as from any machine that still has it.
        delivered = dice.sample(facts * 2, 2 * len(facts)) + facts * (len(orders) < len({*facts}))
        kept += [on_a_box(delivered, dice), on_a_host(delivered, dice, {})]
    assert all(each == kept[0] for each in kept) and suffices(kept[0]), seed
    assert not any(suffices(kept[0] - {fact}) for fact in kept[0] & {*orders}), seed


def test_boxes_and_hosts_keep_just_what_the_model_needs_in_any_order_and_through_restarts():
    for seed in range(120):
        check(seed)


def test_stores_that_took_different_namesakes_end_with_all():
    facts = [*{fact for fact in history(random.Random(5)) if order_in(fact)}]
    replicas = [Replica(at, [0, 1], at, FactMeaning(bool)) for at in range(2)]
    for at, fact in enumerate(sorted(facts)):
        replicas[at % 2].put(Kept(fact, False).item)
    for replica in replicas * 30:
        replica.step()
        for to, letter in replica.take_letters():
            replicas[to].hear(replica.member, letter)
    all_needed = on_a_box(facts, random.Random(0))
    assert len(all_needed) > 2
    assert all({kept_in(item).fact for item in each.table} == all_needed and not each.is_getting for each in replicas)


def test_a_handover_brings_the_namesakes_of_all_its_sources(tmp_path):
    for seed in range(10):
        facts, path = [*filter(order_in, history(dice := random.Random(seed)))], tmp_path / f"{seed}.sqlite"
        for own in (facts[::2], facts[1::2], facts[::2]):
            on_a_host(own, dice, disk := {})
            merge_into(path, filter(None, (carried_to(0, row) for row in disk.values())))
        store = HostStore(0, [0], 0, FactMeaning(bool), Notary(), read_store(path).entries)
        assert {*store.on_shelf(0)} == on_a_box(facts, dice)


def test_no_namesake_that_replaces_a_pause_ends_sooner_through_a_leap():
    dice = random.Random(0)
    for _ in range(500):
        leaps = frozenset(Leap(dice.randrange(3000), dice.randrange(30, 2000)) for _ in range(dice.randrange(3)))
        pause = Order(0, 7, OrderKind.PAUSE, 0, dice.randrange(100), 1000)
        later = pause._replace(given_s=pause.given_s + dice.randrange(400))
        assert replaces(*(signed(each.fact(), KEY) for each in (later, pause)))
        first, second = (each.until_s + ticks_since(each, leaps) / 10 for each in (pause, later))
        assert second >= first - 0.01
