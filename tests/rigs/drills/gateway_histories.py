"""A zone, a utility's server, a person and gateways in virtual time. The gateways decide with the product's code."""

import math
import random
from types import SimpleNamespace

from fairvolt.control.orders.byline import Byline, Signed
from fairvolt.control.orders.order import Order, OrderKind, orders_in, packed
from fairvolt.gateway.desk import Outcome
from fairvolt.gateway.ieee2030_5.responses import Accounts
from fairvolt.gateway.ieee2030_5.schedule import Control, Program, Schedule, Standing
from fairvolt.gateway.ieee2030_5.steering import Steering
from fairvolt.gateway.listing import listing_of
from fairvolt.gateway.ownership import Owner, Source
from fairvolt.gateway.readings import Quality
from fairvolt.operator.zone_clock import ZoneClock
from fairvolt.scenario.order_events import order_id
from fairvolt.units import TICKS_PER_S

ZONE, PERSON, SOURCE = "F01", "ann", Source("gateway:sep", "sep", "utility")
START_S, STEP_S = 1_800_000_000.0, 0.5


class World:
    """It stands in for the module `time`. The zone's clock stands still while its grid is down."""

    def __init__(self, seed=0, lead_s=0):
        self.dice, self.now_s, self.lead_s, self.zone_s, self.dark_until_s = (
            random.Random(seed),
            START_S,
            lead_s,
            1e4,
            0,
        )
        self.controls, self.defaults = {1: {}, 2: {}}, {1: (), 2: ()}  # by primacy
        self.held, self.authors, self.gateways, self.given = {}, {}, [], []
        self.can_follow = True  # its PV systems
        self.is_half_dead = False  # most boxes are, but enough are left to acknowledge
        self.at_each_step = self.on_order = lambda *_: None

    def time(self):
        return self.now_s

    monotonic = time

    def run(self, length_s):
        end_s = self.now_s + length_s
        while self.now_s < end_s:
            self.step()

    def step(self):
        """Gateways call it too while they wait for the zone, so their turns interleave."""
        self.now_s += STEP_S
        self.zone_s += STEP_S * (self.now_s > self.dark_until_s)
        self.at_each_step()
        for gateway in [*self.gateways]:
            gateway.work()

    def add(self, mrid, shares, in_s, for_s, primacy=1):
        now_s = int(self.now_s + self.lead_s)
        shares = tuple(shares.items()) if isinstance(shares, dict) else (("max", shares),)
        self.controls[primacy][mrid] = Control(mrid, shares, True, now_s + in_s, now_s + in_s + for_s, now_s)

    def cancel(self, mrid):
        for own in self.controls.values():
            if mrid in own:
                own[mrid] = own[mrid]._replace(standing=Standing.CANCELLED)

    def programs(self):
        return [Program((ZONE,), at, (*own.values(),), self.defaults[at]) for at, own in self.controls.items()]

    def limit(self, author, name, share, in_s=0, for_s=0, standing=False, reason=""):
        if any(order.id == order_id(name) for order in orders_in(self.held)):
            return
        dated_s = max([self.zone_s, *(order.dated_s + 0.001 for order in orders_in(self.held) if not order.ended)])
        given_s, given_ms = divmod(round(1000 * dated_s), 1000)
        delay, length = (round((self.zone_s + each - given_s) * TICKS_PER_S) for each in (in_s, in_s + for_s))
        terms = packed(share) | standing << 16
        order = Order(0, order_id(name), OrderKind.LIMIT, terms, given_s, length * bool(for_s))
        self.authors[f"{order.id:08x}"] = author, name, reason, self.now_s + in_s
        self._keep(author, order._replace(delay_ticks=delay * (in_s > 0), given_ms=given_ms))

    def resume(self, author, ids):
        for order in orders_in(self.held):
            if f"{order.id:08x}" in ids and not order.ended:
                self._keep(author, order.end(int(self.zone_s)))

    def listing(self):
        listing = listing_of(self.held, ZoneClock(self.zone_s, self.zone_s), self.now_s)
        names = "author", "name", "reason", "signed_begins_s"
        orders = (each._replace(**dict(zip(names, self.authors[each.id], strict=True))) for each in listing.orders)
        is_dark = self.now_s <= self.dark_until_s
        return listing._replace(
            orders=tuple(orders), why_partial="silence" * (is_dark or self.is_half_dead), is_blind=is_dark
        )

    @property
    def share(self):
        binding = ZoneClock(self.zone_s, self.zone_s).limit_in_force(orders_in(self.held))
        return binding.share if binding else None

    def _keep(self, author, order):
        self.on_order(author, order)
        self.given.append((self.now_s, author, order))
        self.held[order.fact().key] = Signed(order.fact(), Byline(0), bytes(64)).fact()
        kept = {each.fact().key for each in orders_in(self.held)}
        self.held = {key: fact for key, fact in self.held.items() if key in kept}


