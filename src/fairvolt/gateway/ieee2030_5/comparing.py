"""Compares a zone's limits with its schedule. It does no I/O and remembers nothing.

Of two limits, a zone keeps to the one that began last. So an order that is given late would lift any that a person
has given since its control began, and must then wait for that to end.
For the same reason one order serves a control before and after another interrupts it, and lies beneath that one's.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from fairvolt.control.orders.order import OrderKind
from fairvolt.gateway.ieee2030_5.schedule import Piece, Wanted
from fairvolt.gateway.listing import Held, Listing
from fairvolt.gateway.ownership import Owner

SAME_S = 2.5  # an order keeps a control's times if it is no further off. The server tells whole seconds

_TIE_S = 2.0  # of a control and another's limit that begin so close together, the stricter counts as the later
_OVERLAP_S, _HANDOVER_S = 0.5, 2.0  # past a piece's end, and into the next piece. In a gap, roofs would be let go
_SHORTEST_S = 1.0
_HEAD_START_S = 10.0  # that an order needs, to be sure of beginning before the one that is to lie on it


class Need(NamedTuple):
    """An order that the zone should hold."""

    piece: Piece | None  # or the default
    share: float
    begins_s: float
    until_s: float
    name: str
    held: Held | None = None

    def is_late(self, now_s: float) -> bool:
        """Whether its order has yet to begin, and will so long after its controls that a person may come between."""
        begins_s = (self.held or self).begins_s
        return self.piece is not None and begins_s > max(now_s, self.piece.since_s + _TIE_S)

    def overlaps(self, order: Held) -> bool:
        if self.piece is None or order.is_standing:
            return self.piece is None and order.is_standing
        overlap_s = min(self.until_s, order.until_s) - max(self.begins_s, order.begins_s)
        return overlap_s > min(SAME_S + _HANDOVER_S, (self.until_s - self.begins_s) / 2)


class Comparison(NamedTuple):
    needs: list[Need]  # the one that matters soonest comes first
    leftovers: list[Held]  # its own, and still standing
    overridden: frozenset[Piece]  # by somebody else's later limit, at present


def compare(wanted: Wanted, listing: Listing, owner: Owner) -> Comparison:
    limits, now_s = listing.of_kind(OrderKind.LIMIT), listing.now_s
    standing = [*filter(listing.stands, limits)]
    own, others = [*filter(owner.owns, standing)], [each for each in standing if not owner.owns(each)]
    needs, overridden = list[Need](), set[Piece]()
    for piece in wanted.pieces:
        place = _Place(piece, [each for each in others if not each.is_standing], listing)
        ends = [_end_of(each, wanted, own, needs) for each in wanted.pieces if _goes_on(piece, each)]
        taken = {each.held.id: each.held for each in needs if each.held}
        misfits = {order.id for order in own if not place.fits(order, ends) or _is_buried(order, piece, needs)}
        fitting = [order for order in own if order.id not in misfits | taken.keys()]
        fitting = fitting or [order for order in own if place.fits_from_beneath(order, ends, needs)]
        held = max(fitting, key=lambda each: each.rank, default=None)
        if not held and any(not each.held and each.piece and _serves(each, piece) for each in needs):
            continue
        until_s = ends[-1 if piece.end_s > place.free_s + _HEAD_START_S else 0][1]
        begins_s = place.free_s - _OVERLAP_S * bool(place.covering)
        if needs and (last := needs[-1].held) and not place.covering and abs(last.until_s - begins_s) < 2 * SAME_S:
            begins_s = min(begins_s, max(last.until_s - _OVERLAP_S, begins_s - SAME_S / 2))
        if held or piece.end_s - place.free_s >= _SHORTEST_S:
            needs.append(Need(piece, piece.share, begins_s, until_s, "", held))
        if piece.start_s <= now_s and any(each.begins_s <= now_s for each in place.covering):
            overridden.add(piece)
    needs[:0] = _default(wanted.default_share, own, others, now_s)
    needs.sort(key=lambda need: (max(need.begins_s, now_s), need.piece is None))
    kept = {need.held.id for need in needs if need.held}
    named = [need._replace(name=need.held.name if need.held else _name(need, limits, owner)) for need in needs]
    return Comparison(named, [order for order in own if order.id not in kept], frozenset(overridden))


def _goes_on(piece: Piece, later: Piece) -> bool:
    """Whether that is the same piece, or has the same controls after an interruption."""
    return later.start_s >= piece.start_s and (later.share, later.mrids) == (piece.share, piece.mrids)


def _serves(need: Need, piece: Piece) -> bool:
    return bool(need.piece and _goes_on(need.piece, piece)) and (need.held or need).until_s >= piece.end_s - SAME_S


def _end_of(piece: Piece, wanted: Wanted, own: Sequence[Held], needs: Sequence[Need]) -> tuple[float, float]:
    """And that of its order, which lasts into the next piece unless that one's lies beneath it."""
    if not (after := next((each for each in wanted.pieces if each.start_s == piece.end_s), None)):
        return piece.end_s, piece.end_s + _OVERLAP_S
    is_beneath = any(_serves(need, after) for need in needs) or any(
        order.share == after.share and order.begins_s < piece.start_s and after.end_s - SAME_S <= order.until_s
        for order in own
        if not order.is_standing
    )
    return piece.end_s, piece.end_s + (_OVERLAP_S if is_beneath else _HANDOVER_S)


