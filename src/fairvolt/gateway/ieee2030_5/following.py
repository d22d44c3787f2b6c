"""Makes a zone's orders agree with its schedule. It goes by what the zone holds, so a restart doubles nothing."""

import time
from collections.abc import Sequence
from datetime import datetime
from typing import NamedTuple

from fairvolt.gateway.desk import Desk, Outcome, Plan, name_for, named_for, standing_among
from fairvolt.gateway.ieee2030_5.schedule import Piece
from fairvolt.operator.log import Json
from fairvolt.operator.order_list import RESUMED
from fairvolt.scenario.order_events import MOST_RESUMED

_SOURCE = "gateway:sep"
_SAME_S = 5.0
_OVERLAP_S = 0.5  # or a roof would be let go between two limits that follow each other
_TIMEOUT_S, _MESH_TIMEOUT_S = 10.0, 120.0  # for each order. Through one box, a zone of 300 takes up to 74 s to confirm


class Wanted(NamedTuple):
    pieces: tuple[Piece, ...]
    default_share: float | None


class Agreement(NamedTuple):
    """What a zone has acknowledged."""

    wanted: Wanted
    pieces: frozenset[Piece]
    overridden: frozenset[Piece]  # by somebody else's later limit
    is_whole: bool  # and it holds no other limit of this client's


class Follower:
    """Of one zone."""

    def __init__(self, desk: Desk, zone: str) -> None:
        self._desk, self._zone = desk, zone
        self._acknowledged = set[str]()  # names. An order that the zone merely lists may be on one disk

    def follow(self, wanted: Wanted) -> Agreement:
        now_s, held = time.time(), self._desk.held(self._zone)
        if held is None:
            return Agreement(wanted, frozenset(), frozenset(), False)
        own = standing_among(held, "limit", _SOURCE)
        # An id that has ended cannot be used again.
        ended = sorted(order["id"] for order in named_for(held, "limit", _SOURCE) if order["state"] == RESUMED)
        overridden = frozenset(piece for piece in wanted.pieces if _is_overridden(piece, held, now_s))
        orders: dict[Piece | None, Json] = {}
        for piece in wanted.pieces:
            match = next((order["name"] for order in own if _is_of(piece, order, now_s)), None)
            if match or piece not in overridden:
                name = match or name_for(_source_of(piece), piece.control.share, *map(round, piece[1:]), ended)
                span_s = piece.start_s, piece.end_s + _OVERLAP_S
                orders[piece] = {"id": name, "share": piece.control.share, "span_s": span_s}
        if (share := wanted.default_share) is not None:
            match = next((each["name"] for each in own if each.get("standing") and each["share"] == share), None)
            earlier = sorted(order["id"] for order in held if order.get("standing"))
            orders[None] = {"id": match or name_for(_SOURCE, share, earlier), "share": share, "standing": True}

        names, listed = {order["id"] for order in orders.values()}, {order["name"] for order in own}
        self._acknowledged &= listed
        due = [order | {"order": "limit"} for order in orders.values() if order["id"] not in self._acknowledged]
        self._acknowledged |= {order["id"] for order, is_done in zip(due, self._give(due), strict=True) if is_done}
        # Only after their successors, or the roofs would be let go in between.
        is_whole = names <= self._acknowledged and all(self._give([_ending(listed - names)] * bool(listed - names)))
        pieces = frozenset(piece for piece, order in orders.items() if piece and order["id"] in self._acknowledged)
        return Agreement(wanted, pieces, overridden, is_whole and len(listed - names) <= MOST_RESUMED)

    def _give(self, orders: Sequence[Json | Plan]) -> list[bool]:
        plans = [(self._zone, order if callable(order) else lambda _, fields=order: fields) for order in orders]
        timeout_s = _MESH_TIMEOUT_S if self._desk.client.mesh_rounds() else _TIMEOUT_S
        return [each == Outcome.ACKNOWLEDGED for each in self._desk.carry_out(plans, timeout_s * len(plans))]


def _ending(names: set[str]) -> Plan:
    """A successor may have voided some of them."""

    def plan(held: list[Json]) -> Json | None:
        ids = [order["id"] for order in standing_among(held, "limit", _SOURCE) if order["name"] in names]
        return {"order": "resume", "id": _SOURCE, "ends": ids[:MOST_RESUMED]} if ids else None

    return plan


def _source_of(piece: Piece) -> str:
    return name_for(_SOURCE, piece.control.mrid)


def _is_of(piece: Piece, order: Json, now_s: float) -> bool:
    if not order["name"].startswith(_source_of(piece)) or order["share"] != piece.control.share:
        return False
    start_s, end_s = now_s + order.get("in_s", 0), now_s + order["left_s"]
    return abs(start_s - max(piece.start_s, now_s)) < _SAME_S and abs(end_s - piece.end_s) < _SAME_S


def _is_overridden(piece: Piece, held: Sequence[Json], now_s: float) -> bool:
    """To give it anew would undo what a person has ordered since it began."""
    own = named_for(held, "limit", _SOURCE)
    others = (each for each in held if each.get("binds") and not each.get("standing") and each not in own)
    given_s = (datetime.fromisoformat(each["given_at"]).timestamp() + 1 for each in others if "given_at" in each)
    return piece.start_s <= now_s and any(at_s > max(piece.start_s, piece.control.created_s) for at_s in given_s)
