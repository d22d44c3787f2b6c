"""The orders in force on each controller of a batch, from the facts that it holds and from its clock."""

import math
from collections.abc import Collection
from dataclasses import replace
from typing import Any

import numpy as np

from fairvolt.control.curve_writer import packed_curves
from fairvolt.control.facts.catching_up import CatchingUp
from fairvolt.control.facts.fact import Fact
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.following import Following
from fairvolt.control.frames import Delivery
from fairvolt.control.orders.doubts import Doubts
from fairvolt.control.orders.order import Order, OrderKind, needs_signature, orders_in, packed
from fairvolt.control.orders.signatures import is_signed
from fairvolt.control.registry.placement import Placement
from fairvolt.control.rows import copied
from fairvolt.control.settings import Fleet
from fairvolt.signals import TAKES_NO_CURVE, Action, Why, curve_digest
from fairvolt.units import BATTERY, SENSOR, STEPPER, TICKS_PER_S, Array

NO_CURVE = int(curve_digest(np.zeros(1, np.uint64))[0])

_CLOCK_STEP_S = 1.0
_SLOWEST_CURVE_TICKS = 90 * TICKS_PER_S  # by IEEE 1547
_IN_DOUBT = "it may have been paused, and stays neutral until the zone's other machines have told it their orders"
_PRESUMED = -1  # the id of a reserve that a controller in doubt keeps


