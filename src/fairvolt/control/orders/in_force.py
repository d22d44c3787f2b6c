"""The orders in force on each controller of a batch, from the facts that it holds and from its clock."""

import math
import statistics
from collections.abc import Callable, Collection
from dataclasses import replace
from itertools import filterfalse
from typing import Any, NamedTuple

import numpy as np

from fairvolt.control.batch.rows import copied
from fairvolt.control.facts.fact import Fact
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.frames import Delivery
from fairvolt.control.orders.doubts import Doubts, Peers
from fairvolt.control.orders.inheritance import inherited
from fairvolt.control.orders.limits_in_force import Limits, timetable_of
from fairvolt.control.orders.marks import (
    MARKS,
    PRESUMED,
    SOME_PAUSE,
    is_borne_out,
    is_idle,
    mark_of,
    name_of_latest,
    past_marks,
    presumed_limits,
)
from fairvolt.control.orders.order import (
    CLOCK_ERROR_S,
    Order,
    OrderKind,
    ends_for,
    is_limit,
    needs_signature,
    orders_in,
)
from fairvolt.control.orders.running_out import has_run_out, note_run_out
from fairvolt.control.orders.signatures import is_signed
from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import Fleet
from fairvolt.control.switching.following import Following
from fairvolt.signals import Action, Why, curve_digest, shown_marks
from fairvolt.units import BATTERY, SENSOR, STEPPER, TICKS_PER_S, Array

NO_CURVE = int(curve_digest(np.zeros(1, np.uint64))[0])

_CLOCK_STEP_S = 1.0
_ASK_AGAIN_TICKS = 10 * TICKS_PER_S
_IN_DOUBT = "it may have been paused, and stays neutral until enough other machines have told it their orders"
_LIMITED_IN_DOUBT = "it has lost a reserve or a band, and keeps to that until enough other machines have answered"


class RowFlags(NamedTuple):
    running: Array
    fresh: Array  # it has a new measurement
    granted: Array  # it holds an epoch


class _Place(NamedTuple):
    device: int
    host: int
    zone: int
    home: int  # its zone by the tables
    crossing_ticks: int
    is_stepper: bool


