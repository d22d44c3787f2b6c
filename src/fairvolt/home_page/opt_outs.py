"""A member's opt-out and its end, as plans for a gateway's desk. No member can use up a zone's room for orders."""

from collections.abc import Sequence

from fairvolt.errors import InputError
from fairvolt.gateway.desk import name_for, named_for
from fairvolt.operator.giving import MOST_STANDING
from fairvolt.operator.log import Json
from fairvolt.operator.order_list import IN_FORCE

LENGTHS_S = {"day": 86_400, "week": 7 * 86_400, "no end": None}

_SOURCE, _REASON = "page:home", "asked for on the home's page"
_MOST_STANDING = 3 * MOST_STANDING // 4  # the rest is for export limits and pauses
_MOST_KEPT = 20  # of one device. Ended orders stay on every disk of the zone until a sweep


def is_members_own(order: Json) -> bool:
    return bool(named_for([order], "opt_out", _SOURCE))


def opting_out(device: str, length_s: int | None, orders: Sequence[Json]) -> Json | None:
    """Raises InputError, in words for the member. A repeat is the same order, since the first may be on few disks."""
    own = _own(device, orders)
    fields: Json = {"order": "opt_out", "member": device, "reason": _REASON}
    fields |= {"for_s": length_s} if length_s else {}
    ended = sorted(order["id"] for order in own if order["state"] != IN_FORCE)
    name = name_for(_SOURCE, device, length_s, ended)
    if standing := [order["name"] for order in own if order["state"] == IN_FORCE]:
        if name not in standing:
            raise InputError("You have opted out already. To choose another length, first opt back in.")
    elif len(own) >= _MOST_KEPT or sum(order["state"] == IN_FORCE for order in orders) >= _MOST_STANDING:
        raise InputError("This page cannot take another opt-out now. Please call your utility, which can.")
    return fields | {"id": name}


def opting_in(device: str, orders: Sequence[Json]) -> Json | None:
    """Never ends what the utility's staff has ordered. With nothing in force it repeats the last end."""
    own = _own(device, orders)
    to_end = [order for order in own if order["state"] == IN_FORCE] or own[-1:]
    names = [order["name"] for order in to_end]
    return {"order": "resume", "ends": names, "id": names[0], "reason": _REASON} if names else None


def _own(device: str, orders: Sequence[Json]) -> list[Json]:
    return [order for order in orders if is_members_own(order) and order["member"] == device]