class Orders:
    def __init__(self, facts: Facts, following: Following, catching_up: CatchingUp, sets_curves: bool) -> None:
        self.public_key = b""  # the operator's; without it no order is taken
        self.reads_curves = sets_curves  # an inverter that lacks its curve then shows that it was paused
        self.is_busy = False  # until it is, `step` has nothing to do
        self.idle: Array | None = None  # for each row, why it must stay neutral, or 0; None if no row must
        self.blind: Array | None = None  # the rows whose voltage is to move nobody
        self.bound: Array | None = None  # the rows that have an order in force
        self._blind_until: dict[int, int] = {}  # by device
        self._facts, self._catching_up, self._doubts = facts, catching_up, Doubts(following, catching_up)
        facts.admits, facts.unsure = self.admits, self._doubts.devices
        self._end_ticks: dict[int, dict[Order, float]] = {}  # by device, of all the orders that concern it
        self._in_force: dict[int, list[Order]] = {}
        self._zones: dict[int, int] = {}  # of those that have orders in force, at their last review
        self._next_end_tick = math.inf
        self._stale: set[int] = set()
        self._starting: set[int] = set()
        self._limits: dict[int, set[Order]] = {}
        self._limited: set[int] = set()  # whose settings are not as commissioned
        self._tick, self._clock_lead_s = 0, 0.0

    def admits(self, fact: Fact) -> bool:
        return not needs_signature(fact) or (bool(self.public_key) and is_signed(fact, self.public_key))

    def clock_s(self, tick: int) -> float:
        return tick / TICKS_PER_S + self._clock_lead_s

    def set_clock(self, lead_s: float) -> None:
        """How far the operator's time is ahead of the ticks. Hosts need none: their orders are timed in ticks."""
        if abs(lead_s - self._clock_lead_s) > _CLOCK_STEP_S:
            was_s, self._clock_lead_s = self.clock_s(self._tick), lead_s
            # An order is counted down, so that no leap cuts it short, unless the clock was plainly wrong before.
            for end_ticks in self._end_ticks.values():
                for order in [order for order in end_ticks if was_s < order.given_s]:
                    end_ticks[order] = min(end_ticks[order], self._end_tick(order))
            self.note_news(self._end_ticks)

    def note_news(self, devices: Collection[int]) -> None:
        """Their facts have changed, and perhaps their zone."""
        self._stale.update(devices)
        self._doubts.note_news(devices)
        self.is_busy |= bool(devices)

    def start(self, devices: Collection[int]) -> None:
        for device in devices if self._end_ticks or self._doubts.devices else ():
            self._end_ticks.pop(device, None)
            self._zones.pop(device, None)
            self._doubts.forget(device)
            self._stale.add(device)
        self._starting.update(devices)
        self.is_busy = True

    def doubt(self, device: int, was_idle: bool, reserve_soc: float) -> None:
        """Something besides its disk says that an order had idled it, or had it keep a reserve."""
        self._doubts.begin(device, True, was_idle, reserve_soc)
        self._stale.add(device)
        self.is_busy = True

    def in_force(self, device: int) -> list[Order]:
        return self._in_force.get(device, [])

    def why_idle(self, device: int) -> int:
        kinds = {order.kind for order in self.in_force(device)}
        if OrderKind.PAUSE in kinds:
            return Why.PAUSED
        doubt = self._doubts.starts.get(device)
        return Why.OPTED_OUT if OrderKind.OPT_OUT in kinds else Why.WAITING * bool(doubt and doubt.idles)

    def reserve_soc(self, device: int) -> float:
        presumed_soc = doubt.reserve_soc if (doubt := self._doubts.starts.get(device)) else 0.0
        return max([presumed_soc, *(order.soc for order in self.in_force(device) if order.kind == OrderKind.RESERVE)])

    def described(self, device: int) -> dict[str, Any]:
        left_s = {order: (tick - self._tick) / TICKS_PER_S for order, tick in self._end_ticks.get(device, {}).items()}
        orders = [
            order.described() | {"left_s": left_s.get(order) if order.length_ticks else None}
            for order in self.in_force(device)
        ]
        problem = {"problem": _IN_DOUBT} if self.why_idle(device) == Why.WAITING else {}
        return {"orders": orders, **problem} if orders else problem

    def step(
        self,
        tick: int,
        fleet: Fleet,
        placement: Placement,
        measured: Array,
        fresh: Array,
        heard: Delivery,
    ) -> bool:
        """`heard` still has its digests. Returns whether `limited` would give other settings."""
        self._tick, moves_limits = tick, False
        if self._starting:
            self._see_inverters(fleet, placement, measured, fresh)
        if tick >= self._next_end_tick:
            self._next_end_tick = math.inf
            self._stale.update(self._in_force)
        if self._stale or self._doubts.devices or self._blind_until:
            self._blind_until = {device: until for device, until in self._blind_until.items() if until > tick}
            if self._doubts.devices:
                self._stale |= self._doubts.step(heard, self._facts, fleet, placement)
            own, self._stale = fleet.settings[_rows(fleet, sorted(self._stale))], set()
            for device, zone, kind, hops, hop_s in own[["id", "zone", "kind", "hops", "hop_s"]].tolist():
                moves_limits |= self._review(device, zone, round(hops * hop_s * TICKS_PER_S), kind == STEPPER)
            self.lay_out(fleet)
        self.is_busy = bool(
            self._starting or self._stale or self._in_force or self._doubts.devices or self._blind_until
        )
        return moves_limits

    def lay_out(self, fleet: Fleet) -> None:
        idle, devices = np.zeros(len(fleet), np.uint8), [*self._in_force, *self._doubts.starts]
        idle[_rows(fleet, devices)] = [self.why_idle(device) for device in devices]
        blind = idle == Why.PAUSED
        blind[_rows(fleet, self._blind_until)] = True
        bound = np.zeros(len(fleet), bool)
        bound[_rows(fleet, self._in_force)] = True
        self.idle, self.blind, self.bound = (flags if flags.any() else None for flags in (idle, blind, bound))

    def lets_go(self, fleet: Fleet, commands: Array, measured: Array) -> Array:
        """The member regulators and capacitors that get no command, so that their own control takes over."""
        is_routine = (commands["action"] == Action.SET) & (commands["version"] == measured["version"])
        is_ordered = (self.idle == Why.PAUSED) | (self.idle == Why.OPTED_OUT)
        return (fleet.settings["kind"] == STEPPER) & is_ordered & is_routine

    def limited(self, fleet: Fleet, commissioned: Fleet) -> Fleet:
        """With the narrowest of the bands and the highest of the reserves."""
        limits = self._limits
        devices, self._limited = sorted(self._limited | limits.keys()), set(limits)
        if not devices:
            return fleet
        settings, rows = copied(fleet.settings), _rows(fleet, devices)
        for name in ("band_pu", "soc_reserve", "soc_target", "curve_response_s"):
            settings[name][rows] = commissioned.settings[name][rows]
        for order in set().union(*limits.values()):
            rows = _rows(fleet, [device for device, own in limits.items() if order in own])
            if order.kind == OrderKind.BAND:
                settings["band_pu"][rows] = settings["band_pu"][rows].clip(*order.band_pu)
            else:
                _keep_reserve(settings, rows := rows[settings["kind"][rows] == BATTERY], order)
                if self.reads_curves:
                    settings["curve_response_s"][rows] = _marked(commissioned.settings[rows])["curve_response_s"]
        return replace(fleet, settings=settings)

    def _see_inverters(self, fleet: Fleet, placement: Placement, measured: Array, fresh: Array) -> None:
        if not (self.public_key and placement.backups):
            self._starting.clear()
            return
        rows = _rows(fleet, self._starting)
        rows = rows[fresh[rows]]
        seen, own = measured[rows], fleet.settings[rows]
        kind = own["kind"]
        self._starting.difference_update(seen["device"].tolist())
        for device, host in zip(seen["device"].tolist(), placement.hosts[rows].tolist(), strict=True):
            self._catching_up.ask(host, device, self._facts.zones_of(device))
        if not self.reads_curves:
            return
        may_have_idled = (seen["epoch"] > 0) & (seen["cmd_kw"] == 0) & (seen["cmd_kvar"] == 0)
        # An earlier release commissioned no curves.
        gets_curve = own["curve_kva_share"].any(1) & (seen["still_ticks"] != TAKES_NO_CURVE)
        lacks_curve = (kind < SENSOR) & gets_curve & (seen["still_ticks"] == NO_CURVE) & (seen["epoch"] > 0)
        shows_nothing = (kind == STEPPER) | ((kind < SENSOR) & ~gets_curve)
        for at in np.flatnonzero(lacks_curve | (may_have_idled & shows_nothing)):
            self._doubts.begin(int(seen["device"][at]), has_grounds=bool(lacks_curve[at]))
        had_reserve = gets_curve & (seen["still_ticks"] == curve_digest(packed_curves(_marked(own))))
        for device in seen["device"][had_reserve & (kind == BATTERY)].tolist():
            self._doubts.begin(device, has_grounds=True, idles=False)
            self._stale.add(device)
        is_new = (own["mapped_as"] != own["id"]) & (seen["epoch"] == 0)
        for device, nearest in own[is_new][["id", "mapped_as"]].tolist():
            self._install(device, nearest)

    def _install(self, device: int, nearest: int) -> None:
        """Its installer copies the nearest controller's facts. Only now is it in the zone that those have put it in."""
        for fact in self._facts.held_by(nearest).values():
            self._facts.give([device], fact)
        if doubt := self._doubts.starts.get(nearest):
            self._doubts.begin_like(device, doubt)
            self._stale.add(device)

    def _review(self, device: int, zone: int, crossing_ticks: int, is_stepper: bool) -> bool:
        """Returns whether its limits have changed."""
        known, before = self._end_ticks.pop(device, {}), self._in_force.pop(device, [])
        held, pauses = (
            orders_in(self._facts.binding(device)),
            {each.id for each in before if each.kind == OrderKind.PAUSE},
        )
        for order in held:
            if order.ended and order.length_ticks and order.id in pauses:
                # The first to resume would claim far too much, since the rest of the zone does not follow yet.
                self._blind_until[device] = self._tick + min(order.length_ticks, crossing_ticks)
        if (left := self._zones.pop(device, zone)) != zone:
            self._doubts.note_move(device, left)
        zones = zone, move.left_zone if (move := self._doubts.moves.get(device)) else zone
        end_ticks = {
            order: known[order] if order in known else self._end_tick(order)
            for order in held
            if not order.ended
            and (
                order.kind == OrderKind.OPT_OUT or order.zone in zones or (is_stepper and order.kind == OrderKind.PAUSE)
            )
        }
        if end_ticks:
            self._end_ticks[device] = end_ticks
        if standing := {order: tick for order, tick in end_ticks.items() if tick > self._tick}:
            self._in_force[device], self._zones[device] = list(standing), zone
            self._next_end_tick = min(self._next_end_tick, *standing.values())
        if all(order.zone == zone or order.kind == OrderKind.OPT_OUT for order in standing):
            self._doubts.moves.pop(device, None)
        return self._note_limits(device, standing)

    def _note_limits(self, device: int, standing: Collection[Order]) -> bool:
        limits = {order for order in standing if order.kind in (OrderKind.BAND, OrderKind.RESERVE)}
        knows_reserve = any(order.kind == OrderKind.RESERVE for order in limits)
        if (doubt := self._doubts.starts.get(device)) and (doubt.reserve_soc or not (doubt.idles or knows_reserve)):
            limits.add(Order(_PRESUMED, 0, OrderKind.RESERVE, packed(doubt.reserve_soc or 1), 0))
        limits_before = self._limits.pop(device, set())
        if limits:
            self._limits[device] = limits
        return limits != limits_before

    def _end_tick(self, order: Order) -> float:
        """A clock that is behind adds no more than the order's length."""
        if order.until_s is None:
            return math.inf
        return self._tick + min(round((order.until_s - self.clock_s(self._tick)) * TICKS_PER_S), order.length_ticks)


def _rows(fleet: Fleet, devices: Collection[int]) -> Array:
    return fleet.settings["id"].searchsorted(np.fromiter(devices, np.uint32, len(devices)))


def _marked(settings: Array) -> Array:
    """A standby curve whose response is a tick off shows a controller on an old disk that its battery had a reserve."""
    marked, ticks = copied(settings), np.rint(settings["curve_response_s"] * TICKS_PER_S)
    marked["curve_response_s"] = np.where(ticks < _SLOWEST_CURVE_TICKS, ticks + (ticks > 0), ticks - 1) / TICKS_PER_S
    return marked


def _keep_reserve(settings: Array, rows: Array, order: Order) -> None:
    own = settings[rows]
    reserve, target = np.minimum(order.soc, own["soc_max"]), own["soc_target"]
    settings["soc_reserve"][rows] = np.maximum(own["soc_reserve"], reserve)
    charges = (np.where(np.isnan(target), own["soc"], target) < reserve) & (order.id != _PRESUMED)
    settings["soc_target"][rows] = np.where(charges, reserve, target)
