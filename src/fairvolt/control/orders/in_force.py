"""The orders in force on each controller of a batch, from the facts that it holds and from its clock."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable
from dataclasses import replace
from functools import cache, lru_cache
from typing import Any

import numpy as np

from fairvolt.control.batch.rows import copied, taken
from fairvolt.control.facts.backlog import SETTINGS_COPIES
from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.holding import Holding
from fairvolt.control.facts.neighbor_poll import NeighborPoll
from fairvolt.control.facts.statements import Statement
from fairvolt.control.frames import Delivery
from fairvolt.control.orders.bounds import has_sound_terms
from fairvolt.control.orders.box_doubts import BoxDoubts
from fairvolt.control.orders.clock_vote import voted_lead_s
from fairvolt.control.orders.doubts import Doubts, Place, Review, RowFlags
from fairvolt.control.orders.leaps import ALL_ZONES, Leaps
from fairvolt.control.orders.limits_in_force import Limits
from fairvolt.control.orders.order import Order, OrderKind, needs_signature, order_in
from fairvolt.control.orders.restraints import PRESUMED, is_idle, presumed_orders
from fairvolt.control.orders.running_out import has_run_out, note_run_out
from fairvolt.control.orders.signatures import is_signed
from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import LIMITS, Fleet
from fairvolt.control.switching.following import Following
from fairvolt.signals import Action, Why
from fairvolt.units import BATTERY, STEPPER, TICKS_PER_S, Array

_CLOCK_STEP_S = 1.0
_ASK_AGAIN_TICKS = 10 * TICKS_PER_S
_IN_DOUBT = "it may have been paused, and stays neutral until enough other machines have told it their orders"
_LIMITED_IN_DOUBT = (
    "it has lost a reserve, a band or a limit, and keeps to that until enough other machines have answered"
)


class Orders:
    def __init__(self, facts: Facts, following: Following, doubts: Doubts, poll: NeighborPoll | None) -> None:
        """A box has a `poll`, and a clock of its own. Hosts share their grid's."""
        self.public_key = b""  # the operator's; without it no order is taken
        self.is_authorized: Callable[[Fact], bool] = self._is_signed  # a machine also knows people's keys
        self.reaches_member: Callable[[Fact], bool] = bool  # and whether an opt-out's author may speak for its device
        self.is_busy = False  # while it is false, `step` has nothing to do
        self.idle: Array | None = None  # for each row, why it must stay neutral, or 0; None if no row must
        self.blind: Array | None = None  # the rows whose voltage is to move nobody
        self.bound: Array | None = None  # the rows that have an order in force
        self.leaps = Leaps()
        self.export_limits = Limits(self.leaps.ticks_since)
        self._blind_until: dict[int, int] = {}  # by device
        self._facts, self._following, self._doubts, self._poll = facts, following, doubts, poll
        facts.admits, facts.unsure = self.admits, doubts.devices
        self._end_ticks: dict[int, dict[Order, float]] = {}  # by device, of all the orders that concern it
        self._in_force: dict[int, list[Order]] = {}
        self._zones: dict[int, int] = {}  # by device that has orders in force: its zone at its last review
        self._foreign_zones: dict[int, set[int]] = {}  # by device: other zones whose orders bind it
        self._next_end_tick = math.inf
        self._stale = doubts.unreviewed
        self._has_started = False  # a box has started, and has yet to ask its neighbors
        self._untimed: set[Order] = set()  # orders whose ends rest on this machine's clock alone
        self._limits: dict[int, set[Order]] = {}
        self._relimited: set[int] = set()  # devices whose settings have yet to follow `_limits`
        self._tick, self._clock_lead_s = 0, 0.0
        self._neighbors_leads_s: list[float] = []  # by the last poll that has ended
        self._timings = 0  # how often what seemed spent may have come back
        self._unended: dict[Holding, list[Order]] = {}  # for the reviews of this tick

    def admits(self, fact: Fact) -> bool:
        return self.is_genuine(fact) and self.reaches_member(fact)

    def is_genuine(self, fact: Fact) -> bool:
        """All machines give the same answer."""
        return not needs_signature(fact) or (bool(self.public_key) and self.is_authorized(fact))

    def clock_s(self, tick: int) -> float:
        return tick / TICKS_PER_S + self._clock_lead_s

    def set_clock(self, lead_s: float) -> None:
        """How far the operator's time is ahead of the ticks. Hosts need none: their orders are timed in ticks."""
        if abs(lead_s - self._clock_lead_s) > _CLOCK_STEP_S:
            was_s, self._clock_lead_s = self.clock_s(self._tick), lead_s
            # A step of the clock must not cut an order short, so orders are counted down. Only if the clock was plainly
            # wrong before is an order timed anew.
            for end_ticks in self._end_ticks.values():
                for order in [order for order in end_ticks if was_s < order.given_s and order.length_ticks]:
                    self._untimed.add(order)
                    self._ask([order.zone])
            self.note_news(self._end_ticks)

    def note_news(self, devices: Collection[int]) -> None:
        """Their facts have changed, and perhaps their zone."""
        self._stale.update(devices)
        self.is_busy |= bool(devices)

    def note_leaps(self, statements: Iterable[Statement], are_all: bool) -> None:
        if zones := self.leaps.take(statements, are_all):

            def is_put_off(order: Order | None) -> bool:
                return bool(order and order.length_ticks and (ALL_ZONES in zones or order.zone in zones))

            @cache
            def may_bind(holding: Holding) -> bool:  # also by an order that seemed spent, and so has no end tick
                return any(is_put_off(order_in(fact)) for fact in holding.binding.values())

            timed = [
                device
                for device, ends in self._end_ticks.items()
                if may_bind(self._facts.holding(device)) or any(map(is_put_off, ends))
            ]
            self.note_news(timed)
            for device in timed:
                del self._end_ticks[device]
            self._timings += 1
            self.export_limits.time_anew()

    def start(self, devices: Collection[int]) -> None:
        for device in devices if self._end_ticks or self._zones else ():
            self._end_ticks.pop(device, None)
            self._zones.pop(device, None)
            self._stale.add(device)
        self._doubts.start(devices)
        self.is_busy = self._has_started = True

    def recall(self, mark: int) -> None:
        """Takes the last mark that a box's record has kept."""
        assert isinstance(self._doubts, BoxDoubts)
        self._doubts.recall(mark)
        self.is_busy = True

    def mark(self, device: int) -> int:
        """What a box's record is to keep of its orders."""
        assert isinstance(self._doubts, BoxDoubts)
        return self._doubts.to_keep(self.in_force(device))

    def in_force(self, device: int) -> list[Order]:
        return self._in_force.get(device, [])

    def listed(self, device: int) -> list[Order]:
        """Its orders in force, and its export limits that are in force or may yet be."""
        return self.in_force(device) + self.export_limits.pending(device)

    def likeness(self, device: int) -> Hashable:
        """Controllers with the same likeness tell the same about their orders."""
        return self.export_limits.timetable(device), self._doubts.starts.get(device), *self._in_force.get(device, ())

    def obeying_from_outside(self, zone: int) -> list[int]:
        return [device for device, zones in self._foreign_zones.items() if zone in zones]

    def why_idle(self, device: int) -> int:
        kinds = {order.kind for order in self.in_force(device)}
        if OrderKind.PAUSE in kinds:
            return Why.PAUSED
        return Why.OPTED_OUT if OrderKind.OPT_OUT in kinds else Why.WAITING * is_idle(self._doubts.presumed(device))

    def is_in_doubt(self, device: int) -> bool:
        """Whether it stays neutral although it holds no such order."""
        return bool(self._doubts.presumed(device)) and self.why_idle(device) == Why.WAITING

    def reserve_soc(self, device: int) -> float:
        orders = *self.in_force(device), *presumed_orders(self._doubts.presumed(device))
        return max((order.soc for order in orders if order.kind == OrderKind.RESERVE), default=0.0)

    def described(self, device: int, with_orders: bool = True) -> dict[str, Any]:
        presumes = presumed_orders(self._doubts.starts.get(device, 0)) or self._doubts.presumed_depth(device)
        problem = {"problem": _LIMITED_IN_DOUBT} if presumes else {}
        problem |= {"problem": _IN_DOUBT} if self.why_idle(device) == Why.WAITING else {}
        if not with_orders:
            return problem
        left_s = {order: (tick - self._tick) / TICKS_PER_S for order, tick in self._end_ticks.get(device, {}).items()}
        orders = [
            order.described() | {"left_s": left_s.get(order) if order.length_ticks else None}
            for order in self.in_force(device)
        ] + self.export_limits.described(device)
        return {"orders": orders, **problem} if orders else problem

    def step(
        self,
        tick: int,
        fleet: Fleet,
        placement: Placement,
        measured: Array,
        flags: RowFlags,
        heard: Delivery,
        room: float,
    ) -> bool:
        """`heard` still has its digests. `room` is each host's, in copies. Returns whether any is `relimited`."""
        self._timings += tick < self._tick
        self._tick, poll = tick, self._poll
        if poll and self.public_key:
            self._ask_neighbors(int(fleet.settings["id"][0]))
        if self._untimed and (leads_s := poll.clock_leads_s() if poll else []) is not None:
            self._time_by_all(leads_s)
        if tick >= self._next_end_tick:
            self._note_ends(room * len(np.unique(placement.hosts)))
        if self._doubts.is_busy:
            self._doubts.step(fleet, placement, measured, flags, heard)
        if self._stale or self._blind_until:
            self._blind_until = {device: until for device, until in self._blind_until.items() if until > tick}
            rows = _rows(fleet, sorted(self._stale))
            own = fleet.settings[rows := rows[flags.running[rows]]]  # a frozen one could not take new limits
            crossings = np.rint(own["hops"] * own["hop_s"] * TICKS_PER_S).astype(int)
            homes = self._following.commissioned.settings["zone"][rows]
            columns = own["id"], placement.hosts[rows], own["zone"], homes, crossings, own["kind"] == STEPPER
            for place in map(Place, *(column.tolist() for column in columns)):
                self._stale.remove(place.device)
                self._review(place)
            self._unended.clear()
            self._lay_out_orders(fleet, own["id"].tolist())
        if self.export_limits:
            self._step_limits(fleet)
        self.is_busy = bool(self._stale or self._untimed or self._in_force or self._blind_until or self.export_limits)
        self.is_busy |= self._doubts.is_busy
        return bool(self._relimited)

    @property
    def has_ends_left(self) -> bool:
        """For which the last step had no room."""
        return bool(self._in_force) and self._tick >= self._next_end_tick

    def lay_out(self, fleet: Fleet) -> None:
        """Call it when the fleet has other rows."""
        self.idle = self.bound = None
        self._lay_out_orders(fleet, [*self._in_force, *self._doubts.starts])
        self.export_limits.lay_out(fleet)

    def _lay_out_orders(self, fleet: Fleet, devices: Collection[int]) -> None:
        """Only the rows of these devices may have changed."""
        idle = np.zeros(len(fleet), np.uint8) if self.idle is None else self.idle.copy()
        bound = np.zeros(len(fleet), bool) if self.bound is None else self.bound.copy()
        idle[rows := _rows(fleet, devices)] = [self.why_idle(device) for device in devices]
        bound[rows] = [device in self._in_force for device in devices]
        blind = idle == Why.PAUSED
        blind[_rows(fleet, self._blind_until)] = True
        self.idle, self.blind, self.bound = (each if each.any() else None for each in (idle, blind, bound))

    def lets_go(self, fleet: Fleet, commands: Array, measured: Array) -> Array:
        """The member regulators and capacitors that get no command, so that their own control takes over."""
        is_routine = (commands["action"] == Action.SET) & (commands["version"] == measured["version"])
        is_ordered = (self.idle == Why.PAUSED) | (self.idle == Why.OPTED_OUT)
        return (fleet.settings["kind"] == STEPPER) & is_ordered & is_routine

    def limited(self, fleet: Fleet, commissioned: Fleet) -> Fleet:
        """Any rows of the batch, with the narrowest band and the highest reserve of each device's orders."""
        ids = fleet.settings["id"].tolist() if self._limits or self._relimited else []
        if not (devices := [device for device in ids if device in self._limits or device in self._relimited]):
            return fleet
        self._relimited.difference_update(devices)
        settings, changed, homes = copied(fleet.settings), _rows(fleet, devices), _rows(commissioned, devices)
        for name in LIMITS:
            settings[name][changed] = commissioned.settings[name][homes]
        bound = defaultdict[tuple[OrderKind, tuple[float, ...], float, bool], list[int]](list)
        for device, row in zip(devices, changed.tolist(), strict=True):
            for order in self._limits.get(device, ()):  # most zones get the same
                bound[order.kind, order.band_pu, order.soc, order.id == PRESUMED].append(row)
        for (kind, band_pu, soc, is_presumed), own in sorted(bound.items()):
            rows = np.array(own)
            if kind == OrderKind.BAND:
                settings["band_pu"][rows] = settings["band_pu"][rows].clip(*band_pu)
            else:
                _keep_reserve(settings, rows[settings["kind"][rows] == BATTERY], soc, is_presumed)
        return replace(fleet, settings=settings)

    def relimited(self, fleet: Fleet) -> Array:
        """The rows that are to be `limited` anew."""
        return _rows(fleet, sorted(self._relimited))

    def _step_limits(self, fleet: Fleet) -> None:
        if self._poll and (leads_s := self._poll.clock_leads_s()) is not None:
            self._neighbors_leads_s = leads_s
        self.export_limits.step(self._tick, fleet, [self._clock_lead_s, *self._neighbors_leads_s])
        if self._poll and self.export_limits.needs_clocks():
            self._ask([int(fleet.settings["zone"][0])])

    def _is_signed(self, fact: Fact) -> bool:
        return is_signed(fact, self.public_key)

    def _ask(self, zones: Collection[int]) -> None:
        if self._poll:
            self._poll.ask(zones)

    def _ask_neighbors(self, device: int) -> None:
        """A box asks at its start.

        It asks again from time to time about orders that bind it, but that no digest covers.
        """
        if self._has_started:
            self._has_started = False
            self._ask(self._facts.zones_of(device))
        foreign = self._foreign_zones.get(device) if self._tick % _ASK_AGAIN_TICKS == 0 else None
        if foreign and (uncovered := foreign - self._facts.zones_of(device)):
            self._ask(uncovered)

    def _note_ends(self, room: float) -> None:
        """A whole fleet's orders may end in one tick, which would be late. Those beyond its `room` end in the next."""
        self._next_end_tick = math.inf
        for device, standing in self._in_force.items():
            end_ticks = self._end_ticks.get(device, {})
            if (end_tick := min(end_ticks.get(order, 0) for order in standing)) <= self._tick and room > 0:
                self._stale.add(device)
                room -= SETTINGS_COPIES if device in self._limits else 1
            else:
                self._next_end_tick = min(self._next_end_tick, end_tick)
                if end_tick <= self._tick:
                    return

    def _review(self, place: Place) -> None:
        device, zone = place.device, place.zone
        known, before = self._end_ticks.pop(device, {}), self._in_force.pop(device, [])
        holding = self._facts.holding(device)
        for pause in (each for each in before if each.kind == OrderKind.PAUSE):
            if (
                (fact := holding.facts.get(_key_of(pause)))
                and (end := order_in(fact))
                and end.ended
                and end.length_ticks
            ):
                # The first to resume would claim far too much, since the rest of the zone does not follow yet.
                self._blind_until[device] = self._tick + min(end.length_ticks, place.crossing_ticks)
        if (left := self._zones.pop(device, zone)) != zone:
            self._doubts.note_move(device, left)
        unended = self._zone_orders(holding) + _orders_of(holding.opt_outs.get(device, {}).values())
        personal = self._personal(place, unended)
        zones = zone, self._doubts.moves.get(device, zone)
        end_ticks = {
            order: known[order] if order in known else self._first_end_tick(place, order)
            for order in unended
            if order.zone in zones or order in personal
        }
        if end_ticks or holding.binding:  # news of a leap may bring back one that seems spent
            self._end_ticks[device] = end_ticks
        if standing := {order: tick for order, tick in end_ticks.items() if tick > self._tick}:
            self._in_force[device], self._zones[device] = list(standing), zone
            self._next_end_tick = min(self._next_end_tick, *standing.values())
        limiting_zones = self.export_limits.assign(device, holding.limits, zones, self._doubts.presumed_depth(device))
        if limiting_zones:
            self._zones[device] = zone
        if limiting_zones <= {zone} and all(order.zone == zone for order in standing.keys() - personal):
            self._doubts.moves.pop(device, None)
        self._foreign_zones.pop(device, None)
        if foreign := {*(order.zone for order in standing), *limiting_zones} - {zone}:
            self._foreign_zones[device] = foreign
        if self._poll and self._untimed.isdisjoint(end_ticks):
            note_run_out(self._facts, device, end_ticks.keys() - standing.keys())
        self._doubts.note_review(device, Review(self._tick, standing, end_ticks, self._untimed))
        self._note_limits(device, standing)

    def _zone_orders(self, holding: Holding) -> list[Order]:
        """A host leaves out those that have run out. A box needs them for its mark, and its clock may yet be set."""
        if holding not in self._unended:
            if self._poll or self._clock_lead_s:
                self._unended[holding] = _orders_of(holding.binding.values())
            else:
                self._unended[holding] = _orders_of(holding.unspent(self._is_spent, self._timings))
        return self._unended[holding]

    def _is_spent(self, order: Order) -> bool:
        return self._end_tick(order, 0) <= self._tick

    def _personal(self, place: Place, unended: Collection[Order]) -> set[Order]:
        """The orders that bind the device in whichever zone it is."""
        if place.is_stepper:
            return {order for order in unended if order.idles}
        opt_outs = {order for order in unended if order.kind == OrderKind.OPT_OUT}
        return opt_outs | self._doubts.inherited(place, unended)

    def _note_limits(self, device: int, standing: Collection[Order]) -> None:
        limits_before, binding = self._limits.pop(device, set()), presumed_orders(self._doubts.starts.get(device, 0))
        if limits := {order for order in (*standing, *binding) if order.sets_limits}:
            self._limits[device] = limits
        if limits != limits_before:
            self._relimited.add(device)

    def _first_end_tick(self, place: Place, order: Order) -> float:
        if order.length_ticks and self._poll:
            if self.clock_s(self._tick) < order.given_s and has_run_out(self._facts, place.device, order):
                return self._tick
            self._untimed.add(order)
            self._ask([place.zone])
        return self._end_tick(order, self._clock_lead_s)

    def _time_by_all(self, leads_s: list[float]) -> None:
        untimed, self._untimed = self._untimed, set()
        for device, end_ticks in self._end_ticks.items():
            for order in untimed & end_ticks.keys():
                if (lead_s := voted_lead_s([self._clock_lead_s, *leads_s], order, self._tick)) is not None:
                    end_ticks[order] = self._end_tick(order, lead_s)
            self._stale.add(device)

    def _end_tick(self, order: Order, lead_s: float) -> float:
        """However far the clock is behind, an order lasts no more than its length from now."""
        if order.until_s is None:
            return math.inf
        end_tick = round((order.until_s - lead_s) * TICKS_PER_S) + self.leaps.ticks_since(order)
        return min(end_tick, self._tick + order.length_ticks)


def _orders_of(facts: Iterable[Fact]) -> list[Order]:
    return sorted(order for order in map(order_in, facts) if order and has_sound_terms(order))


@lru_cache(maxsize=1024)  # most controllers of a zone hold the same
def _key_of(order: Order) -> Key:
    return order.fact().key


def _rows(fleet: Fleet, devices: Collection[int]) -> Array:
    return fleet.settings["id"].searchsorted(np.fromiter(devices, np.uint32, len(devices)))


def _keep_reserve(settings: Array, rows: Array, soc: float, is_presumed: bool) -> None:
    own = taken(settings, rows)
    reserve, target = np.minimum(soc, own["soc_max"]), own["soc_target"]
    settings["soc_reserve"][rows] = np.maximum(own["soc_reserve"], reserve)
    charges = (np.where(np.isnan(target), own["soc"], target) < reserve) & (not is_presumed)
    settings["soc_target"][rows] = np.where(charges, reserve, target)