class Gateway:
    """Its own desk too. `responses` has each one that has become due, with its control."""

    is_through_a_box, client = False, SimpleNamespace(has_agents=True)

    def __init__(self, world, name, poll_s=1):
        self.world, self.name, self.poll_s, self.responses = world, name, poll_s, []
        self.cut_off_until_s = self.frozen_until_s = self.losses = 0
        self.schedule, self._fetched, self._is_busy = Schedule([], -math.inf), None, False
        self._steering, self._accounts = Steering(self, ZONE, SOURCE, lambda: self.schedule), Accounts()
        world.gateways.append(self)

    def told(self, mrid):
        return [response for each, response in self.responses if each == mrid]

    def kill(self):
        self.world.gateways.remove(self)

    def work(self):
        world = self.world
        if world.now_s < self.frozen_until_s:
            return
        if self._fetched:  # a poll takes a step
            self.schedule, self._fetched = self._fetched, None
            self._accounts.take(self.schedule, {ZONE}, world.now_s + world.lead_s)
        due_s = self.schedule.asked_s + (1 if self._steering.needs_a_poll else self.poll_s)
        if world.now_s >= max(due_s, self.cut_off_until_s):
            self._fetched = Schedule(world.programs(), world.now_s, world.lead_s)
        if self.schedule.programs and not self._is_busy:
            quality = Quality.UNREAD if world.now_s <= world.dark_until_s else Quality.GOOD
            figures = {"limit": world.share if world.can_follow else 1}
            if self._steering.is_due(SimpleNamespace(quality=quality, figures=figures)):
                self._is_busy = True
                self._steering.take_turn()
                self._is_busy = False

    def respond(self):
        """Returns the new ones."""
        agreement, now_s = self._steering.agreement, self.world.now_s + self.world.lead_s
        self._accounts.update(self.schedule, {ZONE: agreement} if agreement else {}, now_s)
        new = [(mrid, response) for mrid, each in self._accounts.by_mrid.items() for response, _ in each.unsent]
        for each in self._accounts.by_mrid.values():
            each.unsent.clear()
        self.responses += new
        return new

    def owner(self, source):
        return Owner(source, self.name)

    def look(self, _zone):
        return self.world.listing()

    def give(self, source, _zone, fields, basis):
        world = self.world
        world.step()
        if self not in world.gateways or world.now_s <= max(world.dark_until_s, self.frozen_until_s):
            return Outcome.UNCONFIRMED
        if basis and world.listing().has_news_for(basis):
            return Outcome.OVERTAKEN
        fate = world.dice.random()
        if fate >= self.losses / 2 and "ends" in fields:
            world.resume(self.name, fields["ends"])
        elif fate >= self.losses / 2:
            begins_s, until_s = fields.get("period", (0, None))
            in_s, reason = max(begins_s - world.now_s, 0), self.owner(source).sealed(fields)["reason"]
            for_s = max(until_s - world.now_s - in_s, 1) if until_s else 0
            world.limit(self.name, fields["id"], fields["share"], in_s, for_s, "standing" in fields, reason)
        if fate < self.losses:
            return Outcome.UNCONFIRMED
        return Outcome.ACKNOWLEDGED if world.can_follow else Outcome.NOT_EVERYWHERE
