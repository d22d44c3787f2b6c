"""Seeded histories of limits, and a plain model that forgets nothing and has one true clock.

python tests/orders/limit_model.py 20000
"""

import math
import random
import sys
from dataclasses import dataclass

from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.as_items import FactMeaning, Kept, kept_in
from fairvolt.control.facts.holder import Holder
from fairvolt.control.facts.holding import Offer
from fairvolt.control.orders.leaps import Leap, ticks_since
from fairvolt.control.orders.limits_in_force import Limits
from fairvolt.control.orders.order import Sweep, orders_in
from fairvolt.control.orders.signatures import SIGNATURE_BYTES
from fairvolt.operator.limit_drafts import Period, end_of, ends_of_replaced, new_limit, next_limit
from fairvolt.operator.zone_clock import ZoneClock
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.order_events import order_id
from fairvolt.store.table import Table

FLEET, START_S, YEAR_S, NAMES = commission(load_scenario("noon:60")), 1_800_000_000, 365 * 86_400, "abcdef"


@dataclass
class Plain:
    name: str
    share: float
    is_standing: bool
    begins_s: float
    until_s: float
    ended_s: float = math.inf


def share_by(model, now_s):
    """As docs/limits.md has it. The model's limits are in the order in which they were given."""
    begun = sorted(
        (each for each in model if each.begins_s <= min(now_s, each.ended_s)), key=lambda each: each.begins_s
    )
    for is_standing in (False, True):
        outlasted_until_s = -math.inf
        for limit in reversed([each for each in begun if each.is_standing == is_standing]):
            if limit.until_s > outlasted_until_s and now_s < min(limit.until_s, limit.ended_s):
                return limit.share
            outlasted_until_s = max(outlasted_until_s, limit.until_s)
    return 1.0


def as_fact(order):
    """Nothing here checks a signature."""
    return (fact := order.fact())._replace(value=fact.value + bytes(SIGNATURE_BYTES))


class History:
    """Givers see what is acknowledged. Limits begin and lapse at multiples of 20 s, and are resumed in between."""

    def __init__(self, seed):
        self.dice, self.model, self.facts, self.current = random.Random(seed), [], [], Holder(0)
        self.now_s, self.leaps = START_S, set()
        if self.dice.random() < 0.1:  # an earlier release has left a date that is far ahead
            wrong = new_limit({"id": "wrong", "share": 1.0, "for_s": 60}, 0, START_S + 7 * YEAR_S)
            self._sign(wrong._replace(is_undated=True).end(START_S))

    @property
    def clock(self):
        clock_s = self.now_s + sum(leap.ticks for leap in self.leaps) / 10
        return ZoneClock(clock_s, clock_s, frozenset(self.leaps))

    def go_on(self):
        self.now_s += 20 * self.dice.choice([1, 1, 1, 2, 5, 30])
        self.dice.choices([self._give, self._resume, self._leap], [6, 3, 1])[0]()

    def shares(self, holder, times_s):
        limits, lead_s = Limits(lambda limit: ticks_since(limit, self.clock.leaps)), self.clock.now_s - self.now_s
        limits.assign(0, holder.holding.limits, (0,))
        for at_s in times_s:
            limits.step(round(10 * (at_s + lead_s)), FLEET, [0])
            yield limits.share(0)

    def _give(self):
        dice, clock, known = self.dice, self.clock, orders_in(self.current.facts)
        taken = {order.id for order in clock.current(known)}
        if not (free := [name for name in NAMES if order_id(name) not in taken]):
            return
        name, is_standing = dice.choice(free[:2]), dice.random() < 0.2
        in_s = dice.choice([0, 0, 20, 40, 60, 400])
        for_s = math.inf if is_standing else dice.choice([math.inf, 20, 40, 100, 600, 7200])
        share = dice.choice([(1 + NAMES.index(name)) / 10, dice.randrange(100) / 100])
        self.model.append(Plain(name, share, is_standing, self.now_s + in_s, self.now_s + in_s + for_s))
        fields = {"id": name, "share": share, "standing": is_standing}
        start_s = clock.now_s + in_s + dice.uniform(-0.2, 0.2)  # as a command reads the hosts' clock
        period = Period(start_s, start_s + for_s if for_s < math.inf else None)
        if in_s and dice.random() < 0.2:  # a first try was cut short, and is on a disk that nobody hears
            earlier = clock._replace(now_s=clock.now_s - 2)
            first = next_limit(fields, Sweep(0), known, earlier, period.later_by(-2))
            self.facts.append(as_fact(first))
        self._sign(next_limit(fields, Sweep(0), known, clock, period), *ends_of_replaced(known, Sweep(0), clock))

    def _resume(self):
        self.now_s += 10
        clock, known = self.clock, orders_in(self.current.facts)
        if listed := [order for order in clock.current(known) if not order.ended]:
            limit = self.dice.choice(listed)
            plain = next(each for each in reversed(self.model) if order_id(each.name) == limit.id)
            plain.ended_s = self.now_s
            wrong = self.dice.choice(["now_s", "machines_s"])  # the operator's clock, or the box that answers
            clock = clock._replace(**{wrong: clock.now_s + self.dice.choice([0, 0, 3600])})
            self._sign(end_of(limit, Sweep(0), clock))
        self.now_s += 10

    def _leap(self):
        self.leaps.add(Leap(round(10 * self.clock.now_s), self.dice.choice([40, 553, 7_001, 864_000])))

    def _sign(self, *orders):
        self.facts += map(as_fact, orders)
        self.current.take(Offer(map(as_fact, orders)))

    def delivered(self):
        """Late, in any order, and some several times."""
        facts = self.facts + self.dice.choices(self.facts, k=len(self.facts) // 2)
        return self.dice.sample(facts, len(facts))


def check(seed):
    history = History(seed)
    for _ in range(history.dice.randint(2, 14)):
        history.go_on()
        assert [*history.shares(history.current, [at_s := history.now_s + 5])] == [share_by(history.model, at_s)]
    one_by_one, in_batches, table, facts = Holder(0), Holder(1), Table(FactMeaning(bool)), history.delivered()
    for fact in history.delivered():
        one_by_one.take(Offer([fact]))
    for at in range(0, len(facts), 3):
        in_batches.take(Offer(facts[at : at + 3]))
    for item in (Kept(fact, is_for_radio=False).item for fact in history.delivered()):
        if table.lacks(item):
            table.take(item)
    kept = {*one_by_one.facts.values()}
    assert kept == {*in_batches.facts.values()} == {kept_in(item).fact for item in table}
    assert not Offer(history.facts).change_to(one_by_one.holding), "a void one has come back"
    times_s = [history.now_s + 5 + 20 * step for step in (0, 1, 2, 3, 5, 8, 20, 21, 25, 30, 50, 360, 380, 10_000)]
    assert [*history.shares(one_by_one, times_s)] == [share_by(history.model, at_s) for at_s in times_s]


def failing(seeds):
    for seed in seeds:
        try:
            check(seed)
        except AssertionError:
            yield seed


if __name__ == "__main__":
    print(len(failed := [*failing(range(int(sys.argv[1])))]), "differ:", failed[:20])