class Orders:
    def __init__(self, facts: Facts, following: Following, peers: Peers, sets_curves: bool) -> None:
        self.public_key = b""  # the operator's; without it no order is taken
        self.is_authorized: Callable[[Fact], bool] = self._is_signed  # a machine also knows people's keys
        self.reads_curves = sets_curves  # an inverter that lacks its curve then shows that it was paused
        self.is_busy = False  # until it is, `step` has nothing to do
        self.idle: Array | None = None  # for each row, why it must stay neutral, or 0; None if no row must
        self.blind: Array | None = None  # the rows whose voltage is to move nobody
        self.bound: Array | None = None  # the rows that have an order in force
        self.marks: Array | None = None  # for each row, unless all are 0
        self.export_limits = Limits()
        self._blind_until: dict[int, int] = {}  # by device
        self._facts, self._following, self._peers, self._doubts = facts, following, peers, Doubts(following, peers)
        facts.admits, facts.unsure = self.admits, self._doubts.devices
        self._end_ticks: dict[int, dict[Order, float]] = {}  # by device, of all the orders that concern it
        self._in_force: dict[int, list[Order]] = {}
        self._zones: dict[int, int] = {}  # of those that have orders in force, at their last review
        self._next_end_tick = math.inf
        self._stale: set[int] = set()
        self._starting: set[int] = set()
        self._seemed_new: set[int] = set()  # their inverters showed no epoch
        self._blank: set[int] = set()
        self._ungranted: set[int] = set()  # whose inverters show their marks with their new epochs
        self._recalled: dict[int, int] = {}  # marks that have yet to be held against the disk
        self._marks: dict[int, int] = {}
        self._first_end_ticks: dict[int, tuple[int, dict[Order, float]]] = {}  # as at that tick, before any news
        self._untimed: set[Order] = set()  # whose ends rest on this machine's clock alone
        self._former_zones: dict[int, set[int]] = {}  # whose orders bind it, though no digest covers them
        self._limits: dict[int, set[Order]] = {}
        self._limited: set[int] = set()  # whose settings are not as commissioned
        self._tick, self._clock_lead_s = 0, 0.0

    def admits(self, fact: Fact) -> bool:
        return not needs_signature(fact) or (bool(self.public_key) and self.is_authorized(fact))

    def clock_s(self, tick: int) -> float:
        return tick / TICKS_PER_S + self._clock_lead_s

    def set_clock(self, lead_s: float) -> None:
        """How far the operator's time is ahead of the ticks. Hosts need none: their orders are timed in ticks."""
        if abs(lead_s - self._clock_lead_s) > _CLOCK_STEP_S:
            was_s, self._clock_lead_s = self.clock_s(self._tick), lead_s
            # An order is counted down, so that no leap cuts it short, unless the clock was plainly wrong before.
            for device, end_ticks in self._end_ticks.items():
                for order in [order for order in end_ticks if was_s < order.given_s and order.length_ticks]:
                    self._untimed.add(order)
                    self._peers.ask(device, device, [] if self._peers.share_a_clock else [order.zone])
            self.note_news(self._end_ticks)

    def note_news(self, devices: Collection[int]) -> None:
        """Their facts have changed, and perhaps their zone."""
        self._stale.update(devices)
        self.is_busy |= bool(devices)

    def start(self, devices: Collection[int], on_empty_disks: Collection[int]) -> None:
        self._blank = self._blank.difference(devices).union(on_empty_disks)
        for device in devices if self._end_ticks or self._doubts.devices else ():
            self._end_ticks.pop(device, None)
            self._zones.pop(device, None)
            self._doubts.forget(device)
            self._stale.add(device)
        for device in devices if self._first_end_ticks else ():
            self._first_end_ticks.pop(device, None)
        self._starting.update(devices)
        self.is_busy = True

    def note_moves(self, before: Fleet, now: Fleet, placement: Placement) -> None:
        """Those that a switch has put in another zone ask for its orders."""
        rows = np.flatnonzero(now.settings["zone"] != before.settings["zone"])
        for row in rows.tolist() if self.public_key else ():
            device, zone = now.settings[["id", "zone"]][row].tolist()
            self._peers.ask(int(placement.hosts[row]), device, [zone])

    def recall(self, device: int, mark: int) -> None:
        """The last that was kept for it. Unless its disk gives the same, it keeps to that until it has caught up."""
        self._doubts.named[device], self._recalled[device] = divmod(mark, MARKS)
        self._doubts.groundless.discard(device)
        self.note_news([device])

    def suspect(self, devices: Collection[int]) -> None:
        """They may have missed a pause."""
        for device in filterfalse(self.why_idle, devices):
            self.recall(device, SOME_PAUSE)

    def mark(self, device: int) -> int:
        """For a box's record, so it also names an order."""
        is_doubted = is_idle(self._presumed(device))
        name = self._doubts.named[device] if is_doubted else name_of_latest(self.in_force(device))
        return name * MARKS + (self._recalled.get(device) or self._marks.get(device, 0))

    def in_force(self, device: int) -> list[Order]:
        return self._in_force.get(device, [])

    def listed(self, device: int) -> list[Order]:
        """With the limits that it keeps for later."""
        return self.in_force(device) + self.export_limits.pending(device)

    def obeying(self, zone: int) -> list[int]:
        return [device for device, orders in self._in_force.items() if any(order.zone == zone for order in orders)]

    def why_idle(self, device: int) -> int:
        kinds = {order.kind for order in self.in_force(device)}
        if OrderKind.PAUSE in kinds:
            return Why.PAUSED
        return Why.OPTED_OUT if OrderKind.OPT_OUT in kinds else Why.WAITING * is_idle(self._presumed(device))

    def reserve_soc(self, device: int) -> float:
        orders = *self.in_force(device), *presumed_limits(self._presumed(device))
        return max((order.soc for order in orders if order.kind == OrderKind.RESERVE), default=0.0)

    def described(self, device: int) -> dict[str, Any]:
        left_s = {order: (tick - self._tick) / TICKS_PER_S for order, tick in self._end_ticks.get(device, {}).items()}
        orders = [
            order.described() | {"left_s": left_s.get(order) if order.length_ticks else None}
            for order in self.in_force(device)
        ] + self.export_limits.described(device)
        problem = {"problem": _LIMITED_IN_DOUBT} if presumed_limits(self._doubts.starts.get(device, 0)) else {}
        problem |= {"problem": _IN_DOUBT} if self.why_idle(device) == Why.WAITING else {}
        return {"orders": orders, **problem} if orders else problem

    def step(
        self,
        tick: int,
        fleet: Fleet,
        placement: Placement,
        measured: Array,
        flags: RowFlags,
        heard: Delivery,
    ) -> bool:
        """`heard` still has its digests. Returns whether `limited` would give other settings."""
        self._tick, moves_limits = tick, False
        if self._seemed_new:
            self._see_first_grants(fleet, measured, flags.fresh & flags.granted)
        if self._starting:
            self._see_inverters(fleet, placement, measured, flags.fresh)
        if self._ungranted:
            self._see_marks(fleet, measured, flags.fresh & flags.granted)
        if self._untimed and (leads_s := self._peers.clock_leads_s()) is not None:
            self._time_by_all(leads_s)
        if tick >= self._next_end_tick:
            self._next_end_tick = math.inf
            self._stale.update(self._in_force)
        for device, zones in self._former_zones.items() if tick % _ASK_AGAIN_TICKS == 0 else ():
            self._peers.ask(int(placement.hosts[_rows(fleet, [device])[0]]), device, zones)
        if self._stale or self._doubts.devices or self._blind_until:
            self._blind_until = {device: until for device, until in self._blind_until.items() if until > tick}
            if self._doubts.devices:
                self._stale |= self._doubts.step(heard, self._facts, fleet, placement, self._stale)
            rows = _rows(fleet, sorted(self._stale))
            own = fleet.settings[rows := rows[flags.running[rows]]]  # one that is frozen could not take new limits
            crossings = np.rint(own["hops"] * own["hop_s"] * TICKS_PER_S).astype(int)
            homes = self._following.commissioned.settings["zone"][rows]
            columns = own["id"], placement.hosts[rows], own["zone"], homes, crossings, own["kind"] == STEPPER
            for place in map(_Place, *(column.tolist() for column in columns)):
                self._stale.remove(place.device)
                moves_limits |= self._review(place)
            self._doubts.warn_peers(fleet, placement)
            self._lay_out_orders(fleet)
        if self.export_limits:
            neighbors_s = None if self._peers.share_a_clock else self._peers.clock_leads_s()
            self.export_limits.step(tick, fleet, [self._clock_lead_s, *(neighbors_s or ())])
        is_starting = self._starting or self._seemed_new or self._ungranted or self._untimed
        self.is_busy = bool(is_starting or self._stale or self._in_force or self._doubts.devices or self._blind_until)
        self.is_busy |= bool(self.export_limits)
        return moves_limits

    def lay_out(self, fleet: Fleet) -> None:
        self._lay_out_orders(fleet)
        self.export_limits.lay_out(fleet)

    def _lay_out_orders(self, fleet: Fleet) -> None:
        idle, devices = np.zeros(len(fleet), np.uint8), [*self._in_force, *self._doubts.starts]
        idle[_rows(fleet, devices)] = [self.why_idle(device) for device in devices]
        blind = idle == Why.PAUSED
        blind[_rows(fleet, self._blind_until)] = True
        bound, marks = np.zeros(len(fleet), bool), np.zeros(len(fleet), np.uint16)
        bound[_rows(fleet, self._in_force)] = True
        marks[_rows(fleet, self._marks)] = [*self._marks.values()]
        columns = idle, blind, bound, marks * (fleet.settings["kind"] != STEPPER)
        self.idle, self.blind, self.bound, self.marks = (each if each.any() else None for each in columns)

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
        for name in ("band_pu", "soc_reserve", "soc_target"):
            settings[name][rows] = commissioned.settings[name][rows]
        for order in set().union(*limits.values()):
            rows = _rows(fleet, [device for device, own in limits.items() if order in own])
            if order.kind == OrderKind.BAND:
                settings["band_pu"][rows] = settings["band_pu"][rows].clip(*order.band_pu)
            else:
                _keep_reserve(settings, rows[settings["kind"][rows] == BATTERY], order)
        return replace(fleet, settings=settings)

    def _is_signed(self, fact: Fact) -> bool:
        return is_signed(fact, self.public_key)

    def _see_inverters(self, fleet: Fleet, placement: Placement, measured: Array, fresh: Array) -> None:
        if not (self.public_key and placement.backups):  # a box's mark is in its record
            for device in self._starting if self.public_key else ():
                self._peers.ask(device, device, self._facts.zones_of(device))
            self._starting.clear()
            return
        rows = _rows(fleet, self._starting)
        rows = rows[fresh[rows]]
        seen, own = measured[rows], fleet.settings[rows]
        kind = own["kind"]
        self._starting.difference_update(seen["device"].tolist())
        for device, host in zip(seen["device"].tolist(), placement.hosts[rows].tolist(), strict=True):
            self._peers.ask(host, device, self._facts.zones_of(device))
        has_run = seen["epoch"] > 0
        self._seemed_new.update(seen["device"][~has_run].tolist())
        self._ungranted.update(seen["device"][has_run & (kind != STEPPER)].tolist())
        # A grid process that has lost its data has no marks, and no curves. An earlier release commissioned none.
        gets_curve = own["curve_kva_share"].any(1) & (kind < SENSOR) & self.reads_curves
        gets_curve &= own["enrolled"] | (seen["version"] > 0)  # or it has never been enrolled
        lacks_curve = gets_curve & (seen["still_ticks"] == NO_CURVE) & has_run
        for device in (unsure := seen["device"][lacks_curve | (has_run & (kind == STEPPER))].tolist()):
            self.recall(device, SOME_PAUSE)
        self._doubts.groundless |= set(unsure) - self._blank
        for device, nearest in own[(own["mapped_as"] != own["id"]) & ~has_run][["id", "mapped_as"]].tolist():
            self._install(device, nearest)

    def _see_first_grants(self, fleet: Fleet, measured: Array, granted: Array) -> None:
        """A grid process on lost data shows no epochs until hosts have told it of them."""
        rows = _rows(fleet, self._seemed_new)
        seen = measured[rows[granted[rows]]]
        self._seemed_new.difference_update(seen["device"].tolist())
        self._starting.update(seen["device"][seen["epoch"] > 1].tolist())

    def _see_marks(self, fleet: Fleet, measured: Array, granted: Array) -> None:
        rows = _rows(fleet, self._ungranted)
        seen = measured[rows[granted[rows]]]
        for device, mark in zip(seen["device"].tolist(), shown_marks(seen).tolist(), strict=True):
            self._ungranted.remove(device)
            if is_idle(mark) or (mark and not self._presumed(device)):
                self.recall(device, mark)

    def _install(self, device: int, nearest: int) -> None:
        """Its installer copies the nearest controller's orders. Only now is it in the zone that switches put it in."""
        for fact in self._facts.binding(nearest).values():
            self._facts.catch_up(device, fact)
        self._stale.add(device)
        if mark := self._presumed(nearest):
            self.recall(device, mark)

    def _presumed(self, device: int) -> int:
        return self._recalled.get(device) or self._doubts.starts.get(device, 0)

    def _review(self, place: _Place) -> bool:
        """Returns whether its limits have changed."""
        device, zone = place.device, place.zone
        known, before = self._end_ticks.pop(device, {}), self._in_force.pop(device, [])
        binding = self._facts.binding(device)
        others = {key: fact for key, fact in binding.items() if not is_limit(fact)}
        held = orders_in(others) if others else []
        pauses = {each.id for each in before if each.kind == OrderKind.PAUSE}
        for order in held:
            if order.ended and order.length_ticks and order.id in pauses:
                # The first to resume would claim far too much, since the rest of the zone does not follow yet.
                self._blind_until[device] = self._tick + min(order.length_ticks, place.crossing_ticks)
        if (left := self._zones.pop(device, zone)) != zone:
            self._doubts.note_move(device, left)
        unended = [order for order in held if not order.ended]
        personal = self._personal(place, unended)
        if self._presumed(device) > SOME_PAUSE and self._peers.share_a_clock:  # a box may also doubt its clock
            self._explain_idle_mark(place, unended, personal)
        zones = zone, self._doubts.moves.get(device, zone)
        end_ticks = {
            order: known[order] if order in known else self._first_end_tick(place, order)
            for order in unended
            if order.zone in zones or order in personal
        }
        if end_ticks:
            self._end_ticks[device] = end_ticks
        if standing := {order: tick for order, tick in end_ticks.items() if tick > self._tick}:
            self._in_force[device], self._zones[device] = list(standing), zone
            self._next_end_tick = min(self._next_end_tick, *standing.values())
        self.export_limits.assign(device, timetable := timetable_of(tuple(filter(is_limit, binding.values())), zones))
        if timetable:
            self._zones[device] = zone
        if all(order.zone == zone for order in (*(standing.keys() - personal), *timetable)):
            self._doubts.moves.pop(device, None)
        self._former_zones.pop(device, None)
        if former := personal and {order.zone for order in standing} - self._facts.zones_of(device):
            self._former_zones[device] = former
        if not self._peers.share_a_clock and self._untimed.isdisjoint(end_ticks):
            note_run_out(self._facts, device, end_ticks.keys() - standing.keys())
        self._check_disk(device, standing, end_ticks)
        return self._note_limits(device, standing, end_ticks)

    def _personal(self, place: _Place, unended: Collection[Order]) -> set[Order]:
        """Those that bind it in whichever zone it is."""
        if place.is_stepper:
            return {order for order in unended if order.idles}
        opt_outs = {order for order in unended if order.kind == OrderKind.OPT_OUT}
        lost_mark = self._doubts.lost_mark(place.device)
        _, at_start = self._first_end_ticks.get(place.device, (0, {}))
        return opt_outs | inherited(self._facts, place.device, place.home, unended, lost_mark, at_start)

    def _explain_idle_mark(self, place: _Place, unended: Collection[Order], personal: Collection[Order]) -> None:
        """By orders that have ended since, or by those of a zone that a switch took it out of as it started."""
        device, mark = place.device, self._presumed(place.device)
        others = {order.zone for order in unended if order not in personal}
        others -= {place.zone, self._facts.former_homes.get(device)}  # whose pauses it must inherit, and not leave
        for zone in (place.zone, *sorted(others)):
            own = [order for order in unended if order.zone == zone or order in personal]
            if is_borne_out(mark, own, ends_for(device, [zone, place.home], self._facts.held_by(device))):
                self._recalled.pop(device, None)
                self._doubts.starts.pop(device, None)
                if zone not in (place.zone, self._doubts.moves.get(device)):
                    self._doubts.note_move(device, zone)
                return

    def _check_disk(self, device: int, standing: Collection[Order], end_ticks: dict[Order, float]) -> None:
        start_tick, at_start = self._first_end_ticks.setdefault(device, (self._tick, end_ticks))
        if mark := self._recalled.pop(device, 0) or self._doubts.starts.get(device, 0):
            timed = (each for each in (at_start, end_ticks) if self._untimed.isdisjoint(each))
            past = (past_marks(tuple(sorted(each, key=each.__getitem__))) for each in timed)
            obeyed = *standing, *(order for order, tick in at_start.items() if tick > start_tick)
            explains = mark == SOME_PAUSE and any(order.idles for order in obeyed)
            if explains or mark == mark_of(standing, end_ticks) or any(mark in marks for marks in past):
                self._doubts.starts.pop(device, None)
            else:
                if self._doubts.starts.get(device) != mark and device in self._facts.former_homes:
                    self._stale.add(device)  # only in doubt does it inherit, and no more news may come
                self._doubts.starts[device] = mark
                if any(order.idles and order.is_crc_keyed for order in at_start):
                    self._doubts.upgraded.add(device)

    def _note_limits(self, device: int, standing: Collection[Order], unended: Collection[Order]) -> bool:
        doubted, limits_before = self._doubts.starts.get(device, 0), self._limits.pop(device, set())
        binding = [*standing, *presumed_limits(doubted)] if doubted else standing
        if limits := {order for order in binding if not order.idles}:
            self._limits[device] = limits
        self._marks.pop(device, None)
        if binding or doubted:
            self._marks[device] = doubted if is_idle(doubted) else mark_of(binding, unended)
        return limits != limits_before

    def _first_end_tick(self, place: _Place, order: Order) -> float:
        if order.length_ticks and not self._peers.share_a_clock:
            if self.clock_s(self._tick) < order.given_s and has_run_out(self._facts, place.device, order):
                return self._tick
            self._untimed.add(order)
            self._peers.ask(place.host, place.device, [place.zone])
        return self._end_tick(order, self._clock_lead_s)

    def _time_by_all(self, leads_s: list[float]) -> None:
        """By the middle one of the clocks that can be right. Of two, the one by which an order lasts longer."""
        untimed, self._untimed = self._untimed, set()
        for device, end_ticks in self._end_ticks.items():
            for order in untimed & end_ticks.keys():
                least_s = order.given_s - CLOCK_ERROR_S - self._tick / TICKS_PER_S
                if sound := [lead_s for lead_s in (self._clock_lead_s, *leads_s) if lead_s >= least_s]:
                    end_ticks[order] = self._end_tick(order, statistics.median_low(sound))
            self._stale.add(device)

    def _end_tick(self, order: Order, lead_s: float) -> float:
        """A clock that is behind adds no more than the order's length."""
        if order.until_s is None:
            return math.inf
        return min(round((order.until_s - lead_s) * TICKS_PER_S), self._tick + order.length_ticks)


def _rows(fleet: Fleet, devices: Collection[int]) -> Array:
    return fleet.settings["id"].searchsorted(np.fromiter(devices, np.uint32, len(devices)))


def _keep_reserve(settings: Array, rows: Array, order: Order) -> None:
    own = settings[rows]
    reserve, target = np.minimum(order.soc, own["soc_max"]), own["soc_target"]
    settings["soc_reserve"][rows] = np.maximum(own["soc_reserve"], reserve)
    charges = (np.where(np.isnan(target), own["soc"], target) < reserve) & (order.id != PRESUMED)
    settings["soc_target"][rows] = np.where(charges, reserve, target)
