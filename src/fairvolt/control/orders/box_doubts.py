"""A box's disk may be old, and lack an order. So its record, which its neighbors keep, has the mark of its orders.

If the disk does not give that mark, the box asks its radio neighbors.
"""

from collections.abc import Collection
from itertools import chain

from fairvolt.control.facts.gossip import Facts
from fairvolt.control.facts.neighbor_poll import NeighborPoll
from fairvolt.control.frames import Delivery
from fairvolt.control.orders.doubts import Doubts, Place, Review, RowFlags
from fairvolt.control.orders.inheritance import home_noted, inherited, lost_with_disk, note_home
from fairvolt.control.orders.marks import (
    MARKS,
    SOME_PAUSE,
    given_later,
    is_accounted_for,
    is_among,
    mark_of,
    name_of_latest,
    past_marks,
    zone_named,
)
from fairvolt.control.orders.order import Order, OrderKind, ends_for
from fairvolt.control.orders.restraints import is_idle, presumed_orders
from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import Fleet
from fairvolt.control.switching.following import Following
from fairvolt.units import STEPPER, Array


class BoxDoubts(Doubts):
    """The doubts of one controller. It presumes a mark: its restraints, with a check of the orders behind them."""

    def __init__(self, facts: Facts, following: Following, poll: NeighborPoll, device: int) -> None:
        super().__init__()
        self._facts, self._following, self._poll, self._device = facts, following, poll, device
        self._recalled = 0  # a mark that has yet to be compared with the disk
        self._named = 0  # the latest order that idled it, as `marks.name_of_latest` gives it
        self._mark = 0
        self._at_start: Review | None = None  # the first review, before any news

    @property
    def is_busy(self) -> bool:
        return bool(self.devices)

    def presumed(self, device: int) -> int:
        return self._recalled or super().presumed(device)

    def start(self, devices: Collection[int]) -> None:
        super().start(devices)
        self._at_start = None

    def recall(self, kept: int) -> None:
        """Takes what `to_keep` last gave.

        If its disk gives another mark, it keeps to this one until it has caught up.
        """
        self._named, self._recalled = divmod(kept, MARKS) if kept > 0 else (0, kept)
        self.unreviewed.add(self._device)

    def to_keep(self, in_force: Collection[Order]) -> int:
        """Its mark and the name of an order, in one number."""
        name = self._named if is_idle(self.presumed(self._device)) else name_of_latest(in_force)
        mark = self._recalled or self._mark
        return mark if mark < 0 else name * MARKS + mark

    def note_move(self, device: int, left_zone: int) -> None:
        super().note_move(device, left_zone)
        self._poll.forget()

    def step(self, fleet: Fleet, placement: Placement, measured: Array, flags: RowFlags, heard: Delivery) -> None:
        facts, device = self._facts, self._device
        if device not in self.devices or device in facts.changed or device in self.unreviewed:
            return
        zone, kind = fleet.settings[["zone", "kind"]][0].tolist()
        home = int(self._following.commissioned.settings["zone"][0])
        zones = facts.zones_of(device) if kind == STEPPER else {zone, home}
        if self._named and zone_named(self._named) not in zones:  # a box learns of its former home only from its record
            facts.former_homes = {**facts.former_homes, device: zone_named(self._named)}
        if self._lost_mark and device in facts.former_homes:
            zones.add(facts.former_homes[device])
        awaited = [each for each in zones if not self._poll.has_caught_up(each)]
        is_missing = self._named and not is_accounted_for(self._named, facts.held_by(device))
        for doubts, is_over in (
            (self.starts, not (awaited or is_missing)),
            (self.moves, self._is_welcome(heard, zone)),
        ):
            if is_over and doubts.pop(device, None) is not None:
                self.unreviewed.add(device)

    def inherited(self, place: Place, unended: Collection[Order]) -> set[Order]:
        """A mark does not tell which orders were lost with the disk.

        So the box takes those of its former home: the earliest few, if they give that mark, and otherwise all. It
        always keeps the orders that its disk had at the start.
        """
        facts, device, home = self._facts, place.device, place.home
        own, mistaken = inherited(home_noted(facts, device), home, unended), set[Order]()
        if (mark := self._lost_mark) and (former := facts.former_homes.get(device)) != home:
            own |= lost_with_disk(former, is_idle(mark), unended)
        if own and mark:
            native = [each for each in unended if each.zone == home or each.kind == OrderKind.OPT_OUT]
            mistaken = given_later(own, mark, native, [*ends_for(device, [home], facts.held_by(device))])
            mistaken.difference_update(self._at_start.end_ticks if self._at_start else ())
        note_home(facts, device, home, unended, own - mistaken, drops_some=bool(mistaken))
        return own - mistaken

    def note_review(self, device: int, review: Review) -> None:
        self._at_start = self._at_start or review
        mark, self._recalled = self.presumed(device), 0
        if mark and self._is_borne_out(mark, self._at_start, review):
            self.starts.pop(device, None)
        elif mark:
            if self.starts.get(device) != mark and device in self._facts.former_homes:
                self.unreviewed.add(device)  # it inherits only while in doubt, and no news may come to prompt that
            self.starts[device] = mark
        doubted = self.starts.get(device, 0)
        binding = [*review.standing, *presumed_orders(doubted)]
        self._mark = doubted if is_idle(doubted) else mark_of(binding, review.end_ticks)

    @property
    def _lost_mark(self) -> int:
        """The mark of orders that it has surely had, and that its disk does not bear out. Otherwise 0."""
        return mark if (mark := self.starts.get(self._device, 0)) != SOME_PAUSE else 0

    def _is_borne_out(self, mark: int, at_start: Review, now: Review) -> bool:
        timed = (each for each in (at_start.end_ticks, now.end_ticks) if now.untimed.isdisjoint(each))
        past = (past_marks(tuple(sorted(each, key=each.__getitem__))) for each in timed)
        obeyed = *now.standing, *(order for order, tick in at_start.end_ticks.items() if tick > at_start.tick)
        explains = mark == SOME_PAUSE and any(order.idles for order in obeyed)
        return explains or any(is_among(mark, marks) for marks in chain([{mark_of(now.standing, now.end_ticks)}], past))

    def _is_welcome(self, heard: Delivery, zone: int) -> bool:
        """Whether a member of its new zone that has no doubt holds the same facts. A mere relay may be just as new."""
        agrees, _, is_unsure = self._facts.compare(heard)
        senders = heard.frames["sender"][agrees & ~is_unsure & (heard.frames["zone"] == zone)].tolist()
        wires, moved = self._following.map_of(self._device), self._following.assumed(self._device).moved
        return bool(wires and any(wires.zone_of(moved, sender) == zone for sender in senders))
