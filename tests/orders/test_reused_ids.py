"""A sweep frees an order's id. A host that was down meanwhile still has the old order's end."""

import pytest

from fairvolt.control.facts.as_items import FactMeaning, Kept, kept_in
from fairvolt.control.facts.holder import Holder
from fairvolt.control.facts.holding import Offer
from fairvolt.control.orders.order import Order, OrderKind, Sweep
from fairvolt.control.orders.signatures import signed
from fairvolt.store.replica import Replica

KEY, DAY_S = b"k" * 32, 86_400


def facts_of(id_, is_kept):
    """The old end, the new pause, and a sweep that is from before that, or keeps it."""
    pause = Order(0, id_, OrderKind.PAUSE, 0, 9 * DAY_S)
    sweep = Sweep(0, 10 * DAY_S, frozenset({id_})) if is_kept else Sweep(0, DAY_S)
    return [signed(each.fact(), KEY) for each in (pause._replace(given_s=0).end(60), pause, sweep)]


@pytest.mark.parametrize("is_kept", [False, True])
def test_the_old_end_ends_nothing_and_the_host_that_had_it_gets_the_new_pause(is_kept):
    for id_ in range(8):  # they fall in buckets before the sweep's, and after it
        end, *current = (Kept(fact, is_for_radio=False).item for fact in facts_of(id_, is_kept))
        replicas = [Replica(at, [0, 1], at, FactMeaning(bool), found) for at, found in enumerate(([end], current))]
        for _ in range(30):
            for replica in replicas:
                replica.step()
                for to, letter in replica.take_letters():
                    replicas[to].hear(replica.member, letter)
        assert {*replicas[0].table} == {*replicas[1].table} == {*current}

        holder = Holder(0)
        holder.hold(kept_in(end).fact)
        holder.take(offer := Offer(kept_in(item).fact for item in current))
        assert {*holder.facts.values()} == offer.facts