def _is_buried(order: Held, piece: Piece, earlier: Sequence[Need]) -> bool:
    """By the order of an earlier piece, which has begun too late to lie beneath it."""
    lasting = (each.held for each in earlier if each.held and each.held.until_s > piece.start_s + SAME_S + _HANDOVER_S)
    return any(each.rank > order.rank for each in lasting)


class _Place:
    """Of one piece among other people's limits."""

    def __init__(self, piece: Piece, others: Sequence[Held], listing: Listing) -> None:
        self._piece, self._now_s, self._same_s = piece, listing.now_s, SAME_S + listing.error_s
        self._start_s = self.free_s = max(piece.start_s, listing.now_s)  # when its limit should first be in force
        self.covering, self._beneath, self._others = list[Held](), list[Held](), others
        for other in sorted(others, key=lambda each: each.begins_s):
            if not self._yields_to(other):
                self._beneath.append(other)
            elif other.begins_s <= self.free_s + _TIE_S and other.until_s > self.free_s:
                self.covering.append(other)
                self.free_s = other.until_s

    def fits(self, order: Held, ends: Sequence[tuple[float, float]]) -> bool:
        if not self._has_its_terms(order, ends):
            return False
        if any(other.begins_s <= self._now_s and other.rank > order.rank for other in self._beneath):
            return False
        begins_s = max(order.begins_s, self._now_s)
        lies_beneath = all(other.rank > order.rank for other in self.covering)
        return any(abs(begins_s - at_s) <= self._same_s for at_s in (self.free_s, *[self._start_s] * lies_beneath))

    def fits_from_beneath(self, order: Held, ends: Sequence[tuple[float, float]], earlier: Sequence[Need]) -> bool:
        """It has begun, or will, while its controls run, and all that is to be in force meanwhile lies on it."""
        begins_s = max(order.begins_s, self._now_s)
        if not (self._has_its_terms(order, ends) and self._piece.since_s - self._same_s <= begins_s < self._start_s):
            return False
        for need in earlier:
            is_above = need.held.rank >= order.rank if need.held else need.begins_s >= order.begins_s
            if not is_above and need.piece and need.piece.end_s > begins_s + self._same_s:
                return False
        lasting = (other for other in self._others if other.until_s > begins_s + self._same_s)
        return all((other.rank < order.rank) == (other in self._beneath) for other in lasting)

    def _has_its_terms(self, order: Held, ends: Sequence[tuple[float, float]]) -> bool:
        ends_well = any(end_s - self._same_s <= order.until_s <= until_s + self._same_s for end_s, until_s in ends)
        return ends_well and not order.is_standing and order.share == self._piece.share

    def _yields_to(self, other: Held) -> bool:
        if other.share <= self._piece.share:
            return other.begins_s > self._piece.since_s - _TIE_S
        # The clock of hosts stands still while their grid is down, which makes an order look younger.
        return min(other.begins_s, other.signed_begins_s) > self._piece.since_s + _TIE_S


def _default(share: float | None, own: Sequence[Held], others: Sequence[Held], now_s: float) -> list[Need]:
    """A default has no date, so it never replaces somebody's standing limit that is as strict."""
    top = max((each for each in (*own, *others) if each.is_standing), key=lambda each: each.rank, default=None)
    if share is None or (top and top in others and top.share <= share):
        return []
    return [Need(None, share, now_s, math.inf, "", top if top and top.share == share else None)]


def _name(need: Need, limits: Sequence[Held], owner: Owner) -> str:
    """Two gateways come to the same one. It differs from that of any order which this one is to replace."""
    terms = (need.piece.mrids, round(need.piece.end_s)) if need.piece else ()
    taken = {order.name for order in limits}
    names = (owner.source.name_for(need.share, terms, turn) for turn in range(len(taken) + 1))
    return next(name for name in names if name not in taken)
