"""Decides, look by look, what brings a zone's orders into agreement with its schedule. It does no I/O.

Another gateway may have a newer schedule. So an order counts as outdated only by a poll that began after it was seen.
journal/decisions/gateway-invariants.md
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from fairvolt.control.orders.order import OrderKind
from fairvolt.gateway.ieee2030_5.comparing import SAME_S, Need, compare
from fairvolt.gateway.ieee2030_5.schedule import Piece, Schedule, Wanted
from fairvolt.gateway.listing import Held, Listing
from fairvolt.gateway.ownership import Owner
from fairvolt.operator.limit_drafts import Period
from fairvolt.operator.log import Json
from fairvolt.scenario.order_events import MOST_RESUMED

SOON_S = 30.0

_Key = tuple[str, bool]  # an order's name, and whether it has ended


class Agreement(NamedTuple):
    """What a zone has acknowledged."""

    wanted: Wanted
    pieces: frozenset[Piece]
    in_force: frozenset[Piece]
    overridden: frozenset[Piece]  # by somebody else's later limit
    is_clean: bool  # no other limit of this source's can come into force


class Turn(NamedTuple):
    agreement: Agreement
    orders: list[Json]  # to give in turn, before the next look
    is_pressing: bool  # its one order takes effect soon, so it is good only while the zone holds the same limits
    is_in_doubt: bool  # a newer schedule may change its mind
    good_for_s: float  # until a limit begins or ends
    late_in_s: float = math.inf  # until an order begins whose controls began earlier, and lifts what came between


class Follower:
    """Of one zone. It goes by what the zone holds, so a restart doubles nothing."""

    def __init__(self, zone: str) -> None:
        self._zone = zone
        self._acknowledged = set[_Key]()  # an order that the zone merely lists may be on one disk
        self._waiting = set[_Key]()  # given ahead. Whether devices can follow them shows only once they bind
        self._unfollowed = set[_Key]()  # acknowledged, but by devices that cannot keep to them
        self._seen_s: dict[_Key, float] = {}  # first, on the monotonic clock
        self._vouched: dict[_Key, float] = {}  # the `asked_s` of the last schedule that each agreed with
        self._served = set[tuple[Piece | None, float]]()  # the needs that the zone has met before
        self._disputed: list[Held] = []  # ends, which the zone may forget before the next poll
        self._names: dict[str, str] = {}  # by id
        self._is_stuck = False

    def decide(self, schedule: Schedule, listing: Listing, owner: Owner, looked_s: float) -> Turn:
        """The listing was complete at `looked_s` on the monotonic clock."""
        listing = listing.shifted(schedule.lead_s)
        now_s, limits = listing.now_s, listing.of_kind(OrderKind.LIMIT)
        wanted, own = schedule.wanted(self._zone, now_s), [*filter(owner.owns, limits)]
        needs, leftovers, overridden = compare(wanted, listing, owner)
        listed = {order.name for order in own}
        forgotten = [order for order in self._disputed if order.name not in listed and order.until_s > now_s]
        self._remember([*own, *forgotten], needs, schedule, looked_s, now_s)

        live = {order.id for order in own if not order.is_ended}
        ends = [order for order in own if order.is_ended and order.until_s > now_s and order.id not in live]
        outlasting = [order for order in leftovers if order.until_s > now_s + 2 * SAME_S]  # the rest just run out
        disputed = [order for order in (*outlasting, *ends, *forgotten) if not self._may_judge(order, schedule)]
        self._disputed = [order for order in disputed if order.is_ended]
        open_ = [need for need in needs if not (need.held and _key(need.held) in self._acknowledged)]
        barred = [
            need for need in open_ if not need.held and (self._is_barred(need, disputed) or _may_lift(need, listing))
        ]
        to_give = [need for need in open_ if need not in barred]
        to_end = [order for order in outlasting if order not in disputed]
        to_end *= not any(need.begins_s < now_s + SOON_S for need in barred)
        unsaved = [order for order in ends if _key(order) not in self._acknowledged]

        # Successors come before ends, or roofs would be let go between them. But what is due soon comes before both.
        ending_soon = [order for order in to_end if order.begins_s < now_s + SOON_S or self._is_stuck]
        if to_give and to_give[0].begins_s < now_s + SOON_S:
            orders, is_pressing = [_giving(to_give[0], schedule.lead_s)], True
        elif to_give and not ending_soon:
            orders, is_pressing = [_giving(need, schedule.lead_s) for need in to_give], False
        else:
            orders, is_pressing = _ending(ending_soon or to_end or unsaved, owner), True

        kept = [need for need in needs if need.piece and need not in open_]
        is_threatened = any(now_s < order.begins_s < now_s + SOON_S for order in outlasting)
        binding = [need for need in kept if need.held and need.held.binds and _key(need.held) not in self._unfollowed]
        agreement = Agreement(
            wanted,
            frozenset(need.piece for need in kept if need.piece),
            frozenset(need.piece for need in binding if need.piece and not is_threatened),
            overridden,
            is_clean=not (leftovers or unsaved or listing.why_partial),
        )
        edges = [at_s for each in filter(listing.stands, limits) for at_s in (each.begins_s, each.until_s)]
        edges += [at_s for piece in wanted.pieces for at_s in (piece.start_s, piece.end_s)]
        is_in_doubt = any(
            self._seen_s[_key(each)] >= schedule.asked_s for each in disputed if barred or not each.is_ended
        )
        good_for_s = min((at_s - now_s for at_s in edges if at_s > now_s), default=math.inf)
        late_in_s = min((need.begins_s - now_s for need in needs if need.is_late(now_s)), default=math.inf)
        return Turn(agreement, orders, is_pressing, is_in_doubt, good_for_s, late_in_s)

    def ask_again(self) -> None:
        """Whether devices follow the limit in force, if some did not."""
        self._waiting |= self._unfollowed

    def note(self, order: Json, is_acknowledged: bool, is_followed: bool, schedule: Schedule) -> None:
        """What has become of one of a turn's orders."""
        keys = [(self._names[id_], True) for id_ in order["ends"]] if "ends" in order else [(order["id"], False)]
        self._vouched |= {key: schedule.asked_s for key in keys if key not in self._seen_s}  # a repeat shows nothing
        self._acknowledged.update(keys * is_acknowledged)
        self._unfollowed.difference_update(keys * is_followed)
        self._unfollowed.update(keys * (is_acknowledged and not is_followed))
        self._is_stuck = not is_acknowledged  # a zone that is full refuses orders until some have ended

    def _remember(
        self, own: Sequence[Held], needs: Sequence[Need], schedule: Schedule, looked_s: float, now_s: float
    ) -> None:
        self._names = {order.id: order.name for order in own}
        self._seen_s = {key: self._seen_s.get(key, looked_s) for key in map(_key, own)}
        self._acknowledged &= self._seen_s.keys()
        self._unfollowed &= self._seen_s.keys()
        binding = {_key(order) for order in own if order.binds and not order.is_standing}
        self._acknowledged -= self._waiting & binding  # so it is repeated
        ahead = {(need.name, False) for need in needs if (need.held or need).begins_s > now_s}
        self._waiting = (self._waiting & self._seen_s.keys() | ahead) - binding
        self._vouched = {key: at_s for key, at_s in self._vouched.items() if key in self._seen_s}
        self._vouched |= {_key(need.held): schedule.asked_s for need in needs if need.held}
        self._served = {need[:2] for need in needs if need.held or need[:2] in self._served}

    def _may_judge(self, order: Held, schedule: Schedule) -> bool:
        """What a schedule with a part missing has never asked for may come from that part."""
        if self._vouched.get(key := _key(order)) == schedule.asked_s:
            return True
        return self._seen_s[key] < schedule.asked_s and (schedule.is_whole or key in self._vouched)

    def _is_barred(self, need: Need, disputed: Sequence[Held]) -> bool:
        """In doubt it lifts nothing, and brings back nothing that another gateway may have taken away."""
        return any(
            need[:2] in self._served or (order.share == need.share if order.is_ended else order.share < need.share)
            for order in filter(need.overlaps, disputed)
        )


def _may_lift(need: Need, listing: Listing) -> bool:
    """While silent boxes may hold a person's limit, what takes effect at once must be stricter than what is seen."""
    share = next((order.share for order in listing.orders if order.binds), 1)
    return bool(listing.why_partial) and need.begins_s <= listing.now_s and need.share > share


def _key(order: Held) -> _Key:
    return order.name, order.is_ended


def _giving(need: Need, lead_s: float) -> Json:
    fields = {"order": "limit", "id": need.name, "share": need.share}
    if need.piece is None:
        return fields | {"standing": True}
    times = need.held or need
    return fields | {"period": Period(times.begins_s, times.until_s).later_by(-lead_s)}


def _ending(orders: Sequence[Held], owner: Owner) -> list[Json]:
    ids = [*dict.fromkeys(order.id for order in sorted(orders, key=lambda each: each.begins_s))][:MOST_RESUMED]
    return [{"order": "resume", "id": owner.source.prefix, "ends": ids}] * bool(ids)
